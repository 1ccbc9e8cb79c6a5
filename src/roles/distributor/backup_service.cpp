#include "roles/distributor/backup_service.h"

#include "cluster/clock_measurement.h"
#include "protocol/backup_protection.h"
#include "roles/distributor/change_describer.h"
#include "roles/distributor/id_allocation.h"
#include "roles/distributor/tenant_changes.h"
#include "runtime/ticks.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kMaintenanceInterval = 2s;
constexpr Duration kRelayTimeout = 10s;
constexpr size_t kMaxEnabledTenantCount = 1000;

}  // namespace

BackupService::BackupService(RoleContext context, MetadataEditor& editor,
                             TenantManager& tenant_manager)
    : context_(context),
      editor_(editor),
      tenant_manager_(tenant_manager),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(maintain_periodically());
}

void BackupService::add_handlers(rpc::Service& service) {
  const ChangeDescriber describer(context_.metadata.get_metadata());
  service.add_handler(this, &BackupService::handle_get_status);
  service.add_handler(this, &BackupService::handle_sample_tenant);
  audited_handlers_.add_handler(service, this, &BackupService::handle_relay_configuration,
                                describer);
  audited_handlers_.add_handler(service, this, &BackupService::handle_copy_tenant, describer);
  audited_handlers_.add_handler(service, this, &BackupService::handle_change_lock, describer);
  audited_handlers_.add_handler(service, this, &BackupService::handle_purge_tenants, describer);
  audited_handlers_.add_handler(service, this, &BackupService::handle_begin_restore, describer);
  service.add_handler(this, &BackupService::handle_enable_expiry);
  audited_handlers_.add_handler(service, this, &BackupService::handle_resume_expiry, describer);
  service.add_handler(this, &BackupService::handle_renew_restore);
  audited_handlers_.add_handler(service, this, &BackupService::handle_publish_restore, describer);
  audited_handlers_.add_handler(service, this, &BackupService::handle_abort_restore, describer);
}

Task<Status> BackupService::synchronize_metadata() {
  const Version read_version = co_await editor_.synchronize();
  read_version_ = std::max(read_version_, read_version);
  const Metadata& metadata = context_.metadata.get_metadata();
  if (metadata.get_teams().empty() ||
      metadata.is_salvage_pending(context_.views.get()->state.history)) {
    co_return make_error(ErrorCode::unavailable, "the storage teams are not ready");
  }
  co_return Status();
}

LeaseContext BackupService::make_lease_context() const {
  return {get_state().history.lineage.get_id(), get_state().get_service_seconds(read_version_),
          choose_next_tenant_number(context_.metadata.get_metadata(), get_state())};
}

Task<Result<rpc::Empty>> BackupService::commit_edit(Edit edit) {
  Status status = co_await synchronize_metadata();
  if (status.is_ok()) status = co_await editor_.commit(std::move(edit));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return rpc::Empty{};
}

