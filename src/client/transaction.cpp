#include "client/transaction.h"

#include "base/backoff.h"
#include "base/checksum.h"
#include "client/reads/claimed_reads.h"
#include "client/reads/feed_reads.h"
#include "client/reads/mapped_reads.h"
#include "client/reads/reads.h"
#include "client/reads/time_to_live_read.h"
#include "client/watch_state.h"
#include "client/writes/conflict_report.h"
#include "protocol/feed_rows.h"

namespace cirrus {
namespace {

using client::Attempt;

Status check_range_bounds(BytesView begin, BytesView end, BytesView legal_end) {
  return client::check_user_bound(std::max(begin, end), legal_end);
}

Status check_ordered_range(BytesView begin, BytesView end, const Attempt& attempt) {
  if (begin > end) {
    return make_error(ErrorCode::inverted_range, "begin key {} is greater than end key {}",
                      escape_bytes(begin), escape_bytes(end));
  }
  if (begin == kMetadataVersionKey && KeyRangeView{begin, end}.is_single_key()) return {};
  return check_range_bounds(begin, end, attempt.get_readable_end());
}

KeyRange truncate_range(KeyRange range) {
  range.begin.resize(client::truncate_bound(range.begin).size());
  range.end.resize(client::truncate_bound(range.end).size());
  return range;
}

Task<Status> run_to_completion(Task<> task) {
  co_await task;
  co_return Status();
}

Task<Result<std::vector<TenantInfo>>> read_tenant_map(Database& database, Attempt& attempt,
                                                      KeyRange names, Isolation isolation) {
  const Result<Version> version = co_await attempt.obtain_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);
  if (isolation == Isolation::serializable && !names.is_empty()) {
    CommitRequest& request = attempt.get_writes().get_request();
    request.tenant_map_read_version = *version;
    request.tenant_map_read_names.push_back({names.begin, names.end});
  }
  co_return co_await database.list_tenants(std::move(names), 0, *version);
}

Task<Status> sleep_before_retry(Duration delay) {
  if (delay > Duration::zero()) co_await sleep_for(delay);
  co_return Status();
}

// Watches and get_versionstamp() wait for the outcome of a commit, which a destroyed Task never
// has.
auto cancel_on_destruction(Attempt& attempt) {
  return absl::Cleanup([&attempt] { attempt.interrupt({ErrorCode::transaction_cancelled, {}}); });
}

}  // namespace

Transaction::Transaction(Database& database)
    : Transaction(database, database.get_default_tenant()) {}

Transaction::Transaction(Database& database, Tenant tenant)
    : database_(database),
      context_(*database.context_),
      tenant_(std::move(tenant)),
      options_(context_.options.transaction),
      start_time_(context_.runtime.get_current_time()) {
  start_first_attempt();
}

Transaction::~Transaction() { discard_attempt(); }

boost::intrusive_ptr<Attempt> Transaction::make_attempt() const {
  const bool follows_conflict =
      identity_.conflict_count > 0 ||
      (successor_handle_ != nullptr &&
       context_.retry_identities.has_discarded_predecessor(identity_.transaction_id));
  return new Attempt(context_, tenant_.entry_, follows_conflict);
}

void Transaction::start_first_attempt() {
  client::RetryIdentities& identities = context_.retry_identities;
  identity_ = identities.create_identity();
  if (identities.is_successor_awaited()) {
    successor_handle_ =
        identities.add_successor(identity_.transaction_id, compute_checksum(tenant_.get_name()),
                                 [this] { return compute_hashes().read_hash; });
  }
  attempt_ = make_attempt();
}

client::AttemptHashes Transaction::compute_hashes() const {
  const uint64_t tenant_hash = compute_checksum(tenant_.get_name());
  const KeyRangeList& reads = attempt_->get_writes().get_request().read_ranges;
  return {tenant_hash, reads.empty() ? 0 : compute_checksum(reads.begin()->begin, tenant_hash)};
}

void Transaction::discard_attempt() {
  successor_handle_.reset();
  if (attempt_->has_conflicted()) context_.retry_identities.record_discarded_conflict(identity_);
  cancel();
}

void Transaction::release_reservation() {
  if (identity_.conflict_count < kMinReservingConflictCount || attempt_->is_commit_started())
    return;
  if (const auto& tenant = tenant_.entry_->current) {
    context_.committer.release_reservation(tenant->id, identity_);
  }
}

