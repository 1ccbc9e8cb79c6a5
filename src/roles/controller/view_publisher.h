#pragma once

#include <optional>

#include "cluster/view_holder.h"
#include "protocol/controller_messages.h"
#include "rpc/responder.h"

namespace cirrus::controller {

// Sends the newest view to every node and client. A slow reader skips the views in between.
class ViewPublisher {
 public:
  // Assigns the view's id. Clients are told only if their part of the view has changed.
  void publish(ClusterView view, uint64_t ballot);

  // Null until the first publication.
  const std::shared_ptr<const ClusterView>& get_view() const { return views_.get(); }

  // Both return when the stream closes.
  Task<> serve_node(rpc::StreamWriter<ClusterView>& writer);
  Task<> serve_client(rpc::StreamWriter<ClientView>& writer);

 private:
  Task<> send_cluster_views(rpc::StreamWriter<ClusterView>& writer);
  Task<> send_client_views(rpc::StreamWriter<ClientView>& writer);

  ViewHolder views_;
  std::optional<ClientView> client_view_;
  Condition client_view_changed_;
  uint64_t last_sequence_ = 0;
};

}  // namespace cirrus::controller
