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
    resolvers_.push_back(
        {.request = {grant.previous_version, grant.version, range, {}, grant.is_contended},
         .first_tenant = get_tenant_of_key(range.begin),
         .last_tenant = get_tenant_of_key(range.end)});
  }
}

template <typename Visitor>
void ResolveRequestBuilder::split_transaction(const CommitRequest& request, Visitor visit) {
  collect_writes(request);
  const TenantId tenant = request.tenant;
  const uint64_t retry_id = Random(request.id.client).draw_bits() + request.transaction_id;
  for (size_t index = 0; index < resolvers_.size(); ++index) {
    const ResolverBatch& resolver = resolvers_[index];
    if (tenant < resolver.first_tenant || tenant > resolver.last_tenant) continue;
    const auto visit_ranges = [&](const KeyRangeList& reads, const KeyRangeList& writes) {
      if (reads.empty() && writes.empty()) return;
      visit(index, ConflictRanges{tenant,
                                  request.read_version,
                                  {reads.get_encoded()},
                                  {writes.get_encoded()},
                                  retry_id,
                                  request.conflict_count});
    };
    if (tenant > resolver.first_tenant && tenant < resolver.last_tenant) {
      visit_ranges(request.read_ranges, writes_);
    } else {
      CIRRUS_PROBE("a resolver boundary touches a tenant");
      const KeyRange& owned_range = resolver.request.owned_range;
      visit_ranges(select_ranges(request.read_ranges, tenant, owned_range),
                   select_ranges(writes_, tenant, owned_range));
    }
  }
}

void ResolveRequestBuilder::add_transaction(uint32_t transaction_index,
                                            const CommitRequest& request) {
  split_transaction(request, [&](size_t resolver_index, const ConflictRanges& ranges) {
    resolvers_[resolver_index].request.transactions.push_back(ranges);
    resolvers_[resolver_index].transaction_indexes.push_back(transaction_index);
  });
}

// A resolver records the writes of a transaction that only another resolver rejects, so those
// writes abort other attempts too. A transaction that spans resolvers therefore locks all its
// writes, and the reads that have conflicted.
std::vector<RetryWait> ResolveRequestBuilder::make_retry_waits(const CommitRequest& request,
                                                               size_t rejecting_index) {
  size_t part_count = 0;
  split_transaction(request, [&](size_t, const ConflictRanges&) { ++part_count; });
  std::vector<RetryWait> waits;
  split_transaction(request, [&](size_t resolver_index, ConflictRanges ranges) {
    Bytes locked_ranges;
    if (part_count > 1) {
      CIRRUS_PROBE("a conflict waits at several resolvers");
      if (resolver_index == rejecting_index) locked_ranges = ranges.reads.encoded;
      locked_ranges += ranges.writes.encoded;
      ranges.reads = ranges.writes = {locked_ranges};
    }
    Writer writer(waits.emplace_back(resolver_index).request.transaction);
    ranges.encode(writer);
  });
  return waits;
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
