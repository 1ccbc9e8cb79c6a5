#include <gtest/gtest.h>

#include "roles/coordinator/coordinator.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

class Election : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    controller_ = &cluster_.find_role(RoleKind::controller);
    world_.get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "controller_elected") elected_.push_back(event.process);
    });
  }

  bool wait_for_election(Duration timeout) {
    return world_.run_until([&] { return !elected_.empty(); }, timeout);
  }

  ProcessList find_other_coordinators() {
    ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
    std::erase(coordinators, controller_);
    return coordinators;
  }

  SimulatedCluster cluster_{1};
  World& world_ = cluster_.get_world();
  Process* controller_ = nullptr;
  ProcessList elected_;
};

TEST_F(Election, CrashedControllerIsReplacedAtOnce) {
  controller_->crash();
  EXPECT_TRUE(wait_for_election(10ms));
  controller_->restart();
  world_.run_for(10s);
  EXPECT_EQ(elected_.size(), 1);
}

TEST_F(Election, SilentControllerIsReplacedAfterItsLeaseAndDoesNotReturn) {
  controller_->pause();
  EXPECT_TRUE(wait_for_election(CoordinatorOptions().election_lease + 50ms));
  ASSERT_TRUE(cluster_.set_value("key", "value").is_ok());
  world_.run_for(2s);
  const GenerationId generation = cluster_.inspect().view->get_generation().id;

  controller_->resume();
  world_.run_for(10s);
  EXPECT_EQ(elected_.size(), 1);
  EXPECT_EQ(cluster_.inspect().view->get_generation().id, generation);
}

TEST_F(Election, ControllerThatCannotHearTheCoordinatorsGivesWay) {
  world_.get_network().partition_one_way(find_other_coordinators(), {controller_});
  EXPECT_TRUE(wait_for_election(3s));
  EXPECT_NE(elected_.front(), controller_);
  EXPECT_TRUE(cluster_.set_value("key", "value").is_ok());
}

TEST_F(Election, ControllerOutlivesRestartsOfTheOtherCoordinators) {
  for (Process* coordinator : find_other_coordinators()) {
    coordinator->restart();
    world_.run_for(1s);
  }
  EXPECT_TRUE(elected_.empty());
}

TEST_F(Election, ControllerOutlivesTheReplacementOfTheOtherCoordinators) {
  for (Process* coordinator : find_other_coordinators()) {
    cluster_.add_machine({kStatelessOnly});
    coordinator->crash();
    ASSERT_TRUE(cluster_.wait_until_fully_replicated(120s).is_ok());
  }
  EXPECT_TRUE(elected_.empty());
}

TEST_F(Election, DiscoveryRetriesAConnectionFromBeforeAReboot) {
  const ProcessList coordinators = find_other_coordinators();
  rpc::Transport idle_transport(cluster_.get_client().get_runtime(),
                                {.cluster_id = cluster_.get_cluster_file().cluster_id});
  ControllerDiscovery discovery(idle_transport, cluster_.get_cluster_file());
  ASSERT_TRUE(cluster_.run(discovery.find_controller()).is_ok());
  world_.run_for(2s);
  for (size_t index = 0; index < 2; ++index) {
    coordinators[index]->lose_power();
    coordinators[index]->restart();
    world_.run_for(2s);
  }
  coordinators[2]->pause();

  const auto controller = world_.try_run(cluster_.get_client(), discovery.find_controller(), 100ms);
  ASSERT_TRUE(controller.has_value());
  EXPECT_TRUE(controller->is_ok());
}

TEST_F(Election, FormerCoordinatorForwardsAStaleClusterFile) {
  const ClusterFile stale_file = cluster_.get_cluster_file();
  const ProcessList old_coordinators = cluster_.find_roles(RoleKind::coordinator);
  for (Process* coordinator : old_coordinators) {
    cluster_.add_machine({kStatelessOnly});
    coordinator->crash();
    ASSERT_TRUE(cluster_.wait_until_fully_replicated(120s).is_ok());
  }
  // The node with the stalest state of all.
  cluster_.update_cluster_file(*old_coordinators.front());
  old_coordinators.front()->restart();
  world_.run_for(1s);

  std::optional<ClusterFile> new_file;
  ControllerDiscovery discovery(cluster_.get_transport(), stale_file,
                                [&](const ClusterFile& file) { new_file = file; });
  const Result<Address> controller = cluster_.run(discovery.find_controller());
  ASSERT_TRUE(controller.is_ok()) << controller.get_error().to_string();
  EXPECT_EQ(*controller, cluster_.find_role(RoleKind::controller).get_address());
  ASSERT_TRUE(new_file.has_value());
  EXPECT_TRUE(std::ranges::is_permutation(new_file->coordinators,
                                          cluster_.get_cluster_file().coordinators));
}

}  // namespace
}  // namespace cirrus::simulator
