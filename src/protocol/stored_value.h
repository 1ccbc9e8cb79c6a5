#pragma once

// The form in which logs, storage and backups hold a value. One with a deadline is
//
//   kDeadlineMarker (12 bytes), the deadline (8 bytes, big-endian nanoseconds), the value
//
// and any other is the value itself, unless it begins with the marker: it then gets that header
// with kNoDeadline. So whatever copies a row copies its deadline, and a set or a clear replaces it.
//
// Commit proxies encode, and storage decodes before it answers a client.

#include <optional>

#include "base/time.h"
#include "protocol/mutation.h"

namespace cirrus {

// Drawn at random for disk format 3. Engines and logs of earlier formats hold plain values, to
// which their readers add the header.
inline constexpr BytesView kDeadlineMarker = "\xf7\x3c\xa9\x51\xde\x08\x96\xe4\x2b\xc5\x7d\xb0";
inline constexpr size_t kDeadlineHeaderBytes = kDeadlineMarker.size() + sizeof(uint64_t);
inline constexpr UnixTime kNoDeadline{};

struct StoredValue {
  BytesView value;
  UnixTime deadline = kNoDeadline;

  bool needs_header() const {
    return deadline != kNoDeadline || value.starts_with(kDeadlineMarker);
  }

  Bytes encode() const;

  static StoredValue decode(BytesView stored) {
    if (stored.size() < kDeadlineHeaderBytes || !stored.starts_with(kDeadlineMarker)) {
      return {stored};
    }
    return {stored.substr(kDeadlineHeaderBytes),
            UnixTime(decode_big_endian(stored.substr(kDeadlineMarker.size())))};
  }
};

// Applies atomic operations to a stored value. They keep its deadline while the key exists.
class StoredValueEditor {
 public:
  explicit StoredValueEditor(std::optional<Bytes> stored);

  void apply_operation(MutationType type, BytesView operand);
  std::optional<Bytes> take_stored_value();

 private:
  std::optional<Bytes> value_;
  UnixTime deadline_ = kNoDeadline;
};

}  // namespace cirrus
