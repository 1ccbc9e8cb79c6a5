#include "roles/distributor/tenant_manager.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"
#include "roles/distributor/change_describer.h"
#include "roles/distributor/feed_changes.h"
#include "roles/distributor/id_allocation.h"
#include "roles/distributor/storage_queries.h"
#include "roles/distributor/tenant_changes.h"
#include "runtime/combinators.h"

namespace cirrus::distributor {
namespace {

constexpr size_t kMaxPendingChanges = 1000;
constexpr int kMaxEmptinessCheckAttempts = 5;
constexpr Duration kEmptinessCheckRetryDelay = 100ms;
constexpr Duration kResendTimeout = 2s;

}  // namespace

TenantManager::TenantManager(RoleContext context, MetadataEditor& editor,
                             Duration maintenance_interval)
    : context_(context), editor_(editor), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(remove_stale_locks(maintenance_interval));
}

void TenantManager::add_handlers(rpc::Service& service) {
  const ChangeDescriber describer(context_.metadata.get_metadata());
  service.add_handler(this, &TenantManager::handle_list);
  audited_handlers_.add_handler(service, this, &TenantManager::handle_change, describer);
  audited_handlers_.add_handler(service, this, &TenantManager::handle_set_quota, describer);
  audited_handlers_.add_handler(service, this, &TenantManager::handle_change_feed, describer);
  service.add_handler(this, &TenantManager::handle_cancel);
}

// Also waits for the first teams, because the default tenant is created with them, and for a
// salvage, which may change the tenants and their rows.
Task<Version> TenantManager::synchronize() {
  const Metadata& metadata = context_.metadata.get_metadata();
  while (metadata.get_teams().empty() ||
         metadata.is_salvage_pending(context_.views.get()->state.history)) {
    co_await context_.metadata.wait_for_change();
  }
  co_return co_await editor_.synchronize();
}

Task<Result<ListTenantsReply>> TenantManager::handle_list(ListTenantsRequest request) {
  const Version version = co_await synchronize();
  if (request.read_version > version) {
    co_return make_error(ErrorCode::future_version,
                         "read_version {} is above the committed version {}", request.read_version,
                         version);
  }
  Result<ListTenantsReply> reply = list_tenants(context_.metadata.get_metadata(), request);
  if (reply.is_ok()) reply->committed_version = version;
  co_return reply;
}

template <typename Request>
std::optional<Status> TenantManager::find_recorded_status(const Request& request) const {
  const RequestOutcomes& outcomes = context_.metadata.get_metadata().get_request_outcomes();
  const RequestOutcome* outcome = outcomes.find_outcome(request.request_id);
  if (outcome != nullptr && outcome->is_applied) return Status();
  const bool may_be_forgotten =
      request.expiry_version != 0 && request.metadata_version < outcomes.begin_version;
  if (outcome == nullptr && !may_be_forgotten) return std::nullopt;
  return Status(make_error(ErrorCode::commit_expired, "request {:016x} is cancelled or too old",
                           request.request_id));
}

Result<TenantChangeReply> TenantManager::make_reply(uint64_t request_id,
                                                    const Status& status) const {
  CIRRUS_RETURN_IF_ERROR(status);
  const RequestOutcomes& outcomes = context_.metadata.get_metadata().get_request_outcomes();
  const RequestOutcome* outcome = outcomes.find_outcome(request_id);
  return TenantChangeReply{outcome == nullptr ? 0 : outcome->commit_version};
}

template <typename Request>
Task<Status> TenantManager::commit_once(const Request& request, Edit edit,
                                        std::optional<KeyReads> key_reads, bool is_applied) {
  ProposeDeltaRequest proposal{{}, request.expiry_version, std::move(key_reads)};
  if (request.request_id != 0) proposal.delta.request_outcome = {request.request_id, is_applied};
  std::optional<Status> recorded_status;
  const auto edit_once = [&](const Metadata& metadata) -> Result<Changes> {
    recorded_status = find_recorded_status(request);
    if (recorded_status.has_value()) return Error{ErrorCode::operation_cancelled, {}};
    return edit(metadata);
  };
  const Status status = co_await editor_.commit_client_edit(edit_once, std::move(proposal));
  co_return recorded_status.value_or(status);
}

