#pragma once

#include "cluster/view_holder.h"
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
  bool has_generation_ended() const { return has_generation_ended_; }

  Task<> wait_for_generation(GenerationId generation) {
    return views_.wait_for_generation(generation);
  }

  // Returns when the stream closes.
  Task<> serve_node(rpc::StreamWriter<ClusterView>& writer);

 private:
  Task<> send_cluster_views(rpc::StreamWriter<ClusterView>& writer);

  ViewHolder views_;
  uint64_t last_sequence_ = 0;
  bool has_generation_ended_ = false;
};

}  // namespace cirrus::controller
