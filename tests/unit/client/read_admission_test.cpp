#include "client/reads/read_admission.h"

#include <gtest/gtest.h>

#include <list>

namespace cirrus::client {
namespace {

class ReadAdmissionTest : public testing::Test {
 protected:
  static constexpr uint32_t kLimit = ReadAdmission::kInitialLimit;

  // Returns the last of the new permits.
  const ReadAdmission::Permit& request_permits(TenantId tenant, uint32_t permit_count) {
    for (uint32_t index = 0; index < permit_count; ++index) {
      permits_.emplace_back(admission_, tenant, false);
    }
    return permits_.back();
  }

  ReadAdmission admission_;
  std::list<ReadAdmission::Permit> permits_;
};

TEST_F(ReadAdmissionTest, BacklogOfOneTenantDoesNotDelayAnother) {
  const auto& backlog_permit = request_permits(1, kLimit + 1);
  EXPECT_TRUE(request_permits(2, 1).is_granted());
  const auto& second_permit = request_permits(2, 1);
  EXPECT_FALSE(second_permit.is_granted());
  permits_.pop_front();
  permits_.pop_front();
  EXPECT_TRUE(second_permit.is_granted());
  EXPECT_FALSE(backlog_permit.is_granted());
  permits_.pop_front();
  EXPECT_TRUE(backlog_permit.is_granted());
}

TEST_F(ReadAdmissionTest, LimitFollowsQueueDelayButNotNetworkLatency) {
  admission_.record_latency(kLimit, 300ms, {});
  EXPECT_EQ(admission_.get_limit(), kLimit + 1);
  admission_.record_latency(kLimit, 700ms, {});
  admission_.record_latency(kLimit, 700ms, {});
  EXPECT_EQ(admission_.get_limit(), kLimit / 2);
}

TEST_F(ReadAdmissionTest, LimitGrowsAgainAfterALastingRiseOfTheNetworkLatency) {
  admission_.record_latency(1, 1ms, {});
  admission_.record_latency(1, 300ms, {});
  EXPECT_EQ(admission_.get_limit(), ReadAdmission::kMinLimit);
  admission_.record_latency(ReadAdmission::kMinLimit, 300ms, Instant() + 31s);
  EXPECT_GT(admission_.get_limit(), ReadAdmission::kMinLimit);
}

TEST_F(ReadAdmissionTest, LimitGrowsOnlyWhileAttemptsEnd) {
  request_permits(1, 4 * kLimit);
  const auto record_fast_read = [&] {
    admission_.record_latency(admission_.get_granted_count(), 1ms, {});
  };
  for (uint32_t index = 0; index < kLimit; ++index) record_fast_read();
  EXPECT_EQ(admission_.get_limit(), kLimit + ReadAdmission::kMinLimit);
  for (uint32_t index = 0; index < kLimit; ++index) {
    permits_.pop_front();
    record_fast_read();
  }
  EXPECT_EQ(admission_.get_limit(), 2 * kLimit + ReadAdmission::kMinLimit);
}

TEST_F(ReadAdmissionTest, RefusalsOfOneBurstHalveTheLimitOnce) {
  admission_.record_refusal(kLimit);
  admission_.record_refusal(kLimit);
  EXPECT_EQ(admission_.get_limit(), kLimit / 2);
}

TEST_F(ReadAdmissionTest, RefusedTenantKeepsOnePermitAndDelaysNoOther) {
  request_permits(1, 1);
  admission_.record_tenant_refusal(1, 1);
  const auto& second_permit = request_permits(1, 1);
  EXPECT_FALSE(second_permit.is_granted());
  EXPECT_TRUE(request_permits(2, 100).is_granted());
  admission_.record_tenant_reply(1);
  EXPECT_TRUE(second_permit.is_granted());
}

TEST_F(ReadAdmissionTest, SlowRepliesRestoreTheLimitAfterAnOverload) {
  admission_.record_latency(1, 1ms, {});
  admission_.record_refusal(1, ReadAdmission::kMinOverloadLimit);
  EXPECT_EQ(admission_.get_limit(), ReadAdmission::kMinOverloadLimit);
  for (int index = 0; index < 2000; ++index) {
    admission_.record_latency(admission_.get_limit(), 100ms, {});
  }
  EXPECT_EQ(admission_.get_limit(), ReadAdmission::kMinLimit);
}

}  // namespace
}  // namespace cirrus::client
