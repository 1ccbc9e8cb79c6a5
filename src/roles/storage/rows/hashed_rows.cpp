#include "roles/storage/rows/hashed_rows.h"

#include <utility>

namespace cirrus::storage {

void HashedRows::Partition::place_slot(Slot slot) {
  size_t index = wrap_index(slot.tag);
  while (slots[index].row != nullptr) index = wrap_index(index + 1);
  slots[index] = slot;
}

void HashedRows::insert(Row* row) {
  const uint64_t hash = compute_hash(row->get_key());
  const size_t partition_index = hash % kPartitionCount;
  Partition& partition = partitions_[partition_index];
  // The maximum load ranges from 1/2 to 3/4, so that the partitions grow at different times.
  const size_t max_row_count =
      partition.slots.size() * (2 * kPartitionCount + partition_index) / (4 * kPartitionCount);
  if (++partition.row_count > max_row_count) {
    std::vector<Slot> slots(2 * partition.slots.size());
    slots.swap(partition.slots);
    for (const Slot slot : slots) {
      if (slot.row != nullptr) partition.place_slot(slot);
    }
  }
  partition.place_slot({row, get_tag(hash)});
}

// Moves each later slot of the run into the hole, unless its probing starts after the hole.
void HashedRows::erase(const Row* row) {
  const uint64_t hash = compute_hash(row->get_key());
  Partition& partition = partitions_[hash % kPartitionCount];
  std::vector<Slot>& slots = partition.slots;
  size_t hole_index = partition.wrap_index(get_tag(hash));
  while (slots[hole_index].row != row) hole_index = partition.wrap_index(hole_index + 1);
  for (size_t index = partition.wrap_index(hole_index + 1); slots[index].row != nullptr;
       index = partition.wrap_index(index + 1)) {
    if (partition.wrap_index(index - slots[index].tag) >=
        partition.wrap_index(index - hole_index)) {
      slots[std::exchange(hole_index, index)] = slots[index];
    }
  }
  slots[hole_index] = {};
  --partition.row_count;
}

}  // namespace cirrus::storage
