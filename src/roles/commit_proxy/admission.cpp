#include "roles/commit_proxy/admission.h"

#include "base/probe.h"
#include "protocol/feed_rows.h"
#include "protocol/staging_tenant.h"
#include "protocol/stored_value.h"
#include "roles/commit_proxy/clear_routing.h"
#include "roles/commit_proxy/feed_writer.h"
#include "roles/commit_proxy/written_teams.h"

namespace cirrus::commit_proxy {
namespace {

Status check_restore_writes(const TenantInfo& tenant, const RequestSummary& summary) {
  if (summary.has_reserved_writes && !is_staging_name(tenant.name)) {
    return make_error(
        ErrorCode::key_outside_legal_range,
        "only a restore writes or clears keys from \\xff on, and tenant \"{}\" is not "
        "being restored",
        escape_bytes(tenant.name));
  }
  if (summary.has_absolute_deadlines && !is_staging_name(tenant.name)) {
    return make_error(ErrorCode::invalid_time_to_live,
                      "only a restore sets absolute deadlines, and tenant \"{}\" is not being "
                      "restored; set a time to live",
                      escape_bytes(tenant.name));
  }
  return {};
}

}  // namespace

Admission::Admission(const Metadata& metadata, const ClusterView& view, const VersionGrant& grant,
                     GrowthBudgets& budgets)
    : metadata_(metadata),
      view_(view),
      grant_(grant),
      budgets_(budgets),
      max_commit_bytes_(grant.max_commit_bytes),
      has_full_team_(has_full_team(metadata)) {}

Status Admission::check_permission(const CommitRequest& request,
                                   const RequestSummary& summary) const {
  if (metadata_.get_teams().empty()) {
    return make_error(ErrorCode::unavailable, "the cluster has no storage team yet");
  }
  if (metadata_.is_salvage_pending(view_.state.history)) {
    return make_error(ErrorCode::unavailable, "the salvage after a forced recovery is running");
  }
  if (!request.read_ranges.empty() && request.read_version < metadata_.get_salvage_version()) {
    return make_error(ErrorCode::transaction_too_old,
                      "read_version {} precedes the salvage at version {}", request.read_version,
                      metadata_.get_salvage_version());
  }
  if (request.tenant_map_read_version.has_value() &&
      metadata_.get_tenant_map_history().may_have_changed_after(request.tenant_map_read_names,
                                                                *request.tenant_map_read_version)) {
    return make_error(ErrorCode::not_committed, "the tenant map has changed after read version {}",
                      *request.tenant_map_read_version);
  }
  const TenantInfo* tenant = metadata_.find_tenant(request.tenant);
  if (tenant == nullptr) {
    return make_error(ErrorCode::tenant_not_found, "no tenant has id {:x}", request.tenant);
  }
  CIRRUS_RETURN_IF_ERROR(check_restore_writes(*tenant, summary));
  if (tenant->is_locked) {
    CIRRUS_PROBE("a commit meets a locked tenant");
    return make_error(ErrorCode::tenant_locked, "tenant \"{}\" is being deleted",
                      escape_bytes(tenant->name));
  }
  if (tenant->is_read_only()) {
    return make_error(ErrorCode::tenant_read_only,
                      "tenant \"{}\" is locked; `cirruskv tenant unlock` permits commits again",
                      escape_bytes(tenant->name));
  }
  if (!request.expiry_spans.empty() && tenant->expiry == ExpiryState::unused) {
    return make_resend_error("the tenant's expiry is not enabled yet");
  }
  CIRRUS_RETURN_IF_ERROR(check_suspension(request));
  if (summary.can_grow) {
    CIRRUS_RETURN_IF_ERROR(check_storage_quota(*tenant, summary));
    CIRRUS_RETURN_IF_ERROR(check_growth(request, summary, *tenant));
  }
  return check_log_space(request.mutations.get_byte_size());
}

bool Admission::needs_sweep_conflicts(const CommitRequest& request,
                                      const RequestSummary& summary) const {
  if (request.do_mutations_conflict || summary.are_all_writes_listed || !summary.can_grow)
    return false;
  const TenantInfo* tenant = metadata_.find_tenant(request.tenant);
  return tenant != nullptr && tenant->expiry != ExpiryState::unused;
}

Status Admission::admit_transaction(const CommitRequest& request, const RequestSummary& summary) {
  CIRRUS_RETURN_IF_ERROR(check_permission(request, summary));
  if (!summary.has_sweep_conflicts && needs_sweep_conflicts(request, summary)) {
    return make_resend_error("the tenant's expiry was enabled while the commit was batched");
  }
  const size_t previous_logged_bytes = logged_bytes_;
  const size_t header_bytes =
      summary.has_value_headers ? request.mutations.size() * kDeadlineHeaderBytes : 0;
  logged_bytes_ += header_bytes;
  const FeedGrowth feed_growth =
      measure_feed_growth(find_feeds(metadata_, request.tenant), request.mutations);
  if (summary.range_clear_count > 0 || feed_growth.row_count > 0) {
    CIRRUS_RETURN_IF_ERROR(reserve_logged_bytes(request, feed_growth));
  }
  const size_t byte_count = std::max(request.mutations.get_byte_size() + header_bytes,
                                     logged_bytes_ - previous_logged_bytes);
  CIRRUS_RETURN_IF_ERROR(check_log_space(byte_count));
  admitted_bytes_ += byte_count;
  if (summary.can_grow && grant_.is_growth_paused) {
    budgets_.paused_logs.charge_commit(grant_, request.tenant, byte_count);
  }
  return {};
}

void Admission::record_commit(const CommitRequest& request, const RequestSummary& summary) {
  const TenantInfo* tenant =
      summary.growth.has_value() ? metadata_.find_tenant(request.tenant) : nullptr;
  if (tenant != nullptr && tenant->is_over_storage_quota) {
    budgets_.quotas.record_commit(*tenant, *summary.growth, grant_.version);
  } else if (summary.can_grow) {
    budgets_.quotas.reset_tenant(request.tenant);
  }
  if (const TeamId team = find_full_team_of_move(request.tenant, summary); team != kNoTeam) {
    CIRRUS_PROBE("a commit moves rows on a full team");
    budgets_.moved_rows.charge_write(
        {team, request.tenant, grant_.version, request.mutations.get_byte_size()});
  }
}

Status Admission::check_log_space(size_t byte_count) const {
  // A trimmed log with a whole ballast takes this much even on a disk without a free byte.
  constexpr size_t kSmallCommitBytes = 500'000;
  if (!max_commit_bytes_ || admitted_bytes_ + byte_count <= *max_commit_bytes_) return {};
  CIRRUS_PROBE("a commit exceeds the space of a log");
  const bool is_permanent = view_.is_log_space_low &&
                            byte_count > std::max<uint64_t>(*max_commit_bytes_, kSmallCommitBytes);
  return make_error(is_permanent ? ErrorCode::disk_full : ErrorCode::server_overloaded,
                    "a log's disk is almost full and takes {} bytes in a batch, but the "
                    "transaction has {}; clear ranges, use smaller transactions or add a machine",
                    *max_commit_bytes_, byte_count);
}

// A record must fit one frame, even if each mutation goes to both teams of a moving shard.
Status Admission::reserve_logged_bytes(const CommitRequest& request,
                                       const FeedGrowth& feed_growth) {
  constexpr size_t kMaxLoggedBytes = 4 * kMaxTransactionBytes;
  const size_t feed_bytes = feed_growth.byte_count;
  if (feed_growth.row_count > 0 &&
      request.mutations.size() + feed_growth.row_count > kMaxMutationCount) {
    return make_error(ErrorCode::transaction_too_large,
                      "the transaction has {} mutations, and adds {} changes to feeds; the limit "
                      "is {} together",
                      request.mutations.size(), feed_growth.row_count, kMaxMutationCount);
  }
  // The queue ends a batch long before this, unless it has measured the work with older metadata.
  if (logged_bytes_ > kMaxTransactionBytes) {
    return make_error(ErrorCode::server_overloaded,
                      "range clears and feeds have filled the batch with {} bytes", logged_bytes_);
  }
  const size_t max_bytes = logged_bytes_ + kMaxLoggedBytes;
  logged_bytes_ += feed_bytes;
  const auto count_bytes = [&](const Shard&, const MutationView& mutation) {
    logged_bytes_ += mutation.key.size() + mutation.value.size();
    return logged_bytes_ <= max_bytes;
  };
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type == MutationType::clear_range) {
      split_clear(metadata_.get_shards(), request.tenant, mutation, count_bytes);
    } else {
      count_bytes({}, mutation);
    }
    if (logged_bytes_ <= max_bytes) continue;
    return make_error(ErrorCode::transaction_too_large,
                      "the transaction's {} mutations take over {} bytes, with each range clear "
                      "repeated for each of its shards and {} bytes for change feeds; split the "
                      "transaction or its ranges",
                      request.mutations.size(), kMaxLoggedBytes, feed_bytes);
  }
  return {};
}

