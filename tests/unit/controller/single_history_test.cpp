#include <gtest/gtest-spi.h>

#include "cluster/register/controller_discovery.h"
#include "cluster/register/register_client.h"
#include "cluster/register/register_quorum.h"
#include "protocol/history_fork.h"
#include "protocol/link_messages.h"
#include "protocol/view_messages.h"
#include "roles/coordinator/coordinator.h"
#include "simulator/cluster/message_tap.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

std::vector<Address> list_addresses(const ProcessList& nodes) {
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

  void restore_snapshots() {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_paused()) node->crash();
    }
    for (Process* node : cluster->get_nodes()) {
      if (!snapshots.contains(node->get_name())) continue;
      node->restore_disk(snapshots.at(node->get_name()));
      node->restart();
    }
    get_world().run_for(10s);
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

TEST_F(SingleHistory, ForcedChangeGoesThroughARunningMajority) {
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
}

TEST_F(SingleHistory, SupersededMajorityDoesNotContradictTheForcedCoordinators) {
  ControllerDiscovery discovery(cluster->get_transport(), cluster->get_cluster_file());
  const ProcessList majority = {coordinators[1], coordinators[2]};
  for (Process* node : majority) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  ProcessList other_nodes = cluster->get_nodes();
  for (Process* node : majority) std::erase(other_nodes, node);
  get_network().block_connections(majority, other_nodes);
  get_network().block_connections(other_nodes, majority);
  for (Process* node : majority) node->restart();
  get_world().run_for(5s);
  const auto is_contradicted = [&](const ProcessList& nodes) {
    return cluster->run(discovery.is_contradicted_by_majority(list_addresses(nodes)));
  };
  EXPECT_FALSE(is_contradicted(get_nodes_at(2)));
  EXPECT_TRUE(is_contradicted(get_nodes_at(1)));
}

TEST_F(SingleHistory, ReplacedMinorityDoesNotContradictTheCurrentCoordinators) {
  ControllerDiscovery discovery(cluster->get_transport(), cluster->get_cluster_file());
  for (int count = 0; count < 2; ++count) cluster->add_machine({kStatelessOnly});
  get_world().run_for(20s);
  const ProcessList minority = {coordinators[0], coordinators[1]};
  ProcessList other_nodes = cluster->get_nodes();
  for (Process* node : minority) std::erase(other_nodes, node);
  get_network().partition(minority, other_nodes);
  get_world().run_for(60s);
  auto call = cluster->get_transport().call({coordinators[2]->get_address(), kCoordinatorService},
                                            GetElectionRequest{});
  const auto state = cluster->run(make_task<Result<ElectionState>>(std::move(call)));
  const std::vector<Address> addresses = get_addresses(state->membership.value().coordinators);
  ASSERT_EQ(std::ranges::count(addresses, coordinators[0]->get_address()), 0);
  EXPECT_FALSE(cluster->run(discovery.is_contradicted_by_majority(addresses)));
}

// The cluster files are outside the snapshots.
TEST_F(SingleHistory, RestoredNodesFindTheCoordinatorsOfTheirSnapshots) {
  take_snapshots(cluster->get_nodes());
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  restore_snapshots();
  expect_coordinators(coordinators);
}

// The old majority still confirms its membership to the node that syncs its first value.
TEST_F(SingleHistory, NewCoordinatorWaitsForTheSyncOfItsFirstValue) {
  for (Process* node : coordinators) node->crash();
  for (const size_t index : {1, 2}) coordinators[index]->restart();
  ProcessList other_nodes = cluster->get_nodes();
  std::erase_if(other_nodes,
                [&](Process* node) { return std::ranges::count(coordinators, node) > 0; });
  other_nodes.push_back(&cluster->get_client());
  ProcessList new_coordinators = get_nodes_at(2);
  new_coordinators.back() = cluster->add_machine({kStorageOnly}).nodes.front();
  get_world().run_for(3s);
  get_world().get_network().partition(coordinators, other_nodes);
  new_coordinators.back()->stall_disk(30s);
  ASSERT_TRUE(force_change(new_coordinators).is_ok());
  get_world().run_for(30s);
  get_world().get_network().heal();
  check_acknowledged_commits();
}

TEST_F(SingleHistory, UnnamedNodesFindTheForcedCoordinators) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
}

TEST_F(SingleHistory, SupersededMajorityFollowsTheForcedCoordinatorsWhenItReturns) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  for (Process* node : coordinators) node->restart();
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
  EXPECT_EQ(exit_message, "");
}

TEST_F(SingleHistory, ForcedChangeReplacesTheDamagedFileOfItsOnlyNode) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(coordinators[0]->corrupt_disk(kCoordinatorFileName).has_value());
  coordinators[0]->restart();
  get_world().run_for(1s);
  ASSERT_TRUE(force_change({coordinators[0]}).is_ok());
  check_acknowledged_commits();
}

TEST_F(SingleHistory, CreationIsRefusedByNodesThatAreNoCoordinators) {
  const Status status = cluster->run(
      create_cluster(cluster->get_transport(), list_addresses(get_nodes_at(2)), {}, {}));
  EXPECT_TRUE(status.has_error(ErrorCode::cluster_already_exists));
}

TEST_F(SingleHistory, NodeOfAnAbandonedHistoryIsRefused) {
  take_snapshots(cluster->get_nodes());
  Process& late_node = *cluster->add_machine({kStatelessOnly}).nodes[0];
  cause_recoveries(20);
  restore_snapshots();
  late_node.restart();
  get_world().run_for(5s);
  cause_recoveries(1);
  EXPECT_TRUE(fetch_status().is_available);
  EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
}