Status Transaction::check_usable() {
  if (attempt_->is_commit_running() && options_.is_commit_protected) {
    attempt_->interrupt({ErrorCode::used_during_commit, {}});
  }
  return attempt_->check_usable();
}

Status Transaction::check_committable() {
  const Status status = check_usable();
  if (!status.is_ok() && !attempt_->is_commit_started()) attempt_->interrupt(status.get_error());
  return status;
}

Duration Transaction::get_remaining_time() const {
  if (options_.timeout == kNoTimeout) return kNoTimeout;
  return options_.timeout - (context_.runtime.get_current_time() - start_time_);
}

std::shared_ptr<const client::WriteIndex> Transaction::get_visible_writes(Isolation isolation) {
  return options_.are_writes_visible(isolation) ? attempt_->get_write_index() : nullptr;
}

template <typename Value, typename Start>
Task<Result<Value>> Transaction::run_read(Status argument_status, Start start_read) {
  const Attempt::ReadGuard attempt(attempt_);
  CIRRUS_CO_RETURN_IF_ERROR(check_usable());
  CIRRUS_CO_RETURN_IF_ERROR(argument_status);
  Result<Value> result =
      co_await attempt->run_interruptibly(start_read(*attempt), get_remaining_time());
  if (!result.is_ok()) attempt->record_read_failure(result.get_error());
  co_return result;
}

void Transaction::set_timeout(Duration timeout, Instant start_time) {
  if (get_remaining_time() <= Duration::zero())
    attempt_->interrupt({ErrorCode::transaction_timed_out, {}});
  options_.timeout = timeout;
  start_time_ = start_time;
  attempt_->replace_timeouts(get_remaining_time());
}

Task<Status> Transaction::run_interruptibly(Task<> task) {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  CIRRUS_CO_RETURN_IF_ERROR(check_usable());
  co_return co_await attempt->run_interruptibly(run_to_completion(std::move(task)),
                                                get_remaining_time());
}

Task<Result<Version>> Transaction::get_read_version() {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  CIRRUS_CO_RETURN_IF_ERROR(attempt->check_no_write_failed());
  std::optional<Attempt::ReadGuard> guard;
  if (!attempt->is_commit_started()) guard.emplace(attempt);
  co_return co_await attempt->run_interruptibly(attempt->obtain_read_version(),
                                                get_remaining_time());
}

void Transaction::set_read_version(Version version) { attempt_->set_read_version(version); }

void Transaction::enable_system_key_reads() { attempt_->enable_system_key_reads(); }

void Transaction::enable_system_key_writes() { attempt_->get_writes().enable_system_key_writes(); }

Task<Result<std::optional<Bytes>>> Transaction::get(Bytes key, Isolation isolation) {
  Status key_status = client::check_readable_key(key);
  return run_read<std::optional<Bytes>>(
      std::move(key_status), [this, key = std::move(key), isolation](Attempt& attempt) mutable {
        Result<client::KeyWrite> write =
            find_visible_write(key, isolation, options_.can_read_versionstamp_placeholders);
        return client::read_value(attempt, std::move(key), std::move(write), isolation);
      });
}

Result<client::KeyWrite> Transaction::find_visible_write(BytesView key, Isolation isolation,
                                                         bool accepts_placeholder) {
  // No stored key is this long.
  if (key.size() > kMaxKeyBytes) return client::KeyWrite{.is_independent = true};
  const client::WriteSnapshot writes = get_visible_writes(isolation);
  if (writes == nullptr) return client::KeyWrite{};
  return writes->find_write(key, accepts_placeholder);
}

Task<Result<Bytes>> Transaction::get_key(KeySelector selector, Isolation isolation) {
  Status key_status = client::check_user_bound(selector.key, attempt_->get_readable_end());
  return run_read<Bytes>(std::move(key_status), [this, selector = std::move(selector),
                                                 isolation](Attempt& attempt) mutable {
    return client::read_selected_key(attempt, std::move(selector), isolation,
                                     get_visible_writes(isolation));
  });
}

Task<Result<RangeResult>> Transaction::get_range(KeyRange range, RangeOptions options) {
  if (attempt_->is_skipping_claimed()) {
    return get_range(KeySelector{std::move(range.begin)}, KeySelector{std::move(range.end)},
                     options);
  }
  Status range_status = check_range_bounds(range.begin, range.end, attempt_->get_readable_end());
  return run_read<RangeResult>(
      std::move(range_status), [this, range = std::move(range), options](Attempt& attempt) mutable {
        return client::read_range(attempt, truncate_range(std::move(range)), options,
                                  get_visible_writes(options.isolation));
      });
}

