#pragma once

#include <memory>
#include <optional>

#include "client/options.h"
#include "cluster/controller_discovery.h"
#include "protocol/controller_messages.h"

namespace cirrus::client {

// Keeps the newest ClientView. The controller's stream is not monitored. When requests fail or
// stall, and at long intervals otherwise, the follower checks the controller by opening the stream
// again. If no view arrives, it asks the coordinators for the controller.
class ViewFollower {
 public:
  ViewFollower(rpc::Transport& transport, ClusterFile cluster_file, const DatabaseOptions& options);

  // Null until the first view arrives. The pointer is invalid after a suspension.
  const ClientView* get_view() const { return view_.has_value() ? &*view_ : nullptr; }

  // Fails with a permanent connection error, or after `timeout` with the last cause.
  Task<Status> wait_for_view(Duration timeout = kNoTimeout);

  // Fails with wrong_cluster while the coordinators belong to another cluster or instance than the
  // view. The follower never changes its instance, because the client's ids and versions cannot.
  Status check_cluster() const;

  // Reports that a role in the view failed or stalled.
  void suspect_view();

  // Reports the same, and sleeps for a backoff delay or until the view changes.
  Suspension back_off(uint32_t failure_count);

 private:
  Task<> follow_controllers();
  Task<> search_controller();
  void open_stream();
  Task<> read_views(Address controller);
  void adopt_view(ClientView view);

  rpc::Transport& transport_;
  Runtime& runtime_;
  const DatabaseOptions& options_;
  ControllerDiscovery discovery_;
  std::optional<ClientView> view_;
  Error connection_error_{ErrorCode::unavailable, "no coordinator has answered yet"};
  bool is_view_suspected_ = false;
  Address controller_;
  // Whether the current stream has delivered a view and has not ended.
  bool is_stream_live_ = false;
  // The checks since the view last changed.
  uint32_t check_count_ = 0;
  Condition stream_ended_;
  Condition view_changed_;
  Condition view_suspected_;
  TaskGroup stream_task_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
