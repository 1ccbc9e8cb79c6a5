#include "roles/log/segment_pool.h"

#include <algorithm>

#include "base/probe.h"
#include "runtime/disk_space.h"

namespace cirrus::log_role {
namespace {

constexpr uint64_t kCapacityGrowthFactor = 4;

// A spare segment takes space only while the disk has this many times the size of all spares free.
constexpr uint64_t kFreeSpaceFactor = 8;

// Deleting many files at once can stall the syncs on their disk.
constexpr Duration kExpiryInterval = 250ms;

// Renames the segment and returns it, or deletes it and returns nothing if it is too small or the
// disk has less than `min_free_bytes`.
Result<std::optional<Segment>> recycle_segment(const LogDirectory& directory, uint64_t old_number,
                                               uint64_t new_number, uint64_t capacity_bytes,
                                               uint64_t min_free_bytes) {
  Result<std::unique_ptr<File>> file = directory.open_segment(old_number);
  const Result<uint64_t> size = file.is_ok() ? (*file)->get_size() : file.get_error();
  // A segment that was not allocated in advance ends short of its capacity by less than a frame.
  if (size.is_ok() && *size > capacity_bytes / 4 * 3 && directory.has_free_space(min_free_bytes)) {
    CIRRUS_RETURN_IF_ERROR(directory.rename_segment(old_number, new_number));
    return Segment{new_number, *std::move(file), std::min(*size, capacity_bytes), *size};
  }
  CIRRUS_RETURN_IF_ERROR(directory.remove_segment(old_number));
  return std::nullopt;
}

// Returns the bytes that it has allocated. A nearly full disk still needs new segments, because
// trimming frees only finished ones.
Result<uint64_t> allocate_blocks(const LogDirectory& directory, File& file,
                                 uint64_t capacity_bytes) {
  if (!directory.has_free_space(kFreeSpaceFactor * capacity_bytes)) return 0;
  Status status = file.resize(capacity_bytes);
  if (status.is_ok()) status = file.sync();
  if (status.has_error(ErrorCode::disk_full)) return 0;
  CIRRUS_RETURN_IF_ERROR(status);
  return capacity_bytes;
}

}  // namespace

SegmentPool::SegmentPool(Runtime& runtime, LogDirectory directory, const LogOptions& options)
    : runtime_(runtime),
      directory_(std::move(directory)),
      options_(options),
      next_capacity_bytes_(std::min(options.initial_segment_bytes, options.segment_bytes)),
      tasks_(runtime.get_scheduler()) {
  tasks_.spawn(maintain_segments());
}

void SegmentPool::request_segment() {
  if (!spare_segments_.empty()) return;
  is_segment_requested_ = true;
  has_work_.notify_all();
}

std::optional<Segment> SegmentPool::take_segment() {
  if (spare_segments_.empty()) return std::nullopt;
  Segment segment = std::move(spare_segments_.front().segment);
  spare_segments_.pop_front();
  is_segment_requested_ = false;
  return segment;
}

void SegmentPool::release_segment(uint64_t number, Version trim_point) {
  released_segments_.push_back({number, trim_point});
  has_work_.notify_all();
}

void SegmentPool::set_space_shortage(bool has_shortage) {
  if (std::exchange(has_space_shortage_, has_shortage) != has_shortage) has_work_.notify_all();
}

uint64_t SegmentPool::get_capacity_bytes(const Segment& segment) const {
  if (!has_space_shortage_) return segment.capacity_bytes;
  return std::min(segment.capacity_bytes,
                  std::max(segment.allocated_bytes, options_.initial_segment_bytes));
}

uint64_t SegmentPool::get_spare_byte_count() const {
  uint64_t byte_count = 0;
  for (const SpareSegment& spare : spare_segments_) byte_count += spare.segment.allocated_bytes;
  return byte_count;
}

void SegmentPool::close() {
  is_closed_ = true;
  has_work_.notify_all();
}

Task<> SegmentPool::maintain_segments() {
  for (SpaceWaiter waiter(runtime_);;) {
    Status status;
    if (!released_segments_.empty()) {
      const ReleasedSegment released = released_segments_.front();
      status = co_await write_trim_point(released.trim_point);
      if (status.is_ok()) status = co_await dispose_segment(released.number);
      if (status.is_ok()) released_segments_.pop_front();
    } else if (is_closed_ && !spare_segments_.empty()) {
      release_segment(take_segment()->number);
    } else if (!is_closed_ && is_segment_requested_ && spare_segments_.empty()) {
      status = co_await allocate_segment();
    } else if (get_time_until_expiry() <= 0s) {
      CIRRUS_PROBE("log deletes an unused spare segment");
      next_expiry_time_ = runtime_.get_time() + kExpiryInterval;
      const uint64_t number = take_segment()->number;
      status = co_await remove_segment(number);
    } else {
      co_await has_work_.wait(get_time_until_expiry());
    }
    if (status.has_error(ErrorCode::disk_full)) {
      co_await waiter.wait_for_space(status.get_error());
    } else if (!status.is_ok()) {
      co_await runtime_.terminate_process(status.get_error());
    }
  }
}

Duration SegmentPool::get_time_until_expiry() const {
  if (spare_segments_.size() <= 1) return kNoTimeout;
  if (has_space_shortage_) return 0s;
  return std::max(spare_segments_.front().expiry_time, next_expiry_time_) - runtime_.get_time();
}

void SegmentPool::add_spare(Segment segment) {
  spare_segments_.push_back(
      {std::move(segment), runtime_.get_time() + options_.spare_segment_lifetime});
}

Task<Status> SegmentPool::write_trim_point(Version version) {
  if (version <= durable_trim_point_) co_return Status();
  const Status status = co_await runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_, version] { return directory.write_trim_point(version); });
  if (status.is_ok()) durable_trim_point_ = version;
  co_return status;
}