Status Admission::check_suspension(const CommitRequest& request) const {
  const TeamSuspension* suspension = view_.state.find_team_suspension();
  if (suspension == nullptr) return {};
  std::optional<TeamId> suspended_team;
  const auto check_owner = [&](const Shard& shard, const MutationView& /*mutation*/) {
    if (suspension->includes_team(shard.owner)) suspended_team = shard.owner;
    return !suspended_team.has_value();
  };
  const RangeMap<Shard>& shards = metadata_.get_shards();
  for (const MutationView& mutation : request.mutations) {
    if (mutation.type == MutationType::clear_range) {
      split_clear(shards, request.tenant, mutation, check_owner);
    } else {
      check_owner(shards.find(make_absolute_key(request.tenant, mutation.key)).value, mutation);
    }
    if (!suspended_team.has_value()) continue;
    CIRRUS_PROBE("a commit meets a suspended team");
    return make_error(ErrorCode::unavailable,
                      "storage team {} takes no commits until one of its members follows the logs",
                      *suspended_team);
  }
  return {};
}

Status Admission::check_storage_quota(const TenantInfo& tenant,
                                      const RequestSummary& summary) const {
  if (!tenant.is_over_storage_quota) return {};
  if (!summary.growth.has_value()) {
    return make_resend_error("the tenant exceeded its storage quota while the commit was queued");
  }
  const CheckedGrowth& growth = *summary.growth;
  if (budgets_.quotas.can_admit_rows(tenant, growth)) {
    if (budgets_.quotas.can_admit_changes(tenant, growth, grant_.version)) return {};
    if (growth.removes_stored_row) {
      return make_error(ErrorCode::server_overloaded,
                        "tenant \"{}\" exceeds its storage quota, and its feeds await a trim",
                        escape_bytes(tenant.name));
    }
  }
  return make_error(ErrorCode::storage_quota_exceeded,
                    "tenant \"{}\" exceeds its quota of {} bytes, and the transaction adds up to "
                    "{} bytes; clear data or raise the quota",
                    escape_bytes(tenant.name), tenant.quota.storage_bytes,
                    growth.max_bytes + growth.feed_bytes);
}

