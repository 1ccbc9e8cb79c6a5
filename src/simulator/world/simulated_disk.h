#pragma once

#include <array>
#include <list>

#include "runtime/disk.h"
#include "simulator/world/event_queue.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

class Process;

// Runs the disk jobs of one start of a process, on the simulator's thread.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(Process& process);

  FileSystem& get_file_system() override { return file_system_; }
  void submit(DiskLane lane, std::unique_ptr<DiskJob> job) override;
  // Simulated files have no descriptors, so each read yields zeros.
  Future<std::vector<DirectRead>> read_directly(std::vector<DirectRead> reads) override;
  Duration get_stall_duration(DiskLane lane) const override;
  Duration get_engine_call_stall() const override;

  // Runs a random part of each started job, then disconnects the file system.
  void crash();

  // Destroys the unfinished jobs. Requires: crash() has been called.
  void discard_jobs();

  // Reconsiders the started jobs after a change of DiskDevice::stalled_until.
  void end_stall();

 private:
  struct QueuedJob {
    QueuedJob(SimulatedDisk& disk, DiskLane lane, std::unique_ptr<DiskJob> work);

    std::unique_ptr<DiskJob> job;
    Event event;
    Duration start_time{};
    // Its calls, each of `call_duration`, last until `calls_end_time`. It then sleeps for its
    // pacing until `due_time`. Only a hung call keeps it beyond that.
    Duration call_duration = Duration::max();
    Duration calls_start_time{};
    Duration calls_end_time{};
    Duration due_time{};
    bool has_executed = false;
  };

  std::list<QueuedJob>& get_lane(DiskLane lane) { return lanes_.at(static_cast<size_t>(lane)); }
  void start_job(DiskLane lane, QueuedJob& job);
  void advance_job(DiskLane lane, QueuedJob& job);
  void schedule_job(QueuedJob& job, Duration latency, const DiskWork& work = {});
  Duration draw_latency(const DiskWork& work);
  Duration draw_read_delay(DiskLane lane);

  Process& process_;
  bool has_crashed_ = false;
  SimulatedFileSystem file_system_;
  std::array<std::list<QueuedJob>, kDiskLaneCount> lanes_;
};

}  // namespace cirrus::simulator
