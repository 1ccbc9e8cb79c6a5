// A server with a revoked credential has the address of a coordinator, and reports a forged list.

#include <gtest/gtest.h>

#include "cluster/revocation_counter.h"
#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/revocation_messages.h"
#include "rpc/service.h"
#include "simulator/simulated_cluster.h"
#include "support/temporary_directory.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

class ForgingServer {
 public:
  ForgingServer(rpc::Transport& transport, std::vector<uint64_t> forged_ids)
      : forged_ids_(std::move(forged_ids)),
        revocation_service_(transport, kRevocationService),
        coordinator_service_(transport, kCoordinatorService) {
    std::ranges::sort(forged_ids_);
    revocation_service_.add_handler(this, &ForgingServer::handle_list);
    coordinator_service_.add_handler(this, &ForgingServer::handle_watch);
  }

  size_t list_request_count = 0;
  size_t election_request_count = 0;

 private:
  Result<ListRevocationsReply> handle_list(const ListRevocationsRequest& /*request*/) {
    ++list_request_count;
    return ListRevocationsReply{forged_ids_};
  }

  void handle_watch(const WatchElectionRequest& /*request*/,
                    rpc::StreamWriter<ElectionState> /*writer*/) {
    ++election_request_count;
  }

  std::vector<uint64_t> forged_ids_;
  rpc::Service revocation_service_;
  rpc::Service coordinator_service_;
};

class ForgedRevocation : public testing::TestWithParam<uint64_t> {
 protected:
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                           .coordinator_count = 3};
    options.transport.tls = authority.issue({rpc::Access::node});
    options.database.transport.tls = authority.issue({rpc::Access::administrator});
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    const ConfigureRequest request{.credentials_to_revoke = revoked_ids_};
    ASSERT_TRUE(
        call_service({cluster_.inspect().view->controller, kControllerService}, request).is_ok());
    world_.run_for(2s);
    coordinators_ = cluster_.find_roles(RoleKind::coordinator);
  }

  template <typename Request>
  Result<typename Request::Reply> call_service(const rpc::Endpoint& endpoint,
                                               const Request& request) {
    return cluster_.run(make_task<Result<typename Request::Reply>>(
        cluster_.get_transport().call(endpoint, request)));
  }

  // Removes the last of `coordinators_`, and returns its process without a node.
  Process& stop_coordinator() {
    Process& process = *coordinators_.back();
    coordinators_.pop_back();
    process.crash();
    process.set_main(nullptr);
    process.restart();
    return process;
  }

  const ForgingServer& start_forging_server(Process& process,
                                            const std::vector<uint64_t>& forged_ids) {
    auto& transport = process.emplace<rpc::Transport>(
        process.get_runtime(),
        rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id,
                              .tls = revoked_tls_});
    EXPECT_TRUE(transport.listen(process.get_address()).is_ok());
    return process.emplace<ForgingServer>(transport, forged_ids);
  }

  Process& add_storage_node() { return *cluster_.add_machine({kStorageOnly}).nodes.at(0); }

  void expect_true_lists(const Process& new_node) {
    for (const Address& address : {new_node.get_address(), coordinators_[0]->get_address(),
                                   coordinators_[1]->get_address()}) {
      const auto reply = call_service({address, kRevocationService}, ListRevocationsRequest{});
      ASSERT_TRUE(reply.is_ok()) << reply.get_error().to_string();
      EXPECT_EQ(reply->ids, revoked_ids_);
    }
  }

  TemporaryDirectory directory_;
  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{GetParam(), make_options(authority_)};
  World& world_ = cluster_.get_world();
  std::shared_ptr<rpc::TlsContext> revoked_tls_ = authority_.issue({rpc::Access::node});
  std::vector<uint64_t> revoked_ids_{revoked_tls_->get_credential().id};
  uint64_t node_id_ = cluster_.get_options().transport.tls->get_credential().id;
  uint64_t administrator_id_ = cluster_.get_options().database.transport.tls->get_credential().id;
  ProcessList coordinators_;
};

