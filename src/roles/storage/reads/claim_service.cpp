#include "roles/storage/reads/claim_service.h"

#include "base/probe.h"
#include "protocol/request_work.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

// A request without a wait of its own that found all rows claimed stays until the range has been
// empty for this long. Consumers that sleep on a watch would otherwise all wake for each item.
constexpr Duration kLingerDuration = 100ms;
// A waiting request fails once the node's versions trail its clock by this much more than earlier,
// or once the node has lagged behind the logs for as long, so that the client asks a replica that
// receives the pushes.
constexpr Duration kMaxAddedLag = 1s;
constexpr Duration kVersionDuration = Duration(1s) / kVersionsPerSecond;
constexpr size_t kRowsPerSlot = 32;
// A consumer that waits for one item needs about this many scans.
constexpr size_t kIncludedScanCount = 5;

Status check_request(const ClaimRowsRequest& request, const rpc::Principal& caller) {
  // A claim changes what the reads of others return.
  if (!caller.can_write(request.context.tenant)) {
    return make_error(ErrorCode::permission_denied,
                      "the credential does not permit claims in tenant {:016x}",
                      request.context.tenant);
  }
  return check_range(request.range.begin, request.range.end);
}

// Applies kMaxAddedLag to one request.
class LagDetector {
 public:
  explicit LagDetector(Instant start_time) : start_time_(start_time), current_time_(start_time) {}

  bool is_node_behind(const VersionTracker& versions, Instant now) {
    const Version lag = (now - start_time_) / kVersionDuration - versions.get_committed();
    min_lag_ = std::min(min_lag_, lag);
    if (!versions.is_lagging()) current_time_ = now;
    return lag - min_lag_ > kMaxAddedLag / kVersionDuration || now - current_time_ >= kMaxAddedLag;
  }

 private:
  Instant start_time_;
  Instant current_time_;  // When the node last kept up with the logs.
  Version min_lag_ = kNever;
};

}  // namespace

// Destroying it releases its rows.
class ClaimService::Claim {
 public:
  Claim(ClaimService& service, ClaimKey key, const ClaimRowsRequest& claim_request)
      : request(claim_request),
        range(make_absolute_range(request.context.tenant, request.range.begin, request.range.end)),
        service_(service),
        key_(key) {
    const bool is_new = service_.claims_.emplace(key_, this).second;
    CIRRUS_ASSERT(is_new);
  }
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim() {
    service_.claims_.erase(key_);
    for (const uint64_t hash : key_hashes_) service_.claimed_key_hashes_.erase(hash);
    if (has_rows()) service_.wake_queue(get_first_bound());
  }

  const Bytes& get_first_bound() const { return request.is_reverse ? range.end : range.begin; }
  bool has_rows() const { return !key_hashes_.empty(); }

  // Returns false if another claim has the row.
  bool try_add_row(BytesView key) {
    const uint64_t hash = compute_checksum(key);
    if (!service_.claimed_key_hashes_.insert(hash).second) return false;
    key_hashes_.push_back(hash);
    return true;
  }

  const ClaimRowsRequest& request;
  const KeyRange range;  // Absolute.
  Version commit_version = 0;
  size_t scan_count = 0;

 private:
  ClaimService& service_;
  ClaimKey key_;
  std::vector<uint64_t> key_hashes_;
};

// A waiting request's position in its WaitQueue.
class ClaimService::QueueEntry {
 public:
  QueueEntry(ClaimService& service, const Claim& claim)
      : service_(service),
        range_(claim.range),
        watch_(service.state_.watches, claim.range.begin, claim.range.end),
        queue_(service.queues_.try_emplace(claim.get_first_bound()).first),
        position_(get_queue().entries.insert(get_queue().entries.end(), this)),
        initial_lapse_count_(get_queue().lapse_count) {}
  QueueEntry(const QueueEntry&) = delete;
  QueueEntry& operator=(const QueueEntry&) = delete;
  ~QueueEntry() {
    const bool was_first = is_first();
    get_queue().entries.erase(position_);
    if (get_queue().entries.empty()) {
      service_.queues_.erase(queue_);
    } else if (was_first) {
      service_.wake_queue(queue_->first);
    }
  }

  WaitQueue& get_queue() const { return queue_->second; }
  WatchIndex::Watch& get_watch() { return watch_; }
  bool has_claim_lapsed() const { return get_queue().lapse_count != initial_lapse_count_; }
  bool is_first() const { return position_ == get_queue().entries.begin(); }

