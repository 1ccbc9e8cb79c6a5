#include "runtime/address.h"

#include <algorithm>
#include <cctype>
#include <charconv>

namespace cirrus {

std::string Address::to_string() const {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<Address> parse_address(std::string_view text) {
  const auto make_address_error = [text](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, "address '{}' {}; expected HOST:PORT",
                      escape_bytes(text), cause);
  };
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos) return make_address_error("has no port");

  std::string_view host = text.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const auto is_host_character = [is_bracketed](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' ||
           character == '_' || (is_bracketed && character == ':');
  };
  if (host.empty() || !std::ranges::all_of(host, is_host_character)) {
    return make_address_error("has an invalid host");
  }

  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), port);
  if (error != std::errc() || end != text.end() || port == 0) {
    return make_address_error("has no port between 1 and 65535");
  }
  return Address{std::string(host), port};
}

}  // namespace cirrus
