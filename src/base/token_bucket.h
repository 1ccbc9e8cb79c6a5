#pragma once

#include <algorithm>

#include "base/time.h"

namespace cirrus {

// Limits a rate. The bucket starts full, and holds the tokens of `burst_duration`. Its balance may
// become negative, so a request of any size is possible, and its cost may be charged afterwards.
class TokenBucket {
 public:
  // Requires: `tokens_per_second` is positive.
  TokenBucket(double tokens_per_second, Duration burst_duration)
      : tokens_per_second_(tokens_per_second), burst_duration_(burst_duration) {}

  double get_rate() const { return tokens_per_second_; }

  // An existing debt is repaid at the new rate. Requires: `tokens_per_second` is positive.
  void set_rate(double tokens_per_second, Instant now) {
    const double owed_token_count = to_seconds(get_delay(now)) * tokens_per_second_;
    tokens_per_second_ = tokens_per_second;
    if (zero_balance_time_ > now) zero_balance_time_ = now + compute_refill_time(owed_token_count);
  }

  void take_tokens(double token_count, Instant now) {
    zero_balance_time_ =
        std::max(zero_balance_time_, now - burst_duration_) + compute_refill_time(token_count);
  }

  double get_balance(Instant now) const {
    return to_seconds(now - std::max(zero_balance_time_, now - burst_duration_)) *
           tokens_per_second_;
  }

  Instant get_zero_balance_time() const { return zero_balance_time_; }

  // The time until the balance is no longer negative.
  Duration get_delay(Instant now) const { return std::max(zero_balance_time_, now) - now; }

  // A full bucket equals a new one, so its owner can discard it.
  bool is_full(Instant now) const { return zero_balance_time_ <= now - burst_duration_; }

 private:
  Duration compute_refill_time(double token_count) const {
    return from_seconds(token_count / tokens_per_second_);
  }

  double tokens_per_second_;
  Duration burst_duration_;
  Instant zero_balance_time_ = Instant::min();
};

}  // namespace cirrus
