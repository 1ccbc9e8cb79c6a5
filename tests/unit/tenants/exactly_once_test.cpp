#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "simulator/cluster/message_tap.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/security/test_authority.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// The faults affect `administrator_`, while `database_` observes the cluster and changes it too.
class TenantChangeOnce : protected MessageTap, public TransactionFixture {
 protected:
  explicit TenantChangeOnce(ClusterOptions options = make_cluster_options(3),
                            std::shared_ptr<rpc::TlsContext> tls = nullptr)
      : TransactionFixture(add_tap(std::move(options), *this)),
        administrator_(client_.emplace<Database>(
            client_.get_runtime(), cluster_.get_cluster_file(),
            DatabaseOptions{.transport = attach(client_, {.tls = std::move(tls)})})) {
    EXPECT_EQ(get_outcome_name(world_.run(client_, administrator_.create_tenant("shop"))), "ok");
  }

  static ClusterOptions add_tap(ClusterOptions options, MessageTap& tap) {
    options.tap = &tap;
    return options;
  }

  template <typename Request>
  void run_at_next_message(TapPoint point, std::function<void()> action) {
    subscribe<Request>(point, [action, has_run = std::make_shared<bool>()](const auto&) {
      if (!std::exchange(*has_run, true)) action();
    });
  }

  template <typename Request, typename Outcome>
  Future<Outcome> start_without_reply(Task<Outcome> change) {
    run_at_next_message<Request>(TapPoint::request_received,
                                 [this] { network_.isolate({&client_}); });
    const Future<Outcome> result = world_.start(client_, std::move(change));
    world_.run_for(1s);
    EXPECT_FALSE(result.is_ready());
    return result;
  }

  void block_emptiness_checks() {
    // The distributor would move to any stateless node that reaches the storage nodes.
    const ProcessList storage_nodes = cluster_.find_roles(RoleKind::storage);
    for (const Machine& machine : cluster_.get_machines()) {
      network_.partition({machine.nodes[0]}, storage_nodes);
    }
  }

  void reconnect_client() {
    network_.reset_connections(client_);
    network_.heal();
  }

  std::vector<TenantInfo> list_tenant(BytesView name) {
    return *cluster_.run(database_.list_tenants(make_single_key_range(name)));
  }

  Process& client_ = world_.add_process("administrator");
  Database& administrator_;
  Process& distributor_ = cluster_.find_role(RoleKind::distributor);
};

TEST_F(TenantChangeOnce, CreationWithALostReplyDoesNotUndoADeletion) {
  const auto creation =
      start_without_reply<ChangeTenantsRequest>(administrator_.create_tenant("a"));
  ASSERT_EQ(run_to_outcome(database_.delete_tenant("a")), "ok");
  reconnect_client();
  EXPECT_EQ(wait_for_outcome(creation), "ok");
  EXPECT_TRUE(list_tenant("a").empty());
}

TEST_F(TenantChangeOnce, CreationWithALostReplyReturnsItsCommitVersionAfterAPowerLoss) {
  Version proposal_version = 0;
  subscribe<ProposeDeltaRequest>(TapPoint::reply_sent, [&](const auto& call) {
    if (!call.decode_request().delta.request_outcome.has_value()) return;
    proposal_version = call.decode_reply()->commit_version;
  });
  const auto creation = start_without_reply<ChangeTenantsRequest>(
      administrator_.commit_tenant_changes({.created_names = {"a"}}));
  const Version expected_version = proposal_version;
  ASSERT_GT(expected_version, 0);
  ASSERT_EQ(run_to_outcome(database_.delete_tenant("a")), "ok");
  // The outcome is then only in a snapshot of the metadata.
  world_.run_for(60s);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  for (Process* node : cluster_.get_nodes()) node->restart();
  reconnect_client();
  ASSERT_EQ(wait_for_outcome(creation), "ok");
  EXPECT_EQ(*creation.get_value(), expected_version);
}

