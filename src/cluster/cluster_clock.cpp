#include "cluster/cluster_clock.h"

#include <algorithm>

#include "base/probe.h"
#include "rpc/service_ids.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Duration kComparisonInterval = 1s;
constexpr Duration kMinRequestedInterval = 1ms;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kPeerTimeout = 1500ms;
constexpr Duration kMaxLocalSkew = 100ms;
constexpr Duration kMaxComparisonAge = 5s;
// Until this age, a comparison is kept in place of one that a slow reply has made wider.
constexpr Duration kMaxKeptAge = 3s;
constexpr Duration kMinWidthIncrease = 50ms;

// After a failure it leaves the other side of a race its time.
Task<> store_measurement(Task<std::optional<ClockMeasurement>> task,
                         std::optional<ClockMeasurement>& measurement) {
  measurement = co_await std::move(task);
  if (!measurement.has_value()) co_await sleep_for(kPeerTimeout);
}

}  // namespace

ClusterClock::ClusterClock(const RoleContext& context)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(compare_clocks_while_used());
}

ClusterClock::LocalTime ClusterClock::read_local_time() const {
  return {context_.runtime.get_current_time(), context_.runtime.read_wall_clock()};
}

std::optional<ClockMeasurement> ClusterClock::extrapolate(
    const std::optional<Comparison>& comparison, LocalTime now) const {
  if (!comparison.has_value() ||
      comparison->measurement.setback_count < context_.views.get()->state.clock.setback_count) {
    return std::nullopt;
  }
  const auto [min_age, max_age] =
      std::minmax({now.monotonic - comparison->time.monotonic, now.wall - comparison->time.wall});
  if (max_age > kMaxComparisonAge || max_age - min_age > kMaxLocalSkew) return std::nullopt;
  ClockMeasurement measurement = comparison->measurement;
  for (TimeBounds* bounds : {&measurement.wall, &measurement.elapsed}) {
    bounds->earliest += min_age;
    bounds->latest += max_age;
  }
  return measurement;
}

std::optional<ClockMeasurement> ClusterClock::find_measurement() {
  keep_comparing();
  const LocalTime now = read_local_time();
  if (auto measurement = extrapolate(certain_comparison_, now)) return measurement;
  outdated_.notify_all();
  return extrapolate(uncertain_comparison_, now);
}

std::optional<TimeBounds> ClusterClock::find_time() {
  const std::optional<ClockMeasurement> measurement = find_measurement();
  if (!measurement.has_value() || !measurement->is_certain()) return std::nullopt;
  return measurement->get_bounds();
}

std::optional<UnixTime> ClusterClock::find_measured_time() {
  return find_time().has_value() ? std::optional(measured_time_) : std::nullopt;
}

uint64_t ClusterClock::request_comparison() {
  keep_comparing();
  is_comparison_requested_ = true;
  requested_.notify_all();
  outdated_.notify_all();
  return started_comparison_number_ + 1;
}

Task<> ClusterClock::compare_clocks(Duration timeout) {
  const Instant end_time = context_.runtime.get_time() + timeout;
  const uint64_t number = request_comparison();
  while (ended_comparison_number_ < number && context_.runtime.get_time() < end_time) {
    co_await compared_.wait(end_time - context_.runtime.get_time());
  }
}

std::optional<UnixTime> ClusterClock::extrapolate_latest_time() const {
  if (!certain_comparison_.has_value()) return std::nullopt;
  const auto& [measurement, time] = *certain_comparison_;
  const LocalTime now = read_local_time();
  const Duration age = now.monotonic - time.monotonic;
  return measurement.get_bounds().latest +
         std::clamp(now.wall - time.wall, age, age + ClockMeasurement::kMaxWidth);
}

Task<std::optional<TimeBounds>> ClusterClock::wait_for_time(Duration timeout) {
  const Instant end_time = context_.runtime.get_time() + timeout;
  while (!find_time().has_value() && context_.runtime.get_time() < end_time) {
    co_await compared_.wait(end_time - context_.runtime.get_time());
  }
  co_return find_time();
}

