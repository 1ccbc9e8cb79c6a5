#pragma once

#include <CLI/CLI.hpp>

namespace cirrus::cli {

// Makes every numeric option of `command` and its subcommands require a finite decimal number
// within its type. CLI11 alone wraps -1 around, saturates on overflow, reads 010 as 8, and finds
// NaN within every range. An option with a unit must have SIZE in its type name.
void add_number_validation(CLI::App& command);

}  // namespace cirrus::cli
