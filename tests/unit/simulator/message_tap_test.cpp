#include "simulator/cluster/message_tap.h"

#include <gtest/gtest.h>

#include "protocol/log_messages.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

// On one node, no message between roles crosses the network.
TEST(MessageTap, SeesAllFourPointsOfALocalCall) {
  MessageTap tap;
  std::vector<TapPoint> points;
  for (const TapPoint point : {TapPoint::request_sent, TapPoint::request_received,
                               TapPoint::reply_sent, TapPoint::reply_received}) {
    tap.subscribe<RecruitLogRequest>(point, [&points, point](const auto& call) {
      EXPECT_EQ(call.decode_request().instance.node.address, call.process.get_address());
      if (point >= TapPoint::reply_sent) EXPECT_TRUE(call.decode_reply().is_ok());
      points.push_back(point);
    });
  }
  SimulatedCluster cluster(1, {.machines = {{kAnyRole}},
                               .coordinator_count = 1,
                               .configuration = {.replica_count = 1, .log_group_count = 1},
                               .tap = &tap});
  ASSERT_TRUE(cluster.set_value("key", "value").is_ok());
  EXPECT_EQ(points, (std::vector{TapPoint::request_sent, TapPoint::request_received,
                                 TapPoint::reply_sent, TapPoint::reply_received}));
}

}  // namespace
}  // namespace cirrus::simulator