  // Whether a new row wakes this request, or an earlier one of its queue.
  bool is_range_watched() const {
    if (is_first()) return !watch_.may_miss_changes();
    const KeyRange& watched = get_queue().entries.front()->range_;
    return watched.begin <= range_.begin && range_.end <= watched.end;
  }

 private:
  ClaimService& service_;
  const KeyRange& range_;
  WatchIndex::Watch watch_;
  std::map<Bytes, WaitQueue>::iterator queue_;
  std::list<QueueEntry*>::iterator position_;
  uint64_t initial_lapse_count_;
};

void ClaimService::add_handlers(rpc::Service& service) {
  service.add_handler(this, &ClaimService::handle_claim_rows);
  service.add_handler(this, &ClaimService::handle_claim_committed);
}

Task<> ClaimService::handle_claim_rows(ClaimRowsRequest request, Writer writer) {
  const TenantId tenant = request.context.tenant;
  Status status = check_request(request, writer.get_principal());
  if (status.is_ok()) status = meter_.admit_operation(tenant);
  if (!status.is_ok()) co_return writer.fail(status.get_error());
  const ClaimKey key{writer.get_connection_id(), request.claim_id};
  if (claims_.contains(key)) {
    co_return writer.fail(
        make_error(ErrorCode::invalid_argument, "claim_id {} is in use", request.claim_id));
  }
  if (request.row_limit == 0) request.row_limit = kMaxClaimRowCount;
  request.row_limit = std::min(request.row_limit, kMaxClaimRowCount);
  const size_t bound_bytes = request.range.begin.size() + request.range.end.size();
  const std::optional<TenantSlots::Slot> slot =
      slots_.try_acquire(tenant, 1 + request.row_limit / kRowsPerSlot + bound_bytes / 256);
  if (!slot.has_value()) {
    co_return writer.fail(make_error(ErrorCode::server_overloaded,
                                     "the storage node holds {} claims", slots_.get_used_count()));
  }

  Claim claim(*this, key, request);
  std::optional<Result<ClaimResult>> result;
  co_await race(store_result(acquire_rows(claim, writer), result), writer.wait_until_closed());
  if (!result.has_value()) co_return;
  if (result->has_error(ErrorCode::server_overloaded)) meter_.count_shed_operation(tenant);
  if (!result->is_ok()) co_return writer.fail(result->get_error());
  writer.write(**result);
  result.reset();
  if (claim.has_rows()) {
    co_await race(writer.wait_until_closed(), run_timer(kClaimTimeout));
    if (!writer.is_closed()) {
      CIRRUS_PROBE("a claim lapses");
      const auto queue = queues_.find(claim.get_first_bound());
      if (queue != queues_.end()) ++queue->second.lapse_count;
    }
    static_cast<void>(
        co_await state_.versions.wait_until_committed(claim.commit_version, kClaimTimeout));
  }
  writer.fail({ErrorCode::end_of_stream});
}

void ClaimService::handle_claim_committed(const ClaimCommittedMessage& message,
                                          rpc::ReplyHandle caller) {
  const auto claim = claims_.find({caller.get_connection_id(), message.claim_id});
  if (claim != claims_.end()) claim->second->commit_version = message.version;
}

Task<Result<ClaimResult>> ClaimService::acquire_rows(Claim& claim, Writer& writer) {
  const ClaimRowsRequest& request = claim.request;
  const Instant deadline =
      get_time() + std::min<Duration>(request.wait_milliseconds.value_or(0) * 1ms, kMaxClaimWait);
  std::optional<QueueEntry> entry;
  LagDetector lag(get_time());
  Result<ClaimResult> result = ClaimResult{};
  bool needs_scan = true;
  for (Instant heartbeat_time = get_time();;) {
    if (request.can_repeat && entry.has_value() && entry->has_claim_lapsed()) {
      co_return ClaimResult{.should_repeat = true};
    }
    if (needs_scan && admit_rescan(claim)) {
      needs_scan = false;
      result = co_await scan_rows(claim, writer);
    }
    if (!result.is_ok() || claim.has_rows() || !request.wait_milliseconds.has_value()) {
      co_return result;
    }
    const Instant now = get_time();
    const Instant end_time = find_wait_end(claim, *result, entry ? &*entry : nullptr, deadline);
    if (now >= end_time) co_return result;
    if (lag.is_node_behind(state_.versions, now)) {
      CIRRUS_PROBE("a waiting claim leaves a lagging node");
      co_return make_error(ErrorCode::process_behind, "the node has stayed at version {}",
                           state_.versions.get_committed());
    }

    if (!entry.has_value()) {
      CIRRUS_PROBE("a claim waits for rows");
      entry.emplace(*this, claim);
      entry->get_queue().last_row_key = claim.range.begin;
      entry->get_queue().last_row_time = now;
    }
    if (now >= heartbeat_time) {
      if (writer.is_writable()) writer.write({.is_waiting = true});
      heartbeat_time = now + kClaimHeartbeatInterval;
    }
    const Duration timeout = std::min(end_time, heartbeat_time) - now;
    if (needs_scan) {
      CIRRUS_PROBE("a waiting claim exceeds the read quota");
      co_await sleep_for(timeout);
      continue;
    }
    if (entry->is_first()) entry->get_watch().subscribe(state_.versions.get_last_started());
    const bool has_changed = co_await wait_for_change(entry->get_watch(), timeout);
    // No watch notices the release of a claim from another bound.
    needs_scan = has_changed || result->has_skipped_rows || !entry->is_range_watched();
  }
}

