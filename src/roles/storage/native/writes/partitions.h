#pragma once

#include "roles/storage/native/layout.h"
#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

// The keys from `begin_key` to the next partition's, and the weights of the runs there.
// The large rows of newer runs count only in part.
struct Partition {
  // What a merge into the base run would remove from the newer runs, or free.
  double get_change_bytes() const;

  BytesView begin_key;
  double base_bytes = 0;  // Positive.
  double middle_bytes = 0;
  double upper_bytes = 0;
  double hidden_bytes = 0;
  double key_list_bytes = 0;
  double fragmentation_bytes = 0;  // Stands for the cost of many small slices in the base run.
};

// No compaction is worth its syncs for fewer bytes.
inline double get_negligible_bytes(const Layout& layout) {
  return static_cast<double>(layout.table_bytes) / 64;
}

// The result covers all keys, and points into `runs`. It needs no I/O.
std::vector<Partition> list_partitions(const RunSet& runs, const Layout& layout);

}  // namespace cirrus::native_engine
