// Processes that have missed a revocation, or whose own credential is outdated.

#include <gtest/gtest.h>

#include <fstream>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/revocation_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/view_messages.h"
#include "rpc/service.h"
#include "simulator/simulated_cluster.h"
#include "support/temporary_directory.h"
#include "unit/security/credential_confirmation.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

// Reports `revoked_ids` as the cluster's list, and counts the requests for a view.
class RevokedServer {
 public:
  RevokedServer(rpc::Transport& transport, std::vector<uint64_t> revoked_ids)
      : revoked_ids_(std::move(revoked_ids)),
        revocation_service_(transport, kRevocationService),
        view_service_(transport, kClientViewService) {
    revocation_service_.add_handler(this, &RevokedServer::handle_list);
    view_service_.add_handler(this, &RevokedServer::handle_watch);
  }

  size_t list_request_count = 0;
  size_t view_request_count = 0;

 private:
  Result<ListRevocationsReply> handle_list(const ListRevocationsRequest& /*request*/) {
    ++list_request_count;
    return ListRevocationsReply{revoked_ids_};
  }

  void handle_watch(const WatchClientViewRequest& /*request*/,
                    rpc::StreamWriter<ClientView> /*writer*/) {
    ++view_request_count;
  }

  std::vector<uint64_t> revoked_ids_;
  rpc::Service revocation_service_;
  rpc::Service view_service_;
};

Task<Status> read_and_clear_key(Transaction& transaction) {
  const Result<std::optional<Bytes>> value = co_await transaction.get("key");
  transaction.clear("key");
  co_return value.to_status();
}

class OutdatedCredential : public testing::Test {
 protected:
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options;
    options.transport.tls = authority.issue({rpc::Access::node});
    options.database.transport.tls = authority.issue({rpc::Access::administrator});
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    ASSERT_TRUE(cluster_.set_value("key", "secret").is_ok());
    tenant_ = *cluster_.run(cluster_.get_database().find_tenant_id(Bytes(kDefaultTenantName)));
    world_.run_for(20s);
  }

  template <typename Request>
  auto call_service(rpc::Transport& transport, const rpc::Endpoint& endpoint,
                    const Request& request) {
    return cluster_.run(
        make_task<Result<typename Request::Reply>>(transport.call(endpoint, request)));
  }

  rpc::Transport& add_transport(Process& process, std::shared_ptr<rpc::TlsContext> tls) {
    return process.emplace<rpc::Transport>(
        process.get_runtime(),
        rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id,
                              .tls = std::move(tls)});
  }

  void revoke_credential(const rpc::TlsContext& tls) {
    const ConfigureRequest request{.credentials_to_revoke = {tls.get_credential().id}};
    const rpc::Endpoint controller{cluster_.inspect().view->controller, kControllerService};
    ASSERT_TRUE(call_service(cluster_.get_transport(), controller, request).is_ok());
    world_.run_for(1s);
  }

  Result<DescribeNodeReply> describe_node(const Process& node) {
    return call_service(transport_, {node.get_address(), kNodeService}, DescribeNodeRequest{});
  }

  // Needs no read version, because the node chooses its newest version.
  Result<GetValueReply> read_newest_value(const Process& node) {
    const Result<DescribeNodeReply> description = describe_node(node);
    CIRRUS_RETURN_IF_ERROR(description);
    const ReadContext context{.tenant = tenant_,
                              .max_version = std::numeric_limits<Version>::max()};
    return call_service(transport_, description->report.node.get_storage_endpoint(),
                        GetValueRequest{context, "key"});
  }

  Process* find_replica() {
    for (Process* node : cluster_.find_roles(RoleKind::storage)) {
      if (read_newest_value(*node).is_ok()) return node;
    }
    return nullptr;
  }

  void partition_from_nodes(Process& node) {
    ProcessList other_nodes = cluster_.get_nodes();
    std::erase(other_nodes, &node);
    world_.get_network().partition({&node}, other_nodes);
  }

  // Starts clients whose cluster file lists a revoked server, which reports `forged_ids`.
  const RevokedServer& start_revoked_server_and_clients(std::vector<uint64_t> forged_ids) {
    const std::shared_ptr<rpc::TlsContext> tls = authority_.issue({rpc::Access::node});
    revoke_credential(*tls);
    Process& process = world_.add_process("revoked-server");
    rpc::Transport& transport = add_transport(process, tls);
    EXPECT_TRUE(transport.listen(process.get_address()).is_ok());
    const auto& server = process.emplace<RevokedServer>(transport, std::move(forged_ids));
    ClusterFile cluster_file = cluster_.get_cluster_file();
    cluster_file.coordinators.front() = process.get_address();
    for (int index = 0; index < 30; ++index) {
      databases_.push_back(&client_.emplace<Database>(client_.get_runtime(), cluster_file,
                                                      cluster_.get_options().database));
    }
    world_.run_for(5s);
    EXPECT_GT(server.list_request_count, 0U);
    return server;
  }

  Status run_read_and_clear(Database& database) {
    Transaction transaction(database);
    return cluster_.run(run_transaction(transaction, read_and_clear_key));
  }

  TemporaryDirectory directory_;
  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{1, make_options(authority_)};
  World& world_ = cluster_.get_world();
  Process& client_ = cluster_.get_client();
  std::shared_ptr<rpc::TlsContext> tls_ = authority_.issue({rpc::Access::administrator});
  rpc::Transport& transport_ = add_transport(client_, tls_);
  TenantId tenant_ = 0;
  std::vector<Database*> databases_;
};

