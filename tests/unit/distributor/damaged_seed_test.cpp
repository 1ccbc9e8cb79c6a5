// A salvage keeps the readable rows of damaged copies.

#include "protocol/controller_messages.h"
#include "protocol/shard_messages.h"
#include "roles/storage/engine_selection.h"
#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

class DamagedSeed : public ForcedRecovery {
 protected:
  static constexpr size_t kRowCount = 100;

  static Bytes make_key(size_t index) { return fmt::format("row{:02}", index); }
  static Bytes make_value(size_t index) { return Random(index).draw_bytes(4000); }

  virtual void adjust_options(ClusterOptions& /*options*/) {}

  void SetUp() override {
    ClusterOptions options = make_cluster_options(3);
    options.engine = EngineKind::native;
    adjust_options(options);
    cluster.emplace(1, options);
    names.emplace_back("other");
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant("other"))), "ok");
    write_values("old");
    for (size_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(describe(cluster->set_value(make_key(index), make_value(index))), "ok");
    }
    run_for(2 * kPersistenceDelay);
    Team team = *get_metadata().find_team(get_owner("default"));
    std::ranges::sort(team.members, std::greater(),
                      [](const TeamMember& member) { return member.node.id; });
    first_member = team.members[0].node;
    for (const TeamMember& member : team.members)
      members.push_back(&cluster->get_process(member.node.address));
  }

  static void damage_row(Process& node, size_t index) {
    const Bytes pattern = make_value(index).substr(2000, 16);
    SimulatedFileSystem file_system(node.get_device());
    size_t file_count = 0;
    for (const std::string& path : node.get_device().image.list_files()) {
      if (!is_engine_table_path(path)) continue;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, kMebibyte)->find(pattern);
      if (offset != Bytes::npos && file->write(offset, "damaged!").is_ok()) ++file_count;
    }
    ASSERT_GT(file_count, 0);
  }

  std::set<size_t> find_missing_rows() {
    std::set<size_t> indexes;
    for (size_t index = 0; index < kRowCount; ++index) {
      const auto value = cluster->get_world().try_run(
          cluster->get_client(), read_key(get_database(), "default", make_key(index)), 5s);
      if (!value.has_value() || !value->is_ok() || **value != make_value(index))
        indexes.insert(index);
    }
    return indexes;
  }

  void damage_sole_copy() {
    for (Process* node : {members[1], members[2]}) node->crash();
    damage_row(*members[0], 50);
  }

  // The restart empties the cache, so that the read reaches the damaged block.
  void detect_damage() {
    members[0]->crash();
    members[0]->restart();
    run_for(5s);
    const auto value = cluster->get_world().try_run(
        cluster->get_client(), read_key(get_database(), "default", make_key(50)), 1s);
    ASSERT_FALSE(value.has_value() && value->is_ok());
  }

  CopyDescription describe_damaged_copy() {
    auto call =
        cluster->get_transport().call(first_member.get_storage_endpoint(), DescribeCopyRequest{});
    return *cluster->run(make_task<Result<CopyDescription>>(std::move(call)));
  }

  // Leaves space for half of the rows.
  void limit_free_space(bool is_capacity_hidden) {
    DiskDevice& device = members[0]->get_device();
    device.is_capacity_hidden = is_capacity_hidden;
    device.capacity_bytes = kRowCount * make_value(0).size() / 2;
    SimulatedFileSystem file_system(device);
    for (const std::string& path : device.image.list_files()) {
      if (path.find("ballast") != std::string::npos)
        ASSERT_TRUE(file_system.remove_recursively(path).is_ok());
    }
    device.capacity_bytes += device.image.get_used_bytes();
  }

  void expect_report_of_missing_space() {
    const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
    ASSERT_EQ(losses.size(), 1);
    EXPECT_EQ(losses[0].copies_without_space, std::vector{members[0]->get_address()});
    for (const LostRows& rows : losses[0].parts)
      EXPECT_NE(rows.best_copy, members[0]->get_address());
  }

  // The damaged copy is the newest one, and the two others are intact.
  void lose_logs_with_older_copies(bool is_capacity_hidden) {
    for (Process* node : {members[1], members[2]}) node->crash();
    write_values("new");
    run_for(kPersistenceDelay);
    damage_row(*members[0], 50);
    limit_free_space(is_capacity_hidden);
    detect_damage();
    replace_disks(cluster->find_roles(RoleKind::log));
    for (Process* node : {members[1], members[2]}) node->restart();
    ASSERT_EQ(describe(run_recover(true)), "ok");
  }

  // `rows` are damaged after the plan has chosen its sources.
  void salvage_without_logs(const std::vector<std::pair<Process*, size_t>>& rows) {
    const auto is_planned = std::make_shared<bool>(false);
    cluster->get_world().get_trace().add_observer(
        [is_planned](const TraceEvent& event) { *is_planned |= event.name == "salvage_planned"; });
    accept_plan_without_logs();
    ASSERT_TRUE(cluster->get_world().run_until([&] { return *is_planned; }, 60s));
    for (const auto& [node, index] : rows) damage_row(*node, index);
    run_for(90s);
    cluster->reopen_database();
  }

  void accept_plan_without_logs() {
    replace_disks(cluster->find_roles(RoleKind::log));
    run_for(10s);
    const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
    ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
  }

  void salvage_sole_copy() {
    for (Process* node : {members[1], members[2]}) node->crash();
    salvage_without_logs({{members[0], 50}});
  }

  void expect_suspension() {
    const auto status = cluster->get_world().try_run(
        cluster->get_client(), write_key(get_database(), "other", "blind", "value"), 5s);
    EXPECT_FALSE(status.has_value() && status->is_ok());
    EXPECT_EQ(read_values(), make_values("unavailable"));
  }

  // `current_value` is set if the copy and the logs have all commits of the team, so that its
  // readable rows are no loss.
  void expect_loss_of_damaged_blocks(const std::set<size_t>& damaged_rows,
                                     const std::optional<Bytes>& current_value = {}) {
    ASSERT_EQ(describe(run_recover()), "ok");
    expect_suspension();
    const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
    ASSERT_EQ(losses.size(), 1);
    ASSERT_EQ(losses[0].parts.size(), current_value.has_value() ? 1 : 2);
    EXPECT_EQ(losses[0].parts[0].best_copy, std::nullopt);
    EXPECT_EQ(losses[0].parts[0].tenants, std::vector<Bytes>{"default"});
    if (!current_value.has_value())
      EXPECT_EQ(losses[0].parts[1].best_copy, members[0]->get_address());

    accept_losses();
    EXPECT_EQ(read_values(), make_values(current_value.value_or("old")));
    for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
    expect_full_service();
    const std::set<size_t> missing_rows = find_missing_rows();
    EXPECT_TRUE(std::ranges::includes(missing_rows, damaged_rows));
    EXPECT_LE(missing_rows.size(), 5 * damaged_rows.size());
    EXPECT_TRUE(has_quarantined_file(*members[0]));
  }

  // The node verifies its files, because no client reads from it.
  void damage_and_verify_first_copy() {
    damage_row(*members[0], 50);
    members[0]->restart();
    run_for(2s);
    for (uint64_t position = 0;;) {
      auto call = cluster->get_transport().call(first_member.get_storage_endpoint(),
                                                VerifyFileRequest{position});
      const auto reply = cluster->run(make_task<Result<VerifyFileReply>>(std::move(call)));
      if (!reply.is_ok()) break;
      position = reply->next_position;
      ASSERT_NE(position, 0);
    }
  }

  void configure_cluster(ConfigureRequest request) {
    request.configuration_version = cluster->inspect().view->state.configuration.version;
    auto call = cluster->get_transport().call(
        {cluster->inspect().view->controller, kControllerService}, request);
    ASSERT_TRUE(cluster->run(make_task<Result<ConfigureRequest::Reply>>(std::move(call))).is_ok());
  }

  NodeInfo first_member;
  ProcessList members;  // In the order in which a salvage chooses among equal copies.
};

