#include "runtime/disk_space.h"

#include "base/backoff.h"
#include "base/probe.h"

namespace cirrus {
namespace {

constexpr uint64_t kMaxBallastBytes = 32 * kMebibyte;
constexpr uint64_t kBallastCapacityDivisor = 128;

// A write that fails with this much free space is too large for the ballast.
constexpr uint64_t kSmallWriteBytes = 2 * kMebibyte;

// The recoveries' part of the ballast shrinks in small steps, because commits take what is left
// over.
constexpr uint64_t kRecoveryBallastDivisor = 4;
constexpr uint64_t kRecoveryStepBytes = 16 * kKibibyte;

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 1s;

uint64_t compute_ballast_size(const DiskSpace& space) {
  return std::min(kMaxBallastBytes, space.total_bytes / kBallastCapacityDivisor);
}

}  // namespace

Status restore_ballast(FileSystem& file_system, const DiskSpace& space) {
  const uint64_t full_size = compute_ballast_size(space);
  if (space.available_bytes < compute_disk_reserve(space.total_bytes) + full_size) return {};
  Result<std::unique_ptr<File>> file = file_system.open_file(kBallastFileName, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) {
    file = file_system.open_file(kBallastFileName, OpenMode::truncate);
  }
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  return *size < full_size ? (*file)->resize(full_size) : Status();
}

Result<uint64_t> release_ballast(FileSystem& file_system, BallastShare share) {
  const Result<DiskSpace> space = file_system.get_space();
  CIRRUS_RETURN_IF_ERROR(space);
  if (space->available_bytes >= kSmallWriteBytes) return uint64_t{0};
  const auto file = file_system.open_file(kBallastFileName, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  const uint64_t recovery_bytes = compute_ballast_size(*space) / kRecoveryBallastDivisor;
  if (*size <= recovery_bytes && share == BallastShare::for_commits) return uint64_t{0};
  const uint64_t freed_bytes = *size > recovery_bytes
                                   ? std::min(*size - recovery_bytes, kSmallWriteBytes)
                                   : std::min(*size, kRecoveryStepBytes);
  CIRRUS_RETURN_IF_ERROR((*file)->resize(*size - freed_bytes));
  return freed_bytes;
}

Task<> SpaceWaiter::wait_for_space(Error error) {
  Disk& disk = runtime_.get_disk();
  const Future<Result<uint64_t>> release =
      disk.run(DiskLane::control, [&file_system = disk.get_file_system(), share = share_] {
        return release_ballast(file_system, share);
      });
  const Result<uint64_t>& freed_bytes = co_await release;
  if (freed_bytes.is_ok() && *freed_bytes > 0) {
    CIRRUS_PROBE("a write uses the ballast");
    runtime_.log(Severity::warning, "ballast_released", "{} bytes, after {}", *freed_bytes,
                 error.to_string());
    co_return;
  }
  CIRRUS_PROBE("a write waits for disk space");
  runtime_.log(wait_count_ == 0 ? Severity::warning : Severity::debug, "write_awaits_space", "{}",
               error.to_string());
  const Duration delay = apply_backoff(kMinRetryDelay, wait_count_++, kMaxRetryDelay);
  if (!is_cancelled_) co_await cancelled_.wait(delay);
}

void SpaceWaiter::cancel_waiting() {
  is_cancelled_ = true;
  cancelled_.notify_all();
}

}  // namespace cirrus
