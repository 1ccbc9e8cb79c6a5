#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

namespace cirrus::traffic {

// A directed graph whose nodes are small integers.
class DependencyGraph {
 public:
  void add_edge(uint32_t source, uint32_t target);

  // Returns the nodes of one cycle in edge order, or nothing if the graph is acyclic.
  std::vector<uint32_t> find_cycle();

 private:
  std::vector<std::pair<uint32_t, uint32_t>> edges_;
  size_t node_count_ = 0;
};

}  // namespace cirrus::traffic
