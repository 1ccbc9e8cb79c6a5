#include <gtest/gtest.h>

#include <array>

#include "protocol/node_messages.h"
#include "rpc/service.h"
#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

// Answers an adoption with the fields that a coordinator of 0.2.0 sends.
struct ReleasedPeer {
  Task<> serve_requests(Runtime& runtime) {
    rpc::Transport transport(runtime, rpc::TransportOptions{kTestClusterId});
    CIRRUS_ASSERT(transport.listen(replica.node.address, replica.node.address).is_ok());
    rpc::Service coordinator_service(transport, kCoordinatorService);
    coordinator_service.add_handler(this, &ReleasedPeer::handle_read_register);
    rpc::Service node_service(transport, kNodeService);
    node_service.add_handler(this, &ReleasedPeer::handle_describe);
    co_await sleep_forever();
  }

  Result<ReadRegisterReply> handle_read_register(const ReadRegisterRequest& /*request*/) {
    return ReadRegisterReply{.node = replica.node, .state = replica.state};
  }

  Result<DescribeNodeReply> handle_describe(const DescribeNodeRequest& /*request*/) {
    NodeReport report{.node = replica.node, .instance_id = replica.instance_id};
    if (has_adopted) report.register_stamp = replica.state.value->stamp;
    return DescribeNodeReply{.report = report};
  }

  ReadRegisterReply replica;
  bool has_adopted = false;
};

TEST(ReleasedPeers, CountForAnAdoptionOnceTheyHaveAdopted) {
  std::array<ReleasedPeer, 2> peers;
  CoordinatorWorld test(1, 4, 4);
  ASSERT_TRUE(test.create_cluster().is_ok());
  test.world.run_for(1s);
  for (size_t index = 0; index < peers.size(); ++index) {
    ReleasedPeer& peer = peers[index];
    peer.replica = test.read_replica(index);
    test.get_node(index).crash();
    test.get_node(index).set_main(
        [&peer](Runtime& runtime) { return peer.serve_requests(runtime); });
    test.get_node(index).restart();
  }
  test.get_node(2).crash();
  test.get_node(3).restart();
  test.world.run_for(10s);
  EXPECT_FALSE(test.read_replica(3).is_caught_up);

  for (ReleasedPeer& peer : peers) peer.has_adopted = true;
  test.world.run_for(2s);
  EXPECT_TRUE(test.read_replica(3).is_caught_up);
}

}  // namespace
}  // namespace cirrus::simulator
