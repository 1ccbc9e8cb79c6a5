#include "client/reads/replica_set.h"

#include <gtest/gtest.h>

#include <set>

namespace cirrus::client {
namespace {

class ReplicaChoice : public testing::Test {
 protected:
  const Instant now_ = Instant() + 1h;
  ReplicaRegistry registry_;
  ReplicaSet& replicas_ = registry_.get_replica_set({{{"a", 1}}, {{"b", 1}}, {{"c", 1}}});
  Replica& preferred_ = replicas_.choose_replica(0, now_);
};

TEST_F(ReplicaChoice, KeysSpreadOverIdleReplicas) {
  std::set<Address> addresses;
  for (uint64_t key_hash = 0; key_hash < 3; ++key_hash) {
    addresses.insert(replicas_.choose_replica(key_hash, now_).get_endpoint().address);
  }
  EXPECT_EQ(addresses.size(), 3);
}

TEST_F(ReplicaChoice, HotKeyStaysForABurstAndThenUsesAllReplicas) {
  std::map<Address, int> request_counts;
  for (int index = 0; index < 1000; ++index) {
    Replica& replica = replicas_.choose_replica(0, now_);
    if (index < 20) EXPECT_EQ(&replica, &preferred_);
    replica.begin_request();
    ++request_counts[replica.get_endpoint().address];
  }
  ASSERT_EQ(request_counts.size(), 3);
  for (const auto& [address, count] : request_counts) EXPECT_GT(count, 200);
}

TEST_F(ReplicaChoice, FailedReplicaIsAvoidedForAWhile) {
  preferred_.record_failure(now_);
  EXPECT_NE(&replicas_.choose_replica(0, now_), &preferred_);
  EXPECT_EQ(replicas_.rank_replicas(now_).back(), &preferred_);
  EXPECT_EQ(&replicas_.choose_replica(0, now_ + 10s), &preferred_);
}

TEST_F(ReplicaChoice, SlowReplicaIsTriedAgainOnceItsLatencyIsOld) {
  for (int index = 0; index < 4; ++index) preferred_.record_reply(now_ - 50ms, now_);
  EXPECT_NE(&replicas_.choose_replica(0, now_), &preferred_);
  EXPECT_EQ(&replicas_.choose_replica(0, now_ + 2s), &preferred_);
}

TEST_F(ReplicaChoice, LightClientAvoidsASlowDiskDespiteFastRepliesFromMemory) {
  Instant now = now_;
  int slow_read_count = 0;
  for (int index = 0; index < 1000; ++index, now += 250ms) {
    Replica& replica = replicas_.choose_replica(0, now);
    if (&replica == &preferred_ && ++slow_read_count % 2 == 0) {
      replica.record_failure(now);
    } else {
      replica.record_reply(now - 3ms, now);
    }
  }
  EXPECT_LT(slow_read_count, 250);
}

TEST_F(ReplicaChoice, KeysStayAtTheirReplicasWhileAllRefuse) {
  for (int index = 0; index < 20; ++index) {
    for (Replica* replica : replicas_.get_replicas()) replica->record_refusal(now_);
  }
  preferred_.record_refusal(now_);
  EXPECT_EQ(&replicas_.choose_replica(0, now_), &preferred_);
}

TEST_F(ReplicaChoice, LightClientKeepsToTheHashedReplicaDespiteNoise) {
  constexpr int kReadCount = 10'000;
  Random random(1);
  Instant now = now_;
  int diverted_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    const uint64_t key_hash = random.draw_below(3);
    Replica& replica = replicas_.choose_replica(key_hash, now);
    if (&replica != replicas_.get_replicas()[key_hash]) ++diverted_count;
    replica.record_reply(now,
                         now + random.draw_duration(3ms, random.draw_boolean(0.2) ? 30ms : 5ms));
    now += 80ms;
  }
  EXPECT_LT(diverted_count, kReadCount / 100);
}

}  // namespace
}  // namespace cirrus::client