Task<Result<RangeResult>> Transaction::get_range(KeySelector begin, KeySelector end,
                                                 RangeOptions options) {
  Status range_status = check_range_bounds(begin.key, end.key, attempt_->get_readable_end());
  return run_read<RangeResult>(
      std::move(range_status),
      [this, begin = std::move(begin), end = std::move(end), options](Attempt& attempt) mutable {
        const auto read = client::is_claiming_read(attempt, options) ? client::read_unclaimed_range
                                                                     : client::read_selected_range;
        return read(attempt, std::move(begin), std::move(end), options,
                    get_visible_writes(options.isolation));
      });
}

Task<Result<MappedRangeResult>> Transaction::get_mapped_range(KeySelector begin, KeySelector end,
                                                              Bytes mapper, RangeOptions options) {
  Status range_status = check_range_bounds(begin.key, end.key, attempt_->get_readable_end());
  return run_read<MappedRangeResult>(
      std::move(range_status), [this, begin = std::move(begin), end = std::move(end),
                                mapper = std::move(mapper), options](Attempt& attempt) mutable {
        return client::read_mapped_range(attempt, std::move(begin), std::move(end),
                                         std::move(mapper), options,
                                         get_visible_writes(options.isolation));
      });
}

void Transaction::set_skip_claimed(bool is_enabled) { attempt_->set_skip_claimed(is_enabled); }

void Transaction::set_claim_wait(Duration wait) {
  if (wait >= 0s && wait <= kMaxClaimWait) return attempt_->get_claims().set_empty_wait(wait);
  fail_attempt(make_error(ErrorCode::invalid_option_value,
                          "claim wait {} ms is not from 0 to {} ms", wait / 1ms,
                          kMaxClaimWait / 1ms));
}

Task<Result<ChangePage>> Transaction::read_changes(std::string feed, KeyRange positions,
                                                   RangeOptions options) {
  return run_read<ChangePage>(Status(), [feed = std::move(feed), positions = std::move(positions),
                                         options](Attempt& attempt) mutable {
    return client::read_changes(attempt, std::move(feed), std::move(positions), options);
  });
}

Task<Result<Bytes>> Transaction::get_feed_head(std::string feed, Isolation isolation) {
  return run_read<Bytes>(Status(), [feed = std::move(feed), isolation](Attempt& attempt) mutable {
    return client::read_feed_head(attempt, std::move(feed), isolation);
  });
}

// Unlike a read, an estimate neither delays the commit nor makes it fail.
Task<Result<EstimateSizeReply>> Transaction::estimate_size(KeyRange range, uint64_t chunk_bytes) {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  CIRRUS_CO_RETURN_IF_ERROR(check_usable());
  CIRRUS_CO_RETURN_IF_ERROR(check_ordered_range(range.begin, range.end, *attempt));
  CIRRUS_CO_RETURN_IF_ERROR(context_.read_versions.check_known_loss());
  co_return co_await attempt->run_interruptibly(
      client::estimate_size(*attempt, truncate_range(std::move(range)), chunk_bytes),
      get_remaining_time());
}

Task<Result<uint64_t>> Transaction::estimate_range_size(KeyRange range) {
  const Result<EstimateSizeReply> estimate = co_await estimate_size(std::move(range), 0);
  CIRRUS_CO_RETURN_IF_ERROR(estimate);
  co_return estimate->byte_count;
}

Task<Result<std::vector<Bytes>>> Transaction::get_range_split_points(KeyRange range,
                                                                     uint64_t chunk_bytes) {
  Result<EstimateSizeReply> estimate =
      co_await estimate_size(range, std::max<uint64_t>(chunk_bytes, 1));
  CIRRUS_CO_RETURN_IF_ERROR(estimate);
  std::vector<Bytes> keys = std::move(estimate->split_keys);
  keys.insert(keys.begin(), std::move(range.begin));
  keys.push_back(std::move(range.end));
  co_return keys;
}

Task<Result<std::vector<Bytes>>> Transaction::get_shard_boundaries() {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  CIRRUS_CO_RETURN_IF_ERROR(check_usable());
  CIRRUS_CO_RETURN_IF_ERROR(context_.read_versions.check_known_loss());
  co_return co_await attempt->run_interruptibly(client::find_shard_boundaries(*attempt),
                                                get_remaining_time());
}