Status Admission::check_growth(const CommitRequest& request, const RequestSummary& summary,
                               const TenantInfo& tenant) const {
  if (view_.is_log_space_low) {
    return make_error(ErrorCode::disk_full, "a log's disk is almost full; add a machine");
  }
  if (has_full_team_) CIRRUS_RETURN_IF_ERROR(check_teams(request, summary, tenant));
  if (!grant_.is_growth_paused) return {};
  if (budgets_.paused_logs.can_admit(grant_, tenant.id, request.mutations.get_byte_size()))
    return {};
  CIRRUS_PROBE("growth waits for the trimming of a log");
  return make_error(ErrorCode::server_overloaded,
                    "a log's disk is short of space until storage has persisted recent writes");
}

TeamId Admission::find_full_team_of_move(TenantId tenant, const RequestSummary& summary) const {
  const bool is_move = summary.can_grow && summary.growth.has_value() && summary.growth->is_move();
  return is_move && refuses_growth(metadata_, summary.growth->sole_team, tenant)
             ? summary.growth->sole_team
             : kNoTeam;
}

Status Admission::check_teams(const CommitRequest& request, const RequestSummary& summary,
                              const TenantInfo& tenant) const {
  const TeamId move_team = find_full_team_of_move(tenant.id, summary);
  if (move_team != kNoTeam && !budgets_.moved_rows.can_admit({move_team, tenant.id, grant_.version,
                                                              request.mutations.get_byte_size()})) {
    return make_error(ErrorCode::server_overloaded,
                      "storage team {} is almost full, and takes moved rows only slowly",
                      move_team);
  }
  for (const MutationView& mutation : request.mutations) {
    if (!can_grow(mutation.type)) continue;
    // A shard may have moved since the measurement.
    if (move_team != kNoTeam &&
        metadata_.get_shards().find(make_absolute_key(tenant.id, mutation.key)).value.owner ==
            move_team)
      continue;
    CIRRUS_RETURN_IF_ERROR(check_team(tenant, mutation.key));
  }
  // The FeedWriter bounds the changes of clears and moves.
  if (summary.growth.has_value() && summary.growth->is_move()) return {};
  for (const FeedInfo& feed : tenant.feeds) {
    if (measure_feed_growth({&feed, 1}, request.mutations).written_byte_count == 0) continue;
    CIRRUS_RETURN_IF_ERROR(check_team(tenant, FeedKeys(feed.name).make_change_key(kPositionEnd)));
  }
  return {};
}

Status Admission::check_team(const TenantInfo& tenant, BytesView key) const {
  const Team* team = metadata_.find_team(
      metadata_.get_shards().find(make_absolute_key(tenant.id, key)).value.owner);
  if (team != nullptr && team->is_full) {
    return make_error(ErrorCode::disk_full,
                      "storage team {}, which holds key {}, is almost full; clear data or add a "
                      "machine",
                      team->id, escape_bytes(key));
  }
  if (team != nullptr && team->is_blocking_trim) {
    return make_error(ErrorCode::disk_full,
                      "a log's disk is almost full, and storage team {}, which holds key {}, has "
                      "too few copies for a trim; start its members or add a machine",
                      team->id, escape_bytes(key));
  }
  if (team != nullptr && team->is_restricted(tenant.id)) {
    return make_error(ErrorCode::disk_full,
                      "storage team {}, which holds key {}, is almost full, and tenant \"{}\" has "
                      "used its part of the remaining space; clear data or add a machine",
                      team->id, escape_bytes(key), escape_bytes(tenant.name));
  }
  return {};
}

}  // namespace cirrus::commit_proxy
