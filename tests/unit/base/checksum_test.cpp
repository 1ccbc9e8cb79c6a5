#include "base/checksum.h"

#include <gtest/gtest.h>

#include "base/random.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace cirrus {
namespace {

TEST(Checksum, EqualsThePortableXxh3ForEachSizeAndAlignment) {
  const Bytes bytes = Random(1).draw_bytes(5000);
  for (size_t offset = 0; offset <= bytes.size(); ++offset) {
    const BytesView input = BytesView(bytes).substr(offset);
    for (const uint64_t seed : {size_t{0}, offset}) {
      ASSERT_EQ(compute_checksum(input, seed),
                XXH3_64bits_withSeed(input.data(), input.size(), seed));
    }
  }
}

}  // namespace
}  // namespace cirrus
