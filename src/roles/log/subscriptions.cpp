#include "roles/log/subscriptions.h"

#include <algorithm>

#include "base/probe.h"
#include "runtime/ticks.h"

namespace cirrus::log_role {
namespace {

constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMaxHeartbeatInterval = 10s;

// A subscriber saves up its unused share for this long, so a burst of records is not delayed.
constexpr Duration kBurstDuration = 2ms;

}  // namespace

Task<> Subscriptions::serve(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer) {
  request.heartbeat_interval =
      std::clamp(request.heartbeat_interval, kMinHeartbeatInterval, kMaxHeartbeatInterval);
  const size_t weight = request.is_committed_only ? 0 : 1;
  subscriber_count_ += weight;
  const Error end = co_await send_batches(request, writer);
  subscriber_count_ -= weight;
  writer.fail(end);
}

Task<Error> Subscriptions::send_batches(SubscribeRequest& request,
                                        rpc::StreamWriter<StreamBatch>& writer) {
  Instant send_time;
  while (true) {
    if (!writer.is_writable()) co_await writer.wait_until_writable();
    if (writer.is_closed()) co_return Error{ErrorCode::end_of_stream, {}};
    if (request.skips_trimmed_versions) {
      const Version skipped_version =
          std::min(store_.get_trimmed_version(), get_readable_version(request));
      request.position = std::max(request.position, skipped_version);
    }

    const Version end_version = std::max(request.position, get_readable_version(request));
    StreamBatch batch;
    if (end_version == request.position ||
        store_.get_cache().covers(request.stream, request.position)) {
      batch = store_.get_cache().read(request.stream, request.position, end_version,
                                      options_.max_batch_bytes);
    } else {
      Result<StreamBatch> disk_batch = co_await read_from_disk(request, end_version);
      if (!disk_batch.is_ok()) {
        co_return disk_batch.get_error();
      }
      batch = *std::move(disk_batch);
    }
    batch.known_committed_version = store_.get_known_committed_version();
    // Only the readers of the contended keys gain from polling, and their streams have entries.
    batch.is_contended = is_contended_ && !request.is_committed_only && !batch.entries.empty();
    request.position = batch.end_version;
    writer.write(batch);
    ++batch_count_;

    if (request.position < get_readable_version(request)) {
      co_await wait_for_phase(TurnPhase::next_turn);
    } else if (store_.is_closed() || request.end_version.has_value()) {
      co_return store_.get_damage().value_or(Error{ErrorCode::end_of_stream, {}});
    } else if (request.is_committed_only) {
      co_await wait_for_committed_entry(request);
    } else {
      const Instant batch_time = runtime_.get_time();
      send_time = compute_next_send_time(send_time);
      co_await store_.wait_for_append(get_time_until_tick(runtime_, request.heartbeat_interval));
      const Duration delay =
          std::max(send_time, batch_time + compute_commit_slack()) - runtime_.get_time();
      if (delay > 0s) co_await sleep_for(delay);
    }
  }
}

Version Subscriptions::get_readable_version(const SubscribeRequest& request) const {
  if (request.end_version.has_value()) {
    return std::min(*request.end_version, store_.get_last_version());
  }
  return request.is_committed_only ? store_.get_known_committed_version()
                                   : store_.get_last_version();
}

Task<Result<StreamBatch>> Subscriptions::read_from_disk(const SubscribeRequest& request,
                                                        Version end_version) {
  CIRRUS_PROBE("log serves a subscriber from disk");
  ++disk_batch_count_;
  Result<EntryPage> page =
      co_await store_.read_from_disk({{0, request.stream}, request.position, end_version});
  CIRRUS_CO_RETURN_IF_ERROR(page);
  StreamBatch batch{.end_version = page->end_version};
  batch.entries.reserve(page->entries.size());
  for (LogEntry& entry : page->entries) {
    batch.entries.push_back({entry.version, std::move(entry.payload)});
  }
  co_return batch;
}

// Returns when the stream has a new committed entry, the store closes, or a heartbeat is due.
Task<> Subscriptions::wait_for_committed_entry(const SubscribeRequest& request) {
  StreamCache& cache = store_.get_cache();
  const Instant deadline =
      runtime_.get_time() + get_time_until_tick(runtime_, request.heartbeat_interval);
  while (runtime_.get_time() < deadline && !store_.is_closed() &&
         cache.covers(request.stream, request.position)) {
    const Duration timeout = deadline - runtime_.get_time();
    const std::optional<Version> version =
        cache.find_next_version(request.stream, request.position);
    if (!version.has_value()) {
      co_await cache.wait_for_entry(request.stream, timeout);
    } else if (*version > store_.get_known_committed_version()) {
      co_await store_.wait_for_append(timeout);
    } else {
      co_return;
    }
  }
  // With the next entry evicted, any progress of the known committed version may reach it.
  if (runtime_.get_time() < deadline && !store_.is_closed() &&
      store_.get_known_committed_version() <= request.position) {
    co_await store_.wait_for_append(deadline - runtime_.get_time());
  }
}

Instant Subscriptions::compute_next_send_time(Instant previous_send_time) const {
  const Duration interval = Duration(1s) * static_cast<int64_t>(subscriber_count_) /
                            static_cast<int64_t>(options_.max_batches_per_second);
  return std::max(previous_send_time, runtime_.get_time() - kBurstDuration) +
         std::min(interval, options_.max_batch_interval);
}

// Versions advance with time, so the uncommitted ones measure the latency of a commit. The factor
// keeps the commits of a lone client, which are one such span apart, from being delayed.
Duration Subscriptions::compute_commit_slack() const {
  constexpr double kLatencyFraction = 0.75;
  if (is_contended_) return 0s;
  const Version span = store_.get_last_version() - store_.get_known_committed_version();
  return std::min(from_seconds(kLatencyFraction * static_cast<double>(span) / kVersionsPerSecond),
                  options_.max_batch_interval);
}

}  // namespace cirrus::log_role
