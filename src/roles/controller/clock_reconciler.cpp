#include "roles/controller/clock_reconciler.h"

#include "base/probe.h"

namespace cirrus::controller {
namespace {

constexpr Duration kComparisonInterval = 1s;
constexpr Duration kRetryDelay = 50ms;
// The error of a new anchor is at most this.
constexpr Duration kMaxAnchorError = 100ms;

// Returns the cluster's time at the measurement, which must be certain.
TimeBounds select_time(const ClockMeasurement& measurement) {
  const TimeBounds& wall = measurement.wall;
  const TimeBounds& elapsed = measurement.elapsed;
  if (!measurement.find_disagreement().has_value()) return wall;
  if (elapsed.get_width() <= ClockMeasurement::kTolerance) return elapsed;
  const UnixTime time = std::clamp(wall.latest, elapsed.earliest, elapsed.latest);
  return {time, time};
}

// Empty if the reply was too slow to locate the reading.
std::optional<UnixTime> find_boot_time(const ClockReading& reading, const ClockState& state,
                                       const TimeBounds& time) {
  // The node has read both of its clocks at once, so this form is free of the network's delay.
  const TimeBounds wall = reading.get_wall_bounds(state);
  if (time.get_distance_to(wall) == 0s) return wall.latest - reading.reply.time_since_boot;
  const Duration uncertainty = time.get_width() + reading.round_trip;
  if (uncertainty > 2 * kMaxAnchorError) return std::nullopt;
  return time.earliest + uncertainty / 2 - reading.reply.time_since_boot;
}

// Anchors each boot clock that has no anchor, or that has left `time`.
void update_anchors(const std::vector<ClockReading>& readings, const TimeBounds& time,
                    ClockState& state) {
  for (const ClockReading& reading : readings) {
    const std::optional<TimeBounds> elapsed = reading.find_elapsed_bounds(state);
    const bool is_correct =
        elapsed.has_value() && abs(time.get_distance_to(*elapsed)) <= ClockMeasurement::kTolerance;
    if (is_correct) {
      std::ranges::find(state.anchors, reading.node, &ClockAnchor::node)->address = reading.address;
    }
    if (is_correct || !reading.is_coordinator || reading.reply.machine_boot_id == 0) continue;
    const std::optional<UnixTime> boot_time = find_boot_time(reading, state, time);
    if (!boot_time.has_value()) continue;
    std::erase_if(state.anchors,
                  [&](const ClockAnchor& anchor) { return anchor.node == reading.node; });
    state.anchors.push_back(
        {reading.node, reading.reply.machine_boot_id, *boot_time, reading.address});
  }
}

// Waits until most coordinators have an anchor, or are nodes of 0.4.0, which never get one.
void remove_former_anchors(const std::vector<ClockReading>& readings,
                           const std::vector<NodeInfo>& coordinators, ClockState& state) {
  const size_t anchored_count = std::ranges::count_if(readings, [&](const ClockReading& reading) {
    return reading.is_coordinator &&
           (reading.reply.machine_boot_id == 0 || reading.find_elapsed_bounds(state).has_value());
  });
  if (anchored_count < get_majority_size(coordinators.size())) return;
  std::erase_if(state.anchors, [&](const ClockAnchor& anchor) {
    return !contains_node(coordinators, anchor.node);
  });
}

// After a forward step the cluster's time continues, so that no key expires early. A backward step
// first undoes earlier forward ones, and sets the time back by the remainder.
void accept_step(Duration step, ClockState& state) {
  const Duration setback = std::max<Duration>(-(state.wall_offset + step), 0s);
  state.wall_offset += step + setback;
  for (ClockAnchor& anchor : state.anchors) anchor.boot_time -= setback;
  if (setback > 0s) ++state.setback_count;
}

// If so, any new anchor could move the median that other nodes measure.
bool do_silent_nodes_decide(const ClockMeasurement& measurement,
                            const std::vector<ClockReading>& readings, const ClockState& state) {
  return measurement.is_anchor_awaited ||
         (measurement.elapsed.get_width() > ClockMeasurement::kTolerance &&
          count_silent_anchors(readings, state) > 0);
}

Duration get_midpoint(const TimeBounds& bounds) { return bounds.earliest + bounds.get_width() / 2; }

}  // namespace

ClockReconciler::ClockReconciler(const ControllerContext& context)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(reconcile_periodically());
}

bool ClockReconciler::track_disagreement(const ClockMeasurement& measurement) {
  const std::optional<Duration> disagreement = measurement.find_disagreement();
  if (!disagreement.has_value()) {
    disagreement_.reset();
    return false;
  }
  if (!disagreement_.has_value() ||
      abs(*disagreement - *disagreement_) > ClockMeasurement::kMaxWidth) {
    CIRRUS_PROBE("the wall clocks disagree with the elapsed time");
    context_.runtime.log(Severity::warning, "clock_step_detected",
                         "the coordinators' median wall clock is {:+.3f} s from the elapsed time",
                         to_seconds(*disagreement));
    comparison_count_ = 0;
  }
  disagreement_ = disagreement;
  return ++comparison_count_ >= kLastingComparisonCount;
}

Task<> ClockReconciler::reconcile_periodically() {
  const ClusterState& cluster = context_.store.get_state();
  while (true) {
    const std::vector<NodeInfo> coordinators = cluster.coordinators;
    const ClockState base = cluster.clock;
    const std::vector<ClockReading> readings =
        co_await read_clocks(context_.transport, coordinators, base, ReadingScope::all);
    std::optional<ClockMeasurement> measurement =
        combine_readings(readings, coordinators.size(), base);
    if (measurement.has_value() && !do_silent_nodes_decide(*measurement, readings, base)) {
      awaiting_comparison_count_ = 0;
    } else if (measurement.has_value()) {
      CIRRUS_PROBE("only silent nodes may know the elapsed time");
      measurement->is_anchor_awaited = ++awaiting_comparison_count_ < kMaxAwaitingComparisonCount;
    }
    if (measurement.has_value() && measurement->is_certain()) {
      ClockState state = base;
      const TimeBounds time = select_time(*measurement);
      update_anchors(readings, time, state);
      remove_former_anchors(readings, coordinators, state);
      if (track_disagreement(*measurement)) {
        const Duration step = get_midpoint(measurement->wall) - get_midpoint(time);
        context_.runtime.log(Severity::warning, "clock_step_accepted",
                             "the step of the wall clocks by {:+.3f} s has lasted",
                             to_seconds(step));
        accept_step(step, state);
      }
      context_.store.propose_clock_state(base, std::move(state));
    }
    // A new set of coordinators is anchored at once.
    const Instant end_time =
        context_.runtime.get_time() + (measurement.has_value() ? kComparisonInterval : kRetryDelay);
    do {
      co_await context_.nodes_changed.wait();
    } while (context_.runtime.get_time() < end_time && cluster.coordinators == coordinators);
  }
}

}  // namespace cirrus::controller