Task<Result<std::vector<Address>>> Transaction::get_addresses(Bytes key) {
  Status key_status = client::check_readable_key(key);
  key.resize(std::min(key.size(), kMaxKeyBytes));
  return run_read<std::vector<Address>>(
      std::move(key_status),
      [key = std::move(key)](Attempt& attempt) { return client::find_addresses(attempt, key); });
}

Task<Result<std::vector<TenantInfo>>> Transaction::list_tenants(KeyRange names,
                                                                Isolation isolation) {
  return run_read<std::vector<TenantInfo>>(
      Status(), [this, names = std::move(names), isolation](Attempt& attempt) mutable {
        return read_tenant_map(database_, attempt, std::move(names), isolation);
      });
}

void Transaction::add_mutation(const MutationView& mutation) {
  if (check_usable().is_ok()) attempt_->add_mutation(mutation);
}

void Transaction::set_expiry(const Expiry& expiry) {
  if (!check_usable().is_ok()) return;
  attempt_->record_write_failure(check_expiry(expiry));
  attempt_->get_writes().set_expiry(expiry);
}

Task<Result<std::optional<Duration>>> Transaction::get_time_to_live(Bytes key,
                                                                    Isolation isolation) {
  Status key_status = client::check_readable_key(key);
  return run_read<std::optional<Duration>>(
      std::move(key_status), [this, key = std::move(key), isolation](Attempt& attempt) mutable {
        Result<client::KeyWrite> write = find_visible_write(key, isolation, true);
        return client::read_time_to_live(attempt, std::move(key), std::move(write), isolation);
      });
}

void Transaction::set(BytesView key, BytesView value) {
  add_mutation({MutationType::set, key, value});
}

void Transaction::clear(BytesView key) { add_mutation({MutationType::clear, key, {}}); }

void Transaction::clear_range(BytesView begin, BytesView end) {
  if (!check_usable().is_ok()) return;
  if (begin > end)
    return attempt_->record_write_failure(check_ordered_range(begin, end, *attempt_));
  add_mutation({MutationType::clear_range, begin, end});
}

void Transaction::apply_atomic(MutationType type, BytesView key, BytesView operand) {
  if (is_atomic_operation(type) || type == MutationType::set_versionstamped_key ||
      type == MutationType::set_versionstamped_value) {
    return add_mutation({type, key, operand});
  }
  if (!check_usable().is_ok()) return;
  attempt_->record_write_failure(make_error(ErrorCode::invalid_mutation_type,
                                            "mutation type {} is not an atomic operation",
                                            static_cast<int>(type)));
}

void Transaction::skip_next_write_conflict() { attempt_->get_writes().skip_next_write_conflict(); }

Status Transaction::add_read_conflict_range(BytesView begin, BytesView end) {
  CIRRUS_RETURN_IF_ERROR(check_usable());
  CIRRUS_RETURN_IF_ERROR(check_ordered_range(begin, end, *attempt_));
  attempt_->get_writes().add_read_conflict(client::truncate_bound(begin),
                                           client::truncate_bound(end),
                                           get_visible_writes(Isolation::serializable).get());
  return {};
}

Status Transaction::add_write_conflict_range(BytesView begin, BytesView end) {
  CIRRUS_RETURN_IF_ERROR(check_usable());
  CIRRUS_RETURN_IF_ERROR(check_ordered_range(begin, end, *attempt_));
  attempt_->get_writes().add_write_conflict(client::truncate_bound(begin),
                                            client::truncate_bound(end));
  return {};
}

void Transaction::fail_attempt(Error error) { attempt_->record_write_failure(std::move(error)); }

Watch Transaction::watch(Bytes key) {
  Result<client::KeyWrite> write = prepare_watch(key);
  if (!write.is_ok())
    return Watch(std::make_shared<client::WatchState>(context_, write.get_error()));
  if (!write->is_independent) attempt_->get_writes().add_read_conflict(key);
  return start_watch(std::move(key), *std::move(write), Status());
}

Watch Transaction::watch_feed_head(std::string feed) {
  Status status = check_watchable();
  if (status.is_ok() && !check_feed_name(feed).is_ok()) status = make_feed_not_found_error(feed);
  if (!status.is_ok())
    return Watch(std::make_shared<client::WatchState>(context_, status.get_error()));
  return start_watch(FeedKeys(feed).get_head_key(), {}, make_feed_not_found_error(feed));
}

