#pragma once

#include <absl/cleanup/cleanup.h>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "client/database.h"
#include "client/database_context.h"
#include "client/read_options.h"
#include "client/reads/claims.h"
#include "client/writes/write_buffer.h"
#include "runtime/block_cache.h"

namespace cirrus::client {

// The state of one try of a transaction. Running operations share it, so it outlives a reset.
class Attempt : public boost::intrusive_ref_counter<Attempt, boost::thread_unsafe_counter>,
                public CacheAllocated {
 public:
  // Keeps the commit waiting while a read can still add a conflict range.
  class ReadGuard {
   public:
    explicit ReadGuard(boost::intrusive_ptr<Attempt> attempt) : attempt_(std::move(attempt)) {
      if (++attempt_->running_read_count_ > 1) return;
      DatabaseContext& context = attempt_->context_;
      attempt_->reading_.emplace(context.read_versions.get_pacer(), context.runtime.get_time());
    }
    ReadGuard(ReadGuard&&) = default;
    ~ReadGuard() {
      if (attempt_ != nullptr && --attempt_->running_read_count_ == 0) {
        attempt_->reading_.reset();
        attempt_->progressed_.notify_all();
      }
    }
    Attempt* operator->() const { return attempt_.get(); }
    Attempt& operator*() const { return *attempt_; }

   private:
    boost::intrusive_ptr<Attempt> attempt_;
  };

  // Counts the attempt against the ReadAdmission of `replicas`, unless that is null. Concurrent
  // guards share one permit, until the first of their reads ends. An attempt that has requested its
  // read version does not wait for the permit.
  class AdmissionGuard {
   public:
    AdmissionGuard(Attempt& attempt, ReplicaSet* replicas);
    AdmissionGuard(const AdmissionGuard&) = delete;
    AdmissionGuard& operator=(const AdmissionGuard&) = delete;
    ~AdmissionGuard();

    bool is_admitted() const {
      return !attempt_.permit_.has_value() || attempt_.permit_->is_granted();
    }
    Task<> wait_until_admitted() const;
    // Also returns once no replica answers, because reads of such a team keep their permits.
    Task<> wait_while_team_serves(const ReplicaSet& replicas) const;

   private:
    Attempt& attempt_;
  };

  // Awaits a Task, but yields the interruption instead if that or the timeout comes first.
  template <typename Outcome>
  struct [[nodiscard]] Interruptible {
    Attempt& attempt;
    Task<Outcome> task;
    Suspension suspension;

    bool await_ready() const noexcept { return attempt.interruption_.has_value(); }

    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> parent) noexcept {
      suspension.await_suspend(parent);
      return task.await_suspend(parent);
    }

    Outcome await_resume() {
      if (!suspension.await_resume()) attempt.interrupt({ErrorCode::transaction_timed_out, {}});
      if (attempt.interruption_.has_value()) return *attempt.interruption_;
      return task.await_resume();
    }
  };

  Attempt(DatabaseContext& context, boost::local_shared_ptr<TenantEntry> tenant_entry,
          bool follows_conflict)
      : context_(context),
        tenant_entry_(std::move(tenant_entry)),
        follows_conflict_(follows_conflict),
        writes_(&context.spare_mutations) {}

  DatabaseContext& get_context() { return context_; }
  WriteBuffer& get_writes() { return writes_; }
  std::shared_ptr<const WriteIndex> get_write_index() {
    return writes_.get_index(get_known_committed_version());
  }

  template <typename Outcome>
  Interruptible<Outcome> run_interruptibly(Task<Outcome> task, Duration timeout) {
    if (timeout <= Duration::zero()) interrupt({ErrorCode::transaction_timed_out, {}});
    return {*this, std::move(task), Suspension(&running_operations_, timeout)};
  }

  // Replaces the timeout of every running operation, and of the watches that have not started.
  void replace_timeouts(Duration timeout);

  // A watch's task starts later in the turn that creates it, and reads its timeout then.
  void set_watch_timeout(Duration timeout) { watch_timeout_ = timeout; }
  Duration get_watch_timeout() const { return watch_timeout_; }

  // Fails the running and all later operations. The first error stays.
  void interrupt(Error error);

  // Fails if the attempt accepts no more reads or writes.
  Status check_usable() const;
  Status check_no_write_failed() const { return write_status_; }

  // Requires: check_usable() has succeeded.
  void add_mutation(const MutationView& mutation);
  void record_write_failure(const Status& status);

  // A failed read also fails the commit.
  void record_read_failure(const Error& error);

