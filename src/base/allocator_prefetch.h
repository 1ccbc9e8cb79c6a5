#pragma once

namespace cirrus {

// mimalloc links its free blocks through their first word, so an allocation waits for a load from
// a block that has usually left the CPU cache. A new block still holds that link, which lets this
// prefetch the next one. With another allocator the prefetch is useless, but harmless.
// Requires: `new_block` has just been allocated, with at least the size of a pointer.
inline void* prefetch_next_free_block(void* new_block) {
  __builtin_prefetch(*static_cast<void* const volatile*>(new_block));
  return new_block;
}

}  // namespace cirrus
