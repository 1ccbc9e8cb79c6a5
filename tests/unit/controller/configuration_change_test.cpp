#include "cli/controller_call.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

ConfigureRequest make_maintenance_request(std::string zone, int64_t seconds = 900) {
  return {.maintenance = Maintenance{std::move(zone)},
          .maintenance_span = seconds * kVersionsPerSecond,
          .request_id = 1};
}

Task<Result<ClusterConfiguration>> run_command(Runtime& runtime, ClusterFile cluster_file,
                                               ConfigureRequest request) {
  cli::ConnectionSettings settings{.cluster_file = cluster_file};
  settings.transport.cluster_id = cluster_file.cluster_id;
  rpc::Transport transport(runtime, settings.transport);
  ControllerDiscovery discovery(transport, cluster_file);
  cli::ClusterSession session{runtime, transport, discovery, settings};
  co_return co_await cli::change_configuration(session, std::move(request));
}

class ConfigurationChanges : public ClusterFixture {
 protected:
  using Outcome = Future<Result<ClusterConfiguration>>;

  // Runs the code of the commands on a new process, which becomes `last_client`.
  Outcome start_command(ConfigureRequest request) {
    last_client = &get_world().add_process(fmt::format("command{}", command_count++));
    return get_world().start(
        *last_client,
        run_command(last_client->get_runtime(), cluster->get_cluster_file(), std::move(request)));
  }

  // The loss of any log then blocks the recovery.
  void start_cluster_without_spare_logs() {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
  }

  // Returns a command that has applied, and whose reply is held back by a partition.
  Outcome apply_without_reply(ConfigureRequest request) {
    Outcome outcome = start_command(std::move(request));
    // The first write answers the command's read.
    get_world().get_trace().add_observer(
        [this, client = last_client, write_count = 0](const TraceEvent& event) mutable {
          if (event.name == "register_updated" && ++write_count == 2)
            get_network().isolate({client});
        });
    get_world().run_for(1s);
    EXPECT_FALSE(outcome.is_ready());
    return outcome;
  }

  void drop_reply_and_heal() {
    get_network().reset_connections(*last_client);
    get_network().heal();
    get_world().run_for(5s);
  }

  ClusterConfiguration get_configuration() { return cluster->inspect().view->state.configuration; }

  Process* last_client = nullptr;
  size_t command_count = 0;
};

TEST_F(ConfigurationChanges, ResentRequestSucceedsAndUndoesNoLaterOne) {
  start_cluster();
  const Outcome outcome = apply_without_reply({.spare_storage_count = 7});
  ASSERT_EQ(get_configuration().spare_storage_count, 7);
  ASSERT_TRUE(configure({.spare_storage_count = 2}).is_ok());
  drop_reply_and_heal();
  ASSERT_EQ(get_configuration().spare_storage_count, 2);
  EXPECT_TRUE(outcome.get_value().is_ok());
}

TEST_F(ConfigurationChanges, ForgottenOutcomeIsReportedAsUnknown) {
  start_cluster();
  const Outcome outcome = apply_without_reply({.spare_storage_count = 7});
  for (int count = 0; count < 70; ++count)
    ASSERT_TRUE(configure({.spare_storage_count = 2}).is_ok());
  drop_reply_and_heal();
  EXPECT_TRUE(outcome.get_value().has_error(ErrorCode::commit_unknown_result));
  EXPECT_EQ(get_configuration().spare_storage_count, 2);
}

TEST_F(ConfigurationChanges, ConcurrentRequestsAllApply) {
  start_cluster();
  std::vector<Outcome> outcomes;
  for (uint64_t id = 1; id <= 8; ++id)
    outcomes.push_back(start_command({.credentials_to_revoke = {id}}));
  get_world().run_for(5s);
  for (const Outcome& outcome : outcomes) EXPECT_TRUE(outcome.get_value().is_ok());
  EXPECT_EQ(get_configuration().revoked_credentials.size(), outcomes.size());
}

