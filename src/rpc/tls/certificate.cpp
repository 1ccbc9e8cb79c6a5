#include "rpc/tls/certificate.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/checksum.h"
#include "rpc/tls/openssl_objects.h"

namespace cirrus::rpc {
namespace {

// A new certificate is valid at once, even on a machine whose clock lags.
constexpr auto kClockSkewAllowance = std::chrono::hours(24);
constexpr size_t kMaxCommonNameBytes = 64;
constexpr const char* kAuthorityNamePrefix = "CirrusKV ";

// These calls fail only without memory or entropy.
void check_call(bool is_success) { CIRRUS_ASSERT(is_success, "{}", take_openssl_error()); }

BytesView get_bytes(const ASN1_STRING* string) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(string)),
          static_cast<size_t>(ASN1_STRING_length(string))};
}

// Empty unless `name` has the attribute exactly once.
BytesView find_attribute(const X509_NAME* name, int attribute) {
  const int index = X509_NAME_get_index_by_NID(name, attribute, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(name, attribute, index) >= 0) return {};
  return get_bytes(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, index)));
}

BytesView find_attribute(const X509& certificate, int attribute) {
  return find_attribute(X509_get_subject_name(&certificate), attribute);
}

void add_attribute(X509& certificate, int attribute, const std::string& value) {
  check_call(X509_NAME_add_entry_by_NID(
                 X509_get_subject_name(&certificate), attribute, MBSTRING_UTF8,
                 reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1);
}

// Empty for invalid text.
Bytes decode_hexadecimal(BytesView text) {
  const bool is_valid = text.size() % 2 == 0 && std::ranges::all_of(text, [](unsigned char digit) {
                          return std::isxdigit(digit) != 0;
                        });
  return is_valid ? boost::algorithm::unhex(std::string(text)) : Bytes();
}

WallTime get_expiry_time(const X509& certificate) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &fields) != 1) return {};
  return WallTime(std::chrono::seconds(timegm(&fields)));
}

// Other authorities use serial numbers of up to 20 bytes; this returns the last 8.
CredentialId get_serial_id(const X509& certificate) {
  CredentialId id = 0;
  for (const char byte : get_bytes(X509_get0_serialNumber(&certificate))) {
    id = id << 8 | static_cast<uint8_t>(byte);
  }
  return id;
}

// The serial numbers of create_authority()'s issuers are random. Those of other authorities may be
// unique only for one issuer.
CredentialId get_id(const X509& certificate) {
  const X509_NAME* issuer = X509_get_issuer_name(&certificate);
  if (find_attribute(issuer, NID_commonName).starts_with(kAuthorityNamePrefix) &&
      get_serial_id(certificate) > UINT32_MAX) {
    return get_serial_id(certificate);
  }
  const unsigned char* issuer_bytes = nullptr;
  size_t issuer_size = 0;
  check_call(X509_NAME_get0_der(issuer, &issuer_bytes, &issuer_size) == 1);
  Bytes input(reinterpret_cast<const char*>(issuer_bytes), issuer_size);
  input += get_bytes(X509_get0_serialNumber(&certificate));
  return compute_checksum(input);
}

Owned<EVP_PKEY> generate_key() {
  Owned<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  check_call(key != nullptr);
  return key;
}

Owned<X509> make_certificate(EVP_PKEY& key, WallTime expiry_time) {
  CredentialId id = 0;
  check_call(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof(id)) == 1);
  const auto set_time = [](ASN1_TIME* field, WallTime time) {
    return ASN1_TIME_set(field, time.time_since_epoch().count()) != nullptr;
  };
  Owned<X509> certificate(X509_new());
  check_call(
      X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), id | 1) == 1 &&
      set_time(X509_getm_notBefore(certificate.get()), get_wall_time() - kClockSkewAllowance) &&
      set_time(X509_getm_notAfter(certificate.get()), expiry_time) &&
      X509_set_pubkey(certificate.get(), &key) == 1);
  return certificate;
}

using Extensions = std::vector<std::pair<int, const char*>>;

void sign_certificate(X509& certificate, Extensions extensions, X509& issuer,
                      EVP_PKEY& issuer_key) {
  check_call(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  // The identifiers tell two authorities of one cluster apart during a rotation.
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [identifier, value] : extensions) {
    const Owned<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value));
    check_call(extension != nullptr && X509_add_ext(&certificate, extension.get(), -1) == 1);
  }
  check_call(X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

void set_subject(X509& certificate, const Credential& credential) {
  add_attribute(certificate, NID_organizationalUnitName,
                std::string(get_scope_name(credential.principal)));
  if (credential.principal.access != Access::tenant) return;
  add_attribute(certificate, NID_userId, fmt::format("{:016x}", credential.principal.tenant));
  if (credential.tenant_name.empty()) return;
  add_attribute(certificate, NID_description, boost::algorithm::hex_lower(credential.tenant_name));
}

}  // namespace