Watch Transaction::start_watch(Bytes key, client::KeyWrite write, Status absence_status) {
  // The watch reads its key in a task, which starts after the calls that follow this one.
  attempt_->require_read_version();
  attempt_->set_watch_timeout(get_remaining_time());
  return Watch(std::make_shared<client::WatchState>(attempt_, std::move(key), std::move(write),
                                                    std::move(absence_status)));
}

Status Transaction::check_watchable() {
  CIRRUS_RETURN_IF_ERROR(check_usable());
  if (!options_.is_read_your_writes) return Error{ErrorCode::watches_disabled, {}};
  if (context_.watch_count < context_.options.max_watch_count) return {};
  return make_error(ErrorCode::too_many_watches, "{} watches are open, which is max_watch_count",
                    context_.watch_count);
}

Result<client::KeyWrite> Transaction::prepare_watch(BytesView key) {
  CIRRUS_RETURN_IF_ERROR(check_watchable());
  CIRRUS_RETURN_IF_ERROR(client::check_readable_key(key));
  CIRRUS_RETURN_IF_ERROR(check_key(key));
  return find_visible_write(key, Isolation::serializable);
}

KeyRangeList Transaction::get_read_conflict_ranges() const {
  return attempt_->get_writes().get_request().read_ranges;
}

Task<Status> Transaction::wait_for_reads() {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  co_return co_await attempt->run_interruptibly(attempt->wait_for_reads(), get_remaining_time());
}

KeyRangeList Transaction::get_write_conflict_ranges() const {
  return attempt_->get_writes().list_write_conflicts(attempt_->get_read_version().value_or(0));
}

Task<Result<KeyRangeList>> Transaction::find_conflicting_ranges() {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  if (!attempt->has_conflicted()) co_return KeyRangeList();
  co_return co_await attempt->run_interruptibly(client::find_conflicting_ranges(*attempt),
                                                get_remaining_time());
}

size_t Transaction::get_approximate_size() const { return attempt_->get_writes().get_byte_size(); }

std::optional<Instant> Transaction::find_local_commit_deadline() const {
  if (!attempt_->is_commit_local()) return std::nullopt;
  return options_.timeout == kNoTimeout ? Instant::max() : start_time_ + options_.timeout;
}

bool Transaction::try_commit_locally() {
  if (!attempt_->is_commit_local() || get_remaining_time() <= Duration::zero()) return false;
  successor_handle_.reset();
  release_reservation();
  attempt_->finish_commit({});
  return true;
}

Task<Status> Transaction::commit(TenantCommit tenant_commit) {
  if (!tenant_commit && try_commit_locally()) co_return Status();
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  CIRRUS_CO_RETURN_IF_ERROR(check_committable());
  if (!tenant_commit && attempt->get_writes().is_read_only()) release_reservation();
  auto cancellation = cancel_on_destruction(*attempt);
  CommitRequest& request = attempt->get_writes().get_request();
  client::DatabaseContext& context = context_;  // This Transaction may be destroyed meanwhile.
  const client::AttemptHashes hashes = compute_hashes();
  const bool is_first_attempt = retry_count_ == 0;
  if (is_first_attempt && (tenant_commit || !attempt->get_writes().is_read_only())) {
    identity_ =
        context.retry_identities.take_conflict(identity_.transaction_id, hashes, start_time_)
            .value_or(identity_);
  }
  successor_handle_.reset();
  const Duration duration = attempt->get_read_version_age();
  const bool has_awaited_write =
      is_first_attempt && identity_.is_prolonged_by_reservation(duration);
  identity_.last_duration = duration;
  client::RetryIdentity identity = identity_;
  request.transaction_id = identity.transaction_id;
  request.conflict_count = identity.conflict_count;
  request.is_first_in_batch = options_.is_first_in_batch;
  const Status status = co_await attempt->run_interruptibly(
      attempt->commit(options_.size_limit_bytes, draw_conflict_delay() - duration,
                      std::move(tenant_commit)),
      get_remaining_time());
  std::move(cancellation).Cancel();
  if (status.has_error(ErrorCode::not_committed)) {
    if (!has_awaited_write) {
      context.retry_identities.record_conflict(identity, hashes,
                                               context.runtime.get_current_time());
    } else if (attempt->get_tenant() != nullptr) {
      ++identity.conflict_count;
      context.committer.release_reservation(attempt->get_tenant()->id, identity);
    }
  }
  co_return attempt->is_committed() ? Status() : status;
}

