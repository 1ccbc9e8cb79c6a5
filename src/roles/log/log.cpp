#include "roles/log/log.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "cluster/disaster_recovery/retired_generations.h"
#include "roles/log/log_server.h"
#include "roles/log/retirement_check.h"
#include "roles/log/tail_copy.h"
#include "runtime/combinators.h"
#include "runtime/disk_space.h"

namespace cirrus {
namespace log_role {
namespace {

Status check_recruitment(const RecruitLogRequest& request) {
  const Generation& generation = request.generation;
  if (request.group_index >= generation.log_groups.size()) {
    return make_error(ErrorCode::invalid_argument, "group_index {} is not below group count {}",
                      request.group_index, generation.log_groups.size());
  }
  if (generation.begin_version > generation.recovery_version ||
      generation.recovery_version >= generation.start_version) {
    return make_error(ErrorCode::invalid_argument,
                      "begin_version {}, recovery_version {} and start_version {} are out of order",
                      generation.begin_version, generation.recovery_version,
                      generation.start_version);
  }
  if (request.tail_sources.empty() && generation.begin_version < generation.recovery_version) {
    return make_error(ErrorCode::invalid_argument, "versions ({}, {}] have no tail source",
                      generation.begin_version, generation.recovery_version);
  }
  return {};
}

bool is_listed(const ClusterView& view, const LogId& id) {
  for (const Generation& generation : view.state.generations) {
    if (generation.id != id.generation) continue;
    for (const LogGroup& group : generation.log_groups) {
      if (std::ranges::count(group.replicas, id.service, &RoleInstance::service) > 0) return true;
    }
  }
  return false;
}

bool is_retired(const ClusterView& view, const LogId& id) {
  return id.generation < view.get_generation().id && !is_listed(view, id);
}

class DiskLogHost final : public LogHost {
 public:
  DiskLogHost(RoleContext context, LogOptions options)
      : context_(context),
        runtime_(context.runtime),
        options_(options),
        tasks_(runtime_.get_scheduler()) {}

