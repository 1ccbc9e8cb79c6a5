// A client of a later history reaches a coordinator that has been restored from a snapshot.

#include "client/connection/history_check.h"
#include "unit/controller/restore_plan.h"
#include "unit/controller/single_history_fixture.h"

namespace cirrus::simulator {
namespace {

class ClientWithClusterFile : public SingleHistory {
 protected:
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

  void expect_wait(Database& database) {
    EXPECT_FALSE(try_commit(database));
    EXPECT_EQ(file_change_count, 0);
  }

  ClusterFile cluster_file;
  int file_change_count = 0;
};

TEST_F(ClientWithClusterFile, RestoredNodeKeepsTheLaterIncarnationUntilACommand) {
  take_snapshots(cluster->get_nodes());
  ASSERT_TRUE(force_change(coordinators).is_ok());
  get_world().run_for(10s);
  const ClusterFile& node_file = cluster->get_node_cluster_file(*coordinators.front());
  const ClusterIncarnation later = node_file.incarnation;
  restore_snapshots();
  ASSERT_NE(get_incarnation_id(*coordinators.front()), later.incarnation_id);
  EXPECT_EQ(node_file.incarnation, later);

  ASSERT_TRUE(force_change(coordinators).is_ok());
  get_world().run_for(10s);
  EXPECT_EQ(node_file.incarnation.incarnation_id, get_incarnation_id(*coordinators.front()));
}

TEST_F(ClientWithClusterFile, NodeFromAnOlderSnapshotKeepsTheLaterIncarnation) {
  Process& old_node = *get_nodes_at(3).front();
  for (const ProcessList& nodes : {ProcessList{&old_node}, get_other_nodes({&old_node})}) {
    take_snapshots(nodes);
    ASSERT_TRUE(force_change(coordinators).is_ok());
    get_world().run_for(10s);
  }
  const ClusterFile& node_file = cluster->get_node_cluster_file(old_node);
  const ClusterIncarnation later = node_file.incarnation;
  restore_snapshots();
  ASSERT_NE(get_incarnation_id(old_node), later.incarnation_id);
  ASSERT_EQ(get_incarnation_id(old_node), get_incarnation_id(*coordinators.front()));
  EXPECT_EQ(node_file.incarnation, later);
}

using OutdatedClientView = ClusterFixture;

// The coordinators change between a client's receipt of a view and its check of that view.
TEST_F(OutdatedClientView, ChangeOfItsCoordinatorsIsNoOtherHistory) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(7, {kStatelessOnly, kLogOnly, kStorageOnly})});
  const auto replace_coordinator = [this] {
    Process& node = find_worker(RoleKind::coordinator);
    ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(node)}}).is_ok());
    ASSERT_TRUE(
        run_transactions_until([&] { return !has_role(node, RoleKind::coordinator); }, 30s));
  };
  const ClusterFile first_file = cluster->get_cluster_file();
  ASSERT_NO_FATAL_FAILURE(replace_coordinator());
  const ClientView view{.coordinators = cluster->get_cluster_file().coordinators,
                        .skipped_versions = {{1, 2}}};
  const auto find_conflict = [&] {
    return cluster->run(client::find_view_conflict(cluster->get_transport(), view, first_file));
  };
  EXPECT_EQ(find_conflict(), client::ViewConflict::none);
  ASSERT_NO_FATAL_FAILURE(replace_coordinator());
  EXPECT_EQ(find_conflict(), client::ViewConflict::unconfirmed);
}

struct ForkOptions {
  bool is_change_forced = false;  // Whether the later history has its own incarnation.
  bool is_restore_marked = false;
};

// The restored history serves, and the later one is paused. `coordinators[0]` is a coordinator of
// both. `cluster_file` is that of the later history, and has no incarnation.
class ClientOfWaitingHistory : public ClientWithClusterFile,
                               public testing::WithParamInterface<ForkOptions> {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {NodeCapabilities()}), .coordinator_count = 3});
    coordinators = cluster->get_nodes();
    get_world().run_for(10s);
    take_snapshots(coordinators);
    ASSERT_NO_FATAL_FAILURE(replace_two_coordinators());
    cluster_file = cluster->get_cluster_file();
    cluster_file.coordinators = cluster->inspect().view->state.get_coordinator_addresses();
    ASSERT_EQ(cluster_file.coordinators.size(), 5U);
    ASSERT_TRUE(has_role(*coordinators[0], RoleKind::coordinator));
    running_database = &open_database();
    ASSERT_TRUE(cluster->run(running_database->wait_until_connected()).is_ok());

    for (Process* node : later_nodes) node->pause();
    restore_snapshots(GetParam().is_restore_marked ? std::optional(1) : std::nullopt);
    if (GetParam().is_restore_marked) {
      ASSERT_TRUE(accept_restore_plan(*cluster, coordinators).is_ok());
    }
    get_world().run_for(30s);
    ASSERT_TRUE(fetch_status_at(coordinators).is_available);
    file_change_count = 0;
  }

  void replace_two_coordinators() {
    const std::vector<NodeId> ids = {get_node_id(*coordinators[1]), get_node_id(*coordinators[2])};
    if (GetParam().is_change_forced) {
      coordinators[1]->crash();
      coordinators[2]->crash();
      ASSERT_TRUE(force_change({coordinators[0]}).is_ok());
    }
    while (later_nodes.size() < 4) {
      later_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
    }
    get_world().run_for(30s);
    if (!GetParam().is_change_forced) ASSERT_TRUE(configure({.nodes_to_drain = ids}).is_ok());
    get_world().run_for(60s);
  }

  void resume_later_nodes() {
    for (Process* node : later_nodes) node->resume();
  }

  // Only a history that no operator has superseded can continue.
  void expect_wait_until_remedy(Database& database) {
    expect_wait(database);
    if (GetParam().is_restore_marked) return;
    for (Process* node : coordinators) node->crash();
    resume_later_nodes();
    EXPECT_TRUE(try_commit(database));
  }

  ProcessList later_nodes;
  Database* running_database = nullptr;
};

