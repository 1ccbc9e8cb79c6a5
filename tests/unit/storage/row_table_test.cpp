#include "roles/storage/rows/row_table.h"

#include <gtest/gtest.h>

#include <list>
#include <map>

namespace cirrus::storage {
namespace {

constexpr uint64_t kHashSeed = 7;
constexpr size_t kManySteps = 1'000'000'000;

using RowMap = std::map<Bytes, Bytes>;
using Rows = std::vector<std::pair<Bytes, Bytes>>;

Rows select_rows(const RowMap& map, const KeyRange& range, bool is_reverse, size_t row_limit) {
  Rows rows(map.lower_bound(range.begin), map.lower_bound(range.end));
  if (is_reverse) std::reverse(rows.begin(), rows.end());
  rows.resize(std::min(rows.size(), row_limit));
  return rows;
}

OptionalValue find_value(const RowMap& rows, const Bytes& key) {
  return rows.contains(key) ? OptionalValue(rows.at(key)) : std::nullopt;
}

void assign_value(RowMap& rows, const Bytes& key, const std::optional<Bytes>& value) {
  rows.erase(key);
  if (value.has_value()) rows[key] = *value;
}

void apply_batch(const EngineBatch& batch, RowMap& engine) {
  for (const MutationView& mutation : batch.to_sorted_mutations()) {
    const Bytes key(mutation.key);
    if (mutation.type == MutationType::set) {
      engine[key] = mutation.value;
    } else if (mutation.type == MutationType::clear) {
      engine.erase(key);
    } else if (mutation.type == MutationType::merge) {
      for (const KeyRangeView& range : batch.cleared_ranges) {
        ASSERT_FALSE(range.begin <= key && key < range.end);
      }
      AtomicOperationList operations;
      ASSERT_TRUE(operations.append_encoded(mutation.value));
      assign_value(engine, key, operations.apply_to(std::optional<Bytes>(find_value(engine, key))));
    } else {
      engine.erase(engine.lower_bound(key), engine.lower_bound(Bytes(mutation.value)));
    }
  }
}

// Runs random operations in any order that a replica permits, and compares each read with a full
// copy of the data at that version.
class RowTableModel {
 public:
  explicit RowTableModel(uint64_t seed, bool cancels_batches = false,
                         size_t max_value_cache_bytes = 0)
      : random_(seed),
        cache_random_(~seed),
        max_value_cache_bytes_(max_value_cache_bytes),
        cancels_batches_(cancels_batches),
        key_count_(uint64_t{4} << random_.draw_below(7)),
        key_prefix_(random_.draw_below(2) * 30, 'k'),
        version_step_(random_.draw_boolean() ? 1 : kVersionsPerSecond / 100) {
    for (auto& weight : weights_) weight = random_.draw_between(1, 10);
    for (uint64_t count = 0; count < key_count_; ++count) engine_[draw_key()] = draw_value();
    history_[1] = engine_;
    resize_value_cache();
  }

  void run_step() {
    using Step = void (RowTableModel::*)();
    static constexpr std::array<Step, 8> kSteps{
        &RowTableModel::write_version, &RowTableModel::commit_or_roll_back,
        &RowTableModel::persist,       &RowTableModel::evict,
        &RowTableModel::start_load,    &RowTableModel::finish_load,
        &RowTableModel::check_get,     &RowTableModel::check_scan};
    const size_t index = random_.draw_below(kSteps.size());
    if (random_.draw_between(1, 10) <= weights_[index]) (this->*kSteps[index])();
  }

 private:
  struct PendingLoad {
    explicit PendingLoad(RowTable& table) : pin(table) {}

    RowTable::Pin pin;
    LoadedRows loaded;
  };

  Version get_applied_version() const { return history_.rbegin()->first; }
  const RowMap& get_expected(Version version) const {
    return std::prev(history_.upper_bound(version))->second;
  }
  Version draw_read_version() {
    if (random_.draw_boolean()) return get_applied_version();
    return random_.draw_between(table_.get_oldest_version(), get_applied_version());
  }
  Bytes draw_key() {
    const Bytes key = fmt::format("{}{:03}", key_prefix_, random_.draw_below(key_count_));
    return random_.draw_boolean(0.1) ? get_key_after(key) : key;
  }
  // A long value makes the atomic operations on it operands.
  Bytes draw_value() {
    return random_.draw_boolean(0.1) ? Bytes(random_.draw_below(600), 'v')
                                     : random_.draw_bytes(random_.draw_below(3));
  }
  KeyRange draw_range() {
    KeyRange range{draw_key(), {}};
    range.end = random_.draw_boolean(0.1) ? get_key_after(range.begin) : draw_key();
    if (range.begin > range.end) std::swap(range.begin, range.end);
    if (range.is_empty()) range = {"", "z"};
    return range;
  }

