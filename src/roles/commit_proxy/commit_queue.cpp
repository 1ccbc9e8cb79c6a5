#include "roles/commit_proxy/commit_queue.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/commit_proxy/commit_work.h"
#include "roles/commit_proxy/team_progress.h"

namespace cirrus::commit_proxy {
namespace {

// A team counts as lagging for this long after the last charge that has found it so.
constexpr Duration kLagLifetime = 5s;

}  // namespace

CommitQueue::CommitQueue(RoleContext context, const CommitProxyOptions& options,
                         Condition& is_filled)
    : context_(context),
      options_(options),
      is_filled_(is_filled),
      meter_(context, OperationKind::commit),
      policy_(options),
      lagging_policy_(options),
      tasks_(context.runtime.get_scheduler()) {}

void CommitQueue::add_transaction(TransactionPointer transaction) {
  if (close_error_.has_value()) return transaction->responder.fail(*close_error_);
  const CommitRequest& request = transaction->request;
  const Metadata& metadata = context_.metadata.get_metadata();
  const FeedGrowth feed_growth =
      measure_feed_growth(find_feeds(metadata, request.tenant), request.mutations);
  transaction->work_bytes = compute_commit_work(request, metadata.get_shards(), feed_growth);
  const bool is_exempt =
      request.is_internal && transaction->responder.get_principal().access == rpc::Access::node;
  Status quota = is_exempt
                     ? Status()
                     : meter_.admit_operation(request.tenant, request.mutations.get_byte_size() +
                                                                  feed_growth.byte_count);
  if (quota.is_ok() && transaction->summary.can_grow) quota = meter_.check_growth(request.tenant);
  if (!quota.is_ok()) return transaction->responder.fail(quota.get_error());

  transaction->queue_time = get_time();
  const bool was_ready = has_ready_transactions();
  transaction->lagging_team = find_lagging_team(request);
  const bool is_lagging = transaction->lagging_team != kNoTeam;
  Policy& policy = is_lagging ? lagging_policy_ : policy_;
  Policy& other_policy = is_lagging ? policy_ : lagging_policy_;
  if (policy.has_capacity(request.tenant, other_policy.get_queued_bytes())) {
    // The tenants of both policies share the proxy and the logs.
    if (!lag_expiry_times_.empty()) {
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
    if (transaction.lagging_team == kNoTeam) {
      charges.charges_by_team[find_team(transaction.request)].push_back(charge);
    } else {
      charges.charges_by_lagging_team[transaction.lagging_team].push_back(charge);
    }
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

// The team of the first key stands for the whole charge.
TeamId CommitQueue::find_team(const CommitRequest& request) const {
  if (request.mutations.empty()) return kNoTeam;
  return find_owner(request.tenant, request.mutations.begin()->key);
}

TeamId CommitQueue::find_owner(TenantId tenant, BytesView relative_key) const {
  const Bytes key = make_absolute_key(tenant, relative_key);
  if (key >= kAbsoluteKeyEnd) return kNoTeam;
  return context_.metadata.get_metadata().get_shards().find(key).value.owner;
}

// Returns kNoTeam if `request` writes to no lagging team.
TeamId CommitQueue::find_lagging_team(const CommitRequest& request) {
  std::erase_if(lag_expiry_times_, [&](const auto& entry) { return entry.second < get_time(); });
  if (lag_expiry_times_.empty()) return kNoTeam;
  for (const MutationView& mutation : request.mutations) {
    const TeamId team = find_owner(request.tenant, mutation.key);
    if (lag_expiry_times_.contains(team)) return team;
  }
  return kNoTeam;
}

void CommitQueue::release_batch(const BatchCharges& charges, Version version) {
  for (Policy* policy : {&policy_, &lagging_policy_}) {
    policy->get_credits().record_commit_latency(get_time() - charges.start_time);
  }
  for (const auto& [team, team_charges] : charges.charges_by_team) {
    tasks_.spawn(refund_when_applied(policy_, team, team_charges, version));
  }
  for (const auto& [team, team_charges] : charges.charges_by_lagging_team) {
    tasks_.spawn(refund_when_applied(lagging_policy_, team, team_charges, version));
  }
}

Task<> CommitQueue::refund_when_applied(Policy& policy, TeamId team, std::vector<Charge> charges,
                                        Version version) {
  TenantCredits& credits = policy.get_credits();
  const Instant commit_time = get_time();
  const bool is_team_lagging = meter_.is_team_lagging(team);
  if (is_team_lagging) lag_expiry_times_[team] = commit_time + kLagLifetime;
  // Asking storage takes messages, which mixed traffic on a healthy team does not need.
  bool should_ask_storage = is_team_lagging;
  for (const Charge& charge : charges) {
    credits.record_commit(charge, commit_time);
    should_ask_storage |= credits.should_measure_lag(charge.tenant, commit_time);
  }
  if (should_ask_storage) {
    CIRRUS_PROBE("a tenant's credit waits for storage");
    co_await wait_until_applied(context_, team, version, is_team_lagging);
  }

  const Instant application_time = get_time();
  // A limit that works keeps the lag below the threshold at which the rate limiter reports it.
  if (lag_expiry_times_.contains(team) &&
      application_time - commit_time > options_.max_storage_lag / 4) {
    lag_expiry_times_[team] = application_time + kLagLifetime;
  }
  std::multimap<Instant, Charge> refunds;
  for (const Charge& charge : charges) {
    const Duration pause = credits.record_application(charge, commit_time, application_time);
    refunds.emplace(application_time + pause, charge);
  }
  for (const auto& [refund_time, charge] : refunds) {
    while (true) {
      const Instant pause_end = std::min(refund_time, credits.get_sharing_end(charge.tenant));
      if (pause_end <= get_time()) break;
      co_await sleep_for(pause_end - get_time());
    }
    policy.refund_charge(charge, get_time());
    if (has_ready_transactions()) is_filled_.notify_all();
  }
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
