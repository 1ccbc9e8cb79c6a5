#include <gtest/gtest.h>

#include <numeric>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "simulator/simulated_cluster.h"
#include "support/temporary_directory.h"
#include "unit/security/credential_confirmation.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

class RevocationExchange : public testing::Test {
 protected:
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                           .coordinator_count = 3};
    options.transport.tls = options.database.transport.tls = authority.issue({rpc::Access::node});
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    coordinators_ = cluster_.find_roles(RoleKind::coordinator);
  }

  template <typename Request>
  auto call_service(rpc::Transport& transport, const rpc::Endpoint& endpoint,
                    const Request& request) {
    return cluster_.run(
        make_task<Result<typename Request::Reply>>(transport.call(endpoint, request)));
  }

  void revoke_ids(std::vector<uint64_t> ids) {
    const rpc::Endpoint controller{cluster_.inspect().view->controller, kControllerService};
    const ConfigureRequest request{.credentials_to_revoke = std::move(ids),
                                   .configuration_version = change_count_++};
    ASSERT_TRUE(call_service(cluster_.get_transport(), controller, request).is_ok());
    world_.run_for(500ms);
  }

  bool is_refused_by(const Process& node) {
    return call_service(transport_, {node.get_address(), kNodeService}, DescribeNodeRequest{})
        .has_error(ErrorCode::permission_denied);
  }

  Process& add_storage_node() { return *cluster_.add_machine({kStorageOnly}).nodes.at(0); }

  TemporaryDirectory directory_;
  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{1, make_options(authority_)};
  World& world_ = cluster_.get_world();
  std::shared_ptr<rpc::TlsContext> tls_ = authority_.issue({rpc::Access::administrator});
  rpc::CredentialId id_ = tls_->get_credential().id;
  rpc::Transport& transport_ = cluster_.get_client().emplace<rpc::Transport>(
      cluster_.get_client().get_runtime(),
      rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id, .tls = tls_});
  ProcessList coordinators_;
  uint64_t change_count_ = 0;
};

TEST_F(RevocationExchange, NewNodeLearnsOfARevocationWithoutAController) {
  revoke_ids({id_});
  coordinators_[1]->crash();
  coordinators_[2]->crash();
  const Process& node = add_storage_node();
  world_.run_for(3s);
  EXPECT_TRUE(is_refused_by(node));
}

TEST_F(RevocationExchange, ForcedChangeChecksItsCallerAtThePeers) {
  Process& node = add_storage_node();
  world_.run_for(5s);
  world_.get_network().partition({&node}, coordinators_);
  world_.run_for(5s);
  revoke_ids({id_});
  for (Process* coordinator : coordinators_) coordinator->crash();
  world_.get_network().heal();
  // Without a confirmation, the node would refuse the command before it asks its peers.
  confirm_credential(node, id_);
  world_.run_for(5s);
  ASSERT_FALSE(is_refused_by(node));

  coordinators_[0]->restart();
  world_.run_for(100ms);
  const ForceCoordinatorsRequest request{cluster_.get_cluster_file().coordinators,
                                         {node.get_address(), coordinators_[0]->get_address()}};
  EXPECT_FALSE(
      call_service(transport_, {node.get_address(), kCoordinatorService}, request).is_ok());
  EXPECT_TRUE(is_refused_by(node));
}

TEST_F(RevocationExchange, CoordinatorsOnOldDisksLearnOfARevocationFromOtherNodes) {
  cluster_.add_machine({kStorageOnly, kStorageOnly});
  world_.run_for(10s);
  coordinators_ = cluster_.find_roles(RoleKind::coordinator);
  std::vector<DiskImage> old_disks;
  for (const Process* node : coordinators_) old_disks.push_back(node->snapshot_disk());
  revoke_ids({id_});
  for (size_t index = 0; index < coordinators_.size(); ++index) {
    coordinators_[index]->crash();
    coordinators_[index]->restore_disk(old_disks[index]);
  }
  for (Process* node : coordinators_) node->restart();
  world_.run_for(5s);
  for (const Process* node : coordinators_) EXPECT_TRUE(is_refused_by(*node));

  for (Process* node : cluster_.get_nodes()) node->lose_power();
  coordinators_[0]->restart();
  world_.run_for(3s);
  EXPECT_TRUE(is_refused_by(*coordinators_[0]));
}

TEST_F(RevocationExchange, NewNodeEnforcesARevocationThatHasLeftTheRegister) {
  revoke_ids({id_});
  std::vector<uint64_t> ids(10'000);
  for (uint64_t batch_index = 0; batch_index < 3; ++batch_index) {
    std::iota(ids.begin(), ids.end(), 1 + batch_index * ids.size());
    revoke_ids(ids);
  }
  EXPECT_EQ(cluster_.inspect().view->state.configuration.revoked_credentials.size(), 20'000U);
  const Process& node = add_storage_node();
  world_.run_for(3s);
  EXPECT_TRUE(is_refused_by(node));
}

TEST_F(RevocationExchange, RunningClientRecordsARevocation) {
  DatabaseOptions options = cluster_.get_options().database;
  options.transport.tls = authority_.issue({rpc::Access::administrator});
  rpc::RevocationFile& file = options.transport.tls->get_revocation_file();
  file.load_ids(directory_.get_path() + "/cirruskv.cluster");
  Process& client = world_.add_process("running-client");
  client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(), options);
  world_.run_for(3s);
  revoke_ids({id_});
  world_.run_for(12s);
  EXPECT_TRUE(file.contains_id(id_));
}

}  // namespace
}  // namespace cirrus::simulator
