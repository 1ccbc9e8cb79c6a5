#include "roles/commit_proxy/growth_checker.h"

#include "base/probe.h"
#include "cluster/read_version_call.h"
#include "cluster/replica_read.h"
#include "runtime/combinators.h"

namespace cirrus::commit_proxy {
namespace {

// These bound the memory for the reads of one tenant.
constexpr size_t kMaxRunningCheckCount = 64;
constexpr size_t kParallelReadCount = 4;
constexpr int64_t kMaxReadBytes = 64 * kKibibyte;

constexpr Duration kReadVersionTimeout = 1s;

// A transaction without reads has no read version that could be at fault.
Error convert_read_error(const Error& error, const CommitRequest& request) {
  const bool is_version_error =
      error.code == ErrorCode::transaction_too_old || error.code == ErrorCode::future_version;
  if (is_version_error && !request.read_ranges.empty()) return error;
  return make_error(ErrorCode::server_overloaded,
                    "the tenant exceeds its storage quota, and the rows that the transaction "
                    "replaces cannot be read: {}",
                    error.to_string());
}

}  // namespace

GrowthChecker::GrowthChecker(RoleContext context, const Metadata& metadata, Consumer consume)
    : context_(context),
      metadata_(metadata),
      consume_(std::move(consume)),
      tasks_(context.runtime.get_scheduler()) {}

void GrowthChecker::add_transaction(TransactionPointer transaction) {
  const bool may_need_check =
      transaction->summary.can_grow && !metadata_.get_restricted_tenants().empty();
  const TenantInfo* tenant =
      may_need_check ? metadata_.find_tenant(transaction->request.tenant) : nullptr;
  if (tenant == nullptr || !tenant->is_over_storage_quota) return consume_(std::move(transaction));
  size_t& running_count = running_check_counts_[tenant->id];
  if (running_count == kMaxRunningCheckCount) {
    return transaction->responder.fail(
        make_error(ErrorCode::server_overloaded,
                   "the tenant exceeds its storage quota, and {} of its commits are being measured",
                   running_count));
  }
  ++running_count;
  tasks_.spawn(run_check(std::move(transaction)));
}

Task<> GrowthChecker::run_check(TransactionPointer transaction) {
  const Status status = co_await measure_growth(*transaction);
  const CommitRequest& request = transaction->request;
  if (--running_check_counts_.at(request.tenant) == 0) running_check_counts_.erase(request.tenant);
  if (status.is_ok()) co_return consume_(std::move(transaction));
  transaction->responder.fail(convert_read_error(status.get_error(), request));
}

Task<Status> GrowthChecker::measure_growth(Transaction& transaction) {
  CommitRequest& request = transaction.request;
  const bool is_blind_write = request.read_ranges.empty();
  ReadContext context{.tenant = request.tenant,
                      .version = request.read_version,
                      .is_known_committed = is_blind_write,
                      .is_internal = true};
  if (is_blind_write) {
    // The sequencer's committed version can precede an acknowledged commit.
    const Result<Version> version = co_await fetch_read_version(context_, kReadVersionTimeout);
    CIRRUS_CO_RETURN_IF_ERROR(version);
    context.version = *version;
  }
  GrowthBound bound(request.mutations);
  for (Result<bool> has_read = true; *has_read;) {
    has_read = co_await read_next_rows(bound, context);
    CIRRUS_CO_RETURN_IF_ERROR(has_read);
  }
  for (const KeyRange& range : bound.get_counted_ranges()) {
    CIRRUS_PROBE("a commit over a storage quota frees stored rows");
    request.read_ranges.push_back({range.begin, range.end});
    // The client may have omitted the write conflict that stops others from counting these rows.
    if (!request.do_mutations_conflict) request.write_ranges.push_back({range.begin, range.end});
  }
  request.read_version = context.version;
  transaction.summary.growth = bound.get_growth();
  transaction.summary.has_only_added_reads = is_blind_write;
  co_return Status();
}

Task<Result<bool>> GrowthChecker::read_next_rows(GrowthBound& bound, ReadContext context) {
  std::vector<std::pair<GrowthBound::Read, Bytes>> reads;  // With the end key of each request.
  std::vector<Task<Result<GetRangeReply>>> calls;
  while (reads.size() < kParallelReadCount) {
    std::optional<GrowthBound::Read> read = bound.take_read();
    if (!read.has_value()) break;
    const auto byte_limit =
        static_cast<uint32_t>(std::min(bound.get_growth().max_bytes, kMaxReadBytes));
    GetRangeRequest request{.context = context, .range = read->range, .byte_limit = byte_limit};
    const auto shard =
        metadata_.get_shards().find(make_absolute_key(context.tenant, read->range.begin));
    if (shard.end < make_absolute_key(context.tenant, read->range.end)) {
      request.range.end = get_relative_key(shard.end);
    }
    std::vector<rpc::Endpoint> replicas = metadata_.get_ready_replicas(shard.value.owner);
    if (replicas.empty()) continue;
    reads.emplace_back(*std::move(read), request.range.end);
    calls.push_back(read_any_replica(context_.transport, std::move(replicas), std::move(request)));
  }
  const std::vector<Result<GetRangeReply>> replies = co_await run_all(std::move(calls));
  for (size_t index = 0; index < replies.size(); ++index) {
    CIRRUS_CO_RETURN_IF_ERROR(replies[index]);
    bound.apply_reply(std::move(reads[index].first), reads[index].second, *replies[index]);
  }
  co_return !replies.empty();
}

}  // namespace cirrus::commit_proxy
