#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "protocol/mutation.h"

namespace cirrus::commit_proxy {

// Collects the stream payloads of one version.
class RecordBuilder {
 public:
  void add_payload(StreamId stream, BytesView payload) { payloads_[stream].append(payload); }

  // Appends a mutation with absolute keys to the teams of `shard`.
  void add_mutation(const Shard& shard, const MutationView& mutation);

  // Routes the tenant-relative `mutations`. A range clear is clipped to each shard.
  void add_transaction(const RangeMap<Shard>& shards, TenantId tenant,
                       const MutationList& mutations);

  // Returns the payloads of each log group, and leaves the builder empty.
  std::vector<std::vector<StreamPayload>> take_payloads(const Generation& generation);

 private:
  void reserve_payload(const RangeMap<Shard>& shards, TenantId tenant,
                       const MutationList& mutations);

  absl::btree_map<StreamId, Bytes> payloads_;
  Bytes key_buffer_;
};

}  // namespace cirrus::commit_proxy
