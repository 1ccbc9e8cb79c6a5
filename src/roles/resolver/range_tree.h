#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/packed_list.h"
#include "protocol/identifiers.h"
#include "roles/resolver/key_arena.h"

namespace cirrus::resolver {

// The writes of key ranges. It is a B-tree of adjacent spans of keys, and
// never removes a span, so each operation takes logarithmic time however wide its range is.
class RangeTree {
 public:
  RangeTree() { root_.emplace_back(); }

  // Requires: `range` is not empty, and versions are positive and do not decrease.
  void add_write(KeyRangeView range, Version version);

  // Whether a write after `read_version` intersects the non-empty `range`.
  bool intersects_after(KeyRangeView range, Version read_version) const;

  size_t get_byte_size() const { return byte_size_; }

 private:
  struct Span;
  using Node = std::vector<Span>;

  // The keys from `begin` to the next span's.
  struct Span {
    BytesView begin;
    Version covering_version = 0;  // Of a write to all of the keys; `child` does not record it.
    Version last_version = 0;      // Of the last write to any of them, except an ancestor's.
    std::unique_ptr<Node> child;
  };

  // The part of a range within a node. A bound is absent if the range reaches the node's edge.
  struct Bounds {
    std::optional<BytesView> begin;
    std::optional<BytesView> end;

    bool is_whole_node() const { return !begin.has_value() && !end.has_value(); }
  };

  // The spans of a node that a range intersects.
  struct Overlap {
    Overlap(const Node& node, const Bounds& range);

    Bounds get_bounds_within(size_t index) const {
      return {index == first_index ? bounds.begin : std::nullopt,
              index == last_index ? bounds.end : std::nullopt};
    }

    size_t first_index = 0;
    size_t last_index = 0;
    Bounds bounds;  // Only those that lie strictly inside a span.
  };

  void add_to_node(Node& node, const Bounds& range, Version version);
  void split_leaf_spans(Node& leaf, Overlap& overlap);
  static void split_child(Node& node, size_t index);
  static bool search_node(const Node& node, const Bounds& range, Version read_version);

  KeyArena keys_;
  Node root_;
  size_t byte_size_ = 0;
};

}  // namespace cirrus::resolver
