#pragma once

#include <deque>
#include <set>
#include <span>
#include <utility>

#include "cluster/streams/stream_cursor.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/reads/row_reader.h"

namespace cirrus::storage {

// A `range` whose rows at the committed `version` have been copied from another node.
struct FetchedPage {
  KeyRange range;
  Version version = 0;
};

// The only writer of a replica's rows, shards and tenants. It applies the team's stream, and
// completes the ranges that shard moves fetch.
class StreamApplier {
 public:
  StreamApplier(ReplicaState& state, RowReader& reader) : state_(state), reader_(reader) {}

  // Returns after it has reported a failure to the state. It begins with `spool`, if that is set.
  Task<> follow_stream(std::shared_ptr<StreamSpool> spool);

  // Commits the applied versions up to `point`, although no log has confirmed them.
  // Requires: an accepted recovery plan keeps them.
  void commit_received_versions(const HistoryPoint& point);

  // Clears the rows of each range that has left the team, once another node confirms a copy.
  Task<> delete_dropped_rows();

  // About what the stream has delivered in the last second, while decay_recent_bytes() runs.
  uint64_t get_recent_bytes() const { return static_cast<uint64_t>(recent_bytes_); }
  Task<> decay_recent_bytes();

  uint64_t get_mutation_count() const { return mutation_count_; }
  Suspension wait_for_shard_change() { return shards_changed_.wait(); }

  // Keeps the mutations of incomplete ranges after the committed version, until end_fetch().
  void begin_fetch() { fetch_version_ = state_.versions.get_committed(); }
  void end_fetch();

  // Whether no read, rollback, restart or pending batch concerns the engine's rows of `range`, so
  // that a fetch may replace them. Requests the persistence that this needs.
  bool try_release_range(const KeyRange& range);

  // Returns the incomplete ranges that have been dropped since the previous call.
  std::vector<KeyRange> take_cancelled_ranges() { return std::exchange(cancelled_ranges_, {}); }

  // Returns the bytes that the stream has written to incomplete ranges since the previous call.
  size_t take_deferred_byte_count() { return std::exchange(deferred_byte_count_, 0); }

  // Makes the adjacent `pages` complete at the next version, and writes the mutations that followed
  // each of them. Returns that version, or nothing if they are obsolete.
  // Requires: the engine has their rows.
  Task<std::optional<Version>> install_pages(std::span<const FetchedPage> pages);

 private:
  struct DeferredMutation {
    Version version = 0;
    MutationType type = MutationType::set;
    Bytes key;
    Bytes value;
  };

  Task<> read_spool(StreamSpool& spool);
  Task<Status> read_logs();
  Task<Status> read_returned_logs(Error end_of_logs);
  Task<> consume_batch(std::shared_ptr<const ClusterView> view, const CursorBatch& batch);
  void report_demand();
  Task<> report_new_waiters();
  bool must_wait_for_memory() const;
  Task<> wait_for_memory();
  Task<> persist_committed_versions();
  Task<> apply_batch(const CursorBatch& batch);
  void roll_back(Version version);
  void advance_versions(Version applied_version, Version log_committed_version);
  void abandon_lost_clears();

  Task<> apply_mutations(BytesView encoded, Version version);
  Task<> stop_at_undecodable_mutation(MutationType type, Version version);
  // This and apply_control() return false, and change nothing, if they cannot decode the mutation.
  bool apply_mutation(const MutationView& mutation, Version version);
  bool defer_if_incomplete(const MutationView& mutation, Version version);
  Task<> store_whole_values(Version version);
  Task<> store_whole_value(Bytes key, Version version);
  void clear_complete_parts(BytesView begin, BytesView end, Version version);
  void clear_range(BytesView begin, BytesView end, Version version);
  void clear_dropped_rows(const KeyRange& range, Version version, Version max_dropped_version);
  bool may_hold_lost_rows(const HeldRange& dropped) const;
  Task<> quarantine_dropped_rows();
  std::vector<HeldRange> list_dropped_shards() const;
  void record_range_change(const KeyRange& range, Version version);
  void drop_range(const KeyRange& range, Version version);
  MutationList list_later_mutations(std::span<const FetchedPage> pages) const;
  bool apply_control(BytesView encoded, Version version);
  bool is_slice_full(BytesView value);
  Task<> yield_to_event_loop();

  ReplicaState& state_;
  RowReader& reader_;
  std::optional<StreamCursor> cursor_;  // Set while read_logs() runs.
  // Keeps a page from being installed in the middle of a version.
  FairSemaphore writer_lock_{1};
  size_t slice_row_count_ = 0;
  // The keys whose operands the current version must replace with a whole value.
  std::set<Bytes> keys_to_load_;
  size_t loaded_byte_count_ = 0;  // For the current batch of the stream.

  // The mutations of incomplete ranges after min(committed, fetch_version_).
  std::deque<DeferredMutation> deferred_mutations_;
  size_t deferred_byte_count_ = 0;
  Version fetch_version_ = kNever;
  // The ranges that have been completed or deleted, until the row table can evict those changes.
  std::vector<Span> recent_range_changes_;
  std::vector<KeyRange> cancelled_ranges_;
  Condition fetch_ended_;
  Condition shards_changed_;
  // A quarantined checkpoint has the rows that were dropped up to this version.
  Version quarantined_version_ = 0;

  bool is_replaying_ = false;
  Version log_committed_version_ = 0;
  double recent_bytes_ = 0;
  uint64_t mutation_count_ = 0;
};

}  // namespace cirrus::storage