// `late_nodes` have no snapshots, and are a minority of the abandoned history's coordinators.
class AbandonedBranch : public SingleHistory {
 protected:
  void add_late_coordinators(size_t node_count, int recoveries) {
    take_snapshots(cluster->get_nodes());
    while (late_nodes.size() < node_count) {
      late_nodes.push_back(cluster->add_machine({kStatelessOnly}).nodes[0]);
    }
    cause_recoveries(recoveries);
    for (const Process* node : late_nodes) ASSERT_TRUE(has_role(*node, RoleKind::coordinator));
  }

  void check_restarts_beside_late_nodes() {
    restore_snapshots();
    run_transactions(1s);
    for (int index = 0; index < 5; ++index) {
      for (Process* node : cluster->get_nodes()) node->restart();
      ASSERT_LT(run_transactions(1s), 10s);
      check_acknowledged_commits();
    }
  }

  GenerationId get_generation() { return cluster->inspect().view->get_generation().id; }

  ProcessList late_nodes;
};

TEST_F(AbandonedBranch, OneCoordinatorDoesNotReplaceTheRegisterInARestart) {
  add_late_coordinators(1, 20);
  check_restarts_beside_late_nodes();
}

TEST_F(AbandonedBranch, TwoCoordinatorsDoNotReplaceTheRegisterInARestart) {
  add_late_coordinators(2, 20);
  check_restarts_beside_late_nodes();
}

