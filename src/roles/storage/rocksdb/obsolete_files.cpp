#include "roles/storage/rocksdb/obsolete_files.h"

#include <rocksdb/file_system.h>

#include <filesystem>

#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {
namespace {

// Above this backlog, deletion has high priority and is not paced.
constexpr size_t kMaxPacedFileCount = 64;

class DeferringFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  DeferringFileSystem(const std::shared_ptr<rocksdb::FileSystem>& target, std::string database_path,
                      ObsoleteFiles& obsolete_files)
      : FileSystemWrapper(target),
        database_path_(std::move(database_path)),
        obsolete_files_(obsolete_files) {}

  const char* Name() const override { return "DeferringFileSystem"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug_context) override {
    const std::filesystem::path normal_path = std::filesystem::path(path).lexically_normal();
    const std::string name = normal_path.filename();
    if (!name.ends_with(kTableFileExtension) ||
        normal_path != (database_path_ / name).lexically_normal()) {
      return target()->DeleteFile(path, options, debug_context);
    }
    obsolete_files_.add_file(normal_path);
    return {};
  }

 private:
  std::filesystem::path database_path_;
  ObsoleteFiles& obsolete_files_;
};

// RocksDB deletes files through both interfaces.
class DeferringEnvironment final : public rocksdb::EnvWrapper {
 public:
  DeferringEnvironment(rocksdb::Env& target, std::shared_ptr<DeferringFileSystem> file_system)
      : EnvWrapper(&target) {
    file_system_ = std::move(file_system);
    system_clock_ = target.GetSystemClock();
  }

  const char* Name() const override { return "DeferringEnvironment"; }

  rocksdb::Status DeleteFile(const std::string& path) override {
    return file_system_->DeleteFile(path, {}, nullptr);
  }
};

}  // namespace

ObsoleteFiles::ObsoleteFiles(std::shared_ptr<rocksdb::Env> environment, std::string database_path)
    : environment_(std::move(environment)),
      deferring_environment_(std::make_unique<DeferringEnvironment>(
          *environment_, std::make_shared<DeferringFileSystem>(environment_->GetFileSystem(),
                                                               std::move(database_path), *this))) {}

void ObsoleteFiles::add_file(std::string path) {
  const std::scoped_lock lock(mutex_);
  paths_.insert(std::move(path));
}

void ObsoleteFiles::allow_deletion() {
  const std::scoped_lock lock(mutex_);
  is_allowed_ = true;
}

void ObsoleteFiles::forbid_deletion() {
  const std::scoped_lock lock(mutex_);
  is_forbidden_ = true;
}

Result<bool> ObsoleteFiles::delete_next_file(
    absl::FunctionRef<bool(const std::string&)> is_in_use) {
  std::unique_lock lock(mutex_);
  if (!is_allowed_ || is_forbidden_ || paths_.empty()) return false;
  rocksdb::IOOptions options;
  if (paths_.size() > kMaxPacedFileCount) options.prio = rocksdb::IOPriority::kIOHigh;
  const std::string path = *paths_.begin();
  lock.unlock();
  if (is_in_use(path.substr(path.rfind('/')))) return false;
  const rocksdb::Status status = environment_->GetFileSystem()->DeleteFile(path, options, nullptr);
  // RocksDB may have listed the directory and added the file again during its deletion.
  if (!status.IsPathNotFound()) CIRRUS_RETURN_IF_ERROR(to_repeatable_status(status));
  lock.lock();
  paths_.erase(path);
  return true;
}

}  // namespace cirrus::rocksdb_engine
