#pragma once

#include <memory>

#include "node/link_monitor.h"
#include "node/node.h"

namespace cirrus::node {

// Makes the node a candidate, and runs the controller for each term that it wins.
class ControllerHost {
 public:
  ControllerHost(RoleContext context, const NodeOptions& options, Elector& elector,
                 const LinkMonitor& links);

  // Null outside a term.
  const Role* get_controller() const { return controller_.get(); }

  // Ends a running term, and the candidacy for good.
  void withdraw();

 private:
  Task<> serve_terms();
  Task<> wait_until_term_ends(uint64_t term_id);
  Task<> resign_on_failure();
  Task<> follow_fitness();
  Task<> extend_leases();

  RoleContext context_;
  const NodeOptions& options_;
  Elector& elector_;
  const LinkMonitor& links_;
  std::unique_ptr<Role> controller_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
