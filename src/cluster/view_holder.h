#pragma once

#include <memory>
#include <utility>

#include "protocol/cluster_state.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus {

// The newest ClusterView that a node has received.
class ViewHolder {
 public:
  // Null until the first view arrives. Copy the pointer to keep a view across a suspension.
  const std::shared_ptr<const ClusterView>& get() const { return view_; }

  // Ignores a view that is not newer than the current one.
  void update(ClusterView view) {
    if (view_ != nullptr && view.id <= view_->id) return;
    view_ = std::make_shared<const ClusterView>(std::move(view));
    changed_.notify_all();
  }

  Suspension wait_for_change(Duration timeout = kNoTimeout) { return changed_.wait(timeout); }

  // Returns once `generation` or a later one is published.
  Task<> wait_for_generation(GenerationId generation) {
    while (view_ == nullptr || view_->get_generation().id < generation) co_await changed_.wait();
  }

 private:
  std::shared_ptr<const ClusterView> view_;
  Condition changed_;
};

}  // namespace cirrus
