#include "backup/block_codec.h"

#include <gtest/gtest.h>

#include "backup/block_formats.h"
#include "base/random.h"

namespace cirrus::backup {
namespace {

constexpr BytesView kKey = "0123456789abcdef0123456789abcdef";

TEST(BlockCodec, RestoresEachContentAndCompressesRepetitions) {
  for (const BytesView key : {BytesView(), kKey}) {
    BlockCodec codec(key, "object");
    for (const Bytes& content :
         {Bytes(), Bytes("a"), Bytes(100'000, 'v'), Random(1).draw_bytes(5000)}) {
      const Bytes stored = codec.encode_block(content, 7);
      EXPECT_LE(stored.size(), std::min<size_t>(content.size(), 5000) + 17);
      EXPECT_EQ(*BlockCodec(key, "object").decode_block(stored, 7), content);
    }
  }
}

TEST(BlockCodec, AnEncryptedBlockDecodesOnlyUnchangedAndInItsPosition) {
  BlockCodec codec(kKey, "object");
  const Bytes stored = codec.encode_block("content", 7);
  EXPECT_FALSE(codec.decode_block(stored, 8).is_ok());
  EXPECT_FALSE(BlockCodec(kKey, "other").decode_block(stored, 7).is_ok());
  EXPECT_FALSE(BlockCodec("other key", "object").decode_block(stored, 7).is_ok());
  for (size_t index = 0; index < stored.size(); ++index) {
    Bytes damaged = stored;
    damaged[index] ^= 1;
    EXPECT_FALSE(codec.decode_block(damaged, 7).is_ok()) << index;
    EXPECT_FALSE(codec.decode_block(stored.substr(0, index), 7).is_ok()) << index;
  }
}

TEST(BlockFormats, AVersionedMutationKeepsItsEncoding) {
  VersionedMutationList block;
  block.push_back({300, {MutationType::add, "key", "value"}});
  EXPECT_EQ(block.get_encoded(), "\xac\x02\x02\x03key\x05value");
}

}  // namespace
}  // namespace cirrus::backup