TEST_F(TenantChangeOnce, QuotaWithALostReplyDoesNotUndoALaterOneAfterAPowerLoss) {
  const auto change = start_without_reply<SetTenantQuotaRequest>(
      administrator_.set_tenant_quota("shop", {.commits_per_second = 111}));
  ASSERT_EQ(list_tenant("shop").at(0).quota.commits_per_second, 111);
  ASSERT_EQ(run_to_outcome(database_.set_tenant_quota("shop", {.commits_per_second = 777})), "ok");
  // The outcome is then only in a snapshot of the metadata.
  world_.run_for(60s);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  for (Process* node : cluster_.get_nodes()) node->restart();
  reconnect_client();
  EXPECT_EQ(wait_for_outcome(change), "ok");
  EXPECT_EQ(list_tenant("shop").at(0).quota.commits_per_second, 777);
}

TEST_F(TenantChangeOnce, CreationWithALostReplyHasAnUnknownOutcomeAfterARestore) {
  const ProcessList nodes = cluster_.get_nodes();
  std::vector<DiskImage> snapshots;
  for (Process* node : nodes) snapshots.push_back(node->snapshot_disk());
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  const auto creation =
      start_without_reply<ChangeTenantsRequest>(administrator_.create_tenant("a"));
  ASSERT_EQ(list_tenant("a").size(), 1);
  for (Process* node : nodes) node->lose_power();
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->restore_disk(snapshots[index]);
    nodes[index]->restart();
  }
  reconnect_client();
  EXPECT_EQ(wait_for_outcome(creation), "commit_unknown_result_fatal");
  cluster_.reopen_database();
  EXPECT_EQ(run_to_outcome(cluster_.get_database().find_tenant_id("a")), "tenant_not_found");
}

TEST_F(TenantChangeOnce, ConcurrentQuotaEditsAllApply) {
  const auto increment_rate = [](TenantQuota& quota) { ++quota.reads_per_second; };
  std::array<Future<Result<TenantQuota>>, 8> edits;
  for (auto& edit : edits) edit = start_task(database_.update_quota("shop", increment_rate));
  for (const auto& edit : edits) ASSERT_EQ(wait_for_outcome(edit), "ok");
  EXPECT_EQ(list_tenant("shop").at(0).quota.reads_per_second, edits.size());
}

TEST_F(TenantChangeOnce, RefusedDeletionDoesNotApplyWhenItsFirstTransmissionArrives) {
  ASSERT_EQ(run_to_outcome(write_key(database_, "shop", "key", "value")), "ok");
  int transmission_count = 0;
  subscribe<ChangeTenantsRequest>(TapPoint::request_received,
                                  [&](const auto&) { ++transmission_count; });
  // It arrives after the silence timeout of its connection, but before its expiry.
  run_at_next_message<ChangeTenantsRequest>(TapPoint::request_sent, [this] {
    network_.delay_traffic(client_, distributor_, 4s);
    world_.call_after(10ms, [this] { network_.heal(); });
  });
  const auto deletion = world_.start(client_, administrator_.delete_tenant("shop"));
  ASSERT_EQ(wait_for_outcome(deletion), "tenant_not_empty");
  ASSERT_EQ(run_to_outcome(run_transaction(database_, database_.open_tenant("shop"), clear_keys)),
            "ok");
  ASSERT_EQ(transmission_count, 1);
  world_.run_for(5s);
  ASSERT_EQ(transmission_count, 2);
  EXPECT_EQ(list_tenant("shop").size(), 1);
}

TEST_F(TenantChangeOnce, AbandonedDeletionDoesNotApplyAfterItsExpiry) {
  block_emptiness_checks();
  ASSERT_FALSE(world_.try_run(client_, administrator_.delete_tenant("shop"), 1s).has_value());
  ASSERT_TRUE(list_tenant("shop").at(0).is_locked);
  world_.run_for(4500ms);
  ASSERT_TRUE(list_tenant("shop").at(0).is_locked);
  network_.heal();
  world_.run_for(10s);
  EXPECT_EQ(run_to_outcome(write_key(database_, "shop", "key", "value")), "ok");
}

TEST_F(TenantChangeOnce, ExpiredDeletionUnlocksItsTenantDuringOtherDeletions) {
  block_emptiness_checks();
  ASSERT_FALSE(world_.try_run(client_, administrator_.delete_tenant("shop"), 1s).has_value());
  world_.run_for(4500ms);
  ASSERT_TRUE(list_tenant("shop").at(0).is_locked);
  network_.heal();
  for (int deletion_count = 0; deletion_count < 10; ++deletion_count) {
    ASSERT_EQ(run_to_outcome(database_.create_tenant("other")), "ok");
    ASSERT_EQ(run_to_outcome(database_.delete_tenant("other")), "ok");
    world_.run_for(500ms);
  }
  EXPECT_FALSE(list_tenant("shop").at(0).is_locked);
}

