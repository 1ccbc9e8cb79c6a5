#pragma once

#include <optional>

#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// Moves committed versions from the row table to the engine, in large batches, and keeps the row
// table within its budget.
class Persister {
 public:
  explicit Persister(ReplicaState& state)
      : state_(state), last_batch_time_(state.get_runtime().get_time()) {}

  // Returns after it has reported a failure to the state.
  Task<> persist_batches();
  Task<> evict_rows();

 private:
  std::optional<Version> choose_batch_version() const;
  bool is_durability_awaited() const;
  Task<EngineBatch> collect_batch(Version version);

  ReplicaState& state_;
  Instant last_batch_time_;
};

}  // namespace cirrus::storage
