#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus {

struct StorageOptions {
  // The target for the process's resident size. Only data fills it; see MemoryBudget.
  size_t memory_bytes = 2 * kGibibyte;
  // Whether new copies are in the native engine, whose compactions need less space than RocksDB's.
  bool uses_native_engine = true;

  // Changes that have left the read window reach the engine after at most this delay, or this many
  // bytes. Larger values absorb more overwrites, and lengthen the replay after a restart.
  Duration persist_interval = 30s;
  size_t max_replay_bytes = 2 * kGibibyte;

  // The engine writes batches at this rate while memory has room, and up to 100 times faster
  // otherwise.
  size_t min_write_bytes_per_second = 64 * kMebibyte;

  // Background work yields to the event loop after this many rows; a row counts once more for each
  // KiB.
  size_t slice_row_count = 512;

  // A read waits this long for its version before it fails with future_version.
  Duration version_wait_timeout = 1s;
  // A node this far behind the committed version fails such reads at once, with process_behind.
  Version max_lag_versions = kVersionsPerSecond / 4;

  size_t max_reply_bytes = 256 * kKibibyte;
  // Reads that wait for a version, the disk or their turn. One tenant may hold half of them.
  size_t max_pending_read_count = 50'000;
  // A client's read is refused if its tenant's queue for the disk or for a turn would delay it for
  // longer. It is also refused once it has waited for the disk for twice as long.
  Duration max_read_queue_delay = 200ms;
  size_t max_concurrent_load_count = 16;
  // The reads of one tenant in one event-loop turn; a read counts once more for each KiB.
  size_t tenant_turn_budget = 256;
  // The longest that input waits to share a wake-up, if the reads tolerate it.
  Duration max_input_delay = 2ms;
  // A range read that loads more rows than this from the engine bypasses the cache.
  size_t max_cached_load_row_count = 128;
  // One tenant may hold half of them.
  size_t max_watch_count = 200'000;

  // One operation in this many is sampled to estimate the traffic of shards.
  uint32_t traffic_sample_interval = 64;

  // The bounds of the adaptive limit on all that a node sends and receives for moves and repairs.
  size_t min_transfer_bytes_per_second = 16 * kMebibyte;
  size_t max_transfer_bytes_per_second = 1 * kGibibyte;

  // Shard moves read pages of the first size, and commit at most the second to the engine at once.
  size_t fetch_page_bytes = 256 * kKibibyte;
  size_t fetch_batch_bytes = 32 * kMebibyte;

  // A new member of a team older than this copies a checkpoint instead of replaying the stream.
  Version max_replay_versions = 10 * kVersionsPerSecond;
  size_t checkpoint_chunk_bytes = 256 * kKibibyte;
  // A longer copy continues from a new checkpoint, so that the logs can be trimmed.
  Duration checkpoint_lifetime = 5min;

  // The duration of one pass of the scrubber over all files of the engine.
  Duration scrub_interval = 24h;

  // A source paces a page before it replies. At the minimum rate, the pages that it sends at once
  // must take well under the destination's timeout, or no page would ever arrive.
  size_t get_paced_page_bytes() const {
    constexpr size_t kMinPagesPerSecond = 16;
    return std::min(fetch_page_bytes, min_transfer_bytes_per_second / kMinPagesPerSecond + 1);
  }
};

}  // namespace cirrus
