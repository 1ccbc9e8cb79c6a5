#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace cirrus {

// An operation that has not ended after this time fails with timed_out.
inline constexpr Duration kObjectOperationTimeout = 30s;

// The operations of ObjectStore as blocking calls. All members are thread-safe.
class BlockingObjectStore {
 public:
  virtual ~BlockingObjectStore() = default;

  // No concurrent call, in any process, may have the same `name` and `writer_id`.
  virtual Status create_object(const std::string& name, BytesView content,
                               uint64_t writer_id) const = 0;
  virtual Result<Bytes> read_object(const std::string& name, uint64_t offset,
                                    size_t size) const = 0;
  virtual Result<std::vector<std::string>> list_objects(const std::string& prefix,
                                                        size_t max_count) const = 0;
  virtual Status delete_object(const std::string& name) const = 0;

  virtual std::string get_url() const = 0;
  virtual size_t get_max_thread_count() const = 0;
};

}  // namespace cirrus
