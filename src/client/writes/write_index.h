#pragma once

#include <vector>

#include "base/key_range.h"
#include "client/writes/range_set.h"
#include "protocol/atomic_operation_list.h"

namespace cirrus::client {

// The combined effect of a transaction's writes on one key. The default has no effect.
struct KeyWrite {
  // Whether the key's value is `value`, whatever the database holds.
  bool is_independent = false;
  std::optional<Bytes> value;
  // If dependent: the atomic operations to apply to the stored value.
  AtomicOperationList operations;

  void add_operation(MutationType type, BytesView operand);
  std::optional<Bytes> apply_to(std::optional<Bytes> stored_value) const;
};

// Returns the keys that a set_versionstamped_key can write in a commit after `read_version`.
KeyRange get_versionstamp_range(BytesView key_parameter, Version read_version);

// A transaction's writes in key order, for read-your-writes. A copy takes constant time.
class WriteIndex {
 public:
  using KeyWrites = PersistentMap<KeyWrite>;

  // `read_version` is 0 while unknown. Requires: `mutation` is valid.
  void apply(const MutationView& mutation, Version read_version);

  // Fails with accessed_unreadable. With `accepts_placeholder`, a versionstamped value is its
  // operand.
  Result<KeyWrite> find_write(BytesView key, bool accepts_placeholder = false) const;
  Status check_readable(BytesView begin, BytesView end) const;

  bool intersects(BytesView begin, BytesView end) const;
  // Whether a key in [begin, end) has a write other than a clear.
  bool may_add_row(BytesView begin, BytesView end) const;

  // A key write takes precedence over a cleared range.
  const KeyWrites& get_key_writes() const { return key_writes_; }
  const RangeSet& get_cleared_ranges() const { return cleared_; }

  // Appends the parts of [begin, end) in which a read depends on the database.
  void append_dependent_ranges(BytesView begin, BytesView end, KeyRangeList& ranges) const;

 private:
  void append_ranges_between_writes(BytesView begin, BytesView end, KeyRangeList& ranges) const;

  KeyWrites key_writes_;
  RangeSet cleared_;
  RangeSet unreadable_;
};

}  // namespace cirrus::client
