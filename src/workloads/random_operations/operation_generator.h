#pragma once

#include <vector>

#include "base/random.h"
#include "workloads/random_operations/history.h"

namespace cirrus::random_operations {

// Draws unstructured transactions. The constructor draws the key pool and the operation mix, so
// that each seed stresses different features.
class OperationGenerator {
 public:
  explicit OperationGenerator(uint64_t seed);

  // No read follows a versionstamped mutation, and no mutation touches a reserved key.
  std::vector<Operation> draw_transaction();

  // Sets most keys of the pool.
  std::vector<Operation> draw_initial_data();

 private:
  Bytes draw_new_key();
  Bytes draw_key();
  KeyRange draw_range();
  KeySelector draw_selector(Bytes key);
  Bytes draw_value();
  Operation draw_read();
  Operation draw_conflict_range();
  Operation draw_versionstamped_mutation();
  void append_mutation(std::vector<Operation>& operations);

  Random random_;
  std::vector<Bytes> keys_;  // Sorted.
  // Nearby keys make the operations of one transaction overlap.
  size_t focus_index_ = 0;
  size_t max_operation_count_;
  double long_key_probability_;
  double large_value_probability_;
  double clear_probability_;
  double atomic_probability_;
  double snapshot_probability_;
  double range_read_probability_;
};

}  // namespace cirrus::random_operations
