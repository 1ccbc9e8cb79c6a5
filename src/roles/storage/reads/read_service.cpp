#include "roles/storage/reads/read_service.h"

#include "base/probe.h"
#include "protocol/request_work.h"
#include "roles/storage/versions/outcome_search.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

constexpr size_t kFullReplyCount = 32;

// A hedge tolerates a queue that is this many times shorter, so it takes only idle capacity.
constexpr int kHedgeDelayDivisor = 20;

constexpr size_t kMaxSplitKeyCount = 10'000;

OptionalValue decode_value(OptionalValue stored_value) {
  if (!stored_value.has_value()) return std::nullopt;
  return StoredValue::decode(*stored_value).value;
}

// A watch compares hashes, so that its memory does not depend on the size of its value.
std::optional<uint64_t> hash_value(OptionalValue value, uint64_t seed) {
  return value.has_value() ? std::optional(compute_checksum(*value, seed)) : std::nullopt;
}

size_t get_key_bytes(const KeyRange& range) { return range.begin.size() + range.end.size(); }

ReadPoint get_read_point(const ReadContext& context) {
  return {context.version, context.is_known_committed};
}

void assign_absolute_key(Bytes& output, TenantId tenant, BytesView relative_key) {
  output.clear();
  append_big_endian(output, tenant);
  output.append(relative_key);
}

// Fails the call unless `status` is a success.
bool accept(const Status& status, rpc::ReplyHandle& handle) {
  if (!status.is_ok()) handle.fail(status.get_error());
  return status.is_ok();
}

bool authorize(TenantId tenant, rpc::ReplyHandle& handle) {
  if (handle.get_principal().can_read(tenant)) return true;
  handle.fail(make_error(ErrorCode::permission_denied,
                         "the credential does not permit reads of tenant {:016x}", tenant));
  return false;
}

bool is_internal(const ReadContext& context, const rpc::Principal& caller) {
  return context.is_internal && caller.access == rpc::Access::node;
}

// Clients before wire version 3 do not know the server keys, and would return them as rows.
void hide_server_keys(KeyRange& range, const rpc::ReplyHandle& handle) {
  constexpr uint32_t kServerKeyWireVersion = 3;
  if (handle.get_caller_wire_version() >= kServerKeyWireVersion) return;
  if (range.end > kServerKeyBegin) range.end = std::max<BytesView>(range.begin, kServerKeyBegin);
}

auto append_rows_to(GetRangeReply& reply) {
  return [&reply](BytesView key, BytesView value) {
    reply.rows.push_back({get_relative_key(key), StoredValue::decode(value).value});
    return true;
  };
}

}  // namespace

ReadService::ReadService(ReplicaState& state, RowReader& reader)
    : state_(state),
      reader_(reader),
      meter_(state.context, OperationKind::read),
      turns_(reader.get_turns()),
      read_slots_(state.options.max_pending_read_count),
      watch_slots_(state.options.max_watch_count),
      tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(serve_incomplete_groups());
}

void ReadService::add_handlers(rpc::Service& service) {
  service.add_handler(this, &ReadService::handle_get_value);
  service.add_handler(this, &ReadService::handle_get_range);
  service.add_handler(this, &ReadService::handle_get_time_to_live);
  service.add_handler(this, &ReadService::handle_find_outcome);
  service.add_handler(this, &ReadService::handle_estimate_size);
  service.add_handler(this, &ReadService::handle_watch);
  claims_.add_handlers(service);
}

void ReadService::append_histograms(std::vector<Metric>& metrics) const {
  version_waits_.append_metrics("read_version_wait", metrics);
  loads_.append_metrics("read_load", metrics);
}

void ReadService::handle_get_value(GetValueRequest request, ValueResponder responder) {
  if (!authorize(request.context.tenant, responder) || !accept(check_key(request.key), responder)) {
    return;
  }
  value_reads_.push_back({std::move(request), std::move(responder)});
  has_reads_.notify_all();
  if (value_reads_.size() == RowPrefetcher::kCapacity) serve_value_reads();
}

void ReadService::handle_get_range(GetRangeRequest request, RangeResponder responder) {
  if (!authorize(request.context.tenant, responder) ||
      !accept(check_range(request.range.begin, request.range.end), responder)) {
    return;
  }
  hide_server_keys(request.range, responder);
  range_reads_.push_back({std::move(request), std::move(responder)});
  has_reads_.notify_all();
  if (range_reads_.size() == RowPrefetcher::kCapacity) serve_range_reads();
}

