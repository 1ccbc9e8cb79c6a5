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
    ASSERT_NO_FATAL_FAILURE(transfer_holder());
    crash_other_nodes();
  }

  void transfer_holder() {
    // This runs the world, which must not let `holder` obtain a confirmation before the crashes.
    storage_nodes = cluster->find_roles(RoleKind::storage);
    const Metadata metadata = get_metadata();
    former_team = get_owner("default");
    Team source = *metadata.find_team(former_team);
    Team destination =
        *metadata.find_team(former_team == kFirstTeamId ? kFirstTeamId + 1 : kFirstTeamId);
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
  }

  void crash_other_nodes() {
    for (Process* node : storage_nodes) {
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
    EXPECT_TRUE(fetch_reported_losses(*cluster).empty());
    ASSERT_EQ(describe(run_recover()), "ok");
    EXPECT_TRUE(fetch_reported_losses(*cluster).empty());
    EXPECT_TRUE(get_metadata().is_abandoned(former_team));
    expect_all_rows_and_repair();
  }

  TeamId former_team = kNoTeam;
  Process* holder = nullptr;
  ProcessList storage_nodes;
  ProcessList teammates;
  bool has_copy_arrived = false;
};

TEST_F(QuarantinedLastCopy, SeedsATeamWithoutALoss) {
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

TEST_F(QuarantinedLastCopy, KeepsItsRangesBlockedAlthoughTheirLossIsAccepted) {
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

TEST_F(QuarantinedLastCopy, PlanWaitsWhileItsDiskIsStalled) {
  restart_teammates();
  holder->stall_disk(5s);
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  EXPECT_EQ(plan->state, PlanState::collecting);
  EXPECT_NE(plan->waiting_for.find(holder->get_address().to_string()), std::string::npos);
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

Task<Status> append_step(Transaction& transaction, size_t step) {
  transaction.apply_atomic(MutationType::append_if_fits, "steps", fmt::format("{},", step));
  transaction.set("padding", Bytes(90'000, static_cast<char>(step)));
  co_return Status();
}

// Only the logs have the last commits of the former team, in several batches. The parameter says
// whether power losses interrupt their replay.
class OutdatedLastCopy : public QuarantinedLastCopy, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(QuarantinedLastCopy::SetUp());
    write_values("new");
    for (size_t step = 0; step < 30; ++step) {
      const auto body = [step](Transaction& transaction) { return append_step(transaction, step); };
      Transaction transaction(get_database());
      ASSERT_EQ(describe(cluster->run(run_transaction(transaction, body))), "ok");
      steps += fmt::format("{},", step);
    }
    restart_teammates();
  }

  // Returns whether `holder` has started a continuation within 30 s.
  bool wait_for_continuation() {
    const size_t count = continuation_count;
    return cluster->get_world().run_until([&] { return continuation_count > count; }, 30s);
  }

  // Interrupts each attempt later than the previous one, until the continuation has completed.
  void interrupt_continuations() {
    ASSERT_TRUE(wait_for_continuation());
    Duration delay = 2ms;
    do {
      ASSERT_LT(delay, 10s);
      run_for(delay);
      delay += delay / 2;
      holder->lose_power();
      holder->restart();
    } while (wait_for_continuation());
  }

  Bytes steps;
  size_t continuation_count = 0;
};

TEST_P(OutdatedLastCopy, ReadsEachLaterCommitFromTheLogsOnce) {
  cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
    if (event.name == "storage_continuation_started") ++continuation_count;
  });
  EXPECT_TRUE(fetch_reported_losses(*cluster).empty());
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, true))), "ok");
  if (GetParam()) ASSERT_NO_FATAL_FAILURE(interrupt_continuations());
  run_for(90s);
  cluster->reopen_database();
  ASSERT_EQ(read_values(), make_values("new"));
  EXPECT_EQ(*cluster->get_value("steps"), steps);
  for (int count = 0; count < 3; ++count) cluster->add_machine({kStorageOnly});
  expect_full_service();
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutPowerLosses, OutdatedLastCopy, testing::Bool());

// A member of the former team returns on a disk from before the last commits, and all logs are
// lost.
class NewestCopyInQuarantine : public QuarantinedLastCopy {
 protected:
  void SetUp() override {
    start_cluster(6);
    Process* member = list_members().front();
    take_snapshots({member});
    write_values("new");
    run_for(kPersistenceDelay);
    ASSERT_NO_FATAL_FAILURE(transfer_holder());
    ASSERT_NO_FATAL_FAILURE(crash_other_nodes());
    restart_teammates();
    replace_disks(cluster->find_roles(RoleKind::log));
    replace_disks({member});
    run_for(20s);
  }
};

TEST_F(NewestCopyInQuarantine, PrecedesAnOlderOpenCopy) {
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, true));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, *plan, plan->losses, true))), "ok");
  run_for(90s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
}

// A lossy recovery has replaced both teams. One of the new teams is then lost, after an old copy of
// its rows has made way for a replica of the other.
using AbandonedLastCopy = ForcedRecovery;

