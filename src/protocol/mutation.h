#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus {

// The numbers of the atomic operations are those of FoundationDB's C API.
enum class MutationType : uint8_t {
  set = 0,
  clear_range = 1,  // `key` is the begin key and `value` the end key.
  add = 2,
  clear = 3,
  bit_and = 6,
  bit_or = 7,
  bit_xor = 8,
  append_if_fits = 9,
  max = 12,
  min = 13,
  // The last 4 bytes of the key or value are the little-endian offset of the versionstamp. The
  // commit proxy turns both into `set`.
  set_versionstamped_key = 14,
  set_versionstamped_value = 15,
  byte_min = 16,
  byte_max = 17,
  compare_and_clear = 20,
  // In a team's stream only: `value` is a serialized TeamControl.
  control = 128,
  // In a batch of the storage engine only: `value` is an encoded AtomicOperationList.
  merge = 129,
};

struct MutationView {
  MutationType type = MutationType::set;
  BytesView key;
  BytesView value;

  void encode(Writer& writer) const {
    writer.write_fixed(type);
    writer.write_bytes(key);
    writer.write_bytes(value);
  }
  static MutationView decode(Reader& reader) {
    return {reader.read_fixed<MutationType>(), reader.read_bytes(), reader.read_bytes()};
  }
};

using MutationList = PackedList<MutationView>;

// Whether the type computes the new value from the existing one.
bool is_atomic_operation(MutationType type);

// Returns the key's new value, or nothing if the key becomes absent. The client's
// read-your-writes and the storage nodes share it. Requires: is_atomic_operation(type).
std::optional<Bytes> apply_atomic_operation(MutationType type,
                                            std::optional<BytesView> existing_value,
                                            BytesView operand);

// The same, at a cost that depends only on the size of `operand`.
void apply_atomic_operation_in_place(MutationType type, std::optional<Bytes>& value,
                                     BytesView operand);

// Checks a client's mutation: its type, its sizes, its range and its versionstamp offset.
Status check_mutation(const MutationView& mutation);

// The commit version (8 bytes) and the index within the batch (2 bytes), both big-endian.
inline constexpr size_t kVersionstampBytes = 10;
Bytes make_versionstamp(Version version, uint16_t batch_index);

// Returns the offset that ends a versionstamped key or value; fails if the stamp does not fit.
Result<uint32_t> get_versionstamp_offset(BytesView parameter);

// Removes the offset and writes `versionstamp` at it. Requires: the offset is valid.
Bytes substitute_versionstamp(BytesView parameter, BytesView versionstamp);

}  // namespace cirrus
