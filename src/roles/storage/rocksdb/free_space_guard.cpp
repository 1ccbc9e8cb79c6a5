#include "roles/storage/rocksdb/free_space_guard.h"

#include <algorithm>
#include <filesystem>

#include "base/bytes.h"
#include "base/time.h"
#include "roles/storage/rocksdb/conversions.h"
#include "runtime/disk_space.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr Duration kCompactionBackoff = 10s;
constexpr uint64_t kCheckIntervalBytes = 1 * kMebibyte;

class GuardedOutput final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  GuardedOutput(std::unique_ptr<rocksdb::FSWritableFile> file, std::string path,
                FreeSpaceGuard& guard)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)), guard_(guard) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& bytes, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* debug_context) override {
    const uint64_t previous_size = std::exchange(size_, size_ + bytes.size());
    if (previous_size / kCheckIntervalBytes != size_ / kCheckIntervalBytes) {
      rocksdb::IOStatus status = guard_.check_growth(path_);
      if (!status.ok()) return status;
    }
    return target()->Append(bytes, options, debug_context);
  }

 private:
  std::string path_;
  FreeSpaceGuard& guard_;
  uint64_t size_ = 0;
};

}  // namespace

rocksdb::IOStatus FreeSpaceGuard::check_growth(const std::string& path) {
  const bool is_batch = path.ends_with(kBatchFileExtension);
  const auto now = std::chrono::steady_clock::now();
  if (!is_batch && now < compaction_resume_time_.load()) return rocksdb::IOStatus::NoSpace(path);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  const uint64_t floor_bytes = compute_disk_reserve(space.capacity) / (is_batch ? 4 : 2);
  if (error || space.available >= floor_bytes) return {};
  compaction_resume_time_ = now + kCompactionBackoff;
  return rocksdb::IOStatus::NoSpace(path);
}

std::unique_ptr<rocksdb::FSWritableFile> guard_table_output(
    std::unique_ptr<rocksdb::FSWritableFile> file, std::string path, FreeSpaceGuard& guard) {
  return std::make_unique<GuardedOutput>(std::move(file), std::move(path), guard);
}

}  // namespace cirrus::rocksdb_engine
