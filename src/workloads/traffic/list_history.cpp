#include "workloads/traffic/list_history.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "workloads/traffic/dependency_graph.h"

namespace cirrus::traffic {
namespace {

constexpr std::array kOutcomeNames = {"incomplete", "unknown", "aborted", "committed"};

bool has_append(const ListAttempt& attempt, uint32_t key) {
  return std::ranges::any_of(attempt.get_operations(), [&](const ListOperation& operation) {
    return operation.is_append && operation.key == key;
  });
}

// The graph has a node for each attempt, followed by a node for each tick. The chain of ticks
// expresses the real-time order with a linear number of edges.
class ListChecker {
 public:
  ListChecker(std::span<const ListAttempt> history, const FinalLists& lists, Violations& violations)
      : history_(history), lists_(lists), violations_(violations) {}

  void check_lists() {
    for (const auto& [key, elements] : lists_) {
      if (!add_write_order(key, elements)) return;
    }
    uint32_t last_tick = 0;
    for (uint32_t id = 0; id < history_.size(); ++id) {
      check_appends(id);
      add_reads(id);
      add_real_time_order(id);
      last_tick = std::max({last_tick, history_[id].start_tick, history_[id].end_tick});
    }
    for (uint32_t tick = 0; tick < last_tick; ++tick) {
      graph_.add_edge(get_tick_node(tick), get_tick_node(tick + 1));
    }
    report_cycle(graph_.find_cycle());
  }

 private:
  uint32_t get_tick_node(uint32_t tick) const { return history_.size() + tick; }

  std::span<const uint32_t> get_list(uint32_t key) const {
    const auto list = lists_.find(key);
    return list == lists_.end() ? std::span<const uint32_t>() : list->second;
  }

  bool add_write_order(uint32_t key, const std::vector<uint32_t>& elements) {
    for (size_t index = 0; index < elements.size(); ++index) {
      if (elements[index] >= history_.size() || !has_append(history_[elements[index]], key)) {
        violations_.add("foreign element: list {} holds {}", key, elements[index]);
        return false;
      }
      if (index > 0) graph_.add_edge(elements[index - 1], elements[index]);
    }
    return true;
  }

  void check_appends(uint32_t id) {
    const ListAttempt& attempt = history_[id];
    std::optional<int64_t> expected_count;
    if (attempt.outcome != ListOutcome::unknown) {
      expected_count = attempt.outcome == ListOutcome::committed ? 1 : 0;
    }
    for (const ListOperation& operation : attempt.get_operations()) {
      if (!operation.is_append) continue;
      const int64_t count = std::ranges::count(get_list(operation.key), id);
      if (!expected_count) expected_count = std::min<int64_t>(count, 1);
      if (count == *expected_count) continue;
      violations_.add("wrong append count: {} attempt {} occurs {} times in list {}, expected {}",
                      kOutcomeNames[static_cast<size_t>(attempt.outcome)], id, count, operation.key,
                      *expected_count);
    }
  }

  // The reads of an aborted attempt must form a consistent snapshot too.
  void add_reads(uint32_t id) {
    if (history_[id].outcome == ListOutcome::incomplete) return;
    for (const ListOperation& read : history_[id].get_operations()) {
      if (!read.is_read) continue;
      const std::span<const uint32_t> list = get_list(read.key);
      if (read.length > list.size() ||
          compute_list_checksum(list.first(read.length)) != read.checksum) {
        violations_.add(
            "wrong read: attempt {} read {} elements of list {} that are no prefix of it", id,
            read.length, read.key);
        continue;
      }
      if (read.length > 0) graph_.add_edge(list[read.length - 1], id);
      if (read.length < list.size() && list[read.length] != id)
        graph_.add_edge(id, list[read.length]);
    }
  }

  void add_real_time_order(uint32_t id) {
    graph_.add_edge(get_tick_node(history_[id].start_tick), id);
    if (history_[id].end_tick != 0) graph_.add_edge(id, get_tick_node(history_[id].end_tick));
  }

  void report_cycle(const std::vector<uint32_t>& cycle) {
    if (cycle.empty()) return;
    std::string text;
    for (const uint32_t node : cycle) {
      if (node < history_.size()) {
        text += fmt::format(" {}", node);
      } else if (!text.ends_with(')')) {
        text += " (real time)";
      }
    }
    violations_.add("dependency cycle: each of these attempts precedes the next:{}", text);
  }

  std::span<const ListAttempt> history_;
  const FinalLists& lists_;
  Violations& violations_;
  DependencyGraph graph_;
};

nlohmann::ordered_json make_attempt_json(size_t id, const ListAttempt& attempt) {
  nlohmann::ordered_json json = {{"attempt", id},
                                 {"start_tick", attempt.start_tick},
                                 {"end_tick", attempt.end_tick},
                                 {"outcome", kOutcomeNames[static_cast<size_t>(attempt.outcome)]}};
  for (const ListOperation& operation : attempt.get_operations()) {
    if (operation.is_read && attempt.outcome != ListOutcome::incomplete) {
      json["reads"].push_back(
          {{"key", operation.key}, {"length", operation.length}, {"checksum", operation.checksum}});
    }
    if (operation.is_append) json["appends"].push_back(operation.key);
  }
  return json;
}

}  // namespace

uint64_t compute_list_checksum(std::span<const uint32_t> elements) {
  return compute_checksum({reinterpret_cast<const char*>(elements.data()), elements.size_bytes()});
}

void check_list_history(std::span<const ListAttempt> history, const FinalLists& lists,
                        Violations& violations) {
  ListChecker(history, lists, violations).check_lists();
}

Status write_list_history(std::span<const ListAttempt> history, const FinalLists& lists,
                          const std::string& path) {
  std::ofstream file(path);
  for (size_t id = 0; id < history.size(); ++id) file << make_attempt_json(id, history[id]) << '\n';
  for (const auto& [key, elements] : lists) {
    file << nlohmann::ordered_json{{"key", key}, {"final_list", elements}} << '\n';
  }
  if (!file.flush()) return make_error(ErrorCode::io_error, "cannot write the history to {}", path);
  return {};
}

}  // namespace cirrus::traffic
