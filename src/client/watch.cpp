#include "client/watch.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/backoff.h"
#include "client/reads/feed_reads.h"
#include "client/reads/reads.h"
#include "client/watch_state.h"
#include "protocol/feed_rows.h"

namespace cirrus {
namespace {

Task<Status> wait_for_outcome(std::shared_ptr<client::WatchState> state) {
  co_return co_await state->get_outcome();
}

}  // namespace

Task<Status> Watch::wait_for_change() const { return wait_for_outcome(state_); }

namespace client {
namespace {

// Returns the members of `replicas`: first the new ones, then those of `previous` in their order
// from `next_index` on. A change of the team thus never repeats the two replicas of the last round.
std::vector<Replica*> order_replicas(const ReplicaSet& replicas,
                                     const std::vector<Replica*>& previous, size_t next_index) {
  std::vector<Replica*> order = replicas.get_replicas();
  std::ranges::rotate(order, std::next(order.begin(), next_index % order.size()));
  for (size_t offset = 0; offset < previous.size(); ++offset) {
    Replica* replica = previous[(next_index + offset) % previous.size()];
    if (std::erase(order, replica) > 0) order.push_back(replica);
  }
  return order;
}

// A new member of a team may not know the tenant yet. If the tenant has been deleted, the next
// location request reports that. A watch that exceeds the limits of its replicas polls instead.
bool is_final(const Status& status) {
  if (status.has_error(ErrorCode::too_many_watches)) return false;
  return status.is_ok() || (!status.has_error(ErrorCode::tenant_not_found) &&
                            StorageReader::is_permanent_for_shard(status.get_error()));
}

// Whether the watch must end or locate its shard again, instead of trying the next replica.
bool should_end_round(const Status& status) {
  return is_final(status) || status.has_error(ErrorCode::wrong_shard) ||
         status.has_error(ErrorCode::tenant_not_found) || status.has_error(ErrorCode::timed_out);
}

// Holds one WatchRequest open at two replicas, until the WatchMonitor reports one as stale. That
// takes seconds, so the second stream covers the time in which one replica is silent or lags.
class WatchRound {
 public:
  // Uses each of `replicas` at most once, from `next_index` on, and advances `next_index`. Once no
  // replica is left to replace a failed one, the other stream lasts for `single_stream_timeout`.
  WatchRound(DatabaseContext& context, const WatchRequest& request,
             const std::vector<Replica*>& replicas, size_t& next_index,
             Duration single_stream_timeout)
      : context_(context),
        request_(request),
        replicas_(replicas),
        next_index_(next_index),
        end_index_(next_index + replicas_.size()),
        single_stream_timeout_(single_stream_timeout) {}

  Task<Status> wait_for_change() {
    std::optional<Status> status;
    co_await race(store_result(watch_replicas(false), status), store_result(hedge_watch(), status));
    co_return *std::move(status);
  }

  // Whether a replica had no capacity for a stream, so that none may have compared the value.
  bool was_refused() const { return was_refused_; }

 private:
  Task<Status> hedge_watch() {
    co_await sleep_for(context_.options.stall_timeout);
    if (replicas_.size() == 1) co_await sleep_forever();
    const Status status = co_await watch_replicas(true);
    if (!status.has_error(ErrorCode::too_many_watches)) co_return status;
    co_return co_await retry_refused_hedge();
  }

  // The first stream stays at its replica, because no other is left in this round.
  Task<Status> retry_refused_hedge() {
    const Duration interval = context_.options.watch_renewal_interval;
    while (true) {
      co_await sleep_for(context_.runtime.get_random().draw_duration(interval / 2, interval));
      for (Replica* replica : replicas_) {
        if (replica == first_replica_) continue;
        const Status status = co_await watch_replica(*replica, true);
        if (should_end_round(status)) co_return status;
      }
    }
  }

  static Task<> wait_for_hedge_suspension(Replica& replica) {
    co_await replica.wait_for_watch_hedge_suspension();
  }

