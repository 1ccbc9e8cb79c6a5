#pragma once

#include "cluster/register/register_client.h"
#include "simulator/cluster/message_tap.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {

inline std::vector<Address> list_addresses(const ProcessList& nodes) {
  std::vector<Address> addresses;
  for (const Process* node : nodes) addresses.push_back(node->get_address());
  return addresses;
}

class SingleHistory : protected MessageTap, public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster({.machines = std::vector<MachineLayout>(
                       3, {kStatelessOnly, kLogOnly, kStorageOnly, kStatelessOnly}),
                   .coordinator_count = 3,
                   .tap = this});
    coordinators = cluster->find_roles(RoleKind::coordinator);
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == Process::kExitEvent) exit_message = event.message;
    });
  }

  ProcessList get_nodes_at(size_t layout_index) {
    ProcessList nodes;
    for (const Machine& machine : cluster->get_machines())
      nodes.push_back(machine.nodes[layout_index]);
    return nodes;
  }

  Status force_change(const ProcessList& nodes) {
    return cluster->run(force_coordinators(cluster->get_transport(), list_addresses(coordinators),
                                           list_addresses(nodes)));
  }

  void expect_coordinators(const ProcessList& expected) {
    get_world().run_for(20s);
    const std::vector<Address> addresses = list_addresses(expected);
    for (const Process* node : cluster->get_nodes()) {
      if (!node->is_running()) continue;
      auto call =
          cluster->get_transport().call({node->get_address(), kNodeService}, DescribeNodeRequest{});
      const auto reply = cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
      ASSERT_TRUE(reply.is_ok() && reply->view.has_value()) << node->get_name();
      EXPECT_TRUE(
          std::ranges::is_permutation(reply->view->state.get_coordinator_addresses(), addresses))
          << node->get_name();
    }
  }

  void take_snapshots(const ProcessList& nodes) {
    for (Process* node : nodes) snapshots.insert_or_assign(node->get_name(), node->snapshot_disk());
  }

  // Crashes all nodes that are not paused, and starts those that have a snapshot.
  void restore_snapshots(std::optional<IncarnationId> restore_id = std::nullopt) {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_paused()) node->crash();
    }
    for (Process* node : cluster->get_nodes()) {
      if (!snapshots.contains(node->get_name())) continue;
      node->restore_disk(snapshots.at(node->get_name()));
      if (restore_id) EXPECT_TRUE(cluster->mark_restored(*node, *restore_id).is_ok());
      node->restart();
    }
    get_world().run_for(10s);
  }

  DescribeNodeReply describe_node(const Process& node) {
    auto call =
        cluster->get_transport().call({node.get_address(), kNodeService}, DescribeNodeRequest{});
    return *cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
  }

  IncarnationId get_incarnation_id(const Process& node) {
    return describe_node(node).report.history_position.lineage.get_id();
  }

  ClusterStatus fetch_status_at(const ProcessList& nodes) {
    ClusterFile file = cluster->get_cluster_file();
    file.coordinators = list_addresses(nodes);
    return cluster->run(fetch_cluster_status(cluster->get_transport(), file));
  }

  void cause_recoveries(int count) {
    for (int index = 0; index < count; ++index) {
      cluster->get_machines()[0].nodes[1]->restart();
      get_world().run_for(3s);
    }
  }

  ProcessList coordinators;
  std::map<std::string, DiskImage> snapshots;
  std::string exit_message;
};

}  // namespace cirrus::simulator
