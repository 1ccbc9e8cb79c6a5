#include "simulator/runner/slab_allocator.h"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>

#include "base/random.h"

namespace cirrus::simulator {
namespace {

TEST(SlabAllocator, LiveBlocksKeepTheirContent) {
  const auto allocator = std::make_unique<SlabAllocator>();
  allocator->enable();
  Random random(1);
  std::vector<std::pair<void*, Bytes>> blocks(200);
  for (int count = 0; count < 10'000; ++count) {
    auto& [pointer, content] = random.draw_element(blocks);
    ASSERT_EQ(BytesView(static_cast<char*>(pointer), content.size()), content);
    allocator->deallocate(pointer);
    content = random.draw_bytes(random.draw_below(uint64_t{1} << random.draw_between(1, 16)));
    pointer = allocator->allocate(content.size());
    ASSERT_EQ(reinterpret_cast<uintptr_t>(pointer) % alignof(std::max_align_t), 0U);
    if (allocator->owns_block(pointer)) {
      ASSERT_GE(allocator->get_block_size(pointer), content.size());
    }
    std::memcpy(pointer, content.data(), content.size());
  }
  for (const auto& [pointer, content] : blocks) allocator->deallocate(pointer);
}

}  // namespace
}  // namespace cirrus::simulator
