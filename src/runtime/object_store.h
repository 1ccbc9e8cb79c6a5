#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "runtime/task.h"

namespace cirrus {

struct ListedObject {
  std::string name;
  std::optional<uint64_t> size;  // Empty if the store does not report it.

  friend bool operator==(const ListedObject&, const ListedObject&) = default;
};

// Immutable named objects outside the cluster, with the operations that S3 has too. A name is a
// relative path of ASCII letters, digits, '-' and '/'.
//
// Invariant: an object is either absent or complete, and its content never changes.
//
// An operation without progress ends within a bounded time. One that fails or is cancelled may
// still take effect. After unavailable or timed_out, a retry may succeed.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Returns once the object is durable. Fails with object_exists if a durable one has the name,
  // and with disk_full if the store has no space for it.
  virtual Task<Status> create_object(std::string name, Bytes content) = 0;

  // Returns fewer than `size` bytes only at the end of the object. Fails with file_not_found.
  virtual Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) = 0;

  // Returns the first `max_count` objects whose names begin with `prefix` and exceed `start_after`,
  // in ascending order. Requires: `prefix` ends with '/'.
  virtual Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix,
                                                               std::string start_after,
                                                               size_t max_count) = 0;

  // Succeeds if the object is absent.
  virtual Task<Status> delete_object(std::string name) = 0;

  // Equal for all spellings of one URL.
  virtual const std::string& get_url() const = 0;
};

}  // namespace cirrus