TEST_P(ClientOfWaitingHistory, ClientWithThreeOfFiveAddressesIgnoresTheRestoredCoordinator) {
  cluster_file.coordinators = list_addresses({later_nodes[0], later_nodes[1], coordinators[0]});
  expect_wait_until_remedy(open_database());
}

TEST_P(ClientOfWaitingHistory, RunningClientIgnoresTheRestoredCoordinator) {
  expect_wait_until_remedy(*running_database);
}

TEST_P(ClientOfWaitingHistory, NewClientIgnoresTheRestoredCoordinator) {
  expect_wait_until_remedy(open_database());
}

TEST_P(ClientOfWaitingHistory, NewClientIgnoresTheRestoredHistoryDuringAMajorityOutage) {
  for (Process* node : later_nodes) node->crash();
  Database& database = open_database();
  expect_wait(database);
  const Status status = cluster->run(database.wait_until_connected(5s));
  ASSERT_TRUE(status.has_error(ErrorCode::unavailable));
  EXPECT_NE(status.get_error().message.find("never had most addresses"), std::string::npos);
}

// The partition keeps the restored history from noticing the later one.
TEST_P(ClientOfWaitingHistory, NewClientIgnoresTheRestoredHistoryWhileTheLaterOneHasNoView) {
  get_network().partition(later_nodes, coordinators);
  for (Process* node : later_nodes) {
    node->crash();
    get_network().partition({node}, get_other_nodes({node}));
    node->restart();
  }
  get_world().run_for(10s);
  file_change_count = 0;
  expect_wait(open_database());
  EXPECT_TRUE(fetch_status_at(coordinators).is_available);
}

TEST_P(ClientOfWaitingHistory, NewClientFindsTheRestoredHistoryOnceTheLaterNodesAreWiped) {
  Database& database = open_database();
  expect_wait(database);
  for (Process* node : later_nodes) {
    node->crash();
    node->wipe_disk();
    node->restart();
  }
  EXPECT_TRUE(try_commit(database));
  EXPECT_TRUE(try_commit(open_database()));
}

TEST_P(ClientOfWaitingHistory, ClientWithTheRestoredClusterFileCommits) {
  cluster_file.coordinators = list_addresses(coordinators);
  EXPECT_TRUE(try_commit(open_database()));
}

INSTANTIATE_TEST_SUITE_P(EachFork, ClientOfWaitingHistory,
                         testing::Values(ForkOptions{false, false}, ForkOptions{true, false},
                                         ForkOptions{false, true}, ForkOptions{true, true}),
                         [](const testing::TestParamInfo<ForkOptions>& info) {
                           return fmt::format("{}Change{}Restore",
                                              info.param.is_change_forced ? "Forced" : "Ordinary",
                                              info.param.is_restore_marked ? "Marked" : "Unmarked");
                         });

// The coordinators of the later history are former coordinators of the restored one, which has no
// mark and cannot reach them. The parameter is whether the later change is forced.
class ClientOfReusedAddresses : public ClientWithClusterFile,
                                public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {NodeCapabilities()}), .coordinator_count = 3});
    cluster_file = cluster->get_cluster_file();
    coordinators = cluster->get_nodes();
    reused_nodes = {coordinators[1], coordinators[2]};
    const ProcessList added_nodes = {cluster->add_machine({NodeCapabilities()}).nodes[0],
                                     cluster->add_machine({NodeCapabilities()}).nodes[0]};
    const ProcessList restored_nodes = {coordinators[0], added_nodes[0], added_nodes[1]};
    ASSERT_NO_FATAL_FAILURE(drain_and_wipe(reused_nodes));
    expect_coordinators(restored_nodes);
    take_snapshots(restored_nodes);

    for (Process* node : reused_nodes) node->restart();
    if (GetParam()) {
      for (Process* node : added_nodes) node->crash();
      get_world().run_for(5s);
      ASSERT_TRUE(force_change(coordinators).is_ok());
    } else {
      ASSERT_NO_FATAL_FAILURE(drain_and_wipe(added_nodes));
    }
    expect_coordinators(coordinators);

    get_network().partition(reused_nodes, restored_nodes);
    restore_snapshots();
    for (Process* node : reused_nodes) node->restart();
    get_world().run_for(30s);
    ASSERT_TRUE(fetch_status_at(added_nodes).is_available);
  }

  void drain_and_wipe(const ProcessList& nodes) {
    get_world().run_for(30s);
    const std::vector<NodeId> ids = {get_node_id(*nodes[0]), get_node_id(*nodes[1])};
    ASSERT_TRUE(configure({.nodes_to_drain = ids}).is_ok());
    get_world().run_for(60s);
    for (Process* node : nodes) {
      node->crash();
      node->wipe_disk();
    }
  }

  ProcessList reused_nodes;
};

