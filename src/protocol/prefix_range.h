#pragma once

#include "protocol/key_space.h"

namespace cirrus {

// The application keys that begin with `prefix`.
inline KeyRange make_prefix_range(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return {Bytes(prefix), Bytes(kUserKeyEnd)};
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return {Bytes(prefix), std::move(end)};
}

}  // namespace cirrus
