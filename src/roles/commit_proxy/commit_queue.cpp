#include "roles/commit_proxy/commit_queue.h"

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "roles/commit_proxy/commit_work.h"
#include "roles/commit_proxy/team_progress.h"

namespace cirrus::commit_proxy {

namespace {

constexpr Duration kMaxBulkPause = 100ms;
constexpr Duration kMaxRefusalDelay = 2s;
constexpr size_t kMaxTenantsBeyondCapacity = 8192;

Error make_delay_error(Duration delay) {
  CIRRUS_PROBE("a standing commit queue sheds load");
  return make_error(ErrorCode::server_overloaded,
                    "the tenant's commits have been queued for {:.3f} s", to_seconds(delay));
}

}  // namespace

CommitQueue::CommitQueue(RoleContext context, const CommitProxyOptions& options,
                         Condition& is_filled)
    : context_(context),
      options_(options),
      is_filled_(is_filled),
      meter_(context, OperationKind::commit),
      queue_(options.max_queued_bytes, options.min_bulk_window_bytes,
             {options.max_batch_bytes / options.max_batch_transactions, options.max_batch_bytes}),
      window_(options),
      tasks_(context.runtime.get_scheduler()) {}

void CommitQueue::add_transaction(TransactionPointer transaction) {
  const CommitRequest& request = transaction->request;
  transaction->work_bytes =
      compute_commit_work(request, context_.metadata.get_metadata().get_shards());
  const Status quota = meter_.admit_operation(request.tenant, transaction->work_bytes);
  if (!quota.is_ok()) return transaction->responder.fail(quota.get_error());

  transaction->is_large = is_large(transaction->work_bytes);
  if (!meter_.get_team_limits().empty()) return pace_transaction(std::move(transaction));
  pacer_.reset();
  push_transaction(std::move(transaction));
}

void CommitQueue::pace_transaction(TransactionPointer transaction) {
  const Duration write_duration = compute_write_duration(
      transaction->request, context_.metadata.get_metadata(), meter_.get_team_limits());
  const bool can_delay = delayed_bytes_ < options_.max_queued_bytes;
  const std::optional<Duration> delay = pacer_.schedule_write(
      transaction->request.tenant, write_duration,
      can_delay ? options_.max_pacing_delay : Duration(), context_.runtime.get_time());
  if (!delay.has_value()) {
    CIRRUS_PROBE("backpressure refuses a commit");
    transaction->responder.fail(make_error(
        ErrorCode::tenant_throttled, "the tenant writes faster than its storage team applies"));
  } else if (*delay == Duration()) {
    push_transaction(std::move(transaction));
  } else {
    delayed_bytes_ += transaction->work_bytes;
    tasks_.spawn(push_after_delay(std::move(transaction), *delay));
  }
}

Task<> CommitQueue::push_after_delay(TransactionPointer transaction, Duration delay) {
  co_await sleep_for(delay);
  delayed_bytes_ -= transaction->work_bytes;
  push_transaction(std::move(transaction));
}

void CommitQueue::push_transaction(TransactionPointer transaction) {
  transaction->queue_time = context_.runtime.get_time();
  const Status status = check_capacity(*transaction);
  if (!status.is_ok()) return refuse_transaction(*transaction, status.get_error());
  const TenantId tenant = transaction->request.tenant;
  const size_t byte_count = transaction->work_bytes;
  if (!queue_.can_pop()) is_filled_.notify_all();
  record_arrival(*transaction);
  const bool is_bulk = transaction->is_large || is_dominant(tenant);
  transaction->is_bulk = is_bulk;
  if (is_bulk) {
    queue_.set_window_bytes(
        window_.get_byte_size(is_shared(), dominant_.get_other_bytes_per_second()));
  }
  if (transaction->is_large) ++queued_large_count_;
  queue_.push(tenant, byte_count, std::move(transaction), is_bulk);
}

void CommitQueue::record_arrival(const Transaction& transaction) {
  const Instant now = transaction.queue_time;
  if (dominant_.is_period_over(now)) {
    const std::optional<TenantId> tenant = dominant_.get_tenant();
    dominant_.end_period(now, tenant.has_value() && queue_.has_backlog(*tenant));
  }
  dominant_.record_arrival(transaction.request.tenant, transaction.work_bytes);
  sharing_.record_request(transaction.request.tenant, now);
}

bool CommitQueue::is_dominant(TenantId tenant) const {
  return dominant_.get_tenant() == tenant && is_shared();
}

Status CommitQueue::check_capacity(const Transaction& transaction) const {
  if (close_error_.has_value()) return *close_error_;
  const CommitRequest& request = transaction.request;
  const size_t byte_count = transaction.work_bytes;
  const TransactionPointer* oldest = queue_.find_oldest(request.tenant);
  if (!is_within_allowance(transaction) && !queue_.has_capacity(request.tenant, byte_count)) {
    CIRRUS_PROBE("the commit queue is full");
    return make_error(ErrorCode::server_overloaded, "{} bytes of commits are queued",
                      queue_.get_queued_bytes());
  }
  // Refusing a blind bulk commit saves no conflict, and wastes its transfer.
  const bool is_blind_bulk = request.read_ranges.empty() && transaction.is_large;
  if (oldest == nullptr || is_blind_bulk) return {};
  const Duration delay = transaction.queue_time - (*oldest)->queue_time;
  return delay <= get_max_delay(request) ? Status() : make_delay_error(delay);
}

// Other tenants can fill even the reserve of the queue, so each has a small allowance beyond it.
// Those allowances can in turn keep the queue full, so one large commit is admitted beside them.
bool CommitQueue::is_within_allowance(const Transaction& transaction) const {
  const size_t queued_bytes = queue_.get_queued_bytes(transaction.request.tenant);
  if (transaction.is_large) return queued_large_count_ == 0 && !is_large(queued_bytes);
  return !is_large(queued_bytes + transaction.work_bytes) &&
         queue_.get_tenant_count() < kMaxTenantsBeyondCapacity;
}

Duration CommitQueue::get_max_delay(const CommitRequest& request) const {
  return options_.max_queue_delay * (request.read_ranges.empty() ? 3 : 1);
}

void CommitQueue::release_window(const Transaction& transaction) {
  const size_t byte_count = transaction.work_bytes;
  if (transaction.is_bulk) queue_.release(transaction.request.tenant, byte_count);
}

void CommitQueue::refuse_transaction(Transaction& transaction, const Error& error) {
  meter_.count_shed_operation(transaction.request.tenant);
  const size_t byte_count = transaction.work_bytes;
  if (!transaction.is_large || close_error_.has_value() ||
      tasks_.size() >= options_.max_held_replies) {
    return transaction.responder.fail(error);
  }
  // Each retry transfers the whole transaction again, so it is invited only once it would fit.
  CIRRUS_PROBE("the refusal of a bulk commit is held");
  const int64_t max_wait_end =
      dequeued_bytes_.get() + static_cast<int64_t>(4 * options_.max_queued_bytes);
  awaited_dequeued_bytes_ =
      std::clamp(awaited_dequeued_bytes_, dequeued_bytes_.get(), max_wait_end) +
      static_cast<int64_t>(byte_count);
  tasks_.spawn(
      refuse_after_dequeue(std::move(transaction.responder), error, awaited_dequeued_bytes_));
}

Task<> CommitQueue::refuse_after_dequeue(rpc::Responder<CommitReply> responder, Error error,
                                         int64_t dequeued_bytes) {
  co_await dequeued_bytes_.wait_until_at_least(dequeued_bytes, kMaxRefusalDelay);
  responder.fail(error);
}

std::vector<TransactionPointer> CommitQueue::take_batch(Version version, BatchCharges& charges) {
  charges.start_time = context_.runtime.get_time();
  std::vector<TransactionPointer> batch;
  while (queue_.can_pop() && charges.byte_count < options_.max_batch_bytes &&
         batch.size() < options_.max_batch_transactions) {
    auto [transaction, next] = queue_.pop_with_next();
    const size_t byte_count = transaction->work_bytes;
    if (transaction->is_large) --queued_large_count_;
    if (transaction->is_bulk)
      dequeued_bytes_.advance_to(dequeued_bytes_.get() + static_cast<int64_t>(byte_count));
    if (next != nullptr) (*next)->backlog_delay = charges.start_time - (*next)->queue_time;
    // A burst can enter before the queue has aged enough to refuse it. A large commit also waits
    // for up to a batch of each other tenant. That does not count, as every retry would be as late.
    const Duration delay = transaction->is_large ? transaction->backlog_delay
                                                 : charges.start_time - transaction->queue_time;
    if (delay > 2 * get_max_delay(transaction->request)) {
      release_window(*transaction);
      refuse_transaction(*transaction, make_delay_error(delay));
      continue;
    }
    if (transaction->request.expiry_version < version) {
      release_window(*transaction);
      transaction->responder.fail(make_expiry_error(transaction->request, version));
      continue;
    }
    batch.push_back(std::move(transaction));
    if (batch.back()->is_bulk) charges.charges.push_back(make_charge(*batch.back()));
    charges.byte_count += byte_count;
  }
  if (options_.do_retries_go_first) {
    std::ranges::partition(batch, [](const TransactionPointer& transaction) {
      return transaction->request.conflict_count > 0;
    });
  }
  return batch;
}

// The team of the first key stands for the whole transaction.
WindowCharge CommitQueue::make_charge(const Transaction& transaction) const {
  const CommitRequest& request = transaction.request;
  WindowCharge charge{request.tenant, transaction.work_bytes};
  if (request.mutations.empty()) return charge;
  const Bytes key = make_absolute_key(request.tenant, request.mutations.begin()->key);
  if (key < kAbsoluteKeyEnd) {
    charge.team = context_.metadata.get_metadata().get_shards().find(key).value.owner;
  }
  return charge;
}

void CommitQueue::release_batch(const BatchCharges& charges, Version version) {
  window_.record_batch_latency(context_.runtime.get_time() - charges.start_time);
  std::map<TeamId, std::vector<WindowCharge>> team_charges;
  for (const WindowCharge& charge : charges.charges) team_charges[charge.team].push_back(charge);
  for (auto& [team, waiting_charges] : team_charges) {
    CIRRUS_PROBE("a tenant's window waits for storage");
    tasks_.spawn(release_when_applied(
        {.start_time = charges.start_time, .charges = std::move(waiting_charges)}, version));
  }
}

// Beside other tenants, a full window keeps the logs and the team busy only a quarter of the time.
Task<> CommitQueue::release_when_applied(BatchCharges charges, Version version) {
  co_await wait_until_applied(context_, charges.charges.front().team, version);
  const Instant now = context_.runtime.get_time();
  if (is_shared())
    co_await sleep_for(std::min(kBulkPauseFactor * (now - charges.start_time), kMaxBulkPause));
  release_charges(charges.charges);
}

void CommitQueue::release_charges(const std::vector<WindowCharge>& charges) {
  for (const WindowCharge& charge : charges) queue_.release(charge.tenant, charge.byte_count);
  if (queue_.can_pop()) is_filled_.notify_all();
}

void CommitQueue::close(const Error& error) {
  close_error_ = error;
  dequeued_bytes_.advance_to(awaited_dequeued_bytes_);
  queue_.set_window_bytes(SIZE_MAX);
  while (queue_.can_pop()) queue_.pop()->responder.fail(error);
}

}  // namespace cirrus::commit_proxy
