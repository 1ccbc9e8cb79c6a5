#pragma once

#include <atomic>
#include <span>

namespace cirrus {

// A marker on a rare branch. The simulator reports the probes that no seed reaches. Probes never
// influence execution.
struct alignas(32) Probe {
  const char* description;
  const char* file;
  int line;
  std::atomic<bool> is_reached;
};

// Returns every probe linked into this binary.
std::span<Probe> get_probes();

}  // namespace cirrus

#define CIRRUS_PROBE(description)                                             \
  do {                                                                        \
    [[gnu::used, gnu::retain, gnu::section("cirrus_probes"),                  \
      clang::no_sanitize("address")]] static constinit ::cirrus::Probe probe{ \
        description, __FILE__, __LINE__, false};                              \
    probe.is_reached.store(true, std::memory_order_relaxed);                  \
  } while (false)
