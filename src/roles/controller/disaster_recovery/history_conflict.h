#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "roles/controller/controller_context.h"
#include "roles/controller/view_publisher.h"

namespace cirrus::controller {

struct HistoryConflict {
  Address node;  // The controller or a coordinator of the other history, which has answered.
  std::vector<Address> coordinators;
  std::optional<Address> controller;  // Empty unless it has published a view.
};

// Detects a second controller of this cluster whose published history conflicts with that of this
// one. Both may have acknowledged commits, so no generation may run until an operator stops one.
// The conflict outlives the terms of both controllers: the recovery records the other history's
// coordinators in the register, and the conflict lasts while one of them holds that history.
class HistoryConflictMonitor {
 public:
  HistoryConflictMonitor(const ControllerContext& context, const ViewPublisher& publisher);

  // Has the next check examine the controller of the view of `node`.
  void add_suspect_node(const Address& node) { suspect_nodes_.insert(node); }
  void handle_conflict(HistoryConflictMessage message);

  // Returns a node of the other history, or nothing while no conflict is known. A conflict in the
  // register counts from the claim until the checks have shown its end.
  std::optional<Address> get_conflicting_node() const;

  // Empty unless a check of this term has confirmed the conflict.
  const std::optional<HistoryConflict>& get_confirmed_conflict() const { return conflict_; }

 private:
  Task<> run_checks();
  Task<std::optional<HistoryConflict>> find_conflict(std::set<Address> coordinators);
  Task<std::map<Address, RegisterValue>> read_conflicting_values(std::set<Address> coordinators);
  const ClusterState& get_own_state() const;
  Task<std::set<Address>> find_controllers(std::vector<Address> nodes);
  Task<std::optional<HistoryConflict>> find_conflict_with_controller(Address controller);
  Task<> notify_conflicting_controller(Address controller);

  ControllerContext context_;
  const ViewPublisher& publisher_;
  std::set<Address> suspect_nodes_;
  std::set<Address> suspect_coordinators_;
  std::optional<HistoryConflict> conflict_;
  // The register's `conflicting_coordinators` when the last conflict ended.
  std::vector<Address> stopped_coordinators_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
