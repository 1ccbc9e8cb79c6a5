#pragma once

#include "runtime/network.h"

namespace cirrus::rpc {

inline Task<Status> write_all(Connection& connection, Bytes bytes) {
  for (BytesView remaining = bytes; !remaining.empty();) {
    const Result<size_t> written = connection.write_some(remaining);
    CIRRUS_CO_RETURN_IF_ERROR(written);
    if (*written == 0) co_await connection.writable.wait();
    remaining.remove_prefix(*written);
  }
  co_return Status();
}

}  // namespace cirrus::rpc
