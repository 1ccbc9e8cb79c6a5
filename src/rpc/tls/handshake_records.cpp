#include "rpc/tls/handshake_records.h"

#include <openssl/hmac.h>

#include "rpc/tls/openssl_objects.h"

namespace cirrus::rpc {
namespace {

constexpr BytesView kTagPrefix = "cirruskv-tag:";
constexpr size_t kTagBytes = SHA256_DIGEST_LENGTH;

}  // namespace

bool is_plaintext(BytesView input) {
  if (input.size() < 2) return false;
  return input[0] < SSL3_RT_CHANGE_CIPHER_SPEC || input[0] > SSL3_RT_HANDSHAKE ||
         input[1] != SSL3_VERSION_MAJOR;
}

bool has_complete_record(BytesView input) {
  if (input.size() < SSL3_RT_HEADER_LENGTH) return false;
  const size_t body_size = static_cast<uint8_t>(input[3]) << 8 | static_cast<uint8_t>(input[4]);
  return body_size > SSL3_RT_MAX_ENCRYPTED_LENGTH ||
         input.size() >= SSL3_RT_HEADER_LENGTH + body_size;
}

Bytes encode_handshake_tag(const HandshakeTag& tag) {
  return static_cast<char>(kTagPrefix.size() + tag.size()) + Bytes(kTagPrefix) + tag;
}

HandshakeTag find_handshake_tag(BytesView client_hello) {
  const size_t offset = client_hello.find(kTagPrefix);
  if (offset == BytesView::npos) return {};
  return HandshakeTag(client_hello.substr(offset + kTagPrefix.size(), kTagBytes));
}

HandshakeTag compute_handshake_tag(BytesView private_key) {
  HandshakeTag tag(kTagBytes, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), private_key.data(), static_cast<int>(private_key.size()),
           reinterpret_cast<const unsigned char*>(kTagPrefix.data()), kTagPrefix.size(),
           reinterpret_cast<unsigned char*>(tag.data()), nullptr);
  CIRRUS_ASSERT(result != nullptr, "{}", take_openssl_error());
  return tag;
}

}  // namespace cirrus::rpc
