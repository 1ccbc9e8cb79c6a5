#include "client/writes/tenant_committer.h"

#include "base/probe.h"
#include "protocol/feed_messages.h"

namespace cirrus::client {
namespace {

Error make_unknown_outcome_error(const Error& cause) {
  const bool is_denied = rpc::is_refusal(cause);
  return make_error(
      is_denied ? ErrorCode::commit_outcome_denied : ErrorCode::commit_unknown_result_fatal,
      "the change may have applied, but its outcome cannot be determined: {}", cause.to_string());
}

// Succeeds if the change has applied, and fails with commit_expired if it never will.
Task<Result<TenantChangeReply>> resolve_outcome(ProxyCaller& distributor,
                                                CancelTenantChangeRequest request) {
  const Result<RequestOutcome> outcome = co_await distributor.call_until_answered(request);
  if (!outcome.is_ok()) co_return make_unknown_outcome_error(outcome.get_error());
  if (!outcome->is_applied) co_return Error{ErrorCode::commit_expired, {}};
  CIRRUS_PROBE("client finds that a tenant change with a lost reply applied");
  co_return TenantChangeReply{outcome->commit_version};
}

}  // namespace

template <typename Request>
Task<Result<Version>> commit_tenant_request(
    DatabaseContext& context, Request& request, KeyRange names,
    std::function<Status(const ListTenantsReply&)> prepare) {
  const Status connected = co_await context.follower.wait_for_view();
  CIRRUS_CO_RETURN_IF_ERROR(connected);
  const ListTenantsRequest list_request{std::move(names), 1};
  for (uint32_t failure_count = 0;;) {
    const Result<ListTenantsReply> listing =
        co_await context.call_and_confirm_history(context.distributor, list_request);
    CIRRUS_CO_RETURN_IF_ERROR(listing);
    const std::optional<size_t> index = context.distributor.choose_instance();
    if (!index.has_value()) continue;

    request.request_id = draw_identifier(context.runtime.get_random());
    request.metadata_version = listing->metadata_version;
    request.expiry_version =
        listing->committed_version + context.follower.get_view()->limits.max_commit_expiry;
    CIRRUS_CO_RETURN_IF_ERROR(prepare(*listing));
    Result<TenantChangeReply> reply = co_await context.distributor.call_instance(*index, request);
    const bool is_reply_lost =
        !reply.is_ok() && reply.get_error().get_class() == ErrorClass::unknown_outcome;
    if (is_reply_lost) {
      reply = co_await resolve_outcome(context.distributor,
                                       {request.request_id, request.metadata_version});
      if (reply.has_error(ErrorCode::history_diverged)) {
        co_return make_unknown_outcome_error(reply.get_error());
      }
    }
    if (reply.is_ok() || is_reply_lost) {
      // A restored cluster has no record of a change that applied before the restore. The new read
      // version also lets the client detect a later loss of the change.
      const Status history = co_await context.read_versions.confirm_history();
      if (history.has_error(ErrorCode::history_diverged)) {
        co_return make_unknown_outcome_error(history.get_error());
      }
    }
    if (reply.is_ok()) co_return reply->commit_version;
    if (is_final_error(reply.get_error())) co_return reply.get_error();
    co_await context.follower.back_off(failure_count++);
  }
}

template Task<Result<Version>> commit_tenant_request(
    DatabaseContext&, ChangeTenantsRequest&, KeyRange,
    std::function<Status(const ListTenantsReply&)>);
template Task<Result<Version>> commit_tenant_request(
    DatabaseContext&, SetTenantQuotaRequest&, KeyRange,
    std::function<Status(const ListTenantsReply&)>);
template Task<Result<Version>> commit_tenant_request(
    DatabaseContext&, ChangeFeedRequest&, KeyRange, std::function<Status(const ListTenantsReply&)>);

}  // namespace cirrus::client
