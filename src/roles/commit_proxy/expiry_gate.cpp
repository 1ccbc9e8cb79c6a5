#include "roles/commit_proxy/expiry_gate.h"

#include "base/probe.h"
#include "protocol/expiry_messages.h"

namespace cirrus::commit_proxy {
namespace {

constexpr size_t kMaxHeldCount = 4096;
constexpr Duration kMaxHoldDuration = 1s;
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
  if (transaction->request.expiry_spans.empty() || prepare_commit(transaction->request)) {
    return consume_(std::move(transaction));
  }
  if (held_.size() == kMaxHeldCount) return transaction->responder.fail(make_hold_error());
  CIRRUS_PROBE("a commit with deadlines is held");
  transaction->queue_time = context_.runtime.get_time();
  held_.push_back(std::move(transaction));
  if (held_.size() == 1) tasks_.spawn(release_held_transactions());
}

bool ExpiryGate::prepare_commit(const CommitRequest& request) {
  const bool has_time = !has_time_to_live(request) || clock_.find_time().has_value();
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
    co_await sleep_for(kCheckInterval);
    for (TransactionPointer& transaction : std::exchange(held_, {})) {
      if (prepare_commit(transaction->request)) {
        consume_(std::move(transaction));
      } else if (context_.runtime.get_time() - transaction->queue_time >= kMaxHoldDuration) {
        transaction->responder.fail(make_hold_error());
      } else {
        held_.push_back(std::move(transaction));
      }
    }
  } while (!held_.empty());
}

}  // namespace cirrus::commit_proxy
