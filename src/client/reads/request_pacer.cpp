#include "client/reads/request_pacer.h"

#include <utility>

#include "base/probe.h"

namespace cirrus::client {
namespace {

// A larger request saves little more for each transaction.
constexpr uint32_t kFullTransactionCount = 16;
// An application with at most this many threads never waits.
constexpr uint32_t kMinSpareCount = 4;

}  // namespace

bool RequestPacer::has_spare_concurrency() const {
  const uint32_t peak_count = std::max(peak_count_, previous_peak_count_);
  return active_count_ + std::max(kMinSpareCount, peak_count / 3) <= peak_count;
}

Duration RequestPacer::get_delay(Instant now) const {
  if (is_expedited_ || !has_spare_concurrency()) return {};
  return std::max(request_time_ + interval_ - now, Duration());
}

Duration RequestPacer::get_tolerated_delay(Instant now) const {
  return now < useful_delay_time_ + kMaxUselessDelayCount * interval_ ? interval_ / 4 : Duration();
}

void RequestPacer::add_active_transaction(Instant now) {
  if (now >= period_end_) {
    previous_peak_count_ = now < period_end_ + kPeakPeriod ? peak_count_ : 0;
    peak_count_ = 0;
    period_end_ = now + kPeakPeriod;
  }
  peak_count_ = std::max(peak_count_, ++active_count_);
  if (transaction_count_ > 0 && !has_spare_concurrency()) expedite_request();
}

void RequestPacer::record_transaction(Instant now) {
  if (++transaction_count_ == 1) first_arrival_time_ = now;
  last_arrival_time_ = now;
  if (transaction_count_ == kFullTransactionCount) expedite_request();
}

void RequestPacer::expedite_request() {
  if (!std::exchange(is_expedited_, true)) expedited_.notify_all();
}

// If the second halves of the delays bring no transaction, the peak came from an earlier burst, and
// the present transactions are too rare or wait for each other.
void RequestPacer::record_request(Instant now) {
  if (transaction_count_ > 0 && first_arrival_time_ < now &&
      get_delay(first_arrival_time_) > Duration()) {
    CIRRUS_PROBE("a client delays a read version request");
    const bool is_useful = last_arrival_time_ - first_arrival_time_ > now - last_arrival_time_;
    if (is_useful) useful_delay_time_ = now;
    useless_delay_count_ = is_useful ? 0 : useless_delay_count_ + 1;
    if (useless_delay_count_ == kMaxUselessDelayCount) {
      useless_delay_count_ = peak_count_ = previous_peak_count_ = 0;
    }
  }
  request_time_ = now;
  transaction_count_ = 0;
  is_expedited_ = false;
}

}  // namespace cirrus::client
