#include "roles/backup/backup.h"

#include "roles/backup/manager.h"
#include "roles/backup/worker.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace backup {
namespace {

class Host final : public BackupHost {
 public:
  Host(RoleContext context, const BackupOptions& options)
      : context_(context),
        options_(options),
        worker_(context, options),
        service_(context.transport, kBackupService),
        tasks_(context.runtime.get_scheduler()) {
    worker_.add_handlers(service_);
    service_.add_handler(this, &Host::handle_get_progress);
    tasks_.spawn(follow_changes(context.views));
    tasks_.spawn(follow_changes(context.metadata));
  }

  const Role* find_manager() const override { return manager_.get(); }

 private:
  template <typename Source>
  Task<> follow_changes(Source& source) {
    for (;; co_await source.wait_for_change()) update_manager();
  }

  void update_manager() {
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    const std::optional<BackupConfiguration>& configuration =
        context_.metadata.get_metadata().get_backup();
    if (!configuration.has_value() || view == nullptr || !view->distributor.has_value() ||
        view->distributor->node.id != context_.node.id) {
      manager_.reset();
    } else if (manager_ == nullptr || manager_->get_configuration() != *configuration) {
      context_.runtime.log(Severity::info, "backup_manager_started", "{}",
                           configuration->destination.url);
      manager_ = std::make_unique<Manager>(context_, options_, *configuration);
    }
  }

  Result<BackupProgress> handle_get_progress(const BackupProgressRequest& /*request*/) {
    update_manager();
    if (manager_ == nullptr) return make_error(ErrorCode::unavailable, "the manager has moved");
    return manager_->get_progress();
  }

  RoleContext context_;
  const BackupOptions& options_;
  Worker worker_;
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
