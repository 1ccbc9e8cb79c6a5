// Log disks that stall for a small part of the time.

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kStallDuration = 900ms;
constexpr Duration kStallPeriod = 5s;

class RecurringStall : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }

  void schedule_stalls(Process& node, Duration first_delay, Duration period = kStallPeriod) {
    get_world().call_after(first_delay, [this, &node, period] {
      node.stall_disk(kStallDuration);
      schedule_stalls(node, period, period);
    });
  }
};

TEST_F(RecurringStall, LogLeavesTheDiskWithinTwentySecondsAndDoesNotReturn) {
  Process& log = find_worker(RoleKind::log);
  schedule_stalls(log, 0s);
  EXPECT_TRUE(run_transactions_until([&] { return recovery_count > 0; }, 20s));
  run_transactions(1s);
  EXPECT_LT(run_transactions(180s), 250ms);
  EXPECT_FALSE(has_role(log, RoleKind::log));
  EXPECT_EQ(recovery_count, 1);
  check_acknowledged_commits();
}

TEST_F(RecurringStall, RareStallsCauseNoRecovery) {
  schedule_stalls(find_worker(RoleKind::log), 0s, 60s);
  get_world().run_for(600s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(RecurringStall, SimultaneousStallsOfAllReplicasCauseNoRecovery) {
  for (Process* log : cluster->find_roles(RoleKind::log)) schedule_stalls(*log, 0s);
  run_transactions(60s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(RecurringStall, IndependentStallsOfAllReplicasCauseNoRecovery) {
  Duration first_delay{};
  for (Process* log : cluster->find_roles(RoleKind::log)) {
    schedule_stalls(*log, std::exchange(first_delay, first_delay + kStallPeriod / 3));
  }
  run_transactions(60s);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
