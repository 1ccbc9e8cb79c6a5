#pragma once

// A sweep must abort after any write of its key, but a client may omit write conflict ranges. For
// such a commit the proxy adds a write conflict on a hash of each written key, and a sweep
// reads both. No application reads these keys, so its own conflicts stay as it has chosen them.

#include "base/checksum.h"
#include "protocol/key_space.h"

namespace cirrus {

inline KeyRange get_sweep_conflict_range() {
  return {concatenate(kServerKeyBegin, "x"), concatenate(kServerKeyBegin, "y")};
}

inline Bytes make_sweep_conflict_key(BytesView relative_key) {
  return get_sweep_conflict_range().begin + encode_big_endian(compute_checksum(relative_key));
}

}  // namespace cirrus
