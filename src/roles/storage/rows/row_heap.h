#pragma once

// Rows and revisions have pages of the allocator to themselves. Otherwise long-lived objects, such
// as the state of connections, fill the gaps between them, and eviction then empties no page.

#include <cstddef>

namespace cirrus::storage {

void* allocate_row_memory(size_t byte_count);

// Any thread may call it.
void free_row_memory(void* address);

}  // namespace cirrus::storage
