#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/direct_read.h"
#include "runtime/file_system.h"
#include "runtime/future.h"

namespace cirrus {

// A queue of blocking jobs. Lanes run in parallel with each other. Each lane except storage_read
// runs its jobs one at a time, in submission order.
enum class DiskLane : uint8_t {
  control,         // Node identity, coordinator state, free space.
  log_write,       // The commit path.
  log_background,  // Reads for lagging subscribers, preallocation, deletion.
  storage_write,
  storage_read,
  storage_background,  // Opening, checkpoints and transfers, which may take seconds.
  // Paced work, whose jobs may take minutes.
  storage_compaction,
  storage_deletion,
  storage_verification,
};
inline constexpr size_t kDiskLaneCount = 9;

class DiskJob {
 public:
  virtual ~DiskJob() = default;

  // Runs outside the event loop, and may block.
  virtual void execute() = 0;

  // Runs on the event loop, after execute().
  virtual void complete() = 0;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Valid for the lifetime of the process, so jobs may capture it by reference.
  virtual FileSystem& get_file_system() = 0;

  virtual void submit(DiskLane lane, std::unique_ptr<DiskJob> job) = 0;

  // Runs `reads`, at least one, in parallel and without a thread. It reports no errors: the caller
  // repeats a failed read in a job.
  virtual Future<std::vector<DirectRead>> read_directly(std::vector<DirectRead> reads) = 0;

  // How long the lane's oldest executing job has run; zero when the lane is idle.
  virtual Duration get_stall_duration(DiskLane lane) const = 0;

  // How long the storage engine's oldest running read, write or sync call has taken.
  virtual Duration get_engine_call_stall() const = 0;

  // Submits `function` now and returns its future result, which must not be void. The function
  // runs even if its caller is cancelled, so it must own all that it uses: capture values and
  // shared pointers, never `this` of a role. It is destroyed outside the event loop.
  template <typename Function, typename Value = std::invoke_result_t<Function&>>
  Future<Value> run(DiskLane lane, Function function) {
    struct Job final : DiskJob {
      void execute() override {
        value.emplace((*work)());
        work.reset();
      }
      void complete() override { future.set_value(*std::move(value)); }

      std::optional<Function> work;
      std::optional<Value> value;
      Future<Value> future;
    };
    auto job = std::make_unique<Job>();
    job->work.emplace(std::move(function));
    Future<Value> future = job->future;
    submit(lane, std::move(job));
    return future;
  }
};

}  // namespace cirrus
