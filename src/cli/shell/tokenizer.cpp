#include "cli/shell/tokenizer.h"

#include <charconv>

namespace cirrus::cli {
namespace {

constexpr std::string_view kSpaces = " \t\r\n";
constexpr std::string_view kSpecialCharacters = "\\\";# ";

// `text` follows a backslash. Removes the rest of the escape sequence from it.
Result<char> consume_escape(std::string_view& text) {
  if (!text.empty() && kSpecialCharacters.find(text.front()) != std::string_view::npos) {
    return std::exchange(text, text.substr(1)).front();
  }
  uint8_t byte = 0;
  if (text.size() >= 3 && text.front() == 'x' &&
      std::from_chars(text.data() + 1, text.data() + 3, byte, 16).ptr == text.data() + 3) {
    text.remove_prefix(3);
    return static_cast<char>(byte);
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid escape sequence \\{}; write a byte as \\xNN and a backslash as \\\\",
                    text.substr(0, 3));
}

Result<Bytes> consume_word(std::string_view& text) {
  Bytes word;
  bool is_quoted = false;
  while (!text.empty()) {
    const char character = text.front();
    if (!is_quoted && (character == ';' || kSpaces.find(character) != std::string_view::npos))
      break;
    text.remove_prefix(1);
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (character != '\\') {
      word.push_back(character);
    } else {
      const Result<char> byte = consume_escape(text);
      CIRRUS_RETURN_IF_ERROR(byte);
      word.push_back(*byte);
    }
  }
  if (is_quoted) return make_error(ErrorCode::invalid_argument, "a closing quote is missing");
  return word;
}

}  // namespace

Result<std::vector<Statement>> parse_statements(std::string_view line) {
  std::vector<Statement> statements(1);
  while (!line.empty() && line.front() != '#') {
    if (line.front() == ';') statements.emplace_back();
    if (line.front() == ';' || kSpaces.find(line.front()) != std::string_view::npos) {
      line.remove_prefix(1);
      continue;
    }
    Result<Bytes> word = consume_word(line);
    CIRRUS_RETURN_IF_ERROR(word);
    statements.back().push_back(*std::move(word));
  }
  std::erase(statements, Statement());
  return statements;
}

std::string quote_bytes(BytesView bytes) {
  std::string escaped = escape_bytes(bytes, bytes.size());
  if (!escaped.empty() && escaped.find_first_of("\";# ") == std::string::npos) return escaped;
  std::string quoted = "\"";
  for (const char character : escaped) {
    if (character == '"') quoted.push_back('\\');
    quoted.push_back(character);
  }
  return quoted + '"';
}

}  // namespace cirrus::cli
