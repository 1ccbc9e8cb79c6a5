#include "roles/commit_proxy/commit_queue.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/commit_proxy/commit_work.h"
#include "roles/commit_proxy/written_teams.h"

namespace cirrus::commit_proxy {

CommitQueue::CommitQueue(RoleContext context, const CommitProxyOptions& options,
                         Condition& is_filled)
    : context_(context),
      options_(options),
      is_filled_(is_filled),
      meter_(context, OperationKind::commit),
      progress_(context, meter_, options.max_storage_lag),
      policy_(options),
      lagging_policy_(options),
      tasks_(context.runtime.get_scheduler()) {}

Status CommitQueue::charge_quotas(Transaction& transaction) {
  if (close_error_.has_value()) return *close_error_;
  CommitRequest& request = transaction.request;
  transaction.feed_growth = measure_feed_growth(
      find_feeds(context_.metadata.get_metadata(), request.tenant), request.mutations);
  if (transaction.responder.get_principal().access != rpc::Access::node) {
    request.is_internal = false;
  }
  if (!request.is_internal) {
    CIRRUS_RETURN_IF_ERROR(meter_.admit_operation(
        request.tenant, request.mutations.get_byte_size() + transaction.feed_growth.byte_count));
  }
  return transaction.summary.can_grow ? meter_.check_growth(request.tenant) : Status();
}

void CommitQueue::add_transaction(TransactionPointer transaction) {
  if (close_error_.has_value()) return transaction->responder.fail(*close_error_);
  const CommitRequest& request = transaction->request;
  transaction->work_bytes = compute_commit_work(
      request, context_.metadata.get_metadata().get_shards(), transaction->feed_growth);
  transaction->queue_time = get_time();
  const bool was_ready = has_ready_transactions();
  const bool has_lagging_teams = progress_.has_lagging_teams();
  const bool is_lagging = has_lagging_teams && writes_to_lagging_team(request);
  transaction->has_lagging_team = is_lagging;
  Policy& policy = is_lagging ? lagging_policy_ : policy_;
  Policy& other_policy = is_lagging ? policy_ : lagging_policy_;
  if (policy.has_capacity({request.tenant, request.is_internal}, other_policy.get_queued_bytes())) {
    // The tenants of both policies share the proxy and the logs.
    if (has_lagging_teams) {
      other_policy.get_credits().record_arrival(request.tenant, transaction->work_bytes,
                                                transaction->queue_time);
    }
    policy.add_commit(std::move(transaction));
  } else if (transaction->work_bytes >= options_.min_bulk_bytes) {
    CIRRUS_PROBE("the refusal of a bulk commit is held");
    policy.shed_after_backlog(std::move(transaction));
  } else {
    CIRRUS_PROBE("the commit queue is full");
    shed_transaction(*transaction);
  }
  if (!was_ready && has_ready_transactions()) is_filled_.notify_all();
}

void CommitQueue::shed_transaction(Transaction& transaction) {
  meter_.count_shed_operation(transaction.request.tenant);
  transaction.responder.fail(make_error(
      ErrorCode::server_overloaded,
      "the tenant exceeds its share of the cluster; the commit was queued for {:.3f} s, and {} "
      "bytes of commits are queued",
      to_seconds(get_time() - transaction.queue_time), get_queued_bytes()));
}

std::vector<TransactionPointer> CommitQueue::take_batch(Version version, BatchCharges& charges) {
  charges.start_time = get_time();
  is_lagging_policy_first_ = !is_lagging_policy_first_;
  Policy::Selection selection;
  for (const bool is_lagging : {is_lagging_policy_first_, !is_lagging_policy_first_}) {
    Policy& policy = is_lagging ? lagging_policy_ : policy_;
    selection = policy.select_batch(version, charges.start_time, std::move(selection));
  }
  for (const TransactionPointer& transaction : selection.shed) {
    CIRRUS_PROBE("a standing commit queue sheds load");
    shed_transaction(*transaction);
  }
  for (const TransactionPointer& transaction : selection.expired) {
    transaction->responder.fail(make_expiry_error(transaction->request, version));
  }
  charges.byte_count = selection.work_bytes;
  for (const auto& [index, charge] : selection.charges) {
    const Transaction& transaction = *selection.admitted[index];
    charges
        .groups[{list_written_teams(context_.metadata.get_metadata(), transaction.request),
                 transaction.has_lagging_team}]
        .push_back(charge);
  }
  if (options_.do_retries_go_first) {
    std::ranges::partition(selection.admitted, [](const TransactionPointer& transaction) {
      return transaction->request.conflict_count > 0;
    });
  }
  if (selection.has_first_commit) {
    const auto first =
        std::ranges::find_if(selection.admitted, [](const TransactionPointer& transaction) {
          return transaction->request.is_first_in_batch;
        });
    std::rotate(selection.admitted.begin(), first, first + 1);
  }
  return std::move(selection.admitted);
}

bool CommitQueue::writes_to_lagging_team(const CommitRequest& request) const {
  return std::ranges::any_of(list_written_teams(context_.metadata.get_metadata(), request),
                             std::bind_front(&TeamProgress::is_lagging, &progress_));
}

void CommitQueue::release_batch(const BatchCharges& charges, Version version) {
  for (Policy* policy : {&policy_, &lagging_policy_}) {
    policy->get_credits().record_commit_latency(get_time() - charges.start_time);
  }
  for (const auto& [group, group_charges] : charges.groups) {
    const auto& [teams, is_lagging] = group;
    tasks_.spawn(
        refund_when_applied(is_lagging ? lagging_policy_ : policy_, teams, group_charges, version));
  }
}

Task<> CommitQueue::refund_when_applied(Policy& policy, std::vector<TeamId> teams,
                                        std::vector<Charge> charges, Version version) {
  TenantCredits& credits = policy.get_credits();
  const Instant commit_time = get_time();
  // Asking storage takes messages, which mixed traffic on a healthy team does not need.
  bool should_ask_storage = false;
  size_t max_work_bytes = 0;
  for (const Charge& charge : charges) {
    credits.record_commit(charge, commit_time);
    max_work_bytes = std::max(max_work_bytes, charge.work_bytes);
    should_ask_storage |= credits.should_measure_lag(charge.tenant, commit_time);
  }
  co_await progress_.wait_until_applied(teams, version, max_work_bytes, should_ask_storage);

  const Instant application_time = get_time();
  for (const Charge& charge : charges) {
    const Instant team_time = progress_.schedule_refund(teams, charge.tenant, charge.work_bytes);
    const Duration pause = credits.record_application(charge, commit_time, application_time);
    tasks_.spawn(refund_after_pause(policy, teams, charge, team_time, application_time + pause));
  }
}

// Both waits end early with their causes.
Task<> CommitQueue::refund_after_pause(Policy& policy, std::vector<TeamId> teams, Charge charge,
                                       Instant team_time, Instant pause_time) {
  constexpr Duration kCheckInterval = 500ms;
  while (true) {
    Instant refund_time = std::min(pause_time, policy.get_credits().get_sharing_end(charge.tenant));
    if (progress_.is_any_member_catching_up(teams)) refund_time = std::max(refund_time, team_time);
    if (refund_time <= get_time()) break;
    co_await sleep_for(std::min(refund_time - get_time(), kCheckInterval));
  }
  policy.refund_charge(charge, get_time());
  if (has_ready_transactions()) is_filled_.notify_all();
}

void CommitQueue::close(const Error& error) {
  close_error_ = error;
  for (Policy* policy : {&policy_, &lagging_policy_}) {
    for (const TransactionPointer& transaction : policy->take_all_commits()) {
      transaction->responder.fail(error);
    }
  }
}

}  // namespace cirrus::commit_proxy
