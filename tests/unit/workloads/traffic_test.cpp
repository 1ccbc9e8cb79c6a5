#include <gtest/gtest.h>

#include "memory_store.h"
#include "runtime/combinators.h"
#include "workloads/traffic/catalog.h"
#include "workloads/traffic/load_generator.h"

namespace cirrus::traffic {
namespace {

TrafficOptions make_small_options(std::string_view name) {
  TrafficOptions options = find_catalog_entry(name)->options;
  options.tenant_count = std::min(options.tenant_count, 3U);
  options.key_count = std::min<uint64_t>(options.key_count, options.tenant_count > 1 ? 200 : 20);
  options.value_bytes = 16;
  options.max_write_key_count = std::min(options.max_write_key_count, 3U);
  options.min_write_key_count = std::min(options.min_write_key_count, 3U);
  options.clear_key_count = std::min(options.clear_key_count, 60U);
  options.conflict_range_count = std::min(options.conflict_range_count, 4U);
  options.max_chunk_key_count = 40;
  return options;
}

// Runs workloads on a MemoryStore, on virtual time.
class TrafficTest : public testing::Test {
 protected:
  void run_task(Task<> task) {
    TaskGroup group(scheduler_);
    group.spawn(std::move(task));
    while (group.size() > 0) scheduler_.run_turn(scheduler_.get_next_deadline().value());
  }

  void run_chunks(Traffic& traffic, ChunkAction action) {
    size_t chunk = 0;
    std::optional<Status> status;
    run_task(store_result(
        process_chunks(traffic, store_, action, [&] { return chunk++; }, violations_, 1), status));
    ASSERT_TRUE(status->is_ok());
  }

  Task<> generate_load(Traffic& traffic, LoadOptions options, Duration duration) {
    const Instant end_time = scheduler_.get_time() + duration;
    LoadGenerator generator({.traffic = traffic,
                             .store = store_,
                             .statistics = statistics_,
                             .violations = violations_,
                             .is_stopping = [&] { return scheduler_.get_time() >= end_time; },
                             .read_clock = [&] { return scheduler_.get_time(); }},
                            options);
    co_await generator.run();
  }

  // Returns the number of violations.
  uint64_t run_workload(const TrafficOptions& options, StoreFault fault) {
    violations_ = {};
    const std::unique_ptr<Traffic> traffic = make_traffic(options);
    if (!options.is_loading_skipped) run_chunks(*traffic, ChunkAction::prepare);
    store_.fault = fault;
    run_task(generate_load(*traffic, {.client_count = 8}, 200ms));
    store_.fault = StoreFault::none;
    run_chunks(*traffic, ChunkAction::audit);
    return violations_.get_count();
  }

  void expect_detection(std::string_view name, std::initializer_list<StoreFault> faults) {
    for (const StoreFault fault : faults) {
      store_.snapshots.clear();
      EXPECT_GT(run_workload(make_small_options(name), fault), 0) << static_cast<int>(fault);
    }
  }

