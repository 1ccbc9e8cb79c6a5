#include "roles/backup/time_sampler.h"

#include "protocol/proxy_messages.h"
#include "roles/backup/task_messages.h"
#include "runtime/ticks.h"

namespace cirrus::backup {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kClockComparisonInterval = 5s;
constexpr Duration kClockRetryDelay = 200ms;
constexpr size_t kMaxSampleCount = 100'000;

// Returns the median, unless the clocks that have not answered could change it by much.
std::optional<Duration> choose_offset(std::vector<Duration> offsets, size_t clock_count) {
  if (2 * offsets.size() <= clock_count) return std::nullopt;
  std::ranges::sort(offsets);
  const Duration lower_median = offsets[(offsets.size() - 1) / 2];
  const bool is_ambiguous = offsets.size() < clock_count &&
                            offsets[offsets.size() / 2] - lower_median > 2 * kRequestTimeout;
  return is_ambiguous ? std::nullopt : std::optional(lower_median);
}

}  // namespace

TimeSampler::TimeSampler(RoleContext context, Duration sample_interval)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(compare_clocks());
  tasks_.spawn(sample_versions(sample_interval));
}

std::optional<UnixTime> TimeSampler::find_cluster_time() const {
  if (!clock_offset_.has_value()) return std::nullopt;
  return ceil<std::chrono::microseconds>(context_.runtime.get_time().time_since_epoch() +
                                         *clock_offset_);
}

Task<TimeSample> TimeSampler::wait_for_next_sample() {
  co_await sampled_.wait();
  co_return last_sample_;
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
    const std::optional<UnixTime> time = find_cluster_time();
    if (!reply.is_ok()) ++proxy_index;
    if (!reply.is_ok() || !time.has_value()) continue;

    // A new incarnation may have lower versions. A full queue keeps its oldest samples.
    while (!samples_.empty() &&
           (samples_.back().version > reply->version || samples_.size() == kMaxSampleCount)) {
      samples_.pop_back();
    }
    last_sample_ = {*time, reply->version};
    samples_.push_back(last_sample_);
    sampled_.notify_all();
  }
}

Task<> TimeSampler::compare_clocks() {
  while (true) {
    // Each clock is read after this instant, so the offsets never make a sample too early.
    const Instant send_time = context_.runtime.get_time();
    std::vector<rpc::Call<WallClockReply>> calls;
    for (const NodeInfo& node : context_.views.get()->state.coordinators) {
      calls.push_back(context_.transport.call({node.address, kBackupService}, WallClockRequest{}));
    }
    std::vector<Duration> offsets;
    for (rpc::Call<WallClockReply>& call : calls) {
      const Duration timeout = send_time + kRequestTimeout - context_.runtime.get_time();
      const Result<WallClockReply> reply =
          co_await call.get_result(std::max<Duration>(timeout, 0s));
      if (reply.is_ok()) offsets.push_back(reply->time - send_time.time_since_epoch());
    }
    const std::optional<Duration> offset = choose_offset(std::move(offsets), calls.size());
    if (offset.has_value()) clock_offset_ = offset;
    co_await sleep_for(clock_offset_.has_value() ? kClockComparisonInterval : kClockRetryDelay);
  }
}

}  // namespace cirrus::backup