TEST_F(DamagedSeed, SoleCopyServesItsReadableRowsOnceTheLossIsAccepted) {
  salvage_sole_copy();
  expect_suspension();
  expect_loss_of_damaged_blocks({50}, "old");
}

TEST_F(DamagedSeed, SoleCopyIsUsableAfterARestart) {
  salvage_sole_copy();
  members[0]->crash();
  members[0]->restart();
  expect_loss_of_damaged_blocks({50}, "old");
}

TEST_F(DamagedSeed, SoleCopyIsUsableIfAReadHasFoundTheDamage) {
  damage_sole_copy();
  members[0]->crash();
  members[0]->restart();
  ASSERT_TRUE(find_missing_rows().contains(50));
  expect_loss_of_damaged_blocks({50}, "old");
}

TEST_F(DamagedSeed, DamageAfterTheListingNeedsAnotherAcceptance) {
  salvage_sole_copy();
  ASSERT_EQ(describe(run_recover()), "ok");
  const auto is_planned = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer(
      [is_planned](const TraceEvent& event) { *is_planned |= event.name == "salvage_planned"; });
  accept_reported_losses(*cluster);
  ASSERT_TRUE(cluster->get_world().run_until([&] { return *is_planned; }, 60s));
  damage_row(*members[0], 20);
  run_for(kPersistenceDelay);
  expect_loss_of_damaged_blocks({20, 50}, "old");
}

