#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "roles/log/log_directory.h"
#include "roles/log/log_options.h"
#include "runtime/runtime.h"
#include "runtime/task_group.h"

namespace cirrus::log_role {

struct Segment {
  uint64_t number = 0;
  std::shared_ptr<File> file;
  // The log moves to the next segment at this size if one is ready, and else extends this one.
  uint64_t capacity_bytes = 0;
  uint64_t allocated_bytes = 0;  // Before the first frame.
};

// Allocates segment files in the background, so that a sync on the commit path allocates no block,
// and reuses or deletes the trimmed ones.
class SegmentPool {
 public:
  // The caller creates segment 0.
  SegmentPool(Runtime& runtime, LogDirectory directory, const LogOptions& options);

  // Has a segment prepared, unless one is ready.
  void request_segment();

  // Returns the segment that follows the previously taken one, if it is ready.
  std::optional<Segment> take_segment();

  // Hands over a segment without needed frames. Release the oldest first, so that a crash leaves
  // no hole. The pool makes `trim_point` durable before it reuses or deletes the segment.
  void release_segment(uint64_t number, Version trim_point = 0);

  // During a shortage the pool keeps one spare at most, and segments end early unless their space
  // is allocated already, because trimming frees only finished ones.
  void set_space_shortage(bool has_shortage);
  uint64_t get_capacity_bytes(const Segment& segment) const;

  uint64_t get_spare_byte_count() const;

  // Deletes the spare segments, and from now on the released ones.
  void close();

 private:
  struct SpareSegment {
    Segment segment;
    Instant expiry_time;
  };

  struct ReleasedSegment {
    uint64_t number = 0;
    Version trim_point = 0;
  };

  Task<> maintain_segments();
  Duration get_time_until_expiry() const;
  void add_spare(Segment segment);
  Task<Status> write_trim_point(Version version);
  Task<Status> allocate_segment();
  Task<Status> dispose_segment(uint64_t number);
  Task<Status> remove_segment(uint64_t number);

  Runtime& runtime_;
  LogDirectory directory_;
  const LogOptions& options_;
  uint64_t next_number_ = 1;
  uint64_t next_capacity_bytes_;
  bool is_segment_requested_ = false;
  bool has_space_shortage_ = false;
  bool is_closed_ = false;
  Instant next_expiry_time_;
  std::deque<SpareSegment> spare_segments_;
  std::deque<ReleasedSegment> released_segments_;
  Version durable_trim_point_ = 0;
  Condition has_work_;
  TaskGroup tasks_;
};

}  // namespace cirrus::log_role
