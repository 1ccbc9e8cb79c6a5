#include "cli/shell/tokenizer.h"

#include <charconv>

namespace cirrus::cli {
namespace {

constexpr std::string_view kSpaces = " \t";
constexpr std::string_view kLineEnds = "\r\n";
constexpr std::string_view kStatementEnds = ";\r\n";
constexpr std::string_view kSyntaxCharacters = "\"';# ";

bool is_one_of(char character, std::string_view characters) {
  return characters.find(character) != std::string_view::npos;
}

// `text` follows a backslash. Removes the rest of the escape sequence from it.
Result<char> consume_escape(std::string_view& text) {
  if (!text.empty() && (text.front() == '\\' || is_one_of(text.front(), kSyntaxCharacters))) {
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
  // `set 'a b'` would otherwise write the key 'a, with its quote.
  if (text.starts_with('\'')) {
    return make_error(ErrorCode::invalid_argument,
                      "single quotes do not quote; use double quotes, or \\' for the character");
  }
  Bytes word;
  bool is_quoted = false;
  while (!text.empty()) {
    const char character = text.front();
    if (!is_quoted && (is_one_of(character, kStatementEnds) || is_one_of(character, kSpaces)))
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
  while (!line.empty()) {
    if (line.front() == '#') {
      line.remove_prefix(std::min(line.size(), line.find_first_of(kLineEnds)));
    } else if (is_one_of(line.front(), kStatementEnds)) {
      statements.emplace_back();
      line.remove_prefix(1);
    } else if (is_one_of(line.front(), kSpaces)) {
      line.remove_prefix(1);
    } else {
      Result<Bytes> word = consume_word(line);
      CIRRUS_RETURN_IF_ERROR(word);
      statements.back().push_back(*std::move(word));
    }
  }
  std::erase(statements, Statement());
  return statements;
}

std::vector<Statement> split_malformed_line(std::string_view line) {
  std::string plain_line(line);
  std::erase_if(plain_line, [](char character) { return is_one_of(character, "\"'\\#"); });
  return *parse_statements(plain_line);
}

Result<Bytes> parse_prefix(const std::string& text) {
  const Result<std::vector<Statement>> statements = parse_statements('"' + text + '"');
  CIRRUS_RETURN_IF_ERROR(statements);
  if (statements->size() == 1 && statements->front().size() == 1)
    return statements->front().front();
  return make_error(ErrorCode::invalid_argument, "--prefix {} has a quote without a backslash",
                    text);
}

std::string escape_word_suffix(BytesView bytes) {
  std::string text;
  for (const char character : escape_bytes(bytes, bytes.size())) {
    if (is_one_of(character, kSyntaxCharacters)) text.push_back('\\');
    text.push_back(character);
  }
  return text;
}

std::string quote_bytes(BytesView bytes) {
  std::string escaped = escape_bytes(bytes, bytes.size());
  if (!escaped.empty() && escaped.find_first_of(kSyntaxCharacters) == std::string::npos)
    return escaped;
  std::string quoted = "\"";
  for (const char character : escaped) {
    if (character == '"') quoted.push_back('\\');
    quoted.push_back(character);
  }
  return quoted + '"';
}

}  // namespace cirrus::cli
