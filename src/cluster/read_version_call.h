#pragma once

#include "cluster/role.h"
#include "protocol/proxy_messages.h"

namespace cirrus {

// Asks a random read version proxy of the node's view for a version that includes every commit
// that was acknowledged before the call.
inline Task<Result<Version>> fetch_read_version(const RoleContext& context, Duration timeout) {
  const std::shared_ptr<const ClusterView> view = context.views.get();
  if (view == nullptr || view->read_version_proxies.empty()) {
    co_return Error{ErrorCode::unavailable, "no read version proxy runs"};
  }
  const RoleInstance& proxy = context.runtime.get_random().draw_element(view->read_version_proxies);
  auto call =
      context.transport.call(proxy.get_endpoint(), ReadVersionRequest{.transaction_count = 0});
  const Result<ReadVersionReply> reply = co_await call.get_result(timeout);
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  co_return reply->version;
}

}  // namespace cirrus
