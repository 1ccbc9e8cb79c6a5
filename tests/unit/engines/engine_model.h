#pragma once

// A randomized workload over the whole Engine interface, and the map that predicts its reads.

#include <array>

#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {

// A large model holds hundreds of batches, so that an engine has several levels and compresses.
enum class ModelSize : uint8_t { small, large };

// One seed's keys and values. The keys are binary, with shared prefixes, and some are long.
class RowGenerator {
 public:
  RowGenerator(Random& random, ModelSize size);

  size_t get_key_count() const { return keys_.size(); }

  // In increasing order of `index`.
  const Bytes& get_key(size_t index) const { return keys_[index]; }

  // A key, one of its neighbours in byte order, or an end of the key space.
  Bytes draw_boundary(Random& random) const;
  KeyRange draw_range(Random& random) const;
  Bytes draw_value(Random& random) const;

 private:
  std::vector<Bytes> keys_;
  size_t max_value_bytes_ = 0;
};

// Invariant: the engine holds `get_rows()`, or after a failed change one of `get_allowed_states()`.
// A wrong answer fails the running test; an error is returned for the test to judge.
class EngineModel {
 public:
  explicit EngineModel(uint64_t seed, ModelSize size = ModelSize::small);

  EngineOptions make_options(const std::string& directory, bool create_if_missing) const;
  const Rows& get_rows() const { return rows_; }
  std::vector<Rows> get_allowed_states() const;

  // Lets a failed load leave its first rows, as RangeLoader::commit() permits.
  void allow_partial_loads() { allows_partial_loads_ = true; }

  // Call it with each newly opened engine. Reads all rows, and continues from the state found.
  Status adopt_state(Engine& engine);

  // Runs a batch, a step of a load, or a step of maintenance. After disk_full the engine must still
  // hold get_rows(); after another error the caller must reopen it.
  Status run_random_change(Engine& engine);

  // Runs a get, a scan, an estimate or a search for split keys.
  Status run_random_read(Engine& engine) { return check_random_read(engine, rows_, random_); }
  Status check_random_read(Engine& engine, const Rows& rows, Random& random) const;

 private:
  struct Load {
    KeyRange range;
    size_t next_key_index = 0;
    Rows rows;
  };

  bool overlaps_load(const KeyRange& range) const;
  MutationList draw_batch(Rows& rows);
  void add_point_mutation(const Bytes& key, bool is_cleared, MutationList& batch, Rows& rows);
  Status finish_change(Status status, Rows rows);
  Status write_batch(Engine& engine, const MutationList& batch, Rows rows);
  Status begin_load(Engine& engine, size_t loader_index);
  Status continue_load(RangeLoader& loader, std::optional<Load>& load);
  Status check_get(Engine& engine, const Rows& rows, ReadMode mode, Random& random) const;
  Status check_scan(Engine& engine, const Rows& rows, ReadMode mode, Random& random) const;

  Random random_;
  RowGenerator generator_;
  size_t cache_bytes_ = 0;
  size_t batch_bytes_ = 0;
  size_t max_batch_row_count_ = 0;
  double maintenance_probability_ = 0;
  Rows rows_;
  std::optional<Rows> attempted_rows_;
  bool allows_partial_loads_ = false;
  Rows attempted_load_;  // The rows that `attempted_rows_` adds, if a load has failed.
  std::array<std::optional<Load>, kRangeLoaderCount> loads_;
};

// Reads the whole key space, unlike read_all_rows(), and checks the order of the rows.
Result<Rows> read_key_space(Engine& engine);

// Names the first key at which the two differ; empty if they are equal.
std::string describe_difference(const Rows& actual, const Rows& expected);

}  // namespace cirrus::simulator