TEST_F(DamagedSeed, IntactCopyOfTheSameVersionSuppliesAllRanges) {
  salvage_without_logs({{members[0], 50}});
  expect_suspension();
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(get_metadata().get_teams().size(), 1);
  EXPECT_EQ(list_members().front(), members[1]);
  expect_full_service();
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(DamagedSeed, CopiesWithDisjointDamageSupplyAllRows) {
  salvage_without_logs({{members[0], 25}, {members[1], 50}, {members[2], 75}});
  for (size_t count = 0; count < members.size() && read_values() != make_values("old"); ++count) {
    ASSERT_EQ(describe(run_recover()), "ok");
    accept_losses();
  }
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
  expect_full_service();
}

class DamagedRocksDbSeed : public DamagedSeed {
 protected:
  void adjust_options(ClusterOptions& options) override { options.engine = EngineKind::rocksdb; }
};

TEST_F(DamagedRocksDbSeed, SoleCopyServesItsReadableRowsOnceTheLossIsAccepted) {
  salvage_sole_copy();
  expect_suspension();
  expect_loss_of_damaged_blocks({50}, "old");
}

// The flush that makes the source durable starts a compaction, which finds the damage.
TEST_F(DamagedRocksDbSeed, DamageVoidsThePlanBeforeTheLogsAreGivenUp) {
  const GenerationId generation = cluster->inspect().view->get_generation().id;
  // A periodic batch before the acceptance would find the damage. They are at least 15 s apart.
  const auto get_durable_version = [this] {
    return cluster->inspect().reports.at(first_member.id).storage->durable_version;
  };
  for (const Version version = get_durable_version(); get_durable_version() == version;)
    run_for(500ms);
  damage_sole_copy();
  accept_plan_without_logs();
  run_for(60s);
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  EXPECT_EQ(plan.generation, generation);
  EXPECT_EQ(plan.state, PlanState::planned);
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  EXPECT_LE(find_missing_rows().size(), 5);
}

// The rows are damaged before the logs are lost, and no read has found that.
class UndetectedDamage : public DamagedSeed {
 protected:
  // Accepts each plan until the cluster serves. Returns the count of listed parts without a copy.
  size_t recover_without_logs(size_t max_plan_count) {
    replace_disks(cluster->find_roles(RoleKind::log));
    size_t empty_part_count = 0;
    for (size_t count = 0; count < max_plan_count && read_values() != make_values("old"); ++count) {
      run_for(10s);
      const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
      EXPECT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
      for (const LossReport& loss : plan.losses) {
        empty_part_count +=
            std::ranges::count(loss.parts, std::optional<Address>(), &LostRows::best_copy);
      }
      run_for(90s);
      cluster->reopen_database();
    }
    EXPECT_EQ(read_values(), make_values("old"));
    return empty_part_count;
  }
};

TEST_F(UndetectedDamage, SoleCopyLosesOnlyItsListedBlocks) {
  damage_sole_copy();
  EXPECT_EQ(recover_without_logs(2), 1);
  for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
  expect_full_service();
  const std::set<size_t> missing_rows = find_missing_rows();
  EXPECT_TRUE(missing_rows.contains(50));
  EXPECT_LE(missing_rows.size(), 5);
  EXPECT_TRUE(has_quarantined_file(*members[0]));
}

TEST_F(UndetectedDamage, IntactCopySuppliesAllRanges) {
  damage_row(*members[0], 50);
  EXPECT_EQ(recover_without_logs(2), 0);
  EXPECT_EQ(get_metadata().get_teams().size(), 1);
  expect_full_service();
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(UndetectedDamage, CopiesWithDisjointDamageSupplyAllRows) {
  for (size_t index = 0; index < members.size(); ++index)
    damage_row(*members[index], 25 * (index + 1));
  EXPECT_EQ(recover_without_logs(1 + members.size()), 0);
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
  expect_full_service();
}

TEST_F(DamagedSeed, OlderCopyReplacesACopyWithoutSpace) {
  lose_logs_with_older_copies(false);
  expect_report_of_missing_space();
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(DamagedSeed, OlderCopyReplacesACopyWhoseConversionExceedsAUserQuota) {
  lose_logs_with_older_copies(true);
  accept_losses();
  ASSERT_EQ(describe(run_recover()), "ok");
  expect_report_of_missing_space();
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(DamagedSeed, SoleCopyIsUsableOnceItHasSpace) {
  damage_sole_copy();
  limit_free_space(false);
  detect_damage();
  ASSERT_EQ(describe(run_recover()), "ok");
  expect_report_of_missing_space();
  members[0]->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  detect_damage();
  expect_loss_of_damaged_blocks({50}, "old");
}

TEST_F(DamagedSeed, FreedSpaceIsDetectedDuringAPendingSalvage) {
  damage_sole_copy();
  limit_free_space(false);
  detect_damage();
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  ASSERT_TRUE(describe_damaged_copy().lacks_conversion_space);
  members[0]->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  run_for(10s);
  ASSERT_FALSE(describe_damaged_copy().lacks_conversion_space);
  accept_losses();
  EXPECT_EQ(read_values().at("other"), "old");
  for (Process* node : {members[1], members[2]}) node->restart();
  expect_full_service();
}

TEST_F(DamagedSeed, FreedSpaceIsDetectedAfterAFailedConversion) {
  damage_sole_copy();
  detect_damage();
  ASSERT_EQ(describe(run_recover()), "ok");
  limit_free_space(false);
  accept_losses();
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  ASSERT_TRUE(describe_damaged_copy().lacks_conversion_space);
  members[0]->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  run_for(3s);
  EXPECT_FALSE(describe_damaged_copy().lacks_conversion_space);
}

TEST_F(DamagedSeed, NodeReportsItsPendingScan) {
  damage_sole_copy();
  detect_damage();
  EXPECT_TRUE(describe_damaged_copy().is_scan_pending);
  run_for(kPersistenceDelay);
  EXPECT_FALSE(describe_damaged_copy().is_scan_pending);
}

TEST_F(DamagedSeed, ReadableRowsKeepTheCommitsThatIntactLogsHold) {
  write_values("new");
  damage_sole_copy();
  detect_damage();
  expect_loss_of_damaged_blocks({50}, "new");
}

TEST_F(DamagedSeed, CopyIsUnchangedUntilItsLossIsAccepted) {
  write_values("new");
  damage_sole_copy();
  detect_damage();
  run_for(kPersistenceDelay);
  const CopyDescription copy = describe_damaged_copy();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(describe_damaged_copy().scan_id, copy.scan_id);
  EXPECT_FALSE(has_quarantined_file(*members[0]));
  for (Process* node : {members[1], members[2]}) node->restart();
  run_for(kPersistenceDelay);
  EXPECT_EQ(read_values(), make_values("new"));
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

// The other members have trimmed the logs beyond the copy.
TEST_F(DamagedSeed, CopyOfAFormerMemberSuppliesItsReadableRows) {
  members[0]->crash();
  damage_row(*members[0], 50);
  cluster->add_machine({kStorageOnly});
  cluster->find_role(RoleKind::log).restart();
  run_for(2 * kPersistenceDelay);
  const ProcessList new_members = list_members();
  ASSERT_EQ(std::ranges::count(new_members, members[0]), 0);
  for (Process* node : new_members) node->crash();
  members[0]->restart();
  // The node has read no row, so the first plan takes its copy for intact.
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  expect_loss_of_damaged_blocks({50}, "old");
}

TEST_F(DamagedSeed, CopyThatWasDamagedWhenItLeftItsTeamSuppliesItsReadableRows) {
  SimulatedNetwork& network = cluster->get_world().get_network();
  Process* spare = cluster->add_machine({kStorageOnly}).nodes.front();
  const ProcessList new_members{members[1], members[2], spare};
  network.partition({members[0]}, new_members);
  damage_and_verify_first_copy();
  configure_cluster({.nodes_to_drain = {first_member.id}});
  cluster->find_role(RoleKind::log).restart();
  run_for(2 * kPersistenceDelay);
  ASSERT_EQ(get_metadata().find_team_of_node(first_member.id), nullptr);
  for (Process* node : new_members) node->crash();
  network.heal();
  for (int count = 0; count < 3; ++count) cluster->add_machine({kStorageOnly});
  expect_loss_of_damaged_blocks({50});
}

// The first member cannot reach the later members of its team, so it keeps its copy.
class ReassignedMember : public DamagedSeed {
 protected:
  void adjust_options(ClusterOptions& options) override {
    options.roles.distributor->max_moves_per_team = 0;
    options.roles.log->fenced_cache_lifetime = 1h;
  }

  void SetUp() override {
    DamagedSeed::SetUp();
    later_members = {members[1], members[2], cluster->add_machine({kStorageOnly}).nodes.front()};
    cluster->get_world().get_network().partition({members[0]}, later_members);
  }

  void reassign_first_member() {
    configure_cluster({.nodes_to_drain = {first_member.id}});
    run_for(kPersistenceDelay);
    ASSERT_EQ(get_metadata().find_team_of_node(first_member.id), nullptr);
    configure_cluster({.nodes_to_undrain = {first_member.id}});
    for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
    run_for(15s);
    const Metadata metadata = get_metadata();
    const Team* team = metadata.find_team_of_node(first_member.id);
    ASSERT_NE(team, nullptr);
    ASSERT_NE(team->id, get_owner("default"));
  }

  // The caches of the logs still have the stream after the first member's copy.
  void lose_team_after_a_commit() {
    write_values("new");
    for (Process* node : later_members) node->crash();
    cluster->get_world().get_network().heal();
  }

  ProcessList later_members;
};

TEST_F(ReassignedMember, DamagedCopySuppliesItsReadableRowsWithTheLoggedCommits) {
  damage_and_verify_first_copy();
  reassign_first_member();
  lose_team_after_a_commit();
  cluster->add_machine({kStorageOnly});
  expect_loss_of_damaged_blocks({50}, "new");
}

// The node fails between the extraction and the application, so that its readable rows become an
// intact but incomplete copy that replays the logs after each later plan.
TEST_F(ReassignedMember, LossIsListedOnceAnIncompleteCopyHasReplayedTheLogs) {
  damage_and_verify_first_copy();
  reassign_first_member();
  lose_team_after_a_commit();
  cluster->add_machine({kStorageOnly});
  ASSERT_EQ(describe(run_recover()), "ok");
  const auto is_extracted = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer(
      [is_extracted](const TraceEvent& event) { *is_extracted |= event.name == "storage_opened"; });
  ASSERT_EQ(accept_reported_losses(*cluster).size(), 1);
  ASSERT_TRUE(cluster->get_world().run_until([&] { return *is_extracted; }, 30s));
  members[0]->crash();
  run_for(kPersistenceDelay);
  members[0]->restart();
  expect_loss_of_damaged_blocks({50}, "new");
}

TEST_F(ReassignedMember, IntactCopyServesTheTeamThatItHasRejoined) {
  configure_cluster({.nodes_to_drain = {first_member.id}});
  run_for(kPersistenceDelay);
  ASSERT_EQ(get_metadata().find_team_of_node(first_member.id), nullptr);
  configure_cluster({.nodes_to_undrain = {first_member.id}});
  later_members.back()->crash();
  run_for(10s);
  ASSERT_NE(get_metadata().find_team_of_node(first_member.id), nullptr);
  lose_team_after_a_commit();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("new"));
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(ReassignedMember, IntactCopyKeepsTheLoggedCommits) {
  reassign_first_member();
  lose_team_after_a_commit();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_TRUE(fetch_reported_losses(*cluster).empty());
  EXPECT_EQ(read_values(), make_values("new"));
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
  for (int count = 0; count < 3; ++count) cluster->add_machine({kStorageOnly});
  expect_full_service();
}

TEST_F(DamagedSeed, NoAcceptancePrecedesAScanThatEndsWithoutSpace) {
  damage_sole_copy();
  limit_free_space(false);
  detect_damage();
  DiskDevice& device = members[0]->get_device();
  device.is_control_lane_exempt_from_stalls = true;
  device.stalled_until = cluster->get_world().get_time() + 200s;
  replace_disks({members[1], members[2]});
  replace_disks(cluster->find_roles(RoleKind::log));
  run_for(10s);
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  ASSERT_EQ(plan.state, PlanState::collecting);
  ASSERT_EQ(plan.losses.at(0).unscanned_copies, std::vector{members[0]->get_address()});
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, plan, plan.losses, true)).is_ok());
  run_for(270s);
  expect_report_of_missing_space();
  const RecoveryPlan later_plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, later_plan, plan.losses, true)).is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
