#include "object_stores/s3_client.h"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include <array>

#include "object_stores/blocking_object_store.h"

namespace cirrus {
namespace {

constexpr Duration kConnectTimeout = 5s;
// A transfer without a byte for this long is abandoned, so that a retry uses a new connection.
constexpr Duration kStallTimeout = 10s;
constexpr long kFirstServerErrorCode = 500;

struct ResponseBuffer {
  Bytes content;
  size_t max_bytes = 0;
};

size_t append_response(char* data, size_t /*item_size*/, size_t byte_count, void* argument) {
  auto& buffer = *static_cast<ResponseBuffer*>(argument);
  if (buffer.content.size() + byte_count > buffer.max_bytes) return 0;
  buffer.content.append(data, byte_count);
  return byte_count;
}

std::string format_sha256(BytesView content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

auto make_header_list(const S3Request& request, const S3Settings& settings) {
  std::vector<std::string> headers = request.headers;
  // The server checks the body against this hash, so damage in transit stores no object.
  headers.push_back("x-amz-content-sha256: " + format_sha256(request.body));
  if (!settings.session_token.empty()) {
    headers.push_back("x-amz-security-token: " + settings.session_token);
  }
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl_slist_append(list, header.c_str());
  return std::unique_ptr<curl_slist, void (*)(curl_slist*)>(list, curl_slist_free_all);
}

void set_connection_options(CURL* handle, const S3Settings& settings) {
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, long{kConnectTimeout / 1s});
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, long{kObjectOperationTimeout / 1s});
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, long{kStallTimeout / 1s});
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + settings.region + ":s3").c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, settings.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, settings.secret_access_key.c_str());
  if (!settings.ca_bundle_path.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, settings.ca_bundle_path.c_str());
  }
}

bool is_permanent_failure(CURLcode code) {
  return code == CURLE_UNSUPPORTED_PROTOCOL || code == CURLE_URL_MALFORMAT ||
         code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
         code == CURLE_WRITE_ERROR;
}

}  // namespace

S3Client::S3Client(S3Settings settings) : settings_(std::move(settings)) {
  static const CURLcode kInitializationResult = curl_global_init(CURL_GLOBAL_DEFAULT);
  CIRRUS_ASSERT(kInitializationResult == CURLE_OK);
}

S3Client::Handle S3Client::take_handle() const {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
  Handle handle = std::move(idle_handles_.back());
  idle_handles_.pop_back();
  return handle;
}

Result<S3Response> S3Client::send_request(const S3Request& request) const {
  const auto headers = make_header_list(request, settings_);
  ResponseBuffer buffer{.max_bytes = request.max_response_bytes};
  std::array<char, CURL_ERROR_SIZE> cause{};
  Handle owned_handle = take_handle();
  CURL* handle = owned_handle.get();
  CIRRUS_ASSERT(handle != nullptr);
  set_connection_options(handle, settings_);
  curl_easy_setopt(handle, CURLOPT_URL, (settings_.endpoint_url + request.target).c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &buffer);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, cause.data());
  if (request.body.data() != nullptr) {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is set above.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  }

  const CURLcode code = curl_easy_perform(handle);
  if (code != CURLE_OK) {
    return make_error(
        is_permanent_failure(code) ? ErrorCode::io_error : ErrorCode::unavailable,
        "{} {}{} has failed: {}", request.method, settings_.endpoint_url, request.target,
        code == CURLE_WRITE_ERROR ? fmt::format("the response exceeds {} bytes", buffer.max_bytes)
                                  : cause.data());
  }
  S3Response response{.body = std::move(buffer.content)};
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status_code);
  // After a server's error, a new handle resolves the name again, and may reach another server.
  if (response.status_code < kFirstServerErrorCode) {
    curl_easy_reset(handle);
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(owned_handle));
  }
  return response;
}

}  // namespace cirrus
