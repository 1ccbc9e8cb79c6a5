// The controller lists the losses of a forced recovery before it gives up any log.

#include "cluster/controller_discovery.h"
#include "protocol/controller_messages.h"
#include "runtime/combinators.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

// Resends a dropped `request` as the command does, because a blocked controller resigns.
template <typename Request>
Task<Result<typename Request::Reply>> call_controller(SimulatedCluster& cluster, Request request) {
  ControllerDiscovery discovery(cluster.get_transport(), cluster.get_cluster_file());
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<Address> address = co_await discovery.find_controller();
    CIRRUS_CO_RETURN_IF_ERROR(address);
    auto reply = co_await cluster.get_transport().call({*address, kControllerService}, request);
    if (!reply.has_error(ErrorCode::request_dropped) || attempt_count == 2) co_return reply;
    co_await sleep_for(3s);
  }
}

size_t count_range_losses(const std::vector<LossReport>& losses) {
  return std::ranges::count_if(losses, [](const LossReport& loss) { return !loss.parts.empty(); });
}

// The parameter is the count of log groups. With two, the metadata's group survives.
class LossForecast : public ForcedRecovery, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster(6, GetParam());
    write_values("new");
    run_for(1s);
    generation = cluster->inspect().view->get_generation();
    const size_t group_index = GetParam() - 1 - generation.get_group_index(kMetadataDeltaStream);
    for (const RoleInstance& log : generation.log_groups[group_index].replicas) {
      logs.push_back(&cluster->get_process(log.node.address));
    }
    const Metadata metadata = get_metadata();
    for (const auto& [id, team] : metadata.get_teams()) {
      const bool is_in_group = members.empty() && generation.get_group_index(id) == group_index;
      for (const TeamMember& member : team.members) {
        (is_in_group ? members : other_members)
            .push_back(&cluster->get_process(member.node.address));
      }
    }
  }

  // Only the storage nodes of the other team then remember the names of the tenants.
  void stop_logs_and_restart_team() {
    for (Process* log : logs) log->lose_power();
    for (Process* node : cluster->get_nodes()) {
      if (node->is_running() && std::ranges::count(other_members, node) == 0) node->restart();
    }
  }

  std::vector<LossReport> forecast_losses(bool may_omit_log_groups = true) {
    run_for(10s);
    const Result<SalvageForecast> forecast = cluster->run(
        call_controller(*cluster, ForecastSalvageRequest{generation.id, may_omit_log_groups}));
    EXPECT_EQ(describe(forecast.to_status()), "ok");
    return forecast.is_ok() ? forecast->losses : std::vector<LossReport>();
  }

  Status request_recovery(const std::vector<LossReport>& losses, bool may_omit_log_groups) {
    RecoverFromFewerLogsRequest request{.generation = generation.id,
                                        .may_omit_log_groups = may_omit_log_groups,
                                        .must_check_forecast = true};
    for (const LossReport& loss : losses) request.accepted_losses.push_back(loss.id);
    return cluster->run(call_controller(*cluster, request)).to_status();
  }

  void recover_with_losses(const std::vector<LossReport>& losses, bool may_omit_log_groups) {
    ASSERT_EQ(describe(request_recovery(losses, may_omit_log_groups)), "ok");
    run_for(60s);
    cluster->reopen_database();
  }

  // Commits the value "latest" while `storage_nodes` are down. Then only logs[0] of `logs` runs,
  // from a snapshot before those commits.
  void lose_latest_values(const ProcessList& storage_nodes) {
    run_for(kPersistenceDelay);
    take_snapshots({logs[0]});
    for (Process* node : storage_nodes) node->lose_power();
    write_values("latest");
    run_for(2s);
    for (Process* log : logs) log->lose_power();
    for (Process* node : storage_nodes) node->restart();
    replace_disks({logs[0]});
  }

  void expect_values_after_all_nodes_return(const Bytes& value) {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_running()) node->restart();
    }
    run_for(60s);
    cluster->reopen_database();
    EXPECT_EQ(read_values(), make_values(value));
  }

  ProcessList list_all_members() const {
    ProcessList nodes = members;
    nodes.insert(nodes.end(), other_members.begin(), other_members.end());
    return nodes;
  }

  Generation generation;
  ProcessList logs;
  ProcessList members;  // Of a team that reads `logs`.
  ProcessList other_members;
};

