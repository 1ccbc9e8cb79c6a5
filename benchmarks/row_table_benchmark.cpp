// The storage node's row table with a million rows shaped like those of tenant-mix.

#include <benchmark/benchmark.h>

#include <cmath>
#include <numeric>

#include "protocol/key_space.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

constexpr uint64_t kRowCount = 1'000'000;
constexpr uint64_t kRowsPerTenant = 2'000;
constexpr size_t kValueBytes = 300;
constexpr size_t kRowsPerBatch = 100'000;

Bytes make_key(uint64_t index) {
  return make_absolute_key(make_tenant_id(index / kRowsPerTenant),
                           fmt::format("session/{:08x}", index % kRowsPerTenant));
}

// Uniform keys, or keys whose popularity follows Zipf's law with exponent 1.
std::vector<Bytes> draw_keys(bool is_skewed) {
  Random random(1);
  std::vector<Bytes> keys(kRowCount);
  for (Bytes& key : keys) {
    const auto rank = static_cast<uint64_t>(std::pow(kRowCount, random.draw_fraction()));
    key = make_key(is_skewed ? Random(rank).draw_below(kRowCount) : random.draw_below(kRowCount));
  }
  return keys;
}

std::vector<uint64_t> shuffle_indexes() {
  std::vector<uint64_t> indexes(kRowCount);
  std::iota(indexes.begin(), indexes.end(), 0);
  Random(2).shuffle(indexes);
  return indexes;
}

struct Table {
  void write(BytesView key, OptionalValue new_value) { rows.write(key, new_value, ++version); }

  void persist() {
    EngineBatch batch;
    rows.begin_expiry(++version);
    rows.expire_changes(SIZE_MAX);
    rows.collect_batch(batch, kRowCount * 10);
    rows.finish_batch();
    rows.remove_deleted_rows(SIZE_MAX);
  }

  // Rows are inserted in random order, so that neighbors are not adjacent in memory.
  void fill() {
    rows.cache_range({{"", Bytes(kAbsoluteKeyEnd)}});
    for (const uint64_t index : shuffle_indexes()) write(make_key(index), value);
    persist();
  }

  RowTable rows{0, 1};
  Version version = 0;
  Bytes value = Bytes(kValueBytes, 'v');
};

void read_point(benchmark::State& state) {
  Table table;
  table.fill();
  const std::vector<Bytes> keys = draw_keys(state.range(0) != 0);
  Bytes reply;
  size_t index = 0;
  for (auto iteration : state) {
    reply = **table.rows.find(keys[index++ % keys.size()], table.version);
    // Other work separates real reads, so their cache misses do not overlap.
    index += reply[0] == 'x';
  }
}
BENCHMARK(read_point)->ArgName("skewed")->Arg(0)->Arg(1)->Iterations(kRowCount);

void read_range_of_12(benchmark::State& state) {
  Table table;
  table.fill();
  const std::vector<Bytes> keys = draw_keys(state.range(0) != 0);
  KeyValueList reply;
  size_t index = 0;
  for (auto iteration : state) {
    reply.clear();
    table.rows.scan(keys[index++ % keys.size()], kAbsoluteKeyEnd, false, table.version, kRowCount,
                    [&](BytesView key, BytesView value) {
                      reply.push_back({key, value});
                      return reply.size() < 12;
                    });
  }
}
BENCHMARK(read_range_of_12)->ArgName("skewed")->Arg(0)->Arg(1)->Iterations(kRowCount);

// Both include the collection of engine batches.
void overwrite_row(benchmark::State& state) {
  Table table;
  table.fill();
  const std::vector<Bytes> keys = draw_keys(false);
  size_t index = 0;
  for (auto iteration : state) {
    if (index % RowPrefetcher::kCapacity == 0) {
      KeyPrefetcher prefetcher = table.rows.make_key_prefetcher();
      for (size_t offset = 0; !prefetcher.is_full(); ++offset) {
        prefetcher.add_key(keys[(index + offset) % keys.size()]);
      }
      prefetcher.prefetch_rows().prefetch_revisions();
    }
    table.write(keys[index++ % keys.size()], table.value);
    if (index % kRowsPerBatch == 0) table.persist();
  }
}
BENCHMARK(overwrite_row)->Iterations(kRowCount);

void insert_and_evict_row(benchmark::State& state) {
  Table table;
  table.fill();
  const size_t memory_bytes = table.rows.get_memory_bytes();
  std::vector<Bytes> keys = draw_keys(false);
  for (Bytes& key : keys) key += "/new";
  size_t index = 0;
  for (auto iteration : state) {
    table.write(keys[index++ % keys.size()], table.value);
    if (index % kRowsPerBatch != 0) continue;
    table.persist();
    table.rows.evict(memory_bytes, 4 * kRowCount);
  }
}
BENCHMARK(insert_and_evict_row)->Iterations(kRowCount);

// The first scan of stored rows that were all deleted in random order; the time is that of all
// rows.
void scan_deleted_rows(benchmark::State& state) {
  constexpr uint64_t kLoadRowCount = 5'000;
  Table table;
  for (const uint64_t index : shuffle_indexes()) table.write(make_key(index), std::nullopt);
  std::vector<Bytes> keys(kRowCount);
  for (uint64_t index = 0; index < kRowCount; ++index) keys[index] = make_key(index);
  std::ranges::sort(keys);
  keys.emplace_back(kAbsoluteKeyEnd);
  std::vector<LoadedRows> loads;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    if (index % kLoadRowCount == 0) loads.push_back({{keys[index], keys[index + kLoadRowCount]}});
    loads.back().rows.push_back({keys[index], "sixteen byte row"});
  }
  for (auto iteration : state) {
    for (const LoadedRows& loaded : loads) {
      table.rows.scan_loaded(loaded, table.version, kRowCount,
                             [](BytesView, BytesView) { return true; });
      table.rows.cache_empty_span({loaded.range, table.version});
    }
  }
}
BENCHMARK(scan_deleted_rows)->Iterations(1);

// One enqueue, one read of the head and one dequeue, at 20,000 items a second, after the given
// number of earlier ones. Deleted rows stay in the window for up to 100,000 dequeues.
void cycle_queue(benchmark::State& state) {
  constexpr Version kVersionsPerItem = 50;
  Table table;
  table.rows.cache_range({{"q", "r"}});
  uint64_t item = 0;
  Bytes head;
  const auto cycle = [&] {
    table.version += kVersionsPerItem;
    table.write("q" + encode_big_endian(++item), "item");
    table.rows.scan("q", "r", false, table.version, kRowCount,
                    [&](BytesView key, BytesView /*value*/) {
                      head = key;
                      return false;
                    });
    table.write(head, std::nullopt);
    if (item % kRowsPerBatch == 0) table.persist();
  };
  for (int64_t count = 0; count < state.range(0); ++count) cycle();
  for (auto iteration : state) cycle();
}
BENCHMARK(cycle_queue)->Arg(1'000)->Arg(90'000)->Arg(10'090'000)->Iterations(5'000);

}  // namespace
}  // namespace cirrus::storage