TEST_P(ClientOfReusedAddresses, NewClientIgnoresTheRestoredHistoryWhileTheLaterOneAnswers) {
  Database& database = open_database();
  expect_wait(database);
  for (Process* node : reused_nodes) node->crash();
  EXPECT_TRUE(try_commit(database));
}

INSTANTIATE_TEST_SUITE_P(IsChangeForced, ClientOfReusedAddresses, testing::Bool());

// Most addresses of `cluster_file` have missed their replacement, and the history may be a restore.
class ClientWithOutdatedFile : public ClientWithClusterFile {
 protected:
  void SetUp() override {
    ClientWithClusterFile::SetUp();
    cluster_file = cluster->get_cluster_file();
    outdated_nodes = {coordinators[1], coordinators[2]};
    for (Process* node : cluster->get_nodes()) node->restart();
    ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
    ASSERT_NE(cluster->inspect().view->state.history.branch_version, 0);
  }

  ProcessList outdated_nodes;
};

TEST_F(ClientWithOutdatedFile, SupersededMajorityDoesNotContradictTheForcedCoordinators) {
  for (Process* node : outdated_nodes) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  get_network().partition(outdated_nodes, get_other_nodes(outdated_nodes));
  for (Process* node : outdated_nodes) node->restart();
  get_world().run_for(5s);
  EXPECT_TRUE(try_commit(open_database()));
}

TEST_F(ClientWithOutdatedFile, ReplacedMinorityDoesNotContradictTheCurrentCoordinators) {
  for (int count = 0; count < 2; ++count) cluster->add_machine({kStatelessOnly});
  get_world().run_for(20s);
  get_network().partition(outdated_nodes, get_other_nodes(outdated_nodes));
  get_world().run_for(60s);
  const ClusterState state = describe_node(*coordinators[0]).view.value().state;
  ASSERT_EQ(std::ranges::count(state.get_coordinator_addresses(), coordinators[1]->get_address()),
            0);
  EXPECT_TRUE(try_commit(open_database()));
}

// A restart of all nodes is indistinguishable from a restore.
TEST_F(SingleHistory, OutdatedClusterFileWorksAfterARestartOfAllNodes) {
  const ClusterFile outdated_file = cluster->get_cluster_file();
  ASSERT_TRUE(force_change({coordinators[0], get_nodes_at(3)[1], get_nodes_at(3)[2]}).is_ok());
  get_world().run_for(10s);
  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : get_other_nodes({coordinators[1], coordinators[2]})) node->restart();
  ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  ASSERT_NE(cluster->inspect().view->state.history.branch_version, 0);
  Process& client = cluster->get_client();
  auto& database = client.emplace<Database>(client.get_runtime(), outdated_file, DatabaseOptions());
  EXPECT_TRUE(cluster->run(database.wait_until_connected(5s)).is_ok());
}

// The running coordinators stand for a later history, and `view` for a restored or upgraded one.
TEST_F(SingleHistory, SilentAddressesCountOnlyForAFileThatMayPredateTheUpgrade) {
  ClusterFile file = cluster->get_cluster_file();
  ClientView view{.coordinators = {coordinators[0]->get_address()},
                  .instance_id = 1,
                  .skipped_versions = {{1, 2}}};
  const auto is_accounted = [&] {
    return cluster->run(client::is_cluster_file_accounted(cluster->get_transport(), view, file));
  };
  EXPECT_FALSE(is_accounted());
  coordinators[1]->pause();
  coordinators[2]->pause();
  EXPECT_TRUE(is_accounted());
  file.incarnation.instance_id = view.instance_id;
  EXPECT_FALSE(is_accounted());

  file.incarnation = {};
  using enum IncarnationCause;
  for (const IncarnationCause cause : {creation, forced_coordinators, restore}) {
    view.lineage = {};
    view.lineage.begin_incarnation(1, cause);
    EXPECT_EQ(is_accounted(), cause == forced_coordinators) << get_cause_name(cause);
  }
}

}  // namespace
}  // namespace cirrus::simulator
