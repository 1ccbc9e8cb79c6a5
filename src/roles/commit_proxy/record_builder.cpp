#include "roles/commit_proxy/record_builder.h"

#include <algorithm>

#include "roles/commit_proxy/clear_routing.h"

namespace cirrus::commit_proxy {

Bytes& RecordBuilder::open_segment(StreamId stream_id, uint32_t transaction_index) {
  Stream& stream = streams_[stream_id];
  if (stream.segments.empty() || stream.segments.back().transaction_index != transaction_index) {
    stream.segments.push_back({transaction_index, stream.payload.size()});
  }
  return stream.payload;
}

void RecordBuilder::add_payload(StreamId stream, BytesView payload) {
  open_segment(stream, kNoTransaction).append(payload);
}

void RecordBuilder::add_mutation(const Shard& shard, const MutationView& mutation) {
  append_mutation(shard, kNoTransaction, mutation);
}

void RecordBuilder::append_mutation(const Shard& shard, uint32_t transaction_index,
                                    const MutationView& mutation) {
  for (const TeamId team : {shard.owner, shard.destination}) {
    if (team == kNoTeam) continue;
    Writer writer(open_segment(team, transaction_index));
    mutation.encode(writer);
  }
}

// Growing by doubling would copy and page in a large transaction twice. Most have one team.
void RecordBuilder::reserve_payload(const RangeMap<Shard>& shards, TenantId tenant,
                                    const MutationList& mutations) {
  constexpr size_t kSpareBytes = 256 * kKibibyte;
  const Bytes key = make_absolute_key(tenant, mutations.begin()->key);
  if (key >= kAbsoluteKeyEnd) return;
  Bytes& payload = streams_[shards.find(key).value.owner].payload;
  payload.reserve(payload.size() + mutations.get_byte_size() +
                  mutations.size() * kTenantPrefixBytes + kSpareBytes);
}

void RecordBuilder::add_transaction(const RangeMap<Shard>& shards, uint32_t transaction_index,
                                    TenantId tenant, const MutationList& mutations) {
  key_buffer_.clear();
  append_big_endian(key_buffer_, tenant);
  if (mutations.get_byte_size() >= kMebibyte) reserve_payload(shards, tenant, mutations);
  for (const MutationView& mutation : mutations) {
    if (mutation.type == MutationType::clear_range) {
      split_clear(shards, tenant, mutation, [&](const Shard& shard, const MutationView& part) {
        append_mutation(shard, transaction_index, part);
        return true;
      });
      continue;
    }
    key_buffer_.resize(kTenantPrefixBytes);
    const BytesView key = key_buffer_.append(mutation.key);
    append_mutation(shards.find(key).value, transaction_index,
                    {mutation.type, key, mutation.value});
  }
}

void RecordBuilder::remove_transactions(const std::vector<bool>& is_removed) {
  for (auto& [stream_id, stream] : streams_) {
    const Stream original = std::exchange(stream, {});
    for (size_t index = 0; index < original.segments.size(); ++index) {
      const Segment& segment = original.segments[index];
      if (segment.transaction_index != kNoTransaction && is_removed[segment.transaction_index]) {
        continue;
      }
      const bool is_last = index + 1 == original.segments.size();
      const size_t end = is_last ? original.payload.size() : original.segments[index + 1].offset;
      stream.segments.push_back({segment.transaction_index, stream.payload.size()});
      stream.payload.append(original.payload, segment.offset, end - segment.offset);
    }
  }
}

std::vector<std::vector<StreamPayload>> RecordBuilder::take_payloads(const Generation& generation) {
  std::vector<std::vector<StreamPayload>> groups(generation.log_groups.size());
  for (auto& [stream_id, stream] : streams_) {
    if (stream.payload.empty()) continue;
    groups[generation.get_group_index(stream_id)].push_back({stream_id, std::move(stream.payload)});
  }
  streams_.clear();
  return groups;
}

}  // namespace cirrus::commit_proxy
