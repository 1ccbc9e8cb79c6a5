#include "client/writes/write_buffer.h"

#include <gtest/gtest.h>

#include "client/read_options.h"

namespace cirrus::client {
namespace {

TEST(WriteBuffer, LargeTransactionReusesTheSpareBufferWithoutItsMutations) {
  constexpr size_t kMutationCount = 20;
  MutationList spare_mutations;
  for (const char fill : {'a', 'b'}) {
    const Bytes value(100'000, fill);
    {
      WriteBuffer writes(&spare_mutations);
      for (size_t index = 0; index < kMutationCount; ++index) {
        ASSERT_TRUE(writes.add_mutation({MutationType::set, "key", value}, 0).is_ok());
      }
      EXPECT_LT(spare_mutations.get_encoded().capacity(), kMaxTransactionBytes);
      EXPECT_EQ(writes.get_request().mutations.size(), kMutationCount);
      for (const MutationView& mutation : writes.get_request().mutations) {
        EXPECT_TRUE(mutation.value == value);
      }
    }
    EXPECT_GE(spare_mutations.get_encoded().capacity(), kMaxTransactionBytes);
  }
}

TEST(WriteBuffer, OverwrittenMutationsDoNotCountTowardTheLimit) {
  WriteBuffer writes(nullptr);
  for (size_t index = 0; index <= kMaxMutationCount; ++index) {
    ASSERT_TRUE(writes.add_mutation({MutationType::set, "key", "value"}, 0).is_ok());
  }
  ASSERT_TRUE(writes.fit_size_limit(kMaxTransactionBytes).is_ok());
  EXPECT_EQ(writes.get_request().mutations.size(), 1);
}

}  // namespace
}  // namespace cirrus::client
