#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/time.h"

namespace cirrus {

struct LogOptions {
  // Segment files start at the first size, so that a recovery does not wait for preallocation, and
  // grow to the second. Trimming frees whole segments.
  size_t initial_segment_bytes = 1 * kMebibyte;
  size_t segment_bytes = 32 * kMebibyte;
  // Trimmed segments kept for reuse, whose syncs change no file metadata. A busy log trims
  // gigabytes at a time. All spares but one are deleted once they have been unused for the
  // lifetime.
  size_t max_spare_segment_count = 128;
  Duration spare_segment_lifetime = 60s;

  // Frames are padded to this multiple of 512, so that no write touches a synced block.
  size_t block_bytes = 4 * kKibibyte;
  // A group takes no further record once it has this size.
  size_t max_group_bytes = 4 * kMebibyte;
  // The span of a segment that one entry of the in-memory index describes.
  size_t extent_bytes = 256 * kKibibyte;

  // Durable entries kept in memory. Readers that lag further are served from disk.
  size_t cache_bytes = 32 * kMebibyte;
  // A fenced log frees its cache after this time.
  Duration fenced_cache_lifetime = 5s;
  // Records that wait for an earlier one. An overflow ends the generation.
  size_t max_reorder_bytes = 1 * kGibibyte;

  // A batch for a reader takes no further entry once it has this size.
  size_t max_batch_bytes = 512 * kKibibyte;
  // The total rate of batches to subscribers that are up to date. With many subscribers the
  // interval takes precedence, because reads wait for it.
  size_t max_batches_per_second = 10'000;
  Duration max_batch_interval = 4ms;
  // If a batch for each record and subscriber would exceed this rate, the log pauses the streams
  // for which nothing waits. Their committed entries are sent at this interval, or at this size.
  size_t max_unrequested_batches_per_second = 400;
  Duration paused_batch_interval = 50ms;
  size_t paused_batch_bytes = 64 * kKibibyte;

  // Reports to the sequencer are this far apart while the log acknowledges to the proxies instead.
  Duration max_report_interval = 4ms;
  // Otherwise each further log group adds this interval, up to half of the maximum. That bounds the
  // sequencer's rate of messages.
  Duration report_interval_per_group = 250us;

  // A restarted log verifies all but its tail in the background. For this long, its reply to a
  // fence waits for the result.
  Duration verification_wait = 250ms;

  Duration health_check_interval = 250ms;
  // The log reports a failure after waiting this long for a missing record, or for the sequencer.
  Duration gap_timeout = 2s;
  Duration sequencer_timeout = 1500ms;
  // For one page of the tail from one replica, in the first round over the replicas.
  Duration tail_read_timeout = 500ms;
};

}  // namespace cirrus
