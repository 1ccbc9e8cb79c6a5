#include "roles/controller/failure_detection/speed_comparison.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/probe.h"

namespace cirrus::controller {
namespace {

// A node becomes slow at the first multiple of the median, and stays so down to the second.
constexpr double kSlowFactor = 1.8;
constexpr double kRecoveredFactor = 1.4;

constexpr int kConfirmationPeriodCount = 4;

struct Resource {
  std::string_view name;
  Duration ProbeTimes::* probe_time;
  // Multiples of a lower median are noise, and too short to be worth a recovery.
  Duration min_median;
};

constexpr auto kResources =
    std::to_array<Resource>({{"computation", &ProbeTimes::computation, 1us},
                             {"round trip", &ProbeTimes::round_trip, 500us},
                             {"durable write", &ProbeTimes::durable_write, 500us}});

// Of the nodes that have measured `resource`.
Duration compute_median(const NodeSpeeds& nodes, const Resource& resource) {
  std::vector<Duration> values;
  for (const auto& [id, node] : nodes) {
    if (node.times.*resource.probe_time > 0s) values.push_back(node.times.*resource.probe_time);
  }
  if (values.empty()) return resource.min_median;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return std::max(*median, resource.min_median);
}

}  // namespace

void SpeedComparison::compare_nodes(const NodeSpeeds& nodes, Duration now) {
  update_slow_nodes(nodes, now);
  const auto is_fast = [&](NodeId id) { return nodes.contains(id) && !is_slow(id); };
  if (std::ranges::any_of(vacated_nodes_, is_fast)) {
    min_snapshot_interval_ = options_.needless_move_backoff;
  }
  if (now - snapshot_time_ < min_snapshot_interval_) return;

  vacated_nodes_ = select_nodes_to_vacate(nodes, now);
  if (!vacated_nodes_.empty()) {
    take_snapshot(nodes, now);
  } else if (now - snapshot_time_ >= options_.needless_move_backoff) {
    std::erase_if(avoided_nodes_, [this](NodeId id) { return !is_slow(id); });
  }
}

std::string SpeedComparison::describe_times(const ProbeTimes& times) const {
  std::string text;
  for (const auto& [name, probe_time, min_median] : kResources) {
    if (times.*probe_time == 0s) continue;
    text += fmt::format("{}{} {} us against {} us", text.empty() ? "" : ", ", name,
                        times.*probe_time / 1us, median_times_.*probe_time / 1us);
  }
  return text;
}

void SpeedComparison::update_slow_nodes(const NodeSpeeds& nodes, Duration now) {
  std::map<NodeId, Duration> start_times;
  for (const Resource& resource : kResources) {
    const Duration median = median_times_.*resource.probe_time = compute_median(nodes, resource);
    for (const auto& [id, node] : nodes) {
      const double factor = is_slow(id) ? kRecoveredFactor : kSlowFactor;
      if (node.times.*resource.probe_time < factor * median) continue;
      start_times[id] = is_slow(id) ? slow_start_times_.at(id) : now;
    }
  }
  slow_start_times_ = std::move(start_times);
}

// Hosts throttle a virtual machine that has many packets, so a machine may be slow because of its
// roles. Those would be slower still beside other roles, and so each one needs an idle replacement.
std::set<NodeId> SpeedComparison::select_nodes_to_vacate(const NodeSpeeds& nodes,
                                                         Duration now) const {
  std::set<std::string_view> used_hosts;
  for (const auto& [id, node] : nodes) {
    if (node.is_critical || is_slow(id)) used_hosts.insert(node.host);
  }
  std::set<std::string_view> replaced_hosts;
  for (const auto& [id, start_time] : slow_start_times_) {
    const NodeSpeed& node = nodes.at(id);
    if (!node.is_critical || replaced_hosts.contains(node.host)) continue;
    if (now - start_time < options_.slow_machine_period) continue;
    const auto spare = std::ranges::find_if(nodes, [&](const auto& entry) {
      return entry.second.capabilities == node.capabilities &&
             !used_hosts.contains(entry.second.host);
    });
    if (spare == nodes.end()) continue;
    used_hosts.insert(spare->second.host);
    replaced_hosts.insert(node.host);
  }
  std::set<NodeId> selected_nodes;
  for (const auto& [id, node] : nodes) {
    if (node.is_critical && is_slow(id) && replaced_hosts.contains(node.host)) {
      selected_nodes.insert(id);
    }
  }
  return selected_nodes;
}

void SpeedComparison::take_snapshot(const NodeSpeeds& nodes, Duration now) {
  CIRRUS_PROBE("a node with a role stays slower than its peers");
  avoided_nodes_ = vacated_nodes_;
  for (const auto& [id, node] : nodes) {
    if (is_slow(id) && !node.is_critical) avoided_nodes_.insert(id);
  }
  snapshot_time_ = now;
  min_snapshot_interval_ = kConfirmationPeriodCount * options_.slow_machine_period;
}

}  // namespace cirrus::controller
