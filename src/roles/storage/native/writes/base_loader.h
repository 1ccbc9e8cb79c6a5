#pragma once

#include "roles/storage/native/table_store.h"

namespace cirrus::native_engine {

// Loads rows directly into the base run, so they need no compaction.
class BaseLoader final : public RangeLoader {
 public:
  // `write_mutex` orders its commits with the batches.
  BaseLoader(TableStore& store, std::mutex& write_mutex)
      : store_(store), write_mutex_(write_mutex) {}

  Status begin(BytesView end_key) override;
  Status add_rows(const KeyValueList& rows) override;
  Status commit() override;
  Status discard() override;

 private:
  TableStore& store_;
  std::mutex& write_mutex_;
  std::unique_ptr<RunWriter> writer_;
  std::optional<Bytes> last_key_;
};

}  // namespace cirrus::native_engine
