// A salvage uses the last copy of a team, which a former member has quarantined.

#include "protocol/sequencer_messages.h"
#include "runtime/combinators.h"
#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

// `holder` leaves the team of the default tenant for the other one. All other storage nodes fail
// once its checkpoint has arrived.
class QuarantinedLastCopy : public ForcedRecovery {
 protected:
  void SetUp() override {
    start_cluster(6);
    const Metadata metadata = get_metadata();
    former_team = get_owner("default");
    Team source = *metadata.find_team(former_team);
    Team destination =
        *metadata.find_team(former_team == kFirstTeamId ? kFirstTeamId + 1 : kFirstTeamId);
    const ProcessList nodes = cluster->find_roles(RoleKind::storage);
    holder = &cluster->get_process(source.members.back().node.address);
    cluster->get_process(destination.members.back().node.address).crash();
    destination.members.pop_back();
    for (const TeamMember& member : destination.members) {
      teammates.push_back(&cluster->get_process(member.node.address));
    }
    destination.members.push_back({.node = source.members.back().node});
    source.members.pop_back();
    // Without its confirmation, `holder` keeps the former copy during the rebuild.
    cluster->get_process(source.members.back().node.address).crash();
    cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
      has_copy_arrived |= event.name == "storage_checkpoint_received";
    });
    auto call = cluster->get_transport().call(
        cluster->inspect().view->transaction_roles.sequencer.get_endpoint(),
        ProposeDeltaRequest{{metadata.get_version(), {PutTeam{source}, PutTeam{destination}}}});
    ASSERT_TRUE(cluster->run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok());
    ASSERT_TRUE(cluster->get_world().run_until([&] { return has_copy_arrived; }, 30s));
    for (Process* node : nodes) {
      if (node != holder && node->is_running()) node->crash();
    }
    run_for(10s);
    ASSERT_TRUE(has_quarantined_file(*holder));
  }

  void restart_teammates() {
    for (Process* node : teammates) node->restart();
    run_for(kPersistenceDelay);
  }

  void expect_all_rows_and_repair() {
    EXPECT_EQ(read_values(), make_values("old"));
    for (int count = 0; count < 3; ++count) cluster->add_machine({kStorageOnly});
    expect_full_service();
  }

  void expect_salvage_from_holder() {
    ASSERT_EQ(describe(run_recover()), "ok");
    const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
    ASSERT_EQ(losses.size(), 1);
    EXPECT_EQ(losses[0].team, former_team);
    ASSERT_EQ(losses[0].parts.size(), 1);
    EXPECT_EQ(losses[0].parts[0].best_copy, holder->get_address());
    EXPECT_GT(losses[0].parts[0].missing_version_count, 0);
    EXPECT_TRUE(losses[0].unused_former_copies.empty());
    EXPECT_EQ(read_values(), make_values("old", losses, "unavailable"));
    accept_losses();
    expect_all_rows_and_repair();
  }

  TeamId former_team = kNoTeam;
  Process* holder = nullptr;
  ProcessList teammates;
  bool has_copy_arrived = false;
};

TEST_F(QuarantinedLastCopy, SeedsATeamOnceItsAgeIsAccepted) {
  restart_teammates();
  expect_salvage_from_holder();
}

TEST_F(QuarantinedLastCopy, IsUsedOnlyAfterTheOpenCopyHasAnotherReplica) {
  ASSERT_EQ(describe(run_recover()), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].team, former_team);
  EXPECT_EQ(losses[0].parts.at(0).best_copy, std::nullopt);
  EXPECT_EQ(losses[0].unused_former_copies, std::vector{holder->get_address()});

  for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
  run_for(kPersistenceDelay);
  expect_salvage_from_holder();
}

TEST_F(QuarantinedLastCopy, KeepsItsRangesDeferredAlthoughTheirLossIsAccepted) {
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  run_for(kPersistenceDelay);
  ASSERT_EQ(get_owner("default"), former_team);

  for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
  run_for(kPersistenceDelay);
  expect_salvage_from_holder();
}

TEST_F(QuarantinedLastCopy, RangesBecomeEmptyOnceAnOperatorHasRemovedIt) {
  ASSERT_EQ(describe(run_recover()), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  DiskImage& image = holder->get_device().image;
  for (const std::string& path : image.list_files()) {
    if (path.starts_with(kQuarantinePrefix)) image.remove(path);
  }
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old", losses, "absent"));
}

TEST_F(QuarantinedLastCopy, PlanWithoutLogsUsesIt) {
  restart_teammates();
  replace_disks(cluster->find_roles(RoleKind::log));
  run_for(20s);
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, true));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  for (const LossReport& loss : plan->losses) {
    for (const LostRows& rows : loss.parts) EXPECT_TRUE(rows.best_copy.has_value());
  }
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, *plan, plan->losses, true))), "ok");
  run_for(90s);
  cluster->reopen_database();
  expect_all_rows_and_repair();
}

// The description of the former copy is intact, so a salvage chooses it.
class UnreadableLastCopy : public QuarantinedLastCopy {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(QuarantinedLastCopy::SetUp());
    restart_teammates();
    DiskImage& image = holder->get_device().image;
    for (const std::string& path : image.list_files()) {
      if (path.starts_with(kQuarantinePrefix) && !path.ends_with("former-copy")) image.remove(path);
    }
  }

  // The first write reaches a commit proxy before the controller has reviewed the seeded team.
  void accept_losses_and_expect_suspension() {
    cluster->get_world().get_trace().add_observer(
        [this](const TraceEvent& event) { is_salvage_planned |= event.name == "salvage_planned"; });
    accept_reported_losses(*cluster);
    ASSERT_TRUE(cluster->get_world().run_until([&] { return is_salvage_planned; }, 60s));
    cluster->reopen_database();
    for (const Bytes& name : names) {
      const auto status = cluster->get_world().try_run(
          cluster->get_client(), write_key(get_database(), name, "key", "blind"), 5s);
      const bool is_acknowledged = status.has_value() && status->is_ok();
      EXPECT_EQ(is_acknowledged, get_owner(name) != get_owner("default")) << name;
    }
    EXPECT_TRUE(get_metadata().find_team(get_owner("default"))->seed_copy_id.has_value());
  }

  void expect_service_after_second_salvage() {
    ASSERT_EQ(describe(run_recover()), "ok");
    accept_losses();
    for (int count = 0; count < 3; ++count) cluster->add_machine({kStorageOnly});
    expect_full_service();
  }

  bool is_salvage_planned = false;
};

TEST_F(UnreadableLastCopy, KeepsItsSeededTeamSuspended) {
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses_and_expect_suspension();
  expect_service_after_second_salvage();
}

TEST_F(UnreadableLastCopy, KeepsItsSeededTeamSuspendedAfterALossOfLogs) {
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses_and_expect_suspension();
  expect_service_after_second_salvage();
}

}  // namespace
}  // namespace cirrus::simulator
