#include "roles/storage/rows/empty_spans.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace cirrus::storage {
namespace {

constexpr int kQueueCount = 4000;

// Records the head of each queue, and returns how many of them remain.
int count_kept_spans(EmptySpans& spans, size_t key_bytes) {
  const auto make_prefix = [=](int index) { return fmt::format("{:0{}}/", index, key_bytes); };
  for (int index = 0; index < kQueueCount; ++index) {
    spans.insert({{make_prefix(index), make_prefix(index) + "z"}, 1});
  }
  int count = 0;
  for (int index = 0; index < kQueueCount; ++index) {
    count += spans.find(make_prefix(index), 1) == nullptr ? 0 : 1;
  }
  return count;
}

TEST(EmptySpans, TheirNumberDependsOnTheirSize) {
  EmptySpans spans(2 * kMebibyte);
  EXPECT_EQ(count_kept_spans(spans, 16), kQueueCount);
  spans.clear();
  EXPECT_LE(count_kept_spans(spans, 2000), 1024);
}

TEST(EmptySpans, ANewKeyLeavesItsSpanAmongManyOthers) {
  EmptySpans spans(2 * kMebibyte);
  ASSERT_EQ(count_kept_spans(spans, 4), kQueueCount);
  spans.exclude_key("0007/m");
  EXPECT_EQ(spans.find("0007/m", 1), nullptr);
  EXPECT_NE(spans.find("0007/a", 1), nullptr);
  EXPECT_NE(spans.find("0008/m", 1), nullptr);
}

}  // namespace
}  // namespace cirrus::storage