TEST_F(AbandonedBranch, ResumedNodeWithAnEqualGenerationIdExits) {
  add_late_coordinators(1, 20);
  const GenerationId abandoned_generation = get_generation();
  late_nodes[0]->pause();
  restore_snapshots();
  for (uint32_t index = 0; get_generation() < abandoned_generation; ++index) {
    ASSERT_TRUE(configure({.resolver_count = 2 - index % 2}).is_ok());
    get_world().run_for(5s);
  }
  ASSERT_EQ(get_generation(), abandoned_generation);
  late_nodes[0]->resume();
  get_world().run_for(10s);
  EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

TEST_F(AbandonedBranch, NodeWithoutAControllerIgnoresARelayedView) {
  add_late_coordinators(1, 20);
  const NodeInfo late_node = cluster->inspect().reports.at(get_node_id(*late_nodes[0])).node;
  late_nodes[0]->pause();
  restore_snapshots();
  const GenerationId restored_generation = get_generation();
  const ProcessList restored_nodes = get_other_nodes(late_nodes);
  for (Process* node : restored_nodes) {
    get_network().partition({node}, get_other_nodes({node, late_nodes[0]}));
  }
  // A controller or the coordinators would make the late node exit before it relays a view.
  get_network().partition(late_nodes, coordinators);
  get_world().run_for(5s);
  const auto offer_count = std::make_shared<int>();
  subscribe<RelayRequest>(TapPoint::reply_received, [=](const TappedCall<RelayRequest>& call) {
    const Result<RelayReply> reply = call.decode_reply();
    if (reply.is_ok() && reply->view && reply->view->get_generation().id > restored_generation) {
      ++*offer_count;
    }
  });
  late_nodes[0]->resume();
  // A node looks for a relay only among its existing connections.
  for (const Process* node : restored_nodes) {
    auto call = cluster->get_transport().call({node->get_address(), kLinkService},
                                              PingPeersRequest{{late_node}, 1s});
    ASSERT_TRUE(cluster->run(make_task<Result<PingPeersReply>>(std::move(call))).is_ok());
  }
  get_world().run_for(20s);
  ASSERT_GT(*offer_count, 0) << "no node has been offered the abandoned view";
  for (const Process* node : restored_nodes) {
    auto call =
        cluster->get_transport().call({node->get_address(), kNodeService}, DescribeNodeRequest{});
    const auto reply = cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
    ASSERT_TRUE(reply.is_ok());
    ASSERT_EQ(reply->report.newest_generation, restored_generation) << node->get_name();
  }
  get_network().heal();
  EXPECT_LT(run_transactions(1s), 10s);
}

// `late_node` has no snapshot, and knows an epoch that the restored cluster lacks.
class AbandonedEpoch : public SingleHistory {
 protected:
  void SetUp() override {
    SingleHistory::SetUp();
    take_snapshots(cluster->get_nodes());
    late_node = cluster->add_machine({kStatelessOnly}).nodes[0];
    get_world().run_for(5s);
    coordinators[1]->crash();
    coordinators[2]->crash();
  }

  void restore_after_forced_change(ProcessList new_coordinators) {
    new_coordinators.push_back(late_node);
    ASSERT_TRUE(force_change(new_coordinators).is_ok());
    coordinators[1]->restart();
    coordinators[2]->restart();
    restore_after_coordinator_growth();
  }

  void restore_after_coordinator_growth() {
    get_world().run_for(20s);
    Task<RegisterSurvey> survey =
        survey_register(cluster->get_transport(), {late_node->get_address()}, SurveyExtent::all);
    abandoned_state = cluster->run(std::move(survey)).newest_state;
    for (const Process* node : get_other_nodes({late_node})) cluster->update_cluster_file(*node);
    restore_snapshots();
    run_transactions(1s);
  }

  void check_commits_after_restarts() {
    for (int index = 0; index < 5; ++index) {
      for (Process* node : get_other_nodes({late_node})) node->restart();
      ASSERT_LT(run_transactions(1s), 5s);
    }
    check_acknowledged_commits();
  }

  bool is_abandoned_coordinator(const Process* node) const {
    return std::ranges::count(abandoned_state.value->membership.coordinators, node->get_address(),
                              &NodeInfo::address) > 0;
  }

  // One restored coordinator starts 10 s late, so the others cannot catch up before the claim.
  void claim_abandoned_epoch_during_restart(const ProcessList& restarted_nodes) {
    const auto delayed_node = std::ranges::find_if_not(
        coordinators, [this](const Process* node) { return is_abandoned_coordinator(node); });
    ASSERT_NE(delayed_node, coordinators.end());
    (*delayed_node)->crash();
    for (Process* node : restarted_nodes) {
      if (node != *delayed_node) node->restart();
    }
    get_world().run_for(10s);
    RegisterClient client(cluster->get_transport(), {}, abandoned_state);
    EXPECT_FALSE(cluster->run(client.claim()).is_ok());
    (*delayed_node)->restart();
    ASSERT_LT(run_transactions(1s), 15s);
    get_world().run_for(30s);
    EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
    check_commits_after_restarts();
  }

  Process* late_node = nullptr;
  RegisterState abandoned_state;
};

TEST_F(AbandonedEpoch, NodeExitsAndTheRegisterStays) {
  restore_after_forced_change({coordinators[0]});
  late_node->restart();
  get_world().run_for(30s);
  check_commits_after_restarts();
  EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
}

TEST_F(AbandonedEpoch, ClaimantWithItsValueGetsTheRestoredOne) {
  restore_after_forced_change({coordinators[0]});
  RegisterClient client(cluster->get_transport(), list_addresses(coordinators), abandoned_state);
  ASSERT_TRUE(cluster->run(client.claim()).is_ok());
  EXPECT_EQ(client.get_value().membership.get_epoch(), 0U);
  check_commits_after_restarts();
}

TEST_F(AbandonedEpoch, RestoredCoordinatorsGiveItNoMajority) {
  restore_after_forced_change({coordinators[0]});
  const VoteRequest claim{.voter_sets = abandoned_state.value->get_voter_sets(),
                          .ballot = {abandoned_state.promise.number + 1, 1}};
  EXPECT_FALSE(cluster->run(run_vote(cluster->get_transport(), claim, abandoned_state)).is_ok());
  check_commits_after_restarts();
}

TEST_F(AbandonedEpoch, RestartedCoordinatorsDoNotAdoptIt) {
  restore_after_forced_change({coordinators[0]});
  claim_abandoned_epoch_during_restart(cluster->get_nodes());
}

// No majority of the restored set answers, but every member of the abandoned set does.
TEST_F(AbandonedEpoch, LoneRestoredCoordinatorDoesNotAdoptIt) {
  ASSERT_TRUE(force_change({coordinators[0], late_node}).is_ok());
  restore_after_coordinator_growth();
  for (Process* node : coordinators) node->crash();
  for (Process* node : get_other_nodes({coordinators[1], coordinators[2]})) node->restart();
  get_world().run_for(10s);
  RegisterClient client(cluster->get_transport(), {}, abandoned_state);
  EXPECT_FALSE(cluster->run(client.claim()).is_ok());
  const RegisterSurvey survey = cluster->run(survey_register(
      cluster->get_transport(), {coordinators[0]->get_address()}, SurveyExtent::all));
  ASSERT_EQ(survey.replies.size(), 1U);
  EXPECT_EQ(survey.replies[0].state.value->membership.get_epoch(), 0U);

  for (Process* node : {coordinators[1], coordinators[2]}) node->restart();
  ASSERT_LT(run_transactions(1s), 30s);
  check_acknowledged_commits();
}

// The disk of `coordinators[0]` precedes the fork, so only a peer contradicts the abandoned epoch.
TEST_F(AbandonedEpoch, CoordinatorThatIsRestoredLastDoesNotAdoptIt) {
  ASSERT_TRUE(force_change({coordinators[0], late_node}).is_ok());
  coordinators[1]->restart();
  coordinators[2]->restart();
  get_world().run_for(20s);
  static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
  ASSERT_TRUE(cluster
                  ->run(force_coordinators(
                      cluster->get_transport(), cluster->get_cluster_file().coordinators,
                      list_addresses({coordinators[0], coordinators[1], late_node})))
                  .is_ok());
  restore_after_coordinator_growth();
  ASSERT_TRUE(is_abandoned_coordinator(coordinators[0]));
  ASSERT_TRUE(is_abandoned_coordinator(coordinators[1]));
  for (Process* node : cluster->get_nodes()) node->crash();
  coordinators[0]->restore_disk(snapshots.at(coordinators[0]->get_name()));
  for (Process* node : get_other_nodes({coordinators[2]})) node->restart();
  get_world().run_for(10s);
  RegisterClient client(cluster->get_transport(), {}, abandoned_state);
  EXPECT_FALSE(cluster->run(client.claim()).is_ok());
  const RegisterSurvey survey = cluster->run(survey_register(
      cluster->get_transport(), {coordinators[0]->get_address()}, SurveyExtent::all));
  ASSERT_EQ(survey.replies.size(), 1U);
  EXPECT_EQ(survey.replies[0].state.value->membership.get_epoch(), 0U);

  coordinators[2]->restart();
  ASSERT_LT(run_transactions(1s), 30s);
  check_acknowledged_commits();
}

// `late_node` and `coordinators[0]` are a majority that has caught up, but in different histories.
TEST_F(AbandonedEpoch, RestartedCoordinatorKeepsItsValueBesideACaughtUpPeer) {
  restore_after_forced_change({coordinators[0]});
  claim_abandoned_epoch_during_restart(get_other_nodes({coordinators[0]}));
}

TEST_F(AbandonedEpoch, CoordinatorOnAForkedDiskAdoptsTheEpochOfAMajority) {
  restore_after_forced_change({coordinators[0]});
  const DiskImage forked_disk = coordinators[0]->snapshot_disk();
  restore_snapshots();
  coordinators[1]->crash();
  coordinators[2]->crash();
  ProcessList new_coordinators = {coordinators[0]};
  for (const size_t index : {0, 1, 2}) {
    const ProcessList& nodes = cluster->get_machines()[index].nodes;
    if (std::ranges::count(nodes, coordinators[0]) > 0) continue;
    new_coordinators.push_back(nodes[std::ranges::count(coordinators, nodes[0]) > 0 ? 3 : 0]);
  }
  ASSERT_TRUE(force_change(new_coordinators).is_ok());
  ASSERT_LT(run_transactions(1s), 15s);

  coordinators[0]->crash();
  coordinators[0]->restore_disk(forked_disk);
  // The controller would send the current value, so only the two peers reach the node.
  for (Process* node : get_other_nodes(new_coordinators)) node->crash();
  for (Process* node : new_coordinators) node->restart();
  get_world().run_for(10s);
  const auto survey_node = [&] {
    return cluster->run(survey_register(cluster->get_transport(), {coordinators[0]->get_address()},
                                        SurveyExtent::all));
  };
  // While the other coordinators of the forked disk are down, its history may be the current one.
  EXPECT_EQ(survey_node().newest_state.value->membership.get_epoch(), 0U);

  coordinators[1]->restart();
  coordinators[2]->restart();
  get_world().run_for(10s);
  const RegisterSurvey survey = survey_node();
  ASSERT_EQ(survey.replies.size(), 1U);
  EXPECT_TRUE(survey.replies[0].is_caught_up);
  EXPECT_EQ(survey.newest_state.value->membership.get_epoch(), 1U);
}

// The abandoned set elects `late_node` beside the controller of the restored set.
TEST_F(AbandonedEpoch, NodeThatRunsItsOwnControllerExits) {
  restore_after_forced_change({coordinators[0]});
  // Each skips 1,000,000 generation ids, so that only the epoch of `late_node` is higher.
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(force_change(coordinators).is_ok());
  cause_recoveries(1);
  late_node->restart();
  get_world().run_for(30s);
  for (int index = 0; index < 10; ++index) {
    exit_message.clear();
    for (Process* node : cluster->get_nodes()) node->restart();
    for (Process* node : coordinators) node->stall_disk(1s);
    get_world().run_for(40s);
    ASSERT_NE(exit_message.find("has abandoned"), std::string::npos);
  }
  check_commits_after_restarts();
}

TEST_F(AbandonedEpoch, ReturningNodeDoesNotDelayARestart) {
  restore_after_forced_change({coordinators[0]});
  for (int index = 0; index < 30; ++index) {
    for (Process* node : cluster->get_nodes()) node->restart();
    EXPECT_LT(run_transactions(1s), 10s) << "restart " << index;
  }
  check_acknowledged_commits();
}

TEST_F(AbandonedEpoch, ForcedChangeRefusesAContradictedEpoch) {
  restore_after_forced_change({coordinators[0]});
  for (Process* node : cluster->get_nodes()) node->restart();
  // Coordinators that have caught up would make `late_node` exit.
  coordinators[1]->crash();
  // Running log nodes would deny the abandoned generation, which decides between the histories.
  for (const size_t index : {0, 1, 2}) cluster->get_machines()[index].nodes[1]->crash();
  get_world().run_for(3s);
  EXPECT_TRUE(force_change({coordinators[0], late_node}).has_error(ErrorCode::history_diverged));

  late_node->crash();
  coordinators[1]->restart();
  get_world().run_for(3s);
  ASSERT_TRUE(force_change(coordinators).is_ok());
  check_commits_after_restarts();
}

TEST_F(AbandonedEpoch, NodeWithALowerGenerationExitsToo) {
  restore_after_forced_change({coordinators[0]});
  // Each skips 1,000,000 ballots, and begins no epoch.
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(force_change(coordinators).is_ok());
  cause_recoveries(1);
  late_node->restart();
  get_world().run_for(30s);
  EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
  check_commits_after_restarts();
}

TEST_F(AbandonedEpoch, SoleCoordinatorDoesNotSupersedeTheRestoredOnes) {
  // This snapshot precedes the growth of the set.
  call_on_event("recovery_completed", "", [this](Process&) {
    snapshots.insert_or_assign("late", late_node->snapshot_disk());
  });
  restore_after_forced_change({});
  late_node->restore_disk(snapshots.at("late"));
  late_node->restart();
  get_world().run_for(30s);
  check_commits_after_restarts();
}

// The paused `abandoned_nodes` have no snapshots. They have the logs, the storage and a majority of
// the coordinators of a later epoch.
class AbandonedMajority : public SingleHistory {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {NodeCapabilities()}), .coordinator_count = 3});
    coordinators = cluster->get_nodes();
    get_world().run_for(10s);
    take_snapshots(coordinators);
  }

  void restore_after_forced_change(bool is_first_node_drained, int added_machine_count = 3) {
    coordinators[1]->crash();
    coordinators[2]->crash();
    ASSERT_TRUE(force_change({coordinators[0]}).is_ok());
    for (int index = 0; index < added_machine_count; ++index) {
      abandoned_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
    }
    get_world().run_for(30s);
    if (is_first_node_drained) {
      ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(*coordinators[0])}}).is_ok());
      get_world().run_for(30s);
    }
    ASSERT_EQ(has_role(*coordinators[0], RoleKind::coordinator), !is_first_node_drained);
    for (Process* node : abandoned_nodes) node->pause();
    restore_snapshots();
    get_world().run_for(30s);
    restored_branch = describe_node(*coordinators[0]).report.branch_version;
    ASSERT_TRUE(fetch_status_at(coordinators).is_available);
  }

  DescribeNodeReply describe_node(const Process& node) {
    auto call =
        cluster->get_transport().call({node.get_address(), kNodeService}, DescribeNodeRequest{});
    return *cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
  }

  ClusterStatus fetch_status_at(const ProcessList& nodes) {
    ClusterFile file = cluster->get_cluster_file();
    file.coordinators = list_addresses(nodes);
    return cluster->run(fetch_cluster_status(cluster->get_transport(), file));
  }

  Process* find_controller(const ProcessList& nodes) {
    const Address address = fetch_status_at(nodes).controller.value().address;
    const auto node = std::ranges::find(nodes, address, &Process::get_address);
    return node == nodes.end() ? nullptr : *node;
  }

  void expect_remedy_at(const ProcessList& nodes) {
    const std::string problems = fmt::to_string(fmt::join(fetch_status_at(nodes).problems, "; "));
    EXPECT_NE(problems.find("stop the nodes of the history to abandon"), std::string::npos)
        << problems;
  }

  void expect_restored_history() {
    for (const Process* node : coordinators) {
      const NodeReport report = describe_node(*node).report;
      EXPECT_EQ(report.branch_version, restored_branch) << node->get_name();
      EXPECT_EQ(report.epoch, 0U) << node->get_name();
      EXPECT_EQ(report.quarantined_directory_count, 0U) << node->get_name();
    }
  }

  void expect_restored_history_after_remedy() {
    for (Process* node : abandoned_nodes) node->crash();
    for (Process* node : coordinators) node->restart();
    get_world().run_for(40s);
    const ClusterStatus status = fetch_status_at(coordinators);
    ASSERT_TRUE(status.is_fully_replicated);
    EXPECT_FALSE(lacks_branch(status.view->state.history, *restored_branch));
  }

  void resume_abandoned_nodes() {
    for (Process* node : abandoned_nodes) node->resume();
    get_world().run_for(60s);
  }

  ProcessList abandoned_nodes;
  std::optional<Version> restored_branch;
};

