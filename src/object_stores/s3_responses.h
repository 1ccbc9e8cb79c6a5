#pragma once

#include "object_stores/s3_client.h"
#include "runtime/object_store.h"

namespace cirrus {

// Converts a response other than the expected one. The code is unavailable if a retry may succeed,
// object_exists after a failed condition, file_not_found for a missing key, disk_full, and
// otherwise io_error.
Error convert_s3_error(const S3Response& response, std::string_view operation);

// One response of ListObjectsV2. It may have fewer keys than requested, or none, and be truncated.
struct S3ListingPage {
  std::vector<ListedObject> objects;  // Their names are whole keys.
  std::string continuation_token;     // Empty on the last page.
};

// Fails with unavailable, because a response with status 200 may have invalid XML.
Result<S3ListingPage> parse_s3_listing(const Bytes& body);

}  // namespace cirrus
