#pragma once

#include <map>
#include <set>

#include "protocol/proxy_messages.h"
#include "roles/storage/expiry/deadline_scanner.h"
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
  // One pass over the earliest due entries of a tenant.
  struct Sweep {
    TenantId tenant = 0;
    UnixTime due_time{};  // It clears the rows with deadlines through this time.
    bool has_conflicted = false;
    bool has_failed = false;
  };

  struct DueTenant {
    TenantId tenant = 0;
    UnixTime due_time{};
  };

  // Absolute keys whose rows are due at `version`.
  struct DueKeys {
    Version version = 0;
    std::set<Bytes> keys;
  };

  // The absolute keys that a sweep has yet to read, and what it has found.
  struct KeyReads {
    std::vector<Bytes> unread_keys;
    DueKeys due;
  };

  Instant get_time() const { return state_.get_runtime().get_time(); }

  Task<> schedule_sweeps();
  bool can_sweep(TenantId tenant) const;
  Task<> refresh_time_if_due();
  std::vector<DueTenant> list_due_tenants(UnixTime latest_due_time);
  void measure_set_rate();
  double get_clears_per_second() const;
  Duration get_sweep_delay(TenantId tenant) const;
  DeadlineLimits choose_limits(TenantId tenant, UnixTime due_time) const;
  Task<> sweep_tenant(TenantId tenant, UnixTime due_time);

  Task<std::vector<Bytes>> take_due_keys(TenantId tenant, DeadlineLimits limits);
  Task<std::vector<DeadlineEntry>> peek_recent_entries(TenantId tenant, DeadlineLimits limits);
  Task<DeadlinePage> read_page(DeadlineIndex::Cursor cursor, DeadlineLimits limits);

  // Clears the due rows of `keys`, and returns the other rows with deadlines to the index.
  Task<> sweep_keys(Sweep& sweep, std::vector<Bytes> keys, uint32_t conflict_count);
  void return_key(const Sweep& sweep, BytesView key, UnixTime time);
  void return_failed_key(Sweep& sweep, BytesView key);
  Task<Result<Version>> obtain_read_version();
  Task<> load_keys(Sweep& sweep, KeyReads& reads);
  bool try_examine_key(Sweep& sweep, const Bytes& key, DueKeys& due);
  Task<> clear_keys(Sweep& sweep, DueKeys due, uint32_t conflict_count);
  CommitRequest make_commit(TenantId tenant, const DueKeys& due, uint32_t conflict_count);
  void charge_rows(double row_count);

  ReplicaState& state_;
  RowReader& reader_;
  DeadlineScanner scanner_{state_, reader_};
  FairSemaphore load_permits_;
  std::set<TenantId> sweeping_tenants_;
  // Those whose last sweep has left due entries, or has filled a commit, with its due time.
  std::map<TenantId, UnixTime> backlogged_tenants_;
  Instant next_sweep_time_;  // Paces the node's sweeps.
  // The recent rate of sets with deadlines, and its last sample.
  double sets_per_second_ = 0;
  uint64_t sampled_set_weight_ = 0;
  Instant sample_time_;
  std::optional<CommitId> last_commit_id_;
  uint64_t expired_key_count_ = 0;
  Condition backlog_found_;
  TaskGroup sweeps_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
