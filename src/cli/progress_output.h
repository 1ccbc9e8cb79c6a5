#pragma once

#include <fmt/core.h>

#include <functional>

#include "backup/time_format.h"
#include "base/error.h"
#include "restore/restore_options.h"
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
template <typename Outcome>
Task<Outcome> run_with_progress(Task<Outcome> operation,
                                std::function<std::string()> describe_progress) {
  TaskGroup printer(co_await GetScheduler{});
  printer.spawn(print_progress_periodically(std::move(describe_progress)));
  co_return co_await std::move(operation);
}

inline std::string format_megabytes(uint64_t byte_count) {
  return fmt::format("{:.1f} MB", static_cast<double>(byte_count) / 1e6);
}

inline std::string describe_written_bytes(const RestoreProgress& progress) {
  std::string text = format_megabytes(progress.written_bytes) + " written";
  if (progress.skipped_bytes == 0) return text;
  return fmt::format("{}, {} kept from an earlier command", text,
                     format_megabytes(progress.skipped_bytes));
}

// Prints what the operator must know about the new tenants. `now` is by the wall clock.
inline void print_restore_notes(const RestoreProgress& progress, UnixTime now) {
  if (progress.latest_time.has_value()) {
    fmt::print("That is the state of {}, which is {} s old.\n",
               backup::format_time(*progress.latest_time),
               std::max<Duration>(now - *progress.latest_time, 0s) / 1s);
  }
  if (progress.has_deadlines) {
    fmt::print(
        "Expiry is suspended, for new keys too, until you run `cirruskv tenant resume-expiry`{}.\n",
        progress.tenant_count > 1 ? " for each tenant that `cirruskv status` names" : "");
  }
}

}  // namespace cirrus::cli
