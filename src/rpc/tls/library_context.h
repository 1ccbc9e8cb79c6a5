#pragma once

#include <openssl/types.h>

namespace cirrus::rpc {

// Returns the OpenSSL library context for TLS sessions, which lives as long as the process.
//
// For the public key of each received certificate, OpenSSL 3.0 builds a decoder from every pair of
// key type and encoding that its providers offer, under global locks. This context offers the
// algorithms of the default provider, without the key types and encodings that TLS 1.3 never
// needs. In FIPS mode it is null, which stands for OpenSSL's default context.
OSSL_LIB_CTX* get_tls_library_context();

}  // namespace cirrus::rpc
