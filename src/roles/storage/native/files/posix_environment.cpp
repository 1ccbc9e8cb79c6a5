#include "roles/storage/native/files/posix_environment.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/token_bucket.h"
#include "roles/storage/native/files/posix_input.h"
#include "runtime/io_call_timer.h"
#include "runtime/real/file_calls.h"

namespace cirrus::native_engine {
namespace {

constexpr size_t kMaxThreadCount = 16;
constexpr size_t kMinJobsPerThread = 8;

// How far a paced writer may catch up after a delay.
constexpr Duration kMaxBurst = 4ms;

class PosixOutput final : public TableOutput {
 public:
  PosixOutput(FileDescriptor file, off_t old_size, std::string display_path, IoCallTimer& timer)
      : file_(std::move(file)),
        old_size_(old_size),
        path_(std::move(display_path)),
        timer_(timer) {}

  // The writeback starts at once, so that the final sync causes no burst on the disk.
  Status append(BytesView bytes) override {
    return timer_.time_call([&]() -> Status {
      const off_t first_offset = size_;
      while (!bytes.empty()) {
        const ssize_t count =
            TEMP_FAILURE_RETRY(pwrite(file_.get(), bytes.data(), bytes.size(), size_));
        if (count < 0) return make_file_error("write", path_);
        bytes.remove_prefix(count);
        size_ += count;
      }
      sync_file_range(file_.get(), first_offset, size_ - first_offset, SYNC_FILE_RANGE_WRITE);
      return {};
    });
  }

  Status sync() override {
    if (!truncate_gradually(file_, old_size_, size_)) return make_file_error("truncate", path_);
    if (timer_.time_call([&] { return fdatasync(file_.get()); }) == 0) return {};
    return make_file_error("sync", path_);
  }

 private:
  FileDescriptor file_;
  off_t old_size_;
  std::string path_;
  IoCallTimer& timer_;
  off_t size_ = 0;
};

// A token is one second of writing, so the rate may change with each call.
void wait_for_write(TokenBucket& bucket, uint64_t byte_count, uint64_t bytes_per_second) {
  std::this_thread::sleep_until(bucket.get_zero_balance_time());
  bucket.take_tokens(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second),
                     std::chrono::steady_clock::now());
}

class PosixEnvironment final : public Environment {
 public:
  explicit PosixEnvironment(FileSystem& file_system)
      : Environment(file_system), timer_(*file_system.get_library_call_timer()) {}

  Result<std::unique_ptr<TableInput>> open_table(const std::string& path) override {
    FileDescriptor file = open_file(path, O_RDONLY);
    if (!file.is_valid()) return make_path_error("open", path);
    return make_posix_input(std::move(file), get_access_path(path), get_display_path(path), timer_);
  }

  // A checkpoint may link an existing file, so that is never overwritten.
  Result<std::unique_ptr<TableOutput>> create_table(const std::string& path) override {
    FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    if (!file.is_valid()) return make_path_error("create", path);
    return std::make_unique<PosixOutput>(std::move(file), 0, get_display_path(path), timer_);
  }

  Result<std::unique_ptr<TableOutput>> reuse_table(const std::string& old_path,
                                                   const std::string& path) override {
    FileDescriptor file = open_file(old_path, O_WRONLY);
    struct stat status{};
    if (!file.is_valid() || fstat(file.get(), &status) != 0)
      return make_path_error("open", old_path);
    if (status.st_nlink != 1) return make_path_error("reuse", old_path, EMLINK);
    CIRRUS_RETURN_IF_ERROR(time_call([&] { return get_file_system().rename(old_path, path); }));
    return std::make_unique<PosixOutput>(std::move(file), status.st_size, get_display_path(path),
                                         timer_);
  }

  // Some file systems have no hard links.
  Status link_table(const std::string& path, const std::string& new_path) override {
    if (link(get_access_path(path).c_str(), get_access_path(new_path).c_str()) == 0) return {};
    if (errno == EPERM || errno == EOPNOTSUPP || errno == ENOSYS || errno == EXDEV) {
      return Environment::link_table(path, new_path);
    }
    return make_path_error("link", path);
  }

  Status remove_table(const std::string& path, bool is_paced) override {
    const FileDescriptor file = is_paced ? open_file(path, O_WRONLY) : FileDescriptor();
    if (unlink(get_access_path(path).c_str()) != 0 && errno != ENOENT) {
      return make_path_error("remove", path);
    }
    if (file.is_valid()) release_blocks_gradually(file);
    return {};
  }

  void pace_batch(uint64_t byte_count, uint64_t bytes_per_second) override {
    wait_for_write(batch_bucket_, byte_count, bytes_per_second);
  }
  void pace_compaction(uint64_t byte_count, uint64_t bytes_per_second) override {
    wait_for_write(compaction_bucket_, byte_count, bytes_per_second);
  }

  void run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job) override {
    std::atomic<size_t> next_index = 0;
    const auto run_remaining = [&] {
      for (size_t index = next_index++; index < job_count; index = next_index++) run_job(index);
    };
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(kMaxThreadCount, job_count / kMinJobsPerThread)) {
      threads.emplace_back(run_remaining);
    }
    run_remaining();
  }

 private:
  std::string get_access_path(const std::string& path) const {
    return get_file_system().get_access_path() + "/" + path;
  }
  std::string get_display_path(const std::string& path) const {
    return get_file_system().get_root_path() + "/" + path;
  }

  FileDescriptor open_file(const std::string& path, int flags) const {
    const std::string access_path = get_access_path(path);
    return FileDescriptor(timer_.time_call(
        [&] { return TEMP_FAILURE_RETRY(open(access_path.c_str(), flags | O_CLOEXEC, 0644)); }));
  }

  Error make_path_error(std::string_view operation, const std::string& path,
                        int error_number = errno) const {
    return make_file_error(operation, get_display_path(path), error_number);
  }

  IoCallTimer& timer_;
  // The engine runs one batch and one compaction at a time.
  TokenBucket batch_bucket_{1, kMaxBurst};
  TokenBucket compaction_bucket_{1, kMaxBurst};
};

}  // namespace

std::shared_ptr<Environment> make_posix_environment(FileSystem& file_system) {
  return std::make_shared<PosixEnvironment>(file_system);
}

}  // namespace cirrus::native_engine
