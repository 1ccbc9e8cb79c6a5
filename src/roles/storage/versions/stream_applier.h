#pragma once

#include <set>

#include "cluster/streams/stream_cursor.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/reads/row_reader.h"
#include "roles/storage/versions/fetch_tracker.h"

namespace cirrus::storage {

// Applies the team's stream to a replica's rows, shards and tenants.
class StreamApplier {
 public:
  StreamApplier(ReplicaState& state, RowReader& reader, FetchTracker& fetches)
      : state_(state), reader_(reader), fetches_(fetches) {}

  // Returns after it has reported a failure to the state. It begins with `spool`, if that is set.
  Task<> follow_stream(std::shared_ptr<StreamSpool> spool);

  // Commits the applied versions up to `point`, although no log has confirmed them.
  // Requires: an accepted recovery plan keeps them.
  void commit_received_versions(const HistoryPoint& point);

  // About what the stream has delivered in the last second, while decay_recent_bytes() runs.
  uint64_t get_recent_bytes() const { return static_cast<uint64_t>(recent_bytes_); }
  Task<> decay_recent_bytes();

  uint64_t get_mutation_count() const { return mutation_count_; }
  Suspension wait_for_shard_change() { return shards_changed_.wait(); }

  // Whoever changes rows or shards beside the stream holds this lock, and writes the version after
  // the applied one. It keeps such a change out of the middle of a version.
  FairSemaphore& get_writer_lock() { return writer_lock_; }

  // These two require the writer lock. The second spares rows that were dropped after
  // `max_dropped_version`.
  Task<> apply_mutations(BytesView encoded, Version version);
  void clear_dropped_rows(const KeyRange& range, Version version, Version max_dropped_version);

 private:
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

  Task<> stop_at_undecodable_mutation(MutationType type, Version version);
  // This and apply_control() return false, and change nothing, if they cannot decode the mutation.
  bool apply_mutation(const MutationView& mutation, Version version);
  Task<> store_whole_values(Version version);
  Task<> store_whole_value(Bytes key, Version version);
  void clear_complete_parts(BytesView begin, BytesView end, Version version);
  void clear_range(BytesView begin, BytesView end, Version version);
  void drop_range(const KeyRange& range, Version version);
  bool apply_control(BytesView encoded, Version version);
  bool is_slice_full(BytesView value);
  Task<> yield_to_event_loop();

  ReplicaState& state_;
  RowReader& reader_;
  FetchTracker& fetches_;
  std::optional<StreamCursor> cursor_;  // Set while read_logs() runs.
  FairSemaphore writer_lock_{1};
  size_t slice_row_count_ = 0;
  // The keys whose operands the current version must replace with a whole value.
  std::set<Bytes> keys_to_load_;
  size_t loaded_byte_count_ = 0;  // For the current batch of the stream.

  Condition shards_changed_;

  bool is_replaying_ = false;
  Version log_committed_version_ = 0;
  double recent_bytes_ = 0;
  uint64_t mutation_count_ = 0;
};

}  // namespace cirrus::storage
