// Restores that an operator announces with `cirruskv mark-restored`.

#include "cluster/register/register_client.h"
#include "node/restore_mark.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/restore_plan.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

constexpr IncarnationId kRestoreId = 0xabc;

class AnnouncedRestore : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {NodeCapabilities()}), .coordinator_count = 3});
    restored_nodes = cluster->get_nodes();
    ASSERT_TRUE(cluster->set_value("key", "before").is_ok());
    get_world().run_for(1s);
    for (const Process* node : restored_nodes) snapshots.push_back(node->snapshot_disk());
    ASSERT_TRUE(cluster->set_value("key", "after").is_ok());
  }

  // The later history needs none of `restored_nodes`, but the first one is a coordinator of both.
  void force_coordinators_onto_new_machines() {
    for (int index = 0; index < 4; ++index) {
      later_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
    }
    get_world().run_for(500ms);
    restored_nodes[1]->crash();
    restored_nodes[2]->crash();
    std::vector<Address> coordinators = {restored_nodes[0]->get_address()};
    for (const Process* node : later_nodes) coordinators.push_back(node->get_address());
    ASSERT_TRUE(
        cluster->run(force_coordinators(cluster->get_transport(), {}, coordinators)).is_ok());
    get_world().run_for(120s);
    ASSERT_TRUE(cluster->set_value("key", "forced").is_ok());
  }

  void start_restored_nodes(const ProcessList& unmarked_nodes = {}) {
    for (Process* node : cluster->get_nodes()) node->crash();
    for (size_t index = 0; index < restored_nodes.size(); ++index) {
      Process& node = *restored_nodes[index];
      node.restore_disk(snapshots[index]);
      if (std::ranges::count(unmarked_nodes, &node) == 0) {
        ASSERT_TRUE(cluster->mark_restored(node, kRestoreId).is_ok());
      }
      node.restart();
    }
    get_world().run_for(15s);
  }

  void restore_snapshots() {
    ASSERT_NO_FATAL_FAILURE(start_restored_nodes());
    ASSERT_TRUE(accept_restore_plan(*cluster, restored_nodes).is_ok());
  }

  // The client writes its changes to `file`, which must outlive it.
  Database& open_database(ClusterFile& file) {
    DatabaseOptions options;
    options.on_cluster_file_change = [&file](const ClusterFile& changed) { file = changed; };
    Process& client = cluster->get_client();
    return client.emplace<Database>(client.get_runtime(), file, std::move(options));
  }

  Result<std::optional<Bytes>> read_key(Database& database) {
    const auto read = [](Transaction& transaction) { return transaction.get("key"); };
    return get_world()
        .try_run(cluster->get_client(),
                 run_transaction(database, database.get_default_tenant(), read), 20s)
        .value_or(Error{ErrorCode::timed_out, {}});
  }

  Bytes read_with_new_client(ClusterFile& file) {
    const Result<std::optional<Bytes>> value = read_key(open_database(file));
    return value.is_ok() ? value->value_or("absent") : value.get_error().to_string();
  }

  ClusterFile& make_cluster_file(const ProcessList& nodes) {
    ClusterFile& file = files.emplace_back(ClusterFile{cluster->get_cluster_file().cluster_id});
    for (const Process* node : nodes) file.coordinators.push_back(node->get_address());
    return file;
  }

  testing::AssertionResult has_problem_at(const ProcessList& nodes, const Process& subject,
                                          std::string_view text) {
    const ClusterStatus status =
        cluster->run(fetch_cluster_status(cluster->get_transport(), make_cluster_file(nodes)));
    const std::string prefix = "Node " + subject.get_address().to_string();
    for (const std::string& problem : status.problems) {
      if (problem.starts_with(prefix) && problem.find(text) != std::string::npos) {
        return testing::AssertionSuccess();
      }
    }
    return testing::AssertionFailure() << testing::PrintToString(status.problems);
  }

  ProcessList restored_nodes;
  ProcessList later_nodes;
  std::vector<DiskImage> snapshots;
  std::deque<ClusterFile> files;
};

