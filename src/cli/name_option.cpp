#include "cli/name_option.h"

#include <charconv>

namespace cirrus::cli {

std::string unescape_name(std::string_view text) {
  constexpr size_t kEscapeSize = 4;
  std::string name;
  while (!text.empty()) {
    uint8_t byte = 0;
    const bool is_escape =
        text.size() >= kEscapeSize && text.starts_with("\\x") &&
        std::from_chars(text.data() + 2, text.data() + kEscapeSize, byte, 16).ptr ==
            text.data() + kEscapeSize;
    name.push_back(is_escape ? static_cast<char>(byte) : text.front());
    text.remove_prefix(is_escape ? kEscapeSize : 1);
  }
  return name;
}

CLI::Validator make_name_transform() {
  const auto replace_escapes = [](std::string& value) {
    value = unescape_name(value);
    return std::string();
  };
  return {replace_escapes, ""};
}

}  // namespace cirrus::cli
