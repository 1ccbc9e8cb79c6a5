#include "roles/backup/time_sampler.h"

#include "protocol/proxy_messages.h"
#include "runtime/ticks.h"

namespace cirrus::backup {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kComparisonTimeout = 250ms;
constexpr size_t kMaxSampleCount = 100'000;

// The upper bound labels a sample, so that its version includes no commit after its time.
TimeSample convert_measurement(const ClockMeasurement& measurement) {
  const bool is_exact = measurement.is_certain() && !measurement.find_disagreement().has_value();
  const UnixTime time = is_exact ? measurement.wall.latest : measurement.estimate_time();
  return {
      .time = ceil<std::chrono::microseconds>(time),
      .wall_offset = ceil<std::chrono::microseconds>(measurement.wall_offset),
      .uncertainty = is_exact ? measurement.wall.get_width() : 0s,
      .is_estimated = !is_exact,
      .disputed_wall_time = measurement.is_certain() && !is_exact
                                ? std::optional(measurement.wall.latest + measurement.wall_offset)
                                : std::nullopt};
}

}  // namespace

TimeSampler::TimeSampler(RoleContext context, Duration sample_interval)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(sample_versions(sample_interval));
}

std::optional<UnixTime> TimeSampler::find_cluster_time() const {
  if (!measured_time_.has_value()) return std::nullopt;
  return measured_time_->time + (context_.runtime.get_time() - measurement_time_);
}

// One node's clock must not age the backup, so without a measurement the time stands still.
void TimeSampler::measure_time() {
  if (const std::optional<ClockMeasurement> measurement = clock_.find_measurement()) {
    measured_time_ = convert_measurement(*measurement);
    measurement_time_ = context_.runtime.get_time();
  } else if (measured_time_.has_value()) {
    measured_time_->is_estimated = true;
  }
}

Task<TimeSample> TimeSampler::wait_for_next_sample() {
  co_await sampled_.wait();
  co_return last_sample_;
}

std::optional<Version> TimeSampler::find_last_version(Version begin_version,
                                                      Version end_version) const {
  const auto next = std::ranges::upper_bound(samples_, end_version, {}, &TimeSample::version);
  if (next == samples_.begin() || std::prev(next)->version <= begin_version) return std::nullopt;
  return std::prev(next)->version;
}

std::vector<TimeSample> TimeSampler::take_samples(Version version) {
  std::vector<TimeSample> samples;
  for (; !samples_.empty() && samples_.front().version <= version; samples_.pop_front()) {
    samples.push_back(samples_.front());
  }
  return samples;
}

Task<> TimeSampler::sample_versions(Duration interval) {
  for (size_t proxy_index = 0;; co_await sleep_until_tick(context_.runtime, interval)) {
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    const std::vector<RoleInstance>& proxies = view->read_version_proxies;
    if (proxies.empty()) continue;
    auto call = context_.transport.call(proxies[proxy_index % proxies.size()].get_endpoint(),
                                        ReadVersionRequest{.transaction_count = 0});
    const Result<ReadVersionReply> reply = co_await call.get_result(kRequestTimeout);
    co_await clock_.compare_clocks(kComparisonTimeout);
    measure_time();
    if (!reply.is_ok()) ++proxy_index;
    if (!reply.is_ok() || !measured_time_.has_value()) continue;

    // A new incarnation may have lower versions. A full queue keeps its oldest samples.
    while (!samples_.empty() &&
           (samples_.back().version > reply->version || samples_.size() == kMaxSampleCount)) {
      samples_.pop_back();
    }
    last_sample_ = *measured_time_;
    last_sample_.version = reply->version;
    samples_.push_back(last_sample_);
    sampled_.notify_all();
  }
}

}  // namespace cirrus::backup
