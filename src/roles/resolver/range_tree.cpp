#include "roles/resolver/range_tree.h"

#include <algorithm>

namespace cirrus::resolver {
namespace {

constexpr size_t kMaxSpansPerNode = 32;

}  // namespace

RangeTree::Overlap::Overlap(const Node& node, const Bounds& range)
    : last_index(node.size() - 1), bounds(range) {
  if (range.begin.has_value()) {
    first_index = std::ranges::upper_bound(node, *range.begin, {}, &Span::begin) - node.begin() - 1;
    if (node[first_index].begin == *range.begin) bounds.begin.reset();
  }
  if (!range.end.has_value()) return;
  // Most ranges lie within one span.
  auto next = node.begin() + first_index + 1;
  if (next != node.end() && next->begin < *range.end) {
    next = std::ranges::lower_bound(next + 1, node.end(), *range.end, {}, &Span::begin);
  }
  last_index = next - node.begin() - 1;
  if (next != node.end() && next->begin == *range.end) bounds.end.reset();
}

void RangeTree::add_write(KeyRangeView range, Version version) {
  add_to_node(root_, {range.begin, range.end}, version);
  if (root_.size() <= kMaxSpansPerNode) return;
  auto child = std::make_unique<Node>(std::exchange(root_, Node()));
  root_.push_back({.child = std::move(child)});
  split_child(root_, 0);
}

void RangeTree::add_to_node(Node& node, const Bounds& range, Version version) {
  Overlap overlap(node, range);
  if (node.front().child == nullptr) split_leaf_spans(node, overlap);
  // Backwards, because splitting a child shifts the later spans.
  for (size_t index = overlap.last_index + 1; index-- > overlap.first_index;) {
    Span& span = node[index];
    span.last_version = version;
    const Bounds bounds = overlap.get_bounds_within(index);
    if (bounds.is_whole_node()) {
      span.covering_version = version;
      continue;
    }
    add_to_node(*span.child, bounds, version);
    if (span.child->size() > kMaxSpansPerNode) split_child(node, index);
  }
}

// Makes both bounds of `overlap` the begin keys of spans.
void RangeTree::split_leaf_spans(Node& leaf, Overlap& overlap) {
  const auto split_span = [&](size_t index, BytesView key) {
    const Version version = leaf[index].last_version;
    leaf.insert(leaf.begin() + index + 1, {keys_.store_key(key), version, version});
    // The vectors and the key buffers grow geometrically, so about a third of them is unused.
    byte_size_ += (sizeof(Span) + key.size()) * 3 / 2;
  };
  const Bounds bounds = std::exchange(overlap.bounds, {});
  if (bounds.end.has_value()) split_span(overlap.last_index, *bounds.end);
  if (!bounds.begin.has_value()) return;
  split_span(overlap.first_index++, *bounds.begin);
  ++overlap.last_index;
}

void RangeTree::split_child(Node& node, size_t index) {
  const Span parent = std::move(node[index]);
  const auto make_half = [&](Node::iterator first, Node::iterator last) {
    Span half{first->begin, parent.covering_version, parent.covering_version,
              std::make_unique<Node>(std::move_iterator(first), std::move_iterator(last))};
    for (const Span& span : *half.child) {
      half.last_version = std::max(half.last_version, span.last_version);
    }
    return half;
  };
  const auto middle = parent.child->begin() + parent.child->size() / 2;
  node[index] = make_half(parent.child->begin(), middle);
  node.insert(node.begin() + index + 1, make_half(middle, parent.child->end()));
}

bool RangeTree::intersects_after(KeyRangeView range, Version read_version) const {
  return search_node(root_, {range.begin, range.end}, read_version);
}

bool RangeTree::search_node(const Node& node, const Bounds& range, Version read_version) {
  const Overlap overlap(node, range);
  for (size_t index = overlap.first_index; index <= overlap.last_index; ++index) {
    const Span& span = node[index];
    if (span.last_version <= read_version) continue;
    const Bounds bounds = overlap.get_bounds_within(index);
    // In a leaf, both versions of a span are equal.
    if (span.covering_version > read_version || bounds.is_whole_node() ||
        search_node(*span.child, bounds, read_version)) {
      return true;
    }
  }
  return false;
}

}  // namespace cirrus::resolver
