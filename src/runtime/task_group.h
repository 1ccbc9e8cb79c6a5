#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus {

// Owns concurrent tasks, and cancels the unfinished ones when it is destroyed. Declare it as the
// last member, so that its tasks end before the state that they use. A task must not cancel or
// destroy its own group.
class TaskGroup {
 public:
  explicit TaskGroup(Scheduler& scheduler) : scheduler_(scheduler) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { cancel_all(); }

  // Starts `task` later in the current turn. Tasks start in the order of the calls.
  void spawn(Task<> task);

  void cancel_all();
  size_t size() const { return roots_.size(); }

  // Returns once at most `task_count` tasks are unfinished.
  Task<> wait_until_at_most(size_t task_count);
  Task<> join() { return wait_until_at_most(0); }

 private:
  // The outermost frame of a spawned task. It destroys itself on completion.
  struct Root {
    struct promise_type : PromiseBase, boost::intrusive::list_base_hook<> {
      promise_type(TaskGroup& owner, const Task<>& task);
      promise_type(const promise_type&) = delete;
      promise_type& operator=(const promise_type&) = delete;
      ~promise_type();

      static Root get_return_object() { return {}; }
      static std::suspend_never final_suspend() noexcept { return {}; }
      static void return_void() {}

      TaskGroup& group;
      Waiter start;
    };
  };

  static Root run_root(TaskGroup& group, Task<> task);

  Scheduler& scheduler_;
  boost::intrusive::list<Root::promise_type> roots_;
  Condition task_ended_;
};

}  // namespace cirrus
