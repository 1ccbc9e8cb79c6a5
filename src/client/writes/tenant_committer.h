#pragma once

// Sends changes of tenants, quotas and feeds so that each applies at most once.

#include <functional>

#include "client/database_context.h"
#include "protocol/tenant_messages.h"

namespace cirrus::client {

// Before each transmission, lists the first tenant in `names`, lets `prepare` complete `request`
// from that listing, and sets the id and the versions. After any error but
// commit_unknown_result_fatal and commit_outcome_denied, the change has not applied and never will.
// Returns the commit version.
// `Request` is ChangeTenantsRequest, SetTenantQuotaRequest or ChangeFeedRequest.
template <typename Request>
Task<Result<Version>> commit_tenant_request(DatabaseContext& context, Request& request,
                                            KeyRange names,
                                            std::function<Status(const ListTenantsReply&)> prepare);

}  // namespace cirrus::client
