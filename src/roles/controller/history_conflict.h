#pragma once

#include <optional>
#include <set>

#include "roles/controller/controller_context.h"
#include "roles/controller/view_publisher.h"

namespace cirrus::controller {

// Detects a second controller of this cluster whose published history conflicts with that of this
// one. Both may have acknowledged commits, so no generation may run until an operator stops one.
class HistoryConflictMonitor {
 public:
  HistoryConflictMonitor(const ControllerContext& context, const ViewPublisher& publisher);

  // Has the next check examine the controller of the view of `node`.
  void add_suspect_node(const Address& node) { suspect_nodes_.insert(node); }
  void handle_conflict(HistoryConflictMessage message);

  // Empty while no conflict is known.
  const std::optional<Address>& get_conflicting_controller() const {
    return conflicting_controller_;
  }

 private:
  Task<> run_checks();
  Task<std::set<Address>> find_controllers(std::vector<Address> nodes);
  Task<bool> is_controller_conflicting(Address controller);
  Task<> notify_conflicting_controller(Address controller);

  ControllerContext context_;
  const ViewPublisher& publisher_;
  std::set<Address> suspect_nodes_;
  std::optional<Address> conflicting_controller_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