// The delta also makes stale any proposal of the change that is still on its way to the sequencer.
Task<Result<RequestOutcome>> TenantManager::handle_cancel(CancelTenantChangeRequest request) {
  if (request.request_id == 0) co_return make_error(ErrorCode::invalid_argument, "request_id is 0");
  co_await synchronize();
  RequestOutcome outcome{request.request_id, false};
  const auto cancel_change = [&](const Metadata& metadata) -> Result<Changes> {
    const RequestOutcomes& outcomes = metadata.get_request_outcomes();
    if (const RequestOutcome* recorded = outcomes.find_outcome(request.request_id)) {
      outcome = *recorded;
      return Error{ErrorCode::operation_cancelled, {}};
    }
    if (request.metadata_version >= outcomes.begin_version) return Changes{};
    return make_error(ErrorCode::commit_unknown_result_fatal,
                      "the outcomes between metadata versions {} and {} are no longer recorded",
                      request.metadata_version, outcomes.begin_version);
  };
  const ProposeDeltaRequest proposal{{.request_outcome = outcome}};
  const Status status = co_await editor_.commit_client_edit(cancel_change, proposal);
  if (!status.has_error(ErrorCode::operation_cancelled)) CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return outcome;
}

Task<Result<TenantChangeReply>> TenantManager::handle_change(ChangeTenantsRequest request) {
  CIRRUS_CO_RETURN_IF_ERROR(validate_tenant_changes(request));
  if (pending_change_count_ == kMaxPendingChanges) {
    co_return make_error(ErrorCode::server_overloaded, "{} tenant changes are pending",
                         pending_change_count_);
  }
  ++pending_change_count_;
  set_unlock_deadline(request.deleted_tenants, Instant::max());
  const absl::Cleanup finish_request = [this, &request] {
    --pending_change_count_;
    set_unlock_deadline(request.deleted_tenants, context_.runtime.get_time() + kResendTimeout);
  };
  co_await synchronize();

  DeletionGuard guard(deletions_);
  co_await guard.acquire_tenants(request.deleted_tenants);
  if (const std::optional<Status> recorded_status = find_recorded_status(request)) {
    co_return make_reply(request.request_id, *recorded_status);
  }
  const Edit edit = [&](const Metadata& metadata) { return plan_changes(metadata, request); };
  Status status = Error{ErrorCode::stale_metadata, {}};
  while (status.has_error(ErrorCode::stale_metadata))
    status = co_await apply_request(request, edit, guard);
  if (!status.has_error(ErrorCode::commit_expired)) {
    for (const TenantId id : request.deleted_tenants) empty_tenants_.erase(id);
  }
  if (!status.is_ok()) co_await unlock_tenants(request.deleted_tenants);
  co_return make_reply(request.request_id, status);
}

Task<Status> TenantManager::replace_empty_tenant(TenantId tenant, Edit edit) {
  const ChangeTenantsRequest request{.deleted_tenants = {tenant}};
  DeletionGuard guard(deletions_);
  co_await guard.acquire_tenants(request.deleted_tenants);
  const absl::Cleanup forget_check = [this, tenant] { empty_tenants_.erase(tenant); };
  Status status = Error{ErrorCode::stale_metadata, {}};
  while (status.has_error(ErrorCode::stale_metadata))
    status = co_await apply_request(request, edit, guard);
  empty_tenants_.erase(tenant);
  if (!status.is_ok()) co_await unlock_tenants(request.deleted_tenants);
  co_return status;
}