  void write_version() {
    const Version version = get_applied_version() + version_step_;
    RowMap rows = history_.rbegin()->second;
    for (int64_t count = random_.draw_between(0, 6); count > 0; --count) {
      const Bytes key = draw_key();
      if (random_.draw_boolean(0.05)) {
        const KeyRange range = draw_range();
        rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end));
        table_.clear_range(range.begin, range.end, version, size_t{1} << random_.draw_below(9));
        evict();
      } else if (random_.draw_boolean(0.3)) {
        apply_random_operation(key, version, rows);
      } else if (random_.draw_boolean(0.4)) {
        rows.erase(key);
        table_.write(key, std::nullopt, version);
      } else {
        rows[key] = draw_value();
        table_.write(key, rows[key], version);
      }
    }
    history_[version] = std::move(rows);
  }

  void apply_random_operation(const Bytes& key, Version version, RowMap& rows) {
    using enum MutationType;
    constexpr std::array kTypes{add,      bit_xor,          append_if_fits, append_if_fits,
                                byte_max, compare_and_clear};
    const MutationType type = kTypes[random_.draw_below(kTypes.size())];
    const Bytes operand = draw_value();
    assign_value(rows, key, apply_atomic_operation(type, find_value(rows, key), operand));
    table_.apply_atomic_operation({type, key, operand}, version);
  }

  LoadedRows load_rows(KeyRange range, bool is_reverse, size_t row_limit) const {
    const Rows rows = select_rows(engine_, range, is_reverse, row_limit);
    if (rows.size() == row_limit && is_reverse) range.begin = rows.back().first;
    if (rows.size() == row_limit && !is_reverse) range.end = get_key_after(rows.back().first);
    LoadedRows loaded{range, {}, is_reverse, engine_version_};
    for (const auto& [key, value] : rows) loaded.rows.push_back({key, value});
    return loaded;
  }

  void commit_or_roll_back() {
    committed_version_ = std::prev(history_.upper_bound(random_.draw_between(
                                       committed_version_, get_applied_version())))
                             ->first;
    if (!random_.draw_boolean(0.2)) return;
    table_.roll_back(committed_version_);
    history_.erase(history_.upper_bound(committed_version_), history_.end());
  }

  // Advances an expiry pass or a batch by one step.
  void persist() {
    if (is_expiring_) {
      is_expiring_ = !table_.expire_changes(random_.draw_between(1, 40));
    } else if (batch_.has_value()) {
      continue_batch();
    } else if (random_.draw_boolean(0.3)) {
      table_.remove_deleted_rows(random_.draw_below(40));
    } else if (random_.draw_boolean(0.3)) {
      batch_.emplace();
      is_batch_written_ = false;
    } else if (committed_version_ > table_.get_oldest_version()) {
      table_.begin_expiry(
          random_.draw_between(table_.get_oldest_version() + 1, committed_version_));
      is_expiring_ = true;
    }
  }

  void continue_batch() {
    if (is_batch_written_) {
      table_.finish_batch();
      batch_.reset();
    } else if (table_.collect_batch(*batch_, random_.draw_between(1, 40))) {
      if (cancels_batches_ && random_.draw_boolean(0.4)) {
        return table_.cancel_batch(*std::exchange(batch_, std::nullopt));
      }
      apply_batch(*batch_, engine_);
      engine_version_ = table_.get_oldest_version();
      is_batch_written_ = true;
      ASSERT_EQ(engine_, get_expected(table_.get_oldest_version()));
      ASSERT_LT(table_.get_dirty_bytes(), kMebibyte);
    }
  }

  void evict() {
    table_.evict(0, random_.draw_below(weights_[3] * weights_[3] / 2 + 2));
    if (cache_random_.draw_boolean(0.01)) resize_value_cache();
  }

