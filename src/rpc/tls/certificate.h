#pragma once

// Credentials as X.509 certificates. The subject holds the scope in OU, and for a tenant its id in
// UID and its name in `description`, both in hexadecimal.

#include <string>

#include "base/error.h"
#include "rpc/tls/credential.h"

struct ssl_st;
struct x509_st;

namespace cirrus::rpc {

// Does not verify the certificate. Fails with permission_denied if it names no valid scope.
Result<Credential> read_credential(const x509_st& certificate);

// Requires: the handshake of `session` has succeeded. The credential expires with the first
// certificate of its chain that does.
Result<Credential> read_peer_credential(const ssl_st& session);

Fingerprint compute_fingerprint(const x509_st& certificate);

// Returns the PEM text of a new authority: its certificate and its private key.
std::string create_authority(const std::string& cluster_id, WallTime expiry_time);

struct IssuedCredential {
  Credential credential;
  std::string pem;  // The certificate, its private key and the authority's certificates.
};

// Gives `credential` a random id, and an expiry no later than the authority's.
Result<IssuedCredential> issue_credential(BytesView authority_pem, Credential credential);

}  // namespace cirrus::rpc
