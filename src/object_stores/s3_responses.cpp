#include "object_stores/s3_responses.h"

#include <boost/property_tree/xml_parser.hpp>
#include <sstream>

namespace cirrus {
namespace {

using boost::property_tree::ptree;

// Returns an empty tree unless `text` is an XML document with the root element `root_name`.
ptree parse_xml(const Bytes& text, const char* root_name) {
  ptree document;
  try {
    std::istringstream input(text);
    read_xml(input, document);
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
  const auto root = document.get_child_optional(root_name);
  return root.has_value() ? *root : ptree();
}

ErrorCode choose_error_code(long status_code, std::string_view s3_code) {
  // Ceph and MinIO report a full quota with the statuses 403 and 400.
  if (status_code == 507 || s3_code.ends_with("QuotaExceeded")) return ErrorCode::disk_full;
  switch (status_code) {
    case 400:
      return s3_code == "RequestTimeout" ? ErrorCode::unavailable : ErrorCode::io_error;
    case 404:
      // A missing bucket, or a server that is not S3, must not look like a missing object.
      return s3_code == "NoSuchKey" ? ErrorCode::file_not_found : ErrorCode::io_error;
    case 412:
      return ErrorCode::object_exists;
    case 408:
    case 409:  // A concurrent conditional write.
    case 429:
    case 500:
    case 502:
    case 503:  // Throttling.
    case 504:
      return ErrorCode::unavailable;
    default:
      return ErrorCode::io_error;
  }
}

}  // namespace

Error convert_s3_error(const S3Response& response, std::string_view operation) {
  constexpr size_t kMaxMessageBytes = 300;
  const ptree error = parse_xml(response.body, "Error");
  const std::string s3_code = error.get("Code", "");
  std::string message = fmt::format("cannot {}: HTTP status {}", operation, response.status_code);
  for (const std::string& part : {s3_code, error.get("Message", "")}) {
    if (!part.empty()) message += ": " + escape_bytes(part, kMaxMessageBytes);
  }
  return {choose_error_code(response.status_code, s3_code), std::move(message)};
}

Result<S3ListingPage> parse_s3_listing(const Bytes& body) {
  const ptree result = parse_xml(body, "ListBucketResult");
  const std::string truncation = result.get("IsTruncated", "");
  S3ListingPage page;
  if (truncation == "true") page.continuation_token = result.get("NextContinuationToken", "");
  if (truncation != "false" && page.continuation_token.empty()) {
    return make_error(ErrorCode::unavailable, "the response to a listing is invalid: {}",
                      escape_bytes(body));
  }
  for (const auto& [name, element] : result) {
    if (name != "Contents") continue;
    ListedObject& object = page.objects.emplace_back(ListedObject{element.get("Key", "")});
    if (const auto size = element.get_optional<uint64_t>("Size")) object.size = *size;
  }
  return page;
}

}  // namespace cirrus
