#include "node/client_view_service.h"

#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

constexpr Duration kContactCheckInterval = 200ms;

std::vector<rpc::Endpoint> get_endpoints(const std::vector<RoleInstance>& instances) {
  std::vector<rpc::Endpoint> endpoints;
  endpoints.reserve(instances.size());
  for (const RoleInstance& instance : instances) endpoints.push_back(instance.get_endpoint());
  return endpoints;
}

ClientView make_client_view(const ClusterView& view) {
  ClientView client_view{.id = view.id,
                         .generation = view.get_generation().id,
                         .limits = view.state.limits,
                         .coordinators = view.state.get_coordinator_addresses(),
                         .read_version_proxies = get_endpoints(view.read_version_proxies),
                         .commit_proxies = get_endpoints(view.transaction_roles.commit_proxies),
                         .instance_id = view.state.instance_id,
                         .lineage = view.state.history.lineage,
                         .former_coordinators = view.state.former_coordinators,
                         .forced_version = view.state.history.forced_timeline.start_version};
  if (view.distributor) client_view.distributor = view.distributor->get_endpoint();
  const History& history = view.state.history;
  const auto add_jump = [&](const Timeline& timeline) {
    // Later recoveries were lossless.
    if (timeline.start_version == 0 || timeline.start_version > history.branch_version) return;
    client_view.skipped_versions.push_back(
        {timeline.get_fork_version(std::nullopt), timeline.start_version});
  };
  add_jump(history.forced_timeline);
  std::ranges::for_each(history.retired_branches, add_jump);
  std::ranges::for_each(history.timelines, add_jump);
  for (const Timeline& timeline : history.raised_timelines) {
    client_view.skipped_versions.push_back({timeline.fork_version, timeline.start_version});
  }
  if (view.state.accepted_loss_version != 0) {
    client_view.skipped_versions.push_back({0, view.state.accepted_loss_version});
  }
  return client_view;
}

bool has_same_content(const ClientView& left, ClientView right) {
  right.id = left.id;
  return serialize(left) == serialize(right);
}

}  // namespace

ClientViewService::ClientViewService(RoleContext context, std::function<bool()> is_view_current)
    : context_(context),
      is_view_current_(std::move(is_view_current)),
      service_(context.transport, kClientViewService),
      tasks_(context.runtime.get_scheduler()) {
  service_.add_handler(this, &ClientViewService::handle_watch);
  tasks_.spawn(follow_views());
}

Task<> ClientViewService::follow_views() {
  ViewId converted_id;
  for (bool was_current = false;;) {
    co_await context_.views.wait_for_change(
        get_time_until_tick(context_.runtime, kContactCheckInterval));
    const bool is_current = is_view_current_();
    if (!std::exchange(was_current, is_current) && is_current) changed_.notify_all();
    const ClusterView* cluster_view = context_.views.get().get();
    if (cluster_view == nullptr || cluster_view->id == converted_id) continue;
    converted_id = cluster_view->id;
    ClientView view = make_client_view(*cluster_view);
    if (view_.has_value() && has_same_content(*view_, view)) continue;
    view_ = std::move(view);
    changed_.notify_all();
  }
}

Task<> ClientViewService::handle_watch(WatchClientViewRequest /*request*/,
                                       rpc::StreamWriter<ClientView> writer) {
  if (!view_.has_value()) co_return writer.fail({ErrorCode::unavailable, "the node has no view"});
  co_await race(writer.wait_until_closed(), send_views(writer));
}

Task<> ClientViewService::send_views(rpc::StreamWriter<ClientView>& writer) {
  // The first view ends the client's search, and binds a new client to the cluster instance.
  while (!is_view_current_()) co_await changed_.wait();
  while (co_await writer.wait_until_writable()) {
    const ViewId sent_id = view_->id;
    writer.write(*view_);
    while (view_->id == sent_id) co_await changed_.wait();
    Semaphore::Permit permit(update_budget_, 1);
    co_await permit.wait_until_granted();
    co_await wait_for_phase(TurnPhase::next_turn);
  }
}

}  // namespace cirrus::node
