#include "roles/commit_proxy/growth_checker.h"

#include "base/probe.h"
#include "cluster/read_version_call.h"
#include "roles/commit_proxy/row_size_reader.h"
#include "roles/commit_proxy/written_teams.h"
#include "runtime/combinators.h"

namespace cirrus::commit_proxy {
namespace {

// These bound the memory for the reads of one tenant.
constexpr size_t kMaxRunningCheckCount = 64;
constexpr size_t kParallelRequestCount = 4;
constexpr size_t kMaxRequestRangeCount = 256;
constexpr size_t kMaxRequestKeyBytes = 32 * kKibibyte;

constexpr size_t kMutationsPerTurn = 2048;
constexpr Duration kReadVersionTimeout = 1s;
// A commit that only removes rows is measured only to restore the tolerance.
constexpr Duration kRemovalTimeout = 200ms;

}  // namespace

GrowthChecker::GrowthChecker(RoleContext context, const Metadata& metadata,
                             const QuotaTolerance& tolerance, Consumer consume)
    : context_(context),
      metadata_(metadata),
      tolerance_(tolerance),
      consume_(std::move(consume)),
      tasks_(context.runtime.get_scheduler()) {}

bool GrowthChecker::needs_check(const Transaction& transaction) {
  const auto& [request, summary] = std::tie(transaction.request, transaction.summary);
  const TenantInfo* tenant =
      metadata_.get_restricted_tenants().empty() ? nullptr : metadata_.find_tenant(request.tenant);
  if (tenant != nullptr && tenant->is_over_storage_quota) {
    return summary.can_grow ||
           (summary.can_remove && !request.is_internal &&
            tolerance_.get_used_bytes(*tenant, tolerance_.get_last_version()) > 0);
  }
  if (!summary.can_grow || !summary.can_remove) return false;
  if (std::exchange(metadata_version_, metadata_.get_version()) != metadata_.get_version()) {
    has_full_team_ = has_full_team(metadata_);
  }
  return has_full_team_ &&
         std::ranges::any_of(list_written_teams(metadata_, request), [&](TeamId team) {
           return refuses_growth(metadata_, team, request.tenant);
         });
}

void GrowthChecker::add_transaction(TransactionPointer transaction) {
  if (!needs_check(*transaction)) return consume_(std::move(transaction));
  size_t& running_count = running_check_counts_[transaction->request.tenant];
  if (running_count < kMaxRunningCheckCount) {
    ++running_count;
    return tasks_.spawn(run_check(std::move(transaction)));
  }
  if (!transaction->summary.can_grow) return consume_(std::move(transaction));
  transaction->responder.fail(make_error(
      ErrorCode::server_overloaded,
      "the tenant may not grow, and {} of its commits are being measured", running_count));
}

Task<> GrowthChecker::run_check(TransactionPointer transaction) {
  Status status;
  if (transaction->summary.can_grow) {
    status = co_await measure_growth(*transaction);
  } else {
    static_cast<void>(co_await run_with_timeout(measure_growth(*transaction), kRemovalTimeout));
  }
  const TenantId tenant = transaction->request.tenant;
  if (--running_check_counts_.at(tenant) == 0) running_check_counts_.erase(tenant);
  if (status.is_ok()) co_return consume_(std::move(transaction));
  // A transaction without reads has no read version that could be at fault.
  if (!transaction->request.read_ranges.empty() &&
      (status.has_error(ErrorCode::transaction_too_old) ||
       status.has_error(ErrorCode::future_version))) {
    co_return transaction->responder.fail(status.get_error());
  }
  transaction->responder.fail(make_error(
      ErrorCode::server_overloaded,
      "the tenant may not grow, and the rows that the transaction replaces cannot be read: {}",
      status.get_error().to_string()));
}

Task<Status> GrowthChecker::compute_bound(const Transaction& transaction,
                                          Measurement& measurement) {
  const CommitRequest& request = transaction.request;
  GrowthBound& bound = measurement.bound;
  ExpiryCursor expiries(request.expiry_spans);
  for (size_t count = 0; const MutationView mutation : request.mutations) {
    const Expiry expiry = is_set(mutation.type) ? expiries.take_next_expiry() : Expiry();
    bound.add_mutation(mutation, expiry.time_to_live != 0s || expiry.deadline != 0s);
    if (++count % kMutationsPerTurn == 0) co_await wait_for_phase(TurnPhase::next_turn);
  }
  const TenantInfo* tenant = metadata_.find_tenant(request.tenant);
  if (tenant != nullptr && tenant->is_over_storage_quota) {
    measurement.target_bytes = -static_cast<int64_t>(transaction.feed_growth.written_byte_count) -
                               tolerance_.get_used_bytes(*tenant, measurement.context.version);
  }
  measurement.teams = list_row_teams(metadata_, request);
  for (Result<bool> has_read = true;
       *has_read && bound.get_max_bytes() > measurement.target_bytes;) {
    has_read = co_await read_next_sizes(measurement);
    CIRRUS_CO_RETURN_IF_ERROR(has_read);
  }
  co_return Status();
}

// Changes `transaction` only after its last suspension.
Task<Status> GrowthChecker::measure_growth(Transaction& transaction) {
  CommitRequest& request = transaction.request;
  // The sequencer's committed version can precede an acknowledged commit.
  const Result<Version> fresh_version = co_await fetch_read_version(context_, kReadVersionTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(fresh_version);
  const bool is_blind_write = request.read_ranges.empty();
  const Version read_version = is_blind_write ? *fresh_version : request.read_version;
  const uint64_t checksum_seed = context_.runtime.get_random().draw_bits();
  Measurement at_read_version{{request.tenant, read_version, read_version <= *fresh_version},
                              checksum_seed};
  Status status = co_await compute_bound(transaction, at_read_version);
  CIRRUS_CO_RETURN_IF_ERROR(status);

  // If the rows have changed since the read version, a retry may add less than either measurement
  // says. The lower one then counts a changed row, so the commit conflicts instead of being
  // refused.
  const Measurement* measurement = &at_read_version;
  Measurement at_fresh_version{{request.tenant, *fresh_version}, checksum_seed};
  if (read_version < *fresh_version && measurement->bound.get_max_bytes() > 0) {
    status = co_await compute_bound(transaction, at_fresh_version);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (at_fresh_version.bound.get_max_bytes() < measurement->bound.get_max_bytes()) {
      measurement = &at_fresh_version;
    }
  }

  const GrowthBound& bound = measurement->bound;
  for (const KeyRange& range : bound.get_counted_ranges()) {
    CIRRUS_PROBE("a commit over a storage quota frees stored rows");
    request.read_ranges.push_back({range.begin, range.end});
    // The client may have omitted the write conflict that stops others from counting these rows.
    if (!request.do_mutations_conflict) request.write_ranges.push_back({range.begin, range.end});
  }
  request.read_version = read_version;
  // The client resends a blind write after a conflict of those ranges, and counts no conflict.
  if (is_blind_write && !request.read_ranges.empty())
    request.conflict_count += request.resend_count;
  transaction.summary.has_only_added_reads = is_blind_write;
  transaction.summary.growth = {
      .max_bytes = bound.get_max_bytes(),
      .feed_bytes = static_cast<int64_t>(transaction.feed_growth.written_byte_count),
      .changes_stored_row = !bound.get_counted_ranges().empty(),
      .removes_stored_row = bound.removes_stored_row(),
      .sole_team = measurement->teams.size() == 1 ? measurement->teams.front() : kNoTeam};
  co_return Status();
}

GrowthChecker::ReadGroup GrowthChecker::take_read_group(Measurement& measurement) const {
  const TenantId tenant = measurement.context.tenant;
  ReadGroup group;
  for (size_t key_bytes = 0;
       group.reads.size() < kMaxRequestRangeCount && key_bytes < kMaxRequestKeyBytes;) {
    std::optional<GrowthBound::Read> read = measurement.bound.take_read();
    if (!read.has_value()) break;
    const auto shard = metadata_.get_shards().find(make_absolute_key(tenant, read->range.begin));
    if (!group.reads.empty() && shard.value.owner != group.team) {
      measurement.bound.return_read(*std::move(read));
      break;
    }
    if (shard.end < make_absolute_key(tenant, read->range.end)) {
      const Bytes boundary(get_relative_key(shard.end));
      measurement.bound.return_read({{boundary, std::exchange(read->range.end, boundary)}, true});
    }
    group.team = shard.value.owner;
    key_bytes += read->range.begin.size() + read->range.end.size();
    group.reads.push_back(*std::move(read));
  }
  return group;
}

Task<Result<bool>> GrowthChecker::read_next_sizes(Measurement& measurement) {
  GrowthBound& bound = measurement.bound;
  std::vector<ReadGroup> groups;
  std::vector<Task<Result<MeasureRowsReply>>> calls;
  while (groups.size() < kParallelRequestCount) {
    ReadGroup group = take_read_group(measurement);
    if (group.reads.empty()) break;
    std::vector<rpc::Endpoint> replicas = metadata_.get_ready_replicas(group.team);
    if (replicas.empty()) continue;
    insert_team(measurement.teams, group.team);
    // A limit below a round trip's worth would serialize the reads of rows that free little.
    const int64_t needed_bytes = bound.get_max_bytes() - measurement.target_bytes;
    MeasureRowsRequest request{
        .context = measurement.context,
        .byte_limit = group.reads.front().is_cleared_range ? needed_bytes : UINT64_MAX,
        .checksum_seed = measurement.checksum_seed};
    for (const auto& read : group.reads)
      request.ranges.push_back({read.range.begin, read.range.end});
    calls.push_back(read_row_sizes(context_.transport, std::move(replicas), std::move(request)));
    groups.push_back(std::move(group));
  }
  const std::vector<Result<MeasureRowsReply>> replies = co_await run_all(std::move(calls));
  for (size_t group_index = 0; group_index < replies.size(); ++group_index) {
    const Result<MeasureRowsReply>& reply = replies[group_index];
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    for (size_t index = 0; GrowthBound::Read & read : groups[group_index].reads) {
      if (bound.get_max_bytes() <= measurement.target_bytes) break;
      if (index < reply->ranges.size()) {
        bound.apply_sizes(read, reply->ranges[index++]);
      } else {
        bound.return_read(std::move(read));
      }
    }
  }
  co_return !replies.empty();
}

}  // namespace cirrus::commit_proxy
