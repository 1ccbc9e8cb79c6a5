#include "rpc/tls/tls_context.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "base/secret_text.h"
#include "rpc/tls/certificate.h"
#include "rpc/tls/handshake_records.h"
#include "rpc/tls/library_context.h"
#include "rpc/tls/openssl_objects.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::rpc {
namespace {

constexpr size_t kMaxPemBytes = 1 * kMebibyte;

Error make_credential_error(const PemSource& source, std::string_view cause) {
  return make_error(ErrorCode::invalid_credential, "credential {}: {}",
                    source.path.empty() ? "given as bytes" : source.path, cause);
}

// A file that holds all three is read once, so that a replacement cannot fall between two reads.
Owned<SSL_CTX> make_openssl_context() {
  Owned<SSL_CTX> context(SSL_CTX_new_ex(get_tls_library_context(), nullptr, TLS_method()));
  CIRRUS_ASSERT(context != nullptr, "{}", take_openssl_error());
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // A system's defaults may prefer P-384, which makes a handshake seven times as expensive.
  if (SSL_CTX_set1_groups_list(context.get(), "X25519:P-256:P-384:P-521") != 1) ERR_clear_error();
  SSL_CTX_clear_options(context.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Without resumption, each connection presents a certificate that is verified in full.
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

Status use_certificate(SSL_CTX& context, const CredentialSource& source, const PemTexts& texts) {
  const std::vector<Owned<X509>> certificates = parse_certificates(texts.certificate);
  if (certificates.empty()) return make_credential_error(source.certificate, "has no certificate");
  const Owned<EVP_PKEY> key = parse_private_key(texts.key, source.password);
  if (key == nullptr) {
    return make_credential_error(source.key.is_empty() ? source.certificate : source.key,
                                 "has no private key, or the password is wrong");
  }
  if (SSL_CTX_use_cert_and_key(&context, certificates[0].get(), key.get(), nullptr, 1) != 1) {
    return make_credential_error(source.certificate, take_openssl_error());
  }
  for (size_t index = 1; index < certificates.size(); ++index) {
    const bool is_intermediate = X509_self_signed(certificates[index].get(), 0) == 0;
    if (is_intermediate) SSL_CTX_add1_chain_cert(&context, certificates[index].get());
  }
  return {};
}

Result<std::vector<Fingerprint>> trust_authorities(SSL_CTX& context, const CredentialSource& source,
                                                   const PemTexts& texts) {
  std::vector<Owned<X509>> authorities = parse_certificates(texts.authority);
  std::erase_if(authorities, [](const auto& entry) { return X509_check_ca(entry.get()) != 1; });
  if (authorities.empty()) {
    return make_credential_error(
        source.authority.is_empty() ? source.certificate : source.authority,
        "has no certificate of an authority");
  }
  std::vector<Fingerprint> fingerprints;
  for (const Owned<X509>& authority : authorities) {
    fingerprints.push_back(compute_fingerprint(*authority));
    X509_STORE_add_cert(SSL_CTX_get_cert_store(&context), authority.get());
  }
  return fingerprints;
}

// parse_certificates() stops at the first block that it cannot decode.
Status check_certificate_blocks(const PemSource& source, std::string_view text) {
  constexpr std::string_view kMarker = " CERTIFICATE-----";  // Twice in each block.
  size_t marker_count = 0;
  for (size_t offset = text.find(kMarker); offset != std::string_view::npos;
       offset = text.find(kMarker, offset + 1)) {
    ++marker_count;
  }
  if (marker_count <= 2 * parse_certificates(text).size()) return {};
  return make_credential_error(source, "has a certificate that cannot be decoded");
}

// Verifies the certificate of `context` as a peer with the authorities of `peer_context` would.
// Returns X509_V_OK or an X509_V_ERR_ code.
int verify_own_chain(SSL_CTX& context, const SSL_CTX& peer_context, Access access) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&intermediates));
  for (const int purpose : {X509_PURPOSE_SSL_CLIENT, X509_PURPOSE_SSL_SERVER}) {
    if (purpose == X509_PURPOSE_SSL_SERVER && access != Access::node) continue;
    const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(
        X509_STORE_CTX_new(), X509_STORE_CTX_free);
    const bool is_initialized =
        verifier != nullptr &&
        X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(&peer_context),
                            SSL_CTX_get0_certificate(&context), intermediates) == 1 &&
        X509_STORE_CTX_set_purpose(verifier.get(), purpose) == 1;
    CIRRUS_ASSERT(is_initialized, "{}", take_openssl_error());
    if (X509_verify_cert(verifier.get()) == 1) continue;
    ERR_clear_error();
    return X509_STORE_CTX_get_error(verifier.get());
  }
  return X509_V_OK;
}