  void resize_value_cache() {
    table_.set_value_cache_limits(cache_random_.draw_below(max_value_cache_bytes_ + 1),
                                  2 * cache_random_.draw_fraction());
  }

  void start_load() {
    if (loads_.size() == 3) return;
    const KeyRange range = draw_range();
    const bool is_reverse = random_.draw_boolean();
    loads_.emplace_back(table_).loaded = load_rows(range, is_reverse, random_.draw_between(1, 40));
  }

  void finish_load() {
    if (loads_.empty()) return;
    const auto load = std::next(loads_.begin(), random_.draw_between(0, loads_.size() - 1));
    LoadedRows& loaded = load->loaded;
    loaded.engine_version = load->pin.get_engine_version().value_or(loaded.engine_version);
    const Version version = draw_read_version();
    Rows rows;
    const ScanResult result =
        table_.scan_loaded(loaded, version, kManySteps, [&](BytesView key, BytesView value) {
          rows.emplace_back(key, value);
          return true;
        });
    ASSERT_EQ(rows, select_rows(get_expected(version), loaded.range, loaded.is_reverse, SIZE_MAX));
    if (result.stays_empty && random_.draw_boolean()) {
      table_.cache_empty_span({loaded.range, version});
    } else if (random_.draw_boolean(0.8)) {
      table_.cache_range(loaded);
      const ScanResult cached =
          table_.scan(loaded.range.begin, loaded.range.end, loaded.is_reverse, version, kManySteps,
                      [](BytesView /*key*/, BytesView /*value*/) { return true; });
      ASSERT_FALSE(cached.remaining_range.has_value());
    } else {
      for (const KeyValueView& row : loaded.rows)
        table_.cache_value(row.key, row.value, loaded.engine_version);
    }
    loads_.erase(load);
  }

  void check_get() {
    const Bytes key = draw_key();
    const Version version = draw_read_version();
    if (!table_.find(key, version).has_value()) {
      table_.cache_value(key, find_value(engine_, key), engine_version_);
    }
    ASSERT_TRUE(table_.find(key, version).has_value());
    ASSERT_EQ(*table_.find(key, version), find_value(get_expected(version), key));
  }

  void check_scan() {
    const KeyRange range = draw_range();
    const bool is_reverse = random_.draw_boolean();
    const Version version = draw_read_version();
    const size_t row_limit = random_.draw_between(1, 30);
    Rows rows;
    const auto visit = [&](BytesView key, BytesView value) {
      rows.emplace_back(key, value);
      return rows.size() < row_limit;
    };
    const size_t max_step_count = size_t{1} << random_.draw_below(12);
    ScanResult result{.is_paused = true, .remaining_range = range};
    while (const std::optional<KeyRange> rest = result.remaining_range) {
      result = result.is_paused && random_.draw_boolean(0.9)
                   ? table_.scan(rest->begin, rest->end, is_reverse, version, max_step_count, visit)
                   : table_.scan_loaded(load_rows(*rest, is_reverse, SIZE_MAX), version,
                                        max_step_count, visit);
      ASSERT_FALSE(result.is_paused && result.remaining_range == rest);
    }
    ASSERT_EQ(rows, select_rows(get_expected(version), range, is_reverse, row_limit));
  }

  Random random_;
  Random cache_random_;
  size_t max_value_cache_bytes_;
  bool cancels_batches_;
  uint64_t key_count_;
  Bytes key_prefix_;
  Version version_step_;
  std::array<int64_t, 8> weights_{};

  RowMap engine_;
  Version engine_version_ = 1;
  std::map<Version, RowMap> history_;
  Version committed_version_ = 1;
  RowTable table_{1, kHashSeed, max_value_cache_bytes_};
  std::optional<EngineBatch> batch_;
  bool is_batch_written_ = false;
  bool is_expiring_ = false;
  std::list<PendingLoad> loads_;
};

TEST(RowTable, MatchesModel) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RowTableModel model(seed);
    for (int step = 0; step < 2000; ++step) ASSERT_NO_FATAL_FAILURE(model.run_step());
  }
}

TEST(RowTable, MatchesModelWithCancelledBatches) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RowTableModel model(seed, true);
    for (int step = 0; step < 2000; ++step) ASSERT_NO_FATAL_FAILURE(model.run_step());
  }
}

