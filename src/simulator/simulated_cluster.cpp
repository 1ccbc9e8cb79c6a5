#include "simulator/simulated_cluster.h"

#include "cluster/register/register_client.h"
#include "node/restore_mark.h"
#include "roles/storage/storage_options.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/engines/engine_openers.h"

namespace cirrus::simulator {
namespace {

constexpr std::string_view kClusterId = "simulated";
constexpr Duration kPollInterval = 500ms;

std::string make_node_name(size_t machine_index, size_t node_index) {
  return fmt::format("m{}n{}", machine_index, node_index);
}

ClusterFile make_cluster_file(size_t coordinator_count) {
  ClusterFile cluster_file{std::string(kClusterId), {}};
  for (size_t index = 0; index < coordinator_count; ++index) {
    cluster_file.coordinators.push_back({make_node_name(index, 0), Process::kPort});
  }
  return cluster_file;
}

rpc::TransportOptions add_cluster_id(rpc::TransportOptions options) {
  options.cluster_id = kClusterId;
  return options;
}

Task<> create_cluster_with_retries(rpc::Transport& transport, std::vector<Address> coordinators,
                                   const ClusterOptions& options) {
  while (true) {
    co_await sleep_for(20ms);
    const Status status =
        co_await create_cluster(transport, coordinators, options.configuration, options.limits);
    if (status.is_ok() || status.has_error(ErrorCode::cluster_already_exists)) co_return;
    transport.get_runtime().log(Severity::warning, "creation_failed", "{}",
                                status.get_error().to_string());
  }
}

// With EngineKind::mixed, most processes start their empty copies with RocksDB, and convert them.
EngineOpener make_unwrapped_opener(EngineKind kind, uint64_t seed) {
  if (kind == EngineKind::model) return make_model_engine_opener(seed);
  if (kind == EngineKind::native) return make_simulated_opener(EngineFormat::native, seed);
  if (kind == EngineKind::rocksdb || seed % 8 == 0)
    return make_simulated_opener(EngineFormat::rocksdb, seed);
  const EngineFormat new_format = seed % 8 == 1 ? EngineFormat::native : EngineFormat::rocksdb;
  return slow_down_conversions(make_simulated_converting_opener(new_format, seed), seed);
}

EngineOpener make_engine_opener(const ClusterOptions& options, uint64_t seed) {
  EngineOpener open = make_unwrapped_opener(options.engine, seed);
  return [open, wrap = options.wrap_engine](FileSystem& file_system,
                                            const EngineOptions& engine_options) {
    Result<std::shared_ptr<Engine>> engine = open(file_system, engine_options);
    SimulatedFileSystem::record_engine_opening(file_system);
    if (engine.is_ok() && wrap) *engine = wrap(*engine);
    return engine;
  };
}

Task<Status> write_key(Transaction& transaction, Bytes key, Bytes value) {
  transaction.set(key, value);
  co_return Status();
}

// Opens the database again if its client has seen a lost version, as an application must.
auto run_in_default_tenant(SimulatedCluster& cluster, const auto& body, Duration timeout) {
  while (true) {
    Database& database = cluster.get_database();
    auto result =
        cluster.get_world()
            .try_run(cluster.get_client(),
                     run_transaction(database, database.get_default_tenant(), body), timeout)
            .value_or(Error{ErrorCode::timed_out, {}});
    if (!cluster.has_injected_loss() || !result.has_error(ErrorCode::history_diverged))
      return result;
    cluster.reopen_database();
  }
}

// Removes the reports of the nodes whose disks hang beyond `deadline`, and returns them with only
// the roles that need no disk.
std::map<NodeId, NodeReport> extract_hung_nodes(SimulatedCluster& cluster,
                                                ClusterSnapshot& snapshot, Duration deadline) {
  std::map<NodeId, NodeReport> hung_nodes = snapshot.reports;
  std::erase_if(hung_nodes, [&](const auto& entry) {
    return cluster.get_process(entry.second.node.address).get_device().stalled_until <= deadline;
  });
  for (auto& [id, report] : hung_nodes) {
    snapshot.reports.erase(id);
    report.storage.reset();
    std::erase_if(report.roles, [](const RoleHealth& role) {
      return role.kind == RoleKind::coordinator || role.kind == RoleKind::log;
    });
  }
  return hung_nodes;
}

}  // namespace

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterOptions options)
    : options_(std::move(options)),
      cluster_file_(make_cluster_file(options_.coordinator_count)),
      world_(seed, options_.world),
      client_(world_.add_process("operator")),
      transport_(client_.emplace<rpc::Transport>(client_.get_runtime(),
                                                 add_cluster_id(options_.transport))),
      database_(&open_database(client_)) {
  world_.get_trace().add_observer([this](const TraceEvent& event) {
    if (event.process == nullptr || !nodes_.contains(event.process->get_name())) return;
    if (event.name == Process::kExitEvent) restart_after_exit(*event.process);
    if (event.name == "node_fenced") fenced_nodes_.insert(event.process->get_name());
    if (event.name == "disk_replaced") {
      fenced_nodes_.erase(event.process->get_name());
      zones_with_replaced_disks_.insert(get_machine(*event.process).zone);
    }
    has_forced_command_ |= event.name == "recovery_forced" || event.name == "coordinators_forced";
  });
  for (const MachineLayout& layout : options_.machines) add_machine(layout);
  run(create_cluster_with_retries(transport_, cluster_file_.coordinators, options_));
}

