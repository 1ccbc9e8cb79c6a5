#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace cirrus::cli {

// The type name of an option for which the empty value has a meaning.
inline constexpr const char* kOptionalTextTypeName = "TEXT|''";

// Parses `arguments`, which lack the program's name, so that each option gets its value as typed,
// and refuses empty values. CLI11 alone reads `[a,b]` as a list, drops `++`, takes the argument
// after `--option=` as the value, and treats an empty value like an absent option.
// Throws CLI::ParseError.
void parse_literal_arguments(CLI::App& application, std::span<char* const> arguments);

}  // namespace cirrus::cli
