#include "roles/commit_proxy/expiry_gate.h"

#include "base/probe.h"
#include "protocol/expiry_messages.h"

namespace cirrus::commit_proxy {
namespace {

constexpr size_t kMaxHeldCount = 4096;
constexpr Duration kMaxHoldDuration = 1s;
// While the time is known, a commit outwaits two comparisons that each await a silent coordinator.
constexpr Duration kMaxComparisonWait = 2500ms;
constexpr Duration kCheckInterval = 2ms;
constexpr Duration kEnableTimeout = 1s;
constexpr Duration kEnableRetryDelay = 50ms;

Error make_hold_error() {
  return make_error(ErrorCode::server_overloaded,
                    "a set with a time to live waits for the distributor, or for a majority of the "
                    "coordinators' clocks to agree");
}

bool has_time_to_live(const CommitRequest& request) {
  return std::ranges::any_of(request.expiry_spans,
                             [](const ExpirySpan& span) { return span.expiry.time_to_live != 0s; });
}

}  // namespace

ExpiryGate::ExpiryGate(const RoleContext& context, const Metadata& metadata, Consumer consume)
    : context_(context),
      metadata_(metadata),
      consume_(std::move(consume)),
      clock_(context),
      tasks_(context.runtime.get_scheduler()) {}

void ExpiryGate::add_transaction(TransactionPointer transaction) {
  if (transaction->request.expiry_spans.empty()) return consume_(std::move(transaction));
  const uint64_t number = has_time_to_live(transaction->request) ? clock_.request_comparison() : 0;
  HeldCommit commit{std::move(transaction), number};
  if (prepare_commit(commit)) return consume_(std::move(commit.transaction));
  if (held_.size() == kMaxHeldCount) return commit.transaction->responder.fail(make_hold_error());
  CIRRUS_PROBE("a commit with deadlines is held");
  commit.transaction->queue_time = context_.runtime.get_time();
  held_.push_back(std::move(commit));
  if (held_.size() == 1) tasks_.spawn(release_held_transactions());
}

bool ExpiryGate::prepare_commit(const HeldCommit& commit) {
  const CommitRequest& request = commit.transaction->request;
  const bool has_time = clock_.has_comparison(commit.comparison_number);
  const TenantInfo* tenant = metadata_.find_tenant(request.tenant);
  // The admission refuses the commit of a missing or locked tenant.
  if (tenant == nullptr || tenant->is_read_only() || tenant->expiry != ExpiryState::unused) {
    return has_time;
  }
  if (enabling_tenants_.insert(tenant->id).second) tasks_.spawn(enable_expiry(tenant->id));
  return false;
}

Task<> ExpiryGate::enable_expiry(TenantId tenant) {
  if (const std::optional<RoleInstance> distributor = context_.views.get()->distributor) {
    auto call = context_.transport.call(distributor->get_endpoint(), EnableExpiryRequest{tenant});
    static_cast<void>(co_await call.get_result(kEnableTimeout));
  }
  co_await sleep_for(kEnableRetryDelay);
  enabling_tenants_.erase(tenant);
}

Task<> ExpiryGate::release_held_transactions() {
  do {
    co_await clock_.wait_for_comparison(kCheckInterval);
    for (HeldCommit& commit : std::exchange(held_, {})) {
      const bool awaits_comparison =
          !clock_.has_comparison(commit.comparison_number) && clock_.find_time().has_value();
      if (prepare_commit(commit)) {
        consume_(std::move(commit.transaction));
      } else if (context_.runtime.get_time() - commit.transaction->queue_time >=
                 (awaits_comparison ? kMaxComparisonWait : kMaxHoldDuration)) {
        commit.transaction->responder.fail(make_hold_error());
      } else {
        held_.push_back(std::move(commit));
      }
    }
  } while (!held_.empty());
}

}  // namespace cirrus::commit_proxy
