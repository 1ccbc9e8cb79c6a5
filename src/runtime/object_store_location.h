#pragma once

#include <string>

#include "base/fields.h"

namespace cirrus {

struct S3Settings {
  std::string endpoint_url;
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;   // Empty unless the key is temporary.
  std::string ca_bundle_path;  // Empty for the system's authorities.
  CIRRUS_STORED_FIELDS((1, endpoint_url), (2, region), (3, access_key_id), (4, secret_access_key),
                       (5, session_token), (6, ca_bundle_path));

  friend bool operator==(const S3Settings&, const S3Settings&) = default;
};

// Only `url` may appear in a log or in the output of a command.
struct ObjectStoreLocation {
  std::string url;
  S3Settings s3;  // Empty for a directory.
  CIRRUS_STORED_FIELDS((1, url), (2, s3));

  friend bool operator==(const ObjectStoreLocation&, const ObjectStoreLocation&) = default;
};

}  // namespace cirrus
