#include "protocol/storage_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/storage/storage_options.h"
#include "simulator/scripts/partial_fault.h"
#include "simulator/scripts/tenant_flood.h"

namespace cirrus::simulator {
namespace {

void drain_machines(FaultContext& context, Violations& violations, const ProcessList& nodes) {
  configure_cluster(context, violations, {.nodes_to_drain = get_node_ids(context, nodes)});
  const auto has_role = [&](const Process* node) {
    return node->is_running() && has_any_role(context, *node,
                                              {RoleKind::coordinator, RoleKind::controller,
                                               RoleKind::log, RoleKind::storage});
  };
  if (!poll_snapshot(
          context, [&] { return std::ranges::none_of(nodes, has_role); }, kScriptTimeout)) {
    violations.add("liveness: the drained node {} keeps a role",
                   (*std::ranges::find_if(nodes, has_role))->get_name());
  } else {
    violations.add_if_error("a drain", context.cluster.wait_until_fully_replicated(kScriptTimeout));
  }
}

// An idle client and a watch must follow, although neither hears from its old servers again.
bool replace_all_machines(FaultContext& context, Violations& violations) {
  const std::vector<const Machine*> old_machines = context.get_machines();
  const ProcessList old_nodes = context.get_nodes();
  if (old_machines.size() > 7) return false;
  const Machine& first_machine =
      context.cluster.get_machine(context.cluster.get_process(context.snapshot.view->controller));
  if (!context.budget.try_lose_data(first_machine.zone)) return false;
  ScriptClient idle_client(context, "idle", {});
  ScriptClient watcher(context, "watcher", {.watch_renewal_interval = 300ms});
  violations.add_if_error("a read", idle_client.read_counter().to_status());
  const Result<Future<Status>> change = watcher.start_watch();
  if (!change.is_ok()) return true;
  context.world.run_for(1s);
  for (Process* node : old_nodes) {
    if (is_storage_only(context, *node)) {
      context.world.get_network().partition({&watcher.get_process()}, {node});
    }
  }

  context.destroy_machine(first_machine);
  for (const Machine* machine : old_machines) context.cluster.add_machine(machine->layout);
  drain_machines(context, violations, old_nodes);
  if (violations.get_count() > 0) return true;
  context.world.run_for(DatabaseOptions().idle_view_check_interval + 3s);
  for (const Machine* machine : old_machines) context.destroy_machine(*machine);
  violations.add_if_error("a commit of a client that was idle while all machines were replaced",
                          idle_client.increment_counter());
  if (!context.world.run_until([&] { return change->is_ready(); }, kTransactionTimeout)) {
    violations.add("liveness: a watch does not fire after all machines were replaced");
  }
  return true;
}

// Of the replicas that a client knows, one is replaced, and the others stop following the logs.
bool lag_known_replicas(FaultContext& context, Violations& violations) {
  if (context.budget.has_damage()) return false;
  ScriptClient reader(context, "reader", {});
  Result<ProcessList> replicas = reader.find_replicas();
  const auto is_eligible = [&](const Process* node) { return is_storage_only(context, *node); };
  if (!replicas.is_ok() || replicas->size() != 3) return false;
  if (!std::ranges::all_of(*replicas, is_eligible)) return false;
  Process& replaced = *replicas->back();
  replicas->pop_back();
  replaced.crash();
  context.end_fault_after(2 * kScriptTimeout, [&replaced] { replaced.restart(); });
  context.cluster.add_machine(context.cluster.get_machine(replaced).layout);
  violations.add_if_error("a repair", context.cluster.wait_until_fully_replicated(kScriptTimeout));
  context.snapshot = context.cluster.inspect();
  if (!std::ranges::all_of(*replicas, is_eligible)) return true;
  context.world.get_network().partition(*replicas, context.get_nodes());
  context.world.run_for(300ms);
  violations.add_if_error("a read whose known replicas lag", reader.read_counter(10s).to_status());
  context.world.get_network().heal();
  return true;
}

// Loses the reply of a commit, and cuts its client off for longer than outcomes are kept.
bool outlast_outcome_retention(FaultContext& context, Violations& violations) {
  const Duration retention =
      Duration(1s) * context.cluster.get_options().limits.outcome_retention / kVersionsPerSecond;
  ScriptClient client(context, "isolated", {});
  if (!client.increment_counter().is_ok()) return true;
  SimulatedNetwork& network = context.world.get_network();
  network.partition_one_way(context.get_nodes(), {&client.get_process()});
  const Future<Status> outcome = client.start_increment();
  context.world.run_for(retention + context.random.draw_duration(1s, 6s));
  network.reset_connections(client.get_process());
  network.heal();
  if (!context.world.run_until([&] { return outcome.is_ready(); }, kTransactionTimeout)) {
    violations.add("liveness: a commit does not end after its client has reconnected");
  }
  const Result<uint64_t> count = client.read_counter();
  if (count.is_ok() && *count > 2) {
    violations.add("exactly once: the counter is {} after 2 increments", *count);
  }
  return true;
}

// Loses the reply to a tenant's creation, and deletes the tenant before the creator reconnects.
bool lose_tenant_reply(FaultContext& context, Violations& violations) {
  const Bytes name = "script/tenant";
  World& world = context.world;
  MessageTap tap;
  ScriptClient creator(context, "creator", {}, &tap);
  ScriptClient deleter(context, "deleter", {});
  bool is_sent = false;
  tap.subscribe<ChangeTenantsRequest>(TapPoint::request_sent, [&](const auto& call) {
    if (std::exchange(is_sent, true)) return;
    world.get_network().partition_one_way(context.get_nodes(), {&call.process});
  });
  const auto try_to_delete_tenant = [&] {
    const std::optional<Status> status = world.try_run(
        deleter.get_process(), deleter.get_database().delete_tenant(name), kTransactionTimeout);
    if (!status.has_value()) violations.add("liveness: a tenant's deletion does not end");
    return status.has_value() && status->is_ok();
  };
  const Future<Status> creation =
      world.start(creator.get_process(), creator.get_database().create_tenant(name));
  world.run_until([&] { return is_sent; }, kTransactionTimeout);
  world.run_for(context.random.draw_duration(0s, 1s));
  int deletion_count = try_to_delete_tenant() ? 1 : 0;
  world.get_network().reset_connections(creator.get_process());
  world.get_network().heal();
  if (!world.run_until([&] { return creation.is_ready(); }, kTransactionTimeout)) {
    violations.add("liveness: a tenant's creation does not end after its client has reconnected");
    return true;
  }
  violations.add_if_error("a tenant's creation", creation.get_value());
  if (try_to_delete_tenant()) ++deletion_count;
  if (deletion_count != 1) {
    violations.add("exactly once: {} deletions succeed after 1 creation", deletion_count);
  }
  return true;
}

// A commit on a connection from before the reboot would have to wait for its expiry.
bool reboot_under_idle_client(FaultContext& context, Violations& violations) {
  constexpr int kRebootCount = 3;
  constexpr int kCommitCount = 4;
  if (context.budget.has_damage()) return false;
  MessageTap tap;
  int lookup_count = 0;
  tap.subscribe<FindOutcomeRequest>(TapPoint::request_sent, [&](const auto&) { ++lookup_count; });
  ScriptClient client(context, "idle", {}, &tap);
  const auto commit_to_all_proxies = [&] {
    for (int count = 0; count < kCommitCount; ++count) {
      violations.add_if_error("a commit", client.increment_counter());
    }
  };
  commit_to_all_proxies();
  for (int count = 0; count < kRebootCount && violations.get_count() == 0; ++count) {
    for (Process* node : context.get_nodes()) node->lose_power();
    for (Process* node : context.get_nodes()) node->restart();
    if (!context.cluster.wait_until_fully_replicated(kScriptTimeout).is_ok()) return true;
    const GenerationId generation = context.cluster.inspect().view->get_generation().id;
    // The client learns of the current generation.
    violations.add_if_error("a read", client.read_counter().to_status());
    lookup_count = 0;
    commit_to_all_proxies();
    if (lookup_count == 0) continue;
    context.world.run_for(1s);
    if (context.cluster.inspect().view->get_generation().id == generation) {
      violations.add("a client lost a commit in generation {}, which had no fault", generation);
    }
  }
  return true;
}

bool is_small_and_redundant(const ClusterOptions& options) {
  return options.coordinator_count == 5 && options.machines.size() <= 6 &&
         options.machines.front().size() <= 2;
}

// The replicas then answer that they lag before the client gives up on them.
bool has_short_version_wait(const ClusterOptions& options) {
  return has_storage_only_nodes(options) && options.roles.storage->version_wait_timeout <= 150ms &&
         options.roles.distributor->failure_timeout <= 8s;
}

bool has_short_retention(const ClusterOptions& options) {
  return options.limits.outcome_retention <= 10 * kVersionsPerSecond;
}

// Requests to other roles would replace the connections to the commit proxies.
bool has_separate_proxies(const ClusterOptions& options) {
  return options.machines.size() > options.coordinator_count &&
         !options.machines.front().front().storage && options.configuration.commit_proxy_count > 1;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"all_machines_replaced", replace_all_machines, is_small_and_redundant},
    {"known_replicas_lag", lag_known_replicas, has_short_version_wait},
    {"forgotten_outcome", outlast_outcome_retention, has_short_retention},
    {"lost_tenant_reply", lose_tenant_reply},
    {"reboot_under_idle_client", reboot_under_idle_client, has_separate_proxies},
    {"tenant_flood", flood_from_one_tenant, has_small_queues},
    kPartialFaultScript,
});

}  // namespace

std::span<const FaultScript> get_client_scripts() { return kScripts; }

}  // namespace cirrus::simulator
