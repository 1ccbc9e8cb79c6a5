#pragma once

#include <CLI/CLI.hpp>

namespace cirrus::cli {

// Turns each \xNN into its byte, so that a command accepts the names that escape_bytes() prints.
// Any other backslash is literal.
std::string unescape_name(std::string_view text);

// The transform of an option that names a tenant or a feed.
CLI::Validator make_name_transform();

}  // namespace cirrus::cli
