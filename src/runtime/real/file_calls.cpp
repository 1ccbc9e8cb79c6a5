#include "runtime/real/file_calls.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/time.h"

namespace cirrus {

Error make_file_error(std::string_view operation, const std::string& path, int error_number) {
  ErrorCode code = ErrorCode::io_error;
  if (error_number == ENOENT) code = ErrorCode::file_not_found;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::disk_full;
  if (error_number == EMFILE || error_number == ENFILE) code = ErrorCode::unavailable;
  return make_error(code, "cannot {} {}: {}", operation, path, describe_errno(error_number));
}

bool has_uncached_page(const FileDescriptor& file, uint64_t offset, size_t size) {
  constexpr int kCachestatCallNumber = 451;
  const std::array<uint64_t, 2> range{offset, size};
  std::array<uint64_t, 5> page_counts{};  // The first is that of the cached pages.
  const uint64_t page_bytes = getpagesize();
  return syscall(kCachestatCallNumber, file.get(), range.data(), page_counts.data(), 0) == 0 &&
         page_counts[0] <= (offset + size - 1) / page_bytes - offset / page_bytes;
}

size_t compute_max_client_connections(size_t descriptor_limit) {
  constexpr size_t kMaxConnectionCount = 32'768;
  return std::min(kMaxConnectionCount, descriptor_limit / 8 * 5);
}

// Under a high limit, tables first use the low descriptors that clients cannot need. That also
// keeps the kernel's table of descriptors small.
bool try_keep_open(FileDescriptor& file) {
  if (!file.is_valid()) return false;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const size_t count = limit.rlim_cur;
  if (std::cmp_less(file.get(), count / 8 * 5 - compute_max_client_connections(count))) return true;
  FileDescriptor moved(fcntl(file.get(), F_DUPFD_CLOEXEC, static_cast<int>(count - count / 4)));
  if (!moved.is_valid() || std::cmp_greater_equal(moved.get(), count - count / 8)) return false;
  file = std::move(moved);
  return true;
}

FileDescriptor open_for_reading(const std::string& path) {
  return FileDescriptor(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
}

std::shared_ptr<const FileDescriptor> try_open_directly(const std::string& path) {
  FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_DIRECT)));
  // Only the owner of a file may skip the check of its access time in each read.
  fcntl(file.get(), F_SETFL, O_DIRECT | O_NOATIME);
  if (!try_keep_open(file)) return nullptr;
  return std::make_shared<FileDescriptor>(std::move(file));
}

size_t find_direct_alignment(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  const size_t alignment = std::max(status.stx_dio_mem_align, status.stx_dio_offset_align);
  return alignment == 0 ? 4 * kKibibyte : alignment;
}

bool truncate_gradually(const FileDescriptor& file, off_t size, off_t new_size) {
  constexpr off_t kStepBytes = 2 * kMebibyte;
  constexpr int kPauseFactor = 6;
  constexpr Duration kMaxPause = 200ms;
  while (size > new_size) {
    size = std::max(size - kStepBytes, new_size);
    const Instant start_time = std::chrono::steady_clock::now();
    if (TEMP_FAILURE_RETRY(ftruncate(file.get(), size)) != 0) return false;
    const Duration step_duration = std::chrono::steady_clock::now() - start_time;
    if (size > new_size)
      std::this_thread::sleep_for(std::min(kPauseFactor * step_duration, kMaxPause));
  }
  return true;
}

void release_blocks_gradually(const FileDescriptor& file) {
  struct stat status{};
  if (fstat(file.get(), &status) == 0 && status.st_nlink == 0)
    truncate_gradually(file, status.st_size, 0);
}

}  // namespace cirrus