Task<Status> SegmentPool::allocate_segment() {
  Disk& disk = runtime_.get_disk();
  const uint64_t number = next_number_;
  const Result<std::shared_ptr<File>> file = co_await disk.run(
      DiskLane::log_background,
      [directory = directory_, number] { return directory.create_segment(number); });
  CIRRUS_CO_RETURN_IF_ERROR(file);
  ++next_number_;
  const uint64_t capacity_bytes = next_capacity_bytes_;
  next_capacity_bytes_ = std::min(options_.segment_bytes, capacity_bytes * kCapacityGrowthFactor);

  const Result<uint64_t> allocated_bytes = co_await disk.run(
      DiskLane::log_background, [directory = directory_, file = *file, capacity_bytes] {
        return allocate_blocks(directory, *file, capacity_bytes);
      });
  CIRRUS_CO_RETURN_IF_ERROR(allocated_bytes);
  add_spare({number, *file, capacity_bytes, *allocated_bytes});
  co_return Status();
}

Task<Status> SegmentPool::dispose_segment(uint64_t number) {
  if (is_closed_ || has_space_shortage_ ||
      spare_segments_.size() >= options_.max_spare_segment_count) {
    co_return co_await remove_segment(number);
  }
  const uint64_t capacity_bytes = options_.segment_bytes;
  const uint64_t min_free_bytes = kFreeSpaceFactor * (spare_segments_.size() + 1) * capacity_bytes;
  const Result<std::optional<Segment>> segment = co_await runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_, number, new_number = next_number_, capacity_bytes, min_free_bytes] {
        return recycle_segment(directory, number, new_number, capacity_bytes, min_free_bytes);
      });
  CIRRUS_CO_RETURN_IF_ERROR(segment);
  if (segment->has_value()) {
    CIRRUS_PROBE("log reuses a trimmed segment");
    ++next_number_;
    add_spare(**segment);
  }
  co_return Status();
}

Task<Status> SegmentPool::remove_segment(uint64_t number) {
  co_return co_await runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_, number] { return directory.remove_segment(number); });
}

}  // namespace cirrus::log_role
