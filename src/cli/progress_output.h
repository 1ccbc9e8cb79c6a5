#pragma once

#include <fmt/core.h>

#include <functional>

#include "base/error.h"
#include "runtime/combinators.h"

namespace cirrus::cli {

inline Task<> print_progress_periodically(std::function<std::string()> describe_progress) {
  constexpr Duration kProgressInterval = 3s;
  while (true) {
    co_await sleep_for(kProgressInterval);
    std::fputs((describe_progress() + "\n").c_str(), stderr);
  }
}

// Runs a long operation, and meanwhile prints its progress to stderr.
inline Task<Status> run_with_progress(Task<Status> operation,
                                      std::function<std::string()> describe_progress) {
  TaskGroup printer(co_await GetScheduler{});
  printer.spawn(print_progress_periodically(std::move(describe_progress)));
  co_return co_await std::move(operation);
}

inline std::string format_megabytes(uint64_t byte_count) {
  return fmt::format("{:.1f} MB", static_cast<double>(byte_count) / 1e6);
}

}  // namespace cirrus::cli
