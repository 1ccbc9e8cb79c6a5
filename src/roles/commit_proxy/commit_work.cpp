#include "roles/commit_proxy/commit_work.h"

#include "roles/commit_proxy/clear_routing.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {
namespace {

// A conflict range takes one index lookup, at a resolver. A mutation also takes one at each of
// three storage nodes.
constexpr size_t kLookupWork = 32;
constexpr size_t kMutationWork = 4 * kLookupWork;
// Storage produces the result of an atomic operation locally, so neither the network nor the logs
// carry it. Few results have the maximum size.
constexpr size_t kMaxResultWork = kMaxValueBytes / 64;
// Either amount fills a batch. Counting further would only take time, and queue capacity from other
// tenants.
constexpr size_t kMaxClearWork = kMebibyte;
constexpr size_t kMaxCommitWork = 16 * kMebibyte;

// Whether the result can be as large as the existing value, whatever the size of the operand.
bool can_result_exceed_operand(MutationType type) {
  using enum MutationType;
  return type == append_if_fits || type == byte_min || type == byte_max ||
         type == compare_and_clear;
}

}  // namespace

size_t compute_mutation_work(const MutationView& mutation) {
  return kMutationWork + kTenantPrefixBytes + mutation.key.size() + mutation.value.size() +
         (can_result_exceed_operand(mutation.type) ? kMaxResultWork : 0);
}

size_t compute_commit_work(const CommitRequest& request, const RangeMap<Shard>& shards) {
  const size_t range_bytes =
      request.read_ranges.get_byte_size() + request.write_ranges.get_byte_size();
  size_t work =
      range_bytes + (request.read_ranges.size() + request.write_ranges.size()) * kLookupWork;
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
