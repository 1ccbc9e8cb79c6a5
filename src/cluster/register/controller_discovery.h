#pragma once

#include <functional>

#include "protocol/cluster_file.h"
#include "rpc/transport.h"

namespace cirrus {

// Finds the elected controller through the coordinators, for nodes, clients and tools.
class ControllerDiscovery {
 public:
  // Called with each new coordinator set or incarnation, so that the owner can rewrite its cluster
  // file.
  using ChangeCallback = std::function<void(const ClusterFile&)>;

  ControllerDiscovery(rpc::Transport& transport, ClusterFile cluster_file,
                      ChangeCallback on_change = {});

  // Asks the coordinators once, and returns as soon as a majority agrees, or else the best answer
  // after a short timeout. The result is a hint. Fails with their refusal if a majority
  // refuses the connection, with wrong_cluster if a majority
  // runs another instance than that of the transport, and otherwise with unavailable and a message
  // that names the cause.
  Task<Result<Address>> find_controller();

  // Adopts the coordinators of a view that is newer than all earlier ones.
  void update_coordinators(std::vector<Address> coordinators);

  void update_incarnation(const ClusterIncarnation& incarnation,
                          bool has_earlier_incarnation = true);

  const ClusterFile& get_cluster_file() const { return cluster_file_; }

 private:
  Status check_instance(uint64_t confirmed_id) const;

  rpc::Transport& transport_;
  ClusterFile cluster_file_;
  ChangeCallback on_change_;
};

}  // namespace cirrus
