#include "protocol/proxy_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/view_messages.h"
#include "rpc/service.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Fails every watch with one error.
class FailingReplica {
 public:
  FailingReplica(rpc::Transport& transport, rpc::ServiceId service, ErrorCode code)
      : code_(code), service_(transport, service) {
    service_.add_handler(this, &FailingReplica::handle_watch);
  }

  size_t request_count = 0;

 private:
  Task<> handle_watch(WatchRequest /*request*/, rpc::StreamWriter<WatchFired> writer) {
    ++request_count;
    co_return writer.fail({code_, {}});
  }

  ErrorCode code_;
  rpc::Service service_;
};

Task<> sleep_in_process(Runtime& /*runtime*/) { co_await sleep_forever(); }

class WatchReplicaError : public TransactionFixture, public testing::WithParamInterface<ErrorCode> {
 protected:
  WatchReplicaError()
      : TransactionFixture(
            {.machines = {3, {kStatelessOnly, kLogOnly, kStorageOnly}}, .coordinator_count = 3}) {}
};

INSTANTIATE_TEST_SUITE_P(Codes, WatchReplicaError,
                         testing::Values(ErrorCode::tenant_not_found, ErrorCode::io_error));

TEST_P(WatchReplicaError, MovesTheWatchToAnotherReplica) {
  auto views = cluster_.get_transport().open_stream(
      {cluster_.get_cluster_file().coordinators[0], kClientViewService}, WatchClientViewRequest{});
  ASSERT_TRUE(world_.run_until([&] { return views.is_ready(); }));
  const Result<ClientView> view = views.read_next().await_resume();
  const auto tenant = cluster_.run(make_task<Result<FindTenantReply>>(cluster_.get_transport().call(
      view->read_version_proxies[0], FindTenantRequest{Bytes(kDefaultTenantName)})));
  const rpc::Endpoint endpoint = tenant->shards[0].replicas[0];

  Process& node = cluster_.get_process(endpoint.address);
  node.crash();
  node.set_main(sleep_in_process);
  node.restart();
  auto& transport = node.emplace<rpc::Transport>(
      node.get_runtime(), rpc::TransportOptions{cluster_.get_cluster_file().cluster_id});
  ASSERT_TRUE(transport.listen(endpoint.address).is_ok());
  const auto& replica = node.emplace<FailingReplica>(transport, endpoint.service, GetParam());

  // Each watch begins at a random replica, and does not leave a healthy one.
  std::vector<Future<Status>> changes(20);
  for (Future<Status>& change : changes) {
    change = start_task(transaction_.watch("key").wait_for_change());
  }
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  world_.run_for(30s);
  ASSERT_EQ(std::ranges::count_if(changes, &Future<Status>::is_ready), 0);
  EXPECT_GT(replica.request_count, 0);
  ASSERT_TRUE(cluster_.set_value("key", "new").is_ok());
  world_.run_for(1s);
  for (const Future<Status>& change : changes) EXPECT_EQ(wait_for_outcome(change, 0s), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
