#pragma once

#include <span>

#include "protocol/controller_messages.h"
#include "simulator/faults/fault_context.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// A sequence of faults that independent draws would hardly ever produce. It runs alone, on a fully
// replicated cluster under the seed's workloads, and so may also check what the faults cause.
struct FaultScript {
  std::string_view name;

  // Runs the world. Returns false if the cluster's layout or the budget rules the script out.
  bool (*run)(FaultContext& context, Violations& violations);
};

std::span<const FaultScript> get_recovery_scripts();
std::span<const FaultScript> get_storage_scripts();
std::span<const FaultScript> get_client_scripts();
std::vector<FaultScript> list_fault_scripts();

// What the scripts share. Those that take a mutable context run the world.

// Bounds the waits for a repair or a drain.
inline constexpr Duration kScriptTimeout = 120s;

// Whether `node` has one of `roles`, by the context's snapshot.
bool has_any_role(const FaultContext& context, const Process& node,
                  std::initializer_list<RoleKind> roles);

std::vector<NodeId> get_node_ids(const FaultContext& context, const ProcessList& nodes);
const NodeCapabilities& get_capabilities(const FaultContext& context, const Process& node);

// Takes a new snapshot until `is_done` holds, and returns whether it did before `timeout`.
bool poll_snapshot(FaultContext& context, absl::FunctionRef<bool()> is_done, Duration timeout,
                   Duration interval = 250ms);

// Sends `request` to the controller once; an interrupted request may or may not take effect.
Task<Status> send_configuration(SimulatedCluster& cluster, ConfigureRequest request);

// Repeats `request` until it succeeds, and reports it if it never does.
void configure_cluster(FaultContext& context, Violations& violations,
                       const ConfigureRequest& request);

// A client process without a workload. No fault outside its script affects it.
class ScriptClient {
 public:
  ScriptClient(FaultContext& context, const std::string& name, DatabaseOptions options);
  ScriptClient(const ScriptClient&) = delete;
  ScriptClient& operator=(const ScriptClient&) = delete;
  ~ScriptClient() { process_.crash(); }

  Process& get_process() { return process_; }
  Database& get_database() { return database_; }

  // Each runs one transaction in the default tenant, with retries, and may fail with timed_out.
  Future<Status> start_increment(Bytes key);
  Status increment_counter(Bytes key, Duration timeout);
  Result<uint64_t> read_counter(Bytes key, Duration timeout);
  Result<ProcessList> find_replicas(Bytes key, Duration timeout);
  Result<Future<Status>> start_watch(Bytes key, Duration timeout);

 private:
  template <typename Body>
  auto run_with_retries(Body body, Duration timeout);

  SimulatedCluster& cluster_;
  Process& process_;
  Database& database_;
};

}  // namespace cirrus::simulator
