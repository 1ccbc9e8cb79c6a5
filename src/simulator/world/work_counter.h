#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace cirrus::simulator {

// A measure of CPU work that, unlike time, is the same in every run of a seed. Only cirruskv-sim
// counts, by intercepting operator new and memcmp(); in other programs the count stays 0.
class WorkCounter {
 public:
  static void count_comparison() { ++step_count_; }
  static void count_allocation(size_t byte_count) {
    step_count_ += 1 + std::min(byte_count, kMaxCountedBytes) / kBytesPerStep;
  }
  static uint64_t get_step_count() { return step_count_; }
  static void set_step_count(uint64_t step_count) { step_count_ = step_count; }

 private:
  // Filling this many bytes takes about as long as comparing two keys.
  static constexpr size_t kBytesPerStep = 128;
  // Larger blocks are mostly buffers of a fixed size, which the turn does not fill.
  static constexpr size_t kMaxCountedBytes = 262'144;

  static inline thread_local uint64_t step_count_ = 0;
};

}  // namespace cirrus::simulator
