#include <algorithm>
#include <array>
#include <chrono>

#include "base/assert.h"
#include "runtime/real/real_runtime.h"

namespace cirrus {

// A sort mixes branches, loads and stores as the roles do. It takes about 50 µs.
Duration RealRuntime::time_reference_work() {
  const auto start_time = std::chrono::steady_clock::now();
  Random random(0);
  std::array<uint64_t, 1024> values{};
  std::ranges::generate(values, [&random] { return random.draw_bits(); });
  std::ranges::sort(values);
  // Uses the result, so that the compiler keeps the sort.
  CIRRUS_ASSERT(std::ranges::is_sorted(values));
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace cirrus
