#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include "roles/storage/persistence/plain_values.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

using rocksdb_engine::kAbsentValue;

class ValueMigration : public testing::Test {
 protected:
  std::unique_ptr<rocksdb::DB> open_database(bool has_plain_values = false) {
    rocksdb::Options options = rocksdb_engine::make_batch_file_options(*rocksdb::Env::Default());
    options.create_if_missing = true;
    options.disable_auto_compactions = true;
    rocksdb_engine::enable_merges(options, has_plain_values);
    rocksdb::DB* database = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(options, directory_.get_path() + "/engine", &database).ok());
    return std::unique_ptr<rocksdb::DB>(database);
  }

  void add_format_1_table(const Rows& rows, bool has_range_tombstone = false) {
    rocksdb::Options options = rocksdb_engine::make_batch_file_options(*rocksdb::Env::Default());
    options.table_properties_collector_factories.clear();
    options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->filter_policy.reset(
        rocksdb::NewBloomFilterPolicy(10));
    add_table(options, rows, has_range_tombstone);
  }

  void add_table(const rocksdb::Options& options, const Rows& rows,
                 bool has_range_tombstone = false) {
    rocksdb::SstFileWriter writer({}, options);
    const std::string path = directory_.get_path() + "/table";
    ASSERT_TRUE(writer.Open(path).ok());
    for (const auto& [key, value] : rows) ASSERT_TRUE(writer.Put(key, value).ok());
    if (has_range_tombstone) ASSERT_TRUE(writer.DeleteRange("a", "b").ok());
    ASSERT_TRUE(writer.Finish().ok());
    ASSERT_TRUE(open_database()->IngestExternalFile({path}, {.write_global_seqno = false}).ok());
  }

  std::shared_ptr<Engine> open_engine(const std::string& directory = "engine") {
    return *open_rocksdb_engine(file_system_, make_engine_options(directory, false));
  }

  std::shared_ptr<Engine> open_engine_without_cache() {
    return *open_rocksdb_engine(file_system_, {.directory = "engine"});
  }

  TemporaryDirectory directory_;
  PosixFileSystem file_system_{directory_.get_path()};
};

TEST_F(ValueMigration, KeepsValuesWithTheAbsentPrefixInTablesOfBothFormats) {
  const std::vector<Bytes> values{"plain", Bytes(kAbsentValue), concatenate(kAbsentValue, "tail"),
                                  concatenate(kAbsentValue, kAbsentValue)};
  Rows expected;
  for (size_t index = 0; index < 1000; ++index) {
    expected.insert({fmt::format("a{:04}", index), values[index % values.size()]});
  }
  add_format_1_table(expected);
  EXPECT_TRUE(*read_all_rows(*open_engine()) == expected);

  MutationList batch;
  for (size_t index = 0; index < values.size(); ++index) {
    batch.push_back({MutationType::set, fmt::format("b{}", index), values[index]});
    expected.insert({fmt::format("b{}", index), values[index]});
  }
  ASSERT_TRUE(write_list(*open_engine(), batch).is_ok());
  EXPECT_TRUE(*read_all_rows(*open_engine()) == expected);

  const rocksdb::CompactRangeOptions compaction{.bottommost_level_compaction =
                                                    rocksdb::BottommostLevelCompaction::kForce};
  ASSERT_TRUE(open_database()->CompactRange(compaction, nullptr, nullptr).ok());
  EXPECT_TRUE(*read_all_rows(*open_engine()) == expected);
}

const Bytes kHeaderValue = StoredValue{"value", UnixTime(1h)}.encode();