const Machine& SimulatedCluster::add_machine(const MachineLayout& layout,
                                             std::optional<std::string> availability_zone) {
  const size_t machine_index = machines_.size();
  Machine& machine = machines_.emplace_back(Machine{fmt::format("m{}", machine_index), layout, {}});
  if (const size_t count = options_.availability_zone_count; count > 0) {
    machine.availability_zone = fmt::format("az{}", machine_index % count);
  }
  if (availability_zone.has_value()) machine.availability_zone = *std::move(availability_zone);
  for (const NodeCapabilities& capabilities : layout) {
    Process& process = world_.add_process(make_node_name(machine_index, machine.nodes.size()));
    machine.nodes.push_back(&process);
    process.share_network_interface(*machine.nodes.front());
    install_node(process, {&machine, capabilities, cluster_file_, process.get_address()});
  }
  return machine;
}

void SimulatedCluster::install_node(Process& process, NodeSettings settings) {
  nodes_[process.get_name()] = std::move(settings);
  process.get_device().log_read_bytes_per_second = options_.log_read_bytes_per_second;
  process.set_main(
      [this, &process](Runtime& runtime) { return run_node_process(runtime, process); });
}

Process& SimulatedCluster::copy_node(const Process& node, CopyKind kind) {
  Process& copy = world_.add_process(fmt::format("{}copy{}", node.get_name(), nodes_.size()));
  copy.crash();
  copy.restore_disk(node.snapshot_disk());
  if (kind == CopyKind::moved) {
    SimulatedFileSystem file_system(copy.get_device());
    const Result<node::NodeIdentity> identity =
        node::move_identity(file_system, copy.get_address());
    CIRRUS_ASSERT(identity.is_ok(), "{}", identity.get_error().to_string());
  }
  NodeSettings settings = nodes_.at(node.get_name());
  if (kind != CopyKind::original_address) settings.public_address = copy.get_address();
  install_node(copy, std::move(settings));
  return copy;
}

void SimulatedCluster::replace_node(const Process& node, Process& copy) {
  for (Machine& machine : machines_) std::ranges::replace(machine.nodes, &node, &copy);
}

Status SimulatedCluster::mark_restored(Process& node, IncarnationId restore_id) {
  CIRRUS_ASSERT(!node.is_running());
  fenced_nodes_.erase(node.get_name());
  SimulatedFileSystem file_system(node.get_device());
  return node::mark_restored(file_system, restore_id).to_status();
}

Task<> SimulatedCluster::run_node_process(Runtime& runtime, Process& process) {
  NodeSettings& settings = nodes_.at(process.get_name());
  NodeOptions options;
  options.cluster_file = settings.cluster_file;
  options.on_cluster_file_change = [&settings](const ClusterFile& cluster_file) {
    settings.cluster_file = cluster_file;
  };
  options.reload_cluster_file = [&settings]() -> Result<ClusterFile> {
    return settings.cluster_file;
  };
  options.listen_address = process.get_address();
  options.public_address = settings.public_address;
  options.zone = settings.machine->zone;
  options.availability_zone = settings.machine->availability_zone;
  options.capabilities = settings.capabilities;
  options.transport = options_.transport;
  if (settings.version == SoftwareVersion::later) {
    options.transport.extra_fields = kLaterVersionFields;
  }
  if (options_.tap != nullptr) options.transport = options_.tap->attach(process, options.transport);
  options.roles = options_.roles;
  options.roles.storage->uses_native_engine = options_.engine == EngineKind::native;
  options.open_engine = make_engine_opener(options_, runtime.get_random().draw_bits());
  const Error error = co_await run_node(runtime, std::move(options));
  co_await runtime.terminate_process(error);
}

