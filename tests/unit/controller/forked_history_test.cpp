// Two histories have served, because disks were restored without `cirruskv mark-restored`.

#include "unit/controller/restore_plan.h"
#include "unit/controller/single_history_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

// The later history has replaced every machine by `late_nodes`, which have no snapshots.
class ForkedHistory : public SingleHistory {
 protected:
  static constexpr BytesView kRestoredValue = "committed after the restore";

  void SetUp() override {
    SingleHistory::SetUp();
    restored_nodes = cluster->get_nodes();
    take_snapshots(restored_nodes);
  }

  void begin_incarnation(const ProcessList& new_coordinators) {
    for (const size_t index : {1, 2}) coordinators[index]->crash();
    ASSERT_TRUE(force_change(new_coordinators).is_ok());
    for (const size_t index : {1, 2}) coordinators[index]->restart();
    get_world().run_for(20s);
  }

  void replace_all_machines() {
    ConfigureRequest drain;
    for (const Process* node : restored_nodes) drain.nodes_to_drain.push_back(get_node_id(*node));
    while (late_nodes.size() < 5) {
      late_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
    }
    get_world().run_for(20s);
    ASSERT_TRUE(configure(drain).is_ok());
    get_world().run_for(90s);
  }

  // `late_nodes` stay paused.
  void restore_and_commit() {
    for (Process* node : late_nodes) node->pause();
    restore_snapshots();
    get_world().run_for(30s);
    cluster->reopen_database();
    ASSERT_TRUE(cluster->set_value("key", Bytes(kRestoredValue)).is_ok());
    get_world().run_for(20s);
  }

  void resume_late_nodes() {
    for (Process* node : late_nodes) node->resume();
    get_world().run_for(60s);
  }

  bool is_waiting_for_operator(const ProcessList& nodes) {
    const ClusterStatus status = fetch_status_at(nodes);
    const std::string problems = fmt::to_string(fmt::join(status.problems, "; "));
    return !status.is_available && problems.find("history to abandon") != std::string::npos;
  }

  void expect_both_histories_to_wait() {
    recovery_count = 0;
    get_world().run_for(30s);
    EXPECT_EQ(recovery_count, 0);
    EXPECT_TRUE(is_waiting_for_operator(coordinators));
    EXPECT_TRUE(is_waiting_for_operator(late_nodes));
  }

  Process& find_controller(const ProcessList& nodes) {
    return cluster->get_process(fetch_status_at(nodes).controller.value().address);
  }

  // Abandons the later history.
  void expect_restored_value_after_remedy() {
    for (Process* node : restored_nodes) {
      EXPECT_FALSE(has_quarantined_bytes(*node, kRestoredValue)) << node->get_name();
    }
    for (Process* node : cluster->get_nodes()) node->crash();
    for (Process* node : restored_nodes) node->restart();
    get_world().run_for(10s);
    auto call = cluster->get_transport().call(
        {coordinators[0]->get_address(), kCoordinatorService},
        ForceCoordinatorsRequest{list_addresses(coordinators), list_addresses(coordinators)});
    const auto reply = cluster->run(make_task<Result<ClusterIncarnation>>(std::move(call)));
    ASSERT_TRUE(reply.is_ok()) << reply.get_error().message;
    expect_restored_value();
  }

  void expect_restored_value() {
    get_world().run_for(60s);
    static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
    cluster->reopen_database();
    const Result<std::optional<Bytes>> value = cluster->get_value("key");
    ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
    EXPECT_EQ(*value, kRestoredValue);
  }

  void restart_workers_with_later_cluster_file(const ProcessList& running_coordinators) {
    for (Process* node : restored_nodes) node->crash();
    resume_late_nodes();
    static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
    ASSERT_TRUE(std::ranges::is_permutation(cluster->get_cluster_file().coordinators,
                                            list_addresses(late_nodes)));
    for (Process* node : running_coordinators) node->restart();
    for (Process* node : restored_nodes) {
      if (std::ranges::count(coordinators, node) > 0) continue;
      cluster->update_cluster_file(*node);
      node->restart();
    }
    get_world().run_for(120s);
  }

  ProcessList restored_nodes;
  ProcessList late_nodes;
};

class ForkWait : public ForkedHistory {
 protected:
  void SetUp() override {
    ForkedHistory::SetUp();
    ASSERT_NO_FATAL_FAILURE(replace_all_machines());
    ASSERT_NO_FATAL_FAILURE(restore_and_commit());
    resume_late_nodes();
    expect_both_histories_to_wait();
  }
};

