#pragma once

// Ownership of OpenSSL objects, and their PEM encoding.

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::rpc {

struct OpenSslDeleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename Object>
using Owned = std::unique_ptr<Object, OpenSslDeleter>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the error queue.
std::string take_openssl_error();

// Removes and returns the content of a memory BIO.
Bytes read_memory(BIO& bio);

// Each ignores the PEM blocks of other kinds.
std::vector<Owned<X509>> parse_certificates(BytesView pem);
Owned<EVP_PKEY> parse_private_key(BytesView pem, const std::string& password = {});

std::string encode_certificate(X509& certificate);
std::string encode_private_key(EVP_PKEY& key);

}  // namespace cirrus::rpc
