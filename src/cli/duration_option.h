#pragma once

#include <CLI/CLI.hpp>

namespace cirrus::cli {

// Adds an option that takes a positive number with the unit s, m, h or d, up to 20 years.
inline void add_duration_option(CLI::App& command, const std::string& name, int64_t& seconds,
                                const std::string& description) {
  constexpr int64_t kSecondsPerDay = 86400;
  constexpr int64_t kMaxSeconds = 20 * 365 * kSecondsPerDay;
  const std::map<std::string, int64_t> units{
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", kSecondsPerDay}};
  command.add_option(name, seconds, description)
      ->transform(
          CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
      ->check(CLI::Range(int64_t{1}, kMaxSeconds).description(""))
      ->type_name("DURATION");
}

}  // namespace cirrus::cli
