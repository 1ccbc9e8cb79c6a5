#include "client/attempt.h"

#include "base/backoff.h"

namespace cirrus::client {

Attempt::AdmissionGuard::AdmissionGuard(Attempt& attempt, ReplicaSet* replicas)
    : attempt_(attempt) {
  ++attempt.admission_guard_count_;
  // Attempts with a version of the application never wait, so they could starve all others.
  if (replicas == nullptr || attempt.permit_.has_value() || attempt.is_version_set_) return;
  attempt.permit_.emplace(replicas->get_admission(), attempt.tenant_->id,
                          attempt.requested_version_.has_value());
}

Attempt::AdmissionGuard::~AdmissionGuard() {
  if (--attempt_.admission_guard_count_ == 0 || is_admitted()) attempt_.permit_.reset();
}

Task<> Attempt::AdmissionGuard::wait_until_admitted() const {
  while (!is_admitted()) co_await attempt_.permit_->wait_for_grant();
}

Task<> Attempt::AdmissionGuard::wait_while_team_serves(const ReplicaSet& replicas) const {
  while (!is_admitted() &&
         !std::ranges::all_of(replicas.get_replicas(), &Replica::has_failed_since_reply)) {
    co_await attempt_.permit_->wait_for_grant(attempt_.context_.options.stall_timeout);
  }
}

void Attempt::replace_timeouts(Duration timeout) {
  watch_timeout_ = timeout;
  for (Waiter& operation : running_operations_) {
    operation.timer_hook.unlink();
    if (timeout != kNoTimeout) operation.scheduler->wake_after(operation, timeout);
  }
}

void Attempt::interrupt(Error error) {
  if (interruption_.has_value()) return;
  interruption_ = std::move(error);
  if (claims_ != nullptr) claims_->release_claims(std::nullopt);
  while (!running_operations_.empty()) {
    running_operations_.front().scheduler->wake(running_operations_.front());
  }
  commit_ended_.notify_all();
  progressed_.notify_all();
}

Status Attempt::check_usable() const {
  if (!write_status_.is_ok()) return write_status_;
  if (interruption_.has_value()) return *interruption_;
  if (is_commit_started_) return Error{ErrorCode::used_during_commit, {}};
  return {};
}

void Attempt::add_mutation(const MutationView& mutation) {
  // Every transmission of a commit must carry the same mutations.
  CIRRUS_ASSERT(!is_commit_started_);
  record_write_failure(writes_.add_mutation(mutation, get_known_committed_version()));
}

void Attempt::record_write_failure(const Status& status) {
  if (!status.is_ok() && write_status_.is_ok()) write_status_ = status;
}

void Attempt::record_read_failure(const Error& error) {
  if (read_status_.is_ok()) read_status_ = error;
}

Task<Status> Attempt::prepare_reads() {
  require_read_version();
  Status tenant_status;
  if (tenant_ == nullptr && !requested_version_.has_value()) tenant_ = tenant_entry_->current;
  if (tenant_ == nullptr) tenant_status = co_await bind_tenant();
  if (!read_version_.has_value()) {
    request_read_version();
    const Result<Version>& version = co_await *requested_version_;
    CIRRUS_CO_RETURN_IF_ERROR(version);
    read_version_ = *version;
  }
  if (!tenant_status.is_ok() || is_prepared()) co_return tenant_status;
  co_return make_error(
      ErrorCode::transaction_too_old,
      "read version {} is below {}, before which the name {} may have belonged to another tenant",
      *read_version_, tenant_->min_read_version, escape_bytes(tenant_entry_->name));
}

ReadContext Attempt::get_read_context() const {
  CIRRUS_ASSERT(is_prepared());
  // The delays of a long chain of dependent reads would add up.
  constexpr uint64_t kMaxDelayedReadCount = 4;
  const Duration tolerated_delay =
      served_request_count_ < kMaxDelayedReadCount && !follows_conflict_
          ? context_.read_versions.get_pacer().get_tolerated_delay(context_.runtime.get_time()) / 2
          : Duration();
  return {.tenant = tenant_->id,
          .version = *read_version_,
          .is_known_committed = !is_version_set_,
          .tolerated_delay_microseconds = static_cast<uint32_t>(tolerated_delay / 1us)};
}

Claims& Attempt::get_claims() {
  if (claims_ == nullptr) claims_ = std::make_unique<Claims>(context_.transport);
  return *claims_;
}

void Attempt::request_read_version() {
  if (requested_version_.has_value()) return;
  if (claims_ != nullptr) claims_->notify_read_version_request();
  if (permit_.has_value()) permit_->force_grant();
  version_request_time_ = context_.runtime.get_time();
  requested_version_ =
      tenant_ == nullptr ? context_.read_versions.request_read_version()
                         : context_.read_versions.request_read_version(tenant_->conflicting_commit);
  if (follows_conflict_) context_.read_versions.get_pacer().expedite_request();
}

// The attempt keeps its permit meanwhile, which limits the rate of the tenant's refused reads. The
// pause is shorter than a node's queue, so the node does not become idle.
Suspension Attempt::pause_after_refusal() {
  const Duration max_pause = context_.options.min_overload_backoff;
  return sleep_for(context_.runtime.get_random().draw_duration(max_pause / 2, max_pause));
}

Task<> Attempt::wait_for_quota(uint32_t refusal_count,
                               std::optional<QuotaQueue::QueuedRead>& queued_read) {
  constexpr Duration kMinDelay = 10ms;
  constexpr Duration kMaxDelay = 100ms;
  CIRRUS_PROBE("client waits for its read quota within an attempt");
  const Instant now = context_.runtime.get_time();
  if (!quota_ticket_.has_value()) quota_ticket_ = tenant_->quota_queue.issue_ticket(now);
  // Attempts with a version of the application never wait for a backlog, so they must not cause
  // one.
  if (!queued_read.has_value() && !is_version_set_ && now >= quota_ticket_->queue_time) {
    queued_read.emplace(tenant_->quota_queue, *quota_ticket_);
  }
  if (queued_read.has_value() && !queued_read->is_first() && now < quota_ticket_->expiry_time) {
    co_await queued_read->wait_until_first(quota_ticket_->expiry_time - now);
  } else {
    co_await sleep_for(
        draw_backoff(context_.runtime.get_random(), refusal_count, kMinDelay, kMaxDelay));
  }
}

void Attempt::inherit_quota_state(const Attempt& previous, ErrorCode code) {
  is_retry_ = true;
  has_expired_at_quota_ =
      previous.has_expired_at_quota_ ||
      (code == ErrorCode::transaction_too_old && previous.quota_ticket_.has_value());
}

// The attempt with the most served reads goes first, so that little of the quota is wasted. The
// clients that have finished would then keep the quota, because their next attempts start unranked.
// Every fourth of those therefore yields to all other ranks.
uint32_t Attempt::get_quota_rank() const {
  constexpr uint32_t kYieldInterval = 4;
  if (!has_expired_at_quota_) {
    if (!quota_ticket_.has_value() || context_.runtime.get_time() < quota_ticket_->rank_time) {
      return 0;
    }
    if (quota_ticket_->sequence_number % kYieldInterval == 0) return 1;
  }
  return 2 + served_request_count_;
}

bool Attempt::should_speculate() {
  if (tenant_ == nullptr || read_version_.has_value()) return false;
  if (!context_.options.are_first_reads_speculative || has_expired_at_quota_) return false;
  // The keys of a conflict have just been written, so their reads count as misses. Only an
  // early conflict tells the version at which to read them.
  if (follows_conflict_) {
    tenant_->speculation.record_outcome(false);
    return tenant_->is_conflicting_commit_pending();
  }
  // A read that is too late for the attempt's request joins the next one, if that still saves time.
  const bool is_version_due =
      requested_version_.has_value() &&
      !context_.read_versions.get_pacer().is_unsent(version_request_time_) &&
      (requested_version_->is_ready() || context_.runtime.get_time() - version_request_time_ >
                                             context_.read_versions.get_latency() / 2);
  return !is_version_due && tenant_->speculation.admit_read();
}

std::optional<Validation> Attempt::request_validation(KeyRangeView range, bool is_cached) {
  request_read_version();
  return context_.read_versions.request_validation({tenant_->id, range, is_cached});
}

Task<Status> Attempt::bind_tenant() {
  if (tenant_ != nullptr) co_return Status();
  const TenantLookupResult tenant = co_await context_.locations.find_tenant(tenant_entry_);
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  if (tenant_ != nullptr) co_return Status();
  if (requested_version_.has_value()) {
    co_return make_error(ErrorCode::transaction_too_old,
                         "tenant {} was created after the read version was requested",
                         escape_bytes(tenant_entry_->name));
  }
  tenant_ = *tenant;
  co_return Status();
}

Task<Result<Version>> Attempt::obtain_read_version() {
  if (is_commit_started_ && !is_version_required_ && !read_version_.has_value()) {
    // The commit may be in flight without a read version, and a new one could include it.
    static_cast<void>(co_await wait_for_commit());
    if (commit_reply_.has_value()) co_return commit_reply_->version - 1;
  }
  if (!read_version_.has_value()) {
    require_read_version();
    if (tenant_ == nullptr && !requested_version_.has_value()) tenant_ = tenant_entry_->current;
    if (must_wait_for_quota_backlog()) co_await tenant_->quota_queue.wait_for_backlog();
    // The keys that will be read are unknown, and most tenants have one shard.
    ReplicaSet* replicas =
        tenant_ != nullptr ? StorageReader::find_replicas(*tenant_, {}) : nullptr;
    const AdmissionGuard admission(*this, replicas);
    co_await (replicas != nullptr ? admission.wait_while_team_serves(*replicas)
                                  : admission.wait_until_admitted());
    // A read version exists without the tenant, so only later reads report a missing one.
    const Status status = co_await prepare_reads();
    if (!read_version_.has_value()) co_return status.get_error();
  }
  co_return *read_version_;
}

void Attempt::set_read_version(Version version) {
  if (read_version_.has_value() || is_version_required_) {
    return record_write_failure(Error{ErrorCode::read_version_already_set, {}});
  }
  if (version <= 0) {
    return record_write_failure(
        make_error(ErrorCode::version_invalid, "read version {} is not positive", version));
  }
  read_version_ = version;
  is_version_set_ = true;
}

Task<Error> Attempt::translate_error(Error error) {
  if (error.code != ErrorCode::tenant_not_found || tenant_ == nullptr) co_return error;
  if (tenant_entry_->current == tenant_) tenant_entry_->current = nullptr;
  const TenantLookupResult tenant = co_await context_.locations.find_tenant(tenant_entry_);
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  CIRRUS_PROBE("client finds a tenant name with a new id");
  co_return make_error(ErrorCode::transaction_too_old,
                       "tenant {} was created or replaced during the transaction; retry it",
                       escape_bytes(tenant_entry_->name));
}

Task<Status> Attempt::wait_for_reads() {
  while (running_read_count_ > 0) co_await progressed_.wait();
  co_return Status();
}

bool Attempt::is_commit_local() const {
  return writes_.is_read_only() && running_read_count_ == 0 && !is_commit_started_ &&
         read_status_.is_ok() && write_status_.is_ok() && !interruption_.has_value();
}

void Attempt::finish_commit(Status status) {
  CIRRUS_ASSERT(!commit_status_.has_value());
  CIRRUS_ASSERT(writes_.is_read_only() || status.is_ok() == commit_reply_.has_value());
  is_commit_started_ = true;
  commit_status_ = std::move(status);
  if (claims_ != nullptr) {
    claims_->release_claims(commit_reply_.has_value() ? std::optional(commit_reply_->version)
                                                      : std::nullopt);
  }
  commit_ended_.notify_all();
}

Task<Status> Attempt::commit(size_t size_limit_bytes, Duration conflict_delay,
                             TenantCommit tenant_commit) {
  CIRRUS_ASSERT(check_usable().is_ok());
  is_commit_started_ = true;
  while (running_read_count_ > 0) co_await progressed_.wait();
  Status status = read_status_;
  if (status.is_ok() && tenant_commit) {
    status = co_await run_tenant_commit(tenant_commit, size_limit_bytes);
  }
  if (status.is_ok() && !writes_.is_read_only()) status = co_await send_commit(size_limit_bytes);
  if (conflict_delay > Duration::zero() && status.has_error(ErrorCode::not_committed)) {
    co_await sleep_for(conflict_delay);
  }
  finish_commit(status);
  co_return status;
}

Task<Status> Attempt::run_tenant_commit(const TenantCommit& tenant_commit,
                                        size_t size_limit_bytes) {
  // Tenant changes bypass the commit proxies, so they cannot be atomic with other writes.
  if (!writes_.is_read_only()) {
    co_return make_error(ErrorCode::unsupported_operation,
                         "a transaction that changes tenants cannot also write keys or add write "
                         "conflict ranges");
  }
  writes_.merge_read_ranges();
  std::optional<KeyReads> key_reads;
  if (const KeyRangeList& ranges = writes_.get_request().read_ranges; !ranges.empty()) {
    const Status status = co_await prepare_reads();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    key_reads = {tenant_->id, *read_version_, ranges, writes_.get_request().conflict_count};
  }
  if (is_version_required_ && !read_version_.has_value()) {
    // The read version must precede the commit version. It exists without the tenant.
    const Status status = co_await prepare_reads();
    if (!read_version_.has_value()) co_return status;
  }
  const Result<Version> version = co_await tenant_commit(std::move(key_reads), size_limit_bytes);
  // The conflict may be the deletion of `tenant_`, which a retry without reads would not detect.
  if (version.has_error(ErrorCode::not_committed) && tenant_ != nullptr) {
    context_.locations.forget_tenant(tenant_entry_->name);
  }
  if (version.is_ok() && *version != 0) commit_reply_ = CommitReply{*version};
  co_return version.to_status();
}

Task<Status> Attempt::send_commit(size_t size_limit_bytes) {
  CIRRUS_CO_RETURN_IF_ERROR(writes_.fit_size_limit(size_limit_bytes));
  const RequestPacer::ActiveTransaction committing(context_.read_versions.get_pacer(),
                                                   context_.runtime.get_time());
  writes_.merge_tenant_map_reads();
  CommitRequest& request = writes_.get_request();
  if (!is_prepared()) {
    const bool needs_version = is_version_required_ || !request.read_ranges.empty();
    const Status status = co_await (needs_version ? prepare_reads() : bind_tenant());
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  // Without its read version, the resolver could not check a read.
  CIRRUS_ASSERT(request.read_ranges.empty() || read_version_.has_value());
  request.tenant = tenant_->id;
  request.read_version = read_version_.value_or(0);
  const Result<CommitReply> reply = co_await context_.committer.commit(request, *tenant_);
  if (!reply.is_ok()) co_return co_await translate_error(reply.get_error());
  // A commit after its expiry could apply twice, because the client sends it again by then.
  CIRRUS_ASSERT(reply->version <= request.expiry_version, "version {}, expiry_version {}",
                reply->version, request.expiry_version);
  CIRRUS_ASSERT(request.read_ranges.empty() || reply->version > request.read_version,
                "version {}, read_version {}", reply->version, request.read_version);
  commit_reply_ = *reply;
  co_return Status();
}

Task<Status> Attempt::wait_for_commit() {
  while (!commit_status_.has_value() && !interruption_.has_value()) co_await commit_ended_.wait();
  co_return commit_status_.has_value() ? *commit_status_ : Status(*interruption_);
}

}  // namespace cirrus::client
