#include "roles/storage/transfer/transfer_pacer.h"

#include "protocol/link_messages.h"
#include "runtime/ticks.h"

namespace cirrus::storage {
namespace {

constexpr Duration kControlInterval = 50ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kReportInterval = 5s;
constexpr Duration kActivityDuration = 30s;

}  // namespace

TransferPacer::TransferPacer(const RoleContext& context, const StorageOptions& options, TeamId team)
    : context_(context),
      team_(team),
      rate_(static_cast<double>(options.min_transfer_bytes_per_second),
            static_cast<double>(options.max_transfer_bytes_per_second)),
      pacer_(context.runtime, options.min_transfer_bytes_per_second),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(adapt_rate());
}

Task<> TransferPacer::wait_for_bytes(size_t byte_count) {
  byte_count_ += byte_count;
  activity_end_time_ = context_.runtime.get_time() + kActivityDuration;
  transfer_started_.notify_all();
  return pacer_.wait_for_bytes(byte_count);
}

double TransferPacer::get_activity() const {
  const Instant now = context_.runtime.get_time();
  return to_seconds(std::max(activity_end_time_, now) - now) / to_seconds(kActivityDuration);
}

Task<> TransferPacer::adapt_rate() {
  Runtime& runtime = context_.runtime;
  co_await context_.views.wait_for_generation(0);
  while (true) {
    if (byte_count_ == 0) {
      read_delays_ = {};
      co_await transfer_started_.wait(get_time_until_tick(runtime, kIdleInterval));
      if (byte_count_ == 0 && read_delays_.count == 0) continue;
    }
    // Intervals without transfers are equally short, so that their means vary as much.
    const Instant start_time = runtime.get_time();
    byte_count_ = 0;
    read_delays_ = commit_delays_ = {};
    co_await sleep_for(kControlInterval);
    const Duration round_trip = co_await measure_round_trip();
    const Duration duration = runtime.get_time() - start_time;
    const TransferRate::Sample sample{round_trip, read_delays_.get_mean(),
                                      commit_delays_.get_mean(),
                                      static_cast<double>(byte_count_) / to_seconds(duration)};
    rate_.add_sample(sample);
    pacer_.set_bytes_per_second(rate_.get_bytes_per_second());
    if (byte_count_ > 0) report_sample(sample, duration);
  }
}

// The ping shares its connection with no transfer. A failure counts with the time that it took.
Task<Duration> TransferPacer::measure_round_trip() {
  const Generation& generation = context_.views.get()->get_generation();
  const auto& logs = generation.log_groups[generation.get_group_index(team_)].replicas;
  const rpc::Endpoint endpoint{logs[context_.node.id % logs.size()].node.address, kLinkService};
  const Instant start_time = context_.runtime.get_time();
  auto ping = context_.transport.call(endpoint, PingRequest{});
  co_await ping.wait(kMaxRecordedDelay);
  co_return context_.runtime.get_time() - start_time;
}

void TransferPacer::report_sample(const TransferRate::Sample& sample, Duration duration) {
  report_.sum.round_trip += sample.round_trip;
  report_.sum.read_delay += sample.read_delay;
  report_.sum.commit_delay += sample.commit_delay;
  report_.sum.bytes_per_second += sample.bytes_per_second;
  report_.duration += duration;
  const auto count = static_cast<double>(++report_.sample_count);
  if (report_.duration < kReportInterval) return;
  context_.runtime.log(Severity::info, "storage_transfer_rate",
                       "{:.0f} MB/s of at most {:.0f}; delays of {:.1f} ms for pings, {:.1f} for "
                       "reads and {:.1f} for commits, of at most {:.1f} together",
                       report_.sum.bytes_per_second / count / 1e6, get_bytes_per_second() / 1e6,
                       to_seconds(report_.sum.round_trip) / count * 1e3,
                       to_seconds(report_.sum.read_delay) / count * 1e3,
                       to_seconds(report_.sum.commit_delay) / count * 1e3,
                       to_seconds(rate_.get_target_delay()) * 1e3);
  report_ = {};
}

}  // namespace cirrus::storage
