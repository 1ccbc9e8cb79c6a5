#pragma once

#include "roles/storage/persistence/disk_format.h"
#include "simulator/cluster/cluster_options.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

// All rows of `range`, in an engine of `team` (any team if kNoTeam) at `min_version` or later.
struct RangeCopy {
  KeyRange range;
  TeamId team = kNoTeam;
  Version min_version = 0;
};

// A copy of a node, opened on a clone of the durable part of its disk.
struct ClonedCopy {
  // Opens the current copy.
  ClonedCopy(Process& process, const ClusterOptions& options);
  // Opens the former copy in the quarantine directory `directory`.
  ClonedCopy(Process& process, const ClusterOptions& options, const std::string& directory);

  DiskDevice device;
  SimulatedFileSystem file_system{device};
  Result<storage::StoredReplica> replica;  // file_not_found without a manifest or a description.
};

enum class CopyPresence : uint8_t { present, absent, unreadable };

// Finds what a storage node would hold after a power loss, by opening the engine on a clone of the
// durable part of its disk. It affects no simulated process.
class DurableCopies {
 public:
  explicit DurableCopies(const ClusterOptions& options) : options_(options) {}

  // `present` may come from a read of up to a second ago, in the same start of `process`.
  CopyPresence find_copy(Process& process, const RangeCopy& copy);

 private:
  struct DiskContent {
    Duration read_time{};
    storage::VersionMarker marker;
    storage::ShardMap shards;

    bool has_copy(const RangeCopy& copy) const;
  };

  Result<DiskContent> read_disk(Process& process) const;

  const ClusterOptions& options_;
  ProcessStates<DiskContent> cached_contents_;
};

}  // namespace cirrus::simulator
