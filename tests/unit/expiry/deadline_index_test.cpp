// The index and its stored form, against a map of the rows' deadlines.

#include "roles/storage/expiry/deadline_index.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "simulator/engines/model_engine.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::storage {
namespace {

const TenantId kTenant = make_tenant_id(100);

// Every change of `rows` survives a restart: as the stream does, it repeats the unwritten sets.
class DeadlineIndexModel : public testing::TestWithParam<uint64_t> {
 protected:
  void set_row(const Bytes& key, UnixTime deadline) {
    const bool is_previous_known = rows.contains(key) && random.draw_boolean();
    index.record_set(key, deadline, is_previous_known ? rows[key] : kNoDeadline);
    rows[key] = deadline;
    unwritten_keys.insert(key);
  }

  void advance_sweep() {
    const DeadlineLimits limits{now, 1 + random.draw_below(20), kKibibyte};
    if (sweep_step == 0) {
      cursor = index.begin_sweep(kTenant, now);
      if (cursor.has_value())
        page = *read_deadline_page(*engine, cursor->queue, cursor->first, limits);
    } else if (sweep_step == 1) {
      if (cursor.has_value()) index.consume_page(*cursor, page);
      taken_entries = index.take_entries(kTenant, limits);
    } else {
      examine_taken_entries();
      index.end_sweep(kTenant);
    }
    sweep_step = (sweep_step + 1) % 3;
  }

  void examine_taken_entries() {
    for (const DeadlineEntry& entry : taken_entries) {
      ++examined_count;
      const auto row = rows.find(make_absolute_key(kTenant, entry.key));
      if (row == rows.end()) continue;
      if (row->second <= now) {
        rows.erase(row);
      } else {
        index.add_key(row->first, row->second);
      }
    }
  }

  void advance_batch(bool is_disk_full) {
    if (batch == nullptr) {
      batch = index.begin_batch(version + 1);
      batch_keys = std::exchange(unwritten_keys, {});
    } else if (version < batch->version && is_disk_full) {
      index.cancel_batch();
      unwritten_keys.merge(batch_keys);
      batch.reset();
    } else if (version < batch->version) {
      EngineBatch records;
      add_deadline_records(records, *batch);
      ASSERT_TRUE(write_batch_with_entries(*engine, records, *batch).is_ok());
      version = batch->version;
      batch_keys.clear();
    } else {
      index.finish_batch();
      batch.reset();
    }
  }

  void complete_batch() {
    do {
      advance_batch(/*is_disk_full=*/false);
    } while (batch != nullptr);
  }

  void advance_scan() {
    if (index.get_scanning_tenants().empty()) return;
    auto row = rows.lower_bound(index.begin_scan_step(kTenant).begin);
    for (int count = 0; count < 50 && row != rows.end(); ++count, ++row) {
      index.add_key(row->first, row->second);
    }
    index.end_scan_step(kTenant, row == rows.end() ? std::nullopt : std::optional(row->first));
  }

  void restart_node() {
    index = DeadlineIndex(*load_deadlines(*engine, version));
    index.track_tenant(kTenant);
    batch.reset();
    sweep_step = 0;
    unwritten_keys.merge(batch_keys);
    for (const Bytes& key : unwritten_keys) {
      if (rows.contains(key)) index.add_key(key, rows[key]);
    }
  }

  void sweep_all_due_rows() {
    while (!index.get_scanning_tenants().empty()) advance_scan();
    while (sweep_step != 0 || index.has_due_entry(kTenant, now)) advance_sweep();
  }

  size_t count_stored_keys() {
    size_t count = 0;
    const KeyRange range = get_deadline_index_range();
    const auto count_key = [&](BytesView /*key*/, BytesView /*value*/) { return ++count > 0; };
    EXPECT_TRUE(engine->scan(range.begin, range.end, false, ReadMode::blocking, count_key).is_ok());
    return count;
  }

  Bytes draw_key() { return make_absolute_key(kTenant, fmt::format("{}", random.draw_below(500))); }

  Random random{GetParam()};
  simulator::DiskDevice device;
  simulator::SimulatedFileSystem file_system{device};
  const std::shared_ptr<Engine> engine =
      *simulator::open_model_engine(file_system, {"engine", /*create_if_missing=*/true});
  DeadlineIndex index;
  std::map<Bytes, UnixTime> rows;
  UnixTime now = 1s;
  size_t examined_count = 0;

  int sweep_step = 0;
  std::optional<DeadlineIndex::Cursor> cursor;
  DeadlinePage page;
  std::vector<DeadlineEntry> taken_entries;

