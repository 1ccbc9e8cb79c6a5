#include "client/writes/tenant_committer.h"
#include "rpc/service.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Loses the reply to a change, and then answers as a distributor of 0.2.0 does: it lists no
// committed_version, and has no handler for CancelTenantChangeRequest.
struct ReplacedDistributor {
  ReplacedDistributor(rpc::Transport& transport, rpc::ServiceId service_id)
      : service(transport, service_id) {
    service.add_handler(this, &ReplacedDistributor::handle_list);
    service.add_handler(this, &ReplacedDistributor::handle_change);
  }

  Result<ListTenantsReply> handle_list(const ListTenantsRequest& /*request*/) {
    return std::exchange(next_listing, {});
  }

  Result<TenantChangeReply> handle_change(const ChangeTenantsRequest& /*request*/) {
    ++change_count;
    return Error{ErrorCode::request_dropped, {}};
  }

  rpc::Service service;
  ListTenantsReply next_listing{.committed_version = 1};
  int change_count = 0;
};

class ReleasedDistributor : public TransactionFixture {};

TEST_F(ReleasedDistributor, ChangeThatItsPredecessorReceivedHasAnUnknownOutcome) {
  DatabaseOptions options;
  options.transport.cluster_id = cluster_.get_cluster_file().cluster_id;
  Process& process = cluster_.get_client();
  auto& context = process.emplace<client::DatabaseContext>(process.get_runtime(),
                                                           cluster_.get_cluster_file(), options);
  ASSERT_TRUE(cluster_.run(context.follower.wait_for_view(10s)).is_ok());

  const rpc::Endpoint endpoint{process.get_address(), 0x1234'5678};
  ASSERT_TRUE(context.transport.listen(endpoint.address, endpoint.address).is_ok());
  const auto& distributor =
      process.emplace<ReplacedDistributor>(context.transport, endpoint.service);
  // A client that waits for another distributor reaches the cluster's, and its change succeeds.
  const_cast<ClientView*>(context.follower.get_view())->distributor = endpoint;

  auto& request = process.emplace<ChangeTenantsRequest>();
  const auto change = start_task(client::commit_tenant_request(
      context, request, make_single_key_range("shop"), [](const auto&) { return Status(); }));
  EXPECT_EQ(wait_for_outcome(change, 10s), "commit_unknown_result_fatal");
  EXPECT_EQ(distributor.change_count, 1);
}

// Acknowledges a change as a distributor of 0.2.0 does, with an empty reply.
struct EmptyReplyDistributor {
  struct Request {
    static constexpr rpc::MessageSpec kSpec = ChangeTenantsRequest::kSpec;
    using Reply = rpc::Empty;
  };

  EmptyReplyDistributor(rpc::Transport& transport, rpc::ServiceId service_id)
      : service(transport, service_id) {
    service.add_handler(this, &EmptyReplyDistributor::handle_request<ListTenantsRequest>);
    service.add_handler(this, &EmptyReplyDistributor::handle_request<Request>);
  }

  template <typename Message>
  Result<typename Message::Reply> handle_request(const Message& /*request*/) {
    return typename Message::Reply{};
  }

  rpc::Service service;
};

using ReleasedDistributorKnownIssue = ReleasedDistributor;

TEST_F(ReleasedDistributorKnownIssue, ChangeHasNoCommitVersion) {
  DatabaseOptions options;
  options.transport.cluster_id = cluster_.get_cluster_file().cluster_id;
  Process& process = cluster_.get_client();
  auto& context = process.emplace<client::DatabaseContext>(process.get_runtime(),
                                                           cluster_.get_cluster_file(), options);
  ASSERT_TRUE(cluster_.run(context.follower.wait_for_view(10s)).is_ok());
  const rpc::Endpoint endpoint{process.get_address(), 0x1234'5678};
  ASSERT_TRUE(context.transport.listen(endpoint.address, endpoint.address).is_ok());
  process.emplace<EmptyReplyDistributor>(context.transport, endpoint.service);
  const_cast<ClientView*>(context.follower.get_view())->distributor = endpoint;

  auto& request = process.emplace<ChangeTenantsRequest>();
  const TenantCommit send_change = [&](const std::optional<KeyReads>&, size_t) {
    return client::commit_tenant_request(context, request, {},
                                         [](const auto&) { return Status(); });
  };
  ASSERT_EQ(run_to_outcome(transaction_.commit(send_change)), "ok");
  EXPECT_EQ(run_to_outcome(transaction_.get_versionstamp()), "no_commit_version");
}

}  // namespace
}  // namespace cirrus::simulator
