#include "base/checksum.h"
#include "roles/storage/rocksdb/reader/key_filters.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "simulator/engines/rocksdb_environment.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

// Such keys are often prefixes and direct successors of each other.
Bytes draw_nested_key(Random& random, uint64_t max_size) {
  constexpr BytesView kAlphabet("\0\1a\xff", 4);
  Bytes key(random.draw_below(max_size + 1), '\0');
  for (char& byte : key) byte = kAlphabet[random.draw_below(kAlphabet.size())];
  return key;
}

rocksdb_engine::KeyFilters build_filters(const std::set<Bytes>& keys) {
  rocksdb_engine::RangeFilterBuilder builder(3);
  std::vector<uint64_t> key_hashes;
  for (const Bytes& key : keys) {
    builder.add_key(key);
    key_hashes.push_back(compute_checksum(key));
  }
  return {rocksdb_engine::build_point_filter(key_hashes), std::move(builder).finish()};
}

TEST(KeyFilters, NeverSkipAKey) {
  Random random(1);
  for (uint64_t key_count = 0; key_count < 300; ++key_count) {
    std::set<Bytes> keys;
    while (keys.size() < key_count) keys.insert(draw_nested_key(random, 9));
    const rocksdb_engine::KeyFilters filters = build_filters(keys);
    for (const Bytes& key : keys) ASSERT_TRUE(filters.may_contain(compute_checksum(key)));
    for (int count = 0; count < 200; ++count) {
      Bytes bound = draw_nested_key(random, 9);
      const auto position = keys.lower_bound(bound);
      const bool is_reverse = random.draw_boolean();
      const auto last_position = is_reverse ? keys.begin() : keys.end();
      const bool has_keys = filters.advance_bound(bound, is_reverse);
      ASSERT_EQ(position, has_keys ? keys.lower_bound(bound) : last_position);
    }
  }
}

TEST(KeyFilters, EncodingIsStable) {
  const rocksdb_engine::KeyFilters filters = build_filters({"apple", "apricots", "cherry"});
  EXPECT_EQ(escape_bytes(filters.range_filter),
            R"(\x00\x05apple\x02\x03ric\x00\x03che\x00\x00\x00\x00\x01\x00\x00\x00)");
  EXPECT_EQ(compute_checksum(filters.point_filter), 8174377517024167226U);
}

class TableReader : public testing::Test {
 protected:
  ~TableReader() override { environment_->run_background_jobs(); }

  void open_engine(size_t cache_bytes, size_t batch_bytes) {
    environment_->run_background_jobs();
    engine_.reset();
    engine_ = *open_rocksdb_engine_in(environment_, file_system_,
                                      {"engine", true, cache_bytes, batch_bytes});
  }

  // One table of all rows, below eight that each overwrite one row in a thousand.
  void write_overlapping_tables() {
    open_engine(64 * kKibibyte, 64 * kMebibyte);
    for (uint64_t index = 0; index <= 8; ++index) {
      MutationList batch;
      for (uint64_t number = 100 * index; number < kRowCount; number += index == 0 ? 1 : 1000) {
        batch.push_back({MutationType::set, make_key(number), random_.draw_bytes(1000)});
      }
      ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    }
    file_system_.take_work();
  }

  std::vector<std::pair<Bytes, Bytes>> scan_rows(const KeyRange& range, bool is_reverse,
                                                 size_t limit) {
    std::vector<std::pair<Bytes, Bytes>> rows;
    const Status status = engine_->scan(range.begin, range.end, is_reverse, ReadMode::blocking,
                                        [&](BytesView key, BytesView value) {
                                          rows.emplace_back(key, value);
                                          return rows.size() < limit;
                                        });
    EXPECT_TRUE(status.is_ok());
    return rows;
  }

  static constexpr uint64_t kRowCount = 20'000;

  Random random_{1 + static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<RocksDbEnvironment> environment_ =
      std::make_shared<RocksDbEnvironment>(file_system_);
  std::shared_ptr<Engine> engine_;
};

TEST_F(TableReader, GetLoadsOneBlockAmongManyTables) {
  write_overlapping_tables();
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(*engine_->get(make_key(random_.draw_below(kRowCount)), ReadMode::blocking));
  }
  EXPECT_LT(file_system_.take_work().read_count, 1100);
}

TEST_F(TableReader, ScanLoadsNoBlockOfATableWithoutRowsBeforeItsLimit) {
  write_overlapping_tables();
  for (int count = 0; count < 500; ++count) {
    const Bytes key = make_key(2 + random_.draw_below(kRowCount - 4));
    ASSERT_EQ(scan_rows({key, "z"}, false, 2).size(), 2);
    ASSERT_EQ(scan_rows({"", key}, true, 2).size(), 2);
  }
  EXPECT_LT(file_system_.take_work().read_count, 1300);
}

