#include "roles/backup/backup.h"

#include "roles/backup/manager.h"
#include "roles/backup/tenant_copier.h"
#include "roles/backup/worker.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace backup {
namespace {

constexpr Duration kProbeTimeout = 25s;
constexpr Duration kProgressPollInterval = 10ms;

Task<Status> probe_store(Runtime& runtime, BackupDestination destination) {
  const Result<Repository> repository =
      co_await Repository::open_destination(runtime, std::move(destination));
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  co_return co_await repository->check_conditional_writes();
}

class Host final : public BackupHost {
 public:
  Host(RoleContext context, const BackupOptions& options)
      : context_(context),
        options_(options),
        worker_(context, options),
        copier_(context, options),
        service_(context.transport, kBackupService),
        tasks_(context.runtime.get_scheduler()) {
    worker_.add_handlers(service_);
    service_.add_handler(this, &Host::handle_get_progress);
    service_.add_handler(this, &Host::handle_probe_store);
    service_.add_handler(&copier_, &TenantCopier::handle_copy_tenant);
    tasks_.spawn(follow_views());
  }

  std::vector<const Role*> get_roles() const override {
    std::vector<const Role*> roles;
    if (manager_ != nullptr) roles.push_back(manager_.get());
    if (copier_.find_retained_version().has_value()) roles.push_back(&copier_);
    return roles;
  }

 private:
  Task<> follow_views() {
    for (;; co_await context_.views.wait_for_change()) update_manager();
  }

  void update_manager() {
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    if (view == nullptr || !view->state.configuration.backup.has_value() ||
        !view->distributor.has_value() || view->distributor->node.id != context_.node.id) {
      return manager_.reset();
    }
    const BackupConfiguration& configuration = *view->state.configuration.backup;
    if (manager_ != nullptr && manager_->get_configuration() == configuration) return;
    context_.runtime.log(Severity::info, "backup_manager_started", "{}", configuration.get_url());
    manager_ = std::make_unique<Manager>(context_, options_, configuration);
  }

  // A reply has either the windows, or an error that says why they are unknown.
  Task<Result<BackupProgress>> handle_get_progress(BackupProgressRequest /*request*/) {
    for (;; co_await sleep_for(kProgressPollInterval)) {
      update_manager();
      if (manager_ == nullptr) {
        co_return make_error(ErrorCode::unavailable, "the manager has moved");
      }
      BackupProgress progress = manager_->get_progress();
      if (manager_->has_read_store() || progress.error.has_value()) co_return progress;
    }
  }

  Task<Result<rpc::Empty>> handle_probe_store(ProbeBackupStoreRequest request) {
    const std::optional<Status> status = co_await run_with_timeout(
        probe_store(context_.runtime, request.destination), kProbeTimeout);
    if (status.has_value() && status->is_ok()) co_return rpc::Empty{};
    const Error error =
        status.has_value()
            ? status->get_error()
            : make_error(ErrorCode::io_error, "no answer within {} s", to_seconds(kProbeTimeout));
    // A client would repeat a request that fails with a retryable error without end.
    co_return make_error(
        error.get_class() == ErrorClass::permanent ? error.code : ErrorCode::io_error,
        "node {} cannot use {}, so nothing has changed: {}", context_.node.address.to_string(),
        request.destination.location.url, error.message);
  }

  RoleContext context_;
  const BackupOptions& options_;
  Worker worker_;
  TenantCopier copier_;
  std::unique_ptr<Manager> manager_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace backup

std::unique_ptr<BackupHost> start_backup_host(RoleContext context, const BackupOptions& options) {
  return std::make_unique<backup::Host>(context, options);
}

}  // namespace cirrus
