#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/error.h"
#include "base/hash_map.h"
#include "rpc/tls/credential.h"
#include "rpc/tls/handshake_queue.h"
#include "rpc/tls/revocation_file.h"

struct ssl_ctx_st;

namespace cirrus::rpc {

// PEM text: the file at `path`, or else `content`.
struct PemSource {
  std::string path;
  std::string content;

  bool is_empty() const { return path.empty() && content.empty(); }
};

// An empty `key` or `authority` is read from `certificate`, so one file can hold all three.
struct CredentialSource {
  PemSource certificate;
  PemSource key;
  PemSource authority;
  std::string password;  // Of an encrypted key.
};

struct PemTexts {
  std::string certificate;
  std::string key;
  std::string authority;
};

// Blocking. Fails with invalid_credential.
Result<PemTexts> read_texts(const CredentialSource& source);

// The credential that a process presents, and the authorities that it trusts. Thread-safe.
class TlsContext {
 public:
  // Fails with invalid_credential.
  static Result<std::shared_ptr<TlsContext>> load(CredentialSource source);

  // Takes the result of read_texts(), and returns whether it has changed. New connections then use
  // the new content. After an error the previous content stays in use; one content fails only once,
  // unless it is not valid yet.
  Result<bool> apply_texts(const Result<PemTexts>& texts,
                           const HashSet<CredentialId>& revoked_ids = {});
  // Blocking.
  Result<bool> reload() { return apply_texts(read_texts(source_)); }
  const CredentialSource& get_source() const { return source_; }

  // Whether `revoked_ids` or the revocation file has an id of `credential`.
  bool is_revoked(const Credential& credential, const HashSet<CredentialId>& revoked_ids) const;

  Credential get_credential() const;
  std::vector<Fingerprint> get_authorities() const;
  HandshakeTag get_handshake_tag() const;
  std::shared_ptr<ssl_ctx_st> get_openssl_context() const;
  RevocationFile& get_revocation_file() { return revocation_file_; }

 private:
  explicit TlsContext(CredentialSource source) : source_(std::move(source)) {}

  CredentialSource source_;
  mutable std::mutex mutex_;
  std::optional<uint64_t> content_checksum_;
  Credential credential_;
  std::vector<Fingerprint> authorities_;
  HandshakeTag handshake_tag_;
  std::shared_ptr<ssl_ctx_st> openssl_context_;
  bool is_chain_verified_ = false;
  RevocationFile revocation_file_;
};

// Blocking. Fails with invalid_credential.
Result<std::string> read_pem(const PemSource& source);

// Reads the first certificate of `source`, without verifying it.
Result<Credential> read_credential(const PemSource& source);

}  // namespace cirrus::rpc
