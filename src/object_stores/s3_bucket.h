#pragma once

#include "object_stores/blocking_object_store.h"
#include "object_stores/s3_client.h"

namespace cirrus {

// The keys below one prefix of a bucket. The server must support PUT with `If-None-Match: *`.
class S3Bucket final : public BlockingObjectStore {
 public:
  static constexpr std::string_view kScheme = "s3://";

  // Sends no request. Fails with invalid_argument. Requires: the URL has kScheme.
  static Result<std::shared_ptr<BlockingObjectStore>> open_location(ObjectStoreLocation location);

  // `key_prefix` is empty, or ends with '/'.
  S3Bucket(S3Settings settings, std::string bucket, std::string key_prefix)
      : client_(std::move(settings)),
        bucket_(std::move(bucket)),
        key_prefix_(std::move(key_prefix)) {}

  Status create_object(const std::string& name, BytesView content, uint64_t writer_id,
                       ProgressCounter& progress) const override;
  Result<Bytes> read_object(const std::string& name, uint64_t offset, size_t size,
                            ProgressCounter& progress) const override;
  Result<std::vector<ListedObject>> list_objects(const std::string& prefix,
                                                 const std::string& start_after,
                                                 size_t max_count) const override;
  Status delete_object(const std::string& name) const override;

  std::string get_url() const override;
  size_t get_max_thread_count() const override { return 64; }

 private:
  std::string make_path(const std::string& name) const;
  Error describe_failure(const S3Response& response, std::string_view verb,
                         const std::string& name) const;

  S3Client client_;
  std::string bucket_;
  std::string key_prefix_;
};

}  // namespace cirrus
