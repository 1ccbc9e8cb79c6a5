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
  // Both only guide the scheduling of retries. The id is the same for all attempts.
  uint64_t retry_id = 0;
  uint32_t conflict_count = 0;
  bool has_unlisted_writes = false;  // Whether it may mutate keys outside `writes`.

  void encode(Writer& writer) const {
    writer.write(tenant);
    writer.write(read_version);
    writer.write_bytes(reads.encoded);
    writer.write_bytes(writes.encoded);
    writer.write(retry_id);
    writer.write(conflict_count);
    writer.write(has_unlisted_writes);
  }
  static ConflictRanges decode(Reader& reader) {
    return {reader.read<TenantId>(), reader.read<Version>(),  {reader.read_bytes()},
            {reader.read_bytes()},   reader.read<uint64_t>(), reader.read<uint32_t>(),
            reader.read<bool>()};
  }
};

// The last two are the sequencer's.
enum class Verdict : uint8_t { accepted, conflict, too_old, too_new, expired };

struct Rejection {
  uint32_t transaction_index = 0;  // In the transactions of the request.
  Verdict verdict = Verdict::conflict;
  CIRRUS_FIELDS((1, transaction_index), (2, verdict));
};

struct ResolveReply {
  std::vector<Rejection> rejections;  // In index order.
  CIRRUS_FIELDS((1, rejections));
};

// Every resolver receives every batch from the sequencer, in chain order.
struct ResolveRequest {
  static constexpr rpc::MessageSpec kSpec{"resolver.resolve"};
  using Reply = ResolveReply;

  Version previous_version = 0;
  Version version = 0;
  KeyRange owned_range;  // The absolute keys that the resolver owns at `version`.
  PackedList<ConflictRanges> transactions;
  bool is_contended = false;         // Asks the receiver to poll; see Runtime::request_polling().
  bool has_unlisted_writes = false;  // Whether the version's metadata delta may change rows.
  CIRRUS_FIELDS((1, previous_version), (2, version), (3, owned_range), (4, transactions),
                (5, is_contended), (6, has_unlisted_writes));
};

struct AwaitRetryReply {
  Version version = 0;  // The retry's read version must be at or above this one.
  // Set for a first attempt whose reads are still current, so that only a reservation rejected it.
  bool can_resend = false;
  CIRRUS_FIELDS((1, version), (2, can_resend));
};

// Replies when a transaction that this resolver has rejected should retry.
struct AwaitRetryRequest {
  static constexpr rpc::MessageSpec kSpec{"resolver.await_retry"};
  using Reply = AwaitRetryReply;

  Bytes transaction;  // The encoded ConflictRanges.
  CIRRUS_FIELDS((1, transaction));
};

struct ConflictRate {
  TenantId tenant = 0;
  KeyRange range;  // Tenant-relative.
  double per_second = 0;
  CIRRUS_FIELDS((1, tenant), (2, range), (3, per_second));
};

struct ResolverLoadReply {
  double transactions_per_second = 0;
  std::vector<Bytes> sampled_keys;           // One absolute key of each sampled transaction.
  std::vector<ConflictRate> conflict_rates;  // The highest ones.
  CIRRUS_FIELDS((1, transactions_per_second), (2, sampled_keys), (3, conflict_rates));
};

// Describes about the last second.
struct ResolverLoadRequest {
  static constexpr rpc::MessageSpec kSpec{"resolver.get_load"};
  using Reply = ResolverLoadReply;
};

}  // namespace cirrus
