#include "roles/controller/view_publisher.h"

#include "runtime/combinators.h"

namespace cirrus::controller {

void ViewPublisher::publish(ClusterView view, uint64_t ballot) {
  view.id = {.ballot = ballot, .sequence = ++last_sequence_};
  has_generation_ended_ = false;
  views_.update(std::move(view));
}

Task<> ViewPublisher::serve_node(rpc::StreamWriter<ClusterView>& writer) {
  return race(writer.wait_until_closed(), send_cluster_views(writer));
}

Task<> ViewPublisher::send_cluster_views(rpc::StreamWriter<ClusterView>& writer) {
  for (ViewId sent_id; !writer.is_closed();) {
    while (get_view() == nullptr || get_view()->id == sent_id) co_await views_.wait_for_change();
    co_await writer.wait_until_writable();
    sent_id = get_view()->id;
    ClusterView view = *get_view();
    view.has_generation_ended = has_generation_ended_;
    writer.write(view);
  }
}

}  // namespace cirrus::controller
