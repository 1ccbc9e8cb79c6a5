#include "runtime/block_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/random.h"

namespace cirrus {
namespace {

TEST(BlockCache, LiveBlocksOfAnySizeDoNotOverlap) {
  Random random(1);
  std::vector<std::span<char>> blocks(2000);
  for (size_t step = 0; step < 20 * blocks.size(); ++step) {
    const size_t index = random.draw_below(blocks.size());
    std::span<char>& block = blocks[index];
    ASSERT_EQ(std::ranges::count(block, static_cast<char>(index)), block.size());
    if (!block.empty()) CacheAllocated::operator delete(block.data(), block.size());
    const size_t size = random.draw_between(1, 1100);
    block = {static_cast<char*>(CacheAllocated::operator new(size)), size};
    std::ranges::fill(block, static_cast<char>(index));
  }
  for (const std::span<char> block : blocks) {
    CacheAllocated::operator delete(block.data(), block.size());
  }
}

using SmallCache = BlockCache<4096, 8192>;

TEST(BlockCache, ReusesTheLastBlockOfExactlyTheSameSizeClass) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the cache keeps no block";
  SmallCache cache;
  std::array<void*, 2> blocks{};
  for (size_t size = 0; size <= 4096; ++size) {
    const size_t class_size = SmallCache::round_up_size(size);
    ASSERT_GE(class_size, std::max(size, sizeof(void*)));
    ASSERT_LE(class_size, size + std::max<size_t>(16, size / 4));
    for (void*& block : blocks) ASSERT_TRUE(cache.keep_block(static_cast<void*>(&block), size));
    for (size_t other_size = 0; other_size <= 4097; ++other_size) {
      if (SmallCache::round_up_size(other_size) == class_size) continue;
      ASSERT_EQ(cache.take_block(other_size), nullptr) << size << " " << other_size;
    }
    ASSERT_EQ(cache.take_block(class_size), &blocks[1]);
    ASSERT_EQ(cache.take_block(size), blocks.data());
    ASSERT_EQ(cache.take_block(size), nullptr);
  }
}

TEST(BlockCache, HoldsBoundedBytesAndReleasesThemAll) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the cache keeps no block";
  SmallCache cache;
  static size_t released_count = 0;
  std::array<void*, 9> blocks{};
  EXPECT_FALSE(cache.keep_block(static_cast<void*>(blocks.data()), 4097));
  for (int round = 0; round < 2; ++round) {
    for (void*& block : blocks) {
      EXPECT_EQ(cache.keep_block(static_cast<void*>(&block), 1000), &block != &blocks.back());
    }
    released_count = 0;
    cache.release_blocks([](void* /*block*/) { ++released_count; });
    EXPECT_EQ(released_count, 8);
    EXPECT_EQ(cache.take_block(1000), nullptr);
  }
}

}  // namespace
}  // namespace cirrus
