#pragma once

// Whether rows fit on a disk. The distributor starts each rebuild and shard move by this test, and
// `status` predicts its choices with it. docs/design/full-disks.md defines the terms.

#include <algorithm>
#include <map>
#include <vector>

#include "cluster/placement_policy.h"
#include "protocol/node_messages.h"
#include "runtime/disk_space.h"

namespace cirrus {

// The last usable space of a disk, which no single tenant may take.
inline uint64_t compute_disk_margin(uint64_t total_bytes) {
  return std::max(compute_disk_reserve(total_bytes), total_bytes / 100);
}

// The copies of a team differ in size, because only some members may compress. A joiner prefers the
// sources whose tables are at most this large.
inline uint64_t get_max_source_bytes(uint64_t smallest_copy_bytes) {
  return smallest_copy_bytes + smallest_copy_bytes / 8;
}

enum class TransferPurpose : uint8_t {
  // It restores a copy or relieves a full disk. It may use the margin, but leaves a second reserve,
  // so the receiver does not become full.
  repair,
  // It leaves the surplus that ends restrictions, so the receiver has no reason to unload.
  improvement,
};

// The disks of the live nodes, with the transfers that the caller has added.
class DiskSpaceTable {
 public:
  // Nodes that share a disk persist their changes together, but take turns to compact.
  struct WorkingSpace {
    int64_t unpersisted_bytes = 0;
    int64_t compaction_bytes = 0;
    int64_t total_compaction_bytes = 0;
    int64_t log_bytes = 0;
    bool has_open_log = false;
    int64_t incoming_bytes = 0;
  };

  void add_node(const NodeReport& report);

  // These five require that the node has been added, and match those of NodeHealthTable.
  const WorkingSpace& get_working_space(NodeId id) const;
  int64_t get_usable_bytes(NodeId id) const;
  // The usable bytes once the logs on the disk are trimmed. Unlike the free space, it stays the
  // same while recent writes move from the logs to the engines.
  int64_t get_growth_bytes(NodeId id) const;
  int64_t get_surplus_bytes(NodeId id) const;
  int64_t get_release_bytes(NodeId id) const;

  // All further members ignore the nodes that have not been added.

  // Whether each of `receivers` can store `byte_count` more, with the working space that the rows
  // add. A negative count stands for rows that leave.
  bool has_room(NodeSpan receivers, int64_t byte_count, TransferPurpose purpose) const {
    return compute_headroom(receivers, byte_count, purpose) >= 0;
  }
  // The largest count for which has_room() holds. It is below the negated size of the receivers'
  // tables if none does.
  int64_t compute_room(NodeSpan receivers, TransferPurpose purpose) const;
  void add_incoming_bytes(NodeSpan receivers, int64_t byte_count);

  // The size of the largest copy of `members`.
  int64_t get_copy_bytes(NodeSpan members) const;
  // The size of the largest copy that a joiner prefers; see get_max_source_bytes().
  int64_t get_checkpoint_bytes(NodeSpan members) const;
  // The room that a further member needs. An improvement allows for the team's current writes and
  // for an error of the estimate, so that no later one reverses it.
  int64_t estimate_member_bytes(NodeSpan members, TransferPurpose purpose) const;
  bool can_hold_copy(const NodeInfo& node, NodeSpan members, TransferPurpose purpose) const {
    return has_room({&node, 1}, estimate_member_bytes(members, purpose), purpose);
  }
  // Whether a copy leaves the reserve of `node` free, and no less space than one of `members` has.
  // A team whose disks are nearly full can thus regain a lost copy on a disk of their size.
  bool can_match_members(const NodeInfo& node, NodeSpan members) const;

 private:
  struct NodeSpace {
    size_t disk_index = 0;
    DiskSpace disk_space;
    int64_t file_bytes = 0;
    int64_t unpersisted_bytes = 0;
    int64_t compaction_bytes = 0;
    int64_t max_compaction_bytes = 0;
    bool has_complete_copy = false;

    // Its `compaction_bytes` once `file_bytes` has changed by `byte_count`.
    int64_t predict_compaction_bytes(int64_t byte_count) const;
  };

  const NodeSpace* find_node(NodeId id) const;
  int64_t compute_headroom(NodeSpan receivers, int64_t byte_count, TransferPurpose purpose) const;

  std::map<NodeId, NodeSpace> nodes_;
  std::map<std::pair<std::string, uint64_t>, size_t> disk_indexes_;  // By host and device.
  std::vector<WorkingSpace> disks_;
};

}  // namespace cirrus
