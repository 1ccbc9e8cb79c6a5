#pragma once

#include <optional>
#include <vector>

#include "roles/resolver/key_arena.h"
#include "roles/resolver/write_list.h"

namespace cirrus::resolver {

// The writes of single keys. It is a B-tree whose leaves are unsorted lists in version order, so a
// write compares only separator keys, which are few enough to stay in the CPU's cache.
class KeyTree {
 public:
  // Requires: `range` is a single key, and versions are positive and do not decrease.
  void add_write(KeyRangeView range, Version version);

  // Whether a write after `read_version` lies in the non-empty `range`.
  bool intersects_after(KeyRangeView range, Version read_version) const {
    return search_node(root_, RangeMatcher(range), read_version);
  }

  size_t get_byte_size() const { return byte_size_; }

 private:
  // The keys from `begin` to the next sibling's.
  struct Node {
    BytesView begin;
    Version last_version = 0;
    std::vector<Node> children;  // Empty in a leaf.
    WriteList writes;            // Empty in an inner node.
  };

  // Each of these returns the upper half of `node` if it has split.
  std::optional<Node> add_to_node(Node& node, KeyRangeView range, Version version);
  std::optional<Node> split_leaf(Node& leaf);
  static Node split_inner_node(Node& node);

  static size_t find_child_index(const Node& node, BytesView key);
  static bool search_node(const Node& node, const RangeMatcher& matcher, Version read_version);

  KeyArena separators_;
  Node root_;
  size_t byte_size_ = 0;
};

}  // namespace cirrus::resolver