TEST_F(TableReader, IndexesAndFiltersStayWithinTheirMemory) {
  write_overlapping_tables();
  constexpr size_t kCacheBytes = 100;
  ASSERT_GT(engine_->get_index_cache_bytes(), kMaxIndexCacheFactor * kCacheBytes);
  open_engine(kCacheBytes, 64 * kMebibyte);
  EXPECT_EQ(engine_->get_index_cache_bytes(), kMaxIndexCacheFactor * kCacheBytes);
  EXPECT_EQ(read_all_rows(*engine_)->size(), kRowCount);
}

TEST_F(TableReader, CompactedTablesStayUntilTheirLastScanEnds) {
  write_overlapping_tables();
  const Status status =
      engine_->scan("", "z", false, ReadMode::blocking, [&](BytesView, BytesView) {
        EXPECT_TRUE(*engine_->run_compaction_step());
        EXPECT_FALSE(*engine_->delete_obsolete_file());
        return false;
      });
  EXPECT_TRUE(status.is_ok());
  EXPECT_TRUE(*engine_->delete_obsolete_file());
}

// Compaction splits the tombstone among tables, which then move down one at a time.
TEST_F(TableReader, RangeTombstoneHidesNoNewerRowThatHasMovedBelowIt) {
  constexpr uint64_t kKeyCount = 3000;
  constexpr uint64_t kBatchCount = 30;
  open_engine(kMebibyte, 16 * kKibibyte);
  for (uint64_t index = 0; index < 2 * kBatchCount; ++index) {
    MutationList batch;
    if (index == kBatchCount) batch.push_back({MutationType::clear_range, "", "z"});
    for (uint64_t number = index % kBatchCount; number < kKeyCount; number += kBatchCount) {
      batch.push_back({MutationType::set, make_key(number), random_.draw_bytes(300)});
    }
    ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    environment_->run_background_jobs();
    const uint64_t expected_count = (index % kBatchCount + 1) * kKeyCount / kBatchCount;
    for (const bool is_reverse : {false, true}) {
      ASSERT_EQ(scan_rows({"", "z"}, is_reverse, SIZE_MAX).size(), expected_count);
    }
  }
}

// Long keys give a table several blocks and index partitions, and make the last level compressible.
TEST_F(TableReader, MatchesAMapAtTheBoundsOfBlocksPartitionsAndTables) {
  const auto draw_key = [&] { return Bytes(1500, 'k') + draw_nested_key(random_, 9); };
  Rows rows;
  for (const size_t batch_bytes :
       {16 * kKibibyte, 16 * kKibibyte, 512 * kKibibyte, 512 * kKibibyte}) {
    open_engine(random_.draw_boolean(0.7) ? kMebibyte : 0, batch_bytes);
    for (int batch_count = 0; batch_count < 15; ++batch_count) {
      MutationList batch;
      const Bytes cleared_prefix = (draw_key() + "aaa").substr(0, 1503);
      const KeyRange cleared{cleared_prefix, cleared_prefix + "b"};
      batch.push_back({MutationType::clear_range, cleared.begin, cleared.end});
      rows.erase(rows.lower_bound(cleared.begin), rows.lower_bound(cleared.end));
      std::set<Bytes> keys;
      while (keys.size() < 100) keys.insert(draw_key());
      for (const Bytes& key : keys) {
        if (!cleared.contains(key) && random_.draw_boolean(0.3)) {
          batch.push_back(
              {MutationType::merge, key, draw_operations(random_, key, rows).get_encoded()});
        } else {
          batch.push_back({MutationType::set, key, rows[key] = draw_value(random_)});
        }
      }
      ASSERT_TRUE(write_list(*engine_, batch).is_ok());
      if (random_.draw_boolean(0.3)) environment_->run_background_jobs();

      for (int count = 0; count < 100; ++count) {
        const auto [begin, end] = std::minmax({draw_key(), draw_key()});
        ASSERT_EQ(*engine_->get(begin, ReadMode::blocking),
                  rows.contains(begin) ? std::optional(rows.at(begin)) : std::nullopt);
        std::vector<std::pair<Bytes, Bytes>> expected;
        const bool is_reverse = random_.draw_boolean();
        for (auto first = rows.lower_bound(begin), last = rows.lower_bound(end);
             first != last && expected.size() < 20;) {
          expected.emplace_back(is_reverse ? *--last : *first++);
        }
        ASSERT_EQ(scan_rows({begin, end}, is_reverse, 20), expected);
      }
    }
  }
}

}  // namespace
}  // namespace cirrus::simulator