TEST_F(AbandonedLastCopy, SuppliesItsRowsFromTheQuarantine) {
  start_cluster(6);
  const Team old_team = *get_metadata().find_team(get_owner("default"));
  const ProcessList old_members = list_members();
  replace_disks(cluster->find_roles(RoleKind::log));
  run_for(20s);
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, true));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, *plan, plan->losses, true))), "ok");
  std::optional<Metadata> metadata;
  for (int poll_count = 0; !metadata || !metadata->is_abandoned(old_team.id); ++poll_count) {
    ASSERT_LT(poll_count, 10'000);
    run_for(10ms);
    metadata = cluster->inspect_with_metadata().metadata;
  }
  const Process* const first_member = list_members().front();
  const NodeInfo holder = std::ranges::find_if(old_team.members, [&](const TeamMember& member) {
                            return member.node.address != first_member->get_address();
                          })->node;
  for (Process* node : old_members) {
    if (node != first_member) node->lose_power();
  }
  Team other_team = std::ranges::find_if(metadata->get_teams(), [&](const auto& entry) {
                      return entry.first != get_owner("default");
                    })->second;
  other_team.members.push_back({.node = holder});
  auto call = cluster->get_transport().call(
      cluster->inspect().view->transaction_roles.sequencer.get_endpoint(),
      ProposeDeltaRequest{{metadata->get_version(), {PutTeam{other_team}}}});
  ASSERT_TRUE(cluster->run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok());
  cluster->get_process(holder.address).restart();
  // The holder may leave its team only if that is fully replicated, whichever team is repaired
  // first.
  cluster->add_machine({kStorageOnly});
  run_for(kPersistenceDelay);
  ASSERT_TRUE(has_quarantined_file(cluster->get_process(holder.address)));
  for (Process* node : list_members()) node->lose_power();

  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
}

// One table block of the default tenant is damaged in the former copy.
class DamagedLastCopy : public QuarantinedLastCopy {
 protected:
  void SetUp() override {
    engine = EngineKind::native;
    start_cluster(6);
    for (size_t index = 0; index < 100; ++index) {
      const Status status = cluster->set_value(fmt::format("row{:02}", index), make_value(index));
      ASSERT_EQ(describe(status), "ok");
    }
    run_for(kPersistenceDelay);
    ASSERT_NO_FATAL_FAILURE(transfer_holder());
    ASSERT_NO_FATAL_FAILURE(crash_other_nodes());
    restart_teammates();
    ASSERT_GT(damage_quarantined_value(make_value(50)), 0);
  }

  static Bytes make_value(size_t index) { return Random(index).draw_bytes(4000); }

  // Returns the count of damaged files.
  size_t damage_quarantined_value(const Bytes& value) {
    SimulatedFileSystem file_system(holder->get_device());
    return std::ranges::count_if(holder->get_device().image.list_files(), [&](const auto& path) {
      if (!path.starts_with(kQuarantinePrefix)) return false;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, kMebibyte)->find(value.substr(2000, 16));
      return offset != Bytes::npos && file->write(offset, "damaged!").is_ok();
    });
  }
};

TEST_F(DamagedLastCopy, SuppliesItsReadableRows) {
  ASSERT_EQ(describe(run_recover()), "ok");
  // The first member of the new team can serve the extracted rows only after another plan.
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  EXPECT_EQ(*cluster->get_value("row10"), make_value(10));
  EXPECT_EQ(*cluster->get_value("row50"), std::nullopt);
  EXPECT_EQ(*cluster->get_value("row90"), make_value(90));
}

// The description of the former copy is intact, so a salvage chooses it.
class UnreadableLastCopy : public QuarantinedLastCopy {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(QuarantinedLastCopy::SetUp());
    restart_teammates();
  }

  void remove_engine_files() {
    DiskImage& image = holder->get_device().image;
    for (const std::string& path : image.list_files()) {
      if (path.starts_with(kQuarantinePrefix) && !path.ends_with("former-copy")) image.remove(path);
    }
  }

  void observe_salvage(bool should_remove_files) {
    cluster->get_world().get_trace().add_observer([=, this](const TraceEvent& event) {
      if (event.name != "salvage_planned" || std::exchange(is_salvage_planned, true)) return;
      if (should_remove_files) remove_engine_files();
    });
  }

  // The first write reaches a commit proxy before the controller has reviewed the seeded team.
  void expect_suspension() {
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

TEST_F(UnreadableLastCopy, VoidsThePlanThatWouldContinueIt) {
  remove_engine_files();
  ASSERT_EQ(describe(run_recover()), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].parts.at(0).best_copy, std::nullopt);
  EXPECT_EQ(read_values(), make_values("old", losses, "unavailable"));
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old", losses, "absent"));
}

TEST_F(UnreadableLastCopy, KeepsItsSeededTeamSuspended) {
  observe_salvage(/*should_remove_files=*/true);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, true))), "ok");
  expect_suspension();
  expect_service_after_second_salvage();
}

TEST_F(UnreadableLastCopy, KeepsItsSeededTeamSuspendedAfterALossOfLogs) {
  remove_engine_files();
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  observe_salvage(/*should_remove_files=*/false);
  accept_reported_losses(*cluster);
  expect_suspension();
  expect_service_after_second_salvage();
}

}  // namespace
}  // namespace cirrus::simulator
