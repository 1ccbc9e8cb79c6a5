#include "client/reads/first_read.h"

namespace cirrus::client {
namespace {

// The limit keeps a request that is delayed from reading a version above those that the resolver
// has examined. It estimates the committed version by the clock, which affects only the hit rate.
ReadContext make_speculative_context(const DatabaseContext& database, const TenantShards& tenant,
                                     KeyRangeView range) {
  // This version may never commit. The validation accepts the result only if the range has no
  // write between it and the read version, so the result never shows an uncommitted write.
  if (tenant.is_conflicting_commit_pending()) return {tenant.id, tenant.conflicting_version};
  constexpr Duration kMaxObservationAge = 1s;
  const VersionObservation& observation = database.observation;
  // The node requests this version from its log while the client waits for its read version.
  if (database.committer.get_recent_writes().has_write(tenant.id, range,
                                                       database.runtime.get_time())) {
    CIRRUS_PROBE("a first read waits for the client's own commit");
    return {tenant.id, observation.version};
  }
  const Duration age =
      observation.time.has_value() ? database.runtime.get_time() - *observation.time : kNoTimeout;
  // A read has half the hops of a read version, and may wait twice: for its turn and for a disk.
  const Duration tolerated_delay =
      std::max(database.read_versions.get_latency() / 4,
               database.read_versions.get_pacer().get_tolerated_delay(database.runtime.get_time()));
  return {.tenant = tenant.id,
          .version = observation.version,
          .max_version = age > kMaxObservationAge ? std::numeric_limits<Version>::max()
                                                  : observation.version + to_versions(age),
          .tolerated_delay_microseconds = static_cast<uint32_t>(tolerated_delay / 1us)};
}

// The reply to a read that may not wait in its node must not wait in the client either.
ReadContext make_exact_context(Attempt& attempt) {
  const ReadContext context = attempt.get_read_context();
  if (context.tolerated_delay_microseconds == 0) {
    attempt.get_context().runtime.tolerate_client_input_delay(0s);
  }
  return context;
}

// Whether read `index` is certain to have the same result at both committed versions.
bool is_unchanged_between(const LastWrites& writes, size_t index, Version left, Version right) {
  if (index >= writes.versions.size()) return false;
  return writes.versions[index] <= std::min(left, right) &&
         std::max(left, right) <= writes.resolved_version;
}

// Waits for the read version, and returns whether `reply` holds at it. An error never does.
template <typename Reply>
Task<bool> validate_reply(Attempt& attempt, const Validation& validation,
                          const Result<Reply>& reply) {
  const Status status = co_await attempt.prepare_reads();
  if (!status.is_ok()) co_return false;
  const LastWrites& last_writes = co_await validation.last_writes;
  const Version read_version = *attempt.get_read_version();
  const bool is_hit = reply.is_ok() && is_unchanged_between(last_writes, validation.index,
                                                            reply->version, read_version);
  if (is_hit) {
    CIRRUS_PROBE("a first read holds at its read version");
    attempt.count_served_request();
  } else {
    CIRRUS_PROBE("client repeats a first read at its read version");
  }
  attempt.get_tenant()->speculation.record_outcome(is_hit);
  attempt.get_context().read_versions.count_first_read(is_hit);
  co_return is_hit;
}

// Both overloads return nothing unless the result holds at the read version.
//
// A read has half the hops of its validation, so it gains nothing by leaving before that. The reads
// of one delayed batch leave together, and share one packet and one wake-up for each storage node.
Task<std::optional<GetRangeReply>> speculate(Attempt& attempt, ShardTarget target,
                                             GetRangeRequest& request) {
  const KeyRangeView range{target.begin, target.end};
  const std::optional<Validation> validation = attempt.request_validation(range, false);
  if (!validation.has_value()) co_return std::nullopt;
  DatabaseContext& database = attempt.get_context();
  if (database.read_versions.is_batch_delayed()) {
    co_await database.read_versions.wait_until_batch_is_sent();
  }
  request.context = make_speculative_context(database, *attempt.get_tenant(), range);
  Result<GetRangeReply> page =
      co_await database.storage.read_shard(*attempt.get_tenant(), target, request);
  const bool is_hit = co_await validate_reply(attempt, *validation, page);
  co_return is_hit ? std::optional(*std::move(page)) : std::nullopt;
}

Task<std::optional<GetValueReply>> speculate(Attempt& attempt, ShardTarget target,
                                             GetValueRequest& request) {
  DatabaseContext& database = attempt.get_context();
  TenantShards& tenant = *attempt.get_tenant();
  std::optional<GetValueReply> cached =
      database.hot_values.find_value(tenant.id, request.key, database.runtime.get_time());
  const bool is_cached = cached.has_value();
  const Bytes end_key = get_key_after(request.key);
  const std::optional<Validation> validation =
      attempt.request_validation({request.key, end_key}, is_cached);
  if (!validation.has_value()) co_return std::nullopt;
  if (database.read_versions.is_batch_delayed()) {
    co_await database.read_versions.wait_until_batch_is_sent();
  }
  request.context = make_speculative_context(database, tenant, {request.key, end_key});
  Result<GetValueReply> reply = std::move(cached).value_or(GetValueReply{});
  if (!is_cached) reply = co_await database.storage.read_shard(tenant, target, request);
  const bool is_hit = co_await validate_reply(attempt, *validation, reply);
  if (!is_hit) {
    database.hot_values.forget_key(tenant.id, request.key);
    co_return std::nullopt;
  }
  if (is_cached) CIRRUS_PROBE("a cached value holds at a read version");
  reply->version = *attempt.get_read_version();
  database.hot_values.store_value(tenant.id, request.key, *reply);
  co_return *std::move(reply);
}

template <typename Request>
Task<Result<typename Request::Reply>> read_before_version(Attempt& attempt, ShardTarget target,
                                                          Request& request) {
  attempt.require_read_version();
  // prepare_reads() reports a missing tenant.
  if (attempt.get_tenant() == nullptr) static_cast<void>(co_await attempt.bind_tenant());
  ReplicaSet* replicas = nullptr;
  if (TenantShards* tenant = attempt.get_tenant().get()) {
    if (attempt.must_wait_for_quota_backlog() &&
        !(std::is_same_v<Request, GetValueRequest> && attempt.try_pass_quota_backlog())) {
      co_await tenant->quota_queue.wait_for_backlog();
    }
    replicas = StorageReader::find_replicas(*tenant, target);
    if (replicas == nullptr) {
      // The read repeats a location request that has failed, and reports its error.
      const auto located = co_await attempt.get_context().storage.locate_shard(*tenant, target);
      if (located.is_ok()) replicas = *located;
    }
  }
  const Attempt::AdmissionGuard admission(attempt, replicas);
  if (!admission.is_admitted()) co_await admission.wait_until_admitted();
  // A refused first read would be sent again at once.
  const bool is_overloaded = replicas != nullptr && replicas->has_refused_recently(
                                                        attempt.get_context().runtime.get_time());
  if (!is_overloaded && attempt.should_speculate()) {
    auto reply = co_await speculate(attempt, target, request);
    if (reply.has_value()) co_return *std::move(reply);
  }
  const Status status = co_await attempt.prepare_reads();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  request.context = make_exact_context(attempt);
  co_return co_await attempt.read_shard(target, request);
}

template <typename Request>
Task<Result<typename Request::Reply>> read_stored(Attempt& attempt, ShardTarget target,
                                                  Request& request) {
  if (!attempt.is_prepared()) return read_before_version(attempt, target, request);
  request.context = make_exact_context(attempt);
  return attempt.read_shard(target, request);
}

}  // namespace

Task<Result<GetValueReply>> read_stored_value(Attempt& attempt, GetValueRequest& request) {
  return read_stored(attempt, {request.key}, request);
}

Task<Result<GetRangeReply>> read_stored_rows(Attempt& attempt, ShardTarget target,
                                             GetRangeRequest& request) {
  return read_stored(attempt, target, request);
}

}  // namespace cirrus::client
