#include "object_stores/s3_client.h"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

namespace cirrus {
namespace {

constexpr Duration kConnectTimeout = 5s;
// A transfer without progress for this long is abandoned, so that a retry uses a new connection.
constexpr Duration kStallTimeout = 10s;
// Fewer bytes are no progress, which bounds the duration of a transfer.
constexpr uint64_t kMinProgressBytes = kKibibyte;
// A server or a proxy may buffer a whole upload, and then forward it at no more than this rate.
constexpr uint64_t kBufferedBytesPerSecond = 128 * kKibibyte;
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

// Detects the stall of one transfer.
class ProgressMonitor {
 public:
  explicit ProgressMonitor(const S3Request& request) : request_(request) {}

  // The CURLOPT_XFERINFOFUNCTION, which runs at least once a second. A result of 1 aborts.
  static int record_progress(void* argument, curl_off_t /*download_size*/,
                             curl_off_t received_bytes, curl_off_t /*upload_size*/,
                             curl_off_t sent_bytes) {
    auto& monitor = *static_cast<ProgressMonitor*>(argument);
    const Instant now = std::chrono::steady_clock::now();
    const auto byte_count = static_cast<uint64_t>(received_bytes + sent_bytes);
    if (byte_count >= monitor.byte_count_ + kMinProgressBytes) {
      monitor.byte_count_ = byte_count;
      monitor.progress_time_ = now;
    }
    const Instant drain_time =
        monitor.start_time_ + std::chrono::seconds(sent_bytes / kBufferedBytesPerSecond);
    // The caller's own timeout must not end a transfer that this monitor permits.
    if (monitor.request_.progress != nullptr) ++*monitor.request_.progress;
    return now > std::max(monitor.progress_time_, drain_time) + kStallTimeout ? 1 : 0;
  }

 private:
  const S3Request& request_;
  Instant start_time_ = std::chrono::steady_clock::now();
  Instant progress_time_ = start_time_;
  uint64_t byte_count_ = 0;
};

// Bytes that wait in the socket's buffer would count as sent.
int limit_unsent_bytes(void* /*argument*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  constexpr int kMaxUnsentBytes = 128 * kKibibyte;
  setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
  return CURL_SOCKOPT_OK;
}

// Returns the digest in Base64, or an empty string if OpenSSL's configuration prohibits MD5.
std::string format_md5(BytesView content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int size = 0;
  if (EVP_Digest(content.data(), content.size(), digest.data(), &size, EVP_md5(), nullptr) != 1) {
    return {};
  }
  std::array<unsigned char, size_t{2} * EVP_MAX_MD_SIZE> text{};
  return {text.begin(),
          text.begin() + EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(size))};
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
  // A bucket with Object Lock requires it. libcurl omits a header without a value.
  if (request.body.data() != nullptr) headers.push_back("Content-MD5: " + format_md5(request.body));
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
  curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, limit_unsent_bytes);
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
  ProgressMonitor monitor(request);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, ProgressMonitor::record_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &monitor);
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, cause.data());
  if (request.body.data() != nullptr) {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                     static_cast<curl_off_t>(request.body.size()));
    // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size is set above.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
  }

  const CURLcode code = curl_easy_perform(handle);
  if (code == CURLE_ABORTED_BY_CALLBACK) {
    return make_error(ErrorCode::unavailable,
                      "{} {}{} is too slow: it has made no progress for {} s", request.method,
                      settings_.endpoint_url, request.target, to_seconds(kStallTimeout));
  }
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
