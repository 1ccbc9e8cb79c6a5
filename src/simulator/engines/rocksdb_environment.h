#pragma once

#include <rocksdb/env.h>

#include <deque>
#include <memory>
#include <set>
#include <string>

#include "runtime/file_system.h"

namespace cirrus::simulator {

// Gives RocksDB a FileSystem in place of the operating system's, a constant clock, and a queue in
// place of its thread pools. It asserts that no table is deleted while a MANIFEST on the disk may
// need it: before the first batch, and after a failed sync of the MANIFEST.
class RocksDbEnvironment final : public rocksdb::EnvWrapper {
 public:
  explicit RocksDbEnvironment(FileSystem& file_system)
      : EnvWrapper(rocksdb::Env::Default()), files_(file_system) {}

  // Runs the queued jobs, and those that they queue. Requires: RocksDB holds no lock.
  void run_background_jobs();
  // Whether a job of the last run has failed.
  bool has_job_failed() const { return has_job_failed_; }

  // Until this call, a compaction runs at the rate that the engine requests, and then at its
  // lowest.
  void finish_opening() { is_opening_ = false; }

  const char* Name() const override { return "SimulatedEnvironment"; }
  std::string GetId() const override { return Name(); }

  rocksdb::Status NewSequentialFile(const std::string& path,
                                    std::unique_ptr<rocksdb::SequentialFile>* result,
                                    const rocksdb::EnvOptions& options) override;
  rocksdb::Status NewRandomAccessFile(const std::string& path,
                                      std::unique_ptr<rocksdb::RandomAccessFile>* result,
                                      const rocksdb::EnvOptions& options) override;
  rocksdb::Status NewWritableFile(const std::string& path,
                                  std::unique_ptr<rocksdb::WritableFile>* result,
                                  const rocksdb::EnvOptions& options) override;
  rocksdb::Status NewDirectory(const std::string& path,
                               std::unique_ptr<rocksdb::Directory>* result) override;
  rocksdb::Status FileExists(const std::string& path) override;
  rocksdb::Status IsDirectory(const std::string& path, bool* is_directory) override;
  rocksdb::Status GetChildren(const std::string& path, std::vector<std::string>* names) override;
  rocksdb::Status GetFileSize(const std::string& path, uint64_t* size) override;
  rocksdb::Status GetFreeSpace(const std::string& path, uint64_t* byte_count) override;
  rocksdb::Status CreateDir(const std::string& path) override;
  rocksdb::Status DeleteFile(const std::string& path) override;
  rocksdb::Status RenameFile(const std::string& source, const std::string& target) override;

  rocksdb::Status CreateDirIfMissing(const std::string& path) override { return CreateDir(path); }
  rocksdb::Status DeleteDir(const std::string& path) override { return DeleteFile(path); }
  rocksdb::Status GetChildrenFileAttributes(const std::string& path,
                                            std::vector<FileAttributes>* attributes) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call): the wrapper would list real files.
    return Env::GetChildrenFileAttributes(path, attributes);
  }
  rocksdb::Status GetAbsolutePath(const std::string& path, std::string* result) override {
    *result = path;
    return {};
  }
  rocksdb::Status LockFile(const std::string& /*path*/, rocksdb::FileLock** lock) override {
    *lock = &lock_;
    return {};
  }
  rocksdb::Status UnlockFile(rocksdb::FileLock* /*lock*/) override { return {}; }

  // RocksDB has a fallback for each of these. Without the overrides they would reach real files.
  rocksdb::Status LinkFile(const std::string& /*source*/, const std::string& /*target*/) override {
    return rocksdb::Status::NotSupported();
  }
  rocksdb::Status NumFileLinks(const std::string& /*path*/, uint64_t* /*count*/) override {
    return rocksdb::Status::NotSupported();
  }
  rocksdb::Status AreFilesSame(const std::string& /*first*/, const std::string& /*second*/,
                               bool* /*are_same*/) override {
    return rocksdb::Status::NotSupported();
  }
  rocksdb::Status GetFileModificationTime(const std::string& /*path*/,
                                          uint64_t* /*time*/) override {
    return rocksdb::Status::NotSupported();
  }
  rocksdb::Status ReopenWritableFile(const std::string& /*path*/,
                                     std::unique_ptr<rocksdb::WritableFile>* /*result*/,
                                     const rocksdb::EnvOptions& /*options*/) override {
    return rocksdb::Status::NotSupported();
  }

  void Schedule(void (*function)(void*), void* argument, Priority priority, void* tag,
                void (*cancel)(void*)) override;
  int UnSchedule(void* tag, Priority priority) override;
  int GetBackgroundThreads(Priority priority) override { return priority == BOTTOM ? 0 : 1; }
  void IncBackgroundThreadsIfNeeded(int /*thread_count*/, Priority /*priority*/) override {}

  // The engine sleeps only to wait for compaction.
  void SleepForMicroseconds(int /*microseconds*/) override { run_background_jobs(); }
  uint64_t NowMicros() override { return kUnixTimeSeconds * 1'000'000; }
  uint64_t NowNanos() override { return NowMicros() * 1000; }
  rocksdb::Status GetCurrentTime(int64_t* unix_time) override {
    *unix_time = kUnixTimeSeconds;
    return {};
  }
  std::string GenerateUniqueId() override { return "simulated"; }

 private:
  static constexpr uint64_t kUnixTimeSeconds = 1'000'000'000;

  class FileOutput;

  struct Job {
    void (*function)(void*);
    void (*cancel)(void*);
    void* argument;
    void* tag;
    Priority priority;
  };

  std::string make_relative_path(const std::string& path) const;

  FileSystem& files_;
  rocksdb::FileLock lock_;
  std::deque<Job> jobs_;
  bool is_opening_ = true;
  bool is_running_jobs_ = false;
  bool has_job_failed_ = false;
  bool has_batch_begun_ = false;
  // The tables that the next MANIFEST record names, and those of the records whose sync has failed.
  std::set<std::string> new_tables_;
  std::set<std::string> tables_of_failed_syncs_;
};

}  // namespace cirrus::simulator