TEST_F(ForkWait, ContinuesWhileEitherControllerIsPausedOrRestarted) {
  for (const ProcessList& nodes : {coordinators, late_nodes}) {
    Process& controller = find_controller(nodes);
    controller.pause();
    expect_both_histories_to_wait();
    controller.resume();
    expect_both_histories_to_wait();
    find_controller(nodes).restart();
    expect_both_histories_to_wait();
  }
  expect_restored_value_after_remedy();
}

TEST_F(ForkWait, ContinuesAfterARestartOfAllNodesInAPartition) {
  get_network().partition(restored_nodes, late_nodes);
  expect_both_histories_to_wait();
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_both_histories_to_wait();
  get_network().heal();
  expect_both_histories_to_wait();
  expect_restored_value_after_remedy();
}

TEST_F(ForkedHistory, WorkersKeepTheirCommitsBesideOneOfTheirCoordinators) {
  ASSERT_NO_FATAL_FAILURE(replace_all_machines());
  ASSERT_NO_FATAL_FAILURE(restore_and_commit());
  ASSERT_NO_FATAL_FAILURE(restart_workers_with_later_cluster_file({coordinators[1]}));
  expect_restored_value_after_remedy();
}

TEST_F(ForkedHistory, WorkersKeepTheirCommitsWhileAllTheirCoordinatorsAreDown) {
  ASSERT_NO_FATAL_FAILURE(replace_all_machines());
  ASSERT_NO_FATAL_FAILURE(restore_and_commit());
  ASSERT_NO_FATAL_FAILURE(restart_workers_with_later_cluster_file({}));
  expect_restored_value_after_remedy();
}

TEST_F(ForkedHistory, MarksRecoverTheCommitsThatALaterIncarnationHasFenced) {
  ASSERT_NO_FATAL_FAILURE(begin_incarnation({coordinators[0]}));
  ASSERT_NO_FATAL_FAILURE(replace_all_machines());
  ASSERT_NO_FATAL_FAILURE(restore_and_commit());
  resume_late_nodes();
  for (const Process* node : coordinators) ASSERT_TRUE(cluster->is_fenced(*node));

  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : restored_nodes) {
    ASSERT_TRUE(cluster->mark_restored(*node, /*restore_id=*/1).is_ok());
    node->restart();
  }
  get_world().run_for(10s);
  ASSERT_TRUE(accept_restore_plan(*cluster, coordinators).is_ok());
  expect_restored_value();
}

TEST_F(ForkedHistory, OneCoordinatorOfALaterIncarnationCausesAWait) {
  late_nodes = {cluster->add_machine({kStatelessOnly}).nodes[0]};
  get_world().run_for(5s);
  ASSERT_NO_FATAL_FAILURE(begin_incarnation({coordinators[0], late_nodes[0]}));
  ASSERT_NO_FATAL_FAILURE(restore_and_commit());
  late_nodes[0]->restart();
  for (int count = 0; count < 5; ++count) {
    get_world().run_for(30s);
    EXPECT_TRUE(is_waiting_for_operator(coordinators)) << count;
    for (Process* node : cluster->get_nodes()) node->restart();
  }
  expect_restored_value_after_remedy();
}

// The cluster meets that coordinator while a generation runs, or during the recovery of a restart.
class ForkWithOneCoordinator : public ForkedHistory, public testing::WithParamInterface<bool> {};

TEST_P(ForkWithOneCoordinator, IsRecordedAndNeverAdvisesToGiveUpTheLogs) {
  late_nodes = {cluster->add_machine({kStatelessOnly}).nodes[0]};
  get_world().run_for(5s);
  ASSERT_NO_FATAL_FAILURE(begin_incarnation({coordinators[0], late_nodes[0]}));
  ASSERT_NO_FATAL_FAILURE(restore_and_commit());
  for (Process* node : GetParam() ? cluster->get_nodes() : late_nodes) node->restart();
  for (int count = 0; count < 60; ++count) {
    get_world().run_for(500ms);
    for (const std::string& problem : fetch_status_at(coordinators).problems)
      ASSERT_EQ(problem.find("--without-logs"), std::string::npos) << count << ": " << problem;
  }
  late_nodes[0]->crash();
  get_world().run_for(30s);
  EXPECT_TRUE(is_waiting_for_operator(coordinators));
  expect_restored_value_after_remedy();
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRestart, ForkWithOneCoordinator, testing::Bool());

}  // namespace
}  // namespace cirrus::simulator
