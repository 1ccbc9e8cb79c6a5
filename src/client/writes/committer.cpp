#include "client/writes/committer.h"

#include "base/backoff.h"
#include "runtime/combinators.h"

namespace cirrus::client {
namespace {

// Those that are followed by a longer margin do not count.
constexpr uint32_t kMaxExpiredTransmissions = 3;
constexpr uint32_t kMaxResendBackoffExponent = 2;

// Whether the error says nothing about the transaction itself, so that it can be sent again.
bool should_resend(ErrorCode code) {
  return code == ErrorCode::commit_expired || code == ErrorCode::generation_ended ||
         code == ErrorCode::request_not_sent || code == ErrorCode::unknown_service ||
         code == ErrorCode::unavailable || code == ErrorCode::tenant_locked;
}

// A proxy of an earlier wire version would skip these fields, and acknowledge the commit.
constexpr uint32_t kExtendedCommitWireVersion = 3;
bool has_extended_fields(const CommitRequest& request) {
  return !request.expiry_spans.empty() || request.is_first_in_batch;
}

size_t get_byte_size(const CommitRequest& request) {
  constexpr size_t kMaxExpirySpanBytes = 32;
  return request.read_ranges.get_byte_size() + request.mutations.get_byte_size() +
         request.write_ranges.get_byte_size() + kMaxExpirySpanBytes * request.expiry_spans.size();
}

}  // namespace

Committer::Committer(rpc::Transport& transport, ViewFollower& follower,
                     ProxyCaller& read_version_proxies, ReadVersionBatcher& read_versions,
                     StorageReader& storage, const DatabaseOptions& options,
                     VersionObservation& observation)
    : runtime_(transport.get_runtime()),
      follower_(follower),
      read_version_proxies_(read_version_proxies),
      read_versions_(read_versions),
      storage_(storage),
      options_(options),
      observation_(observation),
      proxies_(transport, follower, options, RoleKind::commit_proxy),
      margin_(options.commit_expiry),
      last_id_{runtime_.get_random().draw_bits(), 0},
      tasks_(runtime_.get_scheduler()) {}

Task<Result<CommitReply>> Committer::commit(CommitRequest& request, TenantShards& tenant) {
  Duration margin = margin_.get_initial_margin();
  // A lost reply costs the margin in time, so only a commit that arrived too late gets more.
  bool has_arrived_late = false;
  uint32_t expired_count = 0;
  std::optional<Version> expiry = estimate_expiry(margin);
  request.accepts_early_conflict = true;
  const size_t byte_count = get_byte_size(request);
  const bool is_large = byte_count >= options_.transport.min_reserved_request_bytes;
  for (uint32_t failure_count = 0;; ++failure_count) {
    if (failure_count > 0) CIRRUS_CO_RETURN_IF_ERROR(follower_.check_cluster());
    std::optional<ProxyCaller::Reservation> reservation;
    if (is_large) {
      reservation = co_await proxies_.reserve_memory({request.tenant, byte_count});
      // The wait must not use up the margin.
      if (expiry.has_value()) expiry = estimate_expiry(margin);
    }
    if (!expiry.has_value()) {
      const Result<Version> fetched_expiry = co_await fetch_expiry(margin, has_arrived_late);
      CIRRUS_CO_RETURN_IF_ERROR(fetched_expiry);
      expiry = *fetched_expiry;
    }
    if (failure_count > 0) CIRRUS_CO_RETURN_IF_ERROR(check_read_version(request));
    request.expiry_version = *std::exchange(expiry, std::nullopt);
    std::optional<size_t> proxy_index = is_large ? std::nullopt : proxies_.choose_instance();
    if (reservation.has_value()) {
      proxy_index = proxies_.find_instance(reservation->service);
    } else if (proxy_index.has_value() && !proxies_.is_connection_checked(*proxy_index)) {
      co_await proxies_.check_connection(*proxy_index);
      proxy_index = proxies_.choose_instance();
    }
    if (proxy_index.has_value() && has_extended_fields(request)) {
      const std::optional<uint32_t> version = co_await proxies_.fetch_wire_version(*proxy_index);
      if (!version.has_value()) {
        proxy_index.reset();
      } else if (*version < kExtendedCommitWireVersion) {
        co_return make_error(ErrorCode::incompatible_protocol,
                             "a time to live and first_in_batch need nodes of CirrusKV 0.4.0 or "
                             "newer, but the commit proxy has wire version {}",
                             *version);
      }
    }
    if (!proxy_index.has_value()) {
      co_await follower_.back_off(failure_count);
      continue;
    }
    if (!is_large) proxies_.record_sent_bytes(byte_count);
    ++last_id_.sequence;
    request.id = last_id_;
    const Version after_version = observation_.version;
    Result<CommitReply> reply = co_await proxies_.call_instance(*proxy_index, request);
    reservation.reset();
    if (reply.is_ok() && reply->is_early_conflict) {
      runtime_.request_polling();
      // Replies from several proxies can arrive out of version order.
      if (reply->version > tenant.conflicting_version || !tenant.is_conflicting_commit_pending()) {
        tenant.conflicting_version = reply->version;
        tenant.conflicting_commit = watch_commit(*proxy_index, reply->version);
      }
      co_return Error{ErrorCode::not_committed, {}};
    }
    const bool is_expired = reply.has_error(ErrorCode::commit_expired);

    if (!reply.is_ok() && reply.get_error().get_class() == ErrorClass::unknown_outcome) {
      reply = co_await find_outcome(*proxy_index,
                                    {{}, request.id, after_version, request.expiry_version});
    }
    if (reply.is_ok()) {
      observation_.record(reply->version, runtime_.get_time());
      margin_.record_success();
      recent_writes_.record_commit(request.tenant, request.mutations, runtime_.get_time());
    }
    if (reply.is_ok() || !should_resend(reply.get_error().code)) co_return reply;
    CIRRUS_CO_RETURN_IF_ERROR(check_read_version(request));

    // A blind write has no read version that would end its transmissions.
    const bool can_margin_grow =
        is_expired && to_versions(margin) < follower_.get_view()->limits.max_commit_expiry;
    if (reply.has_error(ErrorCode::commit_expired) && !can_margin_grow &&
        ++expired_count == kMaxExpiredTransmissions) {
      co_return make_error(ErrorCode::transaction_too_old,
                           "the commit of {} bytes has repeatedly expired before it reached a "
                           "batch; on a slow link, use smaller transactions",
                           byte_count);
    }
    if (is_expired) {
      CIRRUS_PROBE("client resends an expired commit");
      margin = margin_.record_expiry(margin);
      has_arrived_late = true;
    }
    if (reply.has_error(ErrorCode::tenant_locked)) {
      // The proxy has paced this reply, and a long backoff would outlast a reservation.
      ++request.resend_count;
      co_await follower_.back_off(std::min(failure_count, kMaxResendBackoffExponent));
    } else if (!is_expired || failure_count > 0) {
      co_await follower_.back_off(failure_count);
    }
  }
}

void Committer::release_reservation(TenantId tenant, RetryIdentity identity) {
  tasks_.spawn(send_empty_commit(tenant, identity));
}

// The arrival of any commit of the holder ends its reservation. A failure only lets that expire.
Task<> Committer::send_empty_commit(TenantId tenant, RetryIdentity identity) {
  const std::optional<size_t> proxy_index = proxies_.choose_instance();
  const std::optional<Version> expiry = estimate_expiry(margin_.get_initial_margin());
  if (!proxy_index.has_value() || !expiry.has_value()) co_return;
  ++last_id_.sequence;
  const CommitRequest request{.tenant = tenant,
                              .id = last_id_,
                              .expiry_version = *expiry,
                              .transaction_id = identity.transaction_id,
                              .conflict_count = identity.conflict_count};
  static_cast<void>(co_await proxies_.call_instance(*proxy_index, request));
}

// After a recovery, the resend would take several round trips to busy proxies, only to be refused.
Status Committer::check_read_version(const CommitRequest& request) const {
  const Version oldest_version = observation_.version - follower_.get_view()->limits.read_window;
  if (request.read_ranges.empty() || request.read_version >= oldest_version) return {};
  return make_error(ErrorCode::transaction_too_old,
                    "read_version {} is below the oldest version {}", request.read_version,
                    oldest_version);
}

// The conflicts that one batch releases share one request.
Future<Version> Committer::watch_commit(size_t proxy_index, Version version) {
  if (std::exchange(watched_version_, version) != version) {
    watched_commit_ = {};
    tasks_.spawn(await_commit(proxy_index, version, watched_commit_));
  }
  return watched_commit_;
}

// A failure only lets the retry begin too early.
Task<> Committer::await_commit(size_t proxy_index, Version version,
                               Future<Version> committed_version) {
  const AwaitCommitRequest request{version};
  const auto reply = co_await run_with_timeout(proxies_.call_instance(proxy_index, request),
                                               options_.stall_timeout);
  committed_version.set_value(reply.has_value() && reply->is_ok() ? (*reply)->version : 0);
}

std::optional<Version> Committer::estimate_expiry(Duration margin) const {
  if (!observation_.time.has_value()) return std::nullopt;
  // The age omits a suspension, so the expiry could even be beyond the outcome retention.
  constexpr Duration kMaxIgnoredSuspension = 100ms;
  if (runtime_.get_suspended_time() - suspended_time_ > kMaxIgnoredSuspension) return std::nullopt;
  const Version max_span = follower_.get_view()->limits.max_commit_expiry;
  const Version span = to_versions(runtime_.get_time() - *observation_.time) +
                       std::min(to_versions(margin), max_span / 2);
  if (span > max_span) return std::nullopt;
  return observation_.version + span;
}

Task<Result<Version>> Committer::fetch_expiry(Duration margin, bool has_arrived_late) {
  const Duration suspended_time = runtime_.get_suspended_time();
  const Future<Result<Version>> read_version = read_versions_.request_read_version();
  const Result<Version>& version = co_await read_version;
  CIRRUS_CO_RETURN_IF_ERROR(version);
  suspended_time_ = suspended_time;
  const Version max_span = follower_.get_view()->limits.max_commit_expiry;
  co_return observation_.version +
      std::min(to_versions(margin), has_arrived_late ? max_span : max_span / 2);
}

Task<Result<CommitReply>> Committer::find_outcome(size_t proxy_index, FindOutcomeRequest request) {
  request.context.tenant = get_outcome_bucket(proxy_index);
  std::optional<Result<CommitReply>> outcome;
  co_await race(store_result(find_outcome_in_storage(request), outcome),
                store_result(find_outcome_in_logs(request), outcome));
  co_return *std::move(outcome);
}

Task<Result<CommitReply>> Committer::find_outcome_in_logs(FindOutcomeRequest request) {
  while (true) {
    // The read version also shows that the cluster still has the history of the commit.
    const Future<Result<Version>> read_version = read_versions_.request_read_version();
    const Result<Version>& version = co_await read_version;
    co_await sleep_for(options_.stall_timeout);
    if (!version.is_ok() || *version < request.expiry_version) continue;
    request.context.version = *version;
    const std::optional<size_t> proxy_index = read_version_proxies_.choose_instance();
    if (!proxy_index.has_value()) continue;
    const Result<FindOutcomeReply> reply =
        co_await read_version_proxies_.call_instance(*proxy_index, request);
    if (!reply.is_ok()) continue;
    if (reply->outcome == FindOutcomeReply::Outcome::committed) co_return reply->commit;
    co_return Error{ErrorCode::commit_expired, {}};
  }
}

Task<Result<CommitReply>> Committer::find_outcome_in_storage(FindOutcomeRequest request) {
  const TenantId bucket_id = request.context.tenant;
  TenantShards& bucket = outcome_buckets_.try_emplace(bucket_id, bucket_id).first->second;
  // Any key locates the bucket. One for each client spreads the lookups over its replicas.
  const Bytes replica_key = '\0' + encode_big_endian(request.id.client);
  const Instant start_time = runtime_.get_time();
  for (uint32_t failure_count = 0;; ++failure_count) {
    const Future<Result<Version>> read_version = read_versions_.request_read_version();
    const Result<Version>& version = co_await read_version;
    if (version.has_error(ErrorCode::history_diverged)) {
      co_return make_error(ErrorCode::commit_unknown_result_fatal,
                           "the commit may have applied, but {}", version.get_error().message);
    }
    Result<FindOutcomeReply> reply = version.is_ok() ? Error{} : version.get_error();
    if (version.is_ok()) {
      request.context = {bucket_id, *version};
      reply = co_await storage_.read_shard(bucket, {replica_key}, request);
    }
    // Another cluster at the coordinators' addresses does not prove that this one has stopped. The
    // lookup thus continues for the commit's lifetime, and its error permits a later application.
    const bool is_refused = !reply.is_ok() && rpc::is_refusal(reply.get_error());
    const bool is_within_lifetime = to_versions(runtime_.get_time() - start_time) <
                                    follower_.get_view()->limits.max_commit_expiry;
    if (is_refused && !(reply.has_error(ErrorCode::wrong_cluster) && is_within_lifetime)) {
      co_return make_error(ErrorCode::commit_outcome_denied, "cannot look up the outcome: {}",
                           reply.get_error().to_string());
    }
    if (reply.is_ok() && reply->outcome == FindOutcomeReply::Outcome::committed) {
      CIRRUS_PROBE("client finds that a commit with a lost reply applied");
      co_return reply->commit;
    }
    // Below its expiry the commit may still be on its way into a later batch.
    const bool is_final = !is_refused && request.context.version >= request.expiry_version;
    if (is_final && reply.is_ok() && reply->outcome == FindOutcomeReply::Outcome::absent) {
      CIRRUS_PROBE("client finds that a commit with a lost reply did not apply");
      co_return Error{ErrorCode::commit_expired, {}};
    }
    if (is_final && (reply.is_ok() || reply.get_error().get_class() == ErrorClass::permanent)) {
      CIRRUS_PROBE("client finds that an outcome is past its retention");
      co_return make_error(
          ErrorCode::commit_unknown_result_fatal,
          "the commit after version {} may have applied, but {}", request.after_version,
          reply.is_ok() ? "its outcome is past the retention"
                        : "its lookup failed with " + reply.get_error().to_string());
    }
    co_await sleep_for(draw_backoff(runtime_.get_random(), failure_count, options_.min_backoff,
                                    options_.max_backoff));
  }
}

}  // namespace cirrus::client
