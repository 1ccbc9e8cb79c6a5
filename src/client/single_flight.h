#pragma once

#include <absl/cleanup/cleanup.h>

#include <map>

#include "runtime/future.h"
#include "runtime/task.h"

namespace cirrus::client {

// Lets concurrent callers with equal keys share one operation. The first caller runs it in its own
// coroutine, so that no task outlives its callers.
//
// Invariant: a caller gets the value of an operation that ended after the call began.
template <typename Key, typename Value>
class SingleFlight {
 public:
  // `start_operation()` returns Task<Value>. If the caller that runs it is cancelled, another one
  // starts its own.
  template <typename Start>
  Task<Value> run_shared(Key key, Start start_operation) {
    for (auto entry = flights_.find(key); entry != flights_.end(); entry = flights_.find(key)) {
      const Flight flight = entry->second;
      const std::optional<Value>& value = co_await flight;
      if (value.has_value()) co_return *value;
    }
    const auto entry = flights_.try_emplace(std::move(key)).first;
    std::optional<Value> value;
    const absl::Cleanup end_flight = [&] { flights_.extract(entry).mapped().set_value(value); };
    value = co_await start_operation();
    co_return *value;
  }

 private:
  using Flight = Future<std::optional<Value>>;

  std::map<Key, Flight> flights_;
};

}  // namespace cirrus::client
