#pragma once

#include <deque>

#include "client/transaction.h"
#include "simulator/cluster/cluster_options.h"
#include "simulator/cluster/cluster_snapshot.h"
#include "simulator/world.h"

namespace cirrus::simulator {

// The node processes of one zone. Machine 2 has the zone "m2" and the nodes "m2n0", "m2n1", ...
struct Machine {
  std::string zone;
  MachineLayout layout;
  ProcessList nodes;
  std::string availability_zone;  // "az0", "az1", ..., or empty.
};

// A later version is this code with two more fields, 1000 and 1001, in every struct that it sends.
enum class SoftwareVersion : uint8_t { current, later };
inline constexpr BytesView kLaterVersionFields = "\xc0\x3e\x01\xca\x3e\x03new";

enum class CopyKind : uint8_t {
  own_address,
  original_address,  // It listens at its own address, but has the public address of the original.
  moved,             // Like own_address, after `cirruskv move-node`.
};

// A cluster of production nodes in a World. A node that terminates itself is restarted, as a
// service manager would do; after crash() or lose_power() it stays down until restart().
//
//   SimulatedCluster cluster(seed);
//   ASSERT_TRUE(cluster.set_value("key", "value").is_ok());
//   cluster.find_role(RoleKind::sequencer).crash();
//   EXPECT_EQ(*cluster.get_value("key"), "value");
//
// Members that take a timeout or look up roles run the world, so a task must not call them.
class SimulatedCluster {
 public:
  static constexpr Duration kDefaultTimeout = 60s;

  // Starts the machines and creates the cluster. The first recovery has yet to run.
  explicit SimulatedCluster(uint64_t seed, ClusterOptions options = {});
  ~SimulatedCluster() { world_.shut_down(); }

  World& get_world() { return world_; }
  const ClusterOptions& get_options() const { return options_; }

  // Without `availability_zone`, the machine's index selects one.
  const Machine& add_machine(const MachineLayout& layout,
                             std::optional<std::string> availability_zone = {});
  const std::deque<Machine>& get_machines() const { return machines_; }
  const Machine& get_machine(const Process& node) const {
    return *nodes_.at(node.get_name()).machine;
  }
  ProcessList get_nodes() const;

  // Adds a stopped process on another host, with the settings of `node` and a copy of its disk. It
  // belongs to no Machine until replace_node().
  Process& copy_node(const Process& node, CopyKind kind);
  void replace_node(const Process& node, Process& copy);

  // Does what `cirruskv mark-restored` does. Requires: `node` is stopped.
  Status mark_restored(Process& node, IncarnationId restore_id);
  // Whether the disk of `node` has a fence.
  bool is_fenced(const Process& node) const { return fenced_nodes_.contains(node.get_name()); }

  // Lists the coordinators of the newest view that inspect() has seen.
  const ClusterFile& get_cluster_file() const { return cluster_file_; }

  // Gives a node the current cluster file for its next start, as an operator would.
  void update_cluster_file(const Process& node);
  const ClusterFile& get_node_cluster_file(const Process& node) const {
    return nodes_.at(node.get_name()).cluster_file;
  }

  // Takes effect at the next start of `node`.
  void set_capabilities(const Process& node, NodeCapabilities capabilities) {
    nodes_.at(node.get_name()).capabilities = capabilities;
  }

  // Both take effect at the next start of each node.
  void set_availability_zone(size_t machine_index, std::string availability_zone) {
    machines_.at(machine_index).availability_zone = std::move(availability_zone);
  }
  void install_software(const Machine& machine, SoftwareVersion version);

  // Constructs a Database that a crash of `process` destroys.
  Database& open_database(Process& process);

  // A client process, with a Database and a Transport for requests to any role.
  Process& get_client() { return client_; }
  Database& get_database() { return *database_; }
  // Replaces the Database, as an application must after history_diverged.
  void reopen_database();
  // Whether, since the Database was opened, an operator has forced a recovery or the coordinators,
  // or disks in `replica_count` zones have been replaced.
  bool has_injected_loss() const;
  rpc::Transport& get_transport() { return transport_; }

  // Runs a task on get_client(), which must complete it within `timeout`.
  template <typename Value>
  Value run(Task<Value> task, Duration timeout = kDefaultTimeout) {
    return world_.run(client_, std::move(task), timeout);
  }

  // Each runs one transaction in the default tenant, with retries. Both may fail with timed_out.
  // After history_diverged they reopen the Database, but only if has_injected_loss().
  Status set_value(Bytes key, Bytes value, Duration timeout = kDefaultTimeout);
  Result<std::optional<Bytes>> get_value(Bytes key, Duration timeout = kDefaultTimeout);

  // Asks every running node for its state.
  ClusterSnapshot inspect();
  ClusterSnapshot inspect_with_metadata();

  // Logs are listed group by group. find_role() returns the first, and requires that one exists.
  ProcessList find_roles(RoleKind role);
  Process& find_role(RoleKind role);
  Process& get_process(const Address& address) { return *world_.find_process(address.host); }

  // Fails with the last error of ClusterSnapshot::check_full_replication(), or if the cluster has
  // fewer coordinators than at its creation although its zones permit them. If
  // `has_lost_machines`, a node whose disk hangs beyond `timeout` counts as absent, and
  // ClusterSnapshot::remove_irreplaceable_coordinator() applies.
  Status wait_until_fully_replicated(Duration timeout = kDefaultTimeout,
                                     bool has_lost_machines = false);

 private:
  // What outlives a node's process, apart from its disk.
  struct NodeSettings {
    const Machine* machine = nullptr;
    NodeCapabilities capabilities;
    ClusterFile cluster_file;
    Address public_address;
    SoftwareVersion version = SoftwareVersion::current;
  };

  void install_node(Process& process, NodeSettings settings);
  Task<> run_node_process(Runtime& runtime, Process& process);
  void restart_after_exit(Process& process);
  ClusterSnapshot collect_snapshot(bool should_read_metadata);

  ClusterOptions options_;
  ClusterFile cluster_file_;
  ViewId newest_view_id_;
  std::deque<Machine> machines_;
  std::map<std::string, NodeSettings> nodes_;
  std::set<std::string> zones_with_replaced_disks_;
  std::set<std::string> fenced_nodes_;
  bool has_forced_command_ = false;
  World world_;
  Process& client_;
  rpc::Transport& transport_;
  Database* database_;
};

}  // namespace cirrus::simulator