  Task<Status> open() {
    Disk& disk = runtime_.get_disk();
    const Result<std::vector<LogId>> ids = co_await run_when_space_permits(
        runtime_, DiskLane::log_background,
        [&file_system = disk.get_file_system()] { return LogDirectory::list_logs(file_system); });
    CIRRUS_CO_RETURN_IF_ERROR(ids);
    for (const LogId& id : *ids) {
      const Status status = co_await reopen_log(id);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    // The next recovery fences the newest log.
    for (auto entry = logs_.rbegin(); entry != logs_.rend(); ++entry)
      entry->second->start_verification(verification_schedule_);
    tasks_.spawn(follow_views());
    tasks_.spawn(confirm_retirements());
    co_return Status();
  }

  Task<Status> recruit_log(RecruitLogRequest request) override {
    CIRRUS_CO_RETURN_IF_ERROR(check_recruitment(request));
    const LogId id{request.generation.id, request.instance.service};
    const auto& view = context_.views.get();
    if (view != nullptr && view->get_generation().id > id.generation) {
      co_return make_error(ErrorCode::generation_ended, "generation {} precedes generation {}",
                           id.generation, view->get_generation().id);
    }
    if (request.recovery.has_value()) retirement_check_.controller = request.recovery->controller;
    remove_abandoned_logs(request.abandoned_generations);
    cancel_recruitments_before(id.generation);
    // A repeated request shares the outcome of the first.
    const auto [position, is_new] = recruitments_.try_emplace(id);
    const Future<Status> outcome = position->second;
    if (is_new) tasks_.spawn(run_recruitment(std::move(request), id, outcome));
    co_return co_await outcome;
  }

  std::vector<const Role*> get_roles() const override {
    std::vector<const Role*> roles;
    roles.reserve(logs_.size());
    for (const auto& [id, log] : logs_) roles.push_back(log.get());
    return roles;
  }

  std::vector<Generation> list_generations() const override {
    std::vector<Generation> generations;
    generations.reserve(generations_.size());
    for (const auto& [id, generation] : generations_) generations.push_back(generation);
    return generations;
  }

  bool poll_lost_commits() override {
    if (std::exchange(has_finished_quarantine_, false) || running_quarantine_count_ > 0)
      return true;
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    return view != nullptr && std::ranges::any_of(logs_, [&](const auto& entry) {
             return entry.first.generation < view->get_generation().id &&
                    entry.second->may_have_lost_commits(view->state.history);
           });
  }

  Version get_committed_version(Version timeline) const override {
    Version version = 0;
    for (const auto& [id, log] : logs_) {
      version = std::max(version, log->get_committed_version(timeline));
    }
    return version;
  }

  bool is_recruitment_awaiting_space() const override {
    return std::ranges::any_of(pending_logs_, &PendingLog::is_awaiting_space);
  }

  TeamId get_unconfirmed_team() const override {
    return unconfirmed_logs_.empty() ? kNoTeam : retirement_check_.unconfirmed_team;
  }

 private:
  using LogMap = std::map<LogId, std::unique_ptr<LogServer>>;

  // The writes of one running recruitment.
  struct PendingLog {
    std::optional<SpaceWaiter> waiter;  // Set during a write that bypasses `store`.
    std::unique_ptr<LogStore> store;

    bool is_awaiting_space() const {
      return waiter.has_value() ? waiter->is_blocked()
                                : store != nullptr && store->is_awaiting_space();
    }
  };

  LogDirectory get_directory(const LogId& id) const {
    return {runtime_.get_disk().get_file_system(), id};
  }

  Task<Status> reopen_log(LogId id) {
    const LogDirectory directory = get_directory(id);
    Task<Result<ScannedLog>> scan = run_when_space_permits(
        runtime_, DiskLane::log_background, [directory, extent_bytes = options_.extent_bytes] {
          return scan_log_tail(directory, extent_bytes);
        });
    Result<ScannedLog> scanned = co_await std::move(scan);
    if (scanned.has_error(ErrorCode::file_not_found)) {
      CIRRUS_PROBE("restart finds an unfinished log recruitment");
      co_await remove_files(id);
      co_return Status();
    }
    CIRRUS_CO_RETURN_IF_ERROR(scanned);
    if (scanned->damage.has_value()) {
      runtime_.log(Severity::error, "log_damaged", "{}", scanned->damage->message);
    }
    if (scanned->generation.has_value()) generations_[id] = *scanned->generation;
    const Version start_version = scanned->start_version;
    auto store = std::make_unique<LogStore>(runtime_, options_, directory, *std::move(scanned));
    runtime_.log(Severity::info, "log_reopened", "generation {}, log {:x}, versions ({}, {}]",
                 id.generation, id.service, store->get_trimmed_version(),
                 store->get_last_version());
    logs_[id] = std::make_unique<LogServer>(context_, options_, id, start_version, std::move(store),
                                            std::nullopt);
    unconfirmed_logs_.insert(id);
    co_return Status();
  }

  Task<> run_recruitment(RecruitLogRequest request, LogId id, Future<Status> outcome) {
    std::optional<Status> status;
    co_await race(wait_for_notification(cancellations_[id]),
                  store_result(create_log(request, id), status));
    cancellations_.erase(id);
    if (!status.has_value()) {
      CIRRUS_PROBE("a later generation cancels a log recruitment");
      // The removal must follow the last write, which runs on another lane.
      co_await runtime_.get_disk().run(DiskLane::log_write, [] { return true; });
      co_await remove_files(id);
      status =
          make_error(ErrorCode::generation_ended, "generation {} has a successor", id.generation);
    }
    if (!status->is_ok()) recruitments_.erase(id);
    outcome.set_value(*status);
    apply_view();
  }

  // A generation is published only after all its logs have replied, so nobody needs these. On a
  // full disk they would compete with the new log for space.
  void cancel_recruitments_before(GenerationId generation) {
    for (auto& [id, cancellation] : cancellations_) {
      if (id.generation < generation) cancellation.notify_all();
    }
  }

  Task<Status> create_log(const RecruitLogRequest& request, LogId id) {
    if (logs_.contains(id)) {
      co_return make_error(ErrorCode::generation_ended, "log {:x} has restarted", id.service);
    }
    Result<std::vector<LogRecord>> records =
        co_await fetch_initial_records(context_.transport, options_, request);
    CIRRUS_CO_RETURN_IF_ERROR(records);

    PendingLog pending_log;
    pending_logs_.push_back(&pending_log);
    const absl::Cleanup remove_pending_log = [&] { std::erase(pending_logs_, &pending_log); };
    auto& [waiter, store] = pending_log;
    TaskGroup retirement_tasks(runtime_.get_scheduler());
    if (request.recovery.has_value() && !unconfirmed_logs_.empty()) {
      retirement_tasks.spawn(confirm_retirements_for_recruitment(request.recovery->state));
    }

    const LogDirectory directory = get_directory(id);
    const LogManifest manifest{.id = id,
                               .begin_version = request.generation.begin_version,
                               .start_version = request.generation.start_version,
                               .has_trim_marker = true,
                               .has_end_marker = true,
                               .generation = request.generation};
    const Result<std::shared_ptr<File>> first_segment = co_await run_when_space_permits(
        runtime_, DiskLane::log_write,
        [directory, manifest]() -> Result<std::shared_ptr<File>> {
          CIRRUS_RETURN_IF_ERROR(directory.create(manifest.begin_version));
          return directory.create_segment(0);
        },
        &waiter.emplace(runtime_));
    if (!first_segment.is_ok()) co_await runtime_.terminate_process(first_segment.get_error());
    waiter.reset();

    store = std::make_unique<LogStore>(runtime_, options_, directory, manifest.begin_version,
                                       *first_segment);
    for (LogRecord& record : *records) store->append(std::move(record));
    co_await store->wait_until_durable(manifest.start_version);
    const Status status = co_await run_when_space_permits(
        runtime_, DiskLane::log_write,
        [directory, manifest] { return directory.write_manifest(manifest); },
        &waiter.emplace(runtime_));
    if (!status.is_ok()) co_await runtime_.terminate_process(status.get_error());

    runtime_.log(Severity::info, "log_recruited",
                 "generation {}, log {:x}, group {}, {} copied records, start version {}",
                 id.generation, id.service, request.group_index, records->size() - 1,
                 manifest.start_version);
    logs_[id] = std::make_unique<LogServer>(context_, options_, id, manifest.start_version,
                                            std::move(store), request.sequencer,
                                            request.generation.log_groups.size());
    generations_[id] = request.generation;
    unconfirmed_logs_.insert(id);
    shrink_caches_before(id.generation);
    co_return Status();
  }

  // The logs of all earlier generations share one cache size, however often recoveries occur.
  void shrink_caches_before(GenerationId generation) {
    size_t available_bytes = options_.cache_bytes;
    for (auto entry = logs_.rbegin(); entry != logs_.rend(); ++entry) {
      if (entry->first.generation >= generation) continue;
      available_bytes -= std::min(available_bytes, entry->second->shrink_cache(available_bytes));
    }
  }

  Task<> follow_views() {
    while (true) {
      apply_view();
      co_await context_.views.wait_for_change();
    }
  }

  // A stopped or isolated node may learn of a retirement only after a restore of storage.
  Task<> confirm_retirements() {
    while (true) {
      const std::shared_ptr<const ClusterView> view = context_.views.get();
      if (view == nullptr || std::ranges::none_of(unconfirmed_logs_, [&view](const LogId& id) {
            return is_retired(*view, id);
          })) {
        co_await context_.views.wait_for_change();
        continue;
      }
      // A team that a forced recovery has left blocked may need an older copy of a moved range.
      const Version version = std::max(view->state.generations.front().begin_version,
                                       view->state.history.forced_timeline.start_version);
      co_await wait_for_durable_copies(context_, version, retirement_check_);
      accept_retirements(*view);
    }
  }

  // The same check for a recruitment that waits for space. After a restart of all nodes none has a
  // view or the metadata, so it reads the teams from the logs of the register's `state`. That state
  // is unpublished: it stays private to this task, and retires only logs older than all of its own.
  Task<> confirm_retirements_for_recruitment(ClusterState state) {
    if (state.generations.empty()) co_return;
    const Generation& oldest_generation = state.generations.front();
    const auto is_deletable = [&](const LogId& id) {
      return id.generation < oldest_generation.id &&
             !logs_.at(id)->may_have_lost_commits(state.history);
    };
    while (!is_recruitment_awaiting_space()) co_await sleep_for(options_.health_check_interval);
    if (std::ranges::none_of(unconfirmed_logs_, is_deletable)) co_return;

    ViewHolder views;
    views.update({.state = state});
    MetadataFollower metadata(context_.transport, views);
    const RoleContext context{
        runtime_, context_.transport, context_.node,           context_.boot_id,
        views,    metadata,           context_.health_changed, context_.witness};
    co_await wait_for_durable_copies(context, oldest_generation.begin_version, retirement_check_);
    CIRRUS_PROBE("storage confirms a retirement for a blocked recruitment");
    for (auto position = logs_.begin(); position != logs_.end();) {
      const bool is_confirmed =
          unconfirmed_logs_.contains(position->first) && is_deletable(position->first);
      position = is_confirmed ? remove_log(position) : std::next(position);
    }
  }

  void accept_retirements(const ClusterView& view) {
    std::erase_if(unconfirmed_logs_, [&view](const LogId& id) { return is_retired(view, id); });
    apply_view();
  }

  // A quarantine loses no file, so it needs a confirmation only if a recovery could read the log.
  bool must_await_storage(const ClusterView& view, const LogId& id) const {
    const History& history = view.state.history;
    return unconfirmed_logs_.contains(id) &&
           (!logs_.at(id)->may_have_lost_commits(history) ||
            (generations_.contains(id) && can_reinstate_generation(history, generations_.at(id))));
  }

  // A log that the view omits may still be published by a register write in flight, unless the
  // view has a later generation.
  void apply_view() {
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    if (view == nullptr) return;
    cancel_recruitments_before(view->get_generation().id);
    // A listed log is readable now, so its later quarantine needs no confirmation.
    std::erase_if(unconfirmed_logs_, [&](const LogId& id) {
      return id.generation < view->get_generation().id && is_listed(*view, id) &&
             logs_.at(id)->may_have_lost_commits(view->state.history);
    });
    for (auto position = logs_.begin(); position != logs_.end();) {
      const LogId id = position->first;
      if (id.generation >= view->get_generation().id) break;
      if (is_listed(*view, id) || must_await_storage(*view, id)) {
        LogServer& log = *(position++)->second;
        log.fence();
        if (is_listed(*view, id)) log.write_seal();
        continue;
      }
      position = remove_log(position);
    }
  }

  void remove_abandoned_logs(const std::vector<GenerationId>& generations) {
    for (auto position = logs_.begin(); position != logs_.end();) {
      const bool is_abandoned = std::ranges::count(generations, position->first.generation) > 0 &&
                                !position->second->has_appended_records();
      position = is_abandoned ? remove_log(position) : std::next(position);
    }
  }

  LogMap::iterator remove_log(LogMap::iterator position) {
    recruitments_.erase(position->first);
    unconfirmed_logs_.erase(position->first);
    generations_.erase(position->first);
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    const bool must_keep =
        view != nullptr && position->second->may_have_lost_commits(view->state.history);
    if (must_keep) ++running_quarantine_count_;
    tasks_.spawn(must_keep ? quarantine_files(position->first) : remove_files(position->first));
    return logs_.erase(position);
  }

  Task<> quarantine_files(LogId id) {
    Task<Status> job = run_when_space_permits(
        runtime_, DiskLane::log_background,
        [&file_system = runtime_.get_disk().get_file_system(), directory = get_directory(id)] {
          return quarantine_directory(file_system, directory.get_path(),
                                      directory.get_id().service);
        });
    const Status status = co_await std::move(job);
    if (!status.is_ok()) co_await runtime_.terminate_process(status.get_error());
    --running_quarantine_count_;
    has_finished_quarantine_ = true;
    runtime_.log(Severity::error, "log_quarantined",
                 "log {:x} of generation {} may have lost commits", id.service, id.generation);
  }

  Task<> remove_files(LogId id) {
    const Status status = co_await run_when_space_permits(
        runtime_, DiskLane::log_background,
        [directory = get_directory(id)] { return directory.remove(); });
    if (!status.is_ok()) co_await runtime_.terminate_process(status.get_error());
    runtime_.log(Severity::info, "log_deleted", "generation {}, log {:x}", id.generation,
                 id.service);
  }

  RoleContext context_;
  Runtime& runtime_;
  LogOptions options_;
  VerificationSchedule verification_schedule_{.has_open_log = [this] {
    return std::ranges::any_of(logs_, [](const auto& entry) { return !entry.second->is_fenced(); });
  }};
  LogMap logs_;
  std::map<LogId, Generation> generations_;
  // The logs whose retirement storage has not confirmed.
  std::set<LogId> unconfirmed_logs_;
  RetirementCheckState retirement_check_;
  std::vector<const PendingLog*> pending_logs_;
  std::map<LogId, Future<Status>> recruitments_;  // Those running, and those that succeeded.
  std::map<LogId, Condition> cancellations_;      // Of the running recruitments.
  size_t running_quarantine_count_ = 0;
  bool has_finished_quarantine_ = false;  // Since the last poll_lost_commits().
  TaskGroup tasks_;
};

}  // namespace
}  // namespace log_role

Task<Result<std::unique_ptr<LogHost>>> open_log_host(RoleContext context, LogOptions options) {
  auto host = std::make_unique<log_role::DiskLogHost>(context, options);
  const Status status = co_await host->open();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return std::move(host);
}

}  // namespace cirrus
