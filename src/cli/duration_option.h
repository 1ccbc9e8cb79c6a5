#pragma once

#include <CLI/CLI.hpp>
#include <chrono>

namespace cirrus::cli {

struct DurationSyntax {
  std::chrono::seconds maximum = std::chrono::days(20 * 365);
  bool requires_unit = true;  // Otherwise a bare number means seconds.
};

// Adds an option that takes a positive integer with the unit s, m, h or d.
void add_duration_option(CLI::App& command, const std::string& name, int64_t& seconds,
                         const std::string& description, DurationSyntax syntax = {});

// Spells out the unit, as in "90 days", so that the operator sees what a command has understood.
std::string describe_duration(int64_t seconds);

}  // namespace cirrus::cli
