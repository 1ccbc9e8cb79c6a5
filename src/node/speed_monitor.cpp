#include "node/speed_monitor.h"

#include "cluster/placement_policy.h"
#include "protocol/coordinator_messages.h"
#include "protocol/link_messages.h"
#include "protocol/zone_label.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kCoordinatorProbeInterval = 5s;
constexpr int kMaxWriteAttemptCount = 3;
constexpr Duration kWriteRetryDelay = 500ms;
constexpr const char* kTemporaryFileName = "space-probe";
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

Status write_probe_file(FileSystem& file_system, BytesView block) {
  Result<std::unique_ptr<File>> file = file_system.open_file(kProbeFileName, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) {
    file = file_system.open_file(kProbeFileName, OpenMode::truncate);
  }
  CIRRUS_RETURN_IF_ERROR(file);
  return (*file)->write_durably(0, block);
}

// A new log needs inodes and quota, which the free bytes do not show.
Status create_temporary_file(FileSystem& file_system) {
  const Result<std::unique_ptr<File>> file =
      file_system.open_file(kTemporaryFileName, OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  Status status = (*file)->write(0, Bytes(kProbeFileBytes, '\0'));
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(kTemporaryFileName));
  return status;
}

bool has_open_log(const ClusterView* view, NodeId node) {
  return view != nullptr &&
         std::ranges::any_of(view->get_generation().log_groups, [&](const LogGroup& group) {
           return contains_node(list_nodes(group.replicas), node);
         });
}

}  // namespace

SpeedMonitor::SpeedMonitor(RoleContext context, NodeCapabilities capabilities,
                           HistoryPoint commit_mark)
    : context_(context),
      commit_mark_(context, commit_mark),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(probe_coordinator_disk(capabilities.stateless && !capabilities.log));
  if (capabilities.log) {
    tasks_.spawn(probe_disk());
    tasks_.spawn(probe_file_creation());
  }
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

// A disk that keeps refusing writes would end the node as soon as a recovery needs it. The node
// ends now, so that nobody counts on it. A full disk shows in the node's report instead.
Task<Status> SpeedMonitor::run_write_probe(DiskLane lane) {
  Disk& disk = context_.runtime.get_disk();
  for (int attempt = 1;; ++attempt) {
    const Future<Status> write =
        disk.run(lane, [&file_system = disk.get_file_system(),
                        block = commit_mark_.encode_block(kProbeFileBytes)] {
          return write_probe_file(file_system, block);
        });
    const Status& status = co_await write;
    if (!status.has_error(ErrorCode::io_error)) co_return status;
    if (attempt == kMaxWriteAttemptCount)
      co_await context_.runtime.terminate_process(status.get_error());
    co_await sleep_for(kWriteRetryDelay);
  }
}

// A spare writes nothing else. On the lane of the commit path, a probe that hangs shows as the
// node's `disk_stall`.
Task<> SpeedMonitor::probe_disk() {
  Runtime& runtime = context_.runtime;
  while (true) {
    co_await sleep_until_tick(runtime, kProbeInterval);
    const Instant start_time = runtime.get_time();
    const bool is_spare = !has_open_log(context_.views.get().get(), context_.node.id);
    const Status status =
        co_await run_write_probe(is_spare ? DiskLane::log_write : DiskLane::log_background);
    if (status.is_ok()) durable_writes_.record_sample(runtime.get_time() - start_time);
  }
}

Task<> SpeedMonitor::probe_file_creation() {
  Disk& disk = context_.runtime.get_disk();
  while (true) {
    co_await sleep_until_tick(context_.runtime,
                              is_creation_refused_ ? kProbeInterval : kCoordinatorProbeInterval);
    Status status;
    if (!has_open_log(context_.views.get().get(), context_.node.id)) {
      const Future<Status> creation = disk.run(
          DiskLane::log_background,
          [&file_system = disk.get_file_system()] { return create_temporary_file(file_system); });
      status = co_await creation;
    }
    is_creation_refused_ = status.has_error(ErrorCode::disk_full);
  }
}

// An idle coordinator writes nothing either. With `is_recruit`, the node may get a stateless role.
Task<> SpeedMonitor::probe_coordinator_disk(bool is_recruit) {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kCoordinatorProbeInterval);
    const ClusterView* view = context_.views.get().get();
    if (view != nullptr &&
        (is_recruit || contains_node(view->state.coordinators, context_.node.id)))
      std::ignore = co_await run_write_probe(DiskLane::control);
  }
}

}  // namespace cirrus::node
