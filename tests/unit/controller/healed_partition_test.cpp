// Connections and clients during and after a partition, with TCP's retransmission backoff.

#include "client/connection/view_follower.h"
#include "cluster/link_service.h"
#include "rpc/service_ids.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class HealedPartition : public ClusterFixture {
 protected:
  void start_machines(uint64_t seed) {
    ClusterOptions options{.machines = std::vector(9, MachineLayout{kAnyRole})};
    options.availability_zone_count = 3;
    options.world.network.has_retransmission_backoff = true;
    start_cluster(std::move(options), seed);
  }

  // Returns whether `peer` answers the client within the timeout of a link check.
  bool ping_node(const Process& peer) {
    const std::vector<NodeInfo> peers{{.address = peer.get_address()}};
    return cluster->run(ping_peers(cluster->get_transport(), peers, 100ms))
        .unreachable_peers.empty();
  }
};

// The next retransmission after the partition would follow 6.2 s after the lost frame.
TEST_F(HealedPartition, CancelledCallLeavesNoConnectionInBackoff) {
  start_machines(1);
  Process& peer = *cluster->get_nodes().front();
  ASSERT_TRUE(ping_node(peer));
  get_network().partition({&cluster->get_client()}, {&peer});
  ASSERT_FALSE(ping_node(peer));
  get_world().run_for(3s);
  get_network().heal();
  EXPECT_TRUE(ping_node(peer));
}

TEST_F(HealedPartition, OneWayMessageLeavesNoConnectionInBackoff) {
  start_machines(1);
  Process& peer = *cluster->get_nodes().front();
  ASSERT_TRUE(ping_node(peer));
  get_world().run_for(1s);
  get_network().partition({&cluster->get_client()}, {&peer});
  cluster->get_transport().send({peer.get_address(), kLinkService}, PingRequest{});
  cluster->get_client().wake();
  get_world().run_for(3100ms);
  get_network().heal();
  EXPECT_TRUE(ping_node(peer));
}

TEST_F(HealedPartition, ConnectionThatThePeerHasClosedIsNoBrokenLink) {
  start_machines(1);
  Process& peer = *cluster->get_nodes().front();
  ASSERT_TRUE(ping_node(peer));
  peer.lose_power();
  peer.restart();
  get_world().run_for(1s);
  EXPECT_TRUE(ping_node(peer));
}

// Checks the view as often as a client whose requests stall, and records its generations.
Task<> follow_views(Runtime& runtime, ClusterFile cluster_file,
                    std::vector<GenerationId>& history) {
  DatabaseOptions options;
  options.transport.cluster_id = cluster_file.cluster_id;
  rpc::Transport transport(runtime, options.transport);
  client::ViewFollower follower(transport, cluster_file, options);
  for (const Address& node : cluster_file.coordinators) {
    static_cast<void>(co_await transport.call({node, kLinkService}, PingRequest{}));
  }
  for (;; co_await follower.wait_for_change(50ms)) {
    follower.suspect_view();
    if (follower.get_view() != nullptr) history.push_back(follower.get_view()->generation);
  }
}

// The clients reach both sides, and the minority confirms its view for about a second.
TEST_F(HealedPartition, NoClientReturnsToTheViewOfTheMinority) {
  constexpr int kClientCount = 20;
  std::vector<std::vector<GenerationId>> histories;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    start_machines(seed);
    histories.assign(kClientCount, {});
    for (int index = 0; index < kClientCount; ++index) {
      Process& client = get_world().add_process(fmt::format("follower{}", index));
      client.spawn(
          follow_views(client.get_runtime(), cluster->get_cluster_file(), histories[index]));
    }
    run_transactions(2s);
    ProcessList minority = cluster->get_nodes();
    const std::string name =
        cluster->get_machine(cluster->find_role(RoleKind::controller)).availability_zone;
    std::erase_if(minority, [&](const Process* node) {
      return cluster->get_machine(*node).availability_zone != name;
    });
    get_network().partition(minority, get_other_nodes(minority));
    EXPECT_LT(run_transactions(5s), 2s);
    for (const std::vector<GenerationId>& history : histories) {
      EXPECT_TRUE(std::ranges::is_sorted(history));
      EXPECT_GT(history.back(), history.front());
    }
  }
}

}  // namespace
}  // namespace cirrus::simulator