TEST_F(AbandonedMajority, StopsWhenOneOfItsCoordinatorsWasRestored) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(false));
  resume_abandoned_nodes();
  expect_restored_history();
  EXPECT_TRUE(fetch_status_at(coordinators).is_fully_replicated);
  EXPECT_FALSE(fetch_status_at(abandoned_nodes).is_available);
  expect_remedy_at(abandoned_nodes);
}

TEST_F(AbandonedMajority, BothHistoriesWaitWithoutACommonCoordinator) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(true));
  resume_abandoned_nodes();
  expect_restored_history();
  for (const ProcessList& nodes : {coordinators, abandoned_nodes}) {
    EXPECT_FALSE(fetch_status_at(nodes).is_available);
    expect_remedy_at(nodes);
  }
  for (Process* node : abandoned_nodes) node->crash();
  get_world().run_for(10s);
  EXPECT_TRUE(fetch_status_at(coordinators).is_fully_replicated);
  expect_restored_history();
}

// Both histories wait. `controller` is that of the abandoned one.
class ForkWait : public AbandonedMajority {
 protected:
  void SetUp() override {
    AbandonedMajority::SetUp();
    ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(true, /*added_machine_count=*/5));
    resume_abandoned_nodes();
    for (const ProcessList& nodes : {coordinators, abandoned_nodes}) expect_remedy_at(nodes);
    controller = find_controller(abandoned_nodes);
    ASSERT_NE(controller, nullptr);
    recovery_count = 0;
  }

  void expect_both_histories_to_wait() {
    get_world().run_for(30s);
    EXPECT_EQ(recovery_count, 0);
    for (const ProcessList& nodes : {coordinators, abandoned_nodes}) expect_remedy_at(nodes);
  }

  void restart_both_controllers() {
    for (Process* node : {find_controller(coordinators), find_controller(abandoned_nodes)}) {
      node->restart();
    }
    expect_both_histories_to_wait();
  }

  Process* controller = nullptr;
};

