#pragma once

#include <cstdint>

#include "base/hash_map.h"
#include "base/time.h"

namespace cirrus {

// Counts the connections that have sent a request in the last complete period.
class ConnectionCounter {
 public:
  static constexpr Duration kPeriod = 50ms;

  void record_request(uint64_t connection_id, Instant now) {
    if (now >= period_end_) {
      count_ = now < period_end_ + kPeriod ? connection_ids_.size() : 0;
      connection_ids_.clear();
      period_end_ = now + kPeriod;
    }
    connection_ids_.insert(connection_id);
  }

  size_t get_count() const { return count_; }

 private:
  HashSet<uint64_t> connection_ids_;
  Instant period_end_;
  size_t count_ = 0;
};

}  // namespace cirrus
