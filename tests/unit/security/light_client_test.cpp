#include "unit/security/test_authority.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// A TLS client that has made one read.
class LightClient : protected rpc::TestAuthority, public TransactionFixture {
 protected:
  LightClient() : TransactionFixture(make_options(*this)) { read_key("key"); }

  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options;
    options.machines.resize(3);
    options.coordinator_count = 3;
    options.transport.tls = authority.issue({rpc::Access::node});
    options.database.transport.tls = options.transport.tls;
    return options;
  }

  void read_key(const Bytes& key) {
    Transaction transaction(light_database_);
    EXPECT_EQ(wait_for_outcome(world_.start(client_, transaction.get(key)), 1s), "ok");
  }

  ProcessList find_connected_replicas() {
    const std::vector<Address> peers = light_database_.get_transport().list_connected_peers();
    ProcessList replicas = cluster_.find_roles(RoleKind::storage);
    std::erase_if(replicas, [&](Process* replica) {
      return !std::ranges::binary_search(peers, replica->get_address());
    });
    return replicas;
  }

  Process& client_ = world_.add_process("light-client");
  Database& light_database_ = cluster_.open_database(client_);
};

TEST_F(LightClient, ConnectsToFurtherReplicasOnlyAfterManyReads) {
  for (int index = 0; index < 20; ++index) read_key(std::to_string(index));
  EXPECT_EQ(find_connected_replicas().size(), 1);
  for (int index = 0; index < 60; ++index) read_key(std::to_string(index));
  EXPECT_EQ(find_connected_replicas().size(), 3);
}

TEST_F(LightClient, HedgesOverANewConnectionOnlyAfterALongDelay) {
  network_.partition({&client_}, find_connected_replicas());
  Transaction transaction(light_database_);
  const auto read = world_.start(client_, transaction.get("key"));
  EXPECT_EQ(wait_for_outcome(read, 400ms), "pending");
  EXPECT_EQ(find_connected_replicas().size(), 1);
  EXPECT_EQ(wait_for_outcome(read, 400ms), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
