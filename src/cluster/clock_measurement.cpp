#include "cluster/clock_measurement.h"

#include <algorithm>
#include <list>

#include "rpc/service_ids.h"

namespace cirrus {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kSufficientWidth = 50ms;
// Once the time is certain, further answers that could narrow it are awaited for this long.
constexpr Duration kNarrowingTimeout = 20ms;

struct ClockBounds {
  std::vector<TimeBounds> wall;
  std::vector<TimeBounds> elapsed;  // Of the readings with an anchor.
};

ClockBounds list_bounds(const std::vector<ClockReading>& readings, const ClockState& state) {
  ClockBounds bounds;
  for (const ClockReading& reading : readings) {
    if (reading.is_coordinator) bounds.wall.push_back(reading.get_wall_bounds(state));
    if (const auto elapsed = reading.find_elapsed_bounds(state)) bounds.elapsed.push_back(*elapsed);
  }
  return bounds;
}

// The median of the wall clocks, without their steps since the start of each rebooted coordinator.
std::optional<TimeBounds> bound_time_since_reboots(const std::vector<ClockReading>& readings,
                                                   size_t clock_count, const ClockState& state) {
  std::vector<TimeBounds> bounds;
  for (ClockReading reading : readings) {
    if (!reading.is_coordinator) continue;
    WallClockReply& reply = reading.reply;
    // A clock that was not set at the start, and so gave a time before 1970, counts as it is now.
    if (reply.initial_boot_time.has_value() &&
        *reply.initial_boot_time + reply.time_since_boot >= state.wall_offset &&
        std::ranges::count(state.anchors, reading.node, &ClockAnchor::node) > 0) {
      reply.time = *reply.initial_boot_time + reply.time_since_boot;
    }
    bounds.push_back(reading.get_wall_bounds(state));
  }
  return bound_median(bounds, clock_count);
}

bool are_readings_sufficient(const std::vector<ClockReading>& readings, size_t clock_count,
                             const ClockState& state, Duration max_width) {
  const auto is_median_known = [clock_count, max_width](const std::vector<TimeBounds>& bounds) {
    const std::optional<TimeBounds> median = bound_median(bounds, clock_count);
    return median.has_value() && median->get_width() <= max_width;
  };
  const ClockBounds bounds = list_bounds(readings, state);
  return is_median_known(bounds.wall) && (state.anchors.empty() || is_median_known(bounds.elapsed));
}

// If so, the wall clocks give the time of a stamp, however uncertain the elapsed time is.
bool do_sources_agree(const std::vector<ClockReading>& readings, size_t clock_count,
                      const ClockState& state) {
  const std::optional<ClockMeasurement> measurement =
      combine_readings(readings, clock_count, state);
  return measurement.has_value() && measurement->is_certain() &&
         !measurement->find_disagreement().has_value();
}

}  // namespace

Duration TimeBounds::get_distance_to(const TimeBounds& other) const {
  if (other.earliest > latest) return other.earliest - latest;
  return std::min<Duration>(other.latest - earliest, 0s);
}

std::optional<TimeBounds> bound_median(const std::vector<TimeBounds>& readings,
                                       size_t clock_count) {
  const size_t majority = clock_count / 2 + 1;
  if (readings.size() < majority) return std::nullopt;
  std::vector<UnixTime> earliest_times;
  std::vector<UnixTime> latest_times;
  for (const auto& [earliest, latest] : readings) {
    earliest_times.push_back(earliest);
    latest_times.push_back(latest);
  }
  std::ranges::sort(earliest_times, std::greater());
  std::ranges::sort(latest_times);
  return TimeBounds{earliest_times[majority - 1], latest_times[majority - 1]};
}

std::optional<Duration> ClockMeasurement::find_disagreement() const {
  const Duration distance = elapsed.get_distance_to(wall);
  return abs(distance) > kTolerance ? std::optional(distance) : std::nullopt;
}

// A deadline that followed a step of the wall clocks would be wrong once they have returned. So
// they only select a time within the uncertainty of the boot clocks.
TimeBounds ClockMeasurement::get_bounds() const {
  return {std::min(wall.earliest, elapsed.earliest),
          std::clamp(wall.latest, std::min(elapsed.latest, elapsed.earliest + kTolerance),
                     elapsed.latest + kTolerance)};
}

TimeBounds ClockReading::get_wall_bounds(const ClockState& state) const {
  const UnixTime time = reply.time - state.wall_offset;
  return {time - round_trip, time};
}

