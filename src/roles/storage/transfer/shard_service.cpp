#include "roles/storage/transfer/shard_service.h"

#include "base/probe.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

constexpr Duration kAwaitTimeout = 1s;
// Below the timeout of the destination, so that no page is read in vain.
constexpr Duration kPageQueueTimeout = 1s;
constexpr size_t kMaxPageBytes = 8 * kMebibyte;
constexpr size_t kDigestPageBytes = 256 * kKibibyte;

Status check_absolute_range(const KeyRange& range) {
  constexpr size_t kMaxBoundBytes = kTenantPrefixBytes + kMaxKeyBytes + 1;
  if (range.begin <= range.end && range.end <= kAbsoluteKeyEnd &&
      std::max(range.begin.size(), range.end.size()) <= 2 * kMaxBoundBytes) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument, "{} is not a range of absolute keys",
                    range.to_string());
}

// Returns all of `range` if its first key is not complete, so that a read of the result fails.
KeyRange find_complete_prefix(const ShardMap& shards, const KeyRange& range) {
  Bytes end = range.begin;
  for (const auto& [part, state] : shards.list_intersecting(range)) {
    if (part.begin == end && state.copy == CopyState::complete) end = part.end;
  }
  return end == range.begin ? range : KeyRange{range.begin, end};
}

}  // namespace

void ShardService::add_handlers(rpc::Service& service) {
  service.add_handler(this, &ShardService::handle_shard_loads);
  service.add_handler(this, &ShardService::handle_range_sizes);
  service.add_handler(this, &ShardService::handle_await_range_durable);
  service.add_handler(this, &ShardService::handle_confirm_copy);
  service.add_handler(this, &ShardService::handle_relay_confirmation);
  service.add_handler(this, &ShardService::handle_await_applied);
  service.add_handler(this, &ShardService::handle_range_digest);
  service.add_handler(this, &ShardService::handle_fetch_page);
  service.add_handler(this, &ShardService::handle_readable_ranges);
}

Result<ReadableRangesReply> ShardService::handle_readable_ranges(
    const ReadableRangesRequest& request) {
  if (request.team != state_.team || state_.termination.is_stranded() ||
      state_.shards.is_owned_data_recoverable()) {
    return make_error(ErrorCode::unavailable, "the node has no incomplete copy of team {}",
                      request.team);
  }
  return ReadableRangesReply{state_.shards.get_latest().list_complete_ranges()};
}

Task<Result<ShardLoadsReply>> ShardService::handle_shard_loads(ShardLoadsRequest request) {
  for (const KeyRange& range : request.ranges)
    CIRRUS_CO_RETURN_IF_ERROR(check_absolute_range(range));
  ShardLoadsReply reply;
  reply.shards = co_await sizes_.measure_shards(std::move(request.ranges));
  state_.traffic.estimate_traffic(reply.shards, state_.get_runtime().get_time());
  co_return reply;
}

Task<Result<RangeSizesReply>> ShardService::handle_range_sizes(RangeSizesRequest request) {
  for (const KeyRange& range : request.ranges)
    CIRRUS_CO_RETURN_IF_ERROR(check_absolute_range(range));
  RangeSizesReply reply;
  reply.applied_version = state_.versions.get_applied();
  reply.durable_version = state_.versions.get_durable();
  if (request.max_exact_bytes == 0) {
    reply.byte_counts = co_await sizes_.estimate_live_sizes(request.ranges);
    co_return reply;
  }
  for (const KeyRange& range : request.ranges) {
    const Result<uint64_t> byte_count = co_await row_sizes_.count_absolute_bytes(
        range, {state_.versions.get_applied(), true}, request.max_exact_bytes);
    CIRRUS_CO_RETURN_IF_ERROR(byte_count);
    reply.byte_counts.push_back(*byte_count);
  }
  co_return reply;
}

bool ShardService::is_range_durable(const KeyRange& range, Version min_durable_version) const {
  return !state_.termination.is_stranded() &&
         state_.versions.get_durable() >= min_durable_version &&
         state_.shards.is_durably_complete(range);
}

Task<Result<rpc::Empty>> ShardService::handle_await_range_durable(
    AwaitRangeDurableRequest request) {
  CIRRUS_CO_RETURN_IF_ERROR(check_absolute_range(request.range));
  if (request.team != state_.team) {
    co_return make_error(ErrorCode::unavailable, "the node is in team {}, not in team {}",
                         state_.team, request.team);
  }
  const Instant deadline = state_.get_runtime().get_time() + kAwaitTimeout;
  while (!is_range_durable(request.range, request.move_version)) {
    if (request.move_version <= state_.versions.get_applied())
      state_.versions.request_durability(request.move_version);
    const Duration timeout = deadline - state_.get_runtime().get_time();
    if (timeout <= Duration::zero()) {
      co_return make_error(ErrorCode::unavailable, "{} is not durable at version {}",
                           request.range.to_string(), state_.versions.get_durable());
    }
    co_await state_.versions.wait_until_durable(state_.versions.get_durable() + 1, timeout);
  }
  co_return rpc::Empty{};
}