Task<> ReadService::serve_incomplete_groups() {
  while (true) {
    while (value_reads_.empty() && range_reads_.empty()) co_await has_reads_.wait();
    co_await wait_for_phase(TurnPhase::end_of_turn);
    serve_value_reads();
    serve_range_reads();
  }
}

// In a short loop, the processor overlaps the lookups' cache misses.
void ReadService::prefetch_tenants(const auto& reads) const {
  for (const auto& [request, responder] : reads) {
    meter_.prefetch(request.context.tenant);
    state_.tenants.prefetch(request.context.tenant);
  }
}

void ReadService::serve_value_reads() {
  KeyPrefetcher prefetcher = state_.rows.make_key_prefetcher();
  for (const auto& [request, responder] : value_reads_) {
    assign_absolute_key(key_buffer_, request.context.tenant, request.key);
    prefetcher.add_key(key_buffer_);
  }
  prefetch_tenants(value_reads_);
  prefetcher.prefetch_rows().prefetch_values();
  for (auto& [request, responder] : value_reads_) serve_value_read(request, responder);
  value_reads_.clear();
}

void ReadService::serve_range_reads() {
  KeyPrefetcher prefetcher = state_.rows.make_key_prefetcher();
  for (const auto& [request, responder] : range_reads_) {
    assign_absolute_key(key_buffer_, request.context.tenant,
                        request.is_reverse ? request.range.end : request.range.begin);
    prefetcher.add_key(key_buffer_);
  }
  prefetch_tenants(range_reads_);
  const RowPrefetcher first_rows = prefetcher.prefetch_rows();
  for (const Row* row : first_rows.get_rows()) row->leaf->prefetch_rows();
  for (auto& [request, responder] : range_reads_) serve_range_read(request, responder);
  range_reads_.clear();
}

void ReadService::record_tolerated_delay(const ReadContext& context, rpc::ReplyHandle& handle) {
  const Duration delay = std::min<Duration>(context.tolerated_delay_microseconds * 1us,
                                            state_.options.max_input_delay);
  state_.get_runtime().tolerate_input_delay(delay);
  handle.allow_deferral(get_time() + delay);
}

void ReadService::choose_version(ReadContext& context) const {
  if (context.max_version == 0) return;
  const Version committed_version = std::max(context.version, state_.versions.get_committed());
  context.version =
      std::min({committed_version, state_.versions.get_applied(), context.max_version});
}

// A client resends a throttled read, so an expired one must fail without using the quota.
Status ReadService::admit_read(const ReadContext& context, const rpc::Principal& caller,
                               bool is_point_read) {
  if (context.version < state_.get_oldest_readable_version()) {
    return state_.check_readable({}, {}, context.version);
  }
  if (is_internal(context, caller)) return Status();
  return meter_.admit_operation(context.tenant, 0, {context.quota_rank, is_point_read});
}

Task<Status> ReadService::wait_for_version(ReadPoint point) {
  if (reader_.has_version(point)) co_return Status();
  const Instant start_time = get_time();
  const Status status = co_await reader_.wait_for_version(point);
  version_waits_.record_duration(get_time() - start_time);
  // A node that lags refuses at once.
  state_.transfers.record_read_delay(status.is_ok() ? get_time() - start_time : Duration::max());
  co_return status;
}

void ReadService::serve_value_read(GetValueRequest& request, ValueResponder& responder) {
  const TenantId tenant = request.context.tenant;
  choose_version(request.context);
  if (!accept(admit_read(request.context, responder.get_principal(), true), responder)) return;
  record_tolerated_delay(request.context, responder);
  const bool can_run =
      reader_.has_version(get_read_point(request.context)) && turns_.can_run(tenant, responder);
  if (can_run && try_get_value(request, responder)) return;
  if (!admit_to_turn_queue(request.context, responder)) return;
  if (std::optional<Slot> slot = acquire_read_slot(tenant, request.key.size(), responder)) {
    tasks_.spawn(
        finish_get_value(std::move(request), std::move(responder), can_run, *std::move(slot)));
  }
}