TEST_F(AnnouncedRestore, MarkedDisksServeTheSnapshotOnceAPlanIsAccepted) {
  ASSERT_NO_FATAL_FAILURE(start_restored_nodes());
  get_world().run_for(10min);
  EXPECT_FALSE(fetch_status().is_available);
  EXPECT_TRUE(has_problem("start every restored node, and then run `cirruskv recover`"));
  ASSERT_TRUE(accept_restore_plan(*cluster, restored_nodes).is_ok());
  EXPECT_EQ(read_with_new_client(make_cluster_file(restored_nodes)), "before");
  const Lineage lineage = cluster->inspect().view->state.history.lineage;
  EXPECT_EQ(lineage.get_restore_id(), kRestoreId);
  EXPECT_FALSE(lineage.is_pending());
}

TEST_F(AnnouncedRestore, RepeatedMarkChangesNothing) {
  Process& node = *restored_nodes[0];
  node.crash();
  const auto read_files = [&] {
    SimulatedFileSystem file_system(node.get_device());
    Bytes content;
    for (const char* name : {"identity", "identity.copy", "coordinator"}) {
      content += *(*file_system.open_file(name, OpenMode::existing))->read(0, kMebibyte);
    }
    return content;
  };
  const Bytes unmarked_content = read_files();
  ASSERT_TRUE(cluster->mark_restored(node, kRestoreId).is_ok());
  const Bytes marked_content = read_files();
  ASSERT_TRUE(cluster->mark_restored(node, kRestoreId).is_ok());
  EXPECT_NE(marked_content, unmarked_content);
  EXPECT_EQ(read_files(), marked_content);
}

TEST_F(AnnouncedRestore, IdOfACompletedRestoreIsRefused) {
  ASSERT_NO_FATAL_FAILURE(restore_snapshots());
  restored_nodes[0]->crash();
  EXPECT_TRUE(cluster->mark_restored(*restored_nodes[0], kRestoreId)
                  .has_error(ErrorCode::invalid_argument));
}

TEST_F(AnnouncedRestore, MarkOnOneDiskDoesNotStopTheCluster) {
  cluster->add_machine({NodeCapabilities()});
  Process& node = *restored_nodes[0];
  node.crash();
  ASSERT_TRUE(cluster->mark_restored(node, kRestoreId).is_ok());
  node.restart();
  run_transactions(20s);
  EXPECT_EQ(read_with_new_client(make_cluster_file(restored_nodes)), "after");
  EXPECT_TRUE(has_problem_at(restored_nodes, node, "has the mark of restore abc"));
  for (const Process* other : cluster->get_nodes()) EXPECT_FALSE(cluster->is_fenced(*other));
}

TEST_F(AnnouncedRestore, UnmarkedDiskIsExcludedUntilItIsMarked) {
  Process& node = *restored_nodes[2];
  ASSERT_NO_FATAL_FAILURE(start_restored_nodes({&node}));
  EXPECT_FALSE(fetch_status().is_available);
  EXPECT_TRUE(has_problem_at(restored_nodes, node, "cirruskv mark-restored --id abc"));
  node.crash();
  ASSERT_TRUE(cluster->mark_restored(node, kRestoreId).is_ok());
  node.restart();
  get_world().run_for(5s);
  ASSERT_TRUE(accept_restore_plan(*cluster, restored_nodes).is_ok());
  EXPECT_EQ(read_with_new_client(make_cluster_file(restored_nodes)), "before");
}