  Task<Status> read_item(const Replica& replica) {
    auto stream = context_.transport.open_stream(replica.get_endpoint(), request_);
    const Result<WatchFired> fired = co_await stream.read_next();
    co_return fired.to_status();
  }

  Task<Status> read_stream(const Replica& replica) {
    std::optional<Status> status;
    co_await race(
        store_result(read_item(replica), status),
        store_result(context_.watch_monitor.wait_until_stale(replica.get_endpoint(), request_),
                     status));
    co_return *std::move(status);
  }

  Instant get_hedge_resume_time() const {
    return context_.runtime.get_time() + context_.options.watch_renewal_interval;
  }

  Task<Status> read_first_stream(Replica& replica) {
    first_replica_ = &replica;
    const Status status = co_await read_stream(replica);
    if (status.has_error(ErrorCode::too_many_watches)) {
      replica.suspend_watch_hedges(get_hedge_resume_time());
    }
    co_return status;
  }

  Task<Status> read_second_stream(Replica& replica) {
    std::optional<Status> status;
    if (replica.can_hedge_watch(context_.runtime.get_time())) {
      co_await race(store_result(read_stream(replica), status), wait_for_hedge_suspension(replica));
    }
    if (status.has_value() && status->has_error(ErrorCode::too_many_watches)) {
      replica.defer_watch_hedges(get_hedge_resume_time());
    }
    co_return status.value_or(Error{ErrorCode::too_many_watches, {}});
  }

  Task<Status> watch_replica(Replica& replica, bool is_hedge) {
    ++stream_count_;
    const Status status =
        co_await (is_hedge ? read_second_stream(replica) : read_first_stream(replica));
    --stream_count_;
    was_refused_ |= status.has_error(ErrorCode::too_many_watches);
    co_return status;
  }

  Task<Status> watch_replicas(bool is_hedge) {
    Status status = Error{ErrorCode::unavailable, {}};
    while (next_index_ < end_index_) {
      status = co_await watch_replica(*replicas_[next_index_++ % replicas_.size()], is_hedge);
      if (should_end_round(status)) co_return status;
    }
    if (stream_count_ > 0) co_await sleep_for(single_stream_timeout_);
    if (was_refused_ && !is_hedge) status = Error{ErrorCode::too_many_watches, {}};
    co_return status;
  }

