#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus {

// The blocking operations of ObjectStore on a directory, which several machines may share. Each
// object is one file. All members are thread-safe.
class ObjectDirectory {
 public:
  explicit ObjectDirectory(std::filesystem::path root) : root_(std::move(root)) {}

  // No concurrent call, in any process, may have the same `name` and `writer_id`.
  Status create_object(const std::string& name, BytesView content, uint64_t writer_id) const;
  Result<Bytes> read_object(const std::string& name, uint64_t offset, size_t size) const;
  Result<std::vector<std::string>> list_objects(const std::string& prefix, size_t max_count) const;
  Status delete_object(const std::string& name) const;

 private:
  std::filesystem::path root_;
};

}  // namespace cirrus