TEST_F(AnnouncedRestore, ReturningMajorityOfTheLaterHistoryIsDurablyFenced) {
  ASSERT_NO_FATAL_FAILURE(force_coordinators_onto_new_machines());
  ASSERT_NO_FATAL_FAILURE(restore_snapshots());
  for (Process* node : later_nodes) node->restart();
  get_world().run_for(5s);
  for (const Process* node : later_nodes) {
    EXPECT_TRUE(has_problem_at(restored_nodes, *node, "is fenced"));
  }
  EXPECT_EQ(read_with_new_client(make_cluster_file(restored_nodes)), "before");

  for (Process* node : restored_nodes) node->crash();
  for (Process* node : later_nodes) node->lose_power();
  for (Process* node : later_nodes) node->restart();
  get_world().run_for(10s);
  EXPECT_TRUE(
      read_key(open_database(make_cluster_file(later_nodes))).has_error(ErrorCode::timed_out));
  EXPECT_TRUE(has_problem_at(later_nodes, *later_nodes[0], "is fenced"));
}

TEST_F(AnnouncedRestore, ClientThatHasSeenBeyondTheForkFailsUntilItIsOpenedAgain) {
  ClusterFile& file = make_cluster_file(restored_nodes);
  Database& database = open_database(file);
  ASSERT_TRUE(read_key(database).is_ok());
  Database& idle_database = open_database(make_cluster_file(restored_nodes));
  ASSERT_TRUE(cluster->run(idle_database.wait_until_connected()).is_ok());
  ASSERT_NO_FATAL_FAILURE(restore_snapshots());
  EXPECT_TRUE(read_key(database).has_error(ErrorCode::history_diverged));
  EXPECT_TRUE(read_key(idle_database).is_ok());
  EXPECT_EQ(read_with_new_client(file), "before");
  EXPECT_EQ(file.incarnation.incarnation_id,
            cluster->inspect().view->state.history.lineage.get_id());
}

// Only the restored coordinator of the cluster file answers.
TEST_F(AnnouncedRestore, ClientOfAnUnrelatedIncarnationDoesNotUseTheRestoredOne) {
  ASSERT_NO_FATAL_FAILURE(force_coordinators_onto_new_machines());
  ClusterFile& file = make_cluster_file(later_nodes);
  Database& idle_database = open_database(file);
  ASSERT_TRUE(cluster->run(idle_database.wait_until_connected()).is_ok());
  const ClusterFile later_file = file;
  ASSERT_EQ(std::ranges::count(file.coordinators, restored_nodes[0]->get_address()), 1);
  ASSERT_NO_FATAL_FAILURE(restore_snapshots());

  EXPECT_TRUE(read_key(idle_database).has_error(ErrorCode::history_diverged));
  EXPECT_TRUE(read_key(open_database(file)).has_error(ErrorCode::history_diverged));
  EXPECT_EQ(file, later_file);
  file.coordinators = make_cluster_file(restored_nodes).coordinators;
  EXPECT_TRUE(read_key(open_database(file)).has_error(ErrorCode::history_diverged));
  file.incarnation = {};
  EXPECT_EQ(read_with_new_client(file), "before");
}

TEST_F(AnnouncedRestore, IncarnationOfAnotherInstanceIsReplaced) {
  ClusterFile& file = make_cluster_file(restored_nodes);
  file.incarnation = {1, 2};
  EXPECT_EQ(read_with_new_client(file), "after");
  EXPECT_EQ(file.incarnation.instance_id, cluster->inspect().view->state.instance_id);
}

