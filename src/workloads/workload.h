#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "runtime/runtime.h"
#include "workloads/violations.h"

namespace cirrus {

class Database;

// Checked client traffic for a cluster whose clients all run on one thread, as in the simulator.
// The object lives outside every client process, so its records survive their crashes. Several
// workloads can share a cluster if their names differ.
//
// Call set_up(), then run_client() in any number of processes, then request_stop(), and check()
// once every run_client() has returned or has been cancelled. All of them retry through outages
// without a time limit. Each Database needs administrator access.
class Workload {
 public:
  virtual ~Workload() = default;

  // Creates tenants and initial data. Must not be cancelled.
  virtual Task<> set_up(Runtime& runtime, Database& database) = 0;

  // Runs several concurrent transaction loops until request_stop(). It may be cancelled at any
  // point, and called again in a restarted process.
  virtual Task<> run_client(Runtime& runtime, Database& database) = 0;

  // Reads the final state and checks the records. Must not be cancelled.
  virtual Task<> check(Runtime& runtime, Database& database) = 0;

  void request_stop() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }

  // The number of acknowledged commits that wrote something.
  virtual uint64_t get_commit_count() const = 0;

  Violations& get_violations() { return violations_; }

 private:
  bool is_stopping_ = false;
  Violations violations_;
};

// The names that make_workload() accepts.
std::vector<std::string_view> get_workload_names();

// Draws the workload's sizes and operation mix from `seed`. Fails with invalid_argument.
Result<std::unique_ptr<Workload>> make_workload(std::string_view name, uint64_t seed);

}  // namespace cirrus
