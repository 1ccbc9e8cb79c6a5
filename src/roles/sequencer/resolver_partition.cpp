#include "roles/sequencer/resolver_partition.h"

#include "base/probe.h"
#include "protocol/key_space.h"

namespace cirrus::sequencer {
namespace {

// Returns the ranges that intersect `owned_keys`, which are absolute keys of their tenant,
// unclipped.
KeyRangeList select_ranges(const EncodedRanges& ranges, const KeyRange& owned_keys) {
  KeyRangeList selected;
  const BytesView begin = get_relative_key(owned_keys.begin);
  const BytesView end = get_relative_key(owned_keys.end);
  for (const KeyRangeView& range : ranges) {
    if (range.begin < end && begin < range.end) selected.push_back(range);
  }
  return selected;
}

}  // namespace

ResolverPartition::ResolverPartition(const std::vector<Bytes>& boundaries) {
  for (size_t index = 0; index + 1 < boundaries.size(); ++index) {
    const KeyRange range = {boundaries[index], boundaries[index + 1]};
    shares_.push_back({range, get_tenant_of_key(range.begin), get_tenant_of_key(range.end)});
  }
}

void ResolverPartition::split_transaction(const ConflictRanges& transaction,
                                          PartVisitor visit) const {
  const TenantId tenant = transaction.tenant;
  const auto visit_unless_empty = [&](size_t index, const ConflictRanges& part) {
    if (!part.reads.empty() || !part.writes.empty() || part.has_unlisted_writes) visit(index, part);
  };
  for (size_t index = 0; index < shares_.size(); ++index) {
    const Share& share = shares_[index];
    if (tenant < share.first_tenant || tenant > share.last_tenant) continue;
    if (tenant > share.first_tenant && tenant < share.last_tenant) {
      visit_unless_empty(index, transaction);
      continue;
    }
    CIRRUS_PROBE("a resolver boundary touches a tenant");
    const KeyRange owned_keys = share.range.intersect(get_tenant_range(tenant));
    if (owned_keys.is_empty()) continue;
    const KeyRangeList reads = select_ranges(transaction.reads, owned_keys);
    const KeyRangeList writes = select_ranges(transaction.writes, owned_keys);
    ConflictRanges part = transaction;
    part.reads = {reads.get_encoded()};
    part.writes = {writes.get_encoded()};
    visit_unless_empty(index, part);
  }
}

// A resolver records the writes of a transaction that only another resolver rejects, so those
// writes abort other attempts too. A transaction that spans resolvers therefore locks all its
// writes, and the reads that have conflicted.
std::vector<RetryWait> ResolverPartition::make_retry_waits(const ConflictRanges& transaction,
                                                           size_t rejecting_index) const {
  size_t part_count = 0;
  split_transaction(transaction, [&](size_t, const ConflictRanges&) { ++part_count; });
  std::vector<RetryWait> waits;
  split_transaction(transaction, [&](size_t resolver_index, ConflictRanges ranges) {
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

}  // namespace cirrus::sequencer
