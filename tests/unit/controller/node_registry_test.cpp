#include "roles/controller/suspension_reconciler.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

using NodeRegistryTest = RegistryFixture;

TEST_F(NodeRegistryTest, DisconnectionCountsAtOnceAndSilenceAfterTheTimeout) {
  add_nodes(3);
  disconnect_node(1);
  silent_nodes.insert(2);
  EXPECT_FALSE(registry.is_alive(1));
  run_for(options.node_silence_timeout - options.tick_interval);
  EXPECT_TRUE(registry.is_alive(2));
  run_for(options.tick_interval);
  EXPECT_FALSE(registry.is_alive(1));
  EXPECT_FALSE(registry.is_alive(2));
  EXPECT_TRUE(registry.is_alive(3));
}

TEST_F(NodeRegistryTest, CommitProxyLacksAViewUntilItsNodeReportsIt) {
  add_nodes(2);
  ClusterView view;
  view.id = {1, 2};
  view.transaction_roles.commit_proxies = {{reports[1].node}, {reports[2].node}};
  reports[1].view_id = view.id;
  reports[2].view_id = {1, 1};
  run_for(100ms);
  EXPECT_EQ(find_proxy_without_view(view, registry), reports[2].node.address);
  reports[2].view_id = view.id;
  run_for(100ms);
  EXPECT_EQ(find_proxy_without_view(view, registry), std::nullopt);
}

TEST_F(NodeRegistryTest, OwnPauseIsNotSilence) {
  add_node();
  registry.advance_clock(60s);
  EXPECT_TRUE(registry.is_alive(1));
}

TEST_F(NodeRegistryTest, PreviousProcessCannotAffectTheNewSession) {
  add_node();
  NodeReport restarted = reports[1];
  restarted.boot_id = 2;
  registry.open_session(restarted);
  disconnect_node(1);
  registry.record_heartbeat(reports[1]);
  EXPECT_TRUE(registry.is_alive(1));
  EXPECT_EQ(get_record(1).report.boot_id, 2);
}

TEST_F(NodeRegistryTest, NewNodeAtTheSameAddressSupersedesADeadOne) {
  add_nodes(3);
  disconnect_node(1);
  disconnect_node(2);
  reports[3].node.address = reports[1].node.address;
  run_for(100ms);
  registry.remove_expired_nodes();
  EXPECT_EQ(registry.find_node(1), nullptr);
  EXPECT_NE(registry.find_node(2), nullptr);
}

TEST_F(NodeRegistryTest, OnlyAHigherMoveCountChangesTheAddressOfANode) {
  const NodeReport original = reports[add_node()];
  NodeReport first_copy = original;
  first_copy.node.address.port = 100;
  first_copy.move_count = 1;
  NodeReport second_copy = first_copy;
  second_copy.node.address.port = 200;
  registry.open_session(second_copy);
  EXPECT_TRUE(registry.check_address(first_copy).has_error(ErrorCode::unavailable));

  const std::vector<NodeMove> moves{{1, first_copy.node.address, 1}};
  registry.learn_moves(moves);
  EXPECT_EQ(registry.list_moves(), moves);
  EXPECT_FALSE(registry.is_alive(1));
  EXPECT_TRUE(registry.check_address(first_copy).is_ok());
  EXPECT_TRUE(registry.check_address(original).has_error(ErrorCode::duplicate_node));
  EXPECT_TRUE(registry.check_address(second_copy).has_error(ErrorCode::duplicate_node));
  second_copy.move_count = 2;
  EXPECT_TRUE(registry.check_address(second_copy).is_ok());
}

TEST_F(NodeRegistryTest, EngineCallsAreComparedWithThoseOfTeammates) {
  add_nodes(4, kStorage);
  const auto find_suspects = [&](const std::vector<Duration>& stalls) {
    for (auto& [id, report] : reports) {
      report.storage = {.team = id == 4 ? kFirstTeamId + 1 : kFirstTeamId};
      report.engine_call_stall = stalls[id - 1];
    }
    run_for(60s);
    std::vector<NodeId> suspects;
    for (const auto& [id, report] : reports) {
      if (registry.is_suspect(get_record(id))) suspects.push_back(id);
    }
    return suspects;
  };
  EXPECT_EQ(find_suspects({2s, 900ms, 0ms, 90ms}), std::vector<NodeId>());
  EXPECT_EQ(find_suspects({500ms, 100ms, 1ms, 500ms}), (std::vector<NodeId>{1, 4}));
  EXPECT_EQ(find_suspects({1min, 1min, 1ms, 1ms}), (std::vector<NodeId>{1, 2}));
}

TEST_F(NodeRegistryTest, OnlyASustainedStallMakesADiskSlow) {
  add_node();
  for (int stall_index = 0; stall_index < 5; ++stall_index) {
    reports[1].disk_stall = 500ms;
    run_for(1s);
    EXPECT_FALSE(get_record(1).disk_speed.is_slow());
    reports[1].disk_stall = 1ms;
    run_for(1s);
  }
  reports[1].disk_stall = 100ms;
  run_for(3s);
  EXPECT_TRUE(get_record(1).disk_speed.is_slow());
  reports[1].disk_stall = 1ms;
  run_for(1s);
  EXPECT_TRUE(get_record(1).disk_speed.is_slow());
  run_for(2s);
  EXPECT_FALSE(get_record(1).disk_speed.is_slow());
}

TEST_F(NodeRegistryTest, LowSpaceHasHysteresis) {
  add_node();
  const auto report_space = [&](uint64_t available_mebibytes) {
    reports[1].disk_space.available_bytes = available_mebibytes * kMebibyte;
    run_for(options.tick_interval);
    return get_record(1).is_space_low;
  };
  EXPECT_FALSE(report_space(2500));
  EXPECT_TRUE(report_space(2000));
  EXPECT_TRUE(report_space(2500));
  EXPECT_FALSE(report_space(3500));
}

TEST_F(NodeRegistryTest, RepeatedFaultDoublesThePenaltyDuration) {
  add_node();
  registry.record_fault(1);
  run_for(options.fault_penalty_duration);
  EXPECT_EQ(registry.get_penalty(get_record(1)), 0);
  registry.record_fault(1);
  run_for(options.fault_penalty_duration);
  EXPECT_EQ(registry.get_penalty(get_record(1)), 2);
  run_for(options.fault_penalty_duration);
  EXPECT_EQ(registry.get_penalty(get_record(1)), 0);
}

}  // namespace
}  // namespace cirrus::controller
