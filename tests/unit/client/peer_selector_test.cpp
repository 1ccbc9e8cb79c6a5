#include "cluster/peer_selector.h"

#include <gtest/gtest.h>

#include <array>

namespace cirrus {
namespace {

class PeerSelection : public testing::Test {
 protected:
  uint64_t choose_peer() const {
    return *selector_.choose_peer(peers_, std::identity(), std::identity(), now_);
  }

  std::array<uint64_t, 3> peers_{3, 1, 2};
  PeerSelector selector_{5s};
  Instant now_;
};

TEST_F(PeerSelection, FailuresVisitThePeersInTurn) {
  for (const uint64_t expected_peer : {1, 2, 3, 1, 2, 3}) {
    EXPECT_EQ(choose_peer(), expected_peer);
    selector_.record_failure(expected_peer, now_ += 1ms);
  }
}

TEST_F(PeerSelection, AvoidanceEndsWithTimeOrSuccess) {
  selector_.record_failure(1, now_);
  now_ += 4s;
  EXPECT_EQ(choose_peer(), 2);
  now_ += 1s;
  EXPECT_EQ(choose_peer(), 1);
  selector_.record_failure(1, now_);
  selector_.record_success(1);
  EXPECT_EQ(choose_peer(), 1);
}

TEST(PeerFailures, OnlyAFailureAfterTheAvoidanceDoublesIt) {
  constexpr AvoidancePolicy kPolicy{1s, 3s};
  PeerFailures failures;
  Instant now;
  for (const Duration expected_time : {1s, 2s, 3s, 3s}) {
    failures.record_failure(kPolicy, now);
    failures.record_failure(kPolicy, now);
    EXPECT_EQ(failures.get_remaining_avoidance(now), expected_time);
    now += expected_time;
  }
}

}  // namespace
}  // namespace cirrus