// Returns whether it has ended the call.
bool ReadService::try_get_value(const GetValueRequest& request, ValueResponder& responder) {
  const ReadContext& context = request.context;
  if (!reader_.has_version(get_read_point(context))) return false;
  assign_absolute_key(key_buffer_, context.tenant, request.key);
  key_buffer_.push_back('\0');
  const BytesView key = BytesView(key_buffer_).substr(0, key_buffer_.size() - 1);
  if (!accept(check_tenant_range(context.tenant, key, key_buffer_, context.version), responder)) {
    return true;
  }
  const KnownValue value = reader_.find_in_memory(key, context.version);
  if (!value.has_value()) return false;
  value_reply_.value = decode_value(*value);
  value_reply_.version = context.version;
  responder.reply(value_reply_);
  record_read(key, 1, value->value_or(BytesView()).size());
  return true;
}

// `has_missed` tells that memory had no answer at the read's version.
Task<> ReadService::finish_get_value(GetValueRequest request, ValueResponder responder,
                                     bool has_missed, Slot /*slot*/) {
  const TenantId tenant = request.context.tenant;
  const ReadPoint point = get_read_point(request.context);
  const Instant start_time = get_time();
  Status status;
  if (!reader_.has_version(point)) status = co_await wait_for_version(point);
  if (!accept(status, responder)) co_return;
  const Instant load_start_time = get_time();
  if (!turns_.can_run(tenant, responder)) {
    status = co_await turns_.wait_for_turn(tenant, responder);
    if (!accept(status, responder)) co_return;
    has_missed = false;  // Another read may have loaded the key.
  }
  while (std::exchange(has_missed, false) || !try_get_value(request, responder)) {
    if (reader_.has_version(point)) {
      status = co_await reader_.load_key(
          tenant, make_absolute_key(tenant, request.key),
          get_max_queue_delay(request.context, responder.get_principal()));
      if (!accept_load(status, request.context, responder)) co_return;
    } else {
      status = co_await reader_.wait_for_version(point);
    }
    if (status.is_ok() && !TurnScheduler::has_room(responder)) {
      status = co_await turns_.wait_for_turn(tenant, responder);
    }
    if (!accept(status, responder)) co_return;
  }
  record_delayed_read(tenant, start_time, load_start_time);
}

void ReadService::serve_range_read(GetRangeRequest& request, RangeResponder& responder) {
  record_tolerated_delay(request.context, responder);
  choose_version(request.context);
  const ReadContext& context = request.context;
  if (!accept(admit_read(context, responder.get_principal(), false), responder)) return;
  assign_absolute_key(scan_.range.begin, context.tenant, request.range.begin);
  assign_absolute_key(scan_.range.end, context.tenant, request.range.end);
  scan_.point = get_read_point(context);
  // Each pending read may hold a partial reply, so a tenant with many gets shorter replies.
  const size_t divisor = 1 + read_slots_.get_held_weight(context.tenant) / kFullReplyCount;
  scan_.limits = {.byte_count = std::max<size_t>(state_.options.max_reply_bytes / divisor, 1)};
  if (request.row_limit != 0) scan_.limits.row_count = request.row_limit;
  if (request.byte_limit != 0) {
    scan_.limits.byte_count = std::min<size_t>(scan_.limits.byte_count, request.byte_limit);
  }
  scan_.is_reverse = request.is_reverse;
  scan_.max_queue_delay = get_max_queue_delay(context, responder.get_principal());
  scan_.is_stopped = false;
  range_reply_.rows.clear();

  if (reader_.has_version(scan_.point) && turns_.can_run(context.tenant, responder)) {
    const KeyRange& range = scan_.range;
    if (!accept(check_tenant_range(context.tenant, range.begin, range.end, context.version),
                responder)) {
      return;
    }
    reader_.scan_in_memory(scan_, append_rows_to(range_reply_));
    if (scan_.is_finished()) return send_rows(scan_, range_reply_, responder);
  } else if (!admit_to_turn_queue(context, responder)) {
    return;
  }
  if (std::optional<Slot> slot =
          acquire_read_slot(context.tenant, get_key_bytes(scan_.range), responder)) {
    tasks_.spawn(
        finish_get_range(context, scan_, range_reply_, std::move(responder), *std::move(slot)));
  }
}

