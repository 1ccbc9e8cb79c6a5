#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/hash_map.h"
#include "base/time.h"

namespace cirrus {

// Counts the client packets that a proxy's saturation hides. Transport::count_packets() counts the
// requests of one socket read once, and a saturated proxy or machine reads late, so its count falls
// as the overload grows. Each connection therefore counts at least one packet for each transaction,
// up to kMaxTransactionCount in each kPeriod.
//
// That limit is far below the packet rate of a busy connection to a healthy proxy, so a few clients
// with many transactions in each packet add nothing.
class CoalescingCounter {
 public:
  static constexpr Duration kPeriod = 1s;
  static constexpr uint64_t kMaxTransactionCount = 20;

  // Call it as each request arrives. `packet_count` is the result of Transport::count_packets().
  void record_arrival(uint64_t connection_id, uint64_t packet_count, Instant now) {
    if (now >= period_end_) {
      connections_.clear();
      period_end_ = now + kPeriod;
    }
    if (std::exchange(packet_count_, packet_count) == packet_count) return;
    Counts& counts = connections_[connection_id];
    if (counts.packet_count++ < counts.transaction_count) --hidden_packet_count_;
  }

  // Ignores a connection without a counted packet, such as one from another node.
  void record_transactions(uint64_t connection_id, uint64_t transaction_count) {
    const auto entry = connections_.find(connection_id);
    if (entry == connections_.end()) return;
    Counts& counts = entry->second;
    const uint64_t previous_count = std::max(counts.packet_count, counts.transaction_count);
    counts.transaction_count =
        std::min(counts.transaction_count + transaction_count, kMaxTransactionCount);
    hidden_packet_count_ += std::max(previous_count, counts.transaction_count) - previous_count;
  }

  // Its sum with Transport::count_packets() never falls.
  uint64_t get_hidden_packet_count() const { return hidden_packet_count_; }

 private:
  struct Counts {
    uint64_t packet_count = 0;
    uint64_t transaction_count = 0;
  };

  HashMap<uint64_t, Counts> connections_;  // Of the current period.
  Instant period_end_;
  uint64_t packet_count_ = 0;
  uint64_t hidden_packet_count_ = 0;
};

}  // namespace cirrus
