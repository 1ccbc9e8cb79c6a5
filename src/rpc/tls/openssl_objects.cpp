#include "rpc/tls/openssl_objects.h"

#include <openssl/err.h>
#include <openssl/pem.h>

namespace cirrus::rpc {
namespace {

Owned<BIO> open_memory(BytesView bytes) {
  return Owned<BIO>(BIO_new_mem_buf(bytes.empty() ? "" : bytes.data(), std::ssize(bytes)));
}

std::string capture_output(const auto& write) {
  const Owned<BIO> output(BIO_new(BIO_s_mem()));
  const int result = write(output.get());
  CIRRUS_ASSERT(result == 1, "{}", take_openssl_error());
  return read_memory(*output);
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown TLS error";
}

Bytes read_memory(BIO& bio) {
  Bytes content(BIO_ctrl_pending(&bio), '\0');
  if (!content.empty()) BIO_read(&bio, content.data(), static_cast<int>(content.size()));
  return content;
}

// A non-null password argument keeps OpenSSL from prompting on the terminal.
std::vector<Owned<X509>> parse_certificates(BytesView pem) {
  const Owned<BIO> input = open_memory(pem);
  std::vector<Owned<X509>> certificates;
  std::string no_password;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, no_password.data())) {
    certificates.emplace_back(certificate);
  }
  ERR_clear_error();
  return certificates;
}

Owned<EVP_PKEY> parse_private_key(BytesView pem, const std::string& password) {
  Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(open_memory(pem).get(), nullptr, nullptr,
                                              const_cast<char*>(password.c_str())));
  ERR_clear_error();
  return key;
}

std::string encode_certificate(X509& certificate) {
  return capture_output([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

std::string encode_private_key(EVP_PKEY& key) {
  return capture_output([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace cirrus::rpc