TEST_P(ForgedRevocation, NewNodeNeitherPassesItOnNorFollowsItsSource) {
  const ForgingServer& server = start_forging_server(stop_coordinator(), {administrator_id_});
  const Process& node = add_storage_node();
  world_.run_for(5s);
  EXPECT_EQ(server.election_request_count, 0U);
  expect_true_lists(node);
}

TEST_P(ForgedRevocation, NewNodeDiscardsItWhenTheOtherCoordinatorsAnswer) {
  const ForgingServer& server =
      start_forging_server(stop_coordinator(), {administrator_id_, node_id_});
  Process& node = add_storage_node();
  world_.get_network().partition({&node}, coordinators_);
  world_.run_for(5s);
  ASSERT_GT(server.list_request_count, 0U);
  world_.get_network().heal();
  world_.run_for(5s);
  expect_true_lists(node);
}

TEST_P(ForgedRevocation, ClientWaitsForAMajorityAndRecordsOnlyTheTrueList) {
  Process& server = world_.add_process("revoked-server");
  start_forging_server(server, {node_id_});
  ClusterFile cluster_file = cluster_.get_cluster_file();
  cluster_file.coordinators = {coordinators_[0]->get_address(), coordinators_[1]->get_address(),
                               server.get_address()};
  DatabaseOptions options = cluster_.get_options().database;
  options.transport.tls = authority_.issue({rpc::Access::administrator});
  rpc::RevocationFile& file = options.transport.tls->get_revocation_file();
  file.load_ids(directory_.get_path() + "/cirruskv.cluster");
  Process& client = world_.add_process("new-client");
  world_.get_network().partition({&client}, {coordinators_[0]});
  auto& database = client.emplace<Database>(client.get_runtime(), cluster_file, options);
  EXPECT_FALSE(world_.run(client, database.wait_until_connected(10s)).is_ok());
  world_.get_network().heal();
  EXPECT_TRUE(world_.run(client, database.wait_until_connected(20s)).is_ok());
  world_.run_for(12s);
  EXPECT_TRUE(file.contains_id(revoked_ids_[0]));
  EXPECT_FALSE(file.contains_id(node_id_));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ForgedRevocation, testing::Values(1, 2, 3));

// The server on port `n` has the credential with id `n`.
class RevocationCounterTest : public testing::Test {
 protected:
  void record_list(uint16_t port, std::vector<uint64_t> ids) {
    counter_.record_list({"host", port}, {.id = port, .serial_id = port}, std::move(ids));
  }

  std::vector<uint64_t> resolve_lists() {
    counter_.resolve_lists({{"host", 1}, {"host", 2}, {"host", 3}});
    return counter_.get_confirmed_ids();
  }

  RevocationCounter counter_;
};

TEST_F(RevocationCounterTest, SourceThatListsItselfRevokesNoOther) {
  record_list(1, {1, 2, 100});
  EXPECT_EQ(resolve_lists(), std::vector<uint64_t>{1});
  record_list(1, {100});
  EXPECT_EQ(counter_.list_refused_ids(), std::vector<uint64_t>{1});
}

TEST_F(RevocationCounterTest, UndisputedSourceEndsADispute) {
  record_list(1, {2, 100});
  record_list(2, {1, 200});
  EXPECT_TRUE(resolve_lists().empty());
  EXPECT_EQ(counter_.list_refused_ids(), (std::vector<uint64_t>{1, 2, 100, 200}));
  record_list(4, {1});
  EXPECT_EQ(resolve_lists(), (std::vector<uint64_t>{1, 200}));
  EXPECT_FALSE(counter_.has_pending_lists());
}

TEST_F(RevocationCounterTest, OnlyCoordinatorsFormAMajority) {
  record_list(1, {2, 4, 5});
  for (const uint16_t port : {2, 4, 5}) record_list(port, {1});
  EXPECT_TRUE(resolve_lists().empty());
}

}  // namespace
}  // namespace cirrus::simulator