std::optional<TimeBounds> ClockReading::find_elapsed_bounds(const ClockState& state) const {
  const auto anchor = std::ranges::find(state.anchors, node, &ClockAnchor::node);
  if (anchor == state.anchors.end() || anchor->machine_boot_id != reply.machine_boot_id) {
    return std::nullopt;
  }
  const UnixTime time = anchor->boot_time + reply.time_since_boot;
  return TimeBounds{time - round_trip, time};
}

size_t count_silent_anchors(const std::vector<ClockReading>& readings, const ClockState& state) {
  return std::ranges::count_if(state.anchors, [&](const ClockAnchor& anchor) {
    return std::ranges::count(readings, anchor.node, &ClockReading::node) == 0;
  });
}

std::optional<ClockMeasurement> combine_readings(const std::vector<ClockReading>& readings,
                                                 size_t clock_count, const ClockState& state) {
  const ClockBounds bounds = list_bounds(readings, state);
  const std::optional<TimeBounds> wall = bound_median(bounds.wall, clock_count);
  if (!wall.has_value()) return std::nullopt;
  const size_t silent_count = count_silent_anchors(readings, state);
  // A rebooted machine does not know the elapsed time, and so has no vote on it. A silent one may
  // have either extreme, unless that would leave no majority.
  const size_t voter_count =
      bounds.elapsed.size() + (silent_count < bounds.elapsed.size() ? silent_count : 0);
  const TimeBounds elapsed = bounds.elapsed.empty()
                                 ? *bound_time_since_reboots(readings, clock_count, state)
                                 : *bound_median(bounds.elapsed, voter_count);
  // Clocks that restart at 1970 are behind a stored `wall_offset`, and no deadline is negative.
  if (elapsed.earliest < 0s) return std::nullopt;
  // Nodes of 0.4.0 never get an anchor, so their cluster must do without one.
  const auto has_boot_clock = [](const ClockReading& reading) {
    return reading.reply.machine_boot_id != 0;
  };
  const bool is_anchor_awaited =
      bounds.elapsed.empty() && silent_count > 0 && std::ranges::all_of(readings, has_boot_clock);
  return ClockMeasurement{*wall, elapsed, state.wall_offset, is_anchor_awaited,
                          state.setback_count};
}

Task<std::vector<ClockReading>> read_clocks(rpc::Transport& transport,
                                            std::vector<NodeInfo> coordinators, ClockState state,
                                            ReadingScope scope) {
  Runtime& runtime = transport.get_runtime();
  Condition answered;
  const Instant start_time = runtime.get_current_time();
  Instant end_time = runtime.get_time() + kRequestTimeout;
  std::list<std::pair<ClockReading, rpc::Call<WallClockReply>>> calls;
  const auto request_reading = [&](const ClockReading& reading) {
    calls.emplace_back(reading,
                       transport.call({reading.address, kBackupService}, WallClockRequest{}));
    calls.back().second.set_listener(answered);
  };
  for (const NodeInfo& node : coordinators) request_reading({node.id, node.address});
  for (const ClockAnchor& anchor : state.anchors) {
    if (std::ranges::count(coordinators, anchor.node, &NodeInfo::id) > 0) continue;
    request_reading({anchor.node, anchor.address, /*is_coordinator=*/false});
  }
  std::vector<ClockReading> readings;
  while (true) {
    calls.remove_if([&](auto& entry) {
      auto& [reading, call] = entry;
      if (!call.is_ready()) return false;
      const Result<WallClockReply> reply = call.take_result();
      if (!reply.is_ok()) return true;
      reading.reply = *reply;
      reading.round_trip = runtime.get_current_time() - start_time;
      readings.push_back(reading);
      return true;
    });
    const auto is_time_known = [&](Duration max_width) {
      return scope == ReadingScope::sufficient &&
             are_readings_sufficient(readings, coordinators.size(), state, max_width);
    };
    if (is_time_known(ClockMeasurement::kMaxWidth) ||
        (scope == ReadingScope::sufficient &&
         do_sources_agree(readings, coordinators.size(), state))) {
      end_time = std::min(end_time, runtime.get_time() + kNarrowingTimeout);
    }
    const Duration timeout = end_time - runtime.get_time();
    if (calls.empty() || timeout <= 0s || is_time_known(kSufficientWidth)) co_return readings;
    co_await answered.wait(timeout);
  }
}

Task<std::optional<ClockMeasurement>> measure_clocks(rpc::Transport& transport,
                                                     std::shared_ptr<const ClusterView> view) {
  const ClusterState& state = view->state;
  const std::vector<ClockReading> readings =
      co_await read_clocks(transport, state.coordinators, state.clock, ReadingScope::sufficient);
  co_return combine_readings(readings, state.coordinators.size(), state.clock);
}

}  // namespace cirrus
