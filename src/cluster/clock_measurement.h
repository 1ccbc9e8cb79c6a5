#pragma once

// One reading of the coordinators' clocks, and what it says about the cluster's time.
//
// That time has two sources: the median wall clock, less ClockState::wall_offset, and the median of
// the anchored boot clocks. A deadline has passed only if both say so. Without any anchor, as after
// a reboot of all coordinators, the boot clocks continue the wall clocks of the processes' starts.

#include <optional>
#include <vector>

#include "protocol/cluster_state.h"
#include "protocol/wall_clock_messages.h"
#include "rpc/transport.h"

namespace cirrus {

struct TimeBounds {
  UnixTime earliest{};
  UnixTime latest{};
  CIRRUS_FIELDS((1, earliest), (2, latest));

  Duration get_width() const { return latest - earliest; }
  // How far `other` lies after these bounds, or before them if negative; 0 if they overlap.
  Duration get_distance_to(const TimeBounds& other) const;
};

// Bounds the median of `clock_count` clocks from the `readings` of some of them, whatever the
// others show. Empty unless a majority has been read.
std::optional<TimeBounds> bound_median(const std::vector<TimeBounds>& readings, size_t clock_count);

// Both sources of the cluster's time at one instant.
struct ClockMeasurement {
  // The sources agree while they are at most this far apart.
  static constexpr Duration kTolerance = 250ms;
  static constexpr Duration kMaxWidth = 1s;

  TimeBounds wall;  // Without `wall_offset`.
  TimeBounds elapsed;
  Duration wall_offset{};
  // Only nodes that have not answered may know the elapsed time.
  bool is_anchor_awaited = false;
  uint64_t setback_count = 0;  // Of the ClockState.
  CIRRUS_FIELDS((1, wall), (2, elapsed), (3, wall_offset), (4, is_anchor_awaited),
                (5, setback_count));

  // False if the clocks that have not answered could change the time by over kMaxWidth.
  bool is_certain() const { return !is_anchor_awaited && wall.get_width() <= kMaxWidth; }
  // How far the wall clocks are ahead of the elapsed time. Empty within kTolerance.
  std::optional<Duration> find_disagreement() const;
  // Deadlines begin at `latest`, and have passed at `earliest`. Requires: is_certain().
  TimeBounds get_bounds() const;
  // The best estimate of a time that has passed, however uncertain the median is; or else 0.
  UnixTime estimate_time() const {
    return is_anchor_awaited ? 0s : std::min(elapsed.earliest, wall.latest);
  }
};

struct ClockReading {
  NodeId node = 0;
  Address address;
  bool is_coordinator = true;  // Of a former one, only the boot clock counts.
  WallClockReply reply;
  Duration round_trip{};

  // Bound the node's clocks at the time of the request.
  TimeBounds get_wall_bounds(const ClockState& state) const;
  std::optional<TimeBounds> find_elapsed_bounds(const ClockState& state) const;
};

size_t count_silent_anchors(const std::vector<ClockReading>& readings, const ClockState& state);

// Empty unless `readings` are from a majority of the `clock_count` coordinators.
std::optional<ClockMeasurement> combine_readings(const std::vector<ClockReading>& readings,
                                                 size_t clock_count, const ClockState& state);

enum class ReadingScope : uint8_t {
  sufficient,  // It ends once the remaining answers cannot change the measurement.
  all,
};

// Requests the readings at the time of the call, and waits for them for at most a second.
Task<std::vector<ClockReading>> read_clocks(rpc::Transport& transport,
                                            std::vector<NodeInfo> coordinators, ClockState state,
                                            ReadingScope scope);

// Measures the time of the call. Empty unless a majority of the coordinators of `view` answers.
Task<std::optional<ClockMeasurement>> measure_clocks(rpc::Transport& transport,
                                                     std::shared_ptr<const ClusterView> view);

struct MeasureClocksReply {
  ClockMeasurement measurement;
  Duration duration{};  // From the time of the measurement to the reply.
  CIRRUS_FIELDS((1, measurement), (2, duration));
};

// To kBackupService, from a node that cannot reach the coordinators. Fails with unavailable.
struct MeasureClocksRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.measure_clocks"};
  using Reply = MeasureClocksReply;
};

}  // namespace cirrus
