#include "node/speed_monitor.h"

#include "protocol/coordinator_messages.h"
#include "protocol/link_messages.h"
#include "protocol/zone_label.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kCoordinatorProbeInterval = 5s;
constexpr const char* kProbeFileName = "speed-probe";
constexpr size_t kProbeFileBytes = 4 * kKibibyte;

// A probe starts while the process has a CPU, so it misses the time that a hypervisor withholds. A
// timer expires at any moment, as a peer's message arrives. Takes kProbeInterval.
Task<Duration> measure_wakeup_delay(const Runtime& runtime) {
  constexpr int kWakeupCount = 5;
  Duration total_delay{};
  for (int index = 0; index < kWakeupCount; ++index) {
    const Duration timeout = get_time_until_tick(runtime, kProbeInterval / kWakeupCount);
    const Instant due_time = runtime.get_time() + timeout;
    co_await sleep_for(timeout);
    total_delay += runtime.get_time() - due_time;
  }
  co_return total_delay / kWakeupCount;
}

Status write_probe_file(FileSystem& file_system) {
  Result<std::unique_ptr<File>> file = file_system.open_file(kProbeFileName, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) {
    file = file_system.open_file(kProbeFileName, OpenMode::truncate);
  }
  CIRRUS_RETURN_IF_ERROR(file);
  return (*file)->write_durably(0, Bytes(kProbeFileBytes, '\0'));
}

}  // namespace

SpeedMonitor::SpeedMonitor(RoleContext context, NodeCapabilities capabilities)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(probe_coordinator_disk());
  if (capabilities.log) tasks_.spawn(probe_disk());
  if (capabilities.log || capabilities.stateless) {
    tasks_.spawn(probe_cpu());
    tasks_.spawn(probe_network());
  }
}

ProbeTimes SpeedMonitor::get_probe_times() const {
  return {computations_.get_median(), round_trips_.get_median(), durable_writes_.get_median()};
}

Task<> SpeedMonitor::probe_cpu() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kProbeInterval);
    computations_.record_sample(context_.runtime.time_reference_work());
  }
}

// The coordinators of the other zones take turns, so one slow peer does not raise the median.
Task<> SpeedMonitor::probe_network() {
  Runtime& runtime = context_.runtime;
  for (size_t probe_count = 0;; ++probe_count) {
    const Duration wakeup_delay = co_await measure_wakeup_delay(runtime);
    if (context_.views.get() == nullptr) continue;
    std::vector<NodeInfo> peers = context_.views.get()->state.coordinators;
    std::erase_if(peers, [this](const NodeInfo& peer) {
      return is_same_zone_label(peer.zone, context_.node.zone);
    });
    if (peers.empty()) continue;
    const rpc::Endpoint peer{peers[probe_count % peers.size()].address, kLinkService};
    const Instant start_time = runtime.get_time();
    const auto reply = co_await context_.transport.call(peer, PingRequest{});
    if (reply.is_ok()) round_trips_.record_sample(wakeup_delay + runtime.get_time() - start_time);
  }
}

// A failed write loses nothing, and the roles report the errors of their own files.
Task<> SpeedMonitor::probe_disk() {
  Runtime& runtime = context_.runtime;
  Disk& disk = runtime.get_disk();
  while (true) {
    co_await sleep_until_tick(runtime, kProbeInterval);
    const Instant start_time = runtime.get_time();
    const Future<Status> write =
        disk.run(DiskLane::log_background,
                 [&file_system = disk.get_file_system()] { return write_probe_file(file_system); });
    const Status& status = co_await write;
    if (status.is_ok()) durable_writes_.record_sample(runtime.get_time() - start_time);
  }
}

// An idle coordinator writes nothing. On its lane, a probe that hangs shows as the node's
// `disk_stall` before a recovery needs the vote.
Task<> SpeedMonitor::probe_coordinator_disk() {
  Disk& disk = context_.runtime.get_disk();
  while (true) {
    co_await sleep_until_tick(context_.runtime, kCoordinatorProbeInterval);
    const ClusterView* view = context_.views.get().get();
    if (view == nullptr || !contains_node(view->state.coordinators, context_.node.id)) continue;
    const Future<Status> write =
        disk.run(DiskLane::control,
                 [&file_system = disk.get_file_system()] { return write_probe_file(file_system); });
    std::ignore = co_await write;
  }
}

}  // namespace cirrus::node
