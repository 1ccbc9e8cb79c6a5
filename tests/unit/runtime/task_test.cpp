#include <gtest/gtest.h>

#include <memory>

#include "runtime/combinators.h"
#include "runtime/future.h"
#include "runtime/monotonic_value.h"

namespace cirrus {
namespace {

class TaskTest : public testing::Test {
 protected:
  void run_until_idle() {
    while (const auto deadline = scheduler.get_next_deadline()) scheduler.run_turn(*deadline);
  }

  Scheduler scheduler;
  std::vector<int> events;
  TaskGroup tasks{scheduler};
};

Task<int> return_after(Duration delay, int value, std::shared_ptr<int> /*resource*/ = nullptr) {
  co_await sleep_for(delay);
  co_return value;
}

Task<> record_at_threshold(MonotonicValue& value, int threshold, std::vector<int>& events) {
  const bool is_reached = co_await value.wait_until_at_least(threshold, 1s);
  events.push_back(is_reached ? threshold : -threshold);
}

Task<> record_in_phase(TurnPhase phase, std::vector<int>& events) {
  co_await wait_for_phase(phase);
  events.push_back(static_cast<int>(phase));
}

Task<> record_future(Future<int> future, std::vector<int>& events) {
  events.push_back(co_await future);
}

TEST_F(TaskTest, TimeoutCancelsTheTaskAndReleasesItsResources) {
  const auto resource = std::make_shared<int>();
  std::optional<std::optional<int>> result;
  tasks.spawn(store_result(run_with_timeout(return_after(2s, 7, resource), 1s), result));
  run_until_idle();
  EXPECT_EQ(result, std::make_optional(std::optional<int>()));
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_EQ(scheduler.get_time(), Instant(1s));
}

TEST_F(TaskTest, RunAllIsConcurrentAndKeepsOrder) {
  std::vector<Task<int>> parts;
  parts.push_back(return_after(2s, 1));
  parts.push_back(return_after(1s, 2));
  std::optional<std::vector<int>> results;
  tasks.spawn(store_result(run_all(std::move(parts)), results));
  run_until_idle();
  EXPECT_EQ(results, (std::vector{1, 2}));
  EXPECT_EQ(scheduler.get_time(), Instant(2s));
}

TEST_F(TaskTest, MonotonicValueWakesInThresholdOrder) {
  MonotonicValue value;
  for (const int threshold : {3, 9, 1}) tasks.spawn(record_at_threshold(value, threshold, events));
  scheduler.run_turn({});
  value.advance_to(5);
  run_until_idle();
  EXPECT_EQ(events, (std::vector{1, 3, -9}));
}

TEST_F(TaskTest, PhasesRunInOrder) {
  for (const auto phase : {TurnPhase::next_turn, TurnPhase::flush, TurnPhase::end_of_turn}) {
    tasks.spawn(record_in_phase(phase, events));
  }
  scheduler.run_turn({});
  EXPECT_EQ(events, (std::vector{0, 1}));
  scheduler.run_turn({});
  EXPECT_EQ(events, (std::vector{0, 1, 2}));
}

TEST_F(TaskTest, ATaskCancelledAfterItsWakeUpNeverResumes) {
  const Future<int> future;
  TaskGroup cancelled_tasks(scheduler);
  cancelled_tasks.spawn(record_future(future, events));
  tasks.spawn(record_future(future, events));
  run_until_idle();
  future.set_value(4);
  cancelled_tasks.cancel_all();
  run_until_idle();
  EXPECT_EQ(events, std::vector{4});
}

}  // namespace
}  // namespace cirrus
