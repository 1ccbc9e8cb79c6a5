#pragma once

#include "protocol/mutation.h"

namespace cirrus {

// Consecutive atomic operations on one key whose value is unknown. The encoding is part of the
// disk format: for each operation, its type and its length-prefixed operand.
class AtomicOperationList {
 public:
  // Combines the operation with the last one where possible, so a counter takes constant space.
  void push_back(MutationType type, BytesView operand);

  // Returns false if `encoded` is malformed.
  [[nodiscard]] bool append_encoded(BytesView encoded);

  // The first takes and returns the form of protocol/stored_value.h.
  std::optional<Bytes> apply_to(std::optional<Bytes> stored_value) const;
  std::optional<Bytes> apply_to_decoded(std::optional<Bytes> value) const;

  bool empty() const { return encoded_.empty(); }
  const Bytes& get_encoded() const { return encoded_; }

 private:
  Bytes encoded_;
  MutationType last_type_ = MutationType::set;
  size_t last_operand_size_ = 0;
};

}  // namespace cirrus
