#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

// A visit of all rows takes at least 10 ms: an event-loop turn of 1 us for every four rows or
// fewer.
class WideClear : public StorageFixture {
 protected:
  void SetUp() override {
    options_.slice_row_count = 1;
    start_cluster();
    for (int index = 0; index < 40'000; ++index) set(fmt::format("row/{:05}", index), "old");
    set("other", "old");
    world_.run_for(1s);
    write(MutationType::clear_range, "row/", "row0");
  }
};

TEST_F(WideClear, DelaysNoLaterRead) {
  const Duration start_time = world_.get_time();
  set("other", "new");
  set("row/39998", "new");
  EXPECT_EQ(get(0, "other"), "new");
  EXPECT_EQ(get(0, "row/39999"), "absent");
  EXPECT_EQ(scan(0), "other=new row/39998=new");
  EXPECT_LT(world_.get_time() - start_time, 5ms);

  empty_cache(0);
  EXPECT_EQ(scan(0), "other=new row/39998=new");
}

TEST_F(WideClear, ManyOverlappingClearsDelayNoRead) {
  const Duration start_time = world_.get_time();
  for (int index = 0; index < 100; ++index) {
    set(fmt::format("row/{:05}", index), "new");
    write(MutationType::clear_range, fmt::format("row.{}", 999 - index),
          fmt::format("row0{}", index));
  }
  EXPECT_EQ(scan(0), "other=old");
  EXPECT_LT(world_.get_time() - start_time, 5ms);
}

TEST_F(WideClear, OverlappingClearKeepsBothVersionsReadable) {
  const Version version = set("row/39998", "new");
  write(MutationType::clear_range, "row/3", "row0");
  EXPECT_EQ(scan(0), "other=old");
  EXPECT_EQ(describe(call(0, make_scan(version))), "other=old row/39998=new");
}

}  // namespace
}  // namespace cirrus::storage
