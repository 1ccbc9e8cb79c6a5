#include "roles/commit_proxy/request_reducer.h"

#include "base/probe.h"
#include "base/range_coarsener.h"
#include "roles/commit_proxy/clear_coalescer.h"

namespace cirrus::commit_proxy {
namespace {

size_t get_byte_size(const CommitRequest& request) {
  return sizeof(Transaction) + request.read_ranges.get_byte_size() +
         request.write_ranges.get_byte_size() + request.mutations.get_byte_size();
}

// Returns the keys that the mutation may write, at any commit version.
KeyRange get_possible_writes(const MutationView& mutation) {
  if (mutation.type == MutationType::clear_range)
    return {Bytes(mutation.key), Bytes(mutation.value)};
  if (mutation.type != MutationType::set_versionstamped_key) {
    return make_single_key_range(mutation.key);
  }
  return {substitute_versionstamp(mutation.key, make_versionstamp(0, 0)),
          get_key_after(
              substitute_versionstamp(mutation.key, make_versionstamp(INT64_MAX, UINT16_MAX)))};
}

}  // namespace

bool RequestReducer::has_too_many_reads(const CommitRequest& request) const {
  return request.read_ranges.size() > options_.max_conflict_range_count;
}

bool RequestReducer::has_too_many_writes(const Transaction& transaction) const {
  const CommitRequest& request = transaction.request;
  const size_t implicit_count = request.do_mutations_conflict
                                    ? request.mutations.size()
                                    : transaction.summary.versionstamped_key_count;
  return request.write_ranges.size() + implicit_count > options_.max_conflict_range_count;
}

void RequestReducer::add_transaction(TransactionPointer transaction) {
  const CommitRequest& request = transaction->request;
  if (transaction->summary.range_clear_count <= 1 && !has_too_many_reads(request) &&
      !has_too_many_writes(*transaction)) {
    return consume_(std::move(transaction));
  }
  const auto [entry, is_new] = queues_.try_emplace(request.tenant);
  TenantQueue& queue = entry->second;
  if (queue.byte_count > options_.max_queued_bytes) {
    CIRRUS_PROBE("too many commits of a tenant await their reduction");
    return transaction->responder.fail(make_error(
        ErrorCode::server_overloaded,
        "{} bytes of the tenant's commits with many range clears or conflict ranges are queued",
        queue.byte_count));
  }
  if (is_new) tasks_.spawn(reduce_tenant_queue(request.tenant));
  queue.byte_count += get_byte_size(request);
  queue.transactions.push_back(std::move(transaction));
}

Task<> RequestReducer::reduce_tenant_queue(TenantId tenant) {
  TenantQueue& queue = queues_.at(tenant);
  while (!queue.transactions.empty()) {
    TransactionPointer transaction = std::move(queue.transactions.front());
    queue.transactions.pop_front();
    CommitRequest& request = transaction->request;
    queue.byte_count -= get_byte_size(request);
    if (transaction->summary.range_clear_count > 1) co_await coalesce_clears(request);
    if (has_too_many_reads(request)) {
      request.read_ranges = co_await coarsen_ranges(request.read_ranges);
    }
    if (has_too_many_writes(*transaction)) {
      transaction->summary.are_all_writes_listed = request.do_mutations_conflict;
      co_await list_write_ranges(request);
      request.write_ranges = co_await coarsen_ranges(request.write_ranges);
      transaction->summary.are_versionstamped_keys_listed = true;
    }
    consume_(std::move(transaction));
  }
  queues_.erase(tenant);
}

Task<> RequestReducer::coalesce_clears(CommitRequest& request) {
  const MutationList original = std::exchange(request.mutations, {});
  std::vector<KeyRangeView> clears;
  for (const MutationView& mutation : original) {
    if (mutation.type == MutationType::clear_range)
      clears.push_back({mutation.key, mutation.value});
    if (count_step()) co_await wait_for_next_slice();
  }
  ClearCoalescer coalescer;
  for (; !clears.empty(); clears.pop_back()) {
    coalescer.add_earlier_clear(clears.back());
    if (count_step()) co_await wait_for_next_slice();
  }
  for (const MutationView& mutation : original) {
    if (mutation.type == MutationType::clear_range) {
      for (const KeyRangeView& part : coalescer.take_next_parts()) {
        request.mutations.push_back({mutation.type, part.begin, part.end});
      }
    } else {
      request.mutations.push_back(mutation);
    }
    if (count_step()) co_await wait_for_next_slice();
  }
}

Task<KeyRangeList> RequestReducer::coarsen_ranges(const KeyRangeList& ranges) {
  RangeCoarsener coarsener(options_.max_conflict_range_count);
  for (const KeyRangeView& range : ranges) {
    coarsener.add_range(range);
    if (count_step()) co_await wait_for_next_slice();
  }
  co_return coarsener.take_ranges();
}

// Makes the write conflict ranges that the mutations imply explicit.
Task<> RequestReducer::list_write_ranges(CommitRequest& request) {
  for (const MutationView& mutation : request.mutations) {
    if (request.do_mutations_conflict || mutation.type == MutationType::set_versionstamped_key) {
      const KeyRange range = get_possible_writes(mutation);
      request.write_ranges.push_back({range.begin, range.end});
    }
    if (count_step()) co_await wait_for_next_slice();
  }
  request.do_mutations_conflict = false;
}

// Only the holder of the mutex waits for the next turn, so one request resumes in each turn.
Task<> RequestReducer::wait_for_next_slice() {
  const Mutex::Guard guard = co_await slice_mutex_.lock();
  co_await wait_for_phase(TurnPhase::next_turn);
}

}  // namespace cirrus::commit_proxy
