#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/reads/fair_semaphore.h"
#include "roles/storage/reads/turn_scheduler.h"

namespace cirrus::storage {
namespace {

Task<> hold_permit_for_one_turn(FairSemaphore& semaphore, char tenant, std::string& order) {
  FairSemaphore::Permit permit(semaphore, tenant);
  co_await permit.wait_until_granted();
  order += tenant;
  co_await wait_for_phase(TurnPhase::next_turn);
}

TEST(FairSemaphore, RotatesOverTenantsAndSkipsCancelledWaiters) {
  Scheduler scheduler;
  FairSemaphore semaphore(1);
  std::string order;
  TaskGroup tasks(scheduler);
  TaskGroup cancelled_tasks(scheduler);
  for (const char tenant : std::string("aaaaxbbc")) {
    (tenant == 'x' ? cancelled_tasks : tasks)
        .spawn(hold_permit_for_one_turn(semaphore, tenant, order));
  }
  scheduler.run_turn({});
  cancelled_tasks.cancel_all();
  while (tasks.size() > 0) scheduler.run_turn({});
  EXPECT_EQ(order, "aabcaab");
}

TEST(FairSemaphore, TenantGetsAQuarterOfThePermitsInItsTurn) {
  Scheduler scheduler;
  FairSemaphore semaphore(8);
  std::string order;
  TaskGroup tasks(scheduler);
  for (const char tenant : std::string("xxxxxxxxaaaaabccc")) {
    tasks.spawn(hold_permit_for_one_turn(semaphore, tenant, order));
  }
  while (tasks.size() > 0) scheduler.run_turn({});
  EXPECT_EQ(order, "xxxxxxxxaabaccaac");
}

TEST(FairSemaphore, TenantIsCongestedIfItsQueueExceedsTheDelayAtItsRate) {
  FairSemaphore semaphore(1);
  const Instant start_time;
  std::deque<FairSemaphore::Permit> permits;
  for (int index = 0; index < 21; ++index) permits.emplace_back(semaphore, 1, start_time);
  EXPECT_FALSE(semaphore.is_congested(1, 200ms, start_time + 10ms));
  EXPECT_TRUE(semaphore.is_congested(1, 200ms, start_time + 100ms));
  EXPECT_FALSE(semaphore.is_congested(2, 200ms, start_time + 100ms));
  for (int index = 0; index < 10; ++index) permits.pop_front();
  EXPECT_FALSE(semaphore.is_congested(1, 200ms, start_time + 190ms));
  EXPECT_TRUE(semaphore.is_congested(1, 200ms, start_time + 210ms));
}

// Clients of one semaphore that request their next permit when they release one.
struct ClosedLoop {
  static constexpr size_t kPermitCount = 64;

  Task<> run_client(std::function<TenantId()> choose_tenant) {
    while (true) {
      const TenantId tenant = choose_tenant();
      const size_t first_count = grant_count;
      FairSemaphore::Permit permit(semaphore, tenant);
      co_await permit.wait_until_granted();
      waits[tenant].push_back(grant_count++ - first_count);
      co_await wait_for_phase(TurnPhase::next_turn);
    }
  }

  void add_clients(size_t count, const std::function<TenantId()>& choose_tenant) {
    for (size_t index = 0; index < count; ++index) tasks.spawn(run_client(choose_tenant));
  }

  void run_until(size_t count) {
    while (grant_count < count) scheduler.run_turn({});
  }