  // Binds the tenant, and then the read version. In that order, the version is never older than
  // the tenant, so it cannot show the name's earlier incarnation as empty. A version that the
  // application has set fails with transaction_too_old if it could.
  Task<Status> prepare_reads();
  bool is_prepared() const {
    return tenant_ != nullptr && read_version_.has_value() &&
           (!is_version_set_ || *read_version_ >= tenant_->min_read_version);
  }
  Task<Status> bind_tenant();
  Task<Result<Version>> obtain_read_version();
  void set_read_version(Version version);

  // An operation that needs the read version calls this before it first suspends. Afterwards
  // set_read_version() fails, and the commit waits for the version.
  void require_read_version() { is_version_required_ = true; }

  // The exclusive end of the keys that range reads and selectors see.
  BytesView get_readable_end() const {
    return can_read_system_keys_ ? kRelativeKeyEnd : kUserKeyEnd;
  }
  void enable_system_key_reads() { can_read_system_keys_ = true; }

  // Makes later snapshot range reads skip claimed rows, or ends that. The claims stay until the
  // attempt ends.
  void set_skip_claimed(bool is_enabled) {
    is_skipping_claimed_ = is_enabled;
    if (!is_enabled && claims_ != nullptr) claims_->reset_queue_range();
  }
  bool is_skipping_claimed() const { return is_skipping_claimed_; }
  Claims& get_claims();

  // An attempt waits only while it has no read version that would age meanwhile.
  bool must_wait_for_quota_backlog() const {
    return tenant_ != nullptr && tenant_->quota_queue.has_backlog() &&
           !requested_version_.has_value() && !is_version_set_;
  }

  // A transaction's first point read need not wait for that backlog, because it may be its only
  // read. Returns whether it goes ahead; the attempt then cannot join the backlog.
  bool try_pass_quota_backlog() {
    if (is_retry_ || !tenant_->quota_queue.is_backlog_passable()) return false;
    has_passed_quota_backlog_ = true;
    return true;
  }

  // Keeps what `previous`, which has failed with `code`, has learned about the read quota.
  void inherit_quota_state(const Attempt& previous, ErrorCode code);

  // Whether a read that starts now should run without waiting for the read version.
  bool should_speculate();
  // Requests the read version, and the last write of `range` unless that exceeds a limit.
  // Requires: should_speculate().
  std::optional<Validation> request_validation(KeyRangeView range, bool is_cached);

  bool has_requested_read_version() const {
    return requested_version_.has_value() || is_version_set_;
  }
  // The time since the request of the read version, or 0 without one.
  Duration get_read_version_age() const {
    return requested_version_.has_value() ? context_.runtime.get_time() - version_request_time_
                                          : Duration();
  }
  const std::optional<Version>& get_read_version() const { return read_version_; }
  const boost::local_shared_ptr<TenantShards>& get_tenant() const { return tenant_; }

  // Requires: is_prepared().
  ReadContext get_read_context() const;

  // Reads like StorageReader::read_shard(). Requires: the tenant is bound.
  template <typename Request>
  Task<Result<typename Request::Reply>> read_shard(ShardTarget target, Request& request);

  void count_served_request() { ++served_request_count_; }

  // Returns a server's error as the application sees it: tenant_not_found becomes retryable if
  // the name belongs to a tenant now.
  Task<Error> translate_error(Error error);

  // Returns once no read can still add a conflict range.
  Task<Status> wait_for_reads();

  // Whether the commit would succeed without a request or a wait.
  bool is_commit_local() const;

  // Requires: check_usable() has succeeded.
  // Reports a conflict only after `conflict_delay`. `tenant_commit`, if set, replaces the request
  // to the commit proxy.
  Task<Status> commit(size_t size_limit_bytes, Duration conflict_delay, TenantCommit tenant_commit);
  // Publishes the commit's outcome to the watches and get_versionstamp(). Requires: it has none
  // yet.
  void finish_commit(Status status);
  Task<Status> wait_for_commit();
  bool is_commit_started() const { return is_commit_started_; }
  bool is_commit_running() const { return is_commit_started_ && !commit_status_.has_value(); }
  bool is_committed() const { return commit_status_.has_value() && commit_status_->is_ok(); }
  bool has_conflicted() const {
    return commit_status_.has_value() && commit_status_->has_error(ErrorCode::not_committed);
  }
  const std::optional<CommitReply>& get_commit_reply() const { return commit_reply_; }

 private:
  Version get_known_committed_version() const {
    return is_version_set_ ? 0 : read_version_.value_or(0);
  }
  uint32_t get_quota_rank() const;
  void request_read_version();
  Suspension pause_after_refusal();
  Task<> wait_for_quota(uint32_t refusal_count, std::optional<QuotaQueue::QueuedRead>& queued_read);
  Task<Status> send_commit(size_t size_limit_bytes);
  Task<Status> run_tenant_commit(const TenantCommit& tenant_commit, size_t size_limit_bytes);