  DatabaseContext& context_;
  const WatchRequest& request_;
  const std::vector<Replica*>& replicas_;
  size_t& next_index_;
  size_t end_index_;
  Duration single_stream_timeout_;
  const Replica* first_replica_ = nullptr;
  uint32_t stream_count_ = 0;
  bool was_refused_ = false;
};

}  // namespace

WatchState::WatchState(DatabaseContext& context, Error error)
    : context_(context), tasks_(context.runtime.get_scheduler()) {
  outcome_.set_value(std::move(error));
}

WatchState::WatchState(const boost::intrusive_ptr<Attempt>& attempt, Bytes key, KeyWrite write,
                       Status absence_status)
    : context_(attempt->get_context()),
      request_{.key = std::move(key)},
      tasks_(context_.runtime.get_scheduler()) {
  ++context_.watch_count;
  tasks_.spawn(run(attempt, read_value_and_commit(attempt, Attempt::ReadGuard(attempt),
                                                  std::move(write), std::move(absence_status))));
}

WatchState::~WatchState() {
  if (!outcome_.is_ready()) --context_.watch_count;
}

Task<> WatchState::run(boost::intrusive_ptr<Attempt> attempt, Task<Status> read) {
  Status status =
      co_await attempt->run_interruptibly(std::move(read), attempt->get_watch_timeout());
  // The transaction may be reset between its commit and this point, so the commit decides.
  if (!status.is_ok() && tenant_ != nullptr) status = co_await attempt->wait_for_commit();
  if (status.is_ok()) {
    request_.context = attempt->get_read_context();
    if (const std::optional<CommitReply>& commit = attempt->get_commit_reply()) {
      request_.context = {tenant_->id, commit->version};
    }
    attempt = nullptr;
    status = co_await (is_feed_key(request_.key) ? wait_for_new_head() : wait_for_change());
  }
  --context_.watch_count;
  outcome_.set_value(std::move(status));
}

Task<Status> WatchState::read_value_and_commit(boost::intrusive_ptr<Attempt> attempt,
                                               std::optional<Attempt::ReadGuard> guard,
                                               KeyWrite write, Status absence_status) {
  const Status status = co_await attempt->prepare_reads();
  Result<std::optional<Bytes>> value = status.is_ok() ? Error{} : status.get_error();
  if (status.is_ok() && is_feed_key(request_.key)) {
    value = co_await read_feed_row(*attempt, request_.key);
  } else if (status.is_ok()) {
    value = co_await read_value(*attempt, request_.key, std::move(write), Isolation::snapshot);
  }
  if (value.is_ok() && !value->has_value() && !absence_status.is_ok())
    value = absence_status.get_error();
  if (!value.is_ok()) {
    attempt->record_read_failure(value.get_error());
    co_return value.get_error();
  }
  request_.value = *std::move(value);
  tenant_ = attempt->get_tenant();
  guard.reset();
  co_return co_await attempt->wait_for_commit();
}

Task<Status> WatchState::wait_for_new_head() {
  return context_.feed_watches.run_shared({tenant_->id, request_.key, *request_.value},
                                          [this] { return wait_for_change(); });
}

Task<Status> WatchState::wait_for_change() {
  Random& random = context_.runtime.get_random();
  const DatabaseOptions& options = context_.options;
  const ShardTarget target{request_.key};
  uint32_t failure_count = 0;
  uint32_t refusal_count = 0;
  std::vector<Replica*> replicas;
  for (size_t replica_index = static_cast<uint32_t>(random.draw_bits());;) {
    const Result<ReplicaSet*> replica_set =
        co_await context_.storage.locate_shard(*tenant_, target);
    CIRRUS_CO_RETURN_IF_ERROR(replica_set);
    replicas = order_replicas(**replica_set, replicas, std::exchange(replica_index, 0));
    const Duration interval = options.watch_renewal_interval;
    WatchRound round(context_, request_, replicas, replica_index,
                     draw_backoff(random, failure_count, interval / 16, interval));
    const Instant start_time = context_.runtime.get_time();
    const Status fired = co_await round.wait_for_change();
    if (is_final(fired)) co_return fired;
    // Even a timeout can mean that every cached replica is gone.
    StorageReader::forget_shard(*tenant_, target);
    if (!fired.has_error(ErrorCode::too_many_watches)) refusal_count = 0;
    if (fired.has_error(ErrorCode::timed_out) ||
        context_.runtime.get_time() - start_time > interval) {
      failure_count = 0;
    } else if (fired.has_error(ErrorCode::too_many_watches)) {
      co_await sleep_for(draw_backoff(random, refusal_count++, options.stall_timeout, interval));
    } else {
      CIRRUS_PROBE("client moves a watch after a failure");

      co_await sleep_for(
          draw_backoff(random, failure_count++, options.min_backoff, options.max_backoff));
    }
    const Future<Result<Version>> read_version = context_.read_versions.request_read_version();
    const Result<Version>& version = co_await read_version;
    CIRRUS_CO_RETURN_IF_ERROR(version);
    request_.context = {tenant_->id, *version};
    if (!round.was_refused()) continue;
    // The next round reports a permanent error.
    GetValueRequest poll{.context = request_.context, .key = request_.key};
    const Result<GetValueReply> reply =
        co_await context_.storage.read_shard(*tenant_, target, poll);
    if (reply.is_ok() && reply->value != request_.value) co_return Status();
  }
}

}  // namespace client
}  // namespace cirrus
