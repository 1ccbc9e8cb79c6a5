#include "roles/commit_proxy/commit_queue.h"

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "protocol/backpressure_messages.h"

namespace cirrus::commit_proxy {

namespace {

constexpr Duration kSharingDuration = 1s;
constexpr Duration kApplyTimeout = 1s;
// After one member of a team has applied a version, the others get this long.
constexpr Duration kSlowMemberTimeout = 20ms;

}  // namespace

CommitQueue::CommitQueue(RoleContext context, const CommitProxyOptions& options,
                         Condition& is_filled)
    : context_(context),
      options_(options),
      is_filled_(is_filled),
      meter_(context, OperationKind::commit),
      queue_(options.max_queued_bytes, options.tenant_window_bytes),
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
  if (!queue_.can_pop()) is_filled_.notify_all();
  adjust_window(tenant);
  queue_.push(tenant, byte_count, std::move(transaction));
}

void CommitQueue::adjust_window(TenantId tenant) {
  const Instant now = context_.runtime.get_time();
  if (std::exchange(last_tenant_, tenant) != tenant) sharing_end_ = now + kSharingDuration;
  queue_.set_window_bytes(now < sharing_end_ ? options_.tenant_window_bytes
                                             : options_.sole_tenant_window_bytes);
}

std::vector<TransactionPointer> CommitQueue::take_batch(BatchCharges& charges) {
  charges.start_time = context_.runtime.get_time();
  std::vector<TransactionPointer> batch;
  while (queue_.can_pop() && charges.byte_count < options_.max_batch_bytes &&
         batch.size() < options_.max_batch_transactions) {
    batch.push_back(queue_.pop());
    charges.charges.push_back(make_charge(*batch.back()));
    charges.byte_count += batch.back()->summary.byte_count;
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
  WindowCharge charge{request.tenant, transaction.summary.byte_count};
  if (!queue_.is_window_half_full(request.tenant)) return charge;
  const Bytes key = make_absolute_key(request.tenant, request.mutations.begin()->key);
  if (key < kAbsoluteKeyEnd)
    charge.team = context_.metadata.get_metadata().get_shards().find(key).value.owner;
  return charge;
}

void CommitQueue::release_batch(const BatchCharges& charges, Version version) {
  std::map<TeamId, std::vector<WindowCharge>> team_charges;
  for (const WindowCharge& charge : charges.charges) {
    charge.team == kNoTeam ? release_charge(charge) : team_charges[charge.team].push_back(charge);
  }
  for (auto& [team, waiting_charges] : team_charges) {
    CIRRUS_PROBE("a tenant's window waits for storage");
    tasks_.spawn(release_when_applied(
        {.start_time = charges.start_time, .charges = std::move(waiting_charges)}, version));
  }
}

Task<> CommitQueue::release_when_applied(BatchCharges charges, Version version) {
  co_await wait_until_applied(charges.charges.front().team, version);
  const auto is_bulk = [this](const WindowCharge& charge) {
    return charge.byte_count >= options_.tenant_window_bytes / 2;
  };
  const Instant now = context_.runtime.get_time();
  std::vector<WindowCharge> bulk_charges;
  for (const WindowCharge& charge : charges.charges) {
    now < sharing_end_&& is_bulk(charge) ? bulk_charges.push_back(charge) : release_charge(charge);
  }
  if (bulk_charges.empty()) co_return;
  co_await sleep_for(
      std::min((now - charges.start_time) * options_.bulk_pause_factor, kApplyTimeout));
  for (const WindowCharge& charge : bulk_charges) release_charge(charge);
}

// Advisory: it returns at a timeout, and a failed member counts as neither fast nor slow.
Task<> CommitQueue::wait_until_applied(TeamId team_id, Version version) {
  const Team* team = context_.metadata.get_metadata().find_team(team_id);
  if (team == nullptr) co_return;
  Condition answered;
  std::vector<rpc::Call<rpc::Empty>> calls;
  for (const TeamMember& member : team->members) {
    if (!member.is_ready) continue;
    calls.push_back(
        context_.transport.call(member.node.get_storage_endpoint(), AwaitAppliedRequest{version}));
    calls.back().set_listener(answered);
  }
  Instant deadline = context_.runtime.get_time() + kApplyTimeout;
  while (!calls.empty() && context_.runtime.get_time() < deadline) {
    co_await answered.wait(deadline - context_.runtime.get_time());
    std::erase_if(calls, [&](rpc::Call<rpc::Empty>& call) {
      if (!call.is_ready()) return false;
      if (call.take_result().is_ok())
        deadline = std::min(deadline, context_.runtime.get_time() + kSlowMemberTimeout);
      return true;
    });
  }
}

void CommitQueue::release_charge(const WindowCharge& charge) {
  const bool could_pop = queue_.can_pop();
  queue_.release(charge.tenant, charge.byte_count);
  if (queue_.can_pop() && !could_pop) is_filled_.notify_all();
}

void CommitQueue::close(const Error& error) {
  close_error_ = error;
  queue_.set_window_bytes(SIZE_MAX);
  while (queue_.can_pop()) queue_.pop()->responder.fail(error);
}

}  // namespace cirrus::commit_proxy