  Scheduler scheduler_;
  MemoryStore store_;
  LoadStatistics statistics_;
  Violations violations_;
};

using enum StoreFault;

TEST_F(TrafficTest, EveryWorkloadAcceptsCorrectStoreAndReusesItsData) {
  for (const CatalogEntry& entry : get_catalog()) {
    // These need the native client, so the simulator and the cluster tests run them.
    if (entry.options.data_model == DataModel::expensive_requests ||
        entry.options.data_model == DataModel::work_queue ||
        entry.options.data_model == DataModel::expiry ||
        entry.options.data_model == DataModel::change_feed)
      continue;
    store_.snapshots.clear();
    for (const StoreFault fault : {unknown_outcome, none}) {
      const int64_t previous_count = statistics_.get_commit_count();
      EXPECT_EQ(run_workload(make_small_options(entry.name), fault), 0)
          << entry.name << ": " << violations_.get_messages().front();
      EXPECT_GT(statistics_.get_commit_count(), previous_count + 50) << entry.name;
    }
  }
}

TEST_F(TrafficTest, TenantMixDetectsEachFault) {
  expect_detection("tenant-mix", {lost_commit, partial_commit, aborted_commit_applied,
                                  missed_conflict, stale_snapshot, damaged_value, skipped_row});
}

TEST_F(TrafficTest, HotRangeDetectsEachFault) {
  expect_detection("hot-range", {lost_commit, partial_commit, aborted_commit_applied,
                                 missed_conflict, stale_snapshot});
}

TEST_F(TrafficTest, QueueDetectsEachFault) {
  expect_detection("queue", {lost_commit, partial_commit, aborted_commit_applied, missed_conflict,
                             stale_snapshot});
}

TEST_F(TrafficTest, AuditsAQueueThatOutlastsTheReadWindow) {
  TrafficOptions options = make_small_options("queue");
  options.mix = {{{TransactionKind::enqueue, 1}}};
  store_.max_read_row_count = options.max_chunk_key_count;
  const std::unique_ptr<Traffic> traffic = make_traffic(options);
  run_chunks(*traffic, ChunkAction::prepare);
  run_task(generate_load(*traffic, {.client_count = 1}, 300ms));
  ASSERT_GT(statistics_.get_commit_count(), 2 * options.max_chunk_key_count);
  run_chunks(*traffic, ChunkAction::audit);
  EXPECT_EQ(violations_.get_count(), 0);

  // The last item is on the last page.
  auto& snapshots = store_.snapshots[0];
  auto rows = std::make_shared<MemoryStore::Rows>(*snapshots.front());
  const auto is_tail = [](const auto& row) { return row.first.ends_with("/tail"); };
  rows->erase(std::prev(std::ranges::find_if(*rows, is_tail)));
  snapshots.push_front(rows);
  run_chunks(*traffic, ChunkAction::audit);
  EXPECT_GT(violations_.get_count(), 0);
}

TEST_F(TrafficTest, ListAppendDetectsEachFault) {
  expect_detection("list-append", {lost_commit, partial_commit, aborted_commit_applied,
                                   missed_conflict, stale_snapshot, damaged_value});
}

TEST_F(TrafficTest, BlindWritersDetectLostWrites) {
  expect_detection("blind-write", {lost_commit});
  expect_detection("wide-clear", {lost_commit, partial_commit});
}

TEST_F(TrafficTest, PartitionsShareOneTable) {
  TrafficOptions options = make_small_options("tenant-mix");
  options.partition_count = 3;
  for (options.partition_index = 0; options.partition_index < 3; ++options.partition_index) {
    run_chunks(*make_traffic(options), ChunkAction::prepare);
  }
  options.is_loading_skipped = true;
  std::vector<std::unique_ptr<Traffic>> partitions;
  TaskGroup loads(scheduler_);
  for (options.partition_index = 0; options.partition_index < 3; ++options.partition_index) {
    partitions.push_back(make_traffic(options));
    loads.spawn(generate_load(*partitions.back(), {options.partition_index, 4}, 200ms));
  }
  run_task(loads.join());
  for (const auto& partition : partitions) run_chunks(*partition, ChunkAction::audit);
  EXPECT_EQ(violations_.get_count(), 0) << violations_.get_messages().front();
  EXPECT_GT(statistics_.write_commit_count.get(), 100);

  options.partition_index = 0;
  EXPECT_GT(run_workload(options, lost_commit), 0);
}

TEST_F(TrafficTest, OpenLoopKeepsItsRateAndMix) {
  const std::unique_ptr<Traffic> traffic = make_traffic(make_small_options("tenant-mix"));
  run_chunks(*traffic, ChunkAction::prepare);
  run_task(generate_load(*traffic, {.client_count = 32, .rate_per_second = 1000}, 10s));
  EXPECT_NEAR(statistics_.get_commit_count(), 10'000, 300);
  EXPECT_NEAR(statistics_.write_commit_count.get(), 2'500, 150);
  EXPECT_LE(statistics_.read_only_latency.compute_quantile(1), 1020us);
}

TEST_F(TrafficTest, OpenLoopCountsQueueingAsLatency) {
  const std::unique_ptr<Traffic> traffic = make_traffic(make_small_options("point-read"));
  run_chunks(*traffic, ChunkAction::prepare);
  // The one client completes 1,000 of the 2,000 arrivals, the last of which came after 0.5 s.
  run_task(generate_load(*traffic, {.client_count = 1, .rate_per_second = 2000}, 1s));
  EXPECT_NEAR(to_seconds(statistics_.read_only_latency.compute_quantile(1)), 0.5, 0.06);
}

}  // namespace
}  // namespace cirrus::traffic
