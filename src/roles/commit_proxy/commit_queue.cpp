#include "roles/commit_proxy/commit_queue.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::commit_proxy {

CommitQueue::CommitQueue(RoleContext context, const CommitProxyOptions& options,
                         Condition& is_filled)
    : context_(context),
      options_(options),
      is_filled_(is_filled),
      meter_(context, OperationKind::commit),
      queue_(options.max_queued_bytes),
      tasks_(context.runtime.get_scheduler()) {}

void CommitQueue::add_request(CommitRequest request, rpc::Responder<CommitReply> responder) {
  const Result<RequestSummary> summary = validate_request(request, responder.get_principal());
  if (!summary.is_ok()) return responder.fail(summary.get_error());
  const Status quota = meter_.admit_operation(request.tenant, summary->byte_count);
  if (!quota.is_ok()) return responder.fail(quota.get_error());

  auto transaction =
      std::make_unique<Transaction>(std::move(request), *summary, std::move(responder));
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
    delayed_bytes_ += transaction->summary.byte_count;
    tasks_.spawn(push_after_delay(std::move(transaction), *delay));
  }
}

Task<> CommitQueue::push_after_delay(TransactionPointer transaction, Duration delay) {
  co_await sleep_for(delay);
  delayed_bytes_ -= transaction->summary.byte_count;
  push_transaction(std::move(transaction));
}

void CommitQueue::push_transaction(TransactionPointer transaction) {
  if (close_error_.has_value()) return transaction->responder.fail(*close_error_);
  const TenantId tenant = transaction->request.tenant;
  const size_t byte_count = transaction->summary.byte_count;
  if (!queue_.has_capacity(tenant, byte_count)) {
    CIRRUS_PROBE("the commit queue is full");
    return transaction->responder.fail(make_error(
        ErrorCode::server_overloaded, "{} bytes of commits are queued", queue_.get_queued_bytes()));
  }
  if (queue_.is_empty()) is_filled_.notify_all();
  queue_.push(tenant, byte_count, std::move(transaction));
}

std::vector<TransactionPointer> CommitQueue::take_batch() {
  std::vector<TransactionPointer> batch;
  size_t byte_count = 0;
  while (!queue_.is_empty() && byte_count < options_.max_batch_bytes &&
         batch.size() < options_.max_batch_transactions) {
    batch.push_back(queue_.pop());
    byte_count += batch.back()->summary.byte_count;
  }
  if (options_.do_retries_go_first) {
    std::ranges::partition(batch, [](const TransactionPointer& transaction) {
      return transaction->request.conflict_count > 0;
    });
  }
  return batch;
}

void CommitQueue::close(const Error& error) {
  close_error_ = error;
  while (!queue_.is_empty()) queue_.pop()->responder.fail(error);
}

}  // namespace cirrus::commit_proxy
