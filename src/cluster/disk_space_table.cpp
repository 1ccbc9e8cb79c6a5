#include "cluster/disk_space_table.h"

#include <numeric>
#include <set>

namespace cirrus {
namespace {

// An improvement adds this fraction to the size of a copy.
constexpr int64_t kCopyErrorDivisor = 8;

// Above any disk, and far below an overflow of the sums of reported sizes.
constexpr uint64_t kMaxReportedBytes = uint64_t{1} << 52;

int64_t to_signed_bytes(uint64_t byte_count) {
  return static_cast<int64_t>(std::min(byte_count, kMaxReportedBytes));
}

int64_t get_reserve(const DiskSpace& space) {
  return to_signed_bytes(compute_disk_reserve(space.total_bytes));
}

int64_t get_margin(const DiskSpace& space) {
  return to_signed_bytes(compute_disk_margin(space.total_bytes));
}

}  // namespace

void DiskSpaceTable::add_node(const NodeReport& report) {
  const auto [position, is_new_disk] = disk_indexes_.try_emplace(
      {report.node.address.host, report.disk_space.device_id}, disks_.size());
  if (is_new_disk) disks_.emplace_back();
  const StorageProgress progress = report.storage.value_or(StorageProgress());
  const NodeSpace& node = nodes_[report.node.id] = {
      .disk_index = position->second,
      .disk_space = report.disk_space,
      .file_bytes = to_signed_bytes(progress.file_bytes.value_or(progress.stored_bytes)),
      .unpersisted_bytes = to_signed_bytes(progress.unpersisted_bytes),
      .compaction_bytes = to_signed_bytes(progress.compaction_bytes),
      .max_compaction_bytes = to_signed_bytes(progress.max_compaction_bytes),
      .has_complete_copy = progress.has_complete_copy};
  WorkingSpace& disk = disks_[node.disk_index];
  disk.unpersisted_bytes += node.unpersisted_bytes;
  disk.compaction_bytes = std::max(disk.compaction_bytes, node.compaction_bytes);
  disk.total_compaction_bytes += node.compaction_bytes;
  for (const RoleHealth& role : report.roles) {
    disk.log_bytes += to_signed_bytes(role.reclaimable_bytes);
    // A closed log always reports a failure.
    disk.has_open_log |= role.reclaimable_bytes > 0 && !role.failure.has_value();
  }
}

const DiskSpaceTable::NodeSpace* DiskSpaceTable::find_node(NodeId id) const {
  const auto entry = nodes_.find(id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

const DiskSpaceTable::WorkingSpace& DiskSpaceTable::get_working_space(NodeId id) const {
  return disks_[nodes_.at(id).disk_index];
}

int64_t DiskSpaceTable::get_usable_bytes(NodeId id) const {
  const NodeSpace& node = nodes_.at(id);
  const WorkingSpace& disk = disks_[node.disk_index];
  return to_signed_bytes(node.disk_space.available_bytes) - disk.incoming_bytes -
         get_reserve(node.disk_space) - disk.unpersisted_bytes - disk.compaction_bytes;
}

int64_t DiskSpaceTable::get_growth_bytes(NodeId id) const {
  const WorkingSpace& disk = get_working_space(id);
  // If the trim never comes, only an open log refuses growth before the reserve is used up.
  return get_usable_bytes(id) + (disk.has_open_log ? disk.log_bytes : 0);
}

// The working space counts a second time, because a running batch or compaction lowers the free
// space while its bytes are still set aside. That must not make the team full.
int64_t DiskSpaceTable::get_surplus_bytes(NodeId id) const {
  const WorkingSpace& disk = get_working_space(id);
  return get_growth_bytes(id) - get_margin(nodes_.at(id).disk_space) - disk.unpersisted_bytes -
         disk.compaction_bytes;
}

int64_t DiskSpaceTable::get_release_bytes(NodeId id) const {
  return get_margin(nodes_.at(id).disk_space) + get_working_space(id).compaction_bytes;
}

int64_t DiskSpaceTable::NodeSpace::predict_compaction_bytes(int64_t byte_count) const {
  return compaction_bytes + std::clamp<int64_t>(file_bytes + byte_count, 0, max_compaction_bytes) -
         std::min(file_bytes, max_compaction_bytes);
}

// Returns the bytes that the tightest disk keeps above the threshold of `purpose`.
int64_t DiskSpaceTable::compute_headroom(NodeSpan receivers, int64_t byte_count,
                                         TransferPurpose purpose) const {
  int64_t min_headroom = INT64_MAX;
  for (const NodeInfo& receiver : receivers) {
    const NodeSpace* node = find_node(receiver.id);
    if (node == nullptr) continue;
    const int64_t added_bytes =
        byte_count * std::ranges::count_if(receivers, [&](const NodeInfo& other) {
          const NodeSpace* other_node = find_node(other.id);
          return other_node != nullptr && other_node->disk_index == node->disk_index;
        });
    const int64_t compaction_bytes = disks_[node->disk_index].compaction_bytes;
    int64_t compaction_growth = node->predict_compaction_bytes(byte_count) - compaction_bytes;
    if (node->compaction_bytes < compaction_bytes)
      compaction_growth = std::max<int64_t>(compaction_growth, 0);
    // A compaction counts once in the usable bytes, again in the surplus, and again for a release.
    const int64_t headroom =
        purpose == TransferPurpose::repair
            ? get_usable_bytes(receiver.id) - get_reserve(node->disk_space) - compaction_growth
            : get_surplus_bytes(receiver.id) - get_release_bytes(receiver.id) -
                  3 * compaction_growth;
    min_headroom = std::min(min_headroom, headroom - added_bytes);
  }
  return min_headroom;
}

int64_t DiskSpaceTable::compute_room(NodeSpan receivers, TransferPurpose purpose) const {
  const int64_t headroom = compute_headroom(receivers, 0, purpose);
  if (headroom == INT64_MAX) return 0;
  int64_t fitting_bytes = headroom >= 0 ? 0 : -get_copy_bytes(receivers) - 1;
  for (int64_t excessive_bytes = std::max<int64_t>(headroom + 1, 0);
       excessive_bytes - fitting_bytes > 1;) {
    const int64_t middle = std::midpoint(fitting_bytes, excessive_bytes);
    (has_room(receivers, middle, purpose) ? fitting_bytes : excessive_bytes) = middle;
  }
  return fitting_bytes;
}

void DiskSpaceTable::add_incoming_bytes(NodeSpan receivers, int64_t byte_count) {
  CIRRUS_ASSERT(byte_count >= 0);
  for (const NodeInfo& receiver : receivers) {
    const auto entry = nodes_.find(receiver.id);
    if (entry == nodes_.end()) continue;
    NodeSpace& node = entry->second;
    node.compaction_bytes = node.predict_compaction_bytes(byte_count);
    node.file_bytes += byte_count;
    WorkingSpace& disk = disks_[node.disk_index];
    disk.compaction_bytes = std::max(disk.compaction_bytes, node.compaction_bytes);
    disk.incoming_bytes += byte_count;
  }
}

int64_t DiskSpaceTable::get_copy_bytes(NodeSpan members) const {
  int64_t byte_count = 0;
  for (const NodeInfo& member : members) {
    if (const NodeSpace* node = find_node(member.id))
      byte_count = std::max(byte_count, node->file_bytes);
  }
  return byte_count;
}

int64_t DiskSpaceTable::get_checkpoint_bytes(NodeSpan members) const {
  std::set<int64_t> sizes;
  for (const NodeInfo& member : members) {
    const NodeSpace* node = find_node(member.id);
    if (node != nullptr && node->has_complete_copy) sizes.insert(node->file_bytes);
  }
  if (sizes.empty()) return get_copy_bytes(members);
  return *std::prev(sizes.upper_bound(to_signed_bytes(get_max_source_bytes(*sizes.begin()))));
}

int64_t DiskSpaceTable::estimate_member_bytes(NodeSpan members, TransferPurpose purpose) const {
  if (purpose == TransferPurpose::repair) return get_checkpoint_bytes(members);
  const int64_t copy_bytes = get_copy_bytes(members);
  int64_t unpersisted_bytes = 0;
  for (const NodeInfo& member : members) {
    if (const NodeSpace* node = find_node(member.id))
      unpersisted_bytes = std::max(unpersisted_bytes, node->unpersisted_bytes);
  }
  return copy_bytes + copy_bytes / kCopyErrorDivisor + 2 * unpersisted_bytes;
}

bool DiskSpaceTable::can_match_members(const NodeInfo& node, NodeSpan members) const {
  const NodeSpace* space = find_node(node.id);
  if (space == nullptr) return false;
  const int64_t copy_bytes = get_checkpoint_bytes(members);
  const int64_t reserve = get_reserve(space->disk_space);
  // Equal disks differ by their logs and temporary files, so the comparison has a tolerance.
  return get_usable_bytes(node.id) + get_working_space(node.id).compaction_bytes >= copy_bytes &&
         compute_headroom({&node, 1}, copy_bytes, TransferPurpose::repair) + reserve / 2 >=
             compute_headroom(members, 0, TransferPurpose::repair);
}

}  // namespace cirrus
