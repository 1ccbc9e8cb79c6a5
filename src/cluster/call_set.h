#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "rpc/transport.h"

namespace cirrus {

// Concurrent calls whose results are read in the order of their arrival.
template <typename Key, typename Reply>
class CallSet {
 public:
  struct Completion {
    Key key;
    Result<Reply> result;
  };

  CallSet(Runtime& runtime, Duration timeout)
      : runtime_(runtime), deadline_(runtime.get_time() + timeout) {}
  CallSet(const CallSet&) = delete;
  CallSet& operator=(const CallSet&) = delete;

  void add(Key key, rpc::Call<Reply> call) {
    call.set_listener(completed_);
    pending_calls_.emplace_back(std::move(key), std::move(call));
  }

  // Moves the deadline to `timeout` from now, unless it is earlier already.
  void shorten_timeout(Duration timeout) {
    deadline_ = std::min(deadline_, runtime_.get_time() + timeout);
  }

  // Returns each call's result once, and then nothing. Calls that are pending at the deadline
  // yield timed_out.
  Task<std::optional<Completion>> read_next() {
    while (!pending_calls_.empty()) {
      auto entry = std::ranges::find_if(pending_calls_,
                                        [](const auto& call) { return call.second.is_ready(); });
      const bool is_ready = entry != pending_calls_.end();
      if (!is_ready && runtime_.get_time() < deadline_) {
        co_await completed_.wait(deadline_ - runtime_.get_time());
        continue;
      }
      if (!is_ready) entry = pending_calls_.begin();
      Completion completion{std::move(entry->first), Error{ErrorCode::timed_out, "no reply"}};
      if (is_ready) completion.result = entry->second.take_result();
      pending_calls_.erase(entry);
      co_return completion;
    }
    co_return std::nullopt;
  }

 private:
  Runtime& runtime_;
  Instant deadline_;
  Condition completed_;
  std::vector<std::pair<Key, rpc::Call<Reply>>> pending_calls_;
};

}  // namespace cirrus