void SimulatedCluster::restart_after_exit(Process& process) {
  world_.call_after(world_.get_random().draw_duration(100ms, 2s), [&process] {
    if (process.get_exit_error().has_value() && process.has_power()) process.restart();
  });
}

ProcessList SimulatedCluster::get_nodes() const {
  ProcessList nodes;
  for (const Machine& machine : machines_) {
    nodes.insert(nodes.end(), machine.nodes.begin(), machine.nodes.end());
  }
  return nodes;
}

void SimulatedCluster::update_cluster_file(const Process& node) {
  nodes_.at(node.get_name()).cluster_file = cluster_file_;
}

void SimulatedCluster::install_software(const Machine& machine, SoftwareVersion version) {
  for (const Process* node : machine.nodes) nodes_.at(node->get_name()).version = version;
}

Database& SimulatedCluster::open_database(Process& process) {
  return process.emplace<Database>(process.get_runtime(), cluster_file_, options_.database);
}

void SimulatedCluster::reopen_database() {
  database_ = &open_database(client_);
  zones_with_replaced_disks_.clear();
  has_forced_command_ = false;
}

bool SimulatedCluster::has_injected_loss() const {
  return has_forced_command_ ||
         zones_with_replaced_disks_.size() >= options_.configuration.replica_count;
}

Status SimulatedCluster::set_value(Bytes key, Bytes value, Duration timeout) {
  const auto body = [&](Transaction& transaction) { return write_key(transaction, key, value); };
  return run_in_default_tenant(*this, body, timeout);
}

Result<std::optional<Bytes>> SimulatedCluster::get_value(Bytes key, Duration timeout) {
  const auto body = [&](Transaction& transaction) { return transaction.get(key); };
  return run_in_default_tenant(*this, body, timeout);
}

ClusterSnapshot SimulatedCluster::inspect() { return collect_snapshot(false); }

ClusterSnapshot SimulatedCluster::inspect_with_metadata() { return collect_snapshot(true); }

ClusterSnapshot SimulatedCluster::collect_snapshot(bool should_read_metadata) {
  std::vector<Address> addresses;
  const SimulatedNetwork& network = world_.get_network();
  for (const Process* node : get_nodes()) {
    if (node->is_running() && !node->is_paused() && network.can_reach(client_, *node) &&
        network.can_reach(*node, client_)) {
      addresses.push_back(node->get_address());
    }
  }
  ClusterSnapshot snapshot = run(take_snapshot(transport_, addresses, should_read_metadata));
  if (snapshot.view.has_value() && snapshot.view->id > newest_view_id_) {
    newest_view_id_ = snapshot.view->id;
    cluster_file_.coordinators = snapshot.find_role_addresses(RoleKind::coordinator);
  }
  return snapshot;
}

ProcessList SimulatedCluster::find_roles(RoleKind role) {
  ProcessList processes;
  for (const Address& address : inspect().find_role_addresses(role)) {
    processes.push_back(&get_process(address));
  }
  return processes;
}

Process& SimulatedCluster::find_role(RoleKind role) {
  const ProcessList processes = find_roles(role);
  CIRRUS_ASSERT(!processes.empty(), "no node holds the role {}", get_role_name(role));
  return *processes.front();
}

Status SimulatedCluster::wait_until_fully_replicated(Duration timeout, bool has_lost_machines) {
  const Duration deadline = world_.get_time() + timeout;
  while (true) {
    ClusterSnapshot snapshot = inspect_with_metadata();
    std::map<NodeId, NodeReport> hung_nodes;
    if (has_lost_machines) {
      hung_nodes = extract_hung_nodes(*this, snapshot, deadline);
      snapshot.remove_irreplaceable_coordinator();
    }
    Status status;
    if (snapshot.view.has_value())
      status = snapshot.check_coordinator_count(options_.coordinator_count);
    snapshot.reports.merge(hung_nodes);
    if (status.is_ok()) status = snapshot.check_full_replication();
    if (status.is_ok() || world_.get_time() >= deadline) return status;
    world_.run_for(kPollInterval);
  }
}

}  // namespace cirrus::simulator
