#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

using StaleAddressTest = TransportFixture;

TEST_F(StaleAddressTest, ChannelLeavesAnotherNodeOnceTheHostNameResolvesElsewhere) {
  start_server({});
  Process& other_process = world_.add_process("other");
  ASSERT_TRUE(add_transport(other_process, {}).listen(other_process.get_address()).is_ok());
  for (Transport* peer : {&add_listening_peer(), &add_client()}) {
    world_.get_network().reassign_host_name(server_process_, other_process);
    ASSERT_TRUE(call_echo(*peer).has_error(ErrorCode::unknown_service));
    world_.get_network().reassign_host_name(server_process_, server_process_);
    world_.run_for(2s);
    EXPECT_TRUE(call_echo(*peer).is_ok());
  }
}

TEST_F(StaleAddressTest, ChannelToAnAliasStaysOpen) {
  start_server({});
  const Process& alias = world_.add_process("alias");
  world_.get_network().reassign_host_name(alias, server_process_);
  endpoint_.address = alias.get_address();
  const Call<Empty> call = send_held_request(add_client());
  world_.run_for(5s);
  EXPECT_FALSE(call.is_ready());
}

}  // namespace
}  // namespace cirrus::rpc
