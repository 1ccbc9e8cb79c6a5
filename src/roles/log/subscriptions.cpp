#include "roles/log/subscriptions.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::log_role {
namespace {

constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMaxHeartbeatInterval = 10s;

// A subscriber saves up its unused share for this long, so a burst of records is not delayed.
constexpr Duration kBurstDuration = 2ms;

// A log becomes busy after a burst of this duration's batches, and idle soon after its load ends.
constexpr Duration kUnrequestedBurstDuration = 1s;
constexpr Duration kMaxUnrequestedDebt = 100ms;

}  // namespace

Subscriptions::Subscriptions(Runtime& runtime, const LogOptions& options, LogStore& store)
    : runtime_(runtime),
      options_(options),
      store_(store),
      unrequested_batches_(static_cast<double>(options.max_unrequested_batches_per_second),
                           kUnrequestedBurstDuration) {}

Task<> Subscriptions::serve(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer) {
  request.heartbeat_interval =
      std::clamp(request.heartbeat_interval, kMinHeartbeatInterval, kMaxHeartbeatInterval);
  Subscriber subscriber{.request = request};
  uint64_t& id = subscriber.request.subscription_id;
  if (id != 0 && !pausable_subscribers_.try_emplace(id, &subscriber).second) id = 0;
  const size_t weight = request.is_committed_only ? 0 : 1;
  subscriber_count_ += weight;
  const absl::Cleanup remove_subscriber = [&] {
    subscriber_count_ -= weight;
    pausable_subscribers_.erase(id);
  };
  const Error end = co_await send_batches(subscriber, writer);
  writer.fail(end);
}

void Subscriptions::record_append(const AppendMessage& message) {
  ++record_count_;
  is_contended_ = message.is_contended;
  const LogRecord& record = message.record;
  commit_lag_ = std::max<Version>(record.previous_version - record.known_committed_version, 0);
  const Instant now = runtime_.get_time();
  if (unrequested_batches_.get_delay(now) < kMaxUnrequestedDebt) {
    unrequested_batches_.take_tokens(static_cast<double>(subscriber_count_), now);
  }
}

void Subscriptions::record_demand(const StreamDemandMessage& message) {
  const auto entry = pausable_subscribers_.find(message.subscription_id);
  if (entry == pausable_subscribers_.end()) return;
  Subscriber& subscriber = *entry->second;
  subscriber.has_watches = message.demand.has_watches;
  if (message.demand.has_waiter) {
    ++request_count_;
    subscriber.window.record_request(get_moment());
  }
  subscriber.demand_changed.notify_all();
}

Task<Error> Subscriptions::send_batches(Subscriber& subscriber,
                                        rpc::StreamWriter<StreamBatch>& writer) {
  SubscribeRequest& request = subscriber.request;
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
    const bool is_group_read = request.group_end_version.has_value();
    if (!is_group_read && (end_version == request.position ||
                           store_.get_cache().covers(request.stream, request.position))) {
      batch = store_.get_cache().read(request.stream, request.position, end_version,
                                      options_.max_batch_bytes);
    } else {
      std::optional<Result<StreamBatch>> disk_batch;
      Task<Result<StreamBatch>> read = is_group_read
                                           ? read_all_streams(request.position, end_version)
                                           : read_from_disk(request, end_version);
      co_await race(store_result(std::move(read), disk_batch),
                    report_disk_progress(request, writer));
      if (!disk_batch->is_ok()) co_return disk_batch->get_error();
      batch = **std::move(disk_batch);
    }
    send_batch(subscriber, std::move(batch), writer);

    if (request.position < get_readable_version(request)) {
      co_await wait_for_phase(TurnPhase::next_turn);
    } else if (store_.is_closed() || request.end_version.has_value() ||
               request.position >= request.group_end_version.value_or(request.position + 1)) {
      co_return store_.get_damage().value_or(Error{ErrorCode::end_of_stream, {}});
    } else if (request.is_committed_only) {
      const Instant now = runtime_.get_time();
      co_await wait_for_committed_entry(
          subscriber, now, now + get_time_until_tick(runtime_, request.heartbeat_interval));
    } else {
      co_await wait_for_next_batch(subscriber);
    }
  }
}

void Subscriptions::send_batch(Subscriber& subscriber, StreamBatch batch,
                               rpc::StreamWriter<StreamBatch>& writer) {
  SubscribeRequest& request = subscriber.request;
  const Instant now = runtime_.get_time();
  if (request.subscription_id != 0 && batch.end_version >= store_.get_last_version()) {
    subscriber.window.record_batch(unrequested_batches_.get_delay(now) > 0s, get_moment());
  }
  batch.known_committed_version = store_.get_known_committed_version();
  // Only the readers of the contended keys gain from polling, and their streams have entries.
  batch.is_contended = is_contended_ && !request.is_committed_only && !batch.entries.empty();
  batch.is_paused = subscriber.window.is_paused();
  batch.commit_lag = commit_lag_;
  writer.write(batch);

  request.position = batch.end_version;
  subscriber.committed_position = request.is_committed_only
                                      ? batch.end_version
                                      : std::min(batch.end_version, batch.known_committed_version);
  subscriber.sent_byte_count = store_.get_cache().count_appended_bytes(request.stream);
  subscriber.batch_time = now;
  ++batch_count_;
  if (batch.entries.empty()) ++empty_batch_count_;
}

