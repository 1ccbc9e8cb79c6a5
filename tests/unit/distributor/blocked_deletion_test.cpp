#include "roles/distributor/tenant_changes.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

// The deletion of `blocked_tenant` waits for its check, because all members of its team are paused.
class BlockedDeletion : public ForcedRecovery {
 protected:
  void SetUp() override {
    start_cluster(6);
    for (int index = 0; index < 16; ++index) {
      const Bytes name = fmt::format("empty{}", index);
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(name))), "ok");
      (get_owner(name) == get_owner("default") ? blocked_tenant : other_tenant) = name;
    }
    ASSERT_FALSE(blocked_tenant.empty() || other_tenant.empty());
    members = list_members();
    for (Process* node : members) node->pause();
    blocked_deletion = start_deletion(blocked_tenant);
    run_for(200ms);
  }

  Future<Status> start_deletion(const Bytes& name) {
    return cluster->get_world().start(cluster->get_client(), get_database().delete_tenant(name));
  }

  // Commits the delta with which a deposed distributor removes a lock.
  Status unlock_tenant(const Bytes& name) {
    const ClusterSnapshot snapshot = cluster->inspect_with_metadata();
    const Metadata& metadata = *snapshot.metadata;
    ProposeDeltaRequest request;
    request.delta.base_version = metadata.get_version();
    request.delta.changes =
        distributor::plan_tenant_locks(metadata, {metadata.find_tenant_by_name(name)->id}, false);
    return cluster->run(
        propose_delta(snapshot.view->transaction_roles.sequencer.get_endpoint(), request));
  }

  Task<Status> propose_delta(rpc::Endpoint sequencer, ProposeDeltaRequest request) {
    const Result<ProposeDeltaReply> reply =
        co_await cluster->get_transport().call(sequencer, request);
    co_return reply.to_status();
  }

  Bytes blocked_tenant;
  Bytes other_tenant;
  ProcessList members;
  Future<Status> blocked_deletion;
};

TEST_F(BlockedDeletion, DoesNotDelayDeletionsOnOtherTeams) {
  const Future<Status> deletion = start_deletion(other_tenant);
  run_for(5s);
  EXPECT_FALSE(blocked_deletion.is_ready());
  ASSERT_TRUE(deletion.is_ready());
  EXPECT_EQ(describe(deletion.get_value()), "ok");
}

TEST_F(BlockedDeletion, RepeatsItsCheckAfterAForeignUnlockThatAnotherDeletionHasSeen) {
  ASSERT_EQ(describe(unlock_tenant(blocked_tenant)), "ok");
  ASSERT_EQ(describe(cluster->run(write_key(get_database(), blocked_tenant, "key", "value"))),
            "ok");
  const Future<Status> deletion = start_deletion(other_tenant);
  run_for(200ms);
  ASSERT_TRUE(deletion.is_ready());
  for (Process* node : members) node->resume();
  run_for(20s);
  ASSERT_TRUE(blocked_deletion.is_ready());
  EXPECT_EQ(describe(blocked_deletion.get_value()), "tenant_not_empty");
}

}  // namespace
}  // namespace cirrus::simulator
