#include "cluster/cluster_clock.h"

#include <algorithm>
#include <list>

#include "protocol/wall_clock_messages.h"
#include "rpc/service_ids.h"

namespace cirrus {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kComparisonInterval = 1s;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMaxLocalSkew = 100ms;
constexpr Duration kMaxComparisonAge = 5s;
// A comparison ends early with bounds of the first width, and fails with wider ones than the
// second.
constexpr Duration kSufficientWidth = 50ms;
constexpr Duration kMaxWidth = 1s;

bool is_narrow(const std::optional<TimeBounds>& bounds, Duration max_width) {
  return bounds.has_value() && bounds->latest - bounds->earliest <= max_width;
}

}  // namespace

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

ClusterClock::ClusterClock(const RoleContext& context)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(compare_clocks_while_used());
}

ClusterClock::LocalTime ClusterClock::read_local_time() const {
  return {context_.runtime.get_current_time(), context_.runtime.read_wall_clock()};
}

std::optional<TimeBounds> ClusterClock::find_time() {
  if (!std::exchange(is_used_, true)) used_.notify_all();
  const LocalTime now = read_local_time();
  const auto [min_age, max_age] =
      std::minmax({now.monotonic - comparison_time_.monotonic, now.wall - comparison_time_.wall});
  if (bounds_.has_value() && max_age <= kMaxComparisonAge && max_age - min_age <= kMaxLocalSkew) {
    return TimeBounds{bounds_->earliest + min_age, bounds_->latest + max_age};
  }
  outdated_.notify_all();
  return std::nullopt;
}

std::optional<UnixTime> ClusterClock::extrapolate_latest_time() const {
  if (!bounds_.has_value()) return std::nullopt;
  const LocalTime now = read_local_time();
  const Duration age = now.monotonic - comparison_time_.monotonic;
  return bounds_->latest + std::clamp(now.wall - comparison_time_.wall, age, age + kMaxWidth);
}

Task<std::optional<TimeBounds>> ClusterClock::wait_for_time(Duration timeout) {
  const Instant end_time = context_.runtime.get_time() + timeout;
  while (!find_time().has_value() && context_.runtime.get_time() < end_time) {
    co_await compared_.wait(end_time - context_.runtime.get_time());
  }
  co_return find_time();
}

Task<> ClusterClock::compare_clocks_while_used() {
  for (bool has_failed = false;;) {
    while (!is_used_) co_await used_.wait();
    while (context_.views.get() == nullptr) co_await context_.views.wait_for_change();
    is_used_ = false;
    const LocalTime start_time = read_local_time();
    const std::optional<TimeBounds> bounds = co_await measure_time(start_time.monotonic);
    const bool is_valid = is_narrow(bounds, kMaxWidth);
    if (is_valid) {
      bounds_ = bounds;
      comparison_time_ = start_time;
    } else if (bounds.has_value() && !has_failed) {
      context_.runtime.log(Severity::warning, "cluster_time_unknown",
                           "the coordinators that answer leave {:.3f} s of uncertainty about the "
                           "time; expiry waits until a majority of their clocks agrees",
                           to_seconds(bounds->latest - bounds->earliest));
    }
    has_failed = !is_valid;
    compared_.notify_all();
    co_await sleep_for(kRetryDelay);
    if (is_valid) co_await outdated_.wait(kComparisonInterval);
  }
}

// Returns the bounds at `start_time`, which has just passed.
Task<std::optional<TimeBounds>> ClusterClock::measure_time(Instant start_time) {
  Condition answered;
  const Instant end_time = context_.runtime.get_time() + kRequestTimeout;
  std::list<rpc::Call<WallClockReply>> calls;
  for (const NodeInfo& node : context_.views.get()->state.coordinators) {
    calls.push_back(context_.transport.call({node.address, kBackupService}, WallClockRequest{}));
    calls.back().set_listener(answered);
  }
  const size_t clock_count = calls.size();
  std::vector<TimeBounds> readings;
  while (true) {
    calls.remove_if([&](rpc::Call<WallClockReply>& call) {
      if (!call.is_ready()) return false;
      const Result<WallClockReply> reply = call.take_result();
      // The clock was read between the request and now.
      if (reply.is_ok()) {
        readings.push_back(
            {reply->time - (context_.runtime.get_current_time() - start_time), reply->time});
      }
      return true;
    });
    const std::optional<TimeBounds> bounds = bound_median(readings, clock_count);
    const Duration timeout = end_time - context_.runtime.get_time();
    if (calls.empty() || timeout <= 0s || is_narrow(bounds, kSufficientWidth)) co_return bounds;
    co_await answered.wait(timeout);
  }
}

}  // namespace cirrus
