#pragma once

#include <CLI/CLI.hpp>

#include "cli/secret_files.h"

namespace cirrus::cli {

// Adds --valid-for, which takes a number with the unit s, m, h or d.
inline void add_lifetime_option(CLI::App& command, int64_t& lifetime_seconds) {
  constexpr int64_t kSecondsPerDay = 86400;
  constexpr int64_t kMaxLifetimeSeconds = 20 * 365 * kSecondsPerDay;
  const std::map<std::string, int64_t> units{
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", kSecondsPerDay}};
  lifetime_seconds = kDefaultCredentialLifetime.count();
  command.add_option("--valid-for", lifetime_seconds, "Such as 12h or 30d; by default 365d")
      ->transform(
          CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
      ->check(CLI::Range(int64_t{1}, kMaxLifetimeSeconds).description(""))
      ->type_name("DURATION");
}

}  // namespace cirrus::cli