Result<rpc::Empty> ShardService::handle_confirm_copy(const ConfirmCopyRequest& request) {
  if (request.min_durable_version <= state_.versions.get_applied())
    state_.versions.request_durability(request.min_durable_version);
  bool has_copy =
      state_.versions.is_following_stream() && state_.versions.get_committed() >= request.version;
  for (const KeyRange& range : request.ranges) {
    CIRRUS_RETURN_IF_ERROR(check_absolute_range(range));
    has_copy &= is_range_durable(range, request.min_durable_version);
  }
  if (has_copy) return rpc::Empty{};
  return make_error(ErrorCode::unavailable, "the node has no copy of the ranges at version {}",
                    request.version);
}

Task<Result<rpc::Empty>> ShardService::handle_relay_confirmation(RelayConfirmationRequest request) {
  auto call = state_.context.transport.call(request.owner, request.request);
  co_return co_await call.get_result(kConfirmationTimeout);
}

Task<Result<rpc::Empty>> ShardService::handle_await_applied(AwaitAppliedRequest request) {
  const bool is_applied =
      co_await state_.versions.wait_until_applied(request.version, kAwaitTimeout);
  if (is_applied) co_return rpc::Empty{};
  co_return make_error(ErrorCode::unavailable, "version {} is above the applied version {}",
                       request.version, state_.versions.get_applied());
}

Task<Result<RangeDigestReply>> ShardService::handle_range_digest(RangeDigestRequest request) {
  CIRRUS_CO_RETURN_IF_ERROR(check_absolute_range(request.range));
  RangeDigestReply reply{request.range.begin};
  uint64_t byte_count = 0;
  const auto is_limit_reached = [&] {
    return request.byte_limit != 0 && byte_count >= request.byte_limit;
  };
  const auto add_row = [&](BytesView key, BytesView value) {
    reply.digest = compute_checksum(value, compute_checksum(key, reply.digest));
    ++reply.row_count;
    reply.end_key.assign(key).push_back('\0');
    byte_count += key.size() + value.size();
    return !is_limit_reached();
  };
  while (!is_limit_reached()) {
    RangeScan scan{
        {reply.end_key, request.range.end}, {request.version}, {.byte_count = kDigestPageBytes}};
    scan.bypasses_cache = true;
    const Status status = co_await reader_.scan(scan, add_row);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (!scan.is_stopped) {
      reply.end_key = request.range.end;
      break;
    }
    co_await wait_for_phase(TurnPhase::next_turn);
  }
  co_return reply;
}

Task<> ShardService::wait_for_arrival(Bytes key, Duration timeout) {
  const Instant deadline = state_.get_runtime().get_time() + timeout;
  for (; timeout > 0s; timeout = deadline - state_.get_runtime().get_time()) {
    const Version version = state_.versions.get_committed();
    if (state_.shards.get_at(version).get_copy_state(key) == CopyState::complete) {
      CIRRUS_PROBE("storage relays a page to a teammate");
      co_return;
    }
    co_await state_.versions.wait_until_committed(version + 1, timeout);
  }
}

Task<Result<FetchPageReply>> ShardService::handle_fetch_page(FetchPageRequest request) {
  CIRRUS_CO_RETURN_IF_ERROR(check_absolute_range(request.range));
  co_await wait_for_arrival(request.range.begin, request.arrival_timeout);
  Semaphore::Permit permit(page_permits_, 1);
  co_await race(permit.wait_until_granted(), run_timer(kPageQueueTimeout));
  if (!permit.is_granted()) {
    co_return make_error(ErrorCode::server_overloaded, "the page has been queued for {} s",
                         to_seconds(kPageQueueTimeout));
  }
  // A node that is short of memory keeps only its newest committed version, and would otherwise
  // lose even that one during the read.
  FetchPageReply reply{
      std::max({request.version, state_.get_oldest_readable_version(),
                state_.shards.get_change_version(state_.versions.get_committed())})};
  const VersionTracker::Hold hold(state_.versions, reply.version);
  const auto add_row = [&](BytesView key, BytesView value) {
    reply.rows.push_back({key, value});
    reply.end_key.assign(key).push_back('\0');
    return true;
  };
  const KeyRange range = find_complete_prefix(state_.shards.get_at(reply.version), request.range);
  RangeScan scan{range,
                 {reply.version, true},
                 {.byte_count = std::clamp<size_t>(request.byte_limit, 1, kMaxPageBytes)}};
  scan.bypasses_cache = true;
  const Status status = co_await reader_.scan(scan, add_row);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (!scan.is_stopped) reply.end_key = range.end;
  co_await state_.transfers.wait_for_bytes(
      std::min(reply.rows.get_byte_size(), state_.options.get_paced_page_bytes()));
  co_return reply;
}

}  // namespace cirrus::storage
