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

}  // namespace
}  // namespace cirrus
