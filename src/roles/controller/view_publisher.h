#pragma once

#include "cluster/view_holder.h"
#include "protocol/node_messages.h"
#include "rpc/responder.h"

namespace cirrus::controller {

// Sends the newest view to every node. A slow reader skips the views in between.
class ViewPublisher {
 public:
  // Assigns the view's id.
  void publish(ClusterView view, uint64_t ballot);

  // Null until the first publication.
  const std::shared_ptr<const ClusterView>& get_view() const { return views_.get(); }

  // Records that the generation of the current view has ended.
  void end_generation() { has_generation_ended_ = true; }

  // Whether the node may be a restored snapshot from before the view's generation, which has ended.
  // The view would replace the stored state that names the snapshot's logs.
  bool must_withhold_view(const NodeReport& report) const;

  // Returns once the view has at least the node's generation, and need not be withheld from it.
  Task<> wait_for_suitable_view(NodeReport report);

  // Returns when the stream closes.
  Task<> serve_node(rpc::StreamWriter<ClusterView>& writer);

 private:
  Task<> send_cluster_views(rpc::StreamWriter<ClusterView>& writer);

  ViewHolder views_;
  uint64_t last_sequence_ = 0;
  bool has_generation_ended_ = false;
};

}  // namespace cirrus::controller
