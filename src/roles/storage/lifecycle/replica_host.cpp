#include "roles/storage/lifecycle/replica_host.h"

#include <functional>

#include "base/probe.h"
#include "cluster/disaster_recovery/returned_logs.h"
#include "roles/storage/lifecycle/copy_provenance.h"
#include "roles/storage/replica.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/combinators.h"

namespace cirrus::storage {

ReplicaHost::ReplicaHost(const RoleContext& context, const StorageOptions& options,
                         ReplicaStore& store, ReplicaLifecycle& lifecycle)
    : context_(context), options_(options), store_(store), lifecycle_(lifecycle) {
  start_refusing_service();
}

ReplicaHost::~ReplicaHost() = default;

void ReplicaHost::open_replica(const StoredReplica& stored) {
  CIRRUS_ASSERT(stored.marker.team == lifecycle_.get_membership().team,
                "a member of team {} opens a copy of team {}", lifecycle_.get_membership().team,
                stored.marker.team);
  context_.runtime.log(Severity::info, "storage_opened", "team {} at version {}",
                       stored.marker.team, stored.marker.version);
  lifecycle_.record_stored_engine(store_.get_engine_id());
  lifecycle_.record_open();
  refusing_service_.reset();
  last_rebuild_ = std::exchange(rebuild_, std::nullopt);
  opened_version_ = stored.marker.version;
  readable_ranges_.clear();
  continuation_ = {};
  replica_ = std::make_unique<Replica>(context_, options_, stored, former_copies_);
  replica_->request_durability(lifecycle_.get_min_durable_version());
  request_recoverable_copy();
  context_.health_changed.notify_all();
}

void ReplicaHost::open_rebuilt_replica(const StoredReplica& stored) {
  ++rebuild_count_;
  open_replica(stored);
}

Task<> ReplicaHost::open_stored_copy() {
  // The previous replica may have been closed while it sent a checkpoint.
  co_await store_.clean_directory();
  Result<StoredReplica> stored = co_await store_.open_copy(/*should_verify=*/false);
  co_await finish_opening(std::move(stored));
}

Task<> ReplicaHost::finish_opening(Result<StoredReplica> stored) {
  if (stored.is_ok()) co_return open_replica(*stored);
  co_await record_failure(stored.get_error());
}

Task<> ReplicaHost::serve_until_failure() {
  while (is_open()) co_await handle_next_failure();
  co_await store_.close_copy();
}

Task<> ReplicaHost::stop_following() {
  while (is_open()) {
    replica_->stop_following();
    co_await handle_next_failure();
  }
}

// The replica may close at any suspension, so this polls it.
Task<> ReplicaHost::persist_before_exit() {
  constexpr Duration kPollInterval = 5ms;
  if (!is_open()) co_return;
  const Version version = replica_->get_committed_point().version;
  while (is_open() && !is_awaiting_space() && replica_->get_progress().durable_version < version) {
    replica_->prepare_for_exit();
    co_await sleep_for(kPollInterval);
  }
}

void ReplicaHost::close_replica() {
  if (!is_open()) return;
  lifecycle_.record_close(replica_->get_committed_point());
  replica_.reset();
  start_refusing_service();
}

void ReplicaHost::start_refusing_service() {
  refusing_service_.emplace(
      context_.transport, context_.node.id,
      std::bind_front(&ReplicaHost::describe_closed_copy, this),
      std::bind_front(&ReplicaHost::list_readable_ranges, this),
      [this](const ContinueRowsMessage& message) { continuation_ = message; }, former_copies_);
  context_.health_changed.notify_all();
}

// Closes the replica once it fails, and reopens it if its engine has only lacked disk space.
Task<> ReplicaHost::handle_next_failure() {
  std::optional<Error> failure;
  co_await race(store_result(replica_->wait_for_failure(), failure), record_followed_branches());
  const Error& error = *failure;
  const bool is_diverged = error.code == ErrorCode::history_diverged;
  const Version durable_version = replica_->get_progress().durable_version;
  lifecycle_.retain_logs_after(
      is_diverged ? std::min(durable_version, context_.views.get()->get_generation().start_version)
                  : durable_version);
  CopyDescription description = replica_->describe_copy();
  close_replica();
  // A replay that fails at its start must not give the rebuild its three attempts again.
  if (last_rebuild_.has_value() && error.code == ErrorCode::stream_trimmed &&
      durable_version == opened_version_) {
    track_rebuild().inherit_failures(*last_rebuild_);
  }

  if (error.code == ErrorCode::operation_cancelled) {
    // Like a diverged copy, it must not retry the logs of the team.
    lifecycle_.record_stale_copy(ErrorCode::history_diverged, std::move(description));
    context_.runtime.log(Severity::info, "storage_stopped", "{}", error.message);
  } else if (is_diverged || error.code == ErrorCode::stream_trimmed) {
    // Like a trimmed copy, one that an unapplied plan has cut off retries the logs after the next.
    const std::optional<UnappliedFork> fork =
        find_unapplied_fork(context_.views.get()->state, description.team);
    const bool may_continue = fork.has_value() && fork->is_reached_by(description.point);
    lifecycle_.record_stale_copy(may_continue ? ErrorCode::stream_trimmed : error.code,
                                 std::move(description));
    context_.runtime.log(Severity::warning, is_diverged ? "storage_diverged" : "storage_trimmed",
                         "{}", error.to_string());
  } else if (error.code == kEngineStopped) {
    CIRRUS_PROBE("storage reopens an engine that had no disk space");
    context_.runtime.log(Severity::warning, "storage_engine_stopped", "{}", error.message);
    track_rebuild();  // The progress then shows the wait for space as a stall.
    co_await store_.close_copy();
    co_await open_stored_copy();
  } else {
    co_await record_failure(error);
  }
}

// A stale or damaged copy needs a rebuild. Any other error is a failed write.
Task<> ReplicaHost::record_failure(Error error) {
  const bool is_damaged = error.code == ErrorCode::data_corrupt;
  if (is_damaged) {
    lifecycle_.record_damage();
  } else if (lifecycle_.is_stale()) {
    lifecycle_.record_failed_reopening();
  } else {
    co_await context_.runtime.terminate_process(error);
  }
  context_.runtime.log(Severity::warning, is_damaged ? "storage_damaged" : "storage_diverged", "{}",
                       error.to_string());
}

// Without this record, damage at any time after a power loss would end in a quarantine.
Task<> ReplicaHost::record_followed_branches() {
  co_await context_.views.wait_for_generation(0);
  while (true) {
    const Version branch_version = get_history().branch_version;
    if (store_.get_branch_version() == branch_version) {
      co_await context_.views.wait_for_change();
    } else if (replica_->get_committed_point().version < branch_version ||
               is_lossy_recovery_pending() || must_quarantine_copy()) {
      co_await sleep_for(kConfirmationInterval);
    } else {
      co_await store_.record_branch_version(branch_version);
    }
  }
}

void ReplicaHost::request_recoverable_copy() {
  const Team* team = get_metadata().find_team(lifecycle_.get_membership().team);
  const TeamMember* member = team == nullptr ? nullptr : team->find_member(context_.node.id);
  if (!is_open() || member == nullptr || member->is_released()) return;
  replica_->request_durability(member->retention_version);
}

RebuildProgress& ReplicaHost::track_rebuild() {
  CIRRUS_ASSERT(!is_open());
  return rebuild_.has_value() ? *rebuild_ : rebuild_.emplace(context_.runtime.get_time());
}

bool ReplicaHost::is_lossy_recovery_pending() const {
  return get_metadata().is_salvage_pending(get_history());
}

bool ReplicaHost::must_quarantine_copy() const {
  const std::optional<Membership> membership = store_.get_membership();
  if (!membership.has_value()) return false;
  CopyProvenance copy{
      .membership = *membership,
      .branch_version = store_.get_branch_version(),
      .point = is_open() ? replica_->get_committed_point() : lifecycle_.get_closed_point(),
      .ranges = is_open() ? describe_open_copy().ranges : lifecycle_.get_stale_copy().ranges};
  if (const CopyDescription* scanned_copy = store_.find_scanned_copy()) {
    if (!copy.point.has_value()) copy.point = scanned_copy->point;
    copy.ranges = scanned_copy->ranges;
  }
  return may_hold_lost_commits(copy, get_history(), get_metadata()) || is_bootstrap_copy() ||
         must_bootstrap_from_former_copy();
}

bool ReplicaHost::is_bootstrap_copy() const {
  const Team* team = find_bootstrapped_team(get_metadata(), context_.node.id);
  // A later extraction has the same version, but lacks rows that the team expects.
  return team != nullptr && lifecycle_.is_stale() &&
         team->seed_version == lifecycle_.get_stale_copy().point.version &&
         !team->seed_copy_id.has_value() && store_.get_extraction_version() < team->created_version;
}

bool ReplicaHost::must_bootstrap_from_former_copy() const {
  const Team* team = find_bootstrapped_team(get_metadata(), context_.node.id);
  return team != nullptr && team->seed_copy_id.has_value() &&
         store_.get_membership().value_or(Membership()).team != team->id;
}

bool ReplicaHost::is_membership_current() const {
  return find_membership(get_metadata(), context_.node.id) == lifecycle_.get_membership();
}

bool ReplicaHost::may_retry_logs() const {
  return lifecycle_.retries_logs() &&
         !get_metadata().is_abandoned(lifecycle_.get_stale_copy().team);
}

bool ReplicaHost::is_extraction_accepted() const {
  const CopyDescription* copy = store_.find_scanned_copy();
  const ClusterView* view = context_.views.get().get();
  if (copy == nullptr || view == nullptr || store_.lacks_conversion_space()) return false;
  const StoredRecoveryPlan* plan = view->state.find_accepted_plan();
  return plan != nullptr && std::ranges::count(plan->scan_ids, copy->scan_id) > 0 &&
         is_lossy_recovery_pending();
}

bool ReplicaHost::has_continuation() const {
  return !continuation_.segments.empty() && lifecycle_.is_stale() &&
         lifecycle_.get_stale_copy().point.version == continuation_.copy_version &&
         is_lossy_recovery_pending();
}

CopyDescription ReplicaHost::describe_open_copy() const { return replica_->describe_copy(); }

StorageProgress ReplicaHost::get_progress() const {
  const Membership& membership = lifecycle_.get_membership();
  StorageProgress progress{.team = membership.team,
                           .retained_version = lifecycle_.get_retained_version()};
  if (is_open()) progress = replica_->get_progress();
  progress.joined_version = membership.joined_version;
  progress.is_stranded = lifecycle_.is_stale();
  progress.is_damaged =
      lifecycle_.is_member() ? lifecycle_.is_damaged_member() : lifecycle_.is_damaged();
  progress.may_hold_lost_commits = lifecycle_.get_phase() == ReplicaPhase::quarantining ||
                                   ((lifecycle_.is_stale() || lifecycle_.is_damaged()) &&
                                    context_.views.get() != nullptr && must_quarantine_copy());
  if (rebuild_.has_value())
    progress.rebuild_stall = rebuild_->get_stall(context_.runtime.get_time());
  progress.has_complete_copy &= progress.applied_version >= membership.joined_version &&
                                progress.durable_version >= lifecycle_.get_min_durable_version();
  return progress;
}

bool ReplicaHost::is_awaiting_space() const { return is_open() && replica_->is_awaiting_space(); }

std::vector<Metric> ReplicaHost::get_metrics() const {
  std::vector<Metric> metrics = is_open() ? replica_->get_metrics() : std::vector<Metric>();
  metrics.push_back(make_metric("rebuilds_total", rebuild_count_));
  return metrics;
}

CopyDescription ReplicaHost::describe_closed_copy(const DescribeCopyRequest& request) const {
  const CopyDescription* scanned_copy = store_.find_scanned_copy();
  CopyDescription copy = scanned_copy != nullptr ? *scanned_copy : lifecycle_.get_stale_copy();
  if (scanned_copy != nullptr && store_.lacks_conversion_space())
    copy = {.lacks_conversion_space = true};
  // A bootstrap verifies all rows, so it also tells whether the copy is damaged.
  const bool is_bootstrap_pending =
      context_.views.get() != nullptr && is_bootstrap_copy() && !is_lossy_recovery_pending();
  copy.is_scan_pending =
      is_bootstrap_pending || (scanned_copy == nullptr && lifecycle_.is_first_scan_pending());
  if (copy.is_scan_pending) copy.team = store_.get_membership().value_or(Membership()).team;
  copy.is_durable = copy.state == CopyDescription::State::stranded;
  copy.is_replayable =
      may_retry_logs() || (copy.is_damaged && !get_metadata().is_abandoned(copy.team));
  // The request may have overtaken the view with the accepted plan.
  const bool is_view_outdated =
      request.forced_version >
      (context_.views.get() == nullptr ? 0 : get_history().forced_timeline.start_version);
  const bool is_changing =
      copy.is_damaged ? is_view_outdated || is_extraction_accepted()
                      : may_retry_logs() && lifecycle_.is_log_retry_due(request.forced_version);
  if (is_changing) copy.state = CopyDescription::State::changing;
  if (lifecycle_.is_stale()) copy.branch_version = store_.get_branch_version();
  const FormerMetadata& former = context_.metadata.get_former_metadata();
  copy.former_metadata_position = former.position;
  if (request.should_list_former_tenants) copy.former_tenants = former.tenants;
  return copy;
}

Result<ReadableRangesReply> ReplicaHost::list_readable_ranges(
    const ReadableRangesRequest& request) const {
  if (lifecycle_.is_damaged_member() && request.team == lifecycle_.get_membership().team)
    return ReadableRangesReply{readable_ranges_};
  return make_error(ErrorCode::unavailable, "the node has no damaged copy of team {}",
                    request.team);
}

}  // namespace cirrus::storage
