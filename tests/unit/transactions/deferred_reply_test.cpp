#include <gtest/gtest.h>

#include "simulator/world.h"
#include "unit/rpc/echo_server.h"

namespace cirrus::rpc {
namespace {

class DeferredReply : public testing::Test {
 protected:
  static constexpr Duration kTolerance = 100ms;

  DeferredReply() {
    EXPECT_TRUE(server_transport_.listen(endpoint_.address).is_ok());
    for (int index = 0; index < 3; ++index) {
      calls_.push_back(client_transport_.call(endpoint_, HoldRequest{}));
    }
    world_.run_for(1s);
  }

  Task<> end_oldest_request(bool is_deferrable) {
    Responder<Empty>& responder = server_.held_responders.front();
    const Instant now = server_process_.get_runtime().get_time();
    if (is_deferrable) responder.allow_deferral(now + kTolerance);
    responder.reply({});
    server_.held_responders.erase(server_.held_responders.begin());
    co_return;
  }

  // Returns the number of replies that the client has soon afterwards.
  int send_reply(bool is_deferrable) {
    world_.run(server_process_, end_oldest_request(is_deferrable));
    return count_replies_after(kTolerance / 5);
  }

  int count_replies_after(Duration delay) {
    world_.run_for(delay);
    return static_cast<int>(std::ranges::count_if(calls_, &Call<Empty>::is_ready));
  }

  const TransportOptions options_{.cluster_id = "test", .silence_timeout = 60s};
  simulator::World world_{1};
  simulator::Process& server_process_ = world_.add_process("server");
  simulator::Process& client_process_ = world_.add_process("client");
  Endpoint endpoint_{server_process_.get_address(), kEchoService};
  Transport& server_transport_ =
      server_process_.emplace<Transport>(server_process_.get_runtime(), options_);
  Transport& client_transport_ =
      client_process_.emplace<Transport>(client_process_.get_runtime(), options_);
  EchoServer& server_ = server_process_.emplace<EchoServer>(server_transport_);
  std::vector<Call<Empty>> calls_;
};

TEST_F(DeferredReply, LeavesWithTheLastPendingReply) {
  EXPECT_EQ(send_reply(true), 0);
  EXPECT_EQ(send_reply(true), 0);
  EXPECT_EQ(send_reply(true), 3);
}

TEST_F(DeferredReply, LeavesWithAReplyThatCannotWait) {
  EXPECT_EQ(send_reply(true), 0);
  EXPECT_EQ(send_reply(false), 2);
}

TEST_F(DeferredReply, LeavesAtTheEarliestDeadline) {
  EXPECT_EQ(send_reply(true), 0);
  EXPECT_EQ(count_replies_after(kTolerance / 2), 0);
  EXPECT_EQ(send_reply(true), 0);
  EXPECT_EQ(count_replies_after(kTolerance / 2), 2);
}

}  // namespace
}  // namespace cirrus::rpc