// OpenSSL loads some keys for which TLS 1.3 has no signature scheme. Only a handshake shows that.
Status check_handshake(SSL_CTX& context, const PemSource& source) {
  const Owned<SSL> client(SSL_new(&context));
  const Owned<SSL> server(SSL_new(&context));
  BIO* client_end = nullptr;
  BIO* server_end = nullptr;
  const bool is_allocated = client != nullptr && server != nullptr &&
                            BIO_new_bio_pair(&client_end, 0, &server_end, kMaxPemBytes) == 1;
  CIRRUS_ASSERT(is_allocated, "{}", take_openssl_error());
  SSL_set_bio(client.get(), client_end, client_end);
  SSL_set_bio(server.get(), server_end, server_end);
  SSL_set_verify(client.get(), SSL_VERIFY_NONE, nullptr);  // See verify_own_chain().
  ERR_clear_error();
  SSL_connect(client.get());
  if (SSL_get_error(server.get(), SSL_accept(server.get())) == SSL_ERROR_WANT_READ &&
      SSL_connect(client.get()) == 1) {
    return {};
  }
  return make_credential_error(
      source, fmt::format("cannot complete a TLS 1.3 handshake: {}", take_openssl_error()));
}

// A tenant that was created again has its previous name and a new id.
bool has_same_scope(const Credential& left, const Credential& right) {
  return get_scope_name(left.principal) == get_scope_name(right.principal) &&
         (left.principal.tenant == right.principal.tenant ||
          (!left.tenant_name.empty() && left.tenant_name == right.tenant_name));
}

}  // namespace

Result<std::string> read_pem(const PemSource& source) {
  if (source.path.empty()) return source.content;
  const Result<std::unique_ptr<File>> file = open_posix_file_for_reading(source.path);
  if (std::error_code error; !file.is_ok() && may_contain_key(source.path) &&
                             !std::filesystem::exists(source.path, error)) {
    return make_credential_error({.path = std::string(kOmittedSecret)}, "no such file exists");
  }
  if (!file.is_ok()) return make_credential_error(source, file.get_error().message);
  const Result<uint64_t> size = (*file)->get_size();
  Result<Bytes> content =
      size.is_ok() ? (*file)->read(0, std::min<uint64_t>(*size, kMaxPemBytes)) : size.get_error();
  if (!content.is_ok()) return make_credential_error(source, content.get_error().message);
  return content;
}

Result<PemTexts> read_texts(const CredentialSource& source) {
  const Result<std::string> certificate = read_pem(source.certificate);
  CIRRUS_RETURN_IF_ERROR(certificate);
  const Result<std::string> key = source.key.is_empty() ? certificate : read_pem(source.key);
  CIRRUS_RETURN_IF_ERROR(key);
  const Result<std::string> authority =
      source.authority.is_empty() ? certificate : read_pem(source.authority);
  CIRRUS_RETURN_IF_ERROR(authority);
  return PemTexts{*certificate, *key, *authority};
}

Result<Credential> read_credential(const PemSource& source) {
  const Result<std::string> pem = read_pem(source);
  CIRRUS_RETURN_IF_ERROR(pem);
  const std::vector<Owned<X509>> certificates = parse_certificates(*pem);
  if (certificates.empty()) return make_credential_error(source, "has no certificate");
  Result<Credential> credential = read_credential(*certificates[0]);
  if (!credential.is_ok()) return make_credential_error(source, credential.get_error().message);
  return credential;
}

Result<std::shared_ptr<TlsContext>> TlsContext::load(CredentialSource source) {
  // The process may change its working directory before a reload. Symbolic links stay unresolved,
  // because a renewal may replace them.
  for (PemSource* pem : {&source.certificate, &source.key, &source.authority}) {
    std::error_code error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(pem->path, error);
    if (!pem->path.empty() && !error) pem->path = absolute_path;
  }
  std::shared_ptr<TlsContext> context(new TlsContext(std::move(source)));
  CIRRUS_RETURN_IF_ERROR(context->reload());
  return context;
}

