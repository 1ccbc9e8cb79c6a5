#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace cirrus {

// Keeps the `max_count` items with the largest projections, in descending order.
template <typename Item>
void keep_largest(std::vector<Item>& items, size_t max_count, auto projection) {
  const auto end = items.begin() + std::min(items.size(), max_count);
  std::ranges::partial_sort(items, end, std::greater(), projection);
  items.erase(end, items.end());
}

}  // namespace cirrus