Result<Credential> read_credential(const X509& certificate) {
  const BytesView scope_name = find_attribute(certificate, NID_organizationalUnitName);
  const std::optional<Principal> principal = parse_scope_name(scope_name);
  if (!principal.has_value()) {
    return make_error(ErrorCode::permission_denied,
                      "the certificate's OU '{}' is not a scope; use `cirruskv credential issue`",
                      escape_bytes(scope_name));
  }
  Credential credential{.id = get_id(certificate),
                        .principal = *principal,
                        .expiry_time = get_expiry_time(certificate),
                        .serial_id = get_serial_id(certificate)};
  if (principal->access != Access::tenant) return credential;

  const Bytes tenant_id = decode_hexadecimal(find_attribute(certificate, NID_userId));
  if (tenant_id.size() != sizeof(credential.principal.tenant)) {
    return make_error(ErrorCode::permission_denied,
                      "the certificate's UID is not a tenant id of 16 hexadecimal digits");
  }
  credential.principal.tenant = decode_big_endian(tenant_id);
  credential.tenant_name = decode_hexadecimal(find_attribute(certificate, NID_description));
  return credential;
}

Result<Credential> read_peer_credential(const SSL& session) {
  Result<Credential> credential = read_credential(*SSL_get0_peer_certificate(&session));
  CIRRUS_RETURN_IF_ERROR(credential);
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(&session);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    X509* certificate = sk_X509_value(chain, index);
    credential->expiry_time = std::min(credential->expiry_time, get_expiry_time(*certificate));
    // The root is always from the trust store, and so is each issuer that the peer did not send.
    if (index == sk_X509_num(chain) - 1 ||
        (index > 0 && sk_X509_find(SSL_get_peer_cert_chain(&session), certificate) < 0)) {
      credential->authorities.push_back(compute_fingerprint(*certificate));
    }
  }
  return credential;
}

Fingerprint compute_fingerprint(const X509& certificate) {
  Fingerprint digest(SHA256_DIGEST_LENGTH, '\0');
  check_call(X509_digest(&certificate, EVP_sha256(),
                         reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1);
  return digest;
}

std::string create_authority(const std::string& cluster_id, WallTime expiry_time) {
  const Owned<EVP_PKEY> key = generate_key();
  const Owned<X509> certificate = make_certificate(*key, expiry_time);
  add_attribute(*certificate, NID_commonName,
                (kAuthorityNamePrefix + cluster_id).substr(0, kMaxCommonNameBytes));
  sign_certificate(*certificate,
                   {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                    {NID_key_usage, "critical,keyCertSign"}},
                   *certificate, *key);
  return encode_certificate(*certificate) + encode_private_key(*key);
}

Result<IssuedCredential> issue_credential(BytesView authority_pem, Credential credential) {
  const std::vector<Owned<X509>> authorities = parse_certificates(authority_pem);
  const Owned<EVP_PKEY> authority_key = parse_private_key(authority_pem);
  if (authorities.empty() || authority_key == nullptr || X509_check_ca(authorities[0].get()) != 1 ||
      X509_check_private_key(authorities[0].get(), authority_key.get()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::invalid_argument,
                      "expected an authority's certificate and private key, as in authority.pem");
  }
  X509& authority = *authorities[0];
  if (get_expiry_time(authority) <= get_wall_time()) {
    return make_error(ErrorCode::invalid_argument, "the authority has expired; create a new one");
  }

  const Owned<EVP_PKEY> key = generate_key();
  credential.expiry_time = std::min(credential.expiry_time, get_expiry_time(authority));
  const Owned<X509> certificate = make_certificate(*key, credential.expiry_time);
  set_subject(*certificate, credential);
  const bool is_node = credential.principal.access == Access::node;
  sign_certificate(*certificate,
                   {{NID_basic_constraints, "critical,CA:FALSE"},
                    {NID_key_usage, "critical,digitalSignature"},
                    {NID_ext_key_usage, is_node ? "clientAuth,serverAuth" : "clientAuth"}},
                   authority, *authority_key);
  credential.id = get_id(*certificate);
  credential.serial_id = get_serial_id(*certificate);

  std::string pem = encode_certificate(*certificate) + encode_private_key(*key);
  for (const Owned<X509>& trusted : authorities) pem += encode_certificate(*trusted);
  return IssuedCredential{std::move(credential), std::move(pem)};
}

}  // namespace cirrus::rpc
