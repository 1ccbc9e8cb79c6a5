#pragma once

#include <span>

#include "protocol/controller_messages.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/faults/fault_context.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// A sequence of faults that independent draws would hardly ever produce. It runs alone, on a fully
// replicated cluster under the seed's workloads, and so may also check what the faults cause.
struct FaultScript {
  std::string_view name;

  // Runs the world. Returns false if the cluster's state or the budget rules the script out.
  bool (*run)(FaultContext& context, Violations& violations);

  // A seed with this script draws its cluster again until this holds.
  bool (*is_suitable)(const ClusterOptions& options) = [](const ClusterOptions&) { return true; };

  // Whether its check holds only on a cluster that has had no fault.
  bool must_run_early = false;
};

std::span<const FaultScript> get_coordinator_scripts();
std::span<const FaultScript> get_move_scripts();
std::span<const FaultScript> get_recovery_scripts();
std::span<const FaultScript> get_storage_scripts();
std::span<const FaultScript> get_cache_scripts();
std::span<const FaultScript> get_client_scripts();
std::span<const FaultScript> get_cost_scripts();
std::span<const FaultScript> get_availability_zone_scripts();
std::span<const FaultScript> get_stop_scripts();
std::vector<FaultScript> list_fault_scripts();

// What the scripts share. Those that take a mutable context run the world.

// Bounds the waits for a repair or a drain.
inline constexpr Duration kScriptTimeout = 120s;

// Bounds one transaction on a cluster that has all it needs.
inline constexpr Duration kTransactionTimeout = 20s;

// Three replicas, five coordinators, and nodes that are only for storage.
bool has_storage_only_nodes(const ClusterOptions& options);

// Writes reach the engine within about a second.
bool has_short_read_window(const ClusterOptions& options);

// Whether the failure of `node` affects nothing but its storage replica.
bool is_storage_only(const FaultContext& context, const Process& node);

GenerationId get_generation_id(const FaultContext& context);  // 0 without a view.

// Whether `node` has one of `roles`, by the context's snapshot.
bool has_any_role(const FaultContext& context, const Process& node,
                  std::initializer_list<RoleKind> roles);

std::vector<NodeId> get_node_ids(const FaultContext& context, const ProcessList& nodes);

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
  // A `tap` sees the client's messages.
  ScriptClient(FaultContext& context, const std::string& name, DatabaseOptions options,
               MessageTap* tap = nullptr);
  ScriptClient(const ScriptClient&) = delete;
  ScriptClient& operator=(const ScriptClient&) = delete;
  ~ScriptClient() { process_.crash(); }

  static constexpr const char* kCounterKey = "script/counter";

  Process& get_process() { return process_; }
  Database& get_database() { return database_; }

  // Each runs one transaction on a counter in the default tenant, with retries. The counter wraps
  // at 256.
  Future<Status> start_increment();
  Status increment_counter(Duration timeout = kTransactionTimeout);
  Result<uint64_t> read_counter(Duration timeout = kTransactionTimeout);
  Result<ProcessList> find_replicas();
  Result<Future<Status>> start_watch();

  // Sets the keys make_row_key(index) for `row_count` indexes from `first_index`.
  Status write_rows(size_t first_index, size_t row_count, const Bytes& value);
  static Bytes make_row_key(size_t index) { return "script/row/" + encode_big_endian(index); }

  template <typename Body>
  auto run_with_retries(Body body, Duration timeout = kTransactionTimeout) {
    return cluster_.get_world()
        .try_run(process_, run_transaction(database_, database_.get_default_tenant(), body),
                 timeout)
        .value_or(Error{ErrorCode::timed_out, {}});
  }

 private:
  SimulatedCluster& cluster_;
  Process& process_;
  Database& database_;
};

}  // namespace cirrus::simulator
