#pragma once

#include <memory>

#include "node/link_monitor.h"
#include "node/node.h"
#include "roles/controller/controller.h"

namespace cirrus::node {

// Makes the node a candidate, and runs the controller for each term that it wins.
class ControllerHost {
 public:
  ControllerHost(RoleContext context, const NodeOptions& options, Elector& elector,
                 const LinkMonitor& links);

  // Null outside a term.
  const Role* get_controller() const { return controller_.get(); }

  // Returns the recovery that this node's last term left unfinished, until a later generation
  // is published.
  std::optional<UnfinishedRecovery> find_unfinished_recovery() const;

  // Ends a running term, and the candidacy for good.
  void withdraw();

 private:
  Task<> serve_terms();
  void stop_controller();
  Task<> wait_until_term_ends(uint64_t term_id);
  Task<> resign_on_failure();
  Task<> follow_fitness();
  void resign_for_undrained_node(const ClusterView& view);
  Task<> extend_leases();

  RoleContext context_;
  const NodeOptions& options_;
  Elector& elector_;
  const LinkMonitor& links_;
  std::unique_ptr<ControllerRole> controller_;
  std::optional<UnfinishedRecovery> unfinished_recovery_;  // As of `term_end_time_`.
  Instant term_end_time_;
  uint32_t hand_over_count_ = 0;  // The resignations of resign_for_undrained_node().
  Instant next_hand_over_time_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
