#include <gtest/gtest-spi.h>

#include "protocol/feed_rows.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/rows/row_table.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

Bytes make_key(size_t index) { return fmt::format("key/{:06}", index); }

class RowTableMemory : public testing::Test {
 protected:
  static constexpr size_t kRowCount = 100;

  EngineBatch collect_batch_through(Version version) {
    EngineBatch batch;
    table_.begin_expiry(version);
    EXPECT_TRUE(table_.expire_changes(SIZE_MAX));
    EXPECT_TRUE(table_.collect_batch(batch, SIZE_MAX));
    return batch;
  }

  void cache_large_values() {
    for (size_t index = 0; index < kRowCount; ++index) {
      table_.cache_value(make_key(index), Bytes(100'000, 'v'), 1);
    }
  }

  RowTable table_{1, 7};
};

TEST_F(RowTableMemory, BoundsOfNestedClearsAreEvictable) {
  table_.clear_range("key/", "key0", 2, kRowCount);
  const size_t expected_bytes = table_.get_memory_bytes();
  for (size_t index = 0; index < kRowCount; ++index) {
    table_.clear_range(make_key(index), make_key(index) + "/", 3, kRowCount);
  }
  table_.evict(0, 10 * kRowCount);
  EXPECT_EQ(table_.get_memory_bytes(), expected_bytes);
  EXPECT_EQ(table_.find(make_key(1), 2).value(), std::nullopt);
}

TEST_F(RowTableMemory, RowsThatAreReadBelowARangeClearAreEvictable) {
  table_.clear_range("key/", "key0", 2, kRowCount);
  const size_t expected_bytes = table_.get_memory_bytes();
  cache_large_values();
  table_.evict(0, 10 * kRowCount);
  EXPECT_EQ(table_.get_memory_bytes(), expected_bytes);
  EXPECT_FALSE(table_.find(make_key(1), 1).has_value());
  EXPECT_EQ(table_.find(make_key(1), 2).value(), std::nullopt);
}

TEST_F(RowTableMemory, ValuesThatAreReadBelowAWriteAreEvictable) {
  for (size_t index = 0; index < kRowCount; ++index) table_.write(make_key(index), "new", 2);
  const size_t expected_bytes = table_.get_memory_bytes();
  cache_large_values();
  table_.evict(0, 10 * kRowCount);
  EXPECT_EQ(table_.get_memory_bytes(), expected_bytes);
  EXPECT_FALSE(table_.find(make_key(1), 1).has_value());
  EXPECT_EQ(table_.find(make_key(1), 2).value(), "new");
}

// The version cannot be evicted before its batch is durable, so nothing would offset that growth.
TEST_F(RowTableMemory, BatchOfManySmallClearsTakesNoMoreMemoryThanTheirVersion) {
  constexpr size_t kClearCount = 10'000;
  for (size_t index = 0; index < kClearCount; ++index) {
    table_.clear_range(make_key(index), make_key(index) + "/", 2, kRowCount);
  }
  const size_t version_bytes = table_.get_memory_bytes();
  const EngineBatch batch = collect_batch_through(2);
  EXPECT_LE(table_.get_memory_bytes(), version_bytes);
  EXPECT_EQ(batch.to_sorted_mutations().capacity(), kClearCount);
}

TEST_F(RowTableMemory, UnreadCounterFreesItsPersistedOperands) {
  for (Version version = 2; version < 500; ++version) {
    ASSERT_TRUE(table_.apply_atomic_operation({MutationType::add, "counter", "\x01"}, version));
    collect_batch_through(version);
    table_.finish_batch();
  }
  EXPECT_LT(table_.get_memory_bytes(), kKibibyte);
}

TEST_F(RowTableMemory, CountsTheCopiesOfRangesAndOperandsWhileTheyExist) {
  const size_t empty_bytes = table_.get_memory_bytes();
  const KeyRange range{Bytes(5000, 'a'), Bytes(5000, 'b')};
  table_.clear_range(range.begin, range.end, 2, kRowCount);
  table_.roll_back(1);
  EXPECT_LT(table_.get_memory_bytes(), 11'000);
  table_.clear_range(range.begin, range.end, 2, kRowCount);
  EXPECT_GT(table_.get_memory_bytes(), 20'000);
  table_.apply_atomic_operation({MutationType::bit_or, "key", Bytes(50'000, 'v')}, 2);
  collect_batch_through(2);
  EXPECT_GT(table_.get_memory_bytes(), 120'000);
  table_.finish_batch();
  table_.remove_deleted_rows(kRowCount);
  table_.evict(0, kRowCount);
  EXPECT_EQ(table_.get_memory_bytes(), empty_bytes);
}

TEST_F(RowTableMemory, CountsTheCopiesOfSampledAndDeletedKeysWhileTheyExist) {
  constexpr size_t kKeyBytes = 10'000;
  const size_t empty_bytes = table_.get_memory_bytes();
  Version version = 1;
  for (const OptionalValue value : {OptionalValue("value"), OptionalValue()}) {
    ++version;
    for (size_t index = 0; index < kRowCount; ++index) {
      table_.write(make_key(index) + Bytes(kKeyBytes, 'k'), value, version);
    }
    collect_batch_through(version);
    EXPECT_GT(table_.get_memory_bytes(), kRowCount * kKeyBytes * 11 / 10);
    table_.finish_batch();
    table_.remove_deleted_rows(kRowCount);
    table_.evict(0, 10 * kRowCount);
    EXPECT_EQ(table_.get_memory_bytes(), empty_bytes);
  }
}

TEST_F(RowTableMemory, SweepThatEndsWithItsSliceIsCounted) {
  for (size_t index = 0; index < kRowCount; ++index) table_.write(make_key(index), "value", 2);
  for (int count = 0; count < 3; ++count) table_.evict(0, table_.get_row_count());
  EXPECT_EQ(table_.get_sweep_count(), 3);
}

TEST(MemoryBudget, RowTableGrowsBackWhileTheResidentSizeIsConstant) {
  MemoryBudget budget(256 * kMebibyte);
  const auto full_bytes = static_cast<double>(budget.get_row_table_bytes());
  budget.adapt_to_resident_bytes(195 * kMebibyte);
  EXPECT_LT(budget.get_row_table_bytes(), full_bytes / 2);
  for (int count = 0; count < 300; ++count) budget.adapt_to_resident_bytes(195 * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), full_bytes, 100);
  budget.adapt_to_resident_bytes(200 * kMebibyte);
  EXPECT_LT(budget.get_row_table_bytes(), full_bytes / 2);
  budget.adapt_to_resident_bytes(205 * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), full_bytes / 8, 100);
}

class StorageMemory : public StorageFixture {
 protected:
  StorageMemory() { options_.memory_bytes = 4 * kMebibyte; }

  // One version with a mutation for each of `key_count` keys.
  Version mutate_keys(MutationType type, size_t first_index, size_t key_count, BytesView value) {
    std::vector<Bytes> keys(key_count);
    std::vector<MutationView> mutations(key_count);
    for (size_t index = 0; index < key_count; ++index) {
      keys[index] = make_absolute_key(tenant_, make_key(first_index + index));
      mutations[index] = {type, keys[index], value};
    }
    return log_.append_mutations(mutations);
  }

  // Returns the peak memory of node 0's row table until the node has applied all versions.
  size_t measure_peak_bytes() {
    const Version version = log_.get_version();
    double peak_bytes = 0;
    const auto is_applied = [&] {
      peak_bytes = std::max(peak_bytes, get_metric(0, "memory_bytes"));
      return nodes_[0].role->get_progress().applied_version >= version;
    };
    EXPECT_TRUE(world_.run_until(is_applied, 30s));
    return static_cast<size_t>(peak_bytes);
  }
};

TEST_F(StorageMemory, StreamPausesInsideAVersionOfManySmallMutations) {
  constexpr size_t kKeysPerVersion = 13'000;
  start_cluster();
  nodes_[0].process->stall_disk(3s);
  mutate_keys(MutationType::set, 0, kKeysPerVersion, "v");
  world_.run_for(100ms);
  mutate_keys(MutationType::set, kKeysPerVersion, kKeysPerVersion, "v");
  EXPECT_LT(measure_peak_bytes(), options_.memory_bytes * 7 / 10);
  EXPECT_EQ(get(0, make_key(2 * kKeysPerVersion - 1)), "v");
}

TEST_F(StorageMemory, UncommittedVersionsAboveTheLimitDoNotBlockTheStream) {
  constexpr size_t kKeysPerVersion = 30'000;
  start_cluster();
  log_.hold_commits();
  mutate_keys(MutationType::set, 0, kKeysPerVersion, "v");
  mutate_keys(MutationType::set, kKeysPerVersion, kKeysPerVersion, "v");
  EXPECT_GT(measure_peak_bytes(), options_.memory_bytes);
  log_.resume_commits();
  world_.run_for(kPersistenceDelay);
  EXPECT_LT(get_metric(0, "memory_bytes"), options_.memory_bytes);
}

TEST_F(StorageMemory, VersionIsPersistedDuringTheBatchThatReportsItsCommit) {
  constexpr size_t kKeysPerVersion = 13'000;
  start_cluster();
  log_.hold_commits();
  log_.pause_stream(kTeam, mutate_keys(MutationType::set, 0, kKeysPerVersion, "v"));
  world_.run_for(100ms);
  mutate_keys(MutationType::set, kKeysPerVersion, kKeysPerVersion, "v");
  log_.resume_commits();
  log_.resume_stream(kTeam);
  EXPECT_LT(measure_peak_bytes(), options_.memory_bytes * 7 / 10);
}

TEST_F(StorageMemory, SmallOperandsLoadABoundedAmount) {
  constexpr size_t kKeyCount = 200;
  options_.memory_bytes = 48 * kMebibyte;
  start_cluster();
  const Bytes operand(99'990, 'v');
  empty_cache(0);
  for (size_t index = 0; index < kKeyCount; ++index) {
    write(MutationType::bit_or, make_key(index), operand);
  }
  world_.run_for(kPersistenceDelay);
  mutate_keys(MutationType::append_if_fits, 0, kKeyCount, "+");
  EXPECT_LT(measure_peak_bytes(), options_.memory_bytes * 7 / 10);
  EXPECT_LT(get_metric(0, "disk_reads_total"), kKeyCount / 4);
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(get(0, make_key(index)), operand + "+");
  }
}

// Each clear keeps the cached absences of its range in memory, although it changes none of them.
TEST_F(StorageMemory, RowsThatClearsPinStartABatch) {
  options_.persist_interval = 30s;
  start_cluster();
  empty_cache(0);
  size_t peak_bytes = 0;
  for (size_t index = 0; index < 300; ++index) {
    for (const char suffix : {'a', 'b', 'c'}) {
      get(0, make_key(index) + Bytes(9000, suffix));
    }
    write(MutationType::clear_range, make_key(index), make_key(index) + "z");
    peak_bytes = std::max(peak_bytes, measure_peak_bytes());
  }
  EXPECT_GT(peak_bytes, options_.memory_bytes / 2);
  EXPECT_LT(peak_bytes, options_.memory_bytes * 7 / 10);
}

// Operands of the weight of their value are replaced with a copy of it, here for all keys at once.
TEST_F(StorageMemory, StreamYieldsToEvictionWhileSmallOperandsCopyCachedValues) {
  constexpr size_t kKeyCount = 20;
  options_.memory_bytes = 48 * kMebibyte;
  options_.slice_row_count = StorageOptions().slice_row_count;
  start_cluster();
  const Bytes value(99'900, 'v');
  for (size_t index = 0; index < kKeyCount; ++index) set(make_key(index), value);
  world_.run_for(kPersistenceDelay);
  constexpr size_t kBytesPerOperand = 128;
  for (size_t count = 0; count < value.size() / kBytesPerOperand; ++count) {
    mutate_keys(MutationType::byte_max, 0, kKeyCount, "a");
    world_.run_for(50ms);
  }
  world_.run_for(kPersistenceDelay);
  const double initial_count = get_metric(0, "mutations_total");
  mutate_keys(MutationType::append_if_fits, 0, kKeyCount, "+");
  ASSERT_TRUE(
      world_.run_until([&] { return get_metric(0, "mutations_total") > initial_count; }, 1s));
  EXPECT_LT(get_metric(0, "mutations_total") - initial_count, kKeyCount / 2);
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(get(0, make_key(index)), value + "+");
  }
}

// Node 0 has cached, persisted rows, and a batch of later rows that waits for disk space.
class BlockedBatchMemory : public StorageMemory {
 protected:
  static constexpr size_t kPersistedKeyCount = 100;
  static constexpr size_t kKeyCount = 112;

  void SetUp() override {
    start_cluster();
    const Bytes value = Random(1).draw_bytes(20'000);
    for (size_t index = 0; index < kPersistedKeyCount; ++index) set(make_key(index), value);
    world_.run_for(kPersistenceDelay);
    simulator::DiskDevice& device = nodes_[0].process->get_device();
    device.capacity_bytes = device.image.get_used_bytes() + 100 * kKibibyte;
    const Version blocked_version =
        mutate_keys(MutationType::set, kPersistedKeyCount, kKeyCount - kPersistedKeyCount, value);
    world_.run_for(kPersistenceDelay);
    ASSERT_LT(nodes_[0].role->get_progress().durable_version, blocked_version);
  }
};

// The clear counts the cached values that it supersedes, although eviction can free them.
TEST_F(BlockedBatchMemory, ClearOfCachedRowsDoesNotPauseTheStream) {
  write(MutationType::clear_range, make_key(0), make_key(kPersistedKeyCount));
  mutate_keys(MutationType::set, kKeyCount, 6, Bytes(20'000, 'v'));
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, make_key(0)), "absent");
  const Version version = write(MutationType::clear_range, "key/", "key0");
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
  EXPECT_EQ(scan(0), "");
}

// The read window does not advance while the stream is paused.
TEST_F(BlockedBatchMemory, ClearInTheLastVersionBeforeAPauseExtendsTheBatch) {
  const Version version = write(MutationType::clear_range, "key/", "key0");
  world_.run_for(100ms);
  mutate_keys(MutationType::set, kKeyCount, 150, Bytes(20'000, 'v'));
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
}

TEST_F(BlockedBatchMemory, UnpersistedRowsPauseTheStreamUntilSpaceReturns) {
  const Bytes value(20'000, 'v');
  for (size_t index = kKeyCount; index < 4 * kKeyCount; ++index) {
    set(make_key(index), value);
    world_.run_for(10ms);
    ASSERT_LT(get_metric(0, "memory_bytes"), options_.memory_bytes * 7 / 10);
  }
  nodes_[0].process->get_device().capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_EQ(get(0, make_key(4 * kKeyCount - 1)), value);
}

// The cleared rows take eight times the space that the blocked batch needs.
TEST_F(BlockedBatchMemory, ClearOfOlderRowsEndsTheWaitOfABatchForSpace) {
  const Version clear_version =
      write(MutationType::clear_range, make_key(0), make_key(kPersistedKeyCount));
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_EQ(get(0, make_key(0)), "absent");
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, clear_version);
  EXPECT_EQ(scan(0), scan(1));
}

// The clear covers every row, so a batch that includes it is small enough for the disk.
TEST_F(BlockedBatchMemory, NodeWithFullMemoryAndFullDiskReceivesAClear) {
  for (size_t index = kKeyCount; index < 4 * kKeyCount; ++index) {
    set(make_key(index), Bytes(20'000, 'v'));
    world_.run_for(10ms);
  }
  const Version clear_version = write(MutationType::clear_range, "key/", "key0");
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, clear_version);
  EXPECT_EQ(scan(0), "");
}

// The rows of a feed take eight times the space that the blocked batch needs.
TEST_F(StorageMemory, ClearOfAFeedEndsTheWaitOfABatchForSpace) {
  start_cluster();
  const Bytes value = Random(1).draw_bytes(20'000);
  const KeyRange range = FeedKeys("feed").get_range();
  for (size_t index = 0; index < 100; ++index) set(range.begin + make_key(index), value);
  world_.run_for(kPersistenceDelay);
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes() + 100 * kKibibyte;
  const Version blocked_version = mutate_keys(MutationType::set, 0, 12, value);
  world_.run_for(kPersistenceDelay);
  ASSERT_LT(nodes_[0].role->get_progress().durable_version, blocked_version);

  const Version clear_version = write(MutationType::clear_range, range.begin, range.end);
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, clear_version);
  EXPECT_EQ(get(0, range.begin + make_key(0)), "absent");
  EXPECT_EQ(get(0, make_key(0)), value);
}

// Each clear has a version of its own, and one row among them stays.
TEST_F(BlockedBatchMemory, PointClearsEndTheWaitOfABatchForSpace) {
  constexpr size_t kKeptIndex = 40;
  Version version = 0;
  for (size_t index = 0; index < kPersistedKeyCount; ++index) {
    if (index != kKeptIndex) version = write(MutationType::clear, make_key(index), "");
    world_.run_for(10ms);
  }
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
  EXPECT_EQ(get(0, make_key(kKeptIndex)).size(), 20'000);
  EXPECT_EQ(scan(0), scan(1));
  EXPECT_EQ(get_metric(0, "fetched_bytes_total"), 0);
}

using BlockedBatchKnownIssue = BlockedBatchMemory;

TEST_F(BlockedBatchKnownIssue, ScatteredPointClearsFreeNoSpace) {
  Version version = 0;
  for (size_t index = 0; index < kPersistedKeyCount; index += 2) {
    version = write(MutationType::clear, make_key(index), "");
  }
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(nodes_[0].role->get_progress().durable_version, version),
                          "durable_version");
}

// The operations would leave a row if the replay applied them to the deleted value.
TEST_F(BlockedBatchMemory, RangeThatPointClearsEmptyIsCompleteOnlyAfterTheirVersion) {
  const Bytes counter = make_absolute_key(tenant_, make_key(50) + "/counter");
  log_.append_mutations({{{MutationType::set, counter, "\x04"}}});
  std::vector<Bytes> keys(kPersistedKeyCount);
  std::vector<MutationView> mutations;
  for (size_t index = 0; index < kPersistedKeyCount; ++index) {
    keys[index] = make_absolute_key(tenant_, make_key(index));
    mutations.push_back({MutationType::clear, keys[index], {}});
  }
  mutations.push_back({MutationType::add, counter, "\x01"});
  mutations.push_back({MutationType::compare_and_clear, counter, "\x05"});
  const Version version = log_.append_mutations(mutations);
  world_.run_for(4 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
  EXPECT_EQ(scan(0), scan(1));
}

// The parameters are the time from the reopening to a power loss, in units of 200 microseconds, and
// whether each row has a clear of its own.
class EarlyClear : public BlockedBatchMemory,
                   public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(EarlyClear, KeepsLaterMutationsAndServesNoEarlierVersion) {
  const auto [delay, has_point_clears] = GetParam();
  bool has_reopened = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    has_reopened |= event.name == "storage_engine_stopped";
  });
  write(MutationType::append_if_fits, make_key(1), "before");
  const Version earlier_version = set(make_key(2), "before");
  if (has_point_clears) {
    mutate_keys(MutationType::clear, 1, kPersistedKeyCount - 1, "");
  } else {
    write(MutationType::clear_range, make_key(1), make_key(kPersistedKeyCount));
  }
  write(MutationType::append_if_fits, make_key(1), "after");
  const Version last_version = set(make_key(3), "after");
  ASSERT_TRUE(world_.run_until([&] { return has_reopened; }, 30s));
  // The replay ends before the clear.
  log_.pause_stream(kTeam, earlier_version);
  world_.run_for(delay * delay * 200us);
  nodes_[0].process->lose_power();
  restart_node(0);
  world_.run_for(kPersistenceDelay);
  const std::string result = get(0, make_key(4), earlier_version);
  EXPECT_TRUE(result == "wrong_shard" || result == "transaction_too_old") << result.substr(0, 50);
  EXPECT_TRUE(nodes_[0].role->get_progress().has_complete_copy);

  log_.resume_stream(kTeam);
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, last_version);
  empty_cache(0);
  EXPECT_EQ(get(0, make_key(0)).size(), 20'000);
  EXPECT_EQ(get(0, make_key(1)), "after");
  EXPECT_EQ(get(0, make_key(2)), "absent");
  EXPECT_EQ(get(0, make_key(3)), "after");
  EXPECT_EQ(get(0, make_key(kKeyCount - 1)).size(), 20'000);
  EXPECT_EQ(get_metric(0, "fetched_bytes_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(PowerLosses, EarlyClear,
                         testing::Combine(testing::Range(0, 12), testing::Bool()));

}  // namespace
}  // namespace cirrus::storage
