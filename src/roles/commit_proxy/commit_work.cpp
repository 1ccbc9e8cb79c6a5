#include "roles/commit_proxy/commit_work.h"

#include "protocol/request_work.h"
#include "roles/commit_proxy/clear_routing.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {
namespace {

// Either amount fills a batch. Counting further would only take time, and queue capacity from other
// tenants.
constexpr size_t kMaxClearWork = kMebibyte;
constexpr size_t kMaxCommitWork = 16 * kMebibyte;

}  // namespace

size_t compute_commit_work(const CommitRequest& request, const RangeMap<Shard>& shards,
                           const FeedGrowth& feed_growth) {
  const size_t range_bytes =
      request.read_ranges.get_byte_size() + request.write_ranges.get_byte_size();
  size_t work =
      range_bytes + (request.read_ranges.size() + request.write_ranges.size()) * kLookupWork;
  work += feed_growth.byte_count + feed_growth.row_count * compute_mutation_work({});
  size_t clear_work = 0;
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type != MutationType::clear_range || clear_work >= kMaxClearWork) {
      work += compute_mutation_work(mutation);
      continue;
    }
    split_clear(shards, request.tenant, mutation, [&](const Shard&, const MutationView& part) {
      clear_work += compute_mutation_work(part);
      return clear_work < kMaxClearWork;
    });
  }
  const size_t request_bytes = range_bytes + request.mutations.get_byte_size();
  return sizeof(Transaction) + std::max(request_bytes, std::min(work + clear_work, kMaxCommitWork));
}

}  // namespace cirrus::commit_proxy
