#pragma once

#include <absl/functional/function_ref.h>

#include "roles/storage/native/format/buffers.h"
#include "runtime/file_system.h"

namespace cirrus::native_engine {

enum class Access : uint8_t {
  memory_only,  // Fails with would_block instead of waiting for the disk.
  blocking,
  compaction,    // Blocking, for bytes that no read will need again.
  verification,  // Blocking, and from the device.
};

// Thread-safe.
class TableInput {
 public:
  virtual ~TableInput() = default;

  // The result is short only at the end of the file. It lies in `buffer`, or in memory that lasts
  // as long as the current call of the engine.
  virtual Result<BytesView> read(uint64_t offset, size_t size, Access access,
                                 ReadBuffer& buffer) const = 0;
};

class TableOutput {
 public:
  virtual ~TableOutput() = default;
  virtual Status append(BytesView bytes) = 0;
  // Ends the file after the appended bytes, and makes it durable.
  virtual Status sync() = 0;
};

// What the engine needs beyond a FileSystem. This class provides it with that FileSystem alone,
// deterministically: it has no clock and no threads, and every memory_only read of a file fails.
class Environment {
 public:
  explicit Environment(FileSystem& file_system) : file_system_(file_system) {}
  virtual ~Environment() = default;

  FileSystem& get_file_system() const { return file_system_; }

  virtual Result<std::unique_ptr<TableInput>> open_table(const std::string& path);
  virtual Result<std::unique_ptr<TableOutput>> create_table(const std::string& path);
  // Renames the obsolete table `old_path` to `path`, whose output overwrites it. It refuses a file
  // with another link. After a failure, nothing has changed.
  virtual Result<std::unique_ptr<TableOutput>> reuse_table(const std::string& old_path,
                                                           const std::string& path);

  // Gives `new_path` the durable content of the immutable file `path`.
  virtual Status link_table(const std::string& path, const std::string& new_path);

  // Succeeds if the file is absent. A paced removal leaves the disk to other requests.
  virtual Status remove_table(const std::string& path, bool is_paced);

  // These two precede each write of `byte_count` to a table, and may sleep.
  virtual void pace_batch(uint64_t /*byte_count*/, uint64_t /*bytes_per_second*/) {}
  virtual void pace_compaction(uint64_t /*byte_count*/, uint64_t /*bytes_per_second*/) {}

  // Calls `run_job` with each index below `job_count`, on any threads.
  virtual void run_jobs(size_t job_count, absl::FunctionRef<void(size_t)> run_job);

  // Makes a stall of `call` visible to the node's monitoring.
  Status time_call(absl::FunctionRef<Status()> call) const;

 private:
  FileSystem& file_system_;
};

}  // namespace cirrus::native_engine
