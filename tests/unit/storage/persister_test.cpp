#include "roles/storage/memory_budget.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

using StoragePersistence = StorageFixture;

TEST_F(StoragePersistence, LaggingMemberWritesFullBatches) {
  constexpr size_t kRowCount = 2000;
  constexpr size_t kValueBytes = 1000;
  options_.memory_bytes = 256 * kKibibyte;
  start_cluster();
  nodes_[0].process->pause();
  for (size_t index = 0; index < kRowCount; ++index) {
    set(fmt::format("key-{}", index), Bytes(kValueBytes, 'v'));
  }
  const Version last_version = log_.get_version();
  nodes_[0].process->resume();

  size_t batch_count = 0;
  Version durable_version = nodes_[0].role->get_progress().durable_version;
  const auto has_caught_up = [&] {
    const Version version = nodes_[0].role->get_progress().durable_version;
    if (std::exchange(durable_version, version) != version) ++batch_count;
    return version >= last_version;
  };
  ASSERT_TRUE(world_.run_until(has_caught_up, kPersistenceDelay));
  // The jitter draws each size between the batch size and half of it.
  const size_t full_batch_count =
      kRowCount * kValueBytes / MemoryBudget(options_.memory_bytes).get_batch_bytes();
  EXPECT_GE(batch_count, full_batch_count);
  EXPECT_LE(batch_count, 2 * full_batch_count);
}

TEST_F(StoragePersistence, RecentStreamBytesCountAsUnpersistedAndDecay) {
  constexpr size_t kValueBytes = 90'000;
  start_cluster();
  world_.run_for(1s);
  const auto get_recent_bytes = [&] {
    return static_cast<double>(nodes_[0].role->get_progress().unpersisted_bytes) -
           get_metric(0, "unpersisted_bytes");
  };
  set("a", Bytes(kValueBytes, 'v'));
  world_.run_for(10ms);
  EXPECT_NEAR(get_recent_bytes() / kValueBytes, 0.95, 0.06);
  world_.run_for(1s);
  EXPECT_NEAR(get_recent_bytes() / kValueBytes, 0.35, 0.05);
}

}  // namespace
}  // namespace cirrus::storage
