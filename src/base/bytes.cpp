#include "base/bytes.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

namespace cirrus {

std::string escape_bytes(BytesView bytes, size_t max_size) {
  std::string text;
  for (const char byte : bytes.substr(0, max_size)) {
    if (byte >= ' ' && byte <= '~' && byte != '\\') {
      text.push_back(byte);
    } else {
      text += fmt::format("\\x{:02x}", static_cast<uint8_t>(byte));
    }
  }
  if (bytes.size() > max_size) text += "...";
  return text;
}

Bytes concatenate(BytesView first, BytesView second) {
  Bytes result;
  result.reserve(first.size() + second.size());
  result.append(first).append(second);
  return result;
}

void append_big_endian(Bytes& output, uint64_t value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

Bytes encode_big_endian(uint64_t value) {
  Bytes output;
  append_big_endian(output, value);
  return output;
}

uint64_t decode_big_endian(BytesView bytes) {
  uint64_t value = 0;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  return boost::endian::big_to_native(value);
}

}  // namespace cirrus
