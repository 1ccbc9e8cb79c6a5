#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/error.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace cirrus::backup {

// Compresses the blocks of one object with Zstandard, and encrypts them with AES-256-GCM if the
// backup has a key. A stored block is one byte for the compression method and the payload, both
// encrypted, and then the authentication tag.
//
// Invariant: no key and nonce encrypt two contents. Each object has its own key, and the nonce is
// the block's offset. A block therefore also fails to decode in another position or object.
class BlockCodec {
 public:
  // No other content is ever encoded under `unique_name`. `backup_key` may be empty.
  BlockCodec(BytesView backup_key, BytesView unique_name);

  Bytes encode_block(BytesView content, uint64_t offset);

  // Fails with data_corrupt.
  Result<Bytes> decode_block(Bytes stored, uint64_t offset);

 private:
  Bytes compress_block(BytesView content);
  Result<Bytes> decompress_block(BytesView compressed);

  Bytes object_key_;
  // Each is created on demand.
  std::shared_ptr<ZSTD_CCtx_s> compressor_;
  std::shared_ptr<ZSTD_DCtx_s> decompressor_;
};

}  // namespace cirrus::backup
