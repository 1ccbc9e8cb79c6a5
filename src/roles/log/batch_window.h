#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace cirrus::log_role {

// Decides when a busy log pauses one subscriber's stream. Like a read-ahead window, the number of
// batches that follow a request doubles if the request comes soon after the pause, and halves
// otherwise. Frequent readers of fresh versions therefore rarely wait for a request's round trip.
//
// Invariant: a pause begins only with a batch that announces it, so a subscriber that waits always
// knows whether it must send a request.
class BatchWindow {
 public:
  static constexpr uint32_t kMaxBatchCount = 1023;
  // A request within either limit of the pause shows that the pause has saved too little.
  static constexpr uint64_t kShortPauseRecordCount = 4;
  static constexpr Duration kShortPauseDuration = 12ms;

  // The time, and the number of records that the log has received.
  struct Moment {
    Instant time;
    uint64_t record_count = 0;
  };

  bool is_paused() const { return pause_start_.has_value(); }

  // Call it for each batch that brings the subscriber up to date, before that batch is sent.
  void record_batch(bool is_log_busy, Moment now) {
    if (remaining_count_ > 0) {
      --remaining_count_;
    } else if (!is_log_busy) {
      pause_start_.reset();
    } else if (!is_paused()) {
      pause_start_ = now;
    }
  }

  void record_request(Moment now) {
    if (!is_paused()) return;
    const bool is_short = now.record_count - pause_start_->record_count <= kShortPauseRecordCount ||
                          now.time - pause_start_->time <= kShortPauseDuration;
    size_ = is_short ? std::min(2 * size_ + 1, kMaxBatchCount) : size_ / 2;
    remaining_count_ = size_;
    pause_start_.reset();
  }

 private:
  uint32_t size_ = 0;
  uint32_t remaining_count_ = 0;
  std::optional<Moment> pause_start_;
};

}  // namespace cirrus::log_role