TEST_F(ForkWait, ContinuesAfterUnansweredPings) {
  ProcessList peers = abandoned_nodes;
  std::erase(peers, controller);
  get_network().block_connections({controller}, {peers[0], peers[1]});
  get_world().run_for(650ms);
  get_network().heal();
  get_world().run_for(15s);
  EXPECT_EQ(recovery_count, 0);
  expect_remedy_at(abandoned_nodes);
}

TEST_F(ForkWait, ContinuesAfterAChangeOfController) {
  controller->restart();
  expect_both_histories_to_wait();
}

TEST_F(ForkWait, ContinuesWhileEitherControllerIsPaused) {
  for (const ProcessList& nodes : {coordinators, abandoned_nodes}) {
    Process* paused_node = find_controller(nodes);
    paused_node->pause();
    expect_both_histories_to_wait();
    paused_node->resume();
    expect_both_histories_to_wait();
  }
}

TEST_F(ForkWait, ContinuesAfterARestartOfAllNodes) {
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_both_histories_to_wait();
}

TEST_F(ForkWait, SuccessorResumesOnceTheLastAbandonedCoordinatorIsStopped) {
  restart_both_controllers();
  ASSERT_TRUE(has_role(*controller, RoleKind::coordinator));
  for (Process* node : abandoned_nodes) {
    if (node != controller) node->crash();
  }
  get_world().run_for(30s);
  EXPECT_EQ(recovery_count, 0);
  const RecoveryStatus recovery = fetch_status_at(coordinators).controller.value().recovery;
  EXPECT_NE(recovery.waiting_for.find(controller->get_address().to_string()), std::string::npos);

  controller->crash();
  get_world().run_for(10s);
  EXPECT_TRUE(fetch_status_at(coordinators).is_fully_replicated);
  expect_restored_history();
}