Task<> ReadService::finish_get_range(ReadContext context, RangeScan scan, GetRangeReply reply,
                                     RangeResponder responder, Slot /*slot*/) {
  const Instant start_time = get_time();
  Status status = co_await wait_for_version(scan.point);
  if (!accept(status, responder)) co_return;
  const Instant load_start_time = get_time();
  status = co_await turns_.wait_for_turn(context.tenant, responder);
  if (!accept(status, responder)) co_return;
  status = co_await wait_until_readable(context, scan.range);
  if (!accept(status, responder)) co_return;
  const auto append_row = append_rows_to(reply);
  status = co_await reader_.scan(scan, append_row);
  if (!status.has_error(ErrorCode::server_overloaded)) {
    record_delayed_read(context.tenant, start_time, load_start_time);
  }
  if (accept_load(status, context, responder)) send_rows(scan, reply, responder);
}

void ReadService::send_rows(const RangeScan& scan, GetRangeReply& reply,
                            RangeResponder& responder) {
  reply.has_more = scan.is_stopped;
  reply.version = scan.point.version;
  responder.reply(reply);
  record_read(scan.range.begin, reply.rows.size(), reply.rows.get_byte_size());
}

void ReadService::handle_get_time_to_live(GetTimeToLiveRequest request,
                                          TimeToLiveResponder responder) {
  const ReadContext& context = request.context;
  if (!authorize(context.tenant, responder) || !accept(check_key(request.key), responder) ||
      !accept(admit_read(context, responder.get_principal(), true), responder) ||
      !admit_to_turn_queue(context, responder)) {
    return;
  }
  if (std::optional<Slot> slot = acquire_read_slot(context.tenant, request.key.size(), responder)) {
    tasks_.spawn(
        finish_get_time_to_live(std::move(request), std::move(responder), *std::move(slot)));
  }
}

// It returns only the deadline, so that no read holds a value while it waits for the time.
Task<Result<UnixTime>> ReadService::read_deadline(const GetTimeToLiveRequest& request,
                                                  const rpc::ReplyHandle& caller) {
  const ReadContext& context = request.context;
  const KeyRange range = make_single_key_range(make_absolute_key(context.tenant, request.key));
  const Instant start_time = get_time();
  Status status = co_await wait_for_version(get_read_point(context));
  const Instant load_start_time = get_time();
  if (status.is_ok()) status = co_await turns_.wait_for_turn(context.tenant, caller);
  if (status.is_ok()) status = co_await wait_until_readable(context, range);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Result<std::optional<Bytes>> value = co_await reader_.get(
      range.begin, get_read_point(context), get_max_queue_delay(context, caller.get_principal()));
  CIRRUS_CO_RETURN_IF_ERROR(value);
  const BytesView stored_value = OptionalValue(*value).value_or(BytesView());
  record_read(range.begin, 1, stored_value.size());
  record_delayed_read(context.tenant, start_time, load_start_time);
  co_return StoredValue::decode(stored_value).deadline;
}

Task<> ReadService::finish_get_time_to_live(GetTimeToLiveRequest request,
                                            TimeToLiveResponder responder, Slot /*slot*/) {
  constexpr Duration kClockTimeout = 1s;
  const Result<UnixTime> deadline = co_await read_deadline(request, responder);
  if (!accept_load(deadline.to_status(), request.context, responder)) co_return;
  if (*deadline == kNoDeadline) co_return responder.reply({});
  const std::optional<TimeBounds> now = co_await state_.clock.wait_for_time(kClockTimeout);
  if (!now.has_value()) {
    co_return responder.fail({ErrorCode::process_behind, "the cluster's time is not known"});
  }
  responder.reply({std::max<Duration>(*deadline - now->latest, 0s)});
}

Task<> ReadService::handle_find_outcome(FindOutcomeRequest request,
                                        rpc::Responder<FindOutcomeReply> responder) {
  const TenantId tenant = responder.get_principal().tenant;
  const std::optional<Slot> slot = acquire_read_slot(tenant, 0, responder);
  if (!slot.has_value()) co_return;
  const std::shared_ptr<const ClusterView> view = state_.context.views.get();
  if (view == nullptr)
    co_return responder.fail({ErrorCode::process_behind, "the node has no cluster view yet"});
  // A proxy admits a commit at most this long before its expiry, which bounds the search.
  const Version max_span = view->state.limits.max_commit_expiry;
  request.after_version =
      std::max(request.after_version, std::max<Version>(request.expiry_version, 0) - max_span - 1);
  Result<FindOutcomeReply> reply = co_await find_outcome(reader_, turns_, tenant, request);
  // A salvage may drop the outcome record of a commit whose mutations other teams have applied.
  if (reply.is_ok() && reply->outcome == FindOutcomeReply::Outcome::absent) {
    const Metadata& metadata = state_.context.metadata.get_metadata();
    const History& history = state_.context.views.get()->state.history;
    if (metadata.is_salvage_pending(history)) {
      co_return responder.fail({ErrorCode::process_behind, "a salvage is pending"});
    }
    if (request.after_version < metadata.get_last_replacement_version() &&
        request.expiry_version < history.forced_timeline.start_version) {
      reply->outcome = FindOutcomeReply::Outcome::forgotten;
    }
  }
  responder.send_result(reply);
}

