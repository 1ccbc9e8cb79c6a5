#include "roles/commit_proxy/record_builder.h"

#include <algorithm>

#include "roles/commit_proxy/clear_routing.h"

namespace cirrus::commit_proxy {

void RecordBuilder::add_mutation(const Shard& shard, const MutationView& mutation) {
  for (const TeamId team : {shard.owner, shard.destination}) {
    if (team == kNoTeam) continue;
    Writer writer(payloads_[team]);
    mutation.encode(writer);
  }
}

// Growing by doubling would copy and page in a large transaction twice. Most have one team.
void RecordBuilder::reserve_payload(const RangeMap<Shard>& shards, TenantId tenant,
                                    const MutationList& mutations) {
  constexpr size_t kSpareBytes = 256 * kKibibyte;
  const Bytes key = make_absolute_key(tenant, mutations.begin()->key);
  if (key >= kAbsoluteKeyEnd) return;
  Bytes& payload = payloads_[shards.find(key).value.owner];
  payload.reserve(payload.size() + mutations.get_byte_size() +
                  mutations.size() * kTenantPrefixBytes + kSpareBytes);
}

void RecordBuilder::add_transaction(const RangeMap<Shard>& shards, TenantId tenant,
                                    const MutationList& mutations) {
  key_buffer_.clear();
  append_big_endian(key_buffer_, tenant);
  if (mutations.get_byte_size() >= kMebibyte) reserve_payload(shards, tenant, mutations);
  for (const MutationView& mutation : mutations) {
    if (mutation.type == MutationType::clear_range) {
      split_clear(shards, tenant, mutation, [&](const Shard& shard, const MutationView& part) {
        add_mutation(shard, part);
        return true;
      });
      continue;
    }
    key_buffer_.resize(kTenantPrefixBytes);
    const BytesView key = key_buffer_.append(mutation.key);
    add_mutation(shards.find(key).value, {mutation.type, key, mutation.value});
  }
}

std::vector<std::vector<StreamPayload>> RecordBuilder::take_payloads(const Generation& generation) {
  std::vector<std::vector<StreamPayload>> groups(generation.log_groups.size());
  for (auto& [stream_id, payload] : payloads_) {
    if (payload.empty()) continue;
    groups[generation.get_group_index(stream_id)].push_back({stream_id, std::move(payload)});
  }
  payloads_.clear();
  return groups;
}

}  // namespace cirrus::commit_proxy