TEST_F(ForkWait, SuccessorResumesOnceTheRestoredNodesAreStopped) {
  restart_both_controllers();
  for (Process* node : coordinators) node->pause();
  get_world().run_for(10s);
  EXPECT_TRUE(fetch_status_at(abandoned_nodes).is_available);
}

TEST_F(ForkWait, EndedConflictDelaysNoLaterRecovery) {
  for (Process* node : coordinators) node->crash();
  get_world().run_for(20s);
  find_controller(abandoned_nodes)->restart();
  recovery_count = 0;
  get_world().run_for(2s);
  EXPECT_GT(recovery_count, 0);
}

// The controller of the restarted history has no view by which the other could verify the conflict.
TEST_F(ForkWait, RestartedHistoryPublishesNothingAndStopsTheOtherAgain) {
  for (Process* node : abandoned_nodes) node->crash();
  get_world().run_for(20s);
  ASSERT_TRUE(fetch_status_at(coordinators).is_available);
  recovery_count = 0;
  for (Process* node : abandoned_nodes) node->restart();
  expect_both_histories_to_wait();
}

TEST_F(AbandonedMajority, SuccessorWaitsWhileTheRestoredHistoryServes) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(false, /*added_machine_count=*/5));
  resume_abandoned_nodes();
  Process* controller = find_controller(abandoned_nodes);
  ASSERT_NE(controller, nullptr);
  recovery_count = 0;
  controller->pause();
  get_world().run_for(3s);
  controller->resume();
  get_world().run_for(30s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_TRUE(fetch_status_at(coordinators).is_available);
  expect_remedy_at(abandoned_nodes);
  expect_restored_history();
}

// The restored history serves, and the later one waits. `coordinators[0]` is a coordinator of both.
class ClientOfWaitingHistory : public AbandonedMajority {
 protected:
  void SetUp() override {
    AbandonedMajority::SetUp();
    ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(false, /*added_machine_count=*/5));
    resume_abandoned_nodes();
    cluster_file = cluster->get_cluster_file();
    cluster_file.coordinators =
        fetch_status_at(abandoned_nodes).view.value().state.get_coordinator_addresses();
  }

  Database& open_database() {
    DatabaseOptions options;
    options.on_cluster_file_change = [this](const ClusterFile&) { ++file_change_count; };
    Process& client = cluster->get_client();
    return client.emplace<Database>(client.get_runtime(), cluster_file, std::move(options));
  }

  bool try_commit(Database& database) {
    const auto write_key = [](Transaction& transaction) -> Task<Status> {
      transaction.set("key", "value");
      co_return Status();
    };
    const std::optional<Status> status = get_world().try_run(
        cluster->get_client(), run_transaction(database, database.get_default_tenant(), write_key),
        20s);
    return status.has_value() && status->is_ok();
  }

  // The successor publishes no view.
  void restart_waiting_controller() {
    find_controller(abandoned_nodes)->restart();
    get_world().run_for(10s);
  }

  void expect_wait_until_remedy(Database& database) {
    EXPECT_FALSE(try_commit(database));
    EXPECT_EQ(file_change_count, 0);
    for (Process* node : coordinators) node->crash();
    EXPECT_TRUE(try_commit(database));
  }

  ClusterFile cluster_file;
  int file_change_count = 0;
};

TEST_F(ClientOfWaitingHistory, ClientWithThreeOfFiveAddressesIgnoresTheRestoredCoordinator) {
  ASSERT_EQ(cluster_file.coordinators.size(), 5);
  std::erase(cluster_file.coordinators, coordinators[0]->get_address());
  cluster_file.coordinators.resize(2);
  cluster_file.coordinators.push_back(coordinators[0]->get_address());
  restart_waiting_controller();
  EXPECT_FALSE(try_commit(open_database()));
}

TEST_F(ClientOfWaitingHistory, RunningClientIgnoresTheRestoredCoordinator) {
  Database& database = open_database();
  ASSERT_TRUE(cluster->run(database.wait_until_connected()).is_ok());
  restart_waiting_controller();
  expect_wait_until_remedy(database);
}

