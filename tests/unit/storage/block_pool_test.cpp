#include "roles/storage/block_pool.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/bytes.h"

namespace cirrus::storage {
namespace {

TEST(BlockPool, ReusesBlocksWithLittleRounding) {
  for (size_t size = 64; size <= 4 * kKibibyte; ++size) {
    BlockPool pool;
    void* block = pool.allocate(size);
    std::memset(block, 1, size);
    pool.release(block, size, kMebibyte);
    ASSERT_GE(pool.get_retained_bytes(), size);
    ASSERT_LT(pool.get_retained_bytes(), size + size / 4 + 1);
    ASSERT_EQ(pool.allocate(size), block);
    pool.release(block, size, 0);
    ASSERT_EQ(pool.get_retained_bytes(), 0);
  }
}

TEST(BlockPool, RetainsNoLargeBlock) {
  BlockPool pool;
  pool.release(pool.allocate(4 * kKibibyte + 1), 4 * kKibibyte + 1, kMebibyte);
  EXPECT_EQ(pool.get_retained_bytes(), 0);
}

TEST(BlockPool, ReplacesBlocksOfAnUnusedSize) {
  constexpr size_t kMaxRetainedBytes = 64 * kKibibyte;
  BlockPool pool;
  const auto cycle_blocks = [&](size_t size, size_t block_count) {
    std::vector<void*> blocks(block_count);
    for (void*& block : blocks) block = pool.allocate(size);
    const size_t unused_bytes = pool.get_retained_bytes();
    for (void* block : blocks) pool.release(block, size, kMaxRetainedBytes);
    EXPECT_LE(pool.get_retained_bytes(), kMaxRetainedBytes);
    return unused_bytes;
  };
  cycle_blocks(1024, 100);
  EXPECT_EQ(cycle_blocks(128, 1000), kMaxRetainedBytes);
  EXPECT_EQ(cycle_blocks(128, 1000), 0);
}

}  // namespace
}  // namespace cirrus::storage