  Version version = 0;
  std::shared_ptr<const DeadlineBatch> batch;
  std::set<Bytes> batch_keys;
  std::set<Bytes> unwritten_keys;
};

TEST_P(DeadlineIndexModel, EveryDueRowIsFoundWhateverInterleavesWithItsSweep) {
  index.track_tenant(kTenant);
  for (int step = 0; step < 20'000; ++step) {
    now += 1ms;
    if (random.draw_boolean(0.5))
      set_row(draw_key(), now + random.draw_duration(0s, 600ms) - 100ms);
    if (random.draw_boolean(0.05)) rows.erase(draw_key());
    if (random.draw_boolean(0.3)) advance_sweep();
    if (random.draw_boolean(0.1)) advance_batch(random.draw_boolean(0.05));
    if (random.draw_boolean(0.05)) advance_scan();
    if (random.draw_boolean(0.002)) restart_node();
    if (random.draw_boolean(0.002) && index.get_scanning_tenants().empty()) {
      index.begin_rebuild(kTenant);
    }
    if (!random.draw_boolean(0.005)) continue;
    sweep_all_due_rows();
    for (const auto& [key, deadline] : rows) ASSERT_GT(deadline, now) << "step " << step;
  }
}

TEST_P(DeadlineIndexModel, MemoryHoldsOnlyTheEntriesThatNoBatchHasStored) {
  constexpr size_t kBatchRowCount = 500;
  constexpr size_t kKeyBytes = 100;
  index.track_tenant(kTenant);
  advance_scan();
  for (int batch_index = 0; batch_index < 10; ++batch_index) {
    for (size_t count = 0; count < kBatchRowCount; ++count) {
      set_row(make_absolute_key(kTenant, random.draw_bytes(kKeyBytes)),
              now + random.draw_duration(1s, 40s));
    }
    advance_batch(/*is_disk_full=*/false);
    EXPECT_GE(index.get_memory_bytes(), kBatchRowCount * kKeyBytes);
    EXPECT_LE(index.get_memory_bytes(), kBatchRowCount * kKibibyte);
    complete_batch();
    EXPECT_EQ(index.get_memory_bytes(), 0);
    EXPECT_FALSE(index.has_due_entry(kTenant, now));
    DeadlineLimits limits{UnixTime::max(), SIZE_MAX, SIZE_MAX};
    EXPECT_TRUE(index.peek_unstored_entries(kTenant, now, limits).empty());
  }
  now += 40s;
  sweep_all_due_rows();
  EXPECT_TRUE(rows.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, DeadlineIndexModel, testing::Range<uint64_t>(0, 20));

// 10,000 stored rows, of which one is due in each millisecond.
class StoredDeadlineIndex : public DeadlineIndexModel {
 protected:
  static constexpr size_t kRowCount = 10'000;

  StoredDeadlineIndex() {
    index.track_tenant(kTenant);
    advance_scan();
    for (size_t count = 1; count <= kRowCount; ++count) {
      set_row(make_absolute_key(kTenant, random.draw_bytes(8)), now + count * 1ms);
    }
    store_changes();
  }

  void store_changes() {
    sweep_all_due_rows();
    complete_batch();
  }
};

TEST(DeadlineIndex, OnlyEntriesThatOutgrowTheirRowsCauseARebuild) {
  DeadlineIndex index;
  index.track_tenant(kTenant);
  index.begin_scan_step(kTenant);
  index.end_scan_step(kTenant, std::nullopt);
  index.begin_batch(1);
  index.finish_batch();
  for (uint64_t byte_count = 1000; byte_count <= 64'000; byte_count *= 4) {
    EXPECT_FALSE(index.record_sizes(kTenant, byte_count, 2 * byte_count));
  }
  EXPECT_TRUE(index.record_sizes(kTenant, 150'000, 140'000));
}

TEST_P(StoredDeadlineIndex, AfterARestartASweepReadsOnlyTheDueRows) {
  EXPECT_EQ(index.get_memory_bytes(), 0);
  restart_node();
  EXPECT_TRUE(index.get_scanning_tenants().empty());
  now += 100ms;
  sweep_all_due_rows();
  EXPECT_EQ(rows.size(), kRowCount - 100);
  EXPECT_EQ(examined_count, 100);
}

TEST_P(StoredDeadlineIndex, SweepsAndTheRemovalOfATenantFreeItsKeys) {
  now += 9s;
  store_changes();
  EXPECT_EQ(count_stored_keys(), rows.size() + 2);
  index.remove_tenant(kTenant);
  store_changes();
  EXPECT_EQ(count_stored_keys(), 1);
}

TEST_P(StoredDeadlineIndex, ItIsObsoleteIfAnotherReleaseHasWrittenABatch) {
  ++version;
  restart_node();
  EXPECT_EQ(index.get_scanning_tenants(), std::set{kTenant});
  rows.clear();
  store_changes();
  EXPECT_EQ(count_stored_keys(), 2);
}

TEST_P(StoredDeadlineIndex, TheLossOfAVersionThatASweepHasReadRestartsTheScan) {
  History history{.timelines = {{.start_version = 1}}};
  index.record_read_version(history, 0, 1000);
  store_changes();
  for (const Version fork_version : {1000, 999}) {
    restart_node();
    history.timelines.resize(1);
    history.timelines.push_back({.start_version = 5000, .fork_version = fork_version});
    index.follow_history(history, 0);
    EXPECT_EQ(index.get_scanning_tenants().empty(), fork_version == 1000);
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, StoredDeadlineIndex, testing::Values(1));

}  // namespace
}  // namespace cirrus::storage
