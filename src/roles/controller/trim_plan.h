#pragma once

#include <vector>

#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "roles/controller/backup_hold.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// The committed metadata at `position`.
struct MetadataPosition {
  const Metadata& metadata;
  Version position = 0;
  Version snapshot_version = 0;
};

// The version up to which no reader needs each stream. Released team members are no readers.
class TrimPlan {
 public:
  TrimPlan(const MetadataPosition& committed, const NodeRegistry& registry,
           bool has_backup = false);

  // Returns the trim version of each of the generation's log groups.
  std::vector<Version> get_trim_versions(const Generation& generation) const;

  // The same as messages, which let the logs trim past the teams that block their trim.
  std::vector<TrimMessage> make_messages(const Generation& generation) const;

  // Removes the oldest generations, up to the first one that a reader still needs.
  void retire_generations(ClusterState& state) const;

 private:
  struct StreamTrim {
    StreamId stream = 0;
    Version version = 0;
    bool is_held = false;  // See Team::is_blocking_trim.
  };

  std::vector<Version> compute_trim_versions(const Generation& generation,
                                             Version max_version) const;

  // Above this version a team may be created, with its stream in any group, or a released member
  // may be retained again.
  Version metadata_position_;
  std::vector<StreamTrim> streams_;
  BackupHold backup_hold_;
};

}  // namespace cirrus::controller
