#include "roles/commit_proxy/resolve_request_builder.h"

#include "base/probe.h"

namespace cirrus::commit_proxy {

namespace {

// Returns the ranges that intersect `owned_range`, unclipped.
KeyRangeList select_ranges(const KeyRangeList& ranges, TenantId tenant,
                           const KeyRange& owned_range) {
  const KeyRange owned_keys = owned_range.intersect(get_tenant_range(tenant));
  KeyRangeList selected;
  if (owned_keys.is_empty()) return selected;
  const BytesView begin = get_relative_key(owned_keys.begin);
  const BytesView end = get_relative_key(owned_keys.end);
  for (const KeyRangeView& range : ranges) {
    if (range.begin < end && begin < range.end) selected.push_back(range);
  }
  return selected;
}

}  // namespace

ResolveRequestBuilder::ResolveRequestBuilder(const VersionGrant& grant,
                                             const std::vector<Bytes>& resolver_boundaries) {
  for (size_t index = 0; index + 1 < resolver_boundaries.size(); ++index) {
    const KeyRange range = {resolver_boundaries[index], resolver_boundaries[index + 1]};
    resolvers_.push_back({.request = {grant.previous_version, grant.version, range},
                          .first_tenant = get_tenant_of_key(range.begin),
                          .last_tenant = get_tenant_of_key(range.end)});
  }
}

void ResolveRequestBuilder::add_transaction(uint32_t transaction_index,
                                            const CommitRequest& request) {
  collect_writes(request);
  const TenantId tenant = request.tenant;
  const uint64_t retry_id = Random(request.id.client).draw_bits() + request.transaction_id;
  for (ResolverBatch& resolver : resolvers_) {
    if (tenant < resolver.first_tenant || tenant > resolver.last_tenant) continue;
    const auto add_ranges = [&](const KeyRangeList& reads, const KeyRangeList& writes) {
      if (reads.empty() && writes.empty()) return;
      resolver.request.transactions.push_back({tenant,
                                               request.read_version,
                                               {reads.get_encoded()},
                                               {writes.get_encoded()},
                                               retry_id,
                                               request.conflict_count});
      resolver.transaction_indexes.push_back(transaction_index);
    };
    if (tenant > resolver.first_tenant && tenant < resolver.last_tenant) {
      add_ranges(request.read_ranges, writes_);
    } else {
      CIRRUS_PROBE("a resolver boundary touches a tenant");
      const KeyRange& owned_range = resolver.request.owned_range;
      add_ranges(select_ranges(request.read_ranges, tenant, owned_range),
                 select_ranges(writes_, tenant, owned_range));
    }
  }
}

void ResolveRequestBuilder::collect_writes(const CommitRequest& request) {
  writes_ = request.write_ranges;
  if (!request.do_mutations_conflict) return;
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type == MutationType::clear_range) {
      writes_.push_back({mutation.key, mutation.value});
    } else {
      key_buffer_.assign(mutation.key).push_back('\0');
      writes_.push_back({mutation.key, key_buffer_});
    }
  }
}

}  // namespace cirrus::commit_proxy
