#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <tuple>
#include <utility>

#include "base/checksum.h"

namespace cirrus::client {

// An ordered map whose copies share their nodes, so that a copy takes constant time and a change
// takes logarithmic time. It is a treap, with the hash of each key as its priority.
template <typename Value>
class PersistentMap {
 public:
  struct Entry {
    Bytes key;
    Value value;
  };

  // Each returns null if there is no such entry. The pointer is valid until this map changes.
  const Entry* find_first_from(BytesView key) const {
    return find_boundary([key](BytesView other) { return other < key; }).second;
  }
  const Entry* find_first_after(BytesView key) const {
    return find_boundary([key](BytesView other) { return other <= key; }).second;
  }
  const Entry* find_last_before(BytesView key) const {
    return find_boundary([key](BytesView other) { return other < key; }).first;
  }

  bool is_empty() const { return root_ == nullptr; }

  // Returns the value of `key`, which is `initial_value` if the key was absent.
  Value& get_or_insert(BytesView key, Value initial_value = {}) {
    const uint64_t priority = compute_checksum(key);
    Tree* tree = &root_;
    while (*tree != nullptr && (*tree)->priority >= priority) {
      Node& node = unshare_root(*tree);
      const int order = key.compare(node.entry.key);
      if (order == 0) return node.entry.value;
      tree = order < 0 ? &node.left : &node.right;
    }
    const Tree node(new Node({Bytes(key), std::move(initial_value)}, priority));
    std::tie(node->left, node->right) = split_tree(std::exchange(*tree, node), key);
    return node->entry.value;
  }

  // Requires: `begin` and `end` do not point into this map.
  void erase_range(BytesView begin, BytesView end) {
    const Entry* first = find_first_from(begin);
    if (first == nullptr || first->key >= end) return;
    auto [left, rest] = split_tree(std::move(root_), begin);
    root_ = join_trees(std::move(left), split_tree(std::move(rest), end).second);
  }

 private:
  struct Node;
  using Tree = boost::intrusive_ptr<Node>;

  struct Node : boost::intrusive_ref_counter<Node, boost::thread_unsafe_counter> {
    Node(Entry new_entry, uint64_t hash) : priority(hash), entry(std::move(new_entry)) {}

    uint64_t priority;
    Tree left;
    Tree right;
    Entry entry;
  };

  // Returns the last entry whose key satisfies `is_below`, and the entry after it.
  std::pair<const Entry*, const Entry*> find_boundary(const auto& is_below) const {
    std::pair<const Entry*, const Entry*> boundary;
    for (const Node* node = root_.get(); node != nullptr;) {
      const bool is_node_below = is_below(node->entry.key);
      (is_node_below ? boundary.first : boundary.second) = &node->entry;
      node = (is_node_below ? node->right : node->left).get();
    }
    return boundary;
  }

  static Node& unshare_root(Tree& tree) {
    if (tree->use_count() > 1) tree = new Node(*tree);
    return *tree;
  }

  // Returns the keys below `key`, and the others.
  static std::pair<Tree, Tree> split_tree(Tree tree, BytesView key) {
    if (tree == nullptr) return {};
    Node& node = unshare_root(tree);
    if (node.entry.key < key) {
      auto [left, right] = split_tree(std::move(node.right), key);
      node.right = std::move(left);
      return {std::move(tree), std::move(right)};
    }
    auto [left, right] = split_tree(std::move(node.left), key);
    node.left = std::move(right);
    return {std::move(left), std::move(tree)};
  }

  // Requires: the keys of `left` are below those of `right`.
  static Tree join_trees(Tree left, Tree right) {
    if (left == nullptr) return right;
    if (right == nullptr) return left;
    if (left->priority >= right->priority) {
      Node& node = unshare_root(left);
      node.right = join_trees(std::move(node.right), std::move(right));
      return left;
    }
    Node& node = unshare_root(right);
    node.left = join_trees(std::move(left), std::move(node.left));
    return right;
  }

  Tree root_;
};

}  // namespace cirrus::client
