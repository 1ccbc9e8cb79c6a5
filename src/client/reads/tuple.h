#pragma once

// The parts of FoundationDB's tuple encoding that the client needs.

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace cirrus::client {

inline constexpr char kTupleBytesCode = '\x01';
inline constexpr char kTupleStringCode = '\x02';

// Requires: `type_code` is one of the two above.
void append_tuple_element(Bytes& tuple, char type_code, BytesView text);

// Returns the encoded elements, or nothing if `tuple` is malformed.
std::optional<std::vector<BytesView>> split_tuple(BytesView tuple);

// Returns the content of an encoded byte string or string, or nothing for another type.
std::optional<Bytes> decode_tuple_text(BytesView element);

}  // namespace cirrus::client
