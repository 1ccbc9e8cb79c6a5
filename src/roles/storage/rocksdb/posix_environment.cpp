#include "roles/storage/rocksdb/posix_environment.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/time.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/free_space_guard.h"
#include "roles/storage/rocksdb/table_input.h"
#include "roles/storage/rocksdb/table_properties.h"
#include "roles/storage/rocksdb/timed_file_system.h"
#include "runtime/real/file_calls.h"

namespace cirrus::rocksdb_engine {
namespace {

class AdaptedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  AdaptedFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "AdaptedFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                                        rocksdb::IODebugContext* /*debug_context*/) override {
    FileDescriptor descriptor(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
    if (!descriptor.is_valid()) return make_io_error(path);
    struct stat status{};
    if (fstat(descriptor.get(), &status) != 0) return make_io_error(path);
    std::unique_ptr<rocksdb::FSRandomAccessFile> file;
    if (options.use_direct_reads) {
      file = make_direct_input(std::move(descriptor), path);
    } else {
      file = make_cached_input(std::move(descriptor), path);
    }
    const auto read = [&](uint64_t offset, size_t size, char* buffer) {
      rocksdb::Slice bytes;
      file->Read(offset, size, {}, &bytes, buffer, nullptr).PermitUncheckedError();
      return bytes;
    };
    if (is_table_path(path) && has_damaged_properties(status.st_size, read)) {
      return rocksdb::IOStatus::Corruption(path, "the properties block is damaged");
    }
    *result = std::move(file);
    return {};
  }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* debug_context) override {
    rocksdb::IOStatus status = target()->NewWritableFile(path, options, result, debug_context);
    if (status.ok() && is_table_path(path)) {
      *result = guard_table_output(std::move(*result), path, free_space_guard_);
    }
    return status;
  }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug_context) override {
    const FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), O_WRONLY | O_CLOEXEC)));
    rocksdb::IOStatus status = target()->DeleteFile(path, options, debug_context);
    const bool is_paced = is_table_path(path) && options.prio != rocksdb::IOPriority::kIOHigh;
    if (file.is_valid() && is_paced) release_blocks_gradually(file);
    return status;
  }

  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug_context) override {
    const std::string path = std::filesystem::path(destination).parent_path();
    const FileDescriptor directory(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
    if (!directory.is_valid() || fsync(directory.get()) != 0) return make_io_error(path);
    return target()->RenameFile(source, destination, options, debug_context);
  }

 private:
  FreeSpaceGuard free_space_guard_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_posix_environment(IoCallTimer& timer) {
  return rocksdb::NewCompositeEnv(
      make_timed_file_system(std::make_shared<AdaptedFileSystem>(), timer));
}

}  // namespace cirrus::rocksdb_engine