TEST_F(TenantChangeOnce, QueuedRetransmissionKeepsItsTenantsLocked) {
  for (const Process* node : cluster_.find_roles(RoleKind::storage)) {
    network_.delay_traffic(distributor_, *node, 40ms);
  }
  const auto start_slow_deletion = [this](BytesView prefix) {
    std::vector<Bytes> names(200);
    for (int index = 0; Bytes & name : names) name = fmt::format("{}{}", prefix, index++);
    EXPECT_EQ(run_to_outcome(database_.change_tenants({.created_names = names})), "ok");
    return start_task(database_.change_tenants({.deleted_names = names}));
  };
  const Duration start_time = world_.get_time();
  // Each check takes 8 s. That of `second` runs between two transmissions of `first`.
  const Future<Status> first = start_slow_deletion("a");
  world_.run_for(6s);
  const Future<Status> second = start_slow_deletion("b");
  ASSERT_FALSE(first.is_ready());
  EXPECT_EQ(wait_for_outcome(first), "ok");
  EXPECT_EQ(wait_for_outcome(second), "ok");
  EXPECT_LT(world_.get_time() - start_time, 20s) << "a check was repeated";
}

TEST_F(TenantChangeOnce, DeletionFinishesAlthoughItsCheckOutlastsTheExpiry) {
  std::vector<Bytes> names(200);
  for (int index = 0; Bytes & name : names) name = std::to_string(index++);
  ASSERT_EQ(run_to_outcome(database_.change_tenants({.created_names = names})), "ok");
  for (const Process* node : cluster_.find_roles(RoleKind::storage)) {
    network_.delay_traffic(distributor_, *node, 40ms);
  }
  const Duration start_time = world_.get_time();
  ASSERT_EQ(wait_for_outcome(start_task(database_.change_tenants({.deleted_names = names}))), "ok");
  EXPECT_GT(world_.get_time() - start_time, 5s);
  EXPECT_EQ(cluster_.run(database_.list_tenants())->size(), 2);
}

TEST_F(TenantChangeOnce, DeletionSucceedsWhenItsDistributorCrashesAfterTheCommit) {
  subscribe<ProposeDeltaRequest>(TapPoint::reply_received, [this](const auto& call) {
    if (call.decode_request().delta.request_outcome.has_value() && distributor_.is_running()) {
      distributor_.crash();
    }
  });
  EXPECT_EQ(run_to_outcome(database_.delete_tenant("shop")), "ok");
  EXPECT_FALSE(distributor_.is_running());
}

TEST_F(TenantChangeOnce, OversizedChangeIsRefused) {
  std::vector<Bytes> names(12'000);
  for (int index = 0; Bytes & name : names) name = fmt::format("{:0900}", index++);
  EXPECT_EQ(run_to_outcome(database_.change_tenants({.created_names = names})),
            "transaction_too_large");
}

struct AdministratorAuthority : rpc::TestAuthority {
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options = make_cluster_options(3);
    options.transport.tls = options.database.transport.tls = authority.issue({rpc::Access::node});
    return options;
  }

  std::shared_ptr<rpc::TlsContext> administrator_tls = issue({rpc::Access::administrator});
};

class RevokedTenantChange : protected AdministratorAuthority, public TenantChangeOnce {
 protected:
  RevokedTenantChange() : TenantChangeOnce(make_options(*this), administrator_tls) {}
};

TEST_F(RevokedTenantChange, AppliedDeletionIsNotReportedAsDenied) {
  const auto deletion =
      start_without_reply<ChangeTenantsRequest>(administrator_.delete_tenant("shop"));
  auto call = cluster_.get_transport().call(
      {cluster_.inspect().view->controller, kControllerService},
      ConfigureRequest{.credentials_to_revoke = {administrator_tls->get_credential().id}});
  ASSERT_EQ(run_to_outcome(make_task<Result<ConfigureRequest::Reply>>(std::move(call))), "ok");
  world_.run_for(200ms);
  reconnect_client();
  EXPECT_EQ(wait_for_outcome(deletion), "commit_outcome_denied");
  EXPECT_TRUE(list_tenant("shop").empty());
}

}  // namespace
}  // namespace cirrus::simulator