Result<bool> TlsContext::apply_texts(const Result<PemTexts>& texts,
                                     const HashSet<CredentialId>& revoked_ids) {
  const uint64_t checksum =
      compute_checksum(texts.is_ok() ? texts->certificate + texts->key + texts->authority
                                     : texts.get_error().message);
  const std::scoped_lock lock(mutex_);
  if (std::exchange(content_checksum_, checksum) == checksum) return false;
  CIRRUS_RETURN_IF_ERROR(texts);

  Owned<SSL_CTX> context = make_openssl_context();
  CIRRUS_RETURN_IF_ERROR(use_certificate(*context, source_, *texts));
  Result<std::vector<Fingerprint>> authorities = trust_authorities(*context, source_, *texts);
  CIRRUS_RETURN_IF_ERROR(authorities);
  Result<Credential> credential = read_credential(*SSL_CTX_get0_certificate(context.get()));
  if (!credential.is_ok()) {
    return make_credential_error(source_.certificate, credential.get_error().message);
  }
  if (credential->expiry_time <= get_wall_time()) {
    return make_credential_error(source_.certificate,
                                 fmt::format("has expired ({})", credential->to_string()));
  }
  const Access access = credential->principal.access;
  const int verification = verify_own_chain(*context, *context, access);
  // A mistaken replacement must not lock a running process out of its cluster.
  if (openssl_context_ != nullptr) {
    if (!has_same_scope(credential_, *credential)) {
      return make_credential_error(source_.certificate,
                                   fmt::format("has changed its scope from ({}) to ({})",
                                               credential_.to_string(), credential->to_string()));
    }
    CIRRUS_RETURN_IF_ERROR(check_certificate_blocks(source_.certificate, texts->certificate));
    CIRRUS_RETURN_IF_ERROR(check_certificate_blocks(source_.authority, texts->authority));
    // A client may trust only the servers' authority, and then cannot verify its own certificate.
    if (is_chain_verified_ && verification != X509_V_OK) {
      if (verification == X509_V_ERR_CERT_NOT_YET_VALID) content_checksum_.reset();
      return make_credential_error(
          source_.certificate,
          fmt::format("is invalid: {}", X509_verify_cert_error_string(verification)));
    }
    if (is_revoked(*credential, revoked_ids)) {
      return make_credential_error(source_.certificate,
                                   fmt::format("has been revoked ({})", credential->to_string()));
    }
    const bool has_previous_authority =
        std::ranges::find_first_of(*authorities, authorities_) != authorities->end();
    if (is_chain_verified_ && !has_previous_authority &&
        verify_own_chain(*context, *openssl_context_, access) != X509_V_OK) {
      return make_credential_error(source_.certificate,
                                   "shares no authority with the previous one, and may belong to "
                                   "another cluster; restart the process to use it");
    }
  }
  CIRRUS_RETURN_IF_ERROR(check_handshake(*context, source_.certificate));
  is_chain_verified_ = verification == X509_V_OK;
  handshake_tag_ =
      compute_handshake_tag(encode_private_key(*SSL_CTX_get0_privatekey(context.get())));
  const Bytes protocols = encode_handshake_tag(handshake_tag_, authorities->back());
  SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const unsigned char*>(protocols.data()),
                          protocols.size());
  credential_ = *std::move(credential);
  authorities_ = *std::move(authorities);
  openssl_context_ = std::move(context);
  return true;
}

bool TlsContext::is_revoked(const Credential& credential,
                            const HashSet<CredentialId>& revoked_ids) const {
  const auto is_listed = [&](CredentialId id) {
    return revoked_ids.contains(id) || revocation_file_.contains_id(id);
  };
  return is_listed(credential.id) || is_listed(credential.serial_id);
}

Credential TlsContext::get_credential() const {
  const std::scoped_lock lock(mutex_);
  return credential_;
}

std::vector<Fingerprint> TlsContext::get_authorities() const {
  const std::scoped_lock lock(mutex_);
  return authorities_;
}

HandshakeTag TlsContext::get_handshake_tag() const {
  const std::scoped_lock lock(mutex_);
  return handshake_tag_;
}

std::shared_ptr<SSL_CTX> TlsContext::get_openssl_context() const {
  const std::scoped_lock lock(mutex_);
  return openssl_context_;
}

}  // namespace cirrus::rpc
