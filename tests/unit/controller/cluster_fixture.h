#pragma once

#include <gtest/gtest.h>

#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// A simulated cluster with a client that checks that each acknowledged commit stays readable.
class ClusterFixture : public testing::Test {
 protected:
  // Returns once the cluster is fully replicated and has no more recoveries to make.
  void start_cluster(ClusterOptions options = {}, uint64_t seed = 1);

  // Commits and reads for `duration`, and returns the longest time that one such pair took.
  Duration run_transactions(Duration duration);
  void check_acknowledged_commits();

  ClusterStatus fetch_status();
  bool has_problem(std::string_view text);
  Result<ClusterConfiguration> configure(ConfigureRequest request);

  // Runs `action` once, inside the turn of the next event whose message starts with `prefix`.
  void call_on_event(std::string name, std::string prefix, std::function<void(Process&)> action);

  // Polls `is_done` between transactions.
  bool run_transactions_until(absl::FunctionRef<bool()> is_done, Duration timeout);

  template <typename Request>
  Result<typename Request::Reply> call_controller(const Request& request) {
    const Address address = fetch_status().controller.value().address;
    return cluster->run(send_request(rpc::Endpoint{address, kControllerService}, request));
  }

  // Returns a node with the role that is not the controller.
  Process& find_worker(RoleKind role);
  NodeId get_node_id(const Process& node);
  bool has_role(const Process& node, RoleKind role);
  ProcessList get_other_nodes(const ProcessList& excluded);
  World& get_world() { return cluster->get_world(); }
  SimulatedNetwork& get_network() { return get_world().get_network(); }

  size_t recovery_count = 0;  // Since start_cluster() returned.
  size_t commit_count = 0;
  std::optional<SimulatedCluster> cluster;

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> send_request(rpc::Endpoint endpoint, Request request) {
    co_return co_await cluster->get_transport().call(endpoint, request);
  }
};

}  // namespace cirrus::simulator
