#include "roles/controller/view_publisher.h"

#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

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
                         .instance_id = view.state.instance_id};
  if (view.distributor) client_view.distributor = view.distributor->get_endpoint();
  return client_view;
}

bool has_same_content(const ClientView& left, ClientView right) {
  right.id = left.id;
  return serialize(left) == serialize(right);
}

}  // namespace

void ViewPublisher::publish(ClusterView view, uint64_t ballot) {
  view.id = {.ballot = ballot, .sequence = ++last_sequence_};
  ClientView client_view = make_client_view(view);
  views_.update(std::move(view));
  if (client_view_ && has_same_content(*client_view_, client_view)) return;
  client_view_ = std::move(client_view);
  client_view_changed_.notify_all();
}

Task<> ViewPublisher::serve_node(rpc::StreamWriter<ClusterView>& writer) {
  return race(writer.wait_until_closed(), send_cluster_views(writer));
}

Task<> ViewPublisher::serve_client(rpc::StreamWriter<ClientView>& writer) {
  return race(writer.wait_until_closed(), send_client_views(writer));
}

Task<> ViewPublisher::send_cluster_views(rpc::StreamWriter<ClusterView>& writer) {
  for (ViewId sent_id; !writer.is_closed();) {
    while (get_view() == nullptr || get_view()->id == sent_id) co_await views_.wait_for_change();
    co_await writer.wait_until_writable();
    sent_id = get_view()->id;
    writer.write(*get_view());
  }
}

Task<> ViewPublisher::send_client_views(rpc::StreamWriter<ClientView>& writer) {
  for (ViewId sent_id; !writer.is_closed();) {
    while (!client_view_ || client_view_->id == sent_id) co_await client_view_changed_.wait();
    co_await writer.wait_until_writable();
    sent_id = client_view_->id;
    writer.write(*client_view_);
  }
}

}  // namespace cirrus::controller
