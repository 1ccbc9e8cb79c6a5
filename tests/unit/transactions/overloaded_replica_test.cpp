#include "protocol/storage_messages.h"
#include "rpc/service.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Answers as a node does whose read queue is full because its disk hangs.
class OverloadedService {
 public:
  OverloadedService(rpc::Transport& transport, rpc::ServiceId service)
      : service_(transport, service) {
    service_.add_handler(this, &OverloadedService::handle_get_value);
  }

 private:
  Result<GetValueReply> handle_get_value(const GetValueRequest& /*request*/) {
    return Error{ErrorCode::server_overloaded, {}};
  }

  rpc::Service service_;
};

Task<> sleep_in_process(Runtime& /*runtime*/) { co_await sleep_forever(); }

class OverloadedReplica : public TransactionFixture {
 protected:
  OverloadedReplica()
      : TransactionFixture(
            {.machines = {3, {kStatelessOnly, kLogOnly, kStorageOnly}}, .coordinator_count = 3}) {}
};

TEST_F(OverloadedReplica, ClientFindsTheReplacementsOfAllCachedReplicas) {
  const Team team = cluster_.inspect_with_metadata().metadata->get_teams().begin()->second;
  for (const TeamMember& member : team.members) {
    cluster_.get_process(member.node.address).crash();
    cluster_.add_machine({kStorageOnly});
    ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated(300s)), "ok");
  }
  const rpc::Endpoint endpoint = team.members[0].node.get_storage_endpoint();
  Process& node = cluster_.get_process(endpoint.address);
  node.set_main(sleep_in_process);
  node.restart();
  auto& transport = node.emplace<rpc::Transport>(
      node.get_runtime(), rpc::TransportOptions{cluster_.get_cluster_file().cluster_id});
  ASSERT_TRUE(transport.listen(endpoint.address).is_ok());
  node.emplace<OverloadedService>(transport, endpoint.service);

  EXPECT_EQ(get_outcome_name(cluster_.get_value("other", 5s)), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
