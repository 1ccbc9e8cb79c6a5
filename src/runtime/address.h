#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "base/error.h"

namespace cirrus {

// A TCP endpoint. `host` is an IP address or a host name, which each connection resolves anew.
struct Address {
  std::string host;
  uint16_t port = 0;
  CIRRUS_FIELDS((1, host), (2, port));

  std::string to_string() const;
  uint64_t compute_hash() const { return compute_checksum(host, port); }

  friend auto operator<=>(const Address&, const Address&) = default;
};

// Parses HOST:PORT or [IPV6]:PORT.
Result<Address> parse_address(std::string_view text);

}  // namespace cirrus
