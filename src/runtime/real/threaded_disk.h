#pragma once

#include <array>
#include <memory>

#include "runtime/disk.h"
#include "runtime/real/direct_reader.h"

namespace cirrus {

// Runs each lane's jobs on threads that start with the lane's first job. Destruction waits for
// the submitted jobs.
class ThreadedDisk final : public Disk {
 public:
  ThreadedDisk(std::unique_ptr<FileSystem> file_system, Scheduler& scheduler, EventPoller& poller);
  ~ThreadedDisk() override;

  FileSystem& get_file_system() override { return *file_system_; }
  void submit(DiskLane lane, std::unique_ptr<DiskJob> job) override;
  Future<std::vector<DirectRead>> read_directly(std::vector<DirectRead> reads) override;
  Duration get_stall_duration(DiskLane lane) const override;
  Duration get_engine_call_stall() const override;

 private:
  class Lane;

  std::unique_ptr<FileSystem> file_system_;
  Scheduler& scheduler_;
  EventPoller& poller_;
  std::unique_ptr<DirectReader> direct_reader_;
  std::array<std::unique_ptr<Lane>, kDiskLaneCount> lanes_;
};

}  // namespace cirrus
