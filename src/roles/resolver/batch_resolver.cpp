#include "roles/resolver/batch_resolver.h"

#include <boost/container/static_vector.hpp>

#include "base/probe.h"

namespace cirrus::resolver {
namespace {

KeyRangeView get_first_range(const ConflictRanges& transaction) {
  return *transaction.writes.begin();
}
KeyRangeView get_first_range(const FirstRead& read) { return read.range; }

bool needs_history(const ConflictRanges& /*transaction*/) { return true; }
bool needs_history(const FirstRead& read) { return !read.range.is_single_key(); }

// Calls `visit` for each of `items`, in groups whose cache misses overlap.
template <typename Item>
void visit_prefetched(ConflictSet& conflicts, const PackedList<Item>& items, auto visit) {
  constexpr size_t kGroupSize = 16;
  boost::container::static_vector<Item, kGroupSize> group;
  for (auto next = items.begin(); next != items.end(); group.clear()) {
    for (; next != items.end() && group.size() < kGroupSize; ++next) {
      conflicts.prefetch_tenant(next->tenant, get_first_range(*next), needs_history(*next));
      group.push_back(*next);
    }
    for (const Item& item : group) {
      if (needs_history(item)) conflicts.prefetch_history(item.tenant);
    }
    for (const Item& item : group) visit(item);
  }
}

}  // namespace

BatchResolver::BatchResolver(const ResolverOptions& options, Version start_version,
                             Version read_window, Instant now, uint64_t hash_seed)
    : version_(start_version),
      conflicts_(start_version, read_window, options, hash_seed),
      retries_(options),
      sampler_(start_version, now) {}

ResolveReply BatchResolver::resolve_batch(const ResolveRequest& request) {
  CIRRUS_ASSERT(request.previous_version == version_);
  version_ = request.version;
  conflicts_.begin_batch(version_, request.owned_range);
  if (request.has_unlisted_writes) conflicts_.record_unlisted_writes();
  ResolveReply reply;
  uint32_t index = 0;
  visit_prefetched(conflicts_, request.transactions, [&](const ConflictRanges& transaction) {
    const bool is_contended = retries_.is_contended(transaction.tenant);
    const Verdict verdict = check_transaction(transaction, is_contended);
    if (verdict == Verdict::accepted) {
      conflicts_.record_writes(transaction);
    } else {
      reply.rejections.push_back({index, verdict});
    }
    if (is_contended) retries_.record_verdict(transaction, verdict == Verdict::accepted);
    sampler_.record_transaction(transaction);
    ++index;
  });
  transaction_count_ += index;
  rejection_count_ += reply.rejections.size();
  return reply;
}

LastWrites BatchResolver::find_last_writes(const FindLastWritesRequest& request) {
  const FirstReadList& reads = request.reads;
  const Version commit_lag = request.committed_version == 0
                                 ? 0
                                 : std::max<Version>(version_ - request.committed_version, 0);
  LastWrites result{version_};
  result.versions.reserve(reads.size());
  visit_prefetched(conflicts_, reads, [&](const FirstRead& read) {
    result.versions.push_back(conflicts_.find_last_write(read, commit_lag));
  });
  return result;
}

Verdict BatchResolver::check_transaction(const ConflictRanges& transaction, bool is_contended) {
  if (conflicts_.is_too_old(transaction)) {
    CIRRUS_PROBE("a resolver refuses an old read version");
    return Verdict::too_old;
  }
  if (const std::optional<KeyRangeView> read = conflicts_.find_conflict(transaction)) {
    sampler_.record_conflict(transaction.tenant, *read);
    return Verdict::conflict;
  }
  if (is_contended && retries_.is_blocked(transaction)) {
    CIRRUS_PROBE("a reservation aborts a first attempt");
    return Verdict::conflict;
  }
  return Verdict::accepted;
}

std::vector<Metric> BatchResolver::get_metrics() const {
  return {{"transactions_total", static_cast<double>(transaction_count_)},
          {"rejections_total", static_cast<double>(rejection_count_)},
          {"key_bytes", static_cast<double>(conflicts_.get_history_byte_size())}};
}

}  // namespace cirrus::resolver