Task<Result<bool>> TenantManager::lock_tenants(const ChangeTenantsRequest& request,
                                               const Edit& edit, int64_t& foreign_delta_count) {
  const auto plan_locks = [&](const Metadata& metadata) -> Result<Changes> {
    CIRRUS_RETURN_IF_ERROR(edit(metadata));
    const int64_t count = editor_.get_foreign_delta_count();
    if (std::exchange(lock_foreign_delta_count_, count) != count) empty_tenants_.clear();
    foreign_delta_count = count;
    return plan_tenant_locks(metadata, request.deleted_tenants, true);
  };
  ProposeDeltaRequest proposal{.expiry_version = request.expiry_version,
                               .key_reads = request.key_reads};
  // A reservation of the reads must last until the request's final check of them.
  if (proposal.key_reads.has_value()) proposal.key_reads->conflict_count = 0;
  Status status = co_await editor_.commit(plan_locks, proposal);
  const bool are_reads_current = status.is_ok();
  if (status.has_error(ErrorCode::not_committed) && proposal.key_reads.has_value()) {
    proposal.key_reads.reset();
    status = co_await editor_.commit(plan_locks, proposal);
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return are_reads_current;
}

// Deltas bypass the resolvers, so a removal must follow a lock, and a check for emptiness at or
// after the lock's version.
Task<Status> TenantManager::apply_request(const ChangeTenantsRequest& request, const Edit& edit,
                                          DeletionGuard& guard) {
  int64_t foreign_delta_count = 0;
  const auto change_tenants = [&](const Metadata& metadata) -> Result<Changes> {
    if (!request.deleted_tenants.empty() &&
        foreign_delta_count != editor_.get_foreign_delta_count()) {
      CIRRUS_PROBE("another distributor may have unlocked a tenant during its deletion");
      return Error{ErrorCode::stale_metadata, {}};
    }
    return edit(metadata);
  };
  if (!request.deleted_tenants.empty()) {
    const Result<bool> were_reads_current =
        co_await lock_tenants(request, edit, foreign_delta_count);
    CIRRUS_CO_RETURN_IF_ERROR(were_reads_current);
    std::optional<Status> check_result;
    co_await race(
        store_result(check_tenants_are_empty(request.deleted_tenants, foreign_delta_count),
                     check_result),
        guard.release_permit_later());
    const Status& emptiness = *check_result;
    if (emptiness.has_error(ErrorCode::tenant_not_empty) && request.key_reads.has_value()) {
      // The refusal is serializable if the reads were current at any version since the lock. In a
      // long queue this second check always expires, so the refusal must not depend on it alone.
      const auto change_nothing = [](const Metadata&) -> Result<Changes> { return Changes{}; };
      const Status read_status =
          co_await commit_once(request, change_nothing, request.key_reads, /*is_applied=*/false);
      if (!*were_reads_current) CIRRUS_CO_RETURN_IF_ERROR(read_status);
    }
    CIRRUS_CO_RETURN_IF_ERROR(emptiness);
  }
  co_return co_await commit_once(request, change_tenants, request.key_reads);
}

Task<Status> TenantManager::check_tenants_are_empty(const std::vector<TenantId>& tenants,
                                                    int64_t foreign_delta_count) {
  Version version = co_await editor_.synchronize();
  int failure_count = 0;
  for (size_t index = 0; index < tenants.size();) {
    const TenantInfo* tenant = context_.metadata.get_metadata().find_tenant(tenants[index]);
    if (tenant == nullptr || empty_tenants_.contains(tenant->id)) {
      ++index;
      continue;
    }
    const Bytes name = tenant->name;
    const Result<bool> is_empty = co_await check_tenant_is_empty(context_, tenant->id, version);
    if (!is_empty.is_ok()) {
      if (++failure_count == kMaxEmptinessCheckAttempts) {
        const Error& error = is_empty.get_error();
        if (error.get_class() == ErrorClass::permanent) co_return error;
        co_return make_error(ErrorCode::unavailable, "cannot read tenant '{}': {}",
                             escape_bytes(name), error.to_string());
      }
      co_await sleep_for(kEmptinessCheckRetryDelay);
      version = co_await editor_.synchronize();
    } else if (*is_empty) {
      // Another deletion may have found the locks outdated meanwhile, and cleared the map.
      if (foreign_delta_count == lock_foreign_delta_count_) {
        empty_tenants_.emplace(tenants[index], Instant::max());
      }
      ++index;
      failure_count = 0;
    } else {
      co_return make_error(ErrorCode::tenant_not_empty,
                           "tenant '{}' still has keys; clear them before deleting it",
                           escape_bytes(name));
    }
  }
  co_return Status();
}

void TenantManager::set_unlock_deadline(const std::vector<TenantId>& tenants, Instant deadline) {
  for (const TenantId id : tenants) {
    const auto entry = empty_tenants_.find(id);
    if (entry != empty_tenants_.end()) entry->second = deadline;
  }
}

Task<> TenantManager::unlock_tenants(std::vector<TenantId> tenants) {
  std::erase_if(tenants, [this](TenantId id) {
    const auto entry = empty_tenants_.find(id);
    return entry != empty_tenants_.end() && context_.runtime.get_time() < entry->second;
  });
  if (tenants.empty()) co_return;
  for (const TenantId id : tenants) empty_tenants_.erase(id);
  static_cast<void>(co_await editor_.commit(
      [&](const Metadata& metadata) { return plan_tenant_locks(metadata, tenants, false); }));
}

Task<Result<TenantChangeReply>> TenantManager::handle_set_quota(SetTenantQuotaRequest request) {
  co_await synchronize();
  const Status status = co_await commit_once(
      request, [&](const Metadata& metadata) { return plan_quota_change(metadata, request); }, {});
  if (status.is_ok()) {
    context_.runtime.log(
        Severity::info, "tenant_quota_set", "{}",
        request.is_default ? "the default for new tenants" : escape_bytes(request.name));
  }
  co_return make_reply(request.request_id, status);
}

Result<Changes> TenantManager::plan_quota_change(const Metadata& metadata,
                                                 const SetTenantQuotaRequest& request) {
  const TenantInfo* tenant = metadata.find_tenant_by_name(request.name);
  if (tenant == nullptr && !request.is_default) {
    return make_error(ErrorCode::tenant_not_found, "tenant '{}' does not exist",
                      escape_bytes(request.name));
  }
  if (tenant != nullptr && request.tenant.value_or(tenant->id) != tenant->id) {
    return make_error(ErrorCode::not_committed, "tenant '{}' has been replaced",
                      escape_bytes(request.name));
  }
  // Any delta of another distributor may have changed a quota.
  const int64_t foreign_delta_count = editor_.get_foreign_delta_count();
  if (std::exchange(checked_foreign_delta_count_, foreign_delta_count) != foreign_delta_count) {
    last_quota_version_ = metadata.get_version();
  }
  if (request.metadata_version < std::min(last_quota_version_, metadata.get_version())) {
    return make_error(ErrorCode::not_committed,
                      "a quota may have changed since metadata_version {}",
                      request.metadata_version);
  }
  last_quota_version_ = metadata.get_version() + 1;
  if (request.is_default) return Changes{SetDefaultQuota{request.quota}};
  PutTenant change{*tenant};
  change.tenant.quota = request.quota;
  // If a larger quota is still too small, the tenant's next write causes a measurement.
  if (request.quota.storage_bytes == 0 ||
      request.quota.storage_bytes > tenant->quota.storage_bytes) {
    change.tenant.is_over_storage_quota = false;
  }
  return Changes{std::move(change)};
}

Task<Result<TenantChangeReply>> TenantManager::handle_change_feed(ChangeFeedRequest request) {
  co_await synchronize();
  const Status status = co_await commit_once(
      request, [&](const Metadata& metadata) { return plan_feed_change(metadata, request); }, {});
  co_return make_reply(request.request_id, status);
}

Task<> TenantManager::remove_stale_locks(Duration interval) {
  co_await synchronize();
  const Metadata& metadata = context_.metadata.get_metadata();
  for (MetadataVersion scanned_version = -1;; co_await sleep_for(interval)) {
    if (scanned_version == metadata.get_version()) continue;
    scanned_version = metadata.get_version();
    // The lock of a tenant without a running deletion is left over from an interrupted one.
    std::vector<TenantId> locked_tenants;
    for (const auto& [name, id] : metadata.get_restricted_tenants()) {
      if (!metadata.find_tenant(id)->is_locked) continue;
      scanned_version = -1;
      if (!deletions_.tenants.contains(id)) locked_tenants.push_back(id);
    }
    DeletionGuard guard(deletions_);
    co_await guard.acquire_tenants(locked_tenants);
    co_await unlock_tenants(std::move(locked_tenants));
  }
}

Result<Changes> TenantManager::plan_changes(const Metadata& metadata,
                                            const ChangeTenantsRequest& request) const {
  return plan_tenant_changes(metadata, request,
                             choose_next_tenant_number(metadata, context_.views.get()->state));
}

}  // namespace cirrus::distributor
