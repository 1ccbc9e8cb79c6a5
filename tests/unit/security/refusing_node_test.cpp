#include "unit/security/test_authority.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// The parameter says whether both clusters use TLS.
class RefusingNode : protected rpc::TestAuthority,
                     public TransactionFixture,
                     public testing::WithParamInterface<bool> {
 protected:
  RefusingNode() : TransactionFixture(make_options(*this)) {}

  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options;
    options.machines.resize(3);
    options.coordinator_count = 3;
    options.configuration.commit_proxy_count = 1;
    options.configuration.read_version_proxy_count = 1;
    if (GetParam()) {
      options.transport.tls = options.database.transport.tls = authority.issue({rpc::Access::node});
    }
    return options;
  }

  // Ends `node`, and starts a node of another cluster at its address.
  static void reuse_address(Process& node) {
    node.crash();
    node.set_main(sleep_in_process);
    node.restart();
    rpc::TransportOptions options{.cluster_id = "other"};
    if (GetParam()) options.tls = rpc::TestAuthority().issue({rpc::Access::node});
    auto& transport = node.emplace<rpc::Transport>(node.get_runtime(), options);
    ASSERT_TRUE(transport.listen(node.get_address()).is_ok());
  }

  static Task<> sleep_in_process(Runtime& /*runtime*/) { co_await sleep_forever(); }

  Future<Status> start_commit_without_reply() {
    network_.partition_one_way({&cluster_.find_role(RoleKind::commit_proxy)}, {&client_});
    transaction_.apply_atomic(MutationType::append_if_fits, "log", "x");
    const Future<Status> commit = start_task(transaction_.commit());
    world_.run_for(100ms);
    return commit;
  }

  Process& client_ = cluster_.get_client();
};

INSTANTIATE_TEST_SUITE_P(Tls, RefusingNode, testing::Bool());

TEST_P(RefusingNode, ReadsUseTheOtherReplicas) {
  reuse_address(cluster_.find_role(RoleKind::storage));
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(get_outcome_name(cluster_.get_value(std::to_string(index))), "ok");
  }
}

TEST_P(RefusingNode, WatchesUseTheOtherReplicas) {
  const Watch watch = transaction_.watch("key");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  const Future<Status> change = start_task(watch.wait_for_change());
  reuse_address(cluster_.find_role(RoleKind::storage));
  ASSERT_EQ(wait_for_outcome(change, 30s), "pending");
  ASSERT_TRUE(cluster_.set_value("key", "new").is_ok());
  EXPECT_EQ(wait_for_outcome(change, 1s), "ok");
}

TEST_P(RefusingNode, ReadWaitsForTheNextReadVersionProxy) {
  reuse_address(cluster_.find_role(RoleKind::read_version_proxy));
  world_.run_for(1ms);
  EXPECT_EQ(get_outcome_name(cluster_.get_value("key")), "ok");
}

TEST_P(RefusingNode, CommitWaitsForTheNextCommitProxy) {
  reuse_address(cluster_.find_role(RoleKind::commit_proxy));
  world_.run_for(1ms);
  EXPECT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
}

TEST_P(RefusingNode, OutcomeLookupOutlastsAnOutageWithOneReusedAddress) {
  const Future<Status> commit = start_commit_without_reply();
  Process& coordinator = cluster_.get_process(cluster_.get_cluster_file().coordinators[0]);
  ProcessList other_nodes = cluster_.get_nodes();
  std::erase(other_nodes, &coordinator);
  network_.partition({&client_}, other_nodes);
  network_.reset_connections(client_);
  network_.heal_one_way({&coordinator}, {&client_});
  reuse_address(coordinator);
  ASSERT_EQ(wait_for_outcome(commit, 15s), "pending");
  network_.heal();
  ASSERT_EQ(wait_for_outcome(commit), "ok");
  EXPECT_EQ(*cluster_.get_value("log"), "x");
}

// The client cannot tell whether its cluster still runs elsewhere, and applies the commit later.
TEST_P(RefusingNode, RefusalOfAllCoordinatorsDeniesTheOutcome) {
  const Future<Status> commit = start_commit_without_reply();
  for (Process* node : cluster_.get_nodes()) reuse_address(*node);
  network_.reset_connections(client_);
  network_.heal();
  if (!GetParam()) EXPECT_EQ(wait_for_outcome(commit, 4s), "pending");
  EXPECT_EQ(wait_for_outcome(commit, 3s), "commit_outcome_denied");
  EXPECT_EQ(get_outcome_name(cluster_.get_value("key", 1s)),
            GetParam() ? "permission_denied" : "wrong_cluster");
}

}  // namespace
}  // namespace cirrus::simulator
