#include "roles/sequencer/resolver_boundaries.h"

namespace cirrus::sequencer {

std::vector<Bytes> make_even_boundaries(size_t resolver_count) {
  std::vector<Bytes> boundaries(1);
  for (size_t index = 1; index < resolver_count; ++index) {
    boundaries.push_back(encode_big_endian(UINT64_MAX / resolver_count * index));
  }
  boundaries.emplace_back(kAbsoluteKeyEnd);
  return boundaries;
}

}  // namespace cirrus::sequencer
