#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulator/runner/seed_report.h"

namespace cirrus::simulator {

// Totals over the reports of several seeds, which may arrive in any order.
class RunSummary {
 public:
  void add_report(const SeedReport& report);

  double get_wall_seconds() const {
    return to_seconds(std::chrono::steady_clock::now() - start_time_);
  }
  size_t get_failure_count() const { return failed_seeds_.size(); }

  // One line for each probe in the production code that no seed has reached, and their count.
  std::string format_probe_report() const;

  // One line of JSON. The trace hash of several seeds is the XOR of theirs. A measurement named
  // max_* is the maximum over the seeds, and any other the sum.
  std::string format_json() const;

 private:
  Instant start_time_ = std::chrono::steady_clock::now();
  uint64_t trace_hash_ = 0;
  double simulated_seconds_ = 0;
  std::vector<double> speeds_;
  size_t violation_count_ = 0;
  std::set<uint64_t> failed_seeds_;
  size_t seed_count_ = 0;
  std::map<std::string, double> measurements_;
  std::set<size_t> reached_probes_;
};

}  // namespace cirrus::simulator
