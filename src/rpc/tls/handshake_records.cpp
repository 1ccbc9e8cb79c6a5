#include "rpc/tls/handshake_records.h"

#include <openssl/hmac.h>

#include <algorithm>

#include "rpc/tls/openssl_objects.h"

namespace cirrus::rpc {
namespace {

constexpr BytesView kTagPrefix = "cirruskv-tag:";
constexpr BytesView kProofPrefix = "cirruskv-proof:";
constexpr size_t kHmacBytes = SHA256_DIGEST_LENGTH;

Bytes compute_hmac(BytesView key, BytesView text) {
  Bytes hmac(kHmacBytes, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(),
           reinterpret_cast<unsigned char*>(hmac.data()), nullptr);
  CIRRUS_ASSERT(result != nullptr, "{}", take_openssl_error());
  return hmac;
}

Bytes encode_protocol(BytesView prefix, const Bytes& hmac) {
  return static_cast<char>(prefix.size() + hmac.size()) + Bytes(prefix) + hmac;
}

BytesView find_hmac(BytesView client_hello, BytesView prefix) {
  const size_t offset = client_hello.find(prefix);
  if (offset == BytesView::npos) return {};
  return client_hello.substr(offset + prefix.size(), kHmacBytes);
}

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

Bytes encode_handshake_tag(const HandshakeTag& tag, const Fingerprint& authority) {
  return encode_protocol(kTagPrefix, tag) +
         encode_protocol(kProofPrefix, compute_hmac(authority, tag));
}

bool has_authority_proof(BytesView client_hello, const std::vector<Fingerprint>& authorities) {
  const BytesView proof = find_hmac(client_hello, kProofPrefix);
  const HandshakeTag tag = find_handshake_tag(client_hello);
  return proof.size() == kHmacBytes &&
         std::ranges::any_of(authorities, [&](const Fingerprint& authority) {
           return CRYPTO_memcmp(compute_hmac(authority, tag).data(), proof.data(), proof.size()) ==
                  0;
         });
}

HandshakeTag find_handshake_tag(BytesView client_hello) {
  return HandshakeTag(find_hmac(client_hello, kTagPrefix));
}

HandshakeTag compute_handshake_tag(BytesView private_key) {
  return compute_hmac(private_key, kTagPrefix);
}

}  // namespace cirrus::rpc
