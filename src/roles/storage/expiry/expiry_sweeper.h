#pragma once

#include <set>

#include "protocol/proxy_messages.h"
#include "roles/storage/reads/row_reader.h"

namespace cirrus::storage {

// Clears the due rows of one replica, with ordinary commits.
//
// Invariant: a clear commits only if its row had a passed deadline at the commit's read version,
// and nothing has written the key since. So any number of nodes may sweep the same rows, however
// late. Every member of a team does, but each after its own delay, so the others usually find
// nothing left, and no election is needed.
class ExpirySweeper {
 public:
  ExpirySweeper(ReplicaState& state, RowReader& reader);

  uint64_t get_expired_key_count() const { return expired_key_count_; }

 private:
  // One pass over the due ranges of a tenant.
  struct Sweep {
    TenantId tenant = 0;
    UnixTime due_time{};  // It clears the rows with deadlines through this time.
    size_t max_key_count = 0;
    bool has_conflicted = false;
    bool has_failed = false;
  };

  // Absolute keys whose rows are due at `version`.
  struct DueKeys {
    Version version = 0;
    std::set<Bytes> keys;
  };

  Instant get_time() const { return state_.get_runtime().get_time(); }

  Task<> track_tenants();
  Task<> schedule_sweeps();
  void measure_set_rate();
  Duration get_sweep_delay(TenantId tenant) const;
  Task<> sweep_tenant(TenantId tenant, UnixTime due_time);

  // Clears the due rows of `ranges`, and returns all that remains to the index.
  Task<> sweep_ranges(Sweep& sweep, std::vector<KeyRange> ranges, uint32_t conflict_count);
  void return_range(const KeyRange& range);
  Task<Result<Version>> obtain_read_version();
  Task<Status> find_due_keys(const Sweep& sweep, KeyRange range, DueKeys& due);
  Task<> clear_keys(Sweep& sweep, DueKeys due, uint32_t conflict_count);
  CommitRequest make_commit(TenantId tenant, const DueKeys& due, uint32_t conflict_count);
  void charge_rows(double row_count);

  ReplicaState& state_;
  RowReader& reader_;
  std::set<TenantId> sweeping_tenants_;
  Instant next_sweep_time_;  // Paces the node's sweeps.
  // The recent rate of sets with deadlines, and its last sample.
  double sets_per_second_ = 0;
  uint64_t sampled_set_count_ = 0;
  Instant sample_time_;
  std::optional<CommitId> last_commit_id_;
  uint64_t expired_key_count_ = 0;
  Condition tenant_tracked_;
  Condition backlog_found_;
  TaskGroup sweeps_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
