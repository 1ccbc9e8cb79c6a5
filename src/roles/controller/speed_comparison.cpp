#include "roles/controller/speed_comparison.h"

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
  Duration ProbeTimes::* probe_time;
  // Multiples of a lower median are noise, and too short to be worth a recovery.
  Duration min_median;
};

constexpr auto kResources = std::to_array<Resource>({{&ProbeTimes::computation, 1us},
                                                     {&ProbeTimes::round_trip, 500us},
                                                     {&ProbeTimes::durable_write, 500us}});

// Of the nodes that have measured `resource`.
Duration compute_median(const std::map<NodeId, ProbeTimes>& probe_times, const Resource& resource) {
  std::vector<Duration> values;
  for (const auto& [node, times] : probe_times) {
    if (times.*resource.probe_time > 0s) values.push_back(times.*resource.probe_time);
  }
  if (values.empty()) return resource.min_median;
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return std::max(*median, resource.min_median);
}

}  // namespace

void SpeedComparison::compare_nodes(const std::map<NodeId, ProbeTimes>& probe_times,
                                    const std::set<NodeId>& critical_nodes, Duration now) {
  update_slow_nodes(probe_times, now);
  const auto is_fast = [&](NodeId node) { return probe_times.contains(node) && !is_slow(node); };
  if (std::ranges::any_of(vacated_nodes_, is_fast)) {
    min_snapshot_interval_ = options_.needless_move_backoff;
  }
  if (now - snapshot_time_ < min_snapshot_interval_) return;

  vacated_nodes_.clear();
  for (const auto& [node, start_time] : slow_start_times_) {
    const bool has_lasted = now - start_time >= options_.slow_machine_period;
    if (has_lasted && critical_nodes.contains(node) && !is_avoided(node)) {
      vacated_nodes_.insert(node);
    }
  }
  if (!vacated_nodes_.empty()) {
    take_snapshot(now);
  } else if (now - snapshot_time_ >= options_.needless_move_backoff) {
    std::erase_if(avoided_nodes_, [this](NodeId node) { return !is_slow(node); });
  }
}

void SpeedComparison::update_slow_nodes(const std::map<NodeId, ProbeTimes>& probe_times,
                                        Duration now) {
  std::map<NodeId, Duration> start_times;
  for (const Resource& resource : kResources) {
    const double median = to_seconds(compute_median(probe_times, resource));
    for (const auto& [node, times] : probe_times) {
      const double factor = is_slow(node) ? kRecoveredFactor : kSlowFactor;
      if (to_seconds(times.*resource.probe_time) < factor * median) continue;
      start_times[node] = is_slow(node) ? slow_start_times_.at(node) : now;
    }
  }
  slow_start_times_ = std::move(start_times);
}

void SpeedComparison::take_snapshot(Duration now) {
  CIRRUS_PROBE("a node with a role stays slower than its peers");
  avoided_nodes_.clear();
  for (const auto& [node, start_time] : slow_start_times_) avoided_nodes_.insert(node);
  snapshot_time_ = now;
  min_snapshot_interval_ = kConfirmationPeriodCount * options_.slow_machine_period;
}

}  // namespace cirrus::controller
