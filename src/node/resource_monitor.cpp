#include "node/resource_monitor.h"

#include <algorithm>
#include <functional>

#include "cluster/disaster_recovery/quarantine.h"
#include "node/node_identity.h"
#include "runtime/disk_space.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kQuarantineInterval = 2s;

struct DirectoryScan {
  bool may_have_role_data = true;
  bool has_unopened_data = false;
  Result<uint32_t> quarantined_directory_count;
};

// Data moves only from the roles' directories into quarantine, so this order misses none.
DirectoryScan scan_directories(FileSystem& file_system, NodeCapabilities capabilities,
                               bool should_scan_roles) {
  const auto may_have_data = std::bind_front(may_have_role_data, std::ref(file_system));
  return {!should_scan_roles || std::ranges::any_of(kRoleDirectoryNames, may_have_data),
          (!capabilities.log && may_have_data(kLogDirectoryName)) ||
              (!capabilities.storage && may_have_data(kStorageDirectoryName)),
          count_quarantined_directories(file_system)};
}

}  // namespace

ResourceMonitor::ResourceMonitor(const RoleContext& context, NodeCapabilities capabilities,
                                 DiskSpace initial_space)
    : runtime_(context.runtime),
      views_(context.views),
      node_id_(context.node.id),
      capabilities_(capabilities),
      space_(initial_space),
      usage_(runtime_.get_usage()),
      tasks_(runtime_.get_scheduler()) {
  tasks_.spawn(sample_periodically());
  tasks_.spawn(watch_data_directory());
}

void ResourceMonitor::fill_report(NodeReport& report) const {
  Disk& disk = runtime_.get_disk();
  report.process_id = usage_.process_id;
  report.data_directory = disk.get_file_system().get_root_path();
  report.disk_space = space_;
  // A user quota can refuse a batch and still have room for the ballast.
  const bool is_batch_refused = std::ranges::any_of(report.roles, [](const RoleHealth& role) {
    return role.kind == RoleKind::storage && role.is_space_low;
  });
  if (is_batch_refused && has_space_for_ballast(space_)) report.disk_space.available_bytes = 0;
  report.disk_stall = std::max(disk.get_stall_duration(DiskLane::control),
                               disk.get_stall_duration(DiskLane::log_write));
  report.engine_call_stall = disk.get_engine_call_stall();
  report.cpu_time = usage_.cpu_time;
  report.background_cpu_time = usage_.background_cpu_time;
  report.is_polling = runtime_.is_polling_requested();
  report.resident_bytes = usage_.resident_bytes;
  report.quarantined_directory_count = quarantined_directory_count_;
  report.may_hold_data = !is_disk_unused_ || !is_drained();
  report.has_unopened_data = has_unopened_data_;
  // A stranded copy may end in quarantine, and a drain judges a dead node by its last report.
  const bool is_stranded = report.storage && report.storage->is_stranded;
  if (std::exchange(was_copy_stranded_, is_stranded) && !is_stranded) scan_requested_.notify_all();
  had_lost_commits_ = report.may_hold_lost_commits;
  if (had_lost_commits_) ++lost_commit_report_count_;
  report.may_hold_lost_commits = scanned_report_count_ < lost_commit_report_count_;
  if (report.may_hold_lost_commits && !had_lost_commits_) scan_requested_.notify_all();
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
          if (space.is_ok() &&
              restore_ballast(file_system, *space).has_error(ErrorCode::disk_full)) {
            space->available_bytes = 0;
          }
          return space;
        });
    const Result<DiskSpace>& space = co_await measurement;
    if (space.is_ok()) space_ = *space;
  }
}

// The first scan precedes the opening of the coordinator on its lane, and so every report.
Task<> ResourceMonitor::watch_data_directory() {
  while (true) {
    co_await scan_data_directory();
    co_await scan_requested_.wait(
        get_time_until_tick(runtime_, is_drained() ? kSampleInterval : kQuarantineInterval));
  }
}

Task<> ResourceMonitor::scan_data_directory() {
  Disk& disk = runtime_.get_disk();
  // While the last report has lost commits, their quarantine may follow this scan.
  const uint64_t report_count =
      had_lost_commits_ ? scanned_report_count_ : lost_commit_report_count_;
  const auto listing =
      disk.run(DiskLane::control, [&file_system = disk.get_file_system(),
                                   capabilities = capabilities_, should_scan_roles = is_drained()] {
        return scan_directories(file_system, capabilities, should_scan_roles);
      });
  const DirectoryScan& scan = co_await listing;
  const Result<uint32_t>& count = scan.quarantined_directory_count;
  if (count.is_ok()) {
    quarantined_directory_count_ = *count;
    scanned_report_count_ = report_count;
  }
  has_unopened_data_ = scan.has_unopened_data;
  is_disk_unused_ = count.is_ok() && *count == 0 && !scan.may_have_role_data;
}

bool ResourceMonitor::is_drained() const {
  return views_.get() != nullptr && views_.get()->state.configuration.is_drained(node_id_);
}

}  // namespace cirrus::node
