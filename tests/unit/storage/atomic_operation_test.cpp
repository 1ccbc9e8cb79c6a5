#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

class AtomicOperations : public StorageFixture {
 protected:
  static constexpr size_t kRowCount = 200;

  void store_rows(const Bytes& value) {
    start_cluster();
    for (size_t index = 0; index < kRowCount; ++index) {
      set(std::to_string(index), value);
      keys_.push_back(make_absolute_key(tenant_, std::to_string(index)));
    }
    empty_cache(0);
  }

  // One version with `append_count` appends, to the first `row_count` rows in rotation.
  void append_to_rows(size_t row_count, size_t append_count) {
    std::vector<MutationView> mutations(append_count);
    for (size_t index = 0; index < append_count; ++index) {
      mutations[index] = {MutationType::append_if_fits, keys_[index % row_count], "+"};
    }
    log_.append_mutations(mutations);
  }

  std::vector<Bytes> keys_;
};

TEST_F(AtomicOperations, OneVersionAppendsToMoreDataThanFitsInMemoryWithoutReadingIt) {
  options_.memory_bytes = 500'000;
  const Bytes value(20'000, 'v');
  store_rows(value);
  append_to_rows(kRowCount, kRowCount);
  EXPECT_EQ(get(0, "other", set("other", "new")), "new");
  EXPECT_LT(get_metric(0, "memory_bytes"), 100'000);
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get_metric(0, "engine_reads_total"), 0);
  EXPECT_EQ(get(0, "1"), value + "+");
  empty_cache(0);
  EXPECT_EQ(get(0, "2"), value + "+");
}

TEST_F(AtomicOperations, ManyOperandsOnUnknownValueCostOneLoad) {
  store_rows("v");
  append_to_rows(2, 10'000);
  world_.run_for(1s);
  EXPECT_EQ(get_metric(0, "disk_reads_total"), 2);
  EXPECT_EQ(get(0, "1"), "v" + Bytes(5000, '+'));
  EXPECT_EQ(get_metric(0, "disk_reads_total"), 2);
}

TEST_F(AtomicOperations, ApplyOnceWhileBatchesOvertakeReads) {
  options_.max_concurrent_load_count = 1;
  store_rows("v");
  append_to_rows(kRowCount, kRowCount);
  world_.run_for(4s);
  nodes_[0].process->stall_disk(2s);
  std::vector<Future<Result<GetValueReply>>> reads(kRowCount);
  for (size_t index = 0; index < kRowCount; ++index) {
    reads[index] =
        start_call(0, GetValueRequest{{tenant_, log_.get_version()}, std::to_string(index)});
  }
  for (const auto& read : reads) ASSERT_EQ(describe(wait_for_result(read)), "v+");
}

}  // namespace
}  // namespace cirrus::storage
