// Scripts for rules that only save time. Each counts the wasted steps, because a limit on the time
// itself would depend on the seed's options.

#include "cluster/streams/metadata_follower.h"
#include "protocol/log_messages.h"
#include "protocol/proxy_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/controller/controller.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

// A log's node restarts after the recovery. No node is busy, so no role needs to move back to it.
bool return_after_recovery(FaultContext& context, Violations& violations) {
  const ProcessList logs = context.find_roles(RoleKind::log);
  Process& node = *context.random.draw_element(logs);
  const Address controller = context.snapshot.view->controller;
  if (node.get_address() == controller || !context.budget.try_restart({context.get_zone(node)})) {
    return false;
  }
  const GenerationId generation = get_generation_id(context);
  node.crash();
  poll_snapshot(context, [&] { return get_generation_id(context) > generation; }, 5s);
  node.restart();

  const auto has_moved_roles = std::make_shared<bool>(false);
  context.world.get_trace().add_observer([=](const TraceEvent& event) {
    *has_moved_roles |= event.name == "recovery_started" &&
                        event.message.starts_with("less busy") &&
                        event.process->get_address() == controller;
  });
  const ControllerOptions& options = *context.cluster.get_options().roles.controller;
  context.world.run_for(options.fault_penalty_duration + options.placement_improvement_delay + 1s);
  if (*has_moved_roles) {
    violations.add("cost: the return of {} causes a second recovery", node.get_name());
  }
  return true;
}

// Machines join one by one, and nothing fails. Only growth and a better spread are unlimited.
bool run_without_faults(FaultContext& context, Violations& violations) {
  if (context.budget.has_damage()) return false;
  const ControllerOptions& options = *context.cluster.get_options().roles.controller;
  context.world.run_for(options.first_placement_period);
  const auto reasons = std::make_shared<std::vector<std::string>>();
  context.world.get_trace().add_observer([=](const TraceEvent& event) {
    if (event.name == "recovery_started" && !event.message.starts_with("the size or the load") &&
        !event.message.starts_with("the logs can spread")) {
      reasons->emplace_back(event.message);
    }
  });
  constexpr int kAddedMachineCount = 3;
  constexpr Duration kAdditionInterval = 8s;
  for (int index = 0; index < kAddedMachineCount; ++index) {
    context.cluster.add_machine(context.cluster.get_machines().front().layout);
    context.world.run_for(kAdditionInterval);
  }
  const Duration duration = kAddedMachineCount * kAdditionInterval;
  if (std::ssize(*reasons) > 1 + duration / options.improvement_interval) {
    violations.add("cost: {} recoveries in {} s without a fault: {}", reasons->size(),
                   to_seconds(duration), fmt::join(*reasons, "; "));
  }
  return true;
}

// A recovery would not help, because the new logs would wait for the same disks.
bool stall_all_logs(FaultContext& context, Violations& violations) {
  const Duration stall = context.cluster.get_options().roles.controller->slow_disk_period + 1500ms;
  const GenerationId generation = get_generation_id(context);
  for (Process* log : context.find_roles(RoleKind::log)) log->stall_disk(stall);
  // After a recovery for another reason, only some of the logs are stalled.
  const auto first_step = std::make_shared<std::string>();
  context.world.get_trace().add_observer([=](const TraceEvent& event) {
    if (first_step->empty() && event.name.starts_with("recovery_")) *first_step = event.message;
  });
  const auto durable_versions = std::make_shared<std::map<rpc::ServiceId, Version>>();
  context.cluster.get_options().tap->subscribe<DurableVersionMessage>(
      TapPoint::request_sent, [=](const auto& call) {
        const DurableVersionMessage report = call.decode_request();
        if (first_step->empty()) (*durable_versions)[report.log] = report.durable_version;
      });
  context.snapshot = context.cluster.inspect();
  context.world.run_for(stall - 200ms);
  // If one log has synced a batch before the stall, the others do look defective.
  const bool are_logs_equal = std::ranges::all_of(*durable_versions, [&](const auto& entry) {
    return entry.second == durable_versions->begin()->second;
  });
  const bool blames_disks =
      (are_logs_equal && first_step->find("is not durable after") != std::string::npos) ||
      first_step->starts_with("a role is on a node that");
  if (blames_disks && get_generation_id(context) == generation) {
    violations.add("cost: a stall of all log disks causes a recovery: {}", *first_step);
  }
  return true;
}

