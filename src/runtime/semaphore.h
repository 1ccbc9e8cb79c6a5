#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus {

// A weighted semaphore for coroutines on one thread. It grants permits in the order of their
// creation, each once it fits. A permit whose weight exceeds the capacity is granted alone.
class Semaphore {
 public:
  // Queues on construction. Destruction releases it, or removes it from the queue.
  class Permit : public boost::intrusive::list_base_hook<> {
   public:
    Permit(Semaphore& semaphore, size_t weight) : semaphore_(semaphore), weight_(weight) {
      semaphore_.queue_.push_back(*this);
      semaphore_.grant_permits();
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_linked()) {
        semaphore_.queue_.erase(semaphore_.queue_.iterator_to(*this));
      } else {
        semaphore_.granted_weight_ -= weight_;
      }
      semaphore_.grant_permits();
    }

    bool is_granted() const { return !is_linked(); }

    Task<> wait_until_granted() {
      while (!is_granted()) co_await granted_.wait();
    }

   private:
    friend class Semaphore;

    Semaphore& semaphore_;
    size_t weight_;
    Condition granted_;
  };

  explicit Semaphore(size_t capacity) : capacity_(capacity) {}

  // Requires: every permit has a positive weight.
  bool has_permits() const { return granted_weight_ > 0; }
  size_t get_granted_weight() const { return granted_weight_; }

 private:
  bool can_grant(const Permit& permit) const {
    return granted_weight_ + permit.weight_ <= capacity_ || !has_permits();
  }

  void grant_permits() {
    for (; !queue_.empty() && can_grant(queue_.front()); queue_.pop_front()) {
      granted_weight_ += queue_.front().weight_;
      queue_.front().granted_.notify_all();
    }
  }

  size_t capacity_;
  size_t granted_weight_ = 0;
  boost::intrusive::list<Permit> queue_;
};

}  // namespace cirrus
