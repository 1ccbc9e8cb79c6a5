#pragma once

#include <algorithm>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace cirrus::storage {

// Spreads a transfer evenly over time.
class BytePacer {
 public:
  BytePacer(Runtime& runtime, size_t bytes_per_second)
      : runtime_(runtime), bytes_per_second_(static_cast<double>(bytes_per_second)) {}

  // Returns once the rate covers `byte_count` more bytes.
  Task<> wait_for_bytes(size_t byte_count) {
    const Instant now = runtime_.get_time();
    covered_time_ = std::max(covered_time_, now - kMaxBurst) +
                    from_seconds(static_cast<double>(byte_count) / bytes_per_second_);
    if (covered_time_ > now) co_await sleep_for(covered_time_ - now);
  }

 private:
  // How far a transfer may catch up after a delay.
  static constexpr Duration kMaxBurst = 5ms;

  Runtime& runtime_;
  double bytes_per_second_;
  Instant covered_time_;
};

}  // namespace cirrus::storage
