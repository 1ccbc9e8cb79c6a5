#include "roles/storage/rocksdb/timed_file_system.h"

namespace cirrus::rocksdb_engine {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class TimedInput final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  TimedInput(std::unique_ptr<rocksdb::FSRandomAccessFile> file, IoCallTimer& timer)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), timer_(timer) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, rocksdb::Slice* result,
                char* buffer, IODebugContext* context) const override {
    const auto read = [&] {
      return target()->Read(offset, size, options, result, buffer, context);
    };
    return options.timeout.count() == 0 ? timer_.time_call(read) : read();
  }

 private:
  IoCallTimer& timer_;
};

class TimedOutput final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TimedOutput(std::unique_ptr<rocksdb::FSWritableFile> file, IoCallTimer& timer)
      : FSWritableFileOwnerWrapper(std::move(file)), timer_(timer) {}

  using FSWritableFileOwnerWrapper::Append;
  IOStatus Append(const rocksdb::Slice& bytes, const IOOptions& options,
                  IODebugContext* context) override {
    return timer_.time_call([&] { return target()->Append(bytes, options, context); });
  }

  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions& options,
                     IODebugContext* context) override {
    return timer_.time_call([&] { return target()->RangeSync(offset, size, options, context); });
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    return timer_.time_call([&] { return target()->Sync(options, context); });
  }

 private:
  IoCallTimer& timer_;
};

class TimedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  TimedFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target, IoCallTimer& timer)
      : FileSystemWrapper(target), timer_(timer) {}

  const char* Name() const override { return "TimedFileSystem"; }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* context) override {
    IOStatus status = target()->NewRandomAccessFile(path, options, result, context);
    if (status.ok()) *result = std::make_unique<TimedInput>(std::move(*result), timer_);
    return status;
  }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* context) override {
    IOStatus status =
        timer_.time_call([&] { return target()->NewWritableFile(path, options, result, context); });
    if (status.ok()) *result = std::make_unique<TimedOutput>(std::move(*result), timer_);
    return status;
  }

 private:
  IoCallTimer& timer_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> make_timed_file_system(
    const std::shared_ptr<rocksdb::FileSystem>& target, IoCallTimer& timer) {
  return std::make_shared<TimedFileSystem>(target, timer);
}

}  // namespace cirrus::rocksdb_engine
