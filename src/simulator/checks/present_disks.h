#pragma once

#include <map>
#include <memory>
#include <vector>

#include "roles/log/log_entries.h"
#include "simulator/checks/durable_copies.h"
#include "simulator/world.h"

namespace cirrus::simulator {

// The streams of each log, by its service id.
using LogStreams = std::map<rpc::ServiceId, log_role::StreamSelector>;

// What the disks of the running nodes hold at one instant. It reads clones of their files, and
// shares no code with the inventories or the planner of `cirruskv recover`.
class PresentDisks {
 public:
  PresentDisks(const ProcessList& nodes, const ClusterOptions& options, const LogStreams& streams);

  // Returns a node whose copy has `key`, or whose copy the present logs continue to the write of
  // `key` at `version`. Returns null if there is none.
  const Process* find_row_holder(BytesView key, Version version) const;

  // Returns a node whose copy owns all of `range`, and which the present logs continue to their
  // end without a change of its ranges. Returns null if there is none.
  const Process* find_current_holder(const KeyRange& range) const;

 private:
  // The log has the versions in (begin_version, end_version].
  struct Log {
    log_role::StreamSelector streams;
    Version begin_version = 0;
    Version end_version = 0;
    std::vector<log_role::LogEntry> entries;
  };

  struct Copy {
    const Process* node = nullptr;
    std::unique_ptr<ClonedCopy> clone;
    storage::ShardMap shards;
    std::map<Version, Bytes> later_entries;  // Of its stream, up to the first gap in the logs.
    bool reaches_end_of_logs = false;
  };

  void add_copy(const Process& node, std::unique_ptr<ClonedCopy> clone);
  void read_logs(Process& node, const LogStreams& streams);
  void collect_later_entries(Copy& copy) const;
  bool is_in_later_streams(BytesView key, Version copy_version, Version version) const;
  bool is_in_all_log_groups(Version version) const;

  std::vector<Log> logs_;  // Sorted by `begin_version`.
  std::vector<Copy> copies_;
};

}  // namespace cirrus::simulator
