#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "runtime/wait.h"

namespace cirrus::client {

// Spaces out a client's read version requests by the interval that its proxy asks for, so that
// independent transactions share their packets to the proxy and to the storage nodes.
//
// A delay lowers the rate of an application whose threads all wait for the database. Requests are
// therefore delayed only while far fewer transactions are active than recently were at once.
class RequestPacer {
 public:
  // Counts a transaction that waits for a read or for its commit.
  class ActiveTransaction {
   public:
    ActiveTransaction(RequestPacer& pacer, Instant now) : pacer_(pacer) {
      pacer.add_active_transaction(now);
    }
    ActiveTransaction(const ActiveTransaction&) = delete;
    ActiveTransaction& operator=(const ActiveTransaction&) = delete;
    ~ActiveTransaction() { --pacer_.active_count_; }

   private:
    RequestPacer& pacer_;
  };

  static constexpr Duration kMaxInterval = 20ms;
  static constexpr Duration kPeakPeriod = 1s;
  static constexpr uint32_t kMaxUselessDelayCount = 16;

  // `is_expedited` is notified when a delay ends early.
  explicit RequestPacer(Condition& is_expedited) : expedited_(is_expedited) {}

  void set_interval(Duration interval) { interval_ = std::min(interval, kMaxInterval); }

  // How much longer the next request should wait.
  Duration get_delay(Instant now) const;

  // How long a storage node may delay a read. It is zero unless requests have been merged lately.
  Duration get_tolerated_delay(Instant now) const;

  void record_transaction(Instant now);
  // Ends the delay of the next request.
  void expedite_request();
  void record_request(Instant now);

  // Whether a transaction that was recorded at `time` waits for the next request.
  bool is_unsent(Instant time) const {
    return transaction_count_ > 0 && time >= first_arrival_time_;
  }

 private:
  void add_active_transaction(Instant now);
  bool has_spare_concurrency() const;

  Condition& expedited_;
  Duration interval_{};
  Instant request_time_;

  // Of the next request.
  uint32_t transaction_count_ = 0;
  Instant first_arrival_time_;
  Instant last_arrival_time_;
  bool is_expedited_ = false;

  uint32_t active_count_ = 0;
  // The highest active_count_ of the period that ends at period_end_, and of the one before it.
  uint32_t peak_count_ = 0;
  uint32_t previous_peak_count_ = 0;
  Instant period_end_;
  Instant useful_delay_time_ = Instant::min();
  uint32_t useless_delay_count_ = 0;  // Consecutive ones.
};

}  // namespace cirrus::client