void ClusterClock::record_comparison(const Comparison& comparison) {
  const ClockMeasurement& measurement = comparison.measurement;
  if (!measurement.is_certain()) {
    if (!uncertain_comparison_.has_value() && measurement.is_anchor_awaited) {
      context_.runtime.log(Severity::warning, "cluster_time_unknown",
                           "the coordinators that answer are new or have rebooted; expiry waits "
                           "for one that knows the elapsed time");
    } else if (!uncertain_comparison_.has_value()) {
      context_.runtime.log(Severity::warning, "cluster_time_unknown",
                           "the coordinators that answer leave {:.3f} s of uncertainty about the "
                           "time; expiry waits until a majority of their clocks agrees",
                           to_seconds(measurement.wall.get_width()));
    }
    uncertain_comparison_ = comparison;
    return;
  }
  uncertain_comparison_.reset();
  certain_comparison_number_ = started_comparison_number_;
  measured_time_ = measurement.get_bounds().earliest;
  const std::optional<ClockMeasurement> previous =
      extrapolate(certain_comparison_, comparison.time);
  // A slow reply shows no time beyond the present one, but a pause of this node's clocks does.
  const std::optional<ClockMeasurement> present =
      extrapolate(certain_comparison_, read_local_time());
  const bool is_previous_better =
      previous.has_value() && present.has_value() &&
      present->get_bounds().latest + kMinWidthIncrease >= measurement.get_bounds().latest &&
      previous->wall_offset == measurement.wall_offset &&
      previous->setback_count == measurement.setback_count &&
      comparison.time.monotonic - certain_comparison_->time.monotonic < kMaxKeptAge &&
      previous->wall.get_distance_to(measurement.wall) == 0s &&
      previous->wall.get_width() + kMinWidthIncrease < measurement.wall.get_width();
  if (!is_previous_better) certain_comparison_ = comparison;
}

// The transaction roles must reach the sequencer, and the controller must reach the coordinators.
Task<std::optional<ClockMeasurement>> ClusterClock::request_measurement() {
  const ClusterView& view = *context_.views.get();
  const Address& peer = failed_request_count_ % 2 == 0
                            ? view.transaction_roles.sequencer.node.address
                            : view.controller;
  const Instant start_time = context_.runtime.get_current_time();
  auto call = context_.transport.call({peer, kBackupService}, MeasureClocksRequest{});
  Result<MeasureClocksReply> reply = co_await call.get_result(kPeerTimeout);
  if (!reply.is_ok()) {
    ++failed_request_count_;
    co_return std::nullopt;
  }
  CIRRUS_PROBE("a node takes the cluster's time from a peer");
  const Duration round_trip = context_.runtime.get_current_time() - start_time;
  const Duration max_delay = std::max<Duration>(round_trip - reply->duration, 0s);
  reply->measurement.wall.earliest -= max_delay;
  reply->measurement.elapsed.earliest -= max_delay;
  co_return reply->measurement;
}

// While the coordinators are unreachable, the request to the peer does not await their timeout.
Task<std::optional<ClusterClock::Comparison>> ClusterClock::obtain_comparison() {
  LocalTime start_time = read_local_time();
  std::optional<ClockMeasurement> own;
  std::optional<ClockMeasurement> relayed;
  if (needs_peer_) {
    co_await race(store_measurement(measure_clocks(context_.transport, context_.views.get()), own),
                  store_measurement(request_measurement(), relayed));
  } else {
    own = co_await measure_clocks(context_.transport, context_.views.get());
    if (!own.has_value()) {
      start_time = read_local_time();
      relayed = co_await request_measurement();
    }
  }
  needs_peer_ = !own.has_value() && relayed.has_value();
  if (!own.has_value() && !needs_peer_) co_return std::nullopt;
  co_return Comparison{needs_peer_ ? *relayed : *own, start_time};
}

Task<> ClusterClock::compare_clocks_while_used() {
  while (true) {
    while (!is_used_) co_await used_.wait();
    while (context_.views.get() == nullptr) co_await context_.views.wait_for_change();
    is_used_ = false;
    is_comparison_requested_ = false;
    ++started_comparison_number_;
    const std::optional<Comparison> comparison = co_await obtain_comparison();
    if (comparison.has_value()) record_comparison(*comparison);
    ended_comparison_number_ = started_comparison_number_;
    compared_.notify_all();
    if (!has_comparison(ended_comparison_number_)) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    co_await sleep_for(kMinRequestedInterval);
    if (!is_comparison_requested_) co_await requested_.wait(kRetryDelay);
    if (!is_comparison_requested_) co_await outdated_.wait(kComparisonInterval);
  }
}

}  // namespace cirrus
