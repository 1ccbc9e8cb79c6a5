#pragma once

#include <set>

#include "simulator/simulated_cluster.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Commits small transactions, one after another, from a process that no fault affects. It
// measures outages, and checks at each acknowledgment that disks in `replica_count` zones have
// synced the transaction's value.
class CommitProber {
 public:
  CommitProber(SimulatedCluster& cluster, Violations& violations);

  // The longest that a transaction has taken since reset_max_latency(), the running one included.
  Duration get_max_latency() const;
  void reset_max_latency() { max_latency_ = {}; }

  uint64_t get_commit_count() const { return commit_count_; }

 private:
  Task<> run(Database& database);
  Task<Status> increment_counter(Transaction& transaction);
  void observe_sync(const Process& process, const FileContent& file);

  SimulatedCluster& cluster_;
  Violations& violations_;
  Duration start_time_{};
  Duration max_latency_{};
  uint64_t commit_count_ = 0;
  bool is_outcome_unknown_ = false;

  // A random string in the value of the running attempt, and the zones that have synced it.
  Bytes marker_;
  std::set<std::string> synced_zones_;
};

}  // namespace cirrus::simulator
