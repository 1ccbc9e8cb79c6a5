#pragma once

#include <memory>

#include "cluster/role.h"
#include "protocol/coordinator_messages.h"

namespace cirrus {

struct CoordinatorOptions {
  // A controller that has been silent for this long loses its nomination.
  Duration election_lease = 1000ms;
  // An adoption that has enough answers waits this long for the remaining peers.
  Duration adoption_straggler_timeout = 250ms;
  Duration adoption_retry_delay = 200ms;
};

// One replica of the register, and one voter in the election. Every node runs it, so that any
// node can join the coordinators, and a former coordinator can name the current ones.
class Coordinator : public Role {
 public:
  virtual bool is_member() const = 0;

  // The number of the membership in the replica's value, or 0 if it has none.
  virtual uint64_t get_membership_number() const = 0;

  // The stamp of the value in the state file, or zero while the replica is not caught up.
  virtual WriteStamp get_durable_stamp() const = 0;

  // Of the node's newest view, which may precede its restart.
  virtual const History& get_published_history() const = 0;

  // Reports a membership that other coordinators have confirmed.
  virtual void observe_membership(const Membership& membership) = 0;
};

// The name of the coordinator's only file in the data directory.
inline constexpr const char* kCoordinatorFileName = "coordinator";

// Writes the empty state of a new node. Blocking. Afterwards, a missing file counts as damage.
Status format_coordinator_file(FileSystem& file_system);

// `is_new_node` is true if this process has drawn the node id. Fails with unsupported_format.
// `published_history` is that of the newest view that the node has stored.
Task<Result<std::unique_ptr<Coordinator>>> open_coordinator(RoleContext context,
                                                            CoordinatorOptions options,
                                                            bool is_new_node,
                                                            History published_history = {});

}  // namespace cirrus
