#include "backup/block_codec.h"

#include <openssl/evp.h>
#include <zstd.h>

#include "backup/encryption_key.h"

namespace cirrus::backup {
namespace {

constexpr char kUncompressed = 0;
constexpr char kZstandard = 1;
constexpr int kCompressionLevel = 1;
// A smaller block would gain a few bytes at most.
constexpr size_t kMinCompressedBytes = 128;
constexpr size_t kMaxBlockBytes = 1024 * kMebibyte;
constexpr size_t kTagBytes = 16;

enum class Direction : uint8_t { decrypt = 0, encrypt = 1 };

// Transforms all but the last kTagBytes of `block` in place. Encryption writes the tag there, and
// decryption returns whether it matches.
bool apply_cipher(Direction direction, const Bytes& key, uint64_t offset, Bytes& block) {
  const Bytes nonce = concatenate(Bytes(sizeof(uint32_t), '\0'), encode_big_endian(offset));
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context(EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free);
  auto* text = reinterpret_cast<unsigned char*>(block.data());
  const auto text_size = static_cast<int>(block.size() - kTagBytes);
  unsigned char* tag = text + text_size;
  const auto exchange_tag = [&](int command) {
    return EVP_CIPHER_CTX_ctrl(context.get(), command, kTagBytes, tag) == 1;
  };
  int output_size = 0;
  return EVP_CipherInit_ex2(context.get(), EVP_aes_256_gcm(),
                            reinterpret_cast<const unsigned char*>(key.data()),
                            reinterpret_cast<const unsigned char*>(nonce.data()),
                            static_cast<int>(direction), nullptr) == 1 &&
         EVP_CipherUpdate(context.get(), text, &output_size, text, text_size) == 1 &&
         (direction == Direction::encrypt || exchange_tag(EVP_CTRL_AEAD_SET_TAG)) &&
         EVP_CipherFinal_ex(context.get(), tag, &output_size) == 1 &&
         (direction == Direction::decrypt || exchange_tag(EVP_CTRL_AEAD_GET_TAG));
}

}  // namespace

BlockCodec::BlockCodec(BytesView backup_key, BytesView unique_name)
    : object_key_(derive_object_key(backup_key, unique_name)) {}

Bytes BlockCodec::compress_block(BytesView content) {
  if (content.size() >= kMinCompressedBytes) {
    if (compressor_ == nullptr) compressor_.reset(ZSTD_createCCtx(), ZSTD_freeCCtx);
    // The compression fails unless its result is smaller than the content.
    Bytes compressed(content.size(), kZstandard);
    const size_t size = ZSTD_compressCCtx(compressor_.get(), &compressed[1], compressed.size() - 1,
                                          content.data(), content.size(), kCompressionLevel);
    if (ZSTD_isError(size) == 0) {
      compressed.resize(1 + size);
      return compressed;
    }
  }
  return Bytes(1, kUncompressed).append(content);
}

Result<Bytes> BlockCodec::decompress_block(BytesView compressed) {
  if (compressed.starts_with(kUncompressed)) return Bytes(compressed.substr(1));
  if (compressed.starts_with(kZstandard)) {
    const BytesView frame = compressed.substr(1);
    const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
    if (size <= kMaxBlockBytes) {
      if (decompressor_ == nullptr) decompressor_.reset(ZSTD_createDCtx(), ZSTD_freeDCtx);
      Bytes content(size, '\0');
      if (ZSTD_decompressDCtx(decompressor_.get(), content.data(), size, frame.data(),
                              frame.size()) == size) {
        return content;
      }
    }
  }
  return make_error(ErrorCode::data_corrupt, "a block cannot be decompressed");
}

Bytes BlockCodec::encode_block(BytesView content, uint64_t offset) {
  CIRRUS_ASSERT(content.size() <= kMaxBlockBytes);
  Bytes block = compress_block(content);
  if (object_key_.empty()) return block;
  block.append(kTagBytes, '\0');
  const bool is_encrypted = apply_cipher(Direction::encrypt, object_key_, offset, block);
  CIRRUS_ASSERT(is_encrypted);
  return block;
}

Result<Bytes> BlockCodec::decode_block(Bytes stored, uint64_t offset) {
  if (object_key_.empty()) return decompress_block(stored);
  if (stored.size() < kTagBytes || !apply_cipher(Direction::decrypt, object_key_, offset, stored)) {
    return make_error(ErrorCode::data_corrupt, "the block at offset {} fails its authentication",
                      offset);
  }
  return decompress_block(BytesView(stored).substr(0, stored.size() - kTagBytes));
}

}  // namespace cirrus::backup