TEST_F(ClientOfWaitingHistory, NewClientIgnoresTheRestoredCoordinator) {
  restart_waiting_controller();
  expect_wait_until_remedy(open_database());
}

TEST_F(ClientOfWaitingHistory, NewClientFindsTheRestoredHistoryOnceTheLaterOneIsStopped) {
  restart_waiting_controller();
  Database& database = open_database();
  EXPECT_FALSE(try_commit(database));
  for (Process* node : abandoned_nodes) node->pause();
  EXPECT_TRUE(try_commit(database));
  EXPECT_TRUE(try_commit(open_database()));
}

using ClientOfWaitingHistoryKnownIssue = ClientOfWaitingHistory;

// The client cannot distinguish this outage from the remedy that abandons the later history.
TEST_F(ClientOfWaitingHistoryKnownIssue, NewClientUsesTheRestoredHistoryDuringAMajorityOutage) {
  for (Process* node : abandoned_nodes) node->crash();
  const bool has_committed = try_commit(open_database());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_committed), "has_committed");
}

TEST_F(AbandonedMajority, ContinuesOnceTheRestoredNodesAreStopped) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(true));
  resume_abandoned_nodes();
  ASSERT_FALSE(fetch_status_at(abandoned_nodes).is_available);
  for (Process* node : coordinators) node->crash();
  get_world().run_for(10s);
  EXPECT_TRUE(fetch_status_at(abandoned_nodes).is_available);
}

TEST_F(AbandonedMajority, RestartedNodesKeepTheRestoredHistory) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(false));
  for (Process* node : coordinators) node->crash();
  resume_abandoned_nodes();
  for (Process* node : coordinators) {
    node->restart();
    get_world().run_for(15s);
  }
  expect_restored_history_after_remedy();
}

// `coordinators[0]` is a coordinator of both histories, which have the same epoch.
TEST_F(AbandonedMajority, CommonCoordinatorThatRestartsFirstKeepsTheRestoredHistory) {
  for (int index = 0; index < 4; ++index) {
    abandoned_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
  }
  get_world().run_for(10s);
  const std::vector<NodeId> ids = {get_node_id(*coordinators[1]), get_node_id(*coordinators[2])};
  ASSERT_TRUE(configure({.nodes_to_drain = ids}).is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(*coordinators[0], RoleKind::coordinator));
  restore_snapshots();
  get_world().run_for(30s);
  restored_branch = describe_node(*coordinators[0]).report.branch_version;
  ASSERT_TRUE(fetch_status_at(coordinators).is_available);

  for (Process* node : coordinators) node->crash();
  for (Process* node : abandoned_nodes) node->restart();
  for (Process* node : coordinators) {
    get_world().run_for(3s);
    node->restart();
  }
  get_world().run_for(30s);
  expect_restored_history_after_remedy();
}

TEST_F(AbandonedMajority, RestoredNodeWithItsClusterFileGetsNoView) {
  ASSERT_NO_FATAL_FAILURE(restore_after_forced_change(true));
  resume_abandoned_nodes();
  coordinators[2]->crash();
  cluster->update_cluster_file(*coordinators[2]);
  coordinators[2]->restart();
  get_world().run_for(30s);
  expect_restored_history();
  const ControllerStatus controller = fetch_status_at(abandoned_nodes).controller.value();
  EXPECT_EQ(std::ranges::count(controller.conflicting_nodes, coordinators[2]->get_address()), 1);
  expect_remedy_at(abandoned_nodes);
  expect_restored_history_after_remedy();
}

// The abandoned history has replaced every machine. The restored logs and storage nodes are among
// `workers`, which are not coordinators.
class AbandonedReplacement : public AbandonedMajority {
 protected:
  static constexpr BytesView kRestoredValue = "committed after the restore";

  // NOLINTNEXTLINE(bugprone-parent-virtual-call): the workers need the layout of SingleHistory.
  void SetUp() override { SingleHistory::SetUp(); }

  void commit_after_restore() {
    workers = get_other_nodes(coordinators);
    ConfigureRequest drain;
    for (const Process* node : cluster->get_nodes()) {
      drain.nodes_to_drain.push_back(get_node_id(*node));
    }
    take_snapshots(cluster->get_nodes());
    for (int index = 0; index < 3; ++index) {
      abandoned_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
    }
    get_world().run_for(20s);
    ASSERT_TRUE(configure(drain).is_ok());
    get_world().run_for(90s);
    for (Process* node : abandoned_nodes) node->pause();
    restore_snapshots();
    get_world().run_for(30s);
    cluster->reopen_database();
    restored_branch = describe_node(*coordinators[0]).report.branch_version;
    ASSERT_TRUE(cluster->set_value("key", Bytes(kRestoredValue)).is_ok());
    get_world().run_for(20s);
  }

  void restart_workers_with_abandoned_cluster_file(const ProcessList& restarted_coordinators) {
    for (Process* node : get_other_nodes(abandoned_nodes)) node->crash();
    resume_abandoned_nodes();
    static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
    ASSERT_TRUE(std::ranges::is_permutation(cluster->get_cluster_file().coordinators,
                                            list_addresses(abandoned_nodes)));
    for (Process* node : restarted_coordinators) node->restart();
    for (Process* node : workers) {
      cluster->update_cluster_file(*node);
      node->restart();
    }
    get_world().run_for(120s);
  }

