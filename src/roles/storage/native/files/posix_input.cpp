#include "roles/storage/native/files/posix_input.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "roles/storage/persistence/missed_blocks.h"
#include "runtime/io_call_timer.h"
#include "runtime/real/file_calls.h"

namespace cirrus::native_engine {
namespace {

// After this many consecutive misses of a file in the page cache, only one read in as many asks it.
constexpr uint32_t kPageCacheProbeInterval = 8;

class PosixInput final : public TableInput {
 public:
  PosixInput(FileDescriptor file, std::shared_ptr<const FileDescriptor> direct_file,
             std::string display_path, IoCallTimer& timer)
      : file_(std::move(file)),
        direct_file_(std::move(direct_file)),
        alignment_(find_direct_alignment(file_)),
        path_(std::move(display_path)),
        timer_(timer) {
    // Scans and compactions read ahead by themselves.
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM);
  }

  Result<BytesView> read(uint64_t offset, size_t size, Access access,
                         ReadBuffer& buffer) const override {
    if (access == Access::memory_only) return read_from_memory(offset, size, buffer);
    const bool is_direct = access == Access::verification ||
                           (access == Access::compaction && has_uncached_page(file_, offset, size));
    if (is_direct && direct_file_ != nullptr) {
      if (const auto bytes = read_directly(offset, size, buffer)) return *bytes;
    }
    // Without a direct read, evicting the file's clean pages has the same effect.
    if (access == Access::verification) posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return read_pages(offset, size, buffer.reserve_bytes(size));
  }

 private:
  DirectRead align_read(uint64_t offset, size_t size) const {
    const uint64_t begin = offset / alignment_ * alignment_;
    const uint64_t end = (offset + size + alignment_ - 1) / alignment_ * alignment_;
    return {direct_file_, alignment_, begin, end - begin};
  }

  Result<BytesView> read_from_memory(uint64_t offset, size_t size, ReadBuffer& buffer) const {
    MissedBlocks* blocks = direct_file_ == nullptr ? nullptr : MissedBlocks::get_current();
    if (blocks != nullptr) {
      if (const auto bytes = blocks->find_bytes(direct_file_, offset, size)) return *bytes;
    }
    if (blocks == nullptr || may_be_in_page_cache(offset, size)) {
      const iovec span{buffer.reserve_bytes(size), size};
      if (preadv2(file_.get(), &span, 1, static_cast<off_t>(offset), RWF_NOWAIT) ==
          static_cast<ssize_t>(size)) {
        return BytesView(static_cast<const char*>(span.iov_base), size);
      }
    }
    if (blocks != nullptr) blocks->add_request(align_read(offset, size));
    return Error{ErrorCode::would_block, {}};
  }

  bool may_be_in_page_cache(uint64_t offset, size_t size) const {
    const uint32_t miss_count = miss_count_.load(std::memory_order_relaxed);
    const bool should_ask =
        miss_count < kPageCacheProbeInterval || miss_count % kPageCacheProbeInterval == 0;
    const bool is_cached = should_ask && !has_uncached_page(file_, offset, size);
    miss_count_.store(is_cached ? 0 : miss_count + 1, std::memory_order_relaxed);
    return is_cached;
  }

  // Returns nothing after any failure, and at the end of the file.
  std::optional<BytesView> read_directly(uint64_t offset, size_t size, ReadBuffer& buffer) const {
    const DirectRead read = align_read(offset, size);
    size_t capacity = read.size + alignment_;
    void* memory = buffer.reserve_bytes(capacity);
    std::align(alignment_, read.size, memory, capacity);
    const ssize_t count = timer_.time_call([&] {
      return pread(direct_file_->get(), memory, read.size, static_cast<off_t>(read.offset));
    });
    if (count < static_cast<ssize_t>(offset - read.offset + size)) return std::nullopt;
    return BytesView(static_cast<const char*>(memory) + (offset - read.offset), size);
  }

  Result<BytesView> read_pages(uint64_t offset, size_t size, char* output) const {
    size_t filled = 0;
    while (filled < size) {
      const ssize_t count = timer_.time_call([&] {
        return TEMP_FAILURE_RETRY(pread(file_.get(), output + filled, size - filled,
                                        static_cast<off_t>(offset + filled)));
      });
      if (count == 0) break;
      if (count < 0) {
        const bool is_damage = errno == EIO;
        Error error = make_file_error("read", path_);
        if (is_damage) error.code = ErrorCode::data_corrupt;
        return error;
      }
      filled += count;
    }
    return BytesView(output, filled);
  }

  FileDescriptor file_;
  std::shared_ptr<const FileDescriptor> direct_file_;
  size_t alignment_;
  std::string path_;
  IoCallTimer& timer_;
  mutable std::atomic<uint32_t> miss_count_ = 0;
};

// Holds no descriptor between its reads.
class ReopeningInput final : public TableInput {
 public:
  ReopeningInput(std::string access_path, std::string display_path, IoCallTimer& timer)
      : access_path_(std::move(access_path)), path_(std::move(display_path)), timer_(timer) {}

  Result<BytesView> read(uint64_t offset, size_t size, Access access,
                         ReadBuffer& buffer) const override {
    if (access == Access::memory_only) return Error{ErrorCode::would_block, {}};
    FileDescriptor file = timer_.time_call([&] { return open_for_reading(access_path_); });
    if (!file.is_valid()) {
      Error error = make_file_error("open", path_);
      if (error.code == ErrorCode::file_not_found) error.code = ErrorCode::data_corrupt;
      return error;
    }
    return PosixInput(std::move(file), nullptr, path_, timer_).read(offset, size, access, buffer);
  }

 private:
  std::string access_path_;
  std::string path_;
  IoCallTimer& timer_;
};

}  // namespace

std::unique_ptr<TableInput> make_posix_input(FileDescriptor file, const std::string& access_path,
                                             std::string display_path, IoCallTimer& timer) {
  if (!try_keep_open(file))
    return std::make_unique<ReopeningInput>(access_path, std::move(display_path), timer);
  return std::make_unique<PosixInput>(std::move(file), try_open_directly(access_path),
                                      std::move(display_path), timer);
}

}  // namespace cirrus::native_engine
