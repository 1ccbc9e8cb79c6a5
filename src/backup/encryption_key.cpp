#include "backup/encryption_key.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace cirrus::backup {
namespace {

constexpr size_t kMinUserKeyBytes = 24;

Bytes derive_key(BytesView key, BytesView purpose, BytesView context) {
  if (key.empty()) return {};
  const Bytes message = concatenate(purpose, context);
  Bytes derived_key(SHA256_DIGEST_LENGTH, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(),
           reinterpret_cast<unsigned char*>(derived_key.data()), nullptr);
  CIRRUS_ASSERT(result != nullptr);
  return derived_key;
}

}  // namespace

Result<Bytes> parse_user_key(BytesView file_content) {
  constexpr BytesView kByteOrderMark = "\xef\xbb\xbf";
  constexpr BytesView kWhiteSpace = " \t\r\n";
  Bytes key(
      file_content.substr(file_content.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
  key.erase(key.find_last_not_of(kWhiteSpace) + 1);
  key.erase(0, key.find_first_not_of(kWhiteSpace));
  if (key.size() >= kMinUserKeyBytes && file_content.size() <= kMaxKeyFileBytes) return key;
  return make_error(ErrorCode::invalid_argument,
                    "a key file must have {} to {} bytes; create one with `openssl rand -hex 32`",
                    kMinUserKeyBytes, kMaxKeyFileBytes);
}

Bytes derive_backup_key(BytesView user_key, uint64_t store_id) {
  return derive_key(user_key, "cirruskv backup:", encode_big_endian(store_id));
}

Bytes derive_object_key(BytesView backup_key, BytesView unique_name) {
  return derive_key(backup_key, "object:", unique_name);
}

Bytes derive_key_check(BytesView backup_key) { return derive_key(backup_key, "check:", {}); }

}  // namespace cirrus::backup
