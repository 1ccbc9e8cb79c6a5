#include "roles/storage/lifecycle/metadata_gate.h"

#include "protocol/proxy_messages.h"
#include "roles/storage/transfer/copy_confirmation.h"

namespace cirrus::storage {

bool MetadataGate::is_current() const {
  const ClusterView* view = context_.views.get().get();
  return view != nullptr && (has_reached_read_version_ || !is_copy_outside_history()) &&
         context_.metadata.get_position() >= get_required_position() &&
         !context_.metadata.get_metadata().is_salvage_pending(view->state.history);
}

Task<> MetadataGate::wait_until_current() {
  co_await context_.views.wait_for_generation(0);
  while (!is_current()) {
    if (is_copy_outside_history() && !has_reached_read_version_) {
      co_await try_to_reach_read_version();
    } else if (context_.metadata.get_position() < get_required_position()) {
      co_await context_.metadata.wait_for_position(get_required_position(), kMaxRebuildDelay);
    } else {
      co_await context_.metadata.wait_for_change();
    }
  }
}

bool MetadataGate::is_copy_outside_history() const {
  const CopyDescription& copy = lifecycle_.get_stale_copy();
  return lifecycle_.is_stale() &&
         !context_.views.get()->state.history.contains(copy.point, copy.team);
}

Version MetadataGate::get_required_position() const {
  if (is_copy_outside_history()) return context_.views.get()->get_generation().start_version;
  return lifecycle_.get_membership().joined_version;
}

// A view that is older than the copy also lacks its timeline. Only a current view lets the metadata
// reach a new read version.
Task<> MetadataGate::try_to_reach_read_version() {
  const std::vector<RoleInstance> proxies = context_.views.get()->read_version_proxies;
  if (!proxies.empty()) {
    const RoleInstance& proxy = context_.runtime.get_random().draw_element(proxies);
    auto call = context_.transport.call(proxy.get_endpoint(), ReadVersionRequest{});
    const auto reply = co_await call.get_result(kMaxRebuildDelay);
    if (reply.is_ok()) {
      has_reached_read_version_ =
          co_await context_.metadata.wait_for_position(reply->version, kMaxRebuildDelay);
    }
  }
  if (!has_reached_read_version_) co_await sleep_for(kConfirmationInterval);
}

}  // namespace cirrus::storage
