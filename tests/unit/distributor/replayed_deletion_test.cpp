#include "client/transaction.h"
#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/distributor/distributor.h"
#include "runtime/combinators.h"
#include "unit/distributor/expected_loss.h"

namespace cirrus::simulator {
namespace {

Task<Status> append_and_replace(Transaction& transaction, Bytes key) {
  transaction.apply_atomic(MutationType::append_if_fits, "log", "x");
  transaction.clear_range("last/", "last0");
  transaction.set(key, "value");
  co_return Status();
}

// One member each of two teams returns on an old disk, and all their teammates are lost. A dead
// member of a third team keeps the logs from being trimmed, so the two replay all that happened.
class ReplayedDeletion : public testing::Test {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options = make_cluster_options(9);
    options.roles.distributor->failure_timeout = 1h;
    options.roles.distributor->max_moves_per_team = 0;
    options.roles.distributor->salvage_timeout = 5s;
    return options;
  }

  void SetUp() override {
    ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
    cluster.get_world().run_for(10s);
    const Metadata metadata = get_metadata();
    range = get_tenant_range(metadata.find_tenant_by_name("default")->id);
    for (const auto& [id, team] : metadata.get_teams()) {
      teams.insert(id == get_owner() ? teams.begin() : teams.end(), team);
    }
    ASSERT_EQ(teams.size(), 3);
    get_first_member(2).crash();
    cluster.get_world().run_for(40s);
    for (const size_t index : {0, 1}) old_disks.push_back(get_first_member(index).snapshot_disk());
  }

  Metadata get_metadata() { return *cluster.inspect_with_metadata().metadata; }
  TeamId get_owner() { return get_metadata().get_shards().find(range.begin).value.owner; }
  Process& get_first_member(size_t team_index) {
    return cluster.get_process(teams[team_index].members[0].node.address);
  }

  template <typename Request>
  void send_request(const rpc::Endpoint& endpoint, const Request& request,
                    Duration later_duration = 20s) {
    using Outcome = Result<typename Request::Reply>;
    const Outcome reply =
        cluster.run(make_task<Outcome>(cluster.get_transport().call(endpoint, request)));
    ASSERT_EQ(describe(reply.to_status()), "ok");
    cluster.get_world().run_for(later_duration);
  }

  rpc::Endpoint get_controller() {
    return {cluster.inspect().view->controller, kControllerService};
  }

  void move_range(TeamId destination) {
    write_rows();
    const AssignShard move{range, {get_owner(), destination}};
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}});
    ASSERT_EQ(get_owner(), destination);
    write_rows();
  }

  void restore_old_disks() {
    const Metadata metadata = get_metadata();
    for (const size_t index : {0, 1}) {
      for (const TeamMember& member : metadata.find_team(teams[index].id)->members) {
        cluster.get_process(member.node.address).lose_power();
      }
      get_first_member(index).crash();
      get_first_member(index).restore_disk(old_disks[index]);
    }
    // The second start finds on its disk what the first one has replayed.
    for (int start_count = 0; start_count < 2; ++start_count) {
      for (const size_t index : {0, 1}) get_first_member(index).restart();
      cluster.get_world().run_for(40s);
    }
  }

  // Each call appends a byte to "log", and replaces the row "last/N" by the next one.
  void write_rows() {
    const Bytes key = fmt::format("last/{}", ++write_count);
    const auto body = [&](Transaction& transaction) {
      return append_and_replace(transaction, key);
    };
    Transaction transaction(cluster.get_database());
    const Status status = cluster.run(run_transaction(transaction, body));
    ASSERT_EQ(describe(status), "ok");
  }

  void expect_all_rows() {
    const auto expect_value = [&](const Bytes& key, const std::optional<Bytes>& expected) {
      const Result<std::optional<Bytes>> value = cluster.get_value(key);
      ASSERT_EQ(describe(value.to_status()), "ok");
      EXPECT_EQ(*value, expected) << key;
    };
    expect_value("key", "value");
    expect_value("log", Bytes(write_count, 'x'));
    expect_value(fmt::format("last/{}", write_count), "value");
    for (size_t index = 1; index < write_count; ++index)
      expect_value(fmt::format("last/{}", index), std::nullopt);
  }

  void expect_recovery_from_old_disks() {
    restore_old_disks();
    EXPECT_TRUE(fetch_reported_losses(cluster).empty());
    ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
    cluster.get_world().run_for(20s);
    expect_all_rows();
  }

  SimulatedCluster cluster{1, make_options()};
  KeyRange range;
  std::vector<Team> teams;  // The first one owns `range` on the old disks.
  std::vector<DiskImage> old_disks;
  size_t write_count = 0;
};

TEST_F(ReplayedDeletion, OfAMovedShardKeepsTheLastCopy) {
  move_range(teams[1].id);
  expect_recovery_from_old_disks();
}

TEST_F(ReplayedDeletion, OfAReturnedShardKeepsTheLastCopy) {
  move_range(teams[1].id);
  move_range(teams[0].id);
  expect_recovery_from_old_disks();
}

TEST_F(ReplayedDeletion, OfAMembershipKeepsTheLastCopy) {
  const NodeId node = teams[0].members[0].node.id;
  cluster.add_machine({kStorageOnly});
  send_request(get_controller(), ConfigureRequest{.nodes_to_drain = {node}});
  ASSERT_EQ(get_metadata().find_team_of_node(node), nullptr);
  ASSERT_EQ(describe(cluster.set_value("later key", "value")), "ok");
  restore_old_disks();
  EXPECT_TRUE(fetch_reported_losses(cluster).empty());
  ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
  for (const char* key : {"key", "later key"}) EXPECT_EQ(*cluster.get_value(key), "value");
}

// The last commit before a move's end is on no disk of the destination until that persists again.
class DeletionAfterAMove : public ReplayedDeletion {
 protected:
  void move_range_with_late_commit() {
    const AssignShard move{range, {teams[0].id, teams[1].id}};
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}}, 2s);
    ASSERT_EQ(describe(cluster.set_value("late key", "value")), "ok");
    ASSERT_EQ(get_owner(), teams[0].id);
    for (int poll_count = 0; get_owner() != teams[1].id; ++poll_count) {
      ASSERT_LT(poll_count, 200);
      cluster.get_world().run_for(100ms);
    }
  }

  ProcessList list_members(size_t team_index) {
    ProcessList members;
    for (const TeamMember& member : teams[team_index].members)
      members.push_back(&cluster.get_process(member.node.address));
    return members;
  }

  void expect_recovery_from_source() {
    for (Process* member : list_members(1)) member->lose_power();
    cluster.get_world().run_for(20s);
    ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
    cluster.get_world().run_for(20s);
    accept_reported_losses(cluster);
    const Result<std::optional<Bytes>> value = cluster.get_value("late key");
    ASSERT_EQ(describe(value.to_status()), "ok");
    EXPECT_EQ(*value, "value");
  }
};

TEST_F(DeletionAfterAMove, WaitsUntilTheDestinationHasPersistedTheMove) {
  move_range_with_late_commit();
  cluster.get_world().run_for(4s);
  for (Process* member : list_members(1)) member->stall_disk(1h);
  cluster.get_world().run_for(3s);
  expect_recovery_from_source();
}

TEST_F(DeletionAfterAMove, WaitsUntilTheSourceHasPersistedTheMove) {
  move_range_with_late_commit();
  cluster.get_world().run_for(4s);
  for (Process* member : list_members(0)) member->stall_disk(4s);
  cluster.get_world().run_for(3s);
  expect_recovery_from_source();
}

}  // namespace
}  // namespace cirrus::simulator
