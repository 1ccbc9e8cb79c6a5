#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "workloads/random_operations/history.h"

namespace cirrus::random_operations {

// One tenant of a store that runs one operation at a time. It shares no logic with the client or
// the servers, so that their mistakes do not cancel out.
class SerialModel {
 public:
  // Requires: operation.is_read().
  ReadResult read(const Operation& operation) const;

  // `versionstamp` is used by versionstamped mutations only.
  void apply_mutation(const Operation& operation, BytesView versionstamp);

  // Keeps, or reverts, the mutations since the last call of either.
  void commit() { undo_log_.clear(); }
  void roll_back();

 private:
  using RowMap = std::map<Bytes, Bytes>;

  Bytes resolve_selector(const KeySelector& selector) const;
  ReadResult read_range(const Operation& operation) const;
  std::optional<Bytes> find_value(const Bytes& key) const;
  void write_value(const Bytes& key, std::optional<Bytes> value);

  RowMap rows_;
  std::vector<std::pair<Bytes, std::optional<Bytes>>> undo_log_;
};

// What a row counts towards a byte limit: its key and value, each with a base-128 length.
size_t get_row_bytes(const Row& row);

// Returns the keys for which a mutation or an explicit write conflict range causes conflicts.
KeyRange get_written_range(const Operation& operation, BytesView versionstamp);

}  // namespace cirrus::random_operations
