#pragma once

// Ownership of OpenSSL objects, and their PEM encoding.

#include <openssl/ssl.h>

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "rpc/tls/openssl_guard.h"

namespace cirrus::rpc {

struct OpenSslDeleter {
  void operator()(auto* object) const {
    const OpenSslGuard guard;
    free_object(object);
  }

 private:
  static void free_object(BIO* bio) { BIO_free(bio); }
  static void free_object(EVP_PKEY* key) { EVP_PKEY_free(key); }
  static void free_object(SSL* session) { SSL_free(session); }
  static void free_object(SSL_CTX* context) { SSL_CTX_free(context); }
  static void free_object(X509* certificate) { X509_free(certificate); }
  static void free_object(X509_EXTENSION* extension) { X509_EXTENSION_free(extension); }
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
