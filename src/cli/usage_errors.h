#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace cirrus::cli {

// The text for a command line that cannot be parsed. It names the first unknown argument, if there
// is one: CLI11 alone reports a misspelled subcommand or required option only as missing.
std::string format_usage_error(const CLI::App* application, const CLI::Error& error);

}  // namespace cirrus::cli