TEST_F(ValueMigration, PlainValuesWithTheDeadlineMarkerGetOneHeader) {
  add_format_1_table({{"a", kHeaderValue}});
  add_table(rocksdb_engine::make_batch_file_options(*rocksdb::Env::Default()),
            {{"b", kHeaderValue}, {"c", kHeaderValue}});
  ASSERT_TRUE(storage::mark_plain_values(file_system_, "engine").is_ok());

  AtomicOperationList operations;
  operations.push_back(MutationType::append_if_fits, "!");
  ASSERT_TRUE(open_database(true)->Merge({}, "c", operations.get_encoded()).ok());
  MutationList batch;
  batch.push_back({MutationType::set, "d", kHeaderValue});
  ASSERT_TRUE(write_list(*open_engine(), batch).is_ok());
  const Rows expected{{"a", StoredValue{kHeaderValue}.encode()},
                      {"b", StoredValue{kHeaderValue}.encode()},
                      {"c", StoredValue{kHeaderValue + "!"}.encode()},
                      {"d", kHeaderValue}};
  EXPECT_EQ(*read_all_rows(*open_engine()), expected);
  EXPECT_EQ(*open_engine()->get("b", ReadMode::blocking), expected.at("b"));

  const rocksdb::CompactRangeOptions compaction{.bottommost_level_compaction =
                                                    rocksdb::BottommostLevelCompaction::kForce};
  ASSERT_TRUE(open_database(true)->CompactRange(compaction, nullptr, nullptr).ok());
  ASSERT_TRUE(open_engine()->create_checkpoint("checkpoint").is_ok());
  EXPECT_EQ(*read_all_rows(*open_engine("checkpoint")), expected);
}

TEST_F(ValueMigration, HeadersOfAnUnmarkedEngineStay) {
  const Rows rows{{"a", kHeaderValue}};
  add_table(rocksdb_engine::make_batch_file_options(*rocksdb::Env::Default()), rows);
  EXPECT_EQ(*read_all_rows(*open_engine()), rows);
}

TEST_F(ValueMigration, DoesNotWaitForTheCompactionThatItPrecedes) {
  Rows expected;
  for (int index = 0; index < 80; ++index) {
    const Rows rows{{"a", Bytes(kAbsentValue)}, {fmt::format("b{}", index), Bytes(kAbsentValue)}};
    add_format_1_table(rows);
    expected.insert(rows.begin(), rows.end());
  }
  MutationList batch;
  batch.push_back({MutationType::set, "c", "value"});
  expected.emplace("c", "value");
  ASSERT_TRUE(write_list(*open_engine(), batch).is_ok());
  EXPECT_TRUE(*read_all_rows(*open_engine()) == expected);
}

TEST_F(ValueMigration, RewritesATableThatExceedsOneBatch) {
  Rows expected;
  for (int index = 0; index < 600; ++index) {
    expected.emplace(fmt::format("a{}", index), concatenate(kAbsentValue, Bytes(60'000, 'v')));
  }
  add_format_1_table(expected);
  MutationList batch;
  batch.push_back({MutationType::clear, "c", {}});
  ASSERT_TRUE(write_list(*open_engine(), batch).is_ok());
  const rocksdb::CompactRangeOptions compaction{.bottommost_level_compaction =
                                                    rocksdb::BottommostLevelCompaction::kForce};
  ASSERT_TRUE(open_database()->CompactRange(compaction, nullptr, nullptr).ok());
  EXPECT_TRUE(*read_all_rows(*open_engine()) == expected);
}

// A first compaction stores kAbsentValue for a row that a merge clears, and a second removes it.
TEST_F(ValueMigration, AbsentValuesAreNoLiveBytes) {
  Rows rows;
  Random random(1);  // A small table would be scanned, not sampled.
  while (rows.size() < 20'000) rows.emplace("key" + random.draw_bytes(100), kAbsentValue);
  add_table(rocksdb_engine::make_batch_file_options(*rocksdb::Env::Default()), rows);
  const std::shared_ptr<Engine> engine = open_engine();
  ASSERT_TRUE(read_all_rows(*engine)->empty());
  EXPECT_EQ(engine->estimate_live_bytes({"", "\xff"}, 16), 0);
}

TEST_F(ValueMigration, PrecedesTheRemovalOfRangeTombstones) {
  add_format_1_table({{"a1", "cleared"}, {"a3", "cleared"}});
  const Rows expected{{"a2", Bytes(kAbsentValue)}, {"c", concatenate(kAbsentValue, "tail")}};
  add_format_1_table(expected, true);
  EXPECT_EQ(*read_all_rows(*open_engine_without_cache()), expected);
  EXPECT_EQ(*read_all_rows(*open_engine()), expected);
}

}  // namespace
}  // namespace cirrus::simulator
