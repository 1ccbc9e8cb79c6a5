#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"
#include "runtime/object_store.h"

namespace cirrus {

// An operation that has made no progress for this time fails with timed_out.
inline constexpr Duration kObjectOperationTimeout = 30s;

// An operation increases it while it makes progress. Another thread reads it.
using ProgressCounter = std::atomic<uint64_t>;

// The operations of ObjectStore as blocking calls. All members are thread-safe.
class BlockingObjectStore {
 public:
  virtual ~BlockingObjectStore() = default;

  // No concurrent call, in any process, may have the same `name` and `writer_id`.
  virtual Status create_object(const std::string& name, BytesView content, uint64_t writer_id,
                               ProgressCounter& progress) const = 0;
  virtual Result<Bytes> read_object(const std::string& name, uint64_t offset, size_t size,
                                    ProgressCounter& progress) const = 0;
  virtual Result<std::vector<ListedObject>> list_objects(const std::string& prefix,
                                                         const std::string& start_after,
                                                         size_t max_count) const = 0;
  virtual Status delete_object(const std::string& name) const = 0;

  virtual std::string get_url() const = 0;
  virtual size_t get_max_thread_count() const = 0;
};

}  // namespace cirrus