TEST(RowTable, MatchesModelWithAValueCache) {
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RowTableModel model(seed, seed % 4 == 0, 4 * kKibibyte << seed % 5);
    for (int step = 0; step < 2000; ++step) ASSERT_NO_FATAL_FAILURE(model.run_step());
  }
}

TEST(RowTable, InvalidationOfARangeReachesTheValueCache) {
  RowTable table(1, kHashSeed, kMebibyte);
  table.set_value_cache_limits(kMebibyte, 1);
  const size_t empty_row_count = table.get_row_count();
  for (const char* key : {"a", "c", "e"}) table.cache_value(key, "old", 1);
  EXPECT_EQ(table.get_row_count(), empty_row_count);
  table.invalidate_range({"b", "d"});
  EXPECT_EQ(table.find("a", 1).value(), "old");
  EXPECT_FALSE(table.find("c", 1).has_value());
  EXPECT_EQ(table.find("e", 1).value(), "old");
}

EngineBatch persist_through(RowTable& table, Version version) {
  EngineBatch batch;
  table.begin_expiry(version);
  EXPECT_TRUE(table.expire_changes(SIZE_MAX));
  EXPECT_TRUE(table.collect_batch(batch, SIZE_MAX));
  table.finish_batch();
  return batch;
}

TEST(RowTable, BatchOmitsOverwrittenValuesAndShortLivedKeys) {
  RowTable table(1, kHashSeed);
  table.cache_range({{"queue/", "queue0"}});
  table.write("counter", "1", 2);
  table.write("queue/1", "item", 2);
  table.write("counter", "2", 3);
  table.clear_range("queue/", "queue/2", 3, 100);
  table.write("counter", "3", 4);

  const EngineBatch batch = persist_through(table, 3);
  EXPECT_TRUE(batch.cleared_ranges.empty());
  ASSERT_EQ(batch.rows.size(), 1);
  EXPECT_EQ(batch.rows.begin()->key, "counter");
  EXPECT_EQ(batch.rows.begin()->value, "2");
}

TEST(RowTable, EvictionFreesAllPersistedRowsAndNoOthers) {
  RowTable table(1, kHashSeed);
  const size_t empty_bytes = table.get_memory_bytes();
  for (int index = 0; index < 100; ++index) table.write(std::to_string(index), "value", 2);
  EXPECT_EQ(table.evict(0, 1000), 0);
  persist_through(table, 2);
  EXPECT_EQ(table.get_unpersisted_bytes(), 0);
  EXPECT_EQ(table.evict(0, 1000), 100);
  EXPECT_EQ(table.get_memory_bytes(), empty_bytes);
}

TEST(RowTable, RowsThatAreReadOnceDoNotDisplaceReusedRows) {
  RowTable table(1, kHashSeed);
  const auto read_row = [&](int index) {
    const Bytes key = fmt::format("{:016x}", Random(index).draw_bits());
    const bool is_hit = table.find(key, 1).has_value();
    if (!is_hit) table.cache_value(key, "value", 1);
    EXPECT_TRUE(is_hit || table.find(key, 1).has_value());
    return is_hit;
  };
  for (int index = 0; index < 200; ++index) read_row(index % 100);
  const size_t memory_bytes = 2 * table.get_memory_bytes();
  for (int index = 100; index < 10'000; ++index) {
    read_row(index);
    table.evict(memory_bytes, kManySteps);
  }
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(read_row(index));
}