  Scheduler scheduler;
  FairSemaphore semaphore{kPermitCount};
  size_t grant_count = 0;
  std::map<TenantId, std::vector<size_t>> waits;  // In grants to other clients.
  TaskGroup tasks{scheduler};
};

TEST(FairSemaphore, PopularTenantsWaitAtMostTwiceTheMeanInAnOverload) {
  constexpr size_t kClientCount = 512;
  Random random(1);
  ClosedLoop loop;
  // Zipf's law with exponent 1, over 4,000 tenants.
  loop.add_clients(kClientCount,
                   [&] { return static_cast<TenantId>(std::pow(4000, random.draw_fraction())); });
  loop.run_until(100'000);
  for (const auto& [tenant, waits] : loop.waits) {
    EXPECT_LE(std::ranges::max(waits), 2 * kClientCount) << "tenant " << tenant;
  }
}

TEST(FairSemaphore, FloodDelaysAQuietTenantByOneTurn) {
  ClosedLoop loop;
  loop.add_clients(5000, [] { return TenantId{1}; });
  loop.add_clients(1, [] { return TenantId{2}; });
  loop.run_until(20'000);
  EXPECT_LE(std::ranges::max(loop.waits.at(2)), 2 * ClosedLoop::kPermitCount);
}

TEST(FairSemaphore, FloodLeavesOtherTenantsOverTwoThirdsOfTheGrants) {
  ClosedLoop loop;
  loop.add_clients(5000, [] { return TenantId{1}; });
  loop.add_clients(500, [tenant = std::make_shared<TenantId>(1)] { return ++*tenant; });
  loop.run_until(60'000);
  EXPECT_LT(loop.waits.at(1).size(), loop.grant_count / 3);
}

Task<> read_one_kibibyte(TurnScheduler& turns, char tenant, std::string& order) {
  if (!turns.can_run(tenant)) co_await turns.wait_for_turn(tenant);
  turns.charge_read(tenant, kKibibyte);
  order += tenant;
}

TEST(TurnScheduler, HeavyTenantGetsOneBudgetPerTurnAndDelaysNoOther) {
  Scheduler scheduler;
  TurnScheduler turns(scheduler, 4);
  std::string order;
  TaskGroup tasks(scheduler);
  for (const char* arrivals : {"hhhhhhhq", "hq", "", ""}) {
    for (const char tenant : std::string(arrivals)) {
      tasks.spawn(read_one_kibibyte(turns, tenant, order));
    }
    scheduler.run_turn({});
    order += '|';
  }
  EXPECT_EQ(order, "hhq|qhh|hh|hh|");
  EXPECT_TRUE(turns.can_run('h'));
}

TEST(TurnScheduler, HeavyTenantsTogetherAddHalfOfTheCostOfManyLightOnes) {
  Scheduler scheduler;
  TurnScheduler turns(scheduler, 4);
  std::string order;
  TaskGroup tasks(scheduler);
  for (const char* arrivals : {"AAAAAAAAAAAABBBBBBBBBBBBabcdefghij", "", ""}) {
    for (const char tenant : std::string(arrivals)) {
      tasks.spawn(read_one_kibibyte(turns, tenant, order));
    }
    scheduler.run_turn({});
    order += '|';
  }
  EXPECT_EQ(order, "AABBabcdefghij|ABABABAB|ABAB|");
}

TEST(MemoryBudget, LimitsFallAsTheResidentSizeReachesTheMemory) {
  MemoryBudget budget(10'000 * kMebibyte);
  const auto full_bytes = static_cast<double>(budget.get_row_table_bytes());
  EXPECT_NEAR(full_bytes, 0.76 * (10'000 - 64) * kMebibyte, 100);
  budget.adapt_to_resident_bytes(8700 * kMebibyte);
  EXPECT_EQ(budget.get_row_table_bytes(), full_bytes);
  budget.adapt_to_resident_bytes(9250 * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), full_bytes / 2, 100);
  budget.adapt_to_resident_bytes(50'000 * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), full_bytes / 8, 100);
}

TEST(MemoryBudget, SmallNodeKeepsRoomForTheCopiesOfALargeCommit) {
  MemoryBudget budget(512 * kMebibyte);
  const auto full_bytes = static_cast<double>(budget.get_row_table_bytes());
  budget.adapt_to_resident_bytes((512 - 64) * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), full_bytes / 8, 100);
}

}  // namespace
}  // namespace cirrus::storage
