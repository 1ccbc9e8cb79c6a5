#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "object_stores/blocking_object_store.h"
#include "runtime/object_store_location.h"

namespace cirrus {

struct S3Request {
  const char* method = "GET";
  // The path and the query, percent-encoded. libcurl signs them as they are, so the parameters must
  // be sorted by name.
  std::string target;
  std::vector<std::string> headers;
  BytesView body;  // Of a PUT.
  size_t max_response_bytes = 0;
  ProgressCounter* progress = nullptr;
};

struct S3Response {
  long status_code = 0;
  Bytes body;
};

// Sends signed, path-style requests with blocking calls, and keeps their connections open. It
// follows no redirect and retries nothing. All members are thread-safe.
class S3Client {
 public:
  explicit S3Client(S3Settings settings);

  // Any HTTP status is a response. Fails with io_error if a retry cannot help, and otherwise with
  // unavailable.
  Result<S3Response> send_request(const S3Request& request) const;

 private:
  using Handle = std::unique_ptr<void, void (*)(void*)>;

  Handle take_handle() const;

  S3Settings settings_;
  mutable std::mutex mutex_;
  mutable std::vector<Handle> idle_handles_;
};

}  // namespace cirrus