std::optional<CommitPosition> Transaction::get_commit_position() const {
  const std::optional<CommitReply>& reply = attempt_->get_commit_reply();
  if (!reply.has_value()) return std::nullopt;
  return CommitPosition{reply->version, reply->batch_index};
}

Task<Result<Bytes>> Transaction::get_versionstamp() {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  static_cast<void>(
      co_await attempt->run_interruptibly(attempt->wait_for_commit(), get_remaining_time()));
  // The transaction may be reset between its commit and this point, so the commit decides.
  const Status status = co_await attempt->wait_for_commit();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<CommitReply>& reply = attempt->get_commit_reply();
  if (!reply.has_value()) co_return Error{ErrorCode::no_commit_version, {}};
  co_return make_versionstamp(reply->version, reply->batch_index);
}

std::optional<Version> Transaction::find_read_version() const {
  return attempt_->get_read_version();
}

std::optional<TenantId> Transaction::find_tenant_id() const {
  if (attempt_->get_tenant() == nullptr) return std::nullopt;
  return attempt_->get_tenant()->id;
}

Task<Status> Transaction::on_error(Error error) {
  const boost::intrusive_ptr<Attempt> attempt = attempt_;
  // No operation fails with commit_unknown_result, but applications pass it to request a retry.
  const bool is_retried =
      (error.get_class() == ErrorClass::retryable ||
       error.code == ErrorCode::commit_unknown_result) &&
      (!options_.retry_limit.has_value() || retry_count_ < *options_.retry_limit);
  context_.retry_identities.remove_conflict(identity_.transaction_id);
  const Duration delay = is_retried ? draw_retry_delay(error.code) : Duration::zero();
  const Status status =
      co_await attempt->run_interruptibly(sleep_before_retry(delay), get_remaining_time());
  // After an interruption, this Transaction may no longer exist.
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (!is_retried) {
    cancel();
    co_return error;
  }
  // The next attempt keeps any reservation.
  attempt_->interrupt({ErrorCode::transaction_cancelled, {}});
  ++retry_count_;
  if (error.code == ErrorCode::not_committed) ++identity_.conflict_count;
  attempt_ = make_attempt();
  attempt_->inherit_quota_state(*attempt, error.code);
  co_return Status();
}

// The commit proxy holds a conflict's reply until a retry is likely to succeed, unless it holds too
// many. This backoff then paces the client. It is short, because the transaction's reservation may
// block others meanwhile. It is part of commit(), because an application may retry without
// on_error(). The attempt's own duration counts towards it, so that a slow one has all of its
// reservation.
Duration Transaction::draw_conflict_delay() {
  constexpr uint32_t kImmediateRetryCount = 8;
  if (identity_.conflict_count < kImmediateRetryCount) return Duration::zero();
  return draw_backoff(context_.runtime.get_random(),
                      identity_.conflict_count - kImmediateRetryCount, context_.options.min_backoff,
                      std::min(options_.max_retry_delay, context_.options.max_backoff));
}

Duration Transaction::draw_retry_delay(ErrorCode code) {
  if (attempt_->has_conflicted()) return Duration::zero();
  Random& random = context_.runtime.get_random();
  if (code == ErrorCode::server_overloaded) {
    return draw_backoff(random, retry_count_, context_.options.min_overload_backoff,
                        options_.max_retry_delay);
  }
  constexpr Duration kMaxVersionErrorDelay = 10ms;
  const bool is_version_error =
      code == ErrorCode::transaction_too_old || code == ErrorCode::future_version;
  const Duration max_delay =
      std::min(options_.max_retry_delay, is_version_error ? kMaxVersionErrorDelay : kNoTimeout);
  return draw_backoff(random, retry_count_, context_.options.min_backoff, max_delay);
}

void Transaction::cancel() {
  release_reservation();
  attempt_->interrupt({ErrorCode::transaction_cancelled, {}});
}

void Transaction::reset() {
  discard_attempt();
  options_ = context_.options.transaction;
  start_time_ = context_.runtime.get_current_time();
  retry_count_ = 0;
  start_first_attempt();
}

}  // namespace cirrus
