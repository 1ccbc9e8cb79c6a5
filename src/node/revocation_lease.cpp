#include "node/revocation_lease.h"

#include <algorithm>

#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

// Above the read window, so the node has no version that a running transaction could need.
constexpr Duration kLeaseDuration = 10s;
constexpr Duration kCheckInterval = 200ms;

}  // namespace

void expire_revocation_lease(const RoleContext& context) {
  context.transport.set_request_filter([context](const rpc::RequestOrigin& origin) -> Status {
    if (!origin.is_client || origin.service != context.node.get_storage_endpoint().service)
      return {};
    return make_error(
        ErrorCode::process_behind,
        "{} reaches neither a controller nor a running generation, and may have missed "
        "revocations; see `cirruskv status`",
        context.node.address.to_string());
  });
}

Task<> maintain_revocation_lease(RoleContext context, std::function<bool()> is_view_current,
                                 std::function<Version()> get_committed_version) {
  std::optional<Instant> expiry_time;
  for (Version newest_version = get_committed_version();;) {
    const Version version = get_committed_version();
    const Instant now = context.runtime.get_time();
    // The first version of a copy comes from the disk.
    if (is_view_current() || (newest_version > 0 && version > newest_version)) {
      expiry_time = now + kLeaseDuration;
      context.transport.set_request_filter({});
    } else if (expiry_time.has_value() && now >= *expiry_time) {
      expiry_time.reset();
      expire_revocation_lease(context);
    }
    newest_version = std::max(newest_version, version);
    co_await context.views.wait_for_change(get_time_until_tick(context.runtime, kCheckInterval));
  }
}

}  // namespace cirrus::node