TEST_F(ConfigurationChanges, ExpiredRequestDoesNotApply) {
  start_cluster();
  ControllerTime expiry = fetch_status().controller.value().time.value();
  expiry.elapsed += 5s;
  ASSERT_TRUE(configure({.spare_storage_count = 1, .request_id = 1, .expiry = expiry}).is_ok());
  get_world().run_for(5s);
  EXPECT_TRUE(configure({.spare_storage_count = 2, .request_id = 2, .expiry = expiry})
                  .has_error(ErrorCode::not_committed));

  cluster->find_role(RoleKind::controller).restart();
  run_transactions(1s);
  EXPECT_TRUE(configure({.spare_storage_count = 3, .request_id = 3, .expiry = expiry})
                  .has_error(ErrorCode::not_committed));
  EXPECT_EQ(get_configuration().spare_storage_count, 1);
}

TEST_F(ConfigurationChanges, RequestThatFailedInARecoveryDoesNotApplyAfterIt) {
  start_cluster_without_spare_logs();
  Process& log = cluster->find_role(RoleKind::log);
  log.crash();
  get_world().run_for(4s);
  const Outcome outcome = start_command({.credentials_to_revoke = {1}});
  get_world().run_for(18s);
  EXPECT_TRUE(outcome.get_value().has_error(ErrorCode::unavailable));
  log.restart();
  run_transactions(2s);
  EXPECT_TRUE(get_configuration().revoked_credentials.empty());
}

TEST_F(ConfigurationChanges, OneOfConcurrentMaintenancesIsGranted) {
  start_cluster();
  std::map<std::string, Outcome> outcomes;
  for (const Machine& machine : cluster->get_machines()) {
    outcomes.emplace(machine.zone, start_command(make_maintenance_request(machine.zone)));
  }
  get_world().run_for(5s);
  const std::string granted_zone = get_configuration().maintenance.zone;
  ASSERT_TRUE(outcomes.contains(granted_zone));
  for (const auto& [zone, outcome] : outcomes) {
    EXPECT_TRUE(zone == granted_zone ? outcome.get_value().is_ok()
                                     : outcome.get_value().has_error(ErrorCode::invalid_argument))
        << zone;
  }
}

TEST_F(ConfigurationChanges, RefusedMaintenanceStaysRefusedAfterTheRepair) {
  start_cluster();
  Process& storage = cluster->find_role(RoleKind::storage);
  storage.crash();
  get_world().run_for(100ms);
  ConfigureRequest request = make_maintenance_request(cluster->get_machines().back().zone);
  EXPECT_TRUE(call_controller(request).has_error(ErrorCode::operation_failed));

  storage.restart();
  ASSERT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 60s));
  EXPECT_TRUE(call_controller(request).has_error(ErrorCode::not_committed));
  EXPECT_EQ(fetch_status().get_maintenance_seconds(), 0);
}

TEST_F(ConfigurationChanges, MaintenanceIsExtendedDuringARecoveryAndOutlastsTheNext) {
  start_cluster_without_spare_logs();
  const std::string zone = cluster->get_machines().front().zone;
  ASSERT_TRUE(configure(make_maintenance_request(zone, 100)).is_ok());
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  logs.front()->crash();
  get_world().run_for(200ms);
  const Outcome outcome = start_command(make_maintenance_request(zone, 900));
  get_world().run_for(2s);
  logs.front()->restart();
  get_world().run_for(2s);
  EXPECT_TRUE(outcome.get_value().is_ok());
  EXPECT_GE(fetch_status().get_maintenance_seconds(), 897);

  for (Process* log : logs) log->restart();
  run_transactions(3s);
  EXPECT_GE(fetch_status().get_maintenance_seconds(), 893);
  EXPECT_LT(fetch_status().get_maintenance_seconds(), 900);
}

}  // namespace
}  // namespace cirrus::simulator
