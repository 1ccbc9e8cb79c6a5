// Clusters whose disks have lost a revocation.

#include <gtest/gtest.h>

#include "backup/revocation_objects.h"
#include "cluster/disaster_recovery/restored_revocations.h"
#include "protocol/coordinator_messages.h"
#include "protocol/revocation_messages.h"
#include "restore/backup_client.h"
#include "simulator/simulated_cluster.h"
#include "simulator/world/simulated_object_store.h"
#include "unit/security/credential_confirmation.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

using Ids = std::vector<uint64_t>;

class LostRevocation : public testing::Test {
 protected:
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(4, {kAnyRole}),
                           .coordinator_count = 3};
    options.transport.tls = authority.issue({rpc::Access::node});
    options.database.transport.tls = authority.issue({rpc::Access::administrator});
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    coordinators_ = cluster_.get_cluster_file().coordinators;
  }

  template <typename Request>
  Status call_as_suspect(const rpc::Endpoint& endpoint, const Request& request) {
    return cluster_
        .run(make_task<Result<typename Request::Reply>>(suspect_.call(endpoint, request)))
        .to_status();
  }

  Result<size_t> add_revocations(Ids ids) {
    return cluster_.run(
        restore_revocations(cluster_.get_transport(), coordinators_, std::move(ids)));
  }

  Result<Ids> read_stored_ids(const backup::StoreAccess& store) {
    const auto repository =
        cluster_.run(backup::Repository::open_existing(client_.get_runtime(), store));
    const auto stored = cluster_.run(backup::read_revocations(*repository));
    CIRRUS_RETURN_IF_ERROR(stored->check_completeness());
    EXPECT_TRUE(stored->errors.empty());
    return Ids(stored->ids.begin(), stored->ids.end());
  }

  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{1, make_options(authority_)};
  World& world_ = cluster_.get_world();
  Process& client_ = cluster_.get_client();
  std::shared_ptr<rpc::TlsContext> tls_ = authority_.issue({rpc::Access::administrator});
  rpc::Transport& suspect_ = client_.emplace<rpc::Transport>(
      client_.get_runtime(),
      rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id, .tls = tls_});
  std::vector<Address> coordinators_;
};

TEST_F(LostRevocation, EmptyNodesAtTheCoordinatorsAddressesReplaceNoConfirmation) {
  for (Process* node : cluster_.get_nodes()) node->crash();
  for (const Address& address : coordinators_) {
    Process& node = cluster_.get_process(address);
    if (address != coordinators_.front()) node.wipe_disk();
    node.restart();
  }
  world_.run_for(3s);
  const ForceCoordinatorsRequest request{coordinators_, coordinators_};
  for (const Address& address : coordinators_) {
    EXPECT_TRUE(call_as_suspect({address, kCoordinatorService}, request)
                    .has_error(ErrorCode::process_behind));
    EXPECT_TRUE(call_as_suspect({address, kRevocationService}, AddRevocationsRequest{{1}})
                    .has_error(ErrorCode::process_behind));
  }
  confirm_credential(cluster_.get_process(coordinators_.front()), tls_->get_credential().id);
  world_.run_for(2s);
  EXPECT_TRUE(call_as_suspect({coordinators_.front(), kCoordinatorService}, request).is_ok());
}

TEST_F(LostRevocation, RestoredRevocationReachesAllNodesAndSurvivesTheirRestart) {
  EXPECT_EQ(*add_revocations({tls_->get_credential().id, 1}), 2);
  EXPECT_EQ(*add_revocations({tls_->get_credential().id, 1}), 0);
  for (int round = 0; round < 2; ++round) {
    for (Process* node : cluster_.get_nodes()) {
      EXPECT_TRUE(call_as_suspect({node->get_address(), kNodeService}, DescribeNodeRequest{})
                      .has_error(ErrorCode::permission_denied));
    }
    for (Process* node : cluster_.get_nodes()) node->lose_power();
    for (Process* node : cluster_.get_nodes()) node->restart();
    world_.run_for(5s);
  }
}

TEST_F(LostRevocation, RestoredRevocationsLockOutNeitherTheNodesNorTheCommand) {
  const ClusterOptions& options = cluster_.get_options();
  for (const auto& tls : {options.transport.tls, cluster_.get_transport().get_options().tls}) {
    EXPECT_TRUE(add_revocations({tls->get_credential().id}).has_error(ErrorCode::invalid_argument));
  }
  const AddRevocationsRequest request{{options.transport.tls->get_credential().id}};
  EXPECT_TRUE(call_as_suspect({coordinators_.front(), kRevocationService}, request)
                  .has_error(ErrorCode::invalid_argument));
  EXPECT_TRUE(cluster_.set_value("key", "value").is_ok());
}

TEST_F(LostRevocation, IsolatedNodeAddsNoRevocationWhileItsLeaseLasts) {
  Process& node = cluster_.get_process(coordinators_.front());
  ProcessList other_nodes = cluster_.get_nodes();
  std::erase(other_nodes, &node);
  world_.get_network().partition({&node}, other_nodes);
  EXPECT_TRUE(call_as_suspect({node.get_address(), kRevocationService}, AddRevocationsRequest{{1}})
                  .has_error(ErrorCode::process_behind));
}

TEST_F(LostRevocation, BackupHasAllRevocationsAndReplacesLostOnes) {
  const backup::StoreAccess store{{"file:///backup"}, Bytes(32, 'k')};
  BackupClient client(cluster_.get_database());
  ASSERT_TRUE(add_revocations({1}).is_ok());
  ASSERT_TRUE(cluster_.run(client.start_backup(store, 1h)).is_ok());
  world_.run_for(10s);
  EXPECT_EQ(*read_stored_ids(store), Ids{1});

  cluster_.find_role(RoleKind::distributor).crash();
  world_.run_for(10s);
  ASSERT_TRUE(add_revocations({2}).is_ok());
  world_.run_for(10s);
  EXPECT_EQ(*read_stored_ids(store), (Ids{1, 2}));

  auto& objects = world_.get_object_store(store.location.url)->get_objects();
  objects.lower_bound("revocations/")->second.back() ^= 1;
  world_.run_for(30s);
  EXPECT_EQ(*read_stored_ids(store), (Ids{1, 2}));
  objects.erase(objects.lower_bound("revocations/"));
  world_.run_for(15s);
  EXPECT_EQ(*read_stored_ids(store), (Ids{1, 2}));

  ASSERT_TRUE(cluster_.run(client.stop_backup()).is_ok());
  world_.run_for(5s);
  objects.erase(objects.lower_bound("revocations/"));
  EXPECT_TRUE(read_stored_ids(store).has_error(ErrorCode::data_corrupt));
}

}  // namespace
}  // namespace cirrus::simulator