TEST_P(LossForecast, ReturningLogsPreventTheListedLoss) {
  stop_logs_and_restart_team();
  EXPECT_EQ(count_range_losses(forecast_losses()), 1);
  for (Process* log : logs) log->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(LossForecast, SalvageHasExactlyTheListedLoss) {
  stop_logs_and_restart_team();
  const std::vector<LossReport> losses = forecast_losses();
  ASSERT_EQ(count_range_losses(losses), 1);
  recover_with_losses(losses, true);
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  EXPECT_NE(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(LossForecast, ListsNoRangeIfStorageHasAllCommits) {
  for (Process* log : logs) log->lose_power();
  const std::vector<LossReport> losses = forecast_losses();
  EXPECT_EQ(count_range_losses(losses), 0);
  recover_with_losses(losses, true);
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_P(LossForecast, RequestIsRefusedIfATeamFailsAfterTheListing) {
  for (Process* log : logs) log->lose_power();
  const std::vector<LossReport> losses = forecast_losses();
  for (Process* node : members) node->lose_power();
  EXPECT_FALSE(request_recovery(losses, true).is_ok());
  expect_values_after_all_nodes_return("new");
}

TEST_P(LossForecast, CurrentLogsPreventTheLossListedForAnOldLog) {
  lose_latest_values(members);
  EXPECT_EQ(count_range_losses(forecast_losses(true)), 1);
  EXPECT_EQ(count_range_losses(forecast_losses(false)), 1);
  for (Process* log : logs) log->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("latest"));
  expect_full_service();
}

TEST_P(LossForecast, ListsCommitsThatAnOldLogAndAllCopiesLack) {
  lose_latest_values(list_all_members());
  const std::vector<LossReport> losses = forecast_losses(false);
  ASSERT_FALSE(losses.empty());
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("latest", losses, "new"));
  expect_full_service();
}

TEST_P(LossForecast, ListsCommitsThatAllCopiesLackIfNoLogRuns) {
  lose_latest_values(list_all_members());
  logs[0]->lose_power();
  const std::vector<LossReport> losses = forecast_losses(true);
  ASSERT_FALSE(losses.empty());
  if (GetParam() == 1) {
    EXPECT_EQ(make_values("unlisted", losses, "listed"), make_values("listed"));
  }
  recover_with_losses(losses, true);
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
}

TEST_P(LossForecast, IsEmptyAfterAPowerLossIfTheRemainingLogIsCurrent) {
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node == logs[0] || std::ranges::count(logs, node) == 0) node->restart();
  }
  EXPECT_EQ(forecast_losses(false).size(), 0);
  recover_with_losses({}, false);
  EXPECT_EQ(read_values(), make_values("new"));
}

INSTANTIATE_TEST_SUITE_P(GroupCount, LossForecast, testing::Values(1, 2));

using LossForecastOfOneGroup = LossForecast;

TEST_P(LossForecastOfOneGroup, ListsPossibleCommitsThatNoRunningNodeKnows) {
  for (Process* node : list_all_members()) node->lose_power();
  write_values("latest");
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (std::ranges::count(logs, node) == 0) node->restart();
  }
  const std::vector<LossReport> losses = forecast_losses();
  ASSERT_FALSE(losses.empty());
  EXPECT_TRUE(losses.back().last_kept_version.has_value());
  expect_values_after_all_nodes_return("latest");
}

TEST_P(LossForecastOfOneGroup, ListsTheOnlyBatchThatAnOldLogLacks) {
  take_snapshots({logs[0]});
  ASSERT_EQ(describe(cluster->set_value("key", "latest")), "ok");
  ASSERT_EQ(*cluster->get_value("key"), "latest");
  for (Process* log : logs) log->lose_power();
  replace_disks({logs[0]});
  const std::vector<LossReport> losses = forecast_losses(false);
  ASSERT_EQ(losses.size(), 1);
  EXPECT_TRUE(losses[0].last_kept_version.has_value());
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(LossForecastOfOneGroup, RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment) {
  ProcessList spare_logs;
  for (const auto& [id, report] : cluster->inspect().reports) {
    Process* node = &cluster->get_process(report.node.address);
    if (report.capabilities.log && std::ranges::count(logs, node) == 0) spare_logs.push_back(node);
  }
  for (Process* log : spare_logs) log->lose_power();
  for (Process* log : logs) log->lose_power();
  ASSERT_EQ(describe(request_recovery(forecast_losses(), true)), "ok");
  for (Process* node : members) node->lose_power();
  for (Process* log : spare_logs) log->restart();
  run_for(45s);  // The controller resigns meanwhile.
  expect_values_after_all_nodes_return("new");
}

INSTANTIATE_TEST_SUITE_P(GroupCount, LossForecastOfOneGroup, testing::Values(1));

using LossForecastOfTwoGroups = LossForecast;

// The dead team's last report decides the recovery version, although it may be outdated.
TEST_P(LossForecastOfTwoGroups, ListsVersionsAfterTheLastReportOfADeadTeam) {
  for (Process* log : logs) log->lose_power();
  Task<Status> write = write_key(get_database(), "default", "key", "latest");
  ASSERT_FALSE(cluster->get_world().try_run(cluster->get_client(), std::move(write), 1s));
  run_for(6s);  // The controller resigns, and its successor receives the reports.
  for (Process* node : members) node->lose_power();
  const std::vector<LossReport> losses = forecast_losses();
  ASSERT_FALSE(losses.empty());
  EXPECT_TRUE(losses.back().last_kept_version.has_value());
}

INSTANTIATE_TEST_SUITE_P(GroupCount, LossForecastOfTwoGroups, testing::Values(2));

}  // namespace
}  // namespace cirrus::simulator
