#include "simulator/scripts/fault_script.h"

#include "roles/storage/storage_options.h"

namespace cirrus::simulator {
namespace {

DatabaseOptions attach_tap(MessageTap* tap, Process& process, DatabaseOptions options) {
  if (tap != nullptr) options.transport = tap->attach(process, options.transport);
  return options;
}

Task<Status> set_rows(Transaction& transaction, size_t first_index, size_t row_count, Bytes value) {
  for (size_t index = 0; index < row_count; ++index) {
    transaction.set(ScriptClient::make_row_key(first_index + index), value);
  }
  co_return Status();
}

Task<Status> add_one(Transaction& transaction) {
  transaction.apply_atomic(MutationType::add, ScriptClient::kCounterKey, "\x01");
  co_return Status();
}

Task<Result<Watch>> create_watch(Transaction& transaction) {
  co_return transaction.watch(ScriptClient::kCounterKey);
}

}  // namespace

std::vector<FaultScript> list_fault_scripts() {
  std::vector<FaultScript> scripts;
  for (const auto catalog :
       {get_coordinator_scripts(), get_move_scripts(), get_recovery_scripts(),
        get_storage_scripts(), get_cache_scripts(), get_client_scripts(), get_cost_scripts(),
        get_availability_zone_scripts(), get_stop_scripts()}) {
    scripts.insert(scripts.end(), catalog.begin(), catalog.end());
  }
  return scripts;
}

bool has_storage_only_nodes(const ClusterOptions& options) {
  return options.coordinator_count == 5 && options.machines.front().back() == kStorageOnly;
}

bool has_short_read_window(const ClusterOptions& options) {
  return options.limits.read_window <= kVersionsPerSecond &&
         options.roles.storage->persist_interval <= 1s;
}

bool is_storage_only(const FaultContext& context, const Process& node) {
  const Machine& machine = context.cluster.get_machine(node);
  return machine.nodes.back() == &node && machine.layout.back() == kStorageOnly &&
         !has_any_role(context, node, {RoleKind::coordinator});
}

GenerationId get_generation_id(const FaultContext& context) {
  return context.snapshot.view.has_value() ? context.snapshot.view->get_generation().id : 0;
}

bool has_any_role(const FaultContext& context, const Process& node,
                  std::initializer_list<RoleKind> roles) {
  return std::ranges::any_of(roles, [&](RoleKind role) {
    return std::ranges::count(context.snapshot.find_role_addresses(role), node.get_address()) > 0;
  });
}

std::vector<NodeId> get_node_ids(const FaultContext& context, const ProcessList& nodes) {
  std::vector<NodeId> ids;
  for (const auto& [id, report] : context.snapshot.reports) {
    if (std::ranges::count(nodes, report.node.address, &Process::get_address) > 0) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool poll_snapshot(FaultContext& context, absl::FunctionRef<bool()> is_done, Duration timeout,
                   Duration interval) {
  const Duration deadline = context.world.get_time() + timeout;
  while (context.world.get_time() < deadline) {
    context.snapshot = context.cluster.inspect();
    if (is_done()) return true;
    context.world.run_for(interval);
  }
  return false;
}

Task<Status> send_configuration(SimulatedCluster& cluster, ConfigureRequest request) {
  rpc::Transport& transport = cluster.get_transport();
  ControllerDiscovery discovery(transport, cluster.get_cluster_file());
  const Result<Address> controller = co_await discovery.find_controller();
  CIRRUS_CO_RETURN_IF_ERROR(controller);
  auto read = transport.call({*controller, kControllerService}, ConfigureRequest{});
  const Result<ClusterConfiguration> configuration = co_await read.get_result(2s);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  request.configuration_version = configuration->version;
  auto call = transport.call({*controller, kControllerService}, request);
  const Result<ClusterConfiguration> reply = co_await call.get_result(2s);
  co_return reply.to_status();
}

void configure_cluster(FaultContext& context, Violations& violations,
                       const ConfigureRequest& request) {
  Status status;
  const auto try_configure = [&] {
    status = context.cluster.run(send_configuration(context.cluster, request));
    return status.is_ok();
  };
  poll_snapshot(context, try_configure, kScriptTimeout);
  violations.add_if_error("a configuration change", status);
}

ScriptClient::ScriptClient(FaultContext& context, const std::string& name, DatabaseOptions options,
                           MessageTap* tap)
    : cluster_(context.cluster),
      process_(context.world.add_process(name)),
      database_(process_.emplace<Database>(process_.get_runtime(), cluster_.get_cluster_file(),
                                           attach_tap(tap, process_, std::move(options)))) {}

Future<Status> ScriptClient::start_increment() {
  return cluster_.get_world().start(
      process_, run_transaction(database_, database_.get_default_tenant(), add_one));
}

Status ScriptClient::increment_counter(Duration timeout) {
  return run_with_retries(add_one, timeout);
}

Result<uint64_t> ScriptClient::read_counter(Duration timeout) {
  const auto value =
      run_with_retries([](Transaction& current) { return current.get(kCounterKey); }, timeout);
  CIRRUS_RETURN_IF_ERROR(value);
  return value->has_value() ? static_cast<uint8_t>((*value)->front()) : 0;
}

Result<ProcessList> ScriptClient::find_replicas() {
  const auto addresses =
      run_with_retries([](Transaction& current) { return current.get_addresses(kCounterKey); });
  CIRRUS_RETURN_IF_ERROR(addresses);
  ProcessList replicas;
  for (const Address& address : *addresses) replicas.push_back(&cluster_.get_process(address));
  return replicas;
}

Result<Future<Status>> ScriptClient::start_watch() {
  const Result<Watch> watch = run_with_retries(create_watch);
  CIRRUS_RETURN_IF_ERROR(watch);
  return cluster_.get_world().start(process_, watch->wait_for_change());
}

Status ScriptClient::write_rows(size_t first_index, size_t row_count, const Bytes& value) {
  return run_with_retries(
      [&](Transaction& current) { return set_rows(current, first_index, row_count, value); });
}

}  // namespace cirrus::simulator
