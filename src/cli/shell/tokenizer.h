#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::cli {

// A command's name and its arguments.
using Statement = std::vector<Bytes>;

// Splits a line into statements at semicolons and line ends, and those into words at white space.
// Double quotes protect both. \xNN is any byte, and a backslash before a backslash, quote,
// semicolon, # or space is that character. A word that begins with # begins a comment, and one that
// begins with a single quote is an error.
Result<std::vector<Statement>> parse_statements(std::string_view line);

// Approximates the statements of a line that parse_statements() rejects, by ignoring quotes,
// escape sequences and comments.
std::vector<Statement> split_malformed_line(std::string_view line);

// Parses the value of a --prefix option, which is written as the inside of a quoted word.
Result<Bytes> parse_prefix(const std::string& text);

// Returns one word that parse_statements() reads as `bytes`.
std::string quote_bytes(BytesView bytes);

// Unlike that of quote_bytes(), the result can be appended to an unfinished word.
std::string escape_word_suffix(BytesView bytes);

}  // namespace cirrus::cli
