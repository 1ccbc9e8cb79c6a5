// A commit proxy learns late that `cirruskv recover` has suspended a team.

#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

using DelayedSuspension = ForcedRecovery;

TEST_F(DelayedSuspension, ListedTeamTakesNoCommit) {
  ClusterOptions options = make_cluster_options(3);
  options.configuration.commit_proxy_count = 1;
  cluster.emplace(1, options);
  write_values("old");
  run_for(kPersistenceDelay);
  const ClusterView view = *cluster->inspect().view;
  Process& controller = cluster->get_process(view.controller);
  Process& proxy = cluster->find_role(RoleKind::commit_proxy);
  ASSERT_NE(&controller, &proxy);
  for (Process* member : list_members()) member->crash();
  run_for(10s);
  write_values("before the listing");

  // Only the view with the suspension is late, as after a lost packet.
  World& world = cluster->get_world();
  const auto is_suspended = std::make_shared<bool>(false);
  world.get_trace().add_observer(
      [&world, &controller, &proxy, is_suspended](const TraceEvent& event) {
        if (event.name == "register_updated" && !std::exchange(*is_suspended, true))
          world.get_network().delay_traffic(controller, proxy, 120ms);
      });
  const auto listing = world.start(cluster->get_client(), fetch_recovery_plan(*cluster, false));
  ASSERT_TRUE(world.run_until([&] { return *is_suspended; }, 5s));
  world.run_for(10us);
  world.get_network().heal();
  ASSERT_TRUE(world.run_until([&] { return listing.is_ready(); }, 5s));
  const Result<RecoveryPlan>& plan = listing.get_value();
  ASSERT_EQ(describe(plan.to_status()), "ok");
  ASSERT_EQ(plan->losses.size(), 1);
  const std::optional<Status> status = cluster->get_world().try_run(
      cluster->get_client(), write_key(get_database(), "default", "key", "after the listing"), 5s);
  EXPECT_FALSE(status.has_value() && status->is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
