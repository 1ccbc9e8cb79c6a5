#include "roles/commit_proxy/held_conflicts.h"

#include <gtest/gtest.h>

namespace cirrus::commit_proxy {
namespace {

// Released clients resend a commit on `tenant_locked` and keep their proxy. On `unavailable` they
// avoid it, in favor of an unreachable one if there is no other.
TEST(HeldConflicts, DeferredBlindWriteDoesNotReportAProxyFailure) {
  std::vector<Answer> answers;
  HeldConflicts conflicts(1, answers);
  BatchDecision decision;
  decision.conflicts.push_back({.id = 1, .batch_index = 0, .can_resend = true});
  conflicts.add_batch(10, decision);
  EXPECT_TRUE(answers.empty());
  conflicts.apply_release({.batch_version = 10, .batch_index = 0}, 10);
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_TRUE(answers.front().result.has_error(ErrorCode::tenant_locked));
}

}  // namespace
}  // namespace cirrus::commit_proxy
