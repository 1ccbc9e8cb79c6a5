#include "runtime/task_group.h"

namespace cirrus {

TaskGroup::Root::promise_type::promise_type(TaskGroup& owner, const Task<>& /*task*/)
    : group(owner) {
  scheduler = &group.scheduler_;
  start.coroutine = std::coroutine_handle<promise_type>::from_promise(*this);
  scheduler->wake(start);
  group.roots_.push_back(*this);
}

TaskGroup::Root::promise_type::~promise_type() {
  group.roots_.erase(group.roots_.iterator_to(*this));
  group.task_ended_.notify_all();
}

// NOLINTNEXTLINE(misc-unused-parameters): the promise's constructor receives `group`.
TaskGroup::Root TaskGroup::run_root([[maybe_unused]] TaskGroup& group, Task<> task) {
  co_await task;
}

void TaskGroup::spawn(Task<> task) { run_root(*this, std::move(task)); }

void TaskGroup::cancel_all() {
  // Newest first, because a later task may refer to the frame of an earlier one.
  while (!roots_.empty()) roots_.back().start.coroutine.destroy();
}

Task<> TaskGroup::wait_until_at_most(size_t task_count) {
  while (roots_.size() > task_count) co_await task_ended_.wait();
}

}  // namespace cirrus
