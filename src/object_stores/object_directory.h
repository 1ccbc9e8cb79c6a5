#pragma once

#include <filesystem>
#include <memory>

#include "object_stores/blocking_object_store.h"

namespace cirrus {

// A directory, which several machines may share. Each object is one file.
class ObjectDirectory final : public BlockingObjectStore {
 public:
  static constexpr std::string_view kScheme = "file://";

  // Does not access the directory. Fails with invalid_argument. Requires: `url` has kScheme.
  static Result<std::shared_ptr<BlockingObjectStore>> open_url(std::string_view url);

  explicit ObjectDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  Status create_object(const std::string& name, BytesView content, uint64_t writer_id,
                       ProgressCounter& progress) const override;
  Result<Bytes> read_object(const std::string& name, uint64_t offset, size_t size,
                            ProgressCounter& progress) const override;
  Result<std::vector<ListedObject>> list_objects(const std::string& prefix,
                                                 const std::string& start_after,
                                                 size_t max_count) const override;
  Status delete_object(const std::string& name) const override;

  std::string get_url() const override { return concatenate(kScheme, root_.string()); }
  size_t get_max_thread_count() const override { return 16; }

 private:
  std::filesystem::path root_;
};

}  // namespace cirrus
