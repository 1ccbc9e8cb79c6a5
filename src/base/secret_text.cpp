#include "base/secret_text.h"

#include <algorithm>
#include <cctype>
#include <cstdint>

namespace cirrus {
namespace {

// The length of 24 bytes in Base64, and of 16 bytes in hexadecimal.
constexpr size_t kMinEncodedLength = 32;

bool is_base64_digit(uint8_t character) {
  return std::isalnum(character) != 0 || character == '+' || character == '/';
}

// A path can consist of Base64 digits too, but few of its letters are uppercase.
bool is_encoded_key(std::string_view digits) {
  const auto count_if = [digits](int (*predicate)(int)) -> size_t {
    return std::ranges::count_if(digits, [&](uint8_t digit) { return predicate(digit) != 0; });
  };
  return digits.size() >= kMinEncodedLength &&
         (count_if(isxdigit) == digits.size() || 8 * count_if(isupper) >= digits.size());
}

}  // namespace

bool may_contain_key(std::string_view text) {
  if (text.find("-----") != std::string_view::npos) return true;
  while (!text.empty()) {
    const size_t length = std::ranges::find_if_not(text, is_base64_digit) - text.begin();
    if (is_encoded_key(text.substr(0, length))) return true;
    text.remove_prefix(std::min(length + 1, text.size()));
  }
  return false;
}

std::string omit_pem_blocks(std::string message) {
  constexpr std::string_view kDelimiter = "-----";
  const size_t begin = message.find("-----BEGIN ");
  if (begin == std::string::npos) return message;
  const size_t last_block_end = message.rfind("-----END ");
  const bool is_truncated =
      last_block_end == std::string::npos || last_block_end < message.rfind("-----BEGIN ");
  const size_t end = is_truncated ? message.size() : message.rfind(kDelimiter) + kDelimiter.size();
  return message.replace(begin, end - begin, kOmittedSecret);
}

}  // namespace cirrus
