#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "roles/storage/limit_hysteresis.h"

namespace cirrus::storage {

// Divides a node's memory. The remainder covers the allocator and connection buffers.
class MemoryBudget {
 public:
  explicit MemoryBudget(size_t memory_bytes)
      : memory_bytes_(memory_bytes),
        data_bytes_(memory_bytes - std::min(kMaxProcessOverheadBytes, memory_bytes / 5)),
        max_usable_bytes_(data_bytes_),
        usable_bytes_(data_bytes_) {}

  // Fragmentation, large messages and other roles take memory that the row table does not count.
  // Over the last 9% of the memory before a ceiling, the table's limits fall to an eighth. Only so
  // deep an eviction empties whole pages of the allocator. The copies of a 10 MB commit arrive
  // faster than any eviction, so the ceiling leaves room for them on a small node too.
  //
  // A partial eviction leaves the resident size unchanged, and new rows could reuse its blocks. So
  // while that size stays below the ceiling, the interval narrows until the limits are restored.
  void adapt_to_resident_bytes(size_t resident_bytes) {
    recent_peak_bytes_ -= std::min(recent_peak_bytes_, memory_bytes_ / kPeakDecaySampleCount);
    recent_peak_bytes_ = std::max(recent_peak_bytes_, resident_bytes);
    const auto memory_bytes = static_cast<double>(memory_bytes_);
    const double ceiling = std::min(0.97 * memory_bytes, static_cast<double>(data_bytes_));
    const double free_fraction = (ceiling - static_cast<double>(resident_bytes)) / memory_bytes;
    is_limit_near_ = static_cast<double>(resident_bytes) > ceiling + (memory_bytes - ceiling) / 3;
    const double share = std::clamp(free_fraction / interval_fraction_, 0.125, 1.0);
    const double narrowed_fraction =
        std::clamp(std::max(kNarrowingFactor * interval_fraction_, free_fraction),
                   kMinIntervalFraction, kMaxIntervalFraction);
    interval_fraction_ = free_fraction > 0 ? narrowed_fraction : kMaxIntervalFraction;
    max_usable_bytes_ = data_bytes_ - index_cache_bytes_ / kRowTablePercent * 100;
    usable_bytes_ = static_cast<size_t>(share * static_cast<double>(max_usable_bytes_));
    if (memory_bytes_ > kMaxHysteresisMemoryBytes) return;
    usable_bytes_ = hysteresis_.adapt_limit({.used_bytes = table_bytes_ * 100 / kRowTablePercent,
                                             .limit_bytes = usable_bytes_,
                                             .max_limit_bytes = max_usable_bytes_,
                                             .free_fraction = free_fraction});
  }

  // From the next adaptation on, a small node keeps a row table of this size below the ceiling.
  void set_table_bytes(size_t byte_count) { table_bytes_ = byte_count; }

  // From the next adaptation on, the row table leaves this much to the engine's indexes.
  void set_index_cache_bytes(size_t byte_count) { index_cache_bytes_ = byte_count; }

  // The value cache takes what the rest of the process has recently left unused, and is no part of
  // `resident_bytes` above. It returns memory at once, so on a small node it may pass the ceiling.
  // On a larger one it stays below the resident size at which the heap gives up huge pages.
  size_t get_max_value_cache_bytes() const { return memory_bytes_ / 2; }
  size_t get_value_cache_bytes() const {
    const size_t end_bytes = memory_bytes_ <= kMaxHysteresisMemoryBytes ? memory_bytes_ / 8 * 7
                                                                        : memory_bytes_ / 20 * 17;
    return std::min(end_bytes - std::min(end_bytes, recent_peak_bytes_),
                    get_max_value_cache_bytes());
  }

  // Whether the resident size has used a third of the room between the ceiling and the limit.
  bool is_limit_near() const { return is_limit_near_; }

  // Whether the resident size is at the ceiling, and the limits cannot fall further.
  bool are_limits_minimal() const { return usable_bytes_ <= max_usable_bytes_ / 8; }

  size_t get_empty_span_bytes() const { return memory_bytes_ / 128; }
  size_t get_block_cache_bytes() const { return data_bytes_ / 100 * 2; }
  size_t get_row_table_bytes() const { return usable_bytes_ / 100 * kRowTablePercent; }

  // Above this size of the row table, the stream waits for eviction. It ignores the resident size,
  // which lowers the other limits faster than eviction can follow.
  size_t get_max_row_table_bytes() const {
    return max_usable_bytes_ / 100 * (kRowTablePercent + 5);
  }

  // The buffers of transfers may exceed the ceiling by this much. To free as many whole pages, a
  // small node would have to evict most of its cache and pause its stream.
  size_t get_transfer_bytes() const { return std::min(memory_bytes_ / 25, 10 * kMebibyte); }

  // Parts of the row table. Dirty rows form batches of the first size. Above the second the read
  // window shrinks. When both together reach the third, the node stops reading its stream.
  size_t get_batch_bytes() const { return std::min(usable_bytes_ / 100 * 20, 512 * kMebibyte); }
  size_t get_max_window_bytes() const { return usable_bytes_ / 100 * 40; }
  size_t get_max_unpersisted_bytes() const { return usable_bytes_ / 100 * 70; }

 private:
  // Code, thread stacks and the engine's file buffers.
  static constexpr size_t kMaxProcessOverheadBytes = 64 * kMebibyte;
  static constexpr size_t kRowTablePercent = 76;
  // A larger table takes seconds to evict, so its eviction must start before the ceiling.
  static constexpr size_t kMaxHysteresisMemoryBytes = 512 * kMebibyte;
  static constexpr double kMaxIntervalFraction = 0.09;
  static constexpr double kMinIntervalFraction = 0.02;
  static constexpr double kNarrowingFactor =
      0.995;  // 300 adaptations from the maximum to the minimum.
  // The recent peak falls by 1% of the memory in 6 s.
  static constexpr size_t kPeakDecaySampleCount = 30'000;

  size_t memory_bytes_;
  size_t data_bytes_;
  size_t max_usable_bytes_;
  size_t usable_bytes_;
  // The part of the memory before the ceiling over which the limits fall.
  double interval_fraction_ = kMaxIntervalFraction;
  size_t index_cache_bytes_ = 0;
  size_t table_bytes_ = 0;
  size_t recent_peak_bytes_ = 0;
  bool is_limit_near_ = false;
  LimitHysteresis hysteresis_;
};

}  // namespace cirrus::storage