Version Subscriptions::get_readable_version(const SubscribeRequest& request) const {
  Version version =
      request.is_committed_only ? store_.get_known_committed_version() : store_.get_last_version();
  if (request.end_version.has_value()) {
    version = std::min(*request.end_version, store_.get_last_version());
  }
  return std::min(version, request.group_end_version.value_or(version));
}

Task<Result<StreamBatch>> Subscriptions::read_all_streams(Version position, Version end_version) {
  const EntryQuery query{{.modulus = 1}, position, end_version};
  std::optional<EntryPage> page = EntryPage{.end_version = position};
  if (position < end_version) page = store_.get_cache().read_page(query, options_.max_batch_bytes);
  if (!page.has_value()) {
    CIRRUS_PROBE("log serves all its streams from disk");
    ++disk_batch_count_;
    Result<EntryPage> disk_page = co_await store_.read_from_disk(query);
    CIRRUS_CO_RETURN_IF_ERROR(disk_page);
    page = *std::move(disk_page);
  }
  StreamBatch batch{.end_version = page->end_version, .has_all_streams = true};
  for (LogEntry& entry : page->entries) {
    batch.entries.push_back({entry.version, std::move(entry.payload)});
    batch.entry_streams.push_back(entry.stream);
  }
  co_return batch;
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

// A read may wait behind those of many other subscribers. While the disk completes jobs, empty
// batches keep its subscriber from timing out, and from repeating the read at the next replica.
Task<> Subscriptions::report_disk_progress(const SubscribeRequest& request,
                                           rpc::StreamWriter<StreamBatch>& writer) {
  constexpr Duration kInterval = 100ms;
  while (true) {
    co_await sleep_for(kInterval);
    if (runtime_.get_disk().get_stall_duration(DiskLane::log_background) >= kInterval ||
        !writer.is_writable()) {
      continue;
    }
    CIRRUS_PROBE("a subscriber waits for the disk reads of others");
    writer.write({.end_version = request.position});
  }
}

Task<> Subscriptions::wait_for_next_batch(Subscriber& subscriber) {
  const SubscribeRequest& request = subscriber.request;
  subscriber.send_time = compute_next_send_time(subscriber.send_time);
  if (subscriber.window.is_paused()) {
    // A busy log is awake anyway, and heartbeats at its ticks would delay its appends.
    const Instant deadline = subscriber.batch_time + request.heartbeat_interval;
    co_await wait_while_paused(subscriber, deadline);
    if (!subscriber.window.is_paused()) {
      CIRRUS_PROBE("a subscriber requests a batch of a paused stream");
      const Duration timeout = deadline - runtime_.get_time();
      if (request.position >= store_.get_last_version() && !store_.is_closed() && timeout > 0s) {
        co_await store_.wait_for_append(timeout);
      }
      co_return;
    }
  } else {
    co_await store_.wait_for_append(get_time_until_tick(runtime_, request.heartbeat_interval));
  }
  const Duration delay =
      std::max(subscriber.send_time, subscriber.batch_time + compute_commit_slack()) -
      runtime_.get_time();
  if (delay > 0s) co_await sleep_for(delay);
}

// Returns when a batch is due, or the subscriber requests one.
Task<> Subscriptions::wait_while_paused(Subscriber& subscriber, Instant deadline) {
  while (true) {
    const bool has_watches = subscriber.has_watches;
    const Duration interval = has_watches ? 0s : options_.paused_batch_interval;
    co_await race(wait_for_committed_entry(subscriber, subscriber.batch_time + interval, deadline),
                  wait_for_demand(subscriber, has_watches));
    if (subscriber.has_watches == has_watches) co_return;
  }
}

Task<> Subscriptions::wait_for_demand(Subscriber& subscriber, bool had_watches) {
  while (subscriber.window.is_paused() && subscriber.has_watches == had_watches) {
    co_await subscriber.demand_changed.wait();
  }
}

// Returns once the stream has a committed entry after the committed position, but not before
// `earliest_time`. It also returns at `deadline`, with a full batch, and when the store closes.
Task<> Subscriptions::wait_for_committed_entry(const Subscriber& subscriber, Instant earliest_time,
                                               Instant deadline) {
  StreamCache& cache = store_.get_cache();
  const StreamId stream = subscriber.request.stream;
  const Version position = subscriber.committed_position;
  for (Instant now = runtime_.get_time();
       now < deadline && !store_.is_closed() && !has_full_batch(subscriber);
       now = runtime_.get_time()) {
    // With the next entry evicted, any progress of the known committed version may reach it.
    const std::optional<Version> version =
        cache.covers(stream, position) ? cache.find_next_version(stream, position) : position + 1;
    if (!version.has_value()) {
      co_await cache.wait_for_entry(stream, deadline - now);
    } else if (now < earliest_time) {
      co_await cache.wait_for_entry(stream, std::min(earliest_time, deadline) - now);
    } else if (*version > store_.get_known_committed_version()) {
      co_await store_.wait_for_append(deadline - now);
    } else {
      co_return;
    }
  }
}

bool Subscriptions::has_full_batch(const Subscriber& subscriber) const {
  return !subscriber.request.is_committed_only &&
         store_.get_cache().count_appended_bytes(subscriber.request.stream) >=
             subscriber.sent_byte_count + options_.paused_batch_bytes;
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