Task<> ReadService::handle_estimate_size(EstimateSizeRequest request,
                                         rpc::Responder<EstimateSizeReply> responder) {
  if (!authorize(request.tenant, responder) ||
      !accept(check_range(request.range.begin, request.range.end), responder)) {
    co_return;
  }
  hide_server_keys(request.range, responder);
  const KeyRange range =
      make_absolute_range(request.tenant, request.range.begin, request.range.end);
  const Status status =
      state_.check_readable(range.begin, range.end, state_.versions.get_applied());
  if (!accept(status, responder)) co_return;
  if (is_outcome_bucket(request.tenant)) co_return responder.fail({ErrorCode::tenant_not_found});
  if (!state_.tenants.contains(request.tenant, state_.versions.get_applied())) {
    // The node may lag behind the creation. The client locates the shard again, and so learns from
    // a proxy whether the tenant exists.
    co_return responder.fail(make_error(ErrorCode::unavailable,
                                        "tenant {:016x} does not exist at applied version {}",
                                        request.tenant, state_.versions.get_applied()));
  }
  if (!accept(meter_.admit_operation(request.tenant), responder)) co_return;
  const std::optional<Slot> slot =
      acquire_read_slot(request.tenant, get_key_bytes(range), responder);
  if (!slot.has_value()) co_return;

  const uint64_t byte_count = co_await sizes_.sample_size(request.tenant, range);
  EstimateSizeReply reply{byte_count};
  const size_t part_count =
      request.chunk_bytes == 0
          ? 0
          : std::min(reply.byte_count / request.chunk_bytes, kMaxSplitKeyCount);
  if (part_count > 1) {
    // A refusal would fail a transaction with many concurrent requests in each of its attempts.
    FairSemaphore::Permit permit(split_permits_, request.tenant);
    co_await permit.wait_until_granted();
    const Status room = co_await turns_.wait_for_turn(request.tenant, responder);
    if (!accept(room, responder)) co_return;
    reply.split_keys = co_await sizes_.find_split_keys(request.tenant, range, part_count);
    for (Bytes& key : reply.split_keys) key.erase(0, kTenantPrefixBytes);
  }
  responder.reply(reply);
}

Task<> ReadService::handle_watch(WatchRequest request, rpc::StreamWriter<WatchFired> writer) {
  if (!authorize(request.context.tenant, writer) || !accept(check_key(request.key), writer) ||
      !accept(check_value(request.value.value_or(Bytes())), writer)) {
    co_return;
  }
  const std::optional<Slot> slot =
      watch_slots_.try_acquire(request.context.tenant, 1 + request.key.size() / kKibibyte);
  if (!slot.has_value()) {
    co_return writer.fail(make_error(ErrorCode::too_many_watches,
                                     "the storage node holds {} watches", get_watch_count()));
  }
  co_await race(run_watch(std::move(request), writer), writer.wait_until_closed());
}

