#pragma once

#include <functional>
#include <limits>
#include <memory>

#include "runtime/file_system.h"
#include "simulator/world/disk_image.h"

namespace cirrus::simulator {

// The chance that a job of the storage_read lane starts late, and again that it completes late.
struct ReadDelay {
  double probability = 0;
  Duration max_delay{};
};

// A transient fault of one read, which leaves the file intact.
enum class ReadFault : uint8_t { none, io_error, flipped_bit };

// A disk, which outlives the processes that use it.
struct DiskDevice {
  static constexpr uint64_t kDefaultCapacityBytes = 1024 * kGibibyte;

  uint64_t get_available_bytes() const;

  DiskImage image;
  uint64_t capacity_bytes = kDefaultCapacityBytes;
  // The capacity is a user quota, which FileSystem::get_space() does not show.
  bool is_capacity_hidden = false;
  // A write without space is lost silently, and only the file's next sync fails.
  bool reports_full_disk_at_sync = false;
  // If it is set, it decides for each sync of a directory whether that fails with disk_full.
  std::function<bool()> is_full_at_directory_sync;

  // Multiplies all latencies.
  int64_t slowdown = 1;
  ReadDelay read_delay;
  // If it is not 0, reads of log segments also take this time. A low rate gives the kilobytes of a
  // simulated log the read time of gigabytes.
  int64_t log_read_bytes_per_second = 0;
  // No job runs or completes before this world time.
  Duration stalled_until{};
  // No job that opens a storage engine completes before this world time.
  Duration engine_opening_end_time{};
  // Models a frozen file system on a storage node, whose DiskLane::control only reads.
  bool is_control_lane_exempt_from_stalls = false;
  // The next write, resize or sync fails with io_error.
  bool should_fail_next_write = false;
  // If it is set, it decides for each sync of a file or a directory whether that fails likewise.
  std::function<bool(const std::string& path)> should_fail_sync;
  // If it is set, it is called for each read.
  std::function<ReadFault(const std::string& path)> choose_read_fault;

  // Sees each file just before it is synced.
  std::function<void(const FileContent&)> sync_observer;
};

// What the operations of a FileSystem have asked of the medium.
struct DiskWork {
  int64_t read_count = 0;
  int64_t sync_count = 0;
  int64_t byte_count = 0;
  int64_t log_read_bytes = 0;
  int64_t compacted_bytes = 0;
  bool has_opened_engine = false;
};

// One process's access to a DiskDevice. It needs no World, but is not thread-safe.
class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(DiskDevice& device) : device_(device) {}

  // After `count` more modifications, every operation fails with io_error and has no effect.
  void disconnect_after(uint64_t count) { remaining_modification_count_ = count; }

  // Makes the running disk job take the time of a paced compaction of `byte_count`.
  static void charge_compaction(FileSystem& file_system, uint64_t byte_count);

  // Applies DiskDevice::engine_opening_end_time to the running disk job.
  static void record_engine_opening(FileSystem& file_system);

  // Returns the work done since the last call.
  DiskWork take_work() { return std::exchange(work_, {}); }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Status create_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status rename(const std::string& old_path, const std::string& new_path) override;
  Status remove_recursively(const std::string& path) override;
  Result<DiskSpace> get_space() override;
  const std::string& get_root_path() const override { return root_path_; }

 private:
  class SimulatedFile;

  Status check_connected() const;
  Status begin_modification();
  Status begin_write(uint64_t added_bytes);
  Status begin_sync(const std::string& path);
  Result<std::shared_ptr<Inode>> find_inode(const std::string& path, bool is_directory) const;

  DiskDevice& device_;
  std::string root_path_ = "/simulated";
  uint64_t remaining_modification_count_ = std::numeric_limits<uint64_t>::max();
  DiskWork work_;
};

}  // namespace cirrus::simulator
