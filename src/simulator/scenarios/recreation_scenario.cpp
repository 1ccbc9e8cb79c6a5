#include <ranges>

#include "cluster/register/register_client.h"
#include "simulator/scenarios/random_options.h"
#include "simulator/scenarios/scenario.h"
#include "workloads/violations.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kTimeout = 180s;
constexpr const char* kOwnerKey = "owner";
constexpr std::array kTenantNames{"shop", "billing"};

ClusterOptions draw_options(const RunRequest& request) {
  Random random(request.seed);
  ClusterOptions options = draw_cluster_options(random);
  options.engine = request.engine.value_or(options.engine);
  options.world.printed_severity = request.printed_severity;
  return options;
}

Bytes make_owner(std::string_view instance_name, std::string_view tenant_name) {
  return fmt::format("{} of the {} instance", tenant_name, instance_name);
}

// The transactions of a client that takes its tenant for that of `owner`.
using Operation = Task<Status> (*)(Transaction& transaction, Bytes owner);

Task<Status> write_owner(Transaction& transaction, Bytes owner) {
  transaction.set(kOwnerKey, owner);
  co_return co_await transaction.commit();
}

Task<Status> check_owner(Transaction& transaction, Bytes owner) {
  const Result<std::optional<Bytes>> value = co_await transaction.get(kOwnerKey);
  if (!value.is_ok() || *value == owner) co_return value.to_status();
  co_return make_error(ErrorCode::check_failed, "{} reads '{}'", owner, value->value_or(""));
}

Task<Status> watch_owner(Transaction& transaction, Bytes owner) {
  const Watch watch = transaction.watch(kOwnerKey);
  Status status = co_await transaction.commit();
  if (status.is_ok()) status = co_await watch.wait_for_change();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  transaction.reset();
  co_return co_await check_owner(transaction, owner);
}

Task<Status> run_operation(Database& database, Tenant tenant, Operation operation, Bytes owner) {
  Transaction transaction(database, std::move(tenant));
  while (true) {
    Status status = co_await operation(transaction, owner);
    if (status.is_ok()) co_return status;
    status = co_await transaction.on_error(status.get_error());
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

Task<Error> repeat_until_error(Database& database, const char* tenant_name, Operation operation) {
  const Tenant tenant = database.open_tenant(tenant_name);
  while (true) {
    const Status status =
        co_await run_operation(database, tenant, operation, make_owner("first", tenant_name));
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_await sleep_for(database.get_runtime().get_random().draw_duration({}, 20ms));
  }
}

class RecreationRun {
 public:
  explicit RecreationRun(const RunRequest& request)
      : cluster_(request.seed, draw_options(request)),
        world_(cluster_.get_world()),
        random_(world_.get_random()) {}
  ~RecreationRun() { world_.shut_down(); }

  RunResult run() {
    for (const char* name : kTenantNames)
      create_tenant(cluster_.get_client(), cluster_.get_database(), "first", name);
    start_old_client("running_client");
    Process& paused_client = start_old_client("paused_client");
    world_.run_for(random_.draw_duration(2s, 4s));
    paused_client.pause();

    Process& administrator = world_.add_process("administrator");
    Process* old_node = wipe_nodes();
    create_second_instance(administrator);
    if (old_node != nullptr) {
      world_.run_for(random_.draw_duration({}, 3s));
      wipe_node(*old_node);
    }
    Database& database = cluster_.open_database(administrator);
    for (const char* name : kTenantNames | std::views::reverse)
      create_tenant(administrator, database, "second", name);
    raise_view_id();
    paused_client.resume();

    check_old_clients();
    for (const char* name : kTenantNames) {
      run_step(administrator, "the final read",
               run_operation(database, database.open_tenant(name), check_owner,
                             make_owner("second", name)));
    }
    return {world_.get_trace().get_hash(), world_.get_time(), violations_.get_messages()};
  }

 private:
  void run_step(Process& process, std::string_view description, Task<Status> step) {
    violations_.add_if_error(description, world_.try_run(process, std::move(step), kTimeout)
                                              .value_or(Error{ErrorCode::timed_out, {}}));
  }

  void create_tenant(Process& process, Database& database, std::string_view instance_name,
                     const char* name) {
    run_step(process, "a tenant's creation", database.create_tenant(name));
    run_step(process, "a tenant's first write",
             run_operation(database, database.open_tenant(name), write_owner,
                           make_owner(instance_name, name)));
  }

  Process& start_old_client(const std::string& name) {
    Process& process = world_.add_process(name);
    Database& database = cluster_.open_database(process);
    run_step(process, "a client's start", database.wait_until_connected());
    for (const char* tenant_name : kTenantNames) {
      for (const Operation operation : {write_owner, check_owner, watch_owner}) {
        final_errors_.push_back(
            world_.start(process, repeat_until_error(database, tenant_name, operation)));
      }
    }
    return process;
  }

  void wipe_node(Process& node) {
    random_.draw_boolean() ? node.crash() : node.lose_power();
    node.wipe_disk();
    cluster_.update_cluster_file(node);
    node.restart();
  }

  // Returns the node that the operator has overlooked, or null. Creation needs empty coordinators.
  Process* wipe_nodes() {
    const ProcessList nodes = cluster_.get_nodes();
    Process* old_node = random_.draw_element(nodes);
    if (std::ranges::count(cluster_.get_cluster_file().coordinators, old_node->get_address()) > 0) {
      old_node = nullptr;
    }
    for (Process* node : nodes) {
      if (node != old_node) wipe_node(*node);
    }
    world_.run_for(random_.draw_duration(1s, 3s));
    return old_node;
  }

  void create_second_instance(Process& process) {
    const ClusterFile& cluster_file = cluster_.get_cluster_file();
    const ClusterOptions& options = cluster_.get_options();
    auto& transport = process.emplace<rpc::Transport>(
        process.get_runtime(), rpc::TransportOptions{cluster_file.cluster_id});
    run_step(process, "the second creation",
             create_cluster(transport, cluster_file.coordinators, options.configuration,
                            options.limits));
  }

  // A client ignores a view unless it seems to be newer than its own.
  void raise_view_id() {
    for (int64_t count = random_.draw_between(0, 4); count > 0; --count) {
      for (const Process* node : cluster_.get_nodes())
        world_.get_network().reset_connections(*node);
      world_.run_for(1s);
    }
  }

  void check_old_clients() {
    for (const Future<Error>& error : final_errors_) {
      if (!world_.run_until([&] { return error.is_ready(); }, kTimeout)) {
        return violations_.add("identity: a client of the first instance gets no error");
      }
      const ErrorCode code = error.get_value().code;
      if (code == ErrorCode::wrong_cluster || code == ErrorCode::commit_outcome_denied) continue;
      violations_.add_if_error("a client of the first instance", error.get_value());
    }
  }

  Violations violations_;
  SimulatedCluster cluster_;
  World& world_;
  Random& random_;
  std::vector<Future<Error>> final_errors_;
};

}  // namespace

RunResult run_recreation_scenario(const RunRequest& request) {
  return RecreationRun(request).run();
}

}  // namespace cirrus::simulator
