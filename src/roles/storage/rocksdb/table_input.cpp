#include "roles/storage/rocksdb/table_input.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>

#include "roles/storage/persistence/missed_blocks.h"
#include "runtime/real/file_calls.h"

namespace cirrus::rocksdb_engine {
namespace {

rocksdb::IOStatus make_read_error(const std::string& path) {
  return errno == EIO ? rocksdb::IOStatus::Corruption(path, describe_errno(EIO))
                      : make_io_error(path);
}

class CachedInput final : public rocksdb::FSRandomAccessFile {
 public:
  CachedInput(FileDescriptor descriptor, std::shared_ptr<const FileDescriptor> direct_descriptor,
              std::string path)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        direct_descriptor_(std::move(direct_descriptor)) {
    // Scans and compactions read ahead by themselves.
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* /*debug_context*/) const override {
    *result = {};
    if (options.timeout.count() == 0) return read_pages(offset, size, 0, *result, buffer);
    MissedBlocks* blocks = get_missed_blocks();
    if (blocks == nullptr) return read_pages(offset, size, RWF_NOWAIT, *result, buffer);
    if (const std::optional<BytesView> bytes =
            blocks->find_bytes(direct_descriptor_, offset, size)) {
      *result = {buffer, bytes->copy(buffer, size)};
      return {};
    }
    if (!has_uncached_page(descriptor_, offset, size) &&
        read_pages(offset, size, RWF_NOWAIT, *result, buffer).ok()) {
      return {};
    }
    add_request(*blocks, offset, size);
    return rocksdb::IOStatus::TimedOut();
  }

  rocksdb::IOStatus Prefetch(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* /*debug_context*/) override {
    if (options.timeout.count() == 0) {
      posix_fadvise(descriptor_.get(), offset, size, POSIX_FADV_WILLNEED);
    } else if (MissedBlocks* blocks = get_missed_blocks()) {
      add_request(*blocks, offset, size);
    }
    return {};
  }

 private:
  MissedBlocks* get_missed_blocks() const {
    return direct_descriptor_ == nullptr ? nullptr : MissedBlocks::get_current();
  }

  void add_request(MissedBlocks& blocks, uint64_t offset, size_t size) const {
    const uint64_t begin = offset / alignment_ * alignment_;
    const uint64_t end = (offset + size + alignment_ - 1) / alignment_ * alignment_;
    blocks.add_request({direct_descriptor_, alignment_, begin, end - begin});
  }

  rocksdb::IOStatus read_pages(uint64_t offset, size_t size, int flags, rocksdb::Slice& result,
                               char* buffer) const {
    size_t filled = 0;
    while (filled < size) {
      const iovec span{buffer + filled, size - filled};
      const ssize_t count =
          TEMP_FAILURE_RETRY(preadv2(descriptor_.get(), &span, 1, offset + filled, flags));
      // Some kernels return 0 for an uncached page, and some file systems refuse the flag.
      if (count <= 0 && flags != 0) return rocksdb::IOStatus::TimedOut();
      if (count < 0) return make_read_error(path_);
      if (count == 0) break;
      filled += count;
    }
    result = {buffer, filled};
    return {};
  }

  FileDescriptor descriptor_;
  std::string path_;
  std::shared_ptr<const FileDescriptor> direct_descriptor_;
  size_t alignment_ = find_direct_alignment(descriptor_);
};

// Holds no descriptor between its reads.
class ReopeningInput final : public rocksdb::FSRandomAccessFile {
 public:
  explicit ReopeningInput(std::string path) : path_(std::move(path)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* debug_context) const override {
    *result = {};
    if (options.timeout.count() != 0) return rocksdb::IOStatus::TimedOut();
    FileDescriptor descriptor = open_for_reading(path_);
    if (!descriptor.is_valid()) return make_io_error(path_);
    return CachedInput(std::move(descriptor), nullptr, path_)
        .Read(offset, size, options, result, buffer, debug_context);
  }

 private:
  std::string path_;
};

class DirectInput final : public rocksdb::FSRandomAccessFile {
 public:
  DirectInput(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {
    // Where the file system refuses the flag, evicting the file's clean pages has the same effect.
    if (fcntl(descriptor_.get(), F_SETFL, O_DIRECT) != 0) {
      posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* /*debug_context*/) const override {
    const size_t skipped_bytes = offset % sizeof(Block);
    const size_t block_count = (skipped_bytes + size + sizeof(Block) - 1) / sizeof(Block);
    const auto blocks = std::make_unique_for_overwrite<Block[]>(block_count);
    *result = {};
    const ssize_t count = TEMP_FAILURE_RETRY(pread(
        descriptor_.get(), blocks.get(), block_count * sizeof(Block), offset - skipped_bytes));
    if (count < 0) return make_read_error(path_);
    const BytesView bytes(reinterpret_cast<const char*>(blocks.get()), count);
    *result = {buffer, bytes.copy(buffer, size, std::min(skipped_bytes, bytes.size()))};
    return {};
  }

 private:
  struct alignas(4 * kKibibyte) Block {
    std::array<char, 4 * kKibibyte> bytes;
  };

  FileDescriptor descriptor_;
  std::string path_;
};

}  // namespace

rocksdb::IOStatus make_io_error(const std::string& path) {
  if (errno == ENOSPC) return rocksdb::IOStatus::NoSpace(path);
  return errno == ENOENT ? rocksdb::IOStatus::PathNotFound(path)
                         : rocksdb::IOStatus::IOError(path, describe_errno(errno));
}

std::unique_ptr<rocksdb::FSRandomAccessFile> make_cached_input(FileDescriptor descriptor,
                                                               std::string path) {
  if (!try_keep_open(descriptor)) return std::make_unique<ReopeningInput>(std::move(path));
  return std::make_unique<CachedInput>(std::move(descriptor), try_open_directly(path), path);
}

std::unique_ptr<rocksdb::FSRandomAccessFile> make_direct_input(FileDescriptor descriptor,
                                                               std::string path) {
  return std::make_unique<DirectInput>(std::move(descriptor), std::move(path));
}

}  // namespace cirrus::rocksdb_engine
