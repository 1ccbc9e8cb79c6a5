#include "roles/log/segment_pool.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

// Zeros are written in steps, so that neither commits nor lagging readers wait long behind them.
constexpr uint64_t kPreallocationStepBytes = 1 * kMebibyte;
constexpr uint64_t kCapacityGrowthFactor = 4;

// Spare segments take space only while the disk has room for this many segments.
constexpr uint64_t kMinFreeSegmentCount = 8;

// Renames the segment and returns its file, or deletes it and returns null if it is too small or
// the disk is short of space.
Result<std::shared_ptr<File>> recycle_segment(const LogDirectory& directory, uint64_t old_number,
                                              uint64_t new_number, uint64_t capacity_bytes) {
  Result<std::unique_ptr<File>> file = directory.open_segment(old_number);
  const Result<uint64_t> size = file.is_ok() ? (*file)->get_size() : file.get_error();
  if (size.is_ok() && *size >= capacity_bytes &&
      directory.has_free_space(kMinFreeSegmentCount * capacity_bytes)) {
    CIRRUS_RETURN_IF_ERROR(directory.rename_segment(old_number, new_number));
    return std::shared_ptr<File>(*std::move(file));
  }
  CIRRUS_RETURN_IF_ERROR(directory.remove_segment(old_number));
  return std::shared_ptr<File>();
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
  Segment segment = std::move(spare_segments_.front());
  spare_segments_.pop_front();
  is_segment_requested_ = false;
  return segment;
}

void SegmentPool::release_segment(uint64_t number) {
  released_numbers_.push_back(number);
  has_work_.notify_all();
}

void SegmentPool::close() {
  is_closed_ = true;
  has_work_.notify_all();
}

Task<> SegmentPool::maintain_segments() {
  while (true) {
    Status status;
    if (!released_numbers_.empty()) {
      status = co_await dispose_segment(released_numbers_.front());
      released_numbers_.pop_front();
    } else if (is_closed_ && !spare_segments_.empty()) {
      release_segment(take_segment()->number);
    } else if (!is_closed_ && is_segment_requested_ && spare_segments_.empty()) {
      status = co_await allocate_segment();
    } else {
      co_await has_work_.wait();
    }
    if (!status.is_ok()) co_await runtime_.terminate_process(status.get_error());
  }
}

Task<Status> SegmentPool::allocate_segment() {
  Disk& disk = runtime_.get_disk();
  const uint64_t number = next_number_++;
  const uint64_t capacity_bytes = next_capacity_bytes_;
  next_capacity_bytes_ = std::min(options_.segment_bytes, capacity_bytes * kCapacityGrowthFactor);
  const Result<std::shared_ptr<File>> file = co_await disk.run(
      DiskLane::log_background,
      [directory = directory_, number] { return directory.create_segment(number); });
  CIRRUS_CO_RETURN_IF_ERROR(file);

  // A nearly full disk still needs new segments, because trimming frees only finished ones.
  const bool has_space =
      co_await disk.run(DiskLane::log_background, [directory = directory_, capacity_bytes] {
        return directory.has_free_space(kMinFreeSegmentCount * capacity_bytes);
      });
  for (uint64_t offset = 0; has_space && offset < capacity_bytes && !is_closed_;
       offset += kPreallocationStepBytes) {
    const size_t size = std::min(kPreallocationStepBytes, capacity_bytes - offset);
    const Status status = co_await disk.run(DiskLane::log_background, [file = *file, offset, size] {
      return file->write_durably(offset, Bytes(size, '\0'));
    });
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  spare_segments_.push_back({number, *file, capacity_bytes});
  co_return Status();
}

Task<Status> SegmentPool::dispose_segment(uint64_t number) {
  Disk& disk = runtime_.get_disk();
  if (is_closed_ || spare_segments_.size() >= options_.max_spare_segment_count) {
    co_return co_await disk.run(DiskLane::log_background, [directory = directory_, number] {
      return directory.remove_segment(number);
    });
  }
  const uint64_t capacity_bytes = options_.segment_bytes;
  const Result<std::shared_ptr<File>> file = co_await disk.run(
      DiskLane::log_background,
      [directory = directory_, number, new_number = next_number_, capacity_bytes] {
        return recycle_segment(directory, number, new_number, capacity_bytes);
      });
  CIRRUS_CO_RETURN_IF_ERROR(file);
  if (*file != nullptr) {
    CIRRUS_PROBE("log reuses a trimmed segment");
    spare_segments_.push_back({next_number_++, *file, capacity_bytes});
  }
  co_return Status();
}

}  // namespace cirrus::log_role