Instant ClaimService::find_wait_end(const Claim& claim, const ClaimResult& result,
                                    const QueueEntry* entry, Instant deadline) {
  if (result.has_skipped_rows) return deadline + kMaxContendedClaimWait;
  if (entry == nullptr || claim.request.wait_milliseconds != 0U ||
      !claim.range.contains(entry->get_queue().last_row_key)) {
    return deadline;
  }
  return std::min(entry->get_queue().last_row_time + kLingerDuration,
                  deadline + kMaxContendedClaimWait);
}

bool ClaimService::admit_rescan(const Claim& claim) {
  return claim.scan_count < kIncludedScanCount ||
         meter_.admit_operation(claim.request.context.tenant).is_ok();
}

Task<bool> ClaimService::wait_for_change(WatchIndex::Watch& watch, Duration timeout) {
  if (!watch.has_version()) co_await watch.wait_for_version(timeout);
  if (!watch.has_version()) co_return false;
  const Version version = watch.take_version();
  const bool is_committed =
      co_await state_.versions.wait_until_committed(version, kClaimHeartbeatInterval);
  if (!is_committed) watch.add_version(version);
  co_return true;
}

Task<Result<ClaimResult>> ClaimService::scan_rows(Claim& claim, const Writer& writer) {
  const ClaimRowsRequest& request = claim.request;
  const TenantId tenant = request.context.tenant;
  Status status = co_await reader_.wait_for_version({request.context.version, true});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  TurnScheduler& turns = reader_.get_turns();
  const Duration max_queue_delay = state_.options.max_read_queue_delay;
  if (turns.is_congested(tenant, max_queue_delay)) {
    co_return make_error(ErrorCode::server_overloaded,
                         "the tenant's reads wait for their turn for over {} ms",
                         max_queue_delay / 1ms);
  }
  if (!turns.can_run(tenant, writer)) status = co_await turns.wait_for_turn(tenant, writer);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Version version = std::max(request.context.version, state_.versions.get_committed());
  if (!state_.tenants.contains(tenant, version)) co_return Error{ErrorCode::tenant_not_found, {}};

  ClaimResult result;
  ScanLimits limits{request.row_limit, state_.options.max_reply_bytes};
  if (request.byte_limit != 0) {
    limits.byte_count = std::min<size_t>(limits.byte_count, request.byte_limit);
  }
  Bytes first_key;
  const auto claim_row = [&](BytesView key, BytesView value) {
    if (first_key.empty()) first_key = key;
    if (!claim.try_add_row(key)) {
      result.has_skipped_rows = true;
      return true;
    }
    result.keys.emplace_back(get_relative_key(key));
    return limits.deduct_row(key, value);
  };
  RangeScan scan{.range = claim.range,
                 .point = {version, true},
                 .is_reverse = request.is_reverse,
                 .max_queue_delay = max_queue_delay};
  status = co_await reader_.scan(scan, claim_row);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  result.is_limited = scan.is_stopped;

  const auto queue = queues_.find(claim.get_first_bound());
  if (queue != queues_.end() && !first_key.empty()) {
    queue->second.last_row_key = std::move(first_key);
    queue->second.last_row_time = get_time();
  }
  size_t key_bytes = 0;
  for (const Bytes& key : result.keys) key_bytes += key.size();
  turns.charge_read(tenant, key_bytes);
  if (++claim.scan_count > kIncludedScanCount || claim.has_rows()) {
    meter_.count_served_operation(
        tenant, kReadRequestWork + compute_read_work(result.keys.size(), key_bytes), key_bytes);
  }
  co_return result;
}

void ClaimService::wake_queue(const Bytes& bound) {
  const auto queue = queues_.find(bound);
  if (queue != queues_.end()) queue->second.entries.front()->get_watch().add_version(0);
}

}  // namespace cirrus::storage
