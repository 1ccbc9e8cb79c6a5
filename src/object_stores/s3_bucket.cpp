#include "object_stores/s3_bucket.h"

#include <algorithm>

#include "object_stores/s3_responses.h"

namespace cirrus {
namespace {

constexpr size_t kMaxErrorBytes = 64 * kKibibyte;
constexpr size_t kMaxListingBytes = 8 * kMebibyte;
constexpr size_t kMaxListedKeyCount = 1000;

bool is_unreserved(char character) {
  return std::isalnum(static_cast<uint8_t>(character)) != 0 ||
         std::string_view("-._~").find(character) != std::string_view::npos;
}

// The encoding that Signature Version 4 prescribes.
std::string percent_encode(std::string_view text, bool should_keep_slashes = false) {
  std::string encoded;
  for (const char character : text) {
    if (is_unreserved(character) || (should_keep_slashes && character == '/')) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

// The errors name the variables from which the commands take the settings, and no secret.
Status check_settings(const S3Settings& settings) {
  const std::string& endpoint = settings.endpoint_url;
  if ((!endpoint.starts_with("https://") && !endpoint.starts_with("http://")) ||
      endpoint.find_first_of("@?#") != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "AWS_ENDPOINT_URL must be set, in the form https://HOST[:PORT]; for Amazon "
                      "S3 it is https://s3.REGION.amazonaws.com");
  }
  if (settings.access_key_id.empty() || settings.secret_access_key.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set");
  }
  if (settings.region.empty() || !std::ranges::all_of(settings.region, is_unreserved)) {
    return make_error(ErrorCode::invalid_argument, "AWS_REGION '{}' is not the name of a region",
                      escape_bytes(settings.region));
  }
  const auto is_printable = [](uint8_t character) { return std::isgraph(character) != 0; };
  if (!std::ranges::all_of(settings.access_key_id + settings.session_token, is_printable)) {
    return make_error(ErrorCode::invalid_argument,
                      "AWS_ACCESS_KEY_ID or AWS_SESSION_TOKEN has a space or a control character");
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<BlockingObjectStore>> S3Bucket::open_location(ObjectStoreLocation location) {
  std::string path = location.url.substr(kScheme.size());
  path.erase(path.find_last_not_of('/') + 1);
  path += '/';
  std::string bucket = path.substr(0, path.find('/'));
  // Servers and libcurl would normalize such segments, which changes the key.
  const auto is_in_path = [&](const char* segment) {
    return ("/" + path).find(segment) != std::string::npos;
  };
  if (!std::ranges::all_of(bucket, is_unreserved) ||
      std::ranges::any_of(std::array{"//", "/./", "/../"}, is_in_path)) {
    return make_error(ErrorCode::invalid_argument,
                      "URL '{}' must have the form s3://BUCKET/PREFIX, without empty, '.' or '..' "
                      "segments",
                      escape_bytes(location.url));
  }
  CIRRUS_RETURN_IF_ERROR(check_settings(location.s3));
  location.s3.endpoint_url.erase(location.s3.endpoint_url.find_last_not_of('/') + 1);
  std::string key_prefix = path.substr(bucket.size() + 1);
  return std::make_shared<S3Bucket>(std::move(location.s3), std::move(bucket),
                                    std::move(key_prefix));
}

std::string S3Bucket::get_url() const {
  std::string url = fmt::format("{}{}/{}", kScheme, bucket_, key_prefix_);
  url.pop_back();
  return url;
}

std::string S3Bucket::make_path(const std::string& name) const {
  return fmt::format("/{}/{}", bucket_,
                     percent_encode(key_prefix_ + name, /*should_keep_slashes=*/true));
}

Error S3Bucket::describe_failure(const S3Response& response, std::string_view verb,
                                 const std::string& name) const {
  return convert_s3_error(response, fmt::format("{} {}/{}", verb, get_url(), name));
}

Status S3Bucket::create_object(const std::string& name, BytesView content, uint64_t /*writer_id*/,
                               ProgressCounter& progress) const {
  const Result<S3Response> response = client_.send_request(
      {.method = "PUT",
       .target = make_path(name),
       .headers = {"Content-Type: application/octet-stream", "If-None-Match: *"},
       .body = content,
       .max_response_bytes = kMaxErrorBytes,
       .progress = &progress});
  CIRRUS_RETURN_IF_ERROR(response);
  if (response->status_code == 200) return {};
  return describe_failure(*response, "create", name);
}

Result<Bytes> S3Bucket::read_object(const std::string& name, uint64_t offset, size_t size,
                                    ProgressCounter& progress) const {
  if (size == 0) return Bytes();
  Result<S3Response> response = client_.send_request(
      {.target = make_path(name),
       .headers = {fmt::format("Range: bytes={}-{}", offset, offset + size - 1)},
       .max_response_bytes = std::max(size, kMaxErrorBytes),
       .progress = &progress});
  CIRRUS_RETURN_IF_ERROR(response);
  if (response->status_code == 416) return Bytes();  // The object ends before `offset`.
  const bool has_range =
      response->status_code == 206 || (response->status_code == 200 && offset == 0);
  if (!has_range || response->body.size() > size) return describe_failure(*response, "read", name);
  return std::move(response->body);
}

Result<std::vector<ListedObject>> S3Bucket::list_objects(const std::string& prefix,
                                                         const std::string& start_after,
                                                         size_t max_count) const {
  const Instant deadline = std::chrono::steady_clock::now() + kObjectOperationTimeout;
  std::vector<ListedObject> listing;
  std::string continuation;
  const std::string start =
      start_after.empty() ? "" : "&start-after=" + percent_encode(key_prefix_ + start_after);
  while (std::chrono::steady_clock::now() < deadline) {
    const Result<S3Response> response = client_.send_request(
        {.target =
             fmt::format("/{}?{}list-type=2&max-keys={}&prefix={}{}", bucket_, continuation,
                         std::min(max_count - listing.size(), kMaxListedKeyCount),
                         percent_encode(key_prefix_ + prefix), continuation.empty() ? start : ""),
         .max_response_bytes = kMaxListingBytes});
    CIRRUS_RETURN_IF_ERROR(response);
    if (response->status_code != 200) return describe_failure(*response, "list", prefix);
    const Result<S3ListingPage> page = parse_s3_listing(response->body);
    CIRRUS_RETURN_IF_ERROR(page);
    for (const auto& [key, size] : page->objects) {
      // Consoles and some servers represent a directory by a key that ends with '/'.
      if (key.starts_with(key_prefix_ + prefix) && !key.ends_with('/') &&
          key > key_prefix_ + start_after && listing.size() < max_count) {
        listing.push_back({key.substr(key_prefix_.size()), size});
      }
    }
    if (!std::ranges::is_sorted(listing, {}, &ListedObject::name)) {
      return make_error(ErrorCode::io_error, "{} does not list its keys in ascending order",
                        get_url());
    }
    if (page->continuation_token.empty() || listing.size() == max_count) return listing;
    continuation = fmt::format("continuation-token={}&", percent_encode(page->continuation_token));
  }
  return make_error(ErrorCode::timed_out, "the listing of {}/{} has not ended within {} s",
                    get_url(), prefix, to_seconds(kObjectOperationTimeout));
}

Status S3Bucket::delete_object(const std::string& name) const {
  const Result<S3Response> response = client_.send_request(
      {.method = "DELETE", .target = make_path(name), .max_response_bytes = kMaxErrorBytes});
  CIRRUS_RETURN_IF_ERROR(response);
  if (response->status_code == 200 || response->status_code == 204) return {};
  Error error = describe_failure(*response, "delete", name);
  return error.code == ErrorCode::file_not_found ? Status() : Status(std::move(error));
}

}  // namespace cirrus