  DatabaseContext& context_;
  boost::local_shared_ptr<TenantEntry> tenant_entry_;
  boost::local_shared_ptr<TenantShards> tenant_;
  std::optional<Future<Result<Version>>> requested_version_;
  Instant version_request_time_;
  std::optional<Version> read_version_;
  bool follows_conflict_;
  bool is_version_set_ = false;
  bool is_version_required_ = false;
  bool can_read_system_keys_ = false;
  bool is_skipping_claimed_ = false;
  bool is_commit_started_ = false;
  bool has_passed_quota_backlog_ = false;
  bool is_retry_ = false;
  bool has_expired_at_quota_ = false;  // Whether any earlier attempt of the transaction has.
  uint32_t running_read_count_ = 0;
  std::optional<RequestPacer::ActiveTransaction> reading_;  // While a read runs.
  uint32_t admission_guard_count_ = 0;
  std::optional<ReadAdmission::Permit> permit_;
  uint32_t pending_request_count_ = 0;
  uint64_t request_window_ = UINT64_MAX;  // Bounds pending_request_count_.
  uint64_t served_request_count_ = 0;
  std::optional<QuotaQueue::Ticket> quota_ticket_;
  std::unique_ptr<Claims> claims_;  // Null until get_claims().
  WriteBuffer writes_;
  Status write_status_;
  Status read_status_;
  std::optional<Error> interruption_;
  std::optional<Status> commit_status_;
  std::optional<CommitReply> commit_reply_;
  WaiterList running_operations_;  // Of run_interruptibly().
  Duration watch_timeout_ = kNoTimeout;
  // Notified when the last pending request or the last read ends.
  Condition progressed_;
  // Separate from progressed_, because thousands of watches may wait for it during the reads.
  Condition commit_ended_;
};

// The attempt's own requests may have filled the read queues, and would do so in every retry. A
// refused request is therefore sent again after the others, provided that one of them was served.
// The window then shrinks, because each refusal costs a hedge delay if a replica is silent.
// Likewise they may have used up the tenant's read quota, and the request then waits for more.
template <typename Request>
Task<Result<typename Request::Reply>> Attempt::read_shard(ShardTarget target, Request& request) {
  constexpr uint64_t kMinRequestWindow = 8;
  const AdmissionGuard admission(
      *this, is_prepared() ? StorageReader::find_replicas(*tenant_, target) : nullptr);
  std::optional<QuotaQueue::QueuedRead> queued_read;
  for (uint32_t refusal_count = 0;; ++refusal_count) {
    while (pending_request_count_ >= request_window_) co_await progressed_.wait();
    const uint64_t initial_served_count = served_request_count_;
    if constexpr (requires { request.context; }) request.context.quota_rank = get_quota_rank();
    ++pending_request_count_;
    absl::Cleanup end_request = [this] {
      if (--pending_request_count_ == 0) progressed_.notify_all();
    };
    auto reply = co_await context_.storage.read_shard(*tenant_, target, request);
    std::move(end_request).Invoke();
    if (reply.is_ok()) {
      count_served_request();
      co_return reply;
    }
    const bool is_refused = reply.has_error(ErrorCode::server_overloaded);
    const bool is_throttled = reply.has_error(ErrorCode::tenant_throttled);
    if ((is_refused || is_throttled) && pending_request_count_ > 0) co_await progressed_.wait();
    if (is_throttled && served_request_count_ > 0) {
      if (has_passed_quota_backlog_ && tenant_->quota_queue.has_backlog()) {
        tenant_->quota_queue.record_failed_pass();
        // The retry starts with a new read version once the earlier attempts have finished.
        co_await tenant_->quota_queue.wait_for_backlog();
        co_return reply;
      }
      has_passed_quota_backlog_ = false;
      co_await wait_for_quota(refusal_count, queued_read);
      continue;
    }
    if (!is_refused) co_return co_await translate_error(reply.get_error());
    if (served_request_count_ == initial_served_count) {
      co_await pause_after_refusal();
      // A retry of the attempt would repeat its served reads. Its read version ends this loop.
      if (requires { request.context; } && served_request_count_ > 0) continue;
      co_return reply;
    }
    CIRRUS_PROBE("client resends a refused read");
    request_window_ =
        std::max(kMinRequestWindow, (served_request_count_ - initial_served_count) / 2);
  }
}

}  // namespace cirrus::client
