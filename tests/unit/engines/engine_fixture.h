#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/atomic_operation_list.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "simulator/engines/engine_openers.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

using Rows = std::map<Bytes, Bytes>;

inline Bytes make_key(uint64_t number) { return fmt::format("key/{:08}", number); }

inline Bytes draw_value(Random& random) {
  return random.draw_boolean(0.02) ? Bytes(rocksdb_engine::kAbsentValue)
                                   : random.draw_bytes(random.draw_below(200));
}

// Returns an append, sometimes followed by a deletion, and applies them to `rows`.
inline AtomicOperationList draw_operations(Random& random, const Bytes& key, Rows& rows) {
  AtomicOperationList operations;
  const Bytes suffix = draw_value(random);
  operations.push_back(MutationType::append_if_fits, suffix);
  rows[key] += suffix;
  if (random.draw_boolean(0.3)) {
    operations.push_back(MutationType::compare_and_clear, rows.extract(key).mapped());
  }
  return operations;
}

// Returns a batch in engine order over `key_count` keys, and applies it to `rows`.
inline MutationList draw_batch(Random& random, uint64_t key_count, Rows& rows) {
  MutationList batch;
  std::vector<bool> is_cleared(2 * key_count);
  for (uint64_t begin = random.draw_below(2 * key_count); begin < key_count;) {
    const uint64_t end = begin + random.draw_below(key_count / 8);
    batch.push_back({MutationType::clear_range, make_key(begin), make_key(end)});
    rows.erase(rows.lower_bound(make_key(begin)), rows.lower_bound(make_key(end)));
    for (uint64_t number = begin; number < end; ++number) is_cleared[number] = true;
    begin = end + random.draw_below(key_count);
  }
  const uint64_t max_stride = random.draw_boolean(0.3) ? 1 : 1 + random.draw_below(20);
  const double clear_probability = random.draw_boolean(0.2) ? 0.99 : 0.2;
  for (uint64_t number = random.draw_below(key_count);
       number < key_count && !random.draw_boolean(0.005);
       number += 1 + random.draw_below(max_stride)) {
    const Bytes key = make_key(number);
    if (random.draw_boolean(clear_probability)) {
      batch.push_back({MutationType::clear, key, {}});
      rows.erase(key);
    } else if (!is_cleared[number] && random.draw_boolean(0.3)) {
      batch.push_back({MutationType::merge, key, draw_operations(random, key, rows).get_encoded()});
    } else {
      rows[key] = draw_value(random);
      batch.push_back({MutationType::set, key, rows[key]});
    }
  }
  return batch;
}

inline Status write_without_maintenance(Engine& engine, const MutationList& batch) {
  std::vector<MutationView> views;
  for (const MutationView& mutation : batch) views.push_back(mutation);
  return engine.write(views);
}

inline Status run_maintenance(Engine& engine) {
  while (true) {
    const Result<bool> has_compacted = engine.run_compaction_step();
    const Result<bool> has_deleted = engine.delete_obsolete_file();
    CIRRUS_RETURN_IF_ERROR(has_compacted);
    CIRRUS_RETURN_IF_ERROR(has_deleted);
    if (!*has_compacted && !*has_deleted) return {};
  }
}

// As on a storage node, maintenance does not wait to learn whether the write has failed.
inline Status write_list(Engine& engine, const MutationList& batch) {
  const Status written = write_without_maintenance(engine, batch);
  const Status maintained = run_maintenance(engine);
  return written.is_ok() ? maintained : written;
}

inline Result<Rows> read_all_rows(Engine& engine) {
  Rows rows;
  const Status status =
      engine.scan("", "\xff", false, ReadMode::blocking, [&](BytesView key, BytesView value) {
        rows.emplace(key, value);
        return true;
      });
  CIRRUS_RETURN_IF_ERROR(status);
  return rows;
}

inline EngineOptions make_engine_options(std::string directory, bool create_if_missing) {
  return {.directory = std::move(directory),
          .create_if_missing = create_if_missing,
          .block_cache_bytes = 64 * kKibibyte,
          .write_buffer_bytes = 4 * kKibibyte};
}

}  // namespace cirrus::simulator
