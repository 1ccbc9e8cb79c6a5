#pragma once

// Requests to the resolvers.

#include <vector>

#include "base/key_range.h"
#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus {

// A view of the encoding of a KeyRangeList.
struct EncodedRanges {
  BytesView encoded;

  KeyRangeList::Iterator begin() const { return KeyRangeList::Iterator(encoded); }
  static std::default_sentinel_t end() { return {}; }
  bool empty() const { return encoded.empty(); }
};

// The tenant-relative conflict ranges of one transaction that intersect one resolver's keys.
struct ConflictRanges {
  TenantId tenant = 0;
  Version read_version = 0;
  EncodedRanges reads;
  EncodedRanges writes;

  void encode(Writer& writer) const {
    writer.write(tenant);
    writer.write(read_version);
    writer.write_bytes(reads.encoded);
    writer.write_bytes(writes.encoded);
  }
  static ConflictRanges decode(Reader& reader) {
    return {reader.read<TenantId>(),
            reader.read<Version>(),
            {reader.read_bytes()},
            {reader.read_bytes()}};
  }
};

enum class Verdict : uint8_t { accepted, conflict, too_old };

struct Rejection {
  uint32_t transaction_index = 0;  // In ResolveRequest::transactions.
  Verdict verdict = Verdict::conflict;
};

struct ResolveReply {
  std::vector<Rejection> rejections;
};

// Every resolver receives every batch, and answers in chain order.
struct ResolveRequest {
  static constexpr rpc::MessageSpec kSpec{"resolver.resolve"};
  using Reply = ResolveReply;

  Version previous_version = 0;
  Version version = 0;
  KeyRange owned_range;  // The absolute keys that the resolver owns at `version`.
  PackedList<ConflictRanges> transactions;
};

}  // namespace cirrus