// The snapshots are of one generation, and only those of `late_nodes` hold kLateValue.
class LateSnapshot : public ClusterFixture {
 protected:
  static constexpr BytesView kLateValue = "committed between the snapshots";

  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    ASSERT_TRUE(cluster->set_value("key", "before").is_ok());
  }

  void restore_without(const ProcessList& late_nodes) {
    const ProcessList nodes = get_other_nodes(late_nodes);
    std::vector<DiskImage> snapshots;
    get_world().run_for(60s);
    for (const Process* node : nodes) snapshots.push_back(node->snapshot_disk());
    const GenerationId generation = cluster->inspect().view->get_generation().id;
    ASSERT_TRUE(cluster->set_value("key", Bytes(kLateValue)).is_ok());
    get_world().run_for(late_nodes == ProcessList{get_log()} ? 1s : 60s);
    ASSERT_EQ(cluster->inspect().view->get_generation().id, generation);
    for (Process* node : cluster->get_nodes()) node->crash();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots[index]);
    }
    for (Process* node : cluster->get_nodes()) {
      ASSERT_TRUE(cluster->mark_restored(*node, kRestoreId).is_ok());
    }
    for (Process* node : nodes) node->restart();
    get_world().run_for(60s);
    EXPECT_FALSE(fetch_status().is_available);
  }

  void accept_plan() {
    ASSERT_TRUE(accept_restore_plan(*cluster, {cluster->get_machines()[0].nodes[0]}).is_ok());
    get_world().run_for(10s);
  }

  void start_nodes(const ProcessList& nodes) {
    for (Process* node : nodes) node->restart();
    get_world().run_for(10s);
  }

  void expect_durable_fence(Process& node) {
    start_nodes({&node});
    EXPECT_TRUE(cluster->is_fenced(node));
    node.lose_power();
    start_nodes({&node});
    EXPECT_TRUE(has_problem("is fenced"));
    EXPECT_TRUE(has_bytes_in_directory(node, "", kLateValue));
    EXPECT_EQ(read_key(), "before");
  }

  Bytes read_key() {
    cluster->reopen_database();
    const Result<std::optional<Bytes>> value = cluster->get_value("key");
    return value.is_ok() ? value->value_or("absent") : value.get_error().to_string();
  }

  Process* get_log() { return cluster->get_machines()[2].nodes[1]; }
  Process* get_storage(size_t machine) { return cluster->get_machines()[machine].nodes[2]; }
};

TEST_F(LateSnapshot, CopyThatStartsBeforeThePlanKeepsItsCommits) {
  ASSERT_NO_FATAL_FAILURE(restore_without({get_storage(2)}));
  start_nodes({get_storage(2)});
  ASSERT_NO_FATAL_FAILURE(accept_plan());
  EXPECT_EQ(read_key(), kLateValue);
}

TEST_F(LateSnapshot, CopyThatStartsAfterThePlanIsFenced) {
  ASSERT_NO_FATAL_FAILURE(restore_without({get_storage(2)}));
  ASSERT_NO_FATAL_FAILURE(accept_plan());
  expect_durable_fence(*get_storage(2));
}

TEST_F(LateSnapshot, CopyThatOpensSlowlyBeforeThePlanKeepsItsCommits) {
  ASSERT_NO_FATAL_FAILURE(restore_without({get_storage(2)}));
  get_storage(2)->get_device().engine_opening_end_time = get_world().get_time() + 20s;
  start_nodes({get_storage(2)});
  const RecoverOutcome outcome =
      cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}), 300s);
  ASSERT_TRUE(outcome.status.is_ok()) << outcome.status.get_error().to_string();
  EXPECT_EQ(read_key(), kLateValue);
}

TEST_F(LateSnapshot, CopyThatOpensSlowlyAfterThePlanIsFenced) {
  ASSERT_NO_FATAL_FAILURE(restore_without({get_storage(2)}));
  ASSERT_NO_FATAL_FAILURE(accept_plan());
  get_storage(2)->get_device().engine_opening_end_time = get_world().get_time() + 5s;
  expect_durable_fence(*get_storage(2));
}

TEST_F(LateSnapshot, LogThatStartsAfterThePlanIsFenced) {
  ASSERT_NO_FATAL_FAILURE(restore_without({get_log()}));
  cluster->add_machine({kLogOnly});
  ASSERT_NO_FATAL_FAILURE(accept_plan());
  expect_durable_fence(*get_log());
}

TEST_F(LateSnapshot, LastCopiesOfATeamAreNotFenced) {
  const ProcessList members = {get_storage(0), get_storage(1), get_storage(2)};
  ASSERT_NO_FATAL_FAILURE(restore_without(members));
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
  start_nodes(members);
  for (const Process* node : members) EXPECT_FALSE(cluster->is_fenced(*node));
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  accept_reported_losses(*cluster);
  EXPECT_EQ(read_key(), kLateValue);
}

}  // namespace
}  // namespace cirrus::simulator
