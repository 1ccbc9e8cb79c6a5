#pragma once

#include <memory>

#include "base/error.h"
#include "runtime/task.h"

namespace cirrus {

namespace client {
class WatchState;
}

// Reports a change of one key's value. It outlives its transaction; destroying it cancels it.
class [[nodiscard]] Watch {
 public:
  explicit Watch(std::shared_ptr<client::WatchState> state) : state_(std::move(state)) {}

  // Returns once the value differs from the one that the transaction saw. If the transaction does
  // not commit, fails with its error. A change that is quickly reverted may be missed.
  Task<Status> wait_for_change() const;

 private:
  std::shared_ptr<client::WatchState> state_;
};

}  // namespace cirrus
