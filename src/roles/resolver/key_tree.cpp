#include "roles/resolver/key_tree.h"

#include <algorithm>
#include <array>
#include <utility>

namespace cirrus::resolver {
namespace {

constexpr size_t kMaxWritesPerLeaf = 128;
constexpr size_t kMaxChildCount = 64;
// A leaf splits at the median of this many of its keys.
constexpr size_t kSampleCount = 9;

BytesView choose_separator(const std::vector<Write>& writes) {
  std::array<BytesView, kSampleCount> samples;
  for (size_t index = 0; index < kSampleCount; ++index) {
    samples[index] = writes[index * (writes.size() - 1) / (kSampleCount - 1)].range.begin;
  }
  std::ranges::nth_element(samples, samples.begin() + kSampleCount / 2);
  return samples[kSampleCount / 2];
}

}  // namespace

void KeyTree::add_write(KeyRangeView range, Version version) {
  std::optional<Node> upper = add_to_node(root_, range, version);
  if (!upper.has_value()) return;
  Node lower = std::exchange(root_, {.last_version = version});
  root_.children.push_back(std::move(lower));
  root_.children.push_back(*std::move(upper));
}

std::optional<KeyTree::Node> KeyTree::add_to_node(Node& node, KeyRangeView range, Version version) {
  node.last_version = version;
  if (node.children.empty()) {
    byte_size_ -= node.writes.get_capacity_bytes();
    node.writes.append(range, version);
    std::optional<Node> upper =
        node.writes.get_write_count() < kMaxWritesPerLeaf ? std::nullopt : split_leaf(node);
    byte_size_ += node.writes.get_capacity_bytes();
    return upper;
  }
  const auto child = node.children.begin() + find_child_index(node, range.begin);
  std::optional<Node> upper = add_to_node(*child, range, version);
  if (!upper.has_value()) return std::nullopt;
  node.children.insert(child + 1, *std::move(upper));
  if (node.children.size() < kMaxChildCount) return std::nullopt;
  return split_inner_node(node);
}

// Keeps only the last write of the separator, so a leaf with a single hot key shrinks instead.
std::optional<KeyTree::Node> KeyTree::split_leaf(Node& leaf) {
  const WriteList full_list = std::exchange(leaf.writes, WriteList(leaf.writes.get_byte_size()));
  const std::vector<Write> writes = full_list.list_oldest_first();
  const BytesView separator = choose_separator(writes);
  const Write& last_separator_write =
      *std::find_if(writes.rbegin(), writes.rend(),
                    [&](const Write& write) { return write.range.begin == separator; });

  Node upper{.writes = WriteList(full_list.get_byte_size())};
  for (const Write& write : writes) {
    const int order = write.range.begin.compare(separator);
    if (order == 0 && &write != &last_separator_write) continue;
    Node& half = order < 0 ? leaf : upper;
    half.writes.append(write.range, write.version);
    half.last_version = write.version;
  }
  if (leaf.writes.get_write_count() == 0) {
    leaf.writes = std::move(upper.writes);
    return std::nullopt;
  }
  upper.begin = separators_.store_key(separator);
  byte_size_ += 2 * (sizeof(Node) + separator.size()) + upper.writes.get_capacity_bytes();
  return upper;
}

KeyTree::Node KeyTree::split_inner_node(Node& node) {
  const auto middle = node.children.begin() + kMaxChildCount / 2;
  Node upper{.begin = middle->begin};
  upper.children.assign(std::move_iterator(middle), std::move_iterator(node.children.end()));
  node.children.erase(middle, node.children.end());
  for (Node* half : {&node, &upper}) {
    half->last_version =
        std::ranges::max_element(half->children, {}, &Node::last_version)->last_version;
  }
  return upper;
}

// Returns 0 for a key below the node.
size_t KeyTree::find_child_index(const Node& node, BytesView key) {
  const auto second = node.children.begin() + 1;
  return std::ranges::upper_bound(second, node.children.end(), key, {}, &Node::begin) - second;
}

// A child inside `range` either is skipped for its version or ends the search, so at most three
// paths are followed.
bool KeyTree::search_node(const Node& node, const RangeMatcher& matcher, Version read_version) {
  if (node.last_version <= read_version) return false;
  if (node.children.empty()) {
    for (const Write& write : node.writes) {
      if (write.version <= read_version) break;
      if (matcher.intersects(write)) return true;
    }
    return false;
  }
  const KeyRangeView range = matcher.get_range();
  for (auto child = node.children.begin() + find_child_index(node, range.begin);
       child != node.children.end() && child->begin < range.end; ++child) {
    if (search_node(*child, matcher, read_version)) return true;
  }
  return false;
}

}  // namespace cirrus::resolver
