#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "protocol/mutation.h"

namespace cirrus::commit_proxy {

// Collects the stream payloads of one batch. Mutations are routed when the version is granted, by
// the shard map of that version, and those of rejected transactions are removed afterwards.
class RecordBuilder {
 public:
  // The transaction index of what is never removed.
  static constexpr uint32_t kNoTransaction = UINT32_MAX;

  // Appends bytes that belong to no transaction.
  void add_payload(StreamId stream, BytesView payload);

  // Appends a mutation that belongs to no transaction to the teams of `shard`.
  void add_mutation(const Shard& shard, const MutationView& mutation);

  // Routes the tenant-relative `mutations`. A range clear is clipped to each shard.
  void add_transaction(const RangeMap<Shard>& shards, uint32_t transaction_index, TenantId tenant,
                       const MutationList& mutations);

  void remove_transactions(const std::vector<bool>& is_removed);

  // Returns the payloads of each log group, and leaves the builder empty.
  std::vector<std::vector<StreamPayload>> take_payloads(const Generation& generation);

 private:
  // The bytes from `offset` to the next segment's offset.
  struct Segment {
    uint32_t transaction_index = 0;
    size_t offset = 0;
  };

  struct Stream {
    Bytes payload;
    std::vector<Segment> segments;
  };

  void reserve_payload(const RangeMap<Shard>& shards, TenantId tenant,
                       const MutationList& mutations);
  Bytes& open_segment(StreamId stream, uint32_t transaction_index);
  void append_mutation(const Shard& shard, uint32_t transaction_index,
                       const MutationView& mutation);

  absl::btree_map<StreamId, Stream> streams_;
  Bytes key_buffer_;
};

}  // namespace cirrus::commit_proxy
