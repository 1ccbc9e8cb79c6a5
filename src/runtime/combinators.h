#pragma once

#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/task_group.h"

namespace cirrus {

template <typename Value>
Task<> store_result(Task<Value> task, std::optional<Value>& result) {
  result.emplace(co_await task);
}

template <typename Value>
Task<> discard_result(Task<Value> task) {
  static_cast<void>(co_await task);
}

// Adapts any awaitable, such as an rpc::Call, to a Task.
template <typename Value, typename Awaitable>
Task<Value> make_task(Awaitable awaitable) {
  co_return co_await awaitable;
}

inline Task<> run_timer(Duration duration) { co_await sleep_for(duration); }

inline Task<> wait_for_notification(Condition& condition) { co_await condition.wait(); }

// Runs the tasks concurrently until one completes, then cancels the others.
template <std::same_as<Task<>>... Tasks>
Task<> race(Tasks... tasks) {
  TaskGroup group(co_await GetScheduler{});
  (group.spawn(std::move(tasks)), ...);
  co_await group.wait_until_at_most(sizeof...(tasks) - 1);
}

// Returns the task's result, or cancels the task and returns nothing after `timeout`.
template <typename Value>
  requires(!std::is_void_v<Value>)
Task<std::optional<Value>> run_with_timeout(Task<Value> task, Duration timeout) {
  std::optional<Value> result;
  co_await race(store_result(std::move(task), result), run_timer(timeout));
  co_return result;
}

// Runs the tasks concurrently and returns their results in the same order.
template <typename Value>
Task<std::vector<Value>> run_all(std::vector<Task<Value>> tasks) {
  std::vector<std::optional<Value>> slots(tasks.size());
  TaskGroup group(co_await GetScheduler{});
  for (size_t index = 0; index < tasks.size(); ++index) {
    group.spawn(store_result(std::move(tasks[index]), slots[index]));
  }
  co_await group.join();
  std::vector<Value> results;
  results.reserve(slots.size());
  for (std::optional<Value>& slot : slots) results.push_back(*std::move(slot));
  co_return results;
}

}  // namespace cirrus