  size_t count_workers_on_restored_branch() {
    return std::ranges::count_if(workers, [&](const Process* node) {
      return describe_node(*node).report.branch_version == restored_branch;
    });
  }

  bool is_value_readable_after_remedy() {
    for (Process* node : cluster->get_nodes()) node->crash();
    for (Process* node : get_other_nodes(abandoned_nodes)) node->restart();
    get_world().run_for(60s);
    const Result<std::optional<Bytes>> value = cluster->get_value("key");
    return value.is_ok() && *value == kRestoredValue;
  }

  ProcessList workers;
};

TEST_F(AbandonedReplacement, OneRunningCoordinatorKeepsTheWorkersInTheRestoredHistory) {
  ASSERT_NO_FATAL_FAILURE(commit_after_restore());
  ASSERT_NO_FATAL_FAILURE(restart_workers_with_abandoned_cluster_file({coordinators[1]}));
  EXPECT_EQ(count_workers_on_restored_branch(), workers.size());
  EXPECT_TRUE(is_value_readable_after_remedy());
}

TEST_F(AbandonedReplacement, WorkersKeepTheRestoredHistoryWhileAllTheirCoordinatorsAreDown) {
  ASSERT_NO_FATAL_FAILURE(commit_after_restore());
  ASSERT_NO_FATAL_FAILURE(restart_workers_with_abandoned_cluster_file({}));
  EXPECT_EQ(count_workers_on_restored_branch(), workers.size());
  for (Process* node : workers) {
    EXPECT_FALSE(has_quarantined_bytes(*node, kRestoredValue)) << node->get_name();
  }
  expect_remedy_at(abandoned_nodes);
  EXPECT_TRUE(is_value_readable_after_remedy());
}

TEST_F(AbandonedReplacement, WorkersJoinOnceMostOfTheirCoordinatorsAreWiped) {
  ASSERT_NO_FATAL_FAILURE(commit_after_restore());
  ASSERT_NO_FATAL_FAILURE(restart_workers_with_abandoned_cluster_file({}));
  for (Process* node : {coordinators[0], coordinators[1]}) {
    EXPECT_EQ(count_workers_on_restored_branch(), workers.size());
    node->wipe_disk();
    cluster->update_cluster_file(*node);
    node->restart();
    get_world().run_for(30s);
  }
  EXPECT_EQ(count_workers_on_restored_branch(), 0U);
}

TEST_F(SingleHistory, CommittedVersionOfAnAbandonedTimelineBlocksNoRecovery) {
  Process& late_node = *get_nodes_at(2)[0];
  take_snapshots(get_other_nodes({&late_node}));
  // Three jumps of at least kUnprovenJump exceed the single one after the restore.
  for (int index = 0; index < 3; ++index) {
    for (Process* node : get_nodes_at(1)) node->restart();
    get_world().run_for(3s);
  }
  ASSERT_TRUE(cluster->set_value("abandoned", "value").is_ok());
  get_world().run_for(60s);
  restore_snapshots();
  cause_recoveries(10);
  run_transactions(1s);

  for (Process* node : cluster->get_nodes()) node->restart();
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

TEST_F(SingleHistory, ForcedChangeRefusesARetiredNode) {
  Process& retired_node = *get_nodes_at(3)[0];
  const NodeId id = get_node_id(retired_node);
  ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
  ASSERT_TRUE(run_transactions_until(
      [&] { return cluster->inspect().view->state.configuration.is_retired(id); }, 30s));
  EXPECT_TRUE(force_change({&retired_node}).has_error(ErrorCode::invalid_argument));
  for (Process* node : coordinators) node->crash();
  EXPECT_TRUE(force_change({&retired_node}).has_error(ErrorCode::invalid_argument));
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
}

TEST_F(SingleHistory, ForkFromAnUnpublishedGenerationStopsTheRecovery) {
  rpc::Transport& transport = cluster->get_transport();
  const RegisterSurvey survey =
      cluster->run(survey_register(transport, list_addresses(coordinators), SurveyExtent::all));
  RegisterValue unpublished = survey.newest_state.value.value();
  unpublished.stamp = {1000, 1};
  ++unpublished.state.generations.back().id;
  History& history = unpublished.state.history;
  history.branch_version = ++history.timelines.back().start_version;
  cause_recoveries(3);

  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : coordinators) {
    const auto voter =
        std::ranges::find(unpublished.state.coordinators, node->get_address(), &NodeInfo::address);
    node->restart();
    get_world().run_for(2s);
    auto call =
        transport.call({voter->address, kCoordinatorService},
                       VoteRequest{.voter = voter->id, .ballot = {1000}, .value = unpublished});
    ASSERT_TRUE(cluster->run(make_task<Result<VoteReply>>(std::move(call))).is_ok());
    node->crash();
  }
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(60s);
  EXPECT_TRUE(has_problem("knows generation"));
  EXPECT_EQ(fetch_status().nodes.size(), cluster->get_nodes().size());
  EXPECT_EQ(exit_message, "");
}

TEST_F(SingleHistory, ForcedChangeSkipsAStateThatAllItsLogsDeny) {
  take_snapshots(cluster->get_nodes());
  cause_recoveries(1);
  take_snapshots({coordinators[0]});
  restore_snapshots();
  ASSERT_FALSE(fetch_status().is_available);
  ASSERT_TRUE(force_change(coordinators).is_ok());
  get_world().run_for(30s);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

}  // namespace
}  // namespace cirrus::simulator
