#pragma once

#include "roles/storage/conversion/split_store.h"

namespace cirrus::conversion {

// Passes each row to the loader with the same index in the engine that holds its key.
//
// Invariant: the store counts the load exactly while it has rows.
class SplitLoader final : public RangeLoader {
 public:
  SplitLoader(SplitStore& store, size_t index) : store_(store), index_(index) {}

  Status begin(BytesView end_key) override;
  Status add_rows(const KeyValueList& rows) override;
  Status commit() override;
  Status discard() override;

 private:
  Status add_to_engine(Engine* engine, const KeyValueList& rows);
  void end_load();

  SplitStore& store_;
  size_t index_;
  Bytes end_key_;
  std::optional<EnginePair> engines_;  // Set while the load has rows.
  std::vector<RangeLoader*> loaders_;  // Those with rows.
};

}  // namespace cirrus::conversion
