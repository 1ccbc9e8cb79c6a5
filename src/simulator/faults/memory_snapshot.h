#pragma once

#include "simulator/cluster/message_tap.h"

namespace cirrus::simulator {

// A snapshot of a log node with its memory. The simulator cannot copy a process, so the node
// restarts from the disk of the snapshot, and its fence replies arrive with `has_restarted`
// cleared.
class MemorySnapshot {
 public:
  explicit MemorySnapshot(Process& node) : node_(node), disk_(node.snapshot_disk()) {}

  // Requires: `tap` is attached to all nodes, and `log` was open when the snapshot was taken.
  void resume_log(MessageTap& tap, rpc::ServiceId log) const;

 private:
  Process& node_;
  DiskImage disk_;
};

}  // namespace cirrus::simulator
