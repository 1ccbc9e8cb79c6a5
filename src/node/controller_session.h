#pragma once

#include <functional>

#include "cluster/role.h"
#include "node/elector.h"
#include "node/session_options.h"

namespace cirrus::node {

// Keeps the node registered with the elected controller: sends heartbeats, and receives views.
class ControllerSession {
 public:
  ControllerSession(RoleContext context, const SessionOptions& options, Elector& elector,
                    std::function<NodeReport()> make_report);

  // Whether the current session has delivered a view.
  bool is_registered() const { return is_registered_; }

  // Returns when the controller refuses this process, because another one is the node.
  Future<Error> wait_for_refusal() const { return refusal_; }

 private:
  Task<> follow_controllers();
  Task<> wait_for_other_controller(uint64_t term_id);
  Task<> maintain_registration(Address controller);
  Task<> receive_views(Address controller, uint32_t& failure_count);
  Task<> send_heartbeats(Address controller);

  RoleContext context_;
  SessionOptions options_;
  Elector& elector_;
  std::function<NodeReport()> make_report_;
  bool is_registered_ = false;
  Future<Error> refusal_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
