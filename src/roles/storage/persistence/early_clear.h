#pragma once

// A clear reaches the engine after all earlier batches, so it cannot free the space that one of
// them waits for. The node therefore reads ahead in its stream, and applies large clears early:
//
// 1. It stores their ranges as incomplete, with a ShardState::clear_version, and reopens the copy.
// 2. It deletes the rows of those ranges.
// 3. The replay omits the mutations of each range until a clear covers it, and completes it there.
//
// Point clears count as one clear of the range that they have emptied, at the version of one of
// them.
//
// Invariant: no version before the clear is readable in such a range, and the stored copy and the
// logs together still hold every later one. A crash may interrupt any step.

#include "protocol/log_messages.h"
#include "roles/storage/reads/row_reader.h"
#include "runtime/task_group.h"

namespace cirrus::storage {

// Step 1. It reads the committed versions after the durable one for as long as it exists.
// Requires: the engine's version does not change meanwhile.
class ClearLookahead {
 public:
  ClearLookahead(ReplicaState& state, RowReader& reader);

  // Stores the ranges of the clears up to `max_version`, if that is worth a reopening. Then it
  // fails with kEngineStopped, and the caller must write no further batch.
  Task<Status> store_cleared_ranges(Version max_version);

 private:
  struct Clear {
    Span span;
    uint64_t byte_count = 0;  // Of its rows in the engine and in the stream.
  };
  struct SampledKey {
    Bytes key;
    Version version = 0;
  };

  Task<> read_stream();
  void scan_entry(const StreamEntry& entry, std::vector<Span>& clears);
  void sample_point_clear(BytesView key, Version version);
  Task<> find_emptied_ranges();
  Task<std::optional<KeyRange>> find_empty_range_around(Bytes key, Version version);
  Task<> add_clears(std::vector<Span> clears);
  Task<std::vector<uint64_t>> estimate_stored_bytes(std::vector<Span> clears);
  uint64_t estimate_stream_bytes(const Span& clear) const;
  bool can_replay_stream() const;

  ReplicaState& state_;
  RowReader& reader_;
  const uint64_t batch_bytes_;
  std::vector<Clear> largest_clears_;
  std::vector<SampledKey> sampled_sets_;
  uint64_t unsampled_bytes_ = 0;
  // Every `point_clear_stride_`-th point clear since the last search for emptied ranges.
  std::vector<SampledKey> sampled_point_clears_;
  uint64_t point_clear_count_ = 0;
  uint64_t point_clear_stride_ = 1;
  // The tenants whose last entry through `scanned_version_` has a point clear, and its version.
  HashMap<TenantId, Version> last_clear_versions_;
  Version scanned_version_ = 0;
  bool has_stream_ended_ = false;
  Instant last_delivery_time_ = Instant::min();
  TaskGroup tasks_;
};

// Step 2, which must precede the first batch of a replica.
Task<Status> delete_rows_awaiting_clear(ReplicaState& state);

// For step 3: the ranges that still await the version of `entry` after its mutations, and that its
// point clears have therefore emptied. A lossy recovery could reuse the version for other
// mutations.
std::vector<KeyRange> list_emptied_ranges(const ShardMap& shards, const StreamEntry& entry);

}  // namespace cirrus::storage
