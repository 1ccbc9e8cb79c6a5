#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Heartbeats, and pings and election messages without padding, are smaller.
constexpr size_t kMaxSegmentBytes = 1000;

class MtuBlackHole : public ClusterFixture {
 protected:
  void start_machines(size_t machine_count, uint64_t seed) {
    start_cluster(
        {.machines = std::vector(machine_count, MachineLayout{kAnyRole}), .coordinator_count = 3},
        seed);
    resignation_count_ = 0;
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "controller_resigned" && event.message.ends_with("answer no ping")) {
        ++resignation_count_;
      }
    });
  }

  size_t resignation_count_ = 0;  // For unanswered pings during a recovery.
};

TEST_F(MtuBlackHole, OnTheControllerStopsCommitsForLessThanFiveSeconds) {
  for (const size_t machine_count : {4, 5}) {
    for (uint64_t seed = 1; seed <= 24; ++seed) {
      SCOPED_TRACE(fmt::format("machine_count {}, seed {}", machine_count, seed));
      start_machines(machine_count, seed);
      get_network().limit_segment_size(cluster->find_role(RoleKind::controller), kMaxSegmentBytes);
      EXPECT_LT(run_transactions(10s), 5s);
      check_acknowledged_commits();
    }
  }
}

TEST_F(MtuBlackHole, SlowNetworkCausesOnlyOneResignation) {
  start_machines(5, 1);
  find_worker(RoleKind::log).crash();
  for (const Process* node : cluster->get_nodes()) {
    for (const Process* peer : cluster->get_nodes()) {
      if (node != peer) get_network().delay_traffic(*node, *peer, 220ms);
    }
  }
  get_world().run_for(30s);
  run_transactions(1s);
  EXPECT_GT(recovery_count, 0);
  EXPECT_EQ(resignation_count_, 1);
}

// Each range of seeds has shown a longer gap, at two different commits.
TEST_F(MtuBlackHole, InTwoOfFiveZonesStopsCommitsForLessThanFiveSeconds) {
  for (const auto& [first_seed, last_seed] : {std::pair<uint64_t, uint64_t>{1, 48}, {201, 440}}) {
    for (uint64_t seed = first_seed; seed <= last_seed; ++seed) {
      SCOPED_TRACE(seed);
      start_machines(5, seed);
      const ProcessList nodes = get_other_nodes({&cluster->find_role(RoleKind::controller)});
      for (const uint64_t index : {seed, seed + 1}) {
        get_network().limit_segment_size(*nodes[index % nodes.size()], kMaxSegmentBytes);
      }
      ASSERT_LT(run_transactions(10s), 5s);
      check_acknowledged_commits();
    }
  }
}

}  // namespace
}  // namespace cirrus::simulator
