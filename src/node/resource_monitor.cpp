#include "node/resource_monitor.h"

#include <algorithm>

#include "cluster/quarantine.h"
#include "runtime/disk_space.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kQuarantineInterval = 2s;

}  // namespace

ResourceMonitor::ResourceMonitor(Runtime& runtime, DiskSpace initial_space)
    : runtime_(runtime),
      space_(initial_space),
      usage_(runtime.get_usage()),
      tasks_(runtime.get_scheduler()) {
  tasks_.spawn(sample_periodically());
  tasks_.spawn(watch_quarantine());
}

void ResourceMonitor::fill_report(NodeReport& report) const {
  Disk& disk = runtime_.get_disk();
  report.process_id = usage_.process_id;
  report.data_directory = disk.get_file_system().get_root_path();
  report.disk_space = space_;
  report.disk_stall = std::max(disk.get_stall_duration(DiskLane::control),
                               disk.get_stall_duration(DiskLane::log_write));
  report.engine_call_stall = disk.get_engine_call_stall();
  report.cpu_time = usage_.cpu_time;
  report.background_cpu_time = usage_.background_cpu_time;
  report.is_polling = runtime_.is_polling_requested();
  report.resident_bytes = usage_.resident_bytes;
  report.quarantined_directory_count = quarantined_directory_count_;
}

Task<> ResourceMonitor::sample_periodically() {
  Disk& disk = runtime_.get_disk();
  while (true) {
    co_await sleep_until_tick(runtime_, kSampleInterval);
    sample_usage();
    const Future<Result<DiskSpace>> measurement =
        disk.run(DiskLane::control, [&file_system = disk.get_file_system()] {
          Result<DiskSpace> space = file_system.get_space();
          // The node works without the ballast, and the next sample tries again.
          if (space.is_ok()) static_cast<void>(restore_ballast(file_system, *space));
          return space;
        });
    const Result<DiskSpace>& space = co_await measurement;
    if (space.is_ok()) space_ = *space;
  }
}

Task<> ResourceMonitor::watch_quarantine() {
  Disk& disk = runtime_.get_disk();
  while (true) {
    co_await sleep_until_tick(runtime_, kQuarantineInterval);
    const auto listing = disk.run(DiskLane::control, [&file_system = disk.get_file_system()] {
      return count_quarantined_directories(file_system);
    });
    const Result<uint32_t>& count = co_await listing;
    if (count.is_ok()) quarantined_directory_count_ = *count;
  }
}

}  // namespace cirrus::node