// A follower must turn to a snapshot once the only log that answers has trimmed its position.
bool bootstrap_with_silent_logs(FaultContext& context, Violations& violations) {
  // A refusal can arrive in the turn in which its subscription times out.
  constexpr int kMaxRefusalCount = 2;
  int refusal_count = 0;
  MessageTap tap;
  tap.subscribe<SubscribeRequest>(TapPoint::reply_received, [&](const auto& call) {
    const bool is_trimmed = call.decode_item().has_error(ErrorCode::stream_trimmed);
    if (is_trimmed && call.decode_request().position == 0) ++refusal_count;
  });
  ScriptClient client(context, "follower", {}, &tap);
  Process& process = client.get_process();
  const Generation& generation = context.snapshot.view->get_generation();
  if (generation.begin_version != 0) return false;
  const LogGroup& group = generation.log_groups[generation.get_group_index(kMetadataDeltaStream)];
  for (const RoleInstance& log : std::span(group.replicas).subspan(1)) {
    context.world.get_network().partition({&process},
                                          {&context.cluster.get_process(log.node.address)});
  }
  // The logs trim the first versions.
  context.world.run_for(2s);
  auto& views = process.emplace<ViewHolder>();
  views.update(*context.snapshot.view);
  const auto& follower =
      process.emplace<MetadataFollower>(client.get_database().get_transport(), views);
  context.world.run_until([&] { return follower.get_position() > 0; }, 3s);
  if (refusal_count > kMaxRefusalCount) {
    violations.add("cost: a metadata follower asks {} times for a trimmed position", refusal_count);
  }
  return true;
}

// Returns not_committed unless another error comes first.
Task<Status> lose_conflict(Database& database) {
  Transaction loser(database);
  const Result<std::optional<Bytes>> value = co_await loser.get(ScriptClient::kCounterKey);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  Transaction winner(database);
  winner.clear(ScriptClient::kCounterKey);
  const Status status = co_await winner.commit();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  loser.clear(ScriptClient::kCounterKey);
  co_return co_await loser.commit();
}

// A client that retries with a new transaction must keep its priority at the resolvers.
bool retry_without_on_error(FaultContext& context, Violations& violations) {
  uint32_t conflict_count = 0;
  MessageTap tap;
  tap.subscribe<CommitRequest>(TapPoint::request_sent, [&](const auto& call) {
    const CommitRequest request = call.decode_request();
    if (request.read_ranges.empty() || request.conflict_count == conflict_count) return;
    violations.add("cost: a retry after {} conflicts has the priority of {}", conflict_count,
                   request.conflict_count);
  });
  ScriptClient client(context, "loser", {}, &tap);
  for (; conflict_count < 4; ++conflict_count) {
    const std::optional<Status> status = context.world.try_run(
        client.get_process(), lose_conflict(client.get_database()), kTransactionTimeout);
    if (!status.has_value() || !status->has_error(ErrorCode::not_committed)) break;
  }
  return true;
}

Task<Status> refuse_first_attempt(Duration now, std::optional<Duration>& first_time) {
  if (first_time.has_value()) co_return Status();
  first_time = now;
  co_return Error{ErrorCode::server_overloaded, {}};
}

// An earlier retry would meet the same queue.
bool retry_after_overload(FaultContext& context, Violations& violations) {
  ScriptClient client(context, "refused", {});
  const Duration min_delay = DatabaseOptions().min_overload_backoff / 2;
  std::optional<Duration> first_time;
  const Status status = client.run_with_retries(
      [&](Transaction&) { return refuse_first_attempt(context.world.get_time(), first_time); });
  if (status.is_ok() && context.world.get_time() - *first_time < min_delay) {
    violations.add("cost: a retry follows server_overloaded within {} s", to_seconds(min_delay));
  }
  return true;
}

bool has_three_separate_logs(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && options.machines.size() > 3 &&
         options.machines.front().size() == 3;
}

bool has_short_penalties(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && options.machines.size() > 3 &&
         options.roles.controller->fault_penalty_duration <= 5s;
}

bool has_early_trims(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && has_short_read_window(options) &&
         options.roles.commit_proxy->snapshot_interval <= 1s;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"returning_node", return_after_recovery, has_short_penalties, true},
    {"no_fault", run_without_faults, [](const ClusterOptions&) { return true; }, true},
    {"bootstrap_with_silent_logs", bootstrap_with_silent_logs, has_early_trims, true},
    {"all_logs_stalled", stall_all_logs, has_three_separate_logs, true},
    {"overloaded_retry", retry_after_overload},
    {"blind_retry", retry_without_on_error},
});

}  // namespace

std::span<const FaultScript> get_cost_scripts() { return kScripts; }

}  // namespace cirrus::simulator
