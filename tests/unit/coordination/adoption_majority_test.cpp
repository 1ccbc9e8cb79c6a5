// Which voters count toward the majority that the adoption of a contradicted epoch requires.

#include <gtest/gtest.h>

#include <array>

#include "rpc/service.h"
#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

// Answers each read of the register with `reply`, and adopts nothing.
struct StubCoordinator {
  Task<> serve_requests(Runtime& runtime) {
    rpc::Transport transport(runtime, rpc::TransportOptions{kTestClusterId});
    CIRRUS_ASSERT(transport.listen(reply.node.address, reply.node.address).is_ok());
    rpc::Service service(transport, kCoordinatorService);
    service.add_handler(this, &StubCoordinator::handle_read_register);
    co_await sleep_forever();
  }

  Result<ReadRegisterReply> handle_read_register(const ReadRegisterRequest& /*request*/) {
    return reply;
  }

  ReadRegisterReply reply;
};

// Node 0 holds epoch 0 with the coordinators {0, 1, 2}. Node 2 holds epoch 1 with the coordinators
// {2, 3, 4}, and node 1 contradicts it. Node 4 is down, so node 3 decides the majority of epoch 1.
class AdoptionMajority : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(test.create_cluster().is_ok());
    test.world.run_for(1s);
    initial_value = test.read_replica(0).state.value.value();
    forced_voters = test.identify_nodes({2, 3, 4});
    test.get_node(4).crash();
  }

  // Histories with different values of `branch_version` have forked.
  RegisterValue make_value(uint64_t epoch, Version branch_version) const {
    RegisterValue value = initial_value;
    if (epoch > 0) {
      value.membership.number = epoch * kMembershipsPerEpoch;
      value.membership.coordinators = value.state.coordinators = forced_voters;
    }
    value.state.history.branch_version = branch_version;
    value.state.history.timelines = {{.start_version = 10},
                                     {.start_version = branch_version, .fork_version = 20}};
    return value;
  }

  void start_stub(size_t node_index, const RegisterValue& value) {
    StubCoordinator& stub = stubs.at(node_index);
    stub.reply = {.node = test.read_replica(node_index).node,
                  .state = {Ballot{value.stamp.ballot}, value}};
    Process& node = test.get_node(node_index);
    node.crash();
    node.set_main([&stub](Runtime& runtime) { return stub.serve_requests(runtime); });
    node.restart();
  }

  // Restarts node 0 while node 3 holds `voter_value`, and returns the epoch of node 0 after 10 s.
  uint64_t run_adoption(const RegisterValue& voter_value) {
    start_stub(1, make_value(0, kOtherBranchVersion));
    start_stub(2, make_value(1, kForcedBranchVersion));
    start_stub(3, voter_value);
    test.get_node(0).restart();
    test.world.run_for(10s);
    return test.read_replica(0).state.value.value().membership.get_epoch();
  }

  static constexpr Version kForcedBranchVersion = 1000;
  static constexpr Version kOtherBranchVersion = 2000;

  std::array<StubCoordinator, 4> stubs;  // By node index; must outlive `test`.
  CoordinatorWorld test{1, 5, 3};
  RegisterValue initial_value;
  VoterSet forced_voters;
};

// `initial_value` precedes the fork, so it does not contradict epoch 1.
TEST_F(AdoptionMajority, ExcludesAVoterWithAnEarlierEpoch) {
  EXPECT_EQ(run_adoption(initial_value), 0U);
  EXPECT_FALSE(test.read_replica(0).is_caught_up);
}

TEST_F(AdoptionMajority, IncludesAVoterWithTheSameEpoch) {
  EXPECT_EQ(run_adoption(make_value(1, kForcedBranchVersion)), 1U);
}

// Node 0 adopts the value of node 2. The adoption of epoch 2 would also require node 4.
TEST_F(AdoptionMajority, IncludesAVoterWithALaterEpoch) {
  EXPECT_EQ(run_adoption(make_value(2, kForcedBranchVersion)), 1U);
}

}  // namespace
}  // namespace cirrus::simulator