TEST_F(OutdatedCredential, IsolatedNodeServesNoDataButDescribesItself) {
  Process* node = find_replica();
  ASSERT_NE(node, nullptr);
  partition_from_nodes(*node);
  revoke_credential(*tls_);
  world_.run_for(14s);
  EXPECT_TRUE(describe_node(*node).is_ok());
  EXPECT_TRUE(read_newest_value(*node).has_error(ErrorCode::process_behind));
}

TEST_F(OutdatedCredential, IsolatedNodeServesNoDataToAClientWithANodeCredential) {
  Process* node = find_replica();
  ASSERT_NE(node, nullptr);
  const rpc::Endpoint storage = describe_node(*node)->report.node.get_storage_endpoint();
  const std::shared_ptr<rpc::TlsContext> tls = authority_.issue({rpc::Access::node});
  partition_from_nodes(*node);
  revoke_credential(*tls);
  world_.run_for(14s);
  const ReadContext context{.tenant = tenant_, .max_version = std::numeric_limits<Version>::max()};
  EXPECT_TRUE(call_service(add_transport(client_, tls), storage, GetValueRequest{context, "key"})
                  .has_error(ErrorCode::process_behind));
}

TEST_F(OutdatedCredential, IsolatedNodeRefusesARevokedPeerThatDeclaresItselfANode) {
  Process* node = find_replica();
  ASSERT_NE(node, nullptr);
  const NodeInfo info = describe_node(*node)->report.node;
  const std::shared_ptr<rpc::TlsContext> tls = authority_.issue({rpc::Access::node});
  partition_from_nodes(*node);
  revoke_credential(*tls);
  world_.run_for(14s);
  rpc::Transport& transport = add_transport(client_, tls);
  ASSERT_TRUE(transport.listen(client_.get_address()).is_ok());
  const ReadContext context{.tenant = tenant_, .max_version = std::numeric_limits<Version>::max()};
  EXPECT_TRUE(call_service(transport, info.get_storage_endpoint(), GetValueRequest{context, "key"})
                  .has_error(ErrorCode::process_behind));
  EXPECT_TRUE(
      call_service(transport, {info.address, kCoordinatorService}, VoteRequest{.voter = info.id})
          .has_error(ErrorCode::process_behind));
}

TEST_F(OutdatedCredential, IsolatedNodeForcesTheCoordinatorsOnlyForAConfirmedCredential) {
  Process& node = cluster_.find_role(RoleKind::coordinator);
  partition_from_nodes(node);
  world_.run_for(14s);
  const auto force_coordinators = [&](rpc::Transport& transport) {
    return call_service(transport, {node.get_address(), kCoordinatorService},
                        ForceCoordinatorsRequest{.new_coordinators = {node.get_address()}});
  };
  EXPECT_TRUE(force_coordinators(transport_).has_error(ErrorCode::process_behind));
  const CreateClusterRequest creation{{node.get_address()}, {}};
  EXPECT_TRUE(call_service(transport_, {node.get_address(), kCoordinatorService}, creation)
                  .has_error(ErrorCode::process_behind));

  confirm_credential(node, tls_->get_credential().id);
  world_.run_for(2s);
  EXPECT_TRUE(
      force_coordinators(add_transport(client_, authority_.issue({rpc::Access::administrator})))
          .has_error(ErrorCode::process_behind));
  const auto reply = force_coordinators(transport_);
  EXPECT_TRUE(reply.is_ok()) << reply.get_error().to_string();
}

TEST_F(OutdatedCredential, IsolatedNodeRefusesAForcedChangeWhileItsLeaseLasts) {
  Process& node = cluster_.find_role(RoleKind::coordinator);
  ASSERT_TRUE(describe_node(node).is_ok());
  partition_from_nodes(node);
  const auto reply =
      call_service(transport_, {node.get_address(), kCoordinatorService},
                   ForceCoordinatorsRequest{.new_coordinators = {node.get_address()}});
  ASSERT_TRUE(reply.has_error(ErrorCode::process_behind));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "credential confirm", reply.get_error().message);

  world_.get_network().heal();
  EXPECT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
  EXPECT_TRUE(cluster_.set_value("key", "later").is_ok());
}

TEST_F(OutdatedCredential, RestartDoesNotRenewTheLeaseButTheEndOfThePartitionDoes) {
  Process* node = find_replica();
  ASSERT_NE(node, nullptr);
  partition_from_nodes(*node);
  node->crash();
  node->restart();
  world_.run_for(3s);
  const Result<GetValueReply> refused_reply = read_newest_value(*node);
  ASSERT_FALSE(refused_reply.is_ok());
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "missed revocations",
                      refused_reply.get_error().message);
  world_.get_network().heal();
  world_.run_for(5s);
  const Result<GetValueReply> reply = read_newest_value(*node);
  ASSERT_TRUE(reply.is_ok()) << reply.get_error().to_string();
  EXPECT_EQ(reply->value, "secret");
}

