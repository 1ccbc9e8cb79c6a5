#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <string>

namespace cirrus::rocksdb_engine {

// Stops the table files of one database short of filling the disk, on which logs, coordinators and
// MANIFEST files need space too. Thread-safe.
class FreeSpaceGuard {
 public:
  // Fails with NoSpace if the table at `path` must not grow further. A batch may use more of the
  // disk than a compaction. After one refusal, compactions are refused for a while, so that
  // databases on the same disk take turns.
  rocksdb::IOStatus check_growth(const std::string& path);

 private:
  std::atomic<std::chrono::steady_clock::time_point> compaction_resume_time_;
};

// Consults `guard` for each MiB after the first, so that small tables, such as a batch of clears,
// always pass.
std::unique_ptr<rocksdb::FSWritableFile> guard_table_output(
    std::unique_ptr<rocksdb::FSWritableFile> file, std::string path, FreeSpaceGuard& guard);

}  // namespace cirrus::rocksdb_engine