TEST(RowTable, FullTableKeepsWhatItHasMissedTwice) {
  RowTable table(1, kHashSeed);
  const LoadedRows loaded{{"x", "y"}};
  EXPECT_TRUE(table.admit_range(loaded));
  table.cache_value("large", Bytes(10'000, 'v'), 1);
  ASSERT_EQ(table.evict(0, 2), 1);
  for (const bool is_second_miss : {false, true}) {
    table.cache_value("key", "value", 1);
    table.evict(0, 2);
    EXPECT_EQ(table.find("key", 1).has_value(), is_second_miss);
    EXPECT_EQ(table.admit_range(loaded), is_second_miss);
  }
}

TEST(RowTable, FullTableKeepsAnAdmittedRangeAfterOneHit) {
  RowTable table(1, kHashSeed);
  table.cache_value("large", Bytes(10'000, 'v'), 1);
  ASSERT_EQ(table.evict(0, 2), 1);
  LoadedRows loaded{{"x", "y"}};
  loaded.rows.push_back({"x1", "value"});
  table.cache_range(loaded);
  const auto is_cached = [&] {
    const auto visit = [](BytesView /*key*/, BytesView /*value*/) { return true; };
    return !table.scan("x", "y", false, 1, kManySteps, visit).remaining_range.has_value();
  };
  ASSERT_TRUE(is_cached());
  table.evict(0, table.get_row_count());
  EXPECT_TRUE(is_cached());
}

// A full table with the popular values of one tenant, which another tenant's pages then pass.
class RowTableBesideScans : public testing::Test {
 protected:
  static constexpr int kValueCount = 2'000;
  static constexpr int kPageRowCount = 40;

  void SetUp() override {
    for (int index = 0; index < kValueCount; ++index) {
      table_.cache_value(fmt::format("a{:05}", index), value_, 1);
    }
    for (int count = 0; count < Row::kMaxUseCount; ++count) count_cached_values();
    limit_bytes_ = 2 * table_.get_memory_bytes();
    table_.cache_value("c", Bytes(table_.get_memory_bytes(), 'v'), 1);
    table_.evict(limit_bytes_, SIZE_MAX);
  }

  int count_cached_values() {
    int count = 0;
    for (int index = 0; index < kValueCount; ++index) {
      count += table_.find(fmt::format("a{:05}", index), 1).has_value() ? 1 : 0;
    }
    return count;
  }

  // Makes `page_count` scans of as many pages, and returns how many it has missed.
  int scan_pages(int page_count, bool is_random = false) {
    const auto make_key = [](int index) { return fmt::format("b{:07}", index); };
    const auto visit = [](BytesView /*key*/, BytesView /*value*/) { return true; };
    int miss_count = 0;
    for (int page = 0; page < page_count; ++page) {
      const int first =
          kPageRowCount * (is_random ? static_cast<int>(random_.draw_below(page_count)) : page);
      LoadedRows loaded{{make_key(first), make_key(first + kPageRowCount)}};
      if (!table_.scan(loaded.range.begin, loaded.range.end, false, 1, kManySteps, visit)
               .remaining_range.has_value()) {
        continue;
      }
      ++miss_count;
      for (int index = first; index < first + kPageRowCount; ++index) {
        loaded.rows.push_back({make_key(index), value_});
      }
      if (table_.admit_range(loaded)) table_.cache_range(loaded);
      table_.evict(limit_bytes_, SIZE_MAX);
    }
    return miss_count;
  }

  RowTable table_{1, kHashSeed};
  Bytes value_ = Bytes(300, 'v');
  size_t limit_bytes_ = 0;
  Random random_{1};
};

TEST_F(RowTableBesideScans, RepeatedScansOfAnySizeKeepThePopularValues) {
  for (const int page_count : {500, 200, 100, 75}) {
    for (const bool is_random : {false, true}) {
      for (int count = 0; count < 1000 / page_count; ++count) scan_pages(page_count, is_random);
    }
    EXPECT_EQ(count_cached_values(), kValueCount) << "page_count=" << page_count;
    for (int count = 0; count < Row::kMaxUseCount; ++count) count_cached_values();
  }
}

TEST_F(RowTableBesideScans, ScansThatExceedTheTableAreNotCached) {
  const size_t row_count = table_.get_row_count();
  for (int count = 0; count < 4; ++count) scan_pages(200);
  EXPECT_EQ(table_.get_row_count(), row_count);
}

TEST_F(RowTableBesideScans, ScansThatFitAreCached) {
  for (int count = 0; count < 3; ++count) scan_pages(20);
  EXPECT_EQ(scan_pages(20), 0);
}

TEST_F(RowTableBesideScans, ValuesThatNobodyReadsYieldToScansInTheEnd) {
  for (int count = 0; count < 200; ++count) scan_pages(100, /*is_random=*/true);
  EXPECT_LT(count_cached_values(), kValueCount / 2);
}

TEST(RowTable, AppendsTakeMemoryInProportionToTheirOperands) {
  RowTable table(1, kHashSeed);
  table.write("key", "", 2);
  for (int count = 0; count < 100'000; ++count) {
    ASSERT_TRUE(table.apply_atomic_operation({MutationType::append_if_fits, "key", "ab"}, 2));
  }
  EXPECT_LT(table.get_memory_bytes(), 100'000 * 256);
  EXPECT_EQ(table.find("key", 2).value().value().size(), 100'000);
}

TEST(RowTable, AppendLeavesCachedValueEvictableAndPersistsItsOperand) {
  RowTable table(1, kHashSeed);
  table.cache_value("key", Bytes(90'000, 'v'), 1);
  table.apply_atomic_operation({MutationType::append_if_fits, "key", "tail"}, 2);
  table.evict(0, 100);
  EXPECT_LT(table.get_memory_bytes(), kKibibyte);
  const EngineBatch batch = persist_through(table, 2);
  ASSERT_EQ(batch.rows.size(), 1);
  EXPECT_EQ(batch.rows[0].type, MutationType::merge);
  EXPECT_EQ(batch.rows[0].value, "\x09\x04tail");
}

TEST(RowTable, ClearsTakeMemoryInProportionToTheirCount) {
  constexpr int kRowsPerClear = 100;
  constexpr int kClearCount = 1000;
  const auto make_key = [](int index) { return fmt::format("{:06}", index); };
  RowTable table(1, kHashSeed);
  for (int index = 0; index < kClearCount * kRowsPerClear; ++index) {
    table.cache_value(make_key(index), "value", 1);
  }
  for (int index = 0; index < kClearCount * kRowsPerClear; index += kRowsPerClear) {
    table.clear_range(make_key(index), make_key(index + kRowsPerClear), 2, kRowsPerClear);
  }
  EXPECT_LT(table.get_unpersisted_bytes(), kClearCount * (2 * kKibibyte));
  EXPECT_EQ(table.find("099998", 2).value(), std::nullopt);
  EXPECT_EQ(table.find("099998", 1).value(), "value");
}

TEST(RowTable, ScanOfDeletedRowsPausesAtItsStepLimit) {
  RowTable table(1, kHashSeed);
  table.cache_range({{"0", "9"}});
  for (const OptionalValue value : {OptionalValue("value"), OptionalValue()}) {
    for (int index = 1000; index < 2000; ++index) table.write(std::to_string(index), value, 2);
  }
  const auto visit = [](BytesView /*key*/, BytesView /*value*/) { return false; };
  for (const bool is_reverse : {false, true}) {
    EXPECT_TRUE(table.scan("0", "9", is_reverse, 2, 100, visit).is_paused);
    EXPECT_TRUE(table.scan_loaded({{"0", "9"}, {}, is_reverse, 1}, 2, 100, visit).is_paused);
  }
  EXPECT_LT(table.get_step_count(), 4 * 110);
}

TEST(RowTable, LaterScansCrossAnyCountOfEmptyLoadsInOneStep) {
  for (const bool is_reverse : {false, true}) {
    RowTable table(1, kHashSeed);
    for (int index = 1000; index < 9000; ++index)
      table.write(std::to_string(index), std::nullopt, 2);
    std::vector<Bytes> keys;
    const auto add_key = [&](BytesView key, BytesView /*value*/) {
      keys.emplace_back(key);
      return true;
    };
    for (int offset = 0; offset < 8000; offset += 2) {
      const int first = is_reverse ? 8998 - offset : 1000 + offset;
      const LoadedRows loaded{
          {std::to_string(first), std::to_string(first + 2)}, {}, is_reverse, 1};
      ASSERT_TRUE(table.scan_loaded(loaded, 2, kManySteps, add_key).stays_empty);
      table.cache_empty_span({loaded.range, 2});
    }
    table.write("5000", "value", 3);
    const uint64_t step_count = table.get_step_count();
    EXPECT_FALSE(table.scan("1000", "9000", is_reverse, 3, kManySteps, add_key).remaining_range);
    EXPECT_EQ(keys, std::vector<Bytes>{"5000"});
    EXPECT_LT(table.get_step_count(), step_count + 10);
  }
}

// Consumers also read at an older version, and producers put items back among the deleted ones.
TEST(RowTable, PopsAtEitherEndOfAQueuePassFewDeletedRows) {
  constexpr Version kPopInterval = kVersionsPerSecond / 1000;
  constexpr uint64_t kPopCount = 5000;
  for (const bool is_reverse : {false, true}) {
    Random random(1);
    RowTable table(1, kHashSeed);
    table.cache_range({{"0", "9"}});
    std::set<Bytes> items;
    for (uint64_t index = 0; index < kPopCount; ++index) {
      table.write(*items.insert(std::to_string(10'000 + index)).first, "item", 2);
    }
    const auto read_next_key = [&](Version version) {
      Bytes next_key;
      table.scan("0", "9", is_reverse, version, kManySteps,
                 [&](BytesView key, BytesView /*value*/) {
                   next_key = key;
                   return false;
                 });
      return next_key;
    };
    std::vector<Bytes> popped_keys;
    for (Version version = kPopInterval; popped_keys.size() < kPopCount; version += kPopInterval) {
      const Bytes key = read_next_key(version);
      ASSERT_EQ(key, is_reverse ? *items.rbegin() : *items.begin());
      table.write(key, std::nullopt, version + 1);
      items.erase(popped_keys.emplace_back(key));
      if (random.draw_boolean(0.01)) {
        table.write(*items.insert(random.draw_element(popped_keys)).first, "item", version + 2);
      }
      if (random.draw_boolean(0.002)) {
        const uint64_t index = random.draw_below(popped_keys.size());
        ASSERT_EQ(read_next_key(static_cast<Version>(index + 1) * kPopInterval),
                  popped_keys[index]);
      }
    }
    EXPECT_LT(table.get_step_count(), 50 * kPopCount) << "is_reverse=" << is_reverse;
  }
}

// Returns the mean steps for each pop of a queue that gets every other pop of the table.
uint64_t count_steps_of_busy_queue(int other_queue_count, size_t span_bytes) {
  constexpr int kPopCount = 40'000;
  constexpr int kOtherPopRowCount = 40;
  const auto make_key = [](int queue, int item) { return fmt::format("{:05}/{:07}", queue, item); };
  RowTable table(1, kHashSeed, 0, span_bytes);
  table.cache_range({{"0", "9"}});
  Version version = 2;
  const auto read_head = [&](int queue) {
    table.scan(make_key(queue, 0), make_key(queue + 1, 0), false, version, SIZE_MAX / 2,
               [](BytesView /*key*/, BytesView /*value*/) { return false; });
  };
  for (int queue = 1; queue <= other_queue_count; ++queue) {
    for (int item = 0; item < kOtherPopRowCount; ++item) {
      table.write(make_key(queue, item), "item", version);
      table.write(make_key(queue, item), std::nullopt, version);
    }
  }
  uint64_t step_count = 0;
  for (int index = 0; index < kPopCount; ++index) {
    version += kVersionsPerSecond / 1000;
    read_head(1 + index % other_queue_count);
    table.write(make_key(0, index), "item", version);
    const uint64_t first_step = table.get_step_count();
    read_head(0);
    step_count += table.get_step_count() - first_step;
    table.write(make_key(0, index), std::nullopt, version + 1);
  }
  return step_count / kPopCount;
}

TEST(RowTable, PopsCostTheSameBesideMoreQueuesThanSpans) {
  const uint64_t step_count = count_steps_of_busy_queue(1, 2 * kMebibyte);
  EXPECT_LE(count_steps_of_busy_queue(2000, 2 * kMebibyte), step_count);
  EXPECT_LE(count_steps_of_busy_queue(2000, 0), step_count);
}

TEST(EngineBatch, MergeInClearedRangeBecomesItsResult) {
  AtomicOperationList operations;
  operations.push_back(MutationType::append_if_fits, "new");
  EngineBatch batch;
  batch.cleared_ranges.push_back({"a", "z"});
  batch.add_copied_row(MutationType::merge, "m", operations.get_encoded());
  const MutationView mutation = batch.to_sorted_mutations().back();
  EXPECT_EQ(mutation.type, MutationType::set);
  EXPECT_EQ(mutation.value, "new");
}

// The second load sees the clear in the engine. It must not lift the protection that the first,
// stale load needs.
TEST(RowTable, StaleLoadDoesNotRestoreClearedRow) {
  RowTable table(1, kHashSeed);
  const RowTable::Pin stale_pin(table);
  table.clear_range("a", "z", 2, 100);
  persist_through(table, 2);
  table.cache_range({{"a", "z"}});
  table.evict(0, 100);
  table.cache_value("m", "stale", 1);
  EXPECT_EQ(table.find("m", 2).value(), std::nullopt);
}

}  // namespace
}  // namespace cirrus::storage