TEST_F(OutdatedCredential, NodeThatFollowsTheLogsServesDataWithoutAController) {
  Process* node = find_replica();
  ASSERT_NE(node, nullptr);
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  ProcessList idle_coordinators = coordinators;
  for (const RoleKind role :
       {RoleKind::sequencer, RoleKind::commit_proxy, RoleKind::resolver, RoleKind::log}) {
    for (Process* process : cluster_.find_roles(role)) std::erase(idle_coordinators, process);
  }
  ASSERT_GT(2 * idle_coordinators.size(), coordinators.size());
  const rpc::Endpoint proxy =
      cluster_.inspect().view->transaction_roles.commit_proxies.front().get_endpoint();
  for (Process* coordinator : idle_coordinators) coordinator->crash();
  world_.run_for(30s);
  const Result<GetValueReply> reply = read_newest_value(*node);
  EXPECT_TRUE(reply.is_ok()) << reply.get_error().to_string();
  // The proxy's node has no copy, so only its metadata renews its lease.
  EXPECT_TRUE(call_service(transport_, proxy, AwaitCommitRequest{}).is_ok());
}

TEST_F(OutdatedCredential, NewClientTakesNoViewFromARevokedServer) {
  EXPECT_EQ(start_revoked_server_and_clients({}).view_request_count, 0U);
  for (Database* database : databases_) EXPECT_TRUE(run_read_and_clear(*database).is_ok());
}

TEST_F(OutdatedCredential, RevokedServerGainsNoTrustByListingTheOtherNodes) {
  const uint64_t node_id = cluster_.get_options().transport.tls->get_credential().id;
  EXPECT_EQ(start_revoked_server_and_clients({node_id}).view_request_count, 0U);
  for (Database* database : databases_) {
    ASSERT_TRUE(cluster_.run(database->wait_until_connected(1s)).is_ok());
  }
}

TEST_F(OutdatedCredential, NewClientConnectsThroughTheOnlyReachableCoordinator) {
  ClusterFile cluster_file = cluster_.get_cluster_file();
  for (size_t index = 1; index < cluster_file.coordinators.size(); ++index) {
    Process& process = world_.add_process(fmt::format("replaced-{}", index));
    world_.get_network().isolate({&process});
    cluster_file.coordinators[index] = process.get_address();
  }
  auto& database = client_.emplace<Database>(client_.get_runtime(), cluster_file,
                                             cluster_.get_options().database);
  EXPECT_TRUE(cluster_.run(database.wait_until_connected(4s)).is_ok());
}

TEST_F(OutdatedCredential, IdleClientsLearnOfARevocation) {
  std::vector<DatabaseOptions> client_options(10, cluster_.get_options().database);
  for (size_t index = 0; index < client_options.size(); ++index) {
    std::shared_ptr<rpc::TlsContext>& tls = client_options[index].transport.tls;
    tls = authority_.issue({rpc::Access::administrator});
    tls->get_revocation_file().load_ids(fmt::format("{}/{}", directory_.get_path(), index));
    client_.emplace<Database>(client_.get_runtime(), cluster_.get_cluster_file(),
                              client_options[index]);
  }
  world_.run_for(3s);
  revoke_credential(*tls_);
  world_.run_for(12s);
  for (const DatabaseOptions& options : client_options) {
    EXPECT_TRUE(
        options.transport.tls->get_revocation_file().contains_id(tls_->get_credential().id));
  }
}

TEST_F(OutdatedCredential, ClientUsesTheCredentialOfItsRecreatedTenant) {
  const std::string path = directory_.get_path() + "/shop.pem";
  const auto create_tenant_and_credential = [&] {
    ASSERT_TRUE(cluster_.run(cluster_.get_database().create_tenant("shop")).is_ok());
    const TenantId tenant = *cluster_.run(cluster_.get_database().find_tenant_id("shop"));
    std::ofstream(path) << authority_.issue_tenant_pem(tenant, "shop");
  };
  create_tenant_and_credential();
  DatabaseOptions options = cluster_.get_options().database;
  options.default_tenant_name = "shop";
  options.transport.tls = *rpc::TlsContext::load({.certificate = {.path = path}});
  auto& database =
      client_.emplace<Database>(client_.get_runtime(), cluster_.get_cluster_file(), options);
  ASSERT_TRUE(run_read_and_clear(database).is_ok());

  ASSERT_TRUE(cluster_.run(cluster_.get_database().delete_tenant("shop")).is_ok());
  create_tenant_and_credential();
  world_.run_for(2s);
  const Status status = run_read_and_clear(database);
  EXPECT_TRUE(status.is_ok()) << status.get_error().to_string();
}

}  // namespace
}  // namespace cirrus::simulator
