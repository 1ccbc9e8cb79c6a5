#pragma once

#include <map>

#include "base/token_bucket.h"
#include "runtime/runtime.h"

namespace cirrus::rpc {

// Writes the connection_refused events of one transport. Peers retry, so the rate of each error
// code is limited, and the next event of that code counts the omitted ones.
class RefusalLog {
 public:
  static constexpr double kEventsPerSecond = 1;
  static constexpr Duration kBurstDuration = 60s;

  explicit RefusalLog(Runtime& runtime) : runtime_(runtime) {}

  void record_refusal(const Address& peer, const Error& error);

 private:
  struct Budget {
    TokenBucket bucket{kEventsPerSecond, kBurstDuration};
    uint64_t omitted_count = 0;
  };

  Runtime& runtime_;
  std::map<ErrorCode, Budget> budgets_;
};

}  // namespace cirrus::rpc
