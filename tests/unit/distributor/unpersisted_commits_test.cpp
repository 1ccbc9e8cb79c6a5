// A power loss destroys all logs, so the commits in the storage nodes' memory are on no disk.

#include "cluster/disaster_recovery/plan_text.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

// The parameter is the count of seconds with commits. The values span a persistence interval.
class UnpersistedCommits : public ForcedRecovery, public testing::WithParamInterface<int> {};

TEST_P(UnpersistedCommits, AreWithinTheBoundThatThePlanStates) {
  start_cluster(3);
  const auto get_seconds = [this] { return to_seconds(cluster->get_world().get_time()); };
  const double end_seconds = get_seconds() + GetParam();
  while (get_seconds() < end_seconds) {
    ASSERT_EQ(describe(cluster->set_value("seconds", std::to_string(get_seconds()))), "ok");
    run_for(100ms);
  }
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  replace_disks(logs);
  for (Process* node : cluster->get_nodes()) node->restart();
  run_for(10s);

  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  const std::string text = format_plan(plan);
  constexpr std::string_view kBoundPrefix = "lack the commits of up to ";
  const size_t offset = text.find(kBoundPrefix);
  ASSERT_NE(offset, std::string::npos) << text;
  const double bound_seconds = std::stod(text.substr(offset + kBoundPrefix.size()));
  EXPECT_EQ(bound_seconds, 40);

  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
  run_for(30s);
  cluster->reopen_database();
  EXPECT_LE(end_seconds - std::stod(cluster->get_value("seconds")->value()), bound_seconds);
}

INSTANTIATE_TEST_SUITE_P(Durations, UnpersistedCommits, testing::Values(45, 52, 59, 66, 73));

TEST(PlanText, MergesThePartsOfALossThatHaveTheSameDescription) {
  const Address copy{"node", 1};
  const std::string text = format_loss(
      {.parts = {{copy, std::nullopt, {"a", "b"}}, {}, {copy, std::nullopt, {"b", "c"}}}});
  EXPECT_EQ(text.find("unknown age"), text.rfind("unknown age")) << text;
  EXPECT_NE(text.find("Affected tenants: 3\n    a\n    b\n    c\n"), std::string::npos) << text;
}

}  // namespace
}  // namespace cirrus::simulator
