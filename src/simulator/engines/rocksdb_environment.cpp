#include "simulator/engines/rocksdb_environment.h"

#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <filesystem>

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/table_properties.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {
namespace {

template <typename Outcome>
rocksdb::Status to_rocksdb_status(const Outcome& outcome) {
  if (outcome.is_ok()) return {};
  const std::string message = outcome.get_error().to_string();
  if (outcome.has_error(ErrorCode::disk_full)) return rocksdb::Status::NoSpace(message);
  return outcome.has_error(ErrorCode::file_not_found) ? rocksdb::Status::PathNotFound(message)
                                                      : rocksdb::Status::IOError(message);
}

bool has_damaged_properties(File& file) {
  const auto read = [&](uint64_t offset, size_t size, char* buffer) {
    const Result<Bytes> bytes = file.read(offset, size);
    return rocksdb::Slice(buffer, bytes.is_ok() ? bytes->copy(buffer, size) : 0);
  };
  const Result<uint64_t> file_bytes = file.get_size();
  return file_bytes.is_ok() && rocksdb_engine::has_damaged_properties(*file_bytes, read);
}

// The engine's lowest rate of compactions, for which the simulated disk's rate stands.
constexpr int64_t kLowestBytesPerSecond = 48 * kMebibyte;

class FileInput final : public rocksdb::SequentialFile, public rocksdb::RandomAccessFile {
 public:
  explicit FileInput(std::unique_ptr<File> file) : file_(std::move(file)) {}

  rocksdb::Status Read(uint64_t offset, size_t size, rocksdb::Slice* result,
                       char* buffer) const override {
    const Result<Bytes> bytes = file_->read(offset, size);
    *result = {buffer, bytes.is_ok() ? bytes->copy(buffer, size) : 0};
    return to_rocksdb_status(bytes);
  }

  rocksdb::Status Read(size_t size, rocksdb::Slice* result, char* buffer) override {
    rocksdb::Status status = Read(offset_, size, result, buffer);
    offset_ += result->size();
    return status;
  }

  rocksdb::Status Skip(uint64_t size) override {
    offset_ += size;
    return {};
  }

 private:
  std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
};

class DirectoryHandle final : public rocksdb::Directory {
 public:
  DirectoryHandle(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  rocksdb::Status Fsync() override { return to_rocksdb_status(file_system_.sync_directory(path_)); }
  rocksdb::Status Close() override { return {}; }

 private:
  FileSystem& file_system_;
  std::string path_;
};

template <typename Adapter, typename Interface>
rocksdb::Status adapt_file(Result<std::unique_ptr<File>> file, std::unique_ptr<Interface>* result,
                           const auto&... arguments) {
  if (!file.is_ok()) return to_rocksdb_status(file);
  *result = std::make_unique<Adapter>(*std::move(file), arguments...);
  return {};
}

}  // namespace

class RocksDbEnvironment::FileOutput final : public rocksdb::WritableFile {
 public:
  FileOutput(std::unique_ptr<File> file, RocksDbEnvironment* owner, std::string path,
             std::optional<int64_t> paced_bytes_per_second)
      : file_(std::move(file)),
        owner_(*owner),
        path_(std::move(path)),
        paced_bytes_per_second_(paced_bytes_per_second) {}

  using WritableFile::Append;
  rocksdb::Status Append(const rocksdb::Slice& bytes) override {
    if (paced_bytes_per_second_.has_value()) {
      SimulatedFileSystem::charge_compaction(
          owner_.files_, bytes.size() * kLowestBytesPerSecond / *paced_bytes_per_second_);
    }
    const uint64_t offset = std::exchange(size_, size_ + bytes.size());
    const Status status = file_->write(offset, {bytes.data(), bytes.size()});
    if (!status.is_ok()) owner_.new_tables_.clear();
    return status.has_error(ErrorCode::disk_full) ? rocksdb::Status::NoSpace(path_)
                                                  : to_rocksdb_status(status);
  }
  rocksdb::Status Sync() override {
    const Status status = file_->sync();
    if (path_.ends_with(rocksdb_engine::kTableFileExtension)) owner_.new_tables_.insert(path_);
    if (path_.find(rocksdb_engine::kManifestPrefix) != std::string::npos) {
      if (!status.is_ok()) owner_.tables_of_failed_syncs_.merge(owner_.new_tables_);
      owner_.new_tables_.clear();
    }
    return to_rocksdb_status(status);
  }
  rocksdb::Status Flush() override { return {}; }
  rocksdb::Status Close() override { return {}; }
  uint64_t GetFileSize() override { return size_; }

 private:
  std::unique_ptr<File> file_;
  RocksDbEnvironment& owner_;
  std::string path_;
  std::optional<int64_t> paced_bytes_per_second_;
  uint64_t size_ = 0;
};

std::string RocksDbEnvironment::make_relative_path(const std::string& path) const {
  const std::string& root_path = files_.get_root_path();
  CIRRUS_ASSERT(path.starts_with(root_path), "path {} is outside {}", path, root_path);
  std::string relative_path =
      std::filesystem::path(path.substr(root_path.size())).lexically_normal().relative_path();
  if (relative_path.ends_with('/')) relative_path.pop_back();
  return relative_path;
}

rocksdb::Status RocksDbEnvironment::NewSequentialFile(
    const std::string& path, std::unique_ptr<rocksdb::SequentialFile>* result,
    const rocksdb::EnvOptions& /*options*/) {
  return adapt_file<FileInput>(files_.open_file(make_relative_path(path), OpenMode::existing),
                               result);
}

rocksdb::Status RocksDbEnvironment::NewRandomAccessFile(
    const std::string& path, std::unique_ptr<rocksdb::RandomAccessFile>* result,
    const rocksdb::EnvOptions& /*options*/) {
  auto file = files_.open_file(make_relative_path(path), OpenMode::existing);
  if (file.is_ok() && rocksdb_engine::is_table_path(path) && has_damaged_properties(**file)) {
    return rocksdb::Status::Corruption(path, "the properties block is damaged");
  }
  return adapt_file<FileInput>(std::move(file), result);
}

rocksdb::Status RocksDbEnvironment::NewWritableFile(const std::string& path,
                                                    std::unique_ptr<rocksdb::WritableFile>* result,
                                                    const rocksdb::EnvOptions& options) {
  // A queued job stands for another thread, so its compaction takes none of the caller's time.
  const bool is_paced = path.ends_with(rocksdb_engine::kTableFileExtension) &&
                        options.rate_limiter != nullptr && !is_running_jobs_;
  std::optional<int64_t> bytes_per_second;
  if (is_paced) {
    bytes_per_second =
        is_opening_ ? options.rate_limiter->GetBytesPerSecond() : kLowestBytesPerSecond;
  }
  return adapt_file<FileOutput>(files_.open_file(make_relative_path(path), OpenMode::truncate),
                                result, this, path, bytes_per_second);
}

rocksdb::Status RocksDbEnvironment::NewDirectory(const std::string& path,
                                                 std::unique_ptr<rocksdb::Directory>* result) {
  *result = std::make_unique<DirectoryHandle>(files_, make_relative_path(path));
  return {};
}

rocksdb::Status RocksDbEnvironment::FileExists(const std::string& path) {
  // A batch begins by looking for the file of its predecessor.
  has_batch_begun_ |= path.ends_with(rocksdb_engine::kBatchFileExtension);
  const std::filesystem::path relative_path = make_relative_path(path);
  const Result<std::vector<std::string>> names = files_.list_directory(relative_path.parent_path());
  if (!names.is_ok() && !names.has_error(ErrorCode::file_not_found))
    return to_rocksdb_status(names);
  const bool exists =
      names.is_ok() && std::ranges::binary_search(*names, relative_path.filename().string());
  return exists ? rocksdb::Status() : rocksdb::Status::NotFound();
}

rocksdb::Status RocksDbEnvironment::IsDirectory(const std::string& path, bool* is_directory) {
  *is_directory = files_.list_directory(make_relative_path(path)).is_ok();
  return {};
}

rocksdb::Status RocksDbEnvironment::GetChildren(const std::string& path,
                                                std::vector<std::string>* names) {
  const Result<std::vector<std::string>> listed = files_.list_directory(make_relative_path(path));
  if (listed.has_error(ErrorCode::file_not_found)) return rocksdb::Status::NotFound();
  if (listed.is_ok()) *names = *listed;
  return to_rocksdb_status(listed);
}

rocksdb::Status RocksDbEnvironment::GetFileSize(const std::string& path, uint64_t* size) {
  const Result<std::unique_ptr<File>> file =
      files_.open_file(make_relative_path(path), OpenMode::existing);
  const Result<uint64_t> file_size = file.is_ok() ? (*file)->get_size() : file.get_error();
  *size = file_size.is_ok() ? *file_size : 0;
  return to_rocksdb_status(file_size);
}

rocksdb::Status RocksDbEnvironment::GetFreeSpace(const std::string& /*path*/,
                                                 uint64_t* byte_count) {
  const Result<DiskSpace> space = files_.get_space();
  *byte_count = space.is_ok() ? space->available_bytes : 0;
  return to_rocksdb_status(space);
}

rocksdb::Status RocksDbEnvironment::CreateDir(const std::string& path) {
  return to_rocksdb_status(files_.create_directory(make_relative_path(path)));
}

rocksdb::Status RocksDbEnvironment::DeleteFile(const std::string& path) {
  const bool is_engine_table = path.ends_with(rocksdb_engine::kTableFileExtension) &&
                               path.find("checkpoint") == std::string::npos;
  CIRRUS_ASSERT(!is_engine_table || (has_batch_begun_ && !tables_of_failed_syncs_.contains(path)),
                "table {} is deleted although it may hold the only copy of its rows", path);
  return to_rocksdb_status(files_.remove_recursively(make_relative_path(path)));
}

// Like the production environment, it syncs the directory first.
rocksdb::Status RocksDbEnvironment::RenameFile(const std::string& source,
                                               const std::string& target) {
  const std::filesystem::path new_path = make_relative_path(target);
  const Status synced = files_.sync_directory(new_path.parent_path());
  if (!synced.is_ok()) return to_rocksdb_status(synced);
  return to_rocksdb_status(files_.rename(make_relative_path(source), new_path));
}

void RocksDbEnvironment::Schedule(void (*function)(void*), void* argument, Priority priority,
                                  void* tag, void (*cancel)(void*)) {
  jobs_.push_back({function, cancel, argument, tag, priority});
}

int RocksDbEnvironment::UnSchedule(void* tag, Priority priority) {
  const auto is_cancelled = [&](const Job& job) {
    return job.tag == tag && job.priority == priority;
  };
  for (const Job& job : jobs_) {
    if (is_cancelled(job) && job.cancel != nullptr) job.cancel(job.argument);
  }
  return static_cast<int>(std::erase_if(jobs_, is_cancelled));
}

void RocksDbEnvironment::run_background_jobs() {
  // A failed job sleeps before it returns. No further compaction runs then, because that one may
  // have scheduled itself again. File deletions do, because closing the database waits for them.
  has_job_failed_ = is_running_jobs_;
  if (is_running_jobs_) return;
  is_running_jobs_ = true;
  const auto can_run = [this](const Job& job) { return !has_job_failed_ || job.priority != LOW; };
  while (std::ranges::any_of(jobs_, can_run)) {
    const auto position = std::ranges::find_if(jobs_, can_run);
    const Job job = *position;
    jobs_.erase(position);
    job.function(job.argument);
  }
  is_running_jobs_ = false;
}

}  // namespace cirrus::simulator