// Compares the value at the watch's version and at each later change, once that has committed.
Task<> ReadService::run_watch(WatchRequest request, rpc::StreamWriter<WatchFired>& writer) {
  const TenantId tenant = request.context.tenant;
  const KeyRange range =
      make_single_key_range(make_absolute_key(tenant, std::exchange(request.key, {})));
  const uint64_t seed = state_.get_runtime().get_random().draw_bits();
  const std::optional<uint64_t> watched_hash = hash_value(std::exchange(request.value, {}), seed);
  const Status reached = co_await reader_.wait_for_version(get_read_point(request.context));
  if (!accept(reached, writer)) co_return;
  WatchIndex::Watch watch(state_.watches, range.begin);
  // The stream may be in the middle of a version that has changed the key already.
  const auto subscribe = [&] { watch.subscribe(state_.versions.get_last_started()); };
  watch.add_version(request.context.version);
  subscribe();
  while (true) {
    while (!watch.has_version()) co_await watch.wait_for_version();
    // After a rollback, the stream applies versions again that precede the watch.
    Version version = std::max(watch.take_version(), request.context.version);
    co_await state_.versions.wait_until_committed(version);
    if (!turns_.can_run(tenant)) co_await turns_.wait_for_turn(tenant);
    turns_.charge_read(tenant, range.begin.size());
    subscribe();
    version = std::max(version, state_.get_oldest_readable_version());

    Status status = check_tenant_range(tenant, range.begin, range.end, version);
    if (status.is_ok()) {
      const Result<std::optional<Bytes>> value = co_await reader_.get(range.begin, {version});
      status = value.to_status();
      if (value.is_ok() && value->has_value()) turns_.charge_read(tenant, (*value)->size());
      if (value.is_ok() && hash_value(decode_value(*value), seed) != watched_hash) {
        writer.write({version});
        co_return writer.fail({ErrorCode::end_of_stream});
      }
    }
    if (status.has_error(ErrorCode::transaction_too_old)) {
      CIRRUS_PROBE("a watch retries at a later version");
      watch.add_version(state_.versions.get_committed() + 1);
    } else if (!accept(status, writer)) {
      co_return;
    }
  }
}

Status ReadService::check_tenant_range(TenantId tenant, BytesView begin, BytesView end,
                                       Version version) const {
  CIRRUS_RETURN_IF_ERROR(state_.check_readable(begin, end, version));
  if (state_.tenants.contains(tenant, version)) return {};
  return make_error(ErrorCode::tenant_not_found, "tenant {:016x} does not exist at version {}",
                    tenant, version);
}

Task<Status> ReadService::wait_until_readable(ReadContext context, const KeyRange& range) {
  const Status status = co_await reader_.wait_for_version(get_read_point(context));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return check_tenant_range(context.tenant, range.begin, range.end, context.version);
}

Duration ReadService::get_max_queue_delay(const ReadContext& context,
                                          const rpc::Principal& caller) const {
  if (is_internal(context, caller)) return kNoTimeout;
  return state_.options.max_read_queue_delay / (context.is_hedge ? kHedgeDelayDivisor : 1);
}

bool ReadService::admit_to_turn_queue(const ReadContext& context, rpc::ReplyHandle& handle) {
  const Duration max_delay = get_max_queue_delay(context, handle.get_principal());
  if (!turns_.is_congested(context.tenant, max_delay)) return true;
  CIRRUS_PROBE("storage refuses a read because of its queue for a turn");
  return accept_load(
      make_error(ErrorCode::server_overloaded,
                 "the tenant's reads wait for their turn for over {} ms", max_delay / 1ms),
      context, handle);
}

bool ReadService::accept_load(const Status& status, const ReadContext& context,
                              rpc::ReplyHandle& handle) {
  if (status.has_error(ErrorCode::server_overloaded) && !context.is_hedge) {
    count_refusal(context.tenant);
  }
  return accept(status, handle);
}

void ReadService::count_refusal(TenantId tenant) {
  ++rejected_read_count_;
  meter_.count_shed_operation(tenant);
}

std::optional<ReadService::Slot> ReadService::acquire_read_slot(TenantId tenant, size_t held_bytes,
                                                                rpc::ReplyHandle& handle) {
  std::optional<Slot> slot = read_slots_.try_acquire(tenant, 1 + held_bytes / kKibibyte);
  if (slot.has_value()) return slot;
  CIRRUS_PROBE("storage refuses a read because its queue is full");
  count_refusal(tenant);
  handle.fail(make_error(ErrorCode::server_overloaded, "the storage node has {} pending reads",
                         get_pending_read_count()));
  return std::nullopt;
}

void ReadService::record_delayed_read(TenantId tenant, Instant start_time,
                                      Instant load_start_time) {
  const Instant now = get_time();
  loads_.record_duration(now - load_start_time);
  state_.transfers.record_read_delay(now - load_start_time);
  meter_.sample_operation(tenant, now - start_time, load_start_time - start_time);
}

void ReadService::record_read(BytesView key, size_t row_count, size_t byte_count) {
  ++read_count_;
  meter_.count_served_operation(get_tenant_of_key(key),
                                kReadRequestWork + compute_read_work(row_count, byte_count),
                                byte_count);
  turns_.charge_read(get_tenant_of_key(key), byte_count);
  state_.traffic.record(key, byte_count, false, state_.get_runtime().get_time());
}

}  // namespace cirrus::storage
