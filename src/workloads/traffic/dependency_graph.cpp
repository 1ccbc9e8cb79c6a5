#include "workloads/traffic/dependency_graph.h"

#include <algorithm>

namespace cirrus::traffic {

void DependencyGraph::add_edge(uint32_t source, uint32_t target) {
  edges_.emplace_back(source, target);
  node_count_ = std::max<size_t>({node_count_, source + 1, target + 1});
}

// A depth-first search with an explicit stack, as paths are as long as the history.
std::vector<uint32_t> DependencyGraph::find_cycle() {
  enum class State : uint8_t { unvisited, on_path, finished };
  std::ranges::sort(edges_);
  std::vector<size_t> next_edges(node_count_, edges_.size());
  for (size_t index = edges_.size(); index-- > 0;) next_edges[edges_[index].first] = index;
  std::vector<State> states(node_count_, State::unvisited);
  std::vector<uint32_t> path;
  for (uint32_t root = 0; root < node_count_; ++root) {
    if (states[root] == State::unvisited) path.push_back(root);
    while (!path.empty()) {
      const uint32_t node = path.back();
      const size_t edge = next_edges[node]++;
      if (edge >= edges_.size() || edges_[edge].first != node) {
        states[node] = State::finished;
        path.pop_back();
        continue;
      }
      states[node] = State::on_path;
      const uint32_t target = edges_[edge].second;
      if (states[target] == State::on_path) return {std::ranges::find(path, target), path.end()};
      if (states[target] == State::unvisited) path.push_back(target);
    }
  }
  return {};
}

}  // namespace cirrus::traffic
