#pragma once

#include "cluster/register/register_client.h"
#include "node/node.h"
#include "roles/coordinator/coordinator.h"
#include "simulator/world.h"

namespace cirrus::simulator {

inline constexpr const char* kTestClusterId = "test";

// Nodes without any capability, so that they are coordinators and nothing else, and no controller
// competes with a test for the register.
class CoordinatorWorld {
 public:
  struct Client {
    Process& process;
    rpc::Transport& transport;
    RegisterClient& register_client;
  };

  // The first `member_count` nodes are in the cluster file. The cluster is not created yet.
  CoordinatorWorld(uint64_t seed, size_t node_count, size_t member_count);
  ~CoordinatorWorld() { world.shut_down(); }

  Status create_cluster();
  Client add_client();
  Client add_client(std::vector<Address> contacts);

  Process& get_node(size_t index) { return *nodes.at(index); }
  std::vector<Address> get_addresses(const std::vector<size_t>& indexes);
  ReadRegisterReply read_replica(size_t index);
  VoterSet identify_nodes(const std::vector<size_t>& indexes);

  Result<ClusterState> claim(const Client& client);
  Status write(const Client& client, ClusterState state);

  // The tests keep a list of integers in the register. Both run one claim, and append() one write.
  Status append(const Client& client, uint64_t entry);
  Result<std::vector<uint64_t>> read_entries(const Client& client);

  World world;
  ProcessList nodes;
  ClusterFile cluster_file{kTestClusterId};

 private:
  size_t client_count_ = 0;
  std::optional<Client> observer_;
};

inline std::vector<uint64_t>& get_entries(ClusterState& state) {
  return state.configuration.drained_nodes;
}

}  // namespace cirrus::simulator
