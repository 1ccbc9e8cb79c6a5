// A client keeps serving despite its cluster file's spelling and volume, and beside a dead team.

#include "client/reads/read_admission.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class ClientBesideFailure : public TransactionFixture {
 protected:
  ClientBesideFailure()
      : TransactionFixture({.machines = {5, {kStatelessOnly, kLogOnly, kStorageOnly}}}) {}

  Database& open_database(ClusterFile cluster_file, DatabaseOptions options = {}) {
    Process& client = cluster_.get_client();
    return client.emplace<Database>(client.get_runtime(), std::move(cluster_file),
                                    std::move(options));
  }

  std::string commit_key(Database& database, Duration timeout) {
    const auto write_key = [](Transaction& transaction) -> Task<Status> {
      transaction.set("key", "new");
      co_return Status();
    };
    return wait_for_outcome(
        start_task(run_transaction(database, database.get_default_tenant(), write_key)), timeout);
  }
};

TEST_F(ClientBesideFailure, OneOfThreeAliasesSufficesAfterARestartOfAllNodes) {
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  ASSERT_EQ(coordinators.size(), 5);
  ClusterFile cluster_file{cluster_.get_cluster_file().cluster_id};
  for (size_t index = 0; index < 3; ++index) {
    const Process& alias = world_.add_process(fmt::format("alias{}", index));
    network_.reassign_host_name(alias, *coordinators[index]);
    cluster_file.coordinators.push_back(alias.get_address());
  }
  for (Process* node : cluster_.get_nodes()) node->restart();
  ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated()), "ok");
  coordinators[0]->crash();
  coordinators[1]->crash();
  EXPECT_EQ(commit_key(open_database(cluster_file), 20s), "ok");
}

TEST_F(ClientBesideFailure, TheFirstCommitWaitsForTheClusterFileOnlyForASecond) {
  for (const Duration stall_duration : {Duration(500ms), Duration(1h)}) {
    cluster_.get_client().set_file_stall_duration(stall_duration);
    const auto write_count = std::make_shared<int>();
    const ClusterFile current = cluster_.get_cluster_file();
    Database& database = open_database(
        {current.cluster_id, current.coordinators},
        {.on_cluster_file_change = [write_count](const ClusterFile&) { ++*write_count; }});
    EXPECT_EQ(commit_key(database, 1500ms), "ok");
    EXPECT_EQ(*write_count, stall_duration < 1s ? 1 : 0);
  }
}

TEST_F(ClientBesideFailure, ReadsOfADeadTeamDelayNoReadVersion) {
  for (Process* node : cluster_.find_roles(RoleKind::storage)) node->lose_power();
  const auto read_key = [](Transaction& transaction) { return transaction.get("key"); };
  for (uint32_t count = 0; count < 4 * client::ReadAdmission::kInitialLimit; ++count) {
    static_cast<void>(
        start_task(run_transaction(database_, database_.get_default_tenant(), read_key)));
  }
  world_.run_for(3s);
  for (int count = 0; count < 10; ++count, world_.run_for(500ms)) {
    transaction_.reset();
    ASSERT_EQ(wait_for_outcome(start_task(transaction_.get_read_version()), 100ms), "ok");
  }
}

}  // namespace
}  // namespace cirrus::simulator
