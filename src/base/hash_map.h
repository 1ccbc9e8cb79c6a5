#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <concepts>
#include <functional>
#include <type_traits>

#include "base/checksum.h"

namespace cirrus {

// An unsalted hash, so that iteration order is the same in every run and build. The simulator
// depends on that; for the same reason pointers cannot be keys.
struct DeterministicHash {
  using is_transparent = void;

  size_t operator()(BytesView bytes) const { return compute_checksum(bytes); }

  template <typename Integer>
    requires std::integral<Integer> || std::is_enum_v<Integer>
  size_t operator()(Integer value) const {
    return static_cast<size_t>(value);
  }

  template <typename Key>
    requires requires(const Key& key) { key.compute_hash(); }
  size_t operator()(const Key& key) const {
    return key.compute_hash();
  }
};

// Open addressing: insertion invalidates references and iterators.
template <typename Key, typename Value>
using HashMap = boost::unordered_flat_map<Key, Value, DeterministicHash, std::equal_to<>>;

template <typename Key>
using HashSet = boost::unordered_flat_set<Key, DeterministicHash, std::equal_to<>>;

}  // namespace cirrus