Task<Result<BackupStatus>> BackupService::handle_get_status(BackupStatusRequest request) {
  std::optional<ClockMeasurement> clocks;
  if (request.should_measure_clocks)
    clocks = co_await measure_clocks(context_.transport, context_.views.get());
  const Version read_version = co_await editor_.synchronize();
  const ClusterState& state = context_.views.get()->state;
  BackupStatus status{.configuration = state.configuration.backup,
                      .committed_version = read_version,
                      .instance_id = state.instance_id,
                      .configuration_version = state.configuration.version,
                      .restores = list_restores(context_.metadata.get_metadata()),
                      .wall_offset = state.clock.wall_offset};
  if (clocks.has_value()) {
    status.wall_offset = clocks->wall_offset;
    status.clock_disagreement = clocks->find_disagreement().value_or(0s);
  }
  std::erase_if(status.restores, [&](RestoreId restore) {
    const IncarnationId incarnation = state.history.lineage.get_id();
    return !check_restore_continues(context_.metadata.get_metadata(), restore, incarnation).is_ok();
  });
  redact_secrets(status.configuration);
  status.lineage = state.history.lineage;
  status.stopped_backups = state.configuration.stopped_backups;
  if (!status.configuration.has_value()) co_return status;
  Result<BackupProgress> progress = co_await context_.transport.call(
      {context_.node.address, kBackupService}, BackupProgressRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(progress);
  status.progress = *std::move(progress);
  co_return status;
}

// A client does not know the rate limiter.
Task<Result<TenantSample>> BackupService::handle_sample_tenant(SampleTenantRequest request) {
  const std::optional<RoleInstance> rate_limiter = context_.views.get()->rate_limiter;
  if (!rate_limiter.has_value())
    co_return make_error(ErrorCode::unavailable, "no rate limiter runs");
  co_return co_await context_.transport.call(rate_limiter->get_endpoint(), request);
}

Task<Result<rpc::Empty>> BackupService::handle_relay_configuration(
    RelayConfigurationRequest relay) {
  // A destination that only the command's machine can use must not replace a working one.
  if (const auto backup = relay.request.backup_change.value_or(BackupChange()).configuration) {
    const Result<rpc::Empty> probe = co_await context_.transport.call(
        {context_.node.address, kBackupService}, ProbeBackupStoreRequest{backup->destination});
    CIRRUS_CO_RETURN_IF_ERROR(probe);
  }
  auto call = context_.transport.call({context_.views.get()->controller, kControllerService},
                                      relay.request);
  const Result<ClusterConfiguration> configuration = co_await call.get_result(kRelayTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  co_return rpc::Empty{};
}

Task<Result<backup::TenantCopyStep>> BackupService::handle_copy_tenant(
    backup::CopyTenantRequest request) {
  const Status status = co_await synchronize_metadata();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await context_.transport.call({context_.node.address, kBackupService}, request);
}

Task<Result<rpc::Empty>> BackupService::handle_change_lock(ChangeTenantLockRequest request) {
  co_return co_await commit_edit(
      [&](const Metadata& metadata) { return plan_lock_change(metadata, request); });
}

// One delta serves all waiting tenants. If it fails, their proxies repeat the requests.
Task<Result<rpc::Empty>> BackupService::handle_enable_expiry(EnableExpiryRequest request) {
  if (!enabling_tenants_.insert(request.tenant).second) co_return rpc::Empty{};
  const Mutex::Guard guard = co_await enabling_mutex_.lock();
  while (enabling_tenants_.contains(request.tenant)) {
    std::vector<TenantId> tenants;
    while (!enabling_tenants_.empty() && tenants.size() < kMaxEnabledTenantCount) {
      tenants.push_back(enabling_tenants_.extract(enabling_tenants_.begin()).value());
    }
    static_cast<void>(co_await commit_edit(
        [&](const Metadata& metadata) { return plan_expiry_activations(metadata, tenants); }));
  }
  co_return rpc::Empty{};
}

Changes BackupService::plan_expiry_activations(const Metadata& metadata,
                                               const std::vector<TenantId>& tenants) const {
  Changes changes;
  for (const TenantId tenant : tenants) {
    const Result<Changes> change =
        plan_expiry_change(metadata, tenant, ExpiryState::unused, get_state().expiry_suspension_id);
    if (change.is_ok()) changes.insert(changes.end(), change->begin(), change->end());
  }
  return changes;
}

Task<Result<rpc::Empty>> BackupService::handle_resume_expiry(ResumeExpiryRequest request) {
  co_return co_await commit_edit([&](const Metadata& metadata) {
    return plan_expiry_change(metadata, request.tenant, ExpiryState::suspended,
                              get_state().expiry_suspension_id);
  });
}

Task<Result<rpc::Empty>> BackupService::handle_purge_tenants(PurgeTenantsRequest request) {
  co_return co_await commit_edit(
      [&](const Metadata& metadata) { return plan_tenant_purge(metadata, request); });
}

Task<Result<BeginRestoreReply>> BackupService::handle_begin_restore(BeginRestoreRequest request) {
  const Result<rpc::Empty> result = co_await commit_edit([&](const Metadata& metadata) {
    return request.split.has_value() ? plan_staging_split(metadata, request.restore, *request.split)
                                     : plan_restore_begin(metadata, request, make_lease_context());
  });
  if (request.split.has_value() && result.has_error(ErrorCode::unavailable))
    co_return BeginRestoreReply{.is_split_pending = true};
  CIRRUS_CO_RETURN_IF_ERROR(result);
  BeginRestoreReply reply;
  for (const Bytes& name : request.names) {
    const TenantInfo* tenant = context_.metadata.get_metadata().find_tenant_by_name(
        make_staging_name(request.restore, name));
    if (tenant == nullptr) co_return make_expired_lease_error();
    reply.tenants.push_back(tenant->id);
  }
  co_return reply;
}

Task<Result<rpc::Empty>> BackupService::handle_renew_restore(RenewRestoreRequest request) {
  co_return co_await commit_edit([&](const Metadata& metadata) {
    return plan_restore_renewal(metadata, request.restore, make_lease_context());
  });
}

Task<Result<rpc::Empty>> BackupService::handle_publish_restore(PublishRestoreRequest request) {
  const Edit publish_tenants = [&](const Metadata& metadata) {
    return plan_restore_publication(metadata, request, get_state().history.lineage.get_id());
  };
  if (!request.replacement.has_value()) co_return co_await commit_edit(publish_tenants);
  Status status = co_await synchronize_metadata();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  status = co_await tenant_manager_.replace_empty_tenant(request.replacement->default_tenant,
                                                         publish_tenants);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return rpc::Empty{};
}

Task<Result<rpc::Empty>> BackupService::handle_abort_restore(AbortRestoreRequest request) {
  const auto remove_tenants = [&](const Metadata& metadata) {
    return plan_restore_abort(metadata, request.restore);
  };
  do {
    const Result<rpc::Empty> result = co_await commit_edit(remove_tenants);
    CIRRUS_CO_RETURN_IF_ERROR(result);
  } while (!remove_tenants(context_.metadata.get_metadata()).empty());
  co_return rpc::Empty{};
}

Task<> BackupService::maintain_periodically() {
  while (true) {
    co_await sleep_until_tick(context_.runtime, kMaintenanceInterval);
    co_await expire_leases();
    co_await record_expiry_suspensions();
  }
}

Task<> BackupService::expire_leases() {
  const Metadata& metadata = context_.metadata.get_metadata();
  if (list_restores(metadata).empty()) co_return;
  const Status status = co_await synchronize_metadata();
  if (!status.is_ok()) co_return;
  for (const RestoreId restore : list_restores(metadata)) {
    static_cast<void>(co_await editor_.commit([&](const Metadata& current) {
      Changes changes = plan_lease_expiry(current, restore, make_lease_context());
      if (!changes.empty() && find_restore_lease(current, restore) != nullptr) {
        context_.runtime.log(Severity::warning, "restore_expired",
                             "deleting the staging tenants of restore {:016x}", restore);
      }
      return changes;
    }));
    if (find_restore_lease(metadata, restore) == nullptr) {
      static_cast<void>(co_await handle_abort_restore({restore}));
    }
  }
}

// Only a salvage can add tenants from before the restore.
Task<> BackupService::record_expiry_suspensions() {
  const Metadata& metadata = context_.metadata.get_metadata();
  const auto suspend_tenants = [this](const Metadata& current) {
    return plan_expiry_suspensions(current, get_state().expiry_suspension_id);
  };
  while (get_state().expiry_suspension_id != 0 &&
         suspended_salvage_version_ != metadata.get_salvage_version()) {
    const Result<rpc::Empty> result = co_await commit_edit(suspend_tenants);
    if (!result.is_ok()) co_return;
    if (suspend_tenants(metadata).empty()) {
      suspended_salvage_version_ = metadata.get_salvage_version();
    }
  }
}

}  // namespace cirrus::distributor
