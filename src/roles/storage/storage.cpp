#include "roles/storage/storage.h"

#include "base/probe.h"
#include "roles/storage/lifecycle/copy_provenance.h"
#include "roles/storage/lifecycle/copy_repairer.h"
#include "roles/storage/lifecycle/log_probe.h"
#include "roles/storage/lifecycle/metadata_gate.h"
#include "roles/storage/lifecycle/replica_builder.h"
#include "roles/storage/lifecycle/row_continuation.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/native/layout.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

// Follows the node's team membership, and runs the actions that its ReplicaLifecycle chooses, one
// at a time.
class StorageNode final : public StorageRole {
 public:
  StorageNode(const RoleContext& context, const StorageOptions& options, EngineOpener open_engine)
      : context_(context),
        options_(options),
        store_(
            context, options_, std::move(open_engine),
            [this] { return disposer_.must_preserve_copy(); },
            [this](const StoredReplica& copy) { return disposer_.wait_until_replaceable(copy); }),
        tasks_(context.runtime.get_scheduler()) {}

  Task<Status> start() {
    const Status status = co_await store_.initialize();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    lifecycle_.record_stored_engine(store_.get_engine_id());
    if (store_.get_membership().has_value() && !store_.is_manifest_lost()) {
      lifecycle_.join_team(*store_.get_membership());
      const Result<StoredReplica> stored = co_await store_.open_copy(/*should_verify=*/false);
      if (stored.has_error(ErrorCode::unsupported_format)) co_return stored.get_error();
      co_await host_.finish_opening(stored);
    }
    tasks_.spawn(follow_memberships());
    tasks_.spawn(continue_former_copies(host_));
    tasks_.spawn(builder_.delete_aborted_transfers());
    tasks_.spawn(repairer_.repair_former_copies());
    tasks_.spawn(repairer_.monitor_conversion_space());
    co_return Status();
  }

  RoleHealth get_health() const override {
    RoleHealth health{RoleKind::storage, context_.node.id};
    health.is_space_low = host_.is_awaiting_space();
    return health;
  }

  std::vector<Metric> get_metrics() const override { return host_.get_metrics(); }
  StorageProgress get_progress() const override {
    StorageProgress progress = host_.get_progress();
    progress.max_compaction_bytes = compute_max_compaction_bytes(progress);
    progress.compaction_bytes =
        std::min(progress.file_bytes.value_or(0), progress.max_compaction_bytes);
    return progress;
  }
  Task<> persist_before_exit() override { return host_.persist_before_exit(); }

 private:
  uint64_t compute_max_compaction_bytes(const StorageProgress& progress) const {
    const uint64_t batch_bytes = MemoryBudget(options_.memory_bytes).get_batch_bytes();
    if (!options_.uses_native_engine || progress.unconverted_bytes.has_value())
      return kCompactionBatchCount * batch_bytes;
    const native_engine::Layout layout({.write_buffer_bytes = batch_bytes}, progress.stored_bytes);
    // Each table may exceed its size by one section.
    return kCompactionBatchCount * (layout.table_bytes + layout.section_bytes);
  }

  Membership find_assigned_membership() const {
    return find_membership(context_.metadata.get_metadata(), context_.node.id);
  }

  Version get_forced_version() const {
    return context_.views.get()->state.history.forced_timeline.start_version;
  }

  Task<> follow_memberships() {
    if (store_.is_manifest_lost()) co_await open_copy_without_manifest();
    while (true) {
      while (!lifecycle_.is_member()) co_await run_next_action();
      co_await race(run_member_actions(),
                    race(wait_for_membership_change(), wait_until_former_copy_must_retry_logs()));
      co_await leave_team();
    }
  }

  // The rebuild for another team may take hours, so the node interrupts that membership for the
  // retry, as a restart would.
  bool must_former_copy_retry_logs() const {
    return lifecycle_.get_phase() == ReplicaPhase::former &&
           lifecycle_.is_log_retry_due(get_forced_version());
  }

  Task<> wait_until_former_copy_must_retry_logs() {
    while (!must_former_copy_retry_logs()) co_await context_.views.wait_for_change();
  }

  Task<> run_member_actions() {
    while (!must_former_copy_retry_logs()) {
      if (!host_.is_open()) host_.track_rebuild();
      co_await run_next_action();
    }
  }

  Task<> run_next_action() {
    const ReplicaFacts facts = collect_facts();
    const ReplicaAction action = lifecycle_.choose_next_action(facts);
    co_await start_action(action);
    lifecycle_.record_action(action, facts);
  }

  ReplicaFacts collect_facts() const {
    const Instant now = context_.runtime.get_time();
    if (context_.views.get() == nullptr) return {.now = now};
    const CopyDescription& copy = lifecycle_.get_stale_copy();
    return {.now = now,
            .is_metadata_current = metadata_gate_.is_current(),
            .is_lossy_recovery_pending = host_.is_lossy_recovery_pending(),
            .forced_version = get_forced_version(),
            .assigned_membership = find_assigned_membership(),
            .must_quarantine_copy = host_.must_quarantine_copy(),
            .is_stale_copy_in_history =
                context_.views.get()->state.history.contains(copy.point, copy.team),
            .is_extraction_accepted = host_.is_extraction_accepted(),
            .has_continuation = host_.has_continuation()};
  }

  Task<> start_action(ReplicaAction action) {
    switch (action) {
      case ReplicaAction::serve:
        return host_.serve_until_failure();
      case ReplicaAction::wait_for_metadata:
        return race(metadata_gate_.wait_until_current(), wait_for_recovery_action());
      case ReplicaAction::scan_until_metadata_is_current:
        return repairer_.scan_unless_interrupted(metadata_gate_.wait_until_current(),
                                                 kMaxRebuildDelay);
      case ReplicaAction::rebuild:
        return builder_.try_to_rebuild();
      case ReplicaAction::retry_logs_for_recovery:
        return retry_logs_for_recovery();
      case ReplicaAction::retry_logs:
        return retry_logs();
      case ReplicaAction::verify:
        return repairer_.verify_copy();
      case ReplicaAction::scan_until_teammate_follows:
        return repairer_.scan_unless_interrupted(
            wait_for_following_teammate(context_, lifecycle_.get_membership().team), {});
      case ReplicaAction::extract_readable_rows:
        return repairer_.extract_readable_rows();
      case ReplicaAction::continue_moved_rows:
        return continue_moved_rows(host_);
      case ReplicaAction::back_off:
        return run_timer(lifecycle_.get_rebuild_delay());
      case ReplicaAction::join_team:
        return join_team();
      case ReplicaAction::scan_until_redundant:
        return repairer_.scan_unless_interrupted(
            race(disposer_.wait_until_redundant({}), wait_for_membership_change()),
            kMaxRebuildDelay);
      case ReplicaAction::dispose:
        return disposer_.dispose_unused_copy();
    }
    fail_assertion(__FILE__, __LINE__, "action is a ReplicaAction");
  }

  // The copy is a valid prefix of its team's stream, so it serves any membership of that team.
  Task<> open_copy_without_manifest() {
    const Membership found = *store_.get_membership();
    co_await context_.metadata.wait_for_position(found.joined_version);
    const Membership assigned = find_assigned_membership();
    CIRRUS_PROBE("storage adopts a copy without a manifest");
    lifecycle_.join_team(assigned.team == found.team ? assigned : found);
    co_await store_.confirm_membership(lifecycle_.get_membership());
    co_await host_.open_stored_copy();
  }

  Task<> wait_for_membership_change() {
    while (true) {
      co_await metadata_gate_.wait_until_current();
      if (!host_.is_membership_current()) co_return;
      host_.request_recoverable_copy();
      co_await context_.metadata.wait_for_change();
    }
  }

  Task<> join_team() {
    co_await wait_for_membership_change();
    const Membership membership = find_assigned_membership();
    lifecycle_.join_team(membership);
    context_.runtime.log(Severity::info, "storage_joined_team", "team {} at version {}",
                         membership.team, membership.joined_version);
    context_.health_changed.notify_all();
  }

  Task<> leave_team() {
    context_.runtime.log(Severity::info, "storage_left_team", "team {}",
                         lifecycle_.get_membership().team);
    if (host_.is_open()) {
      co_await race(host_.stop_following(),
                    disposer_.wait_until_redundant(host_.describe_open_copy()));
    }
    host_.close_replica();
    // The cancelled action may have replaced or deleted the copy.
    lifecycle_.record_stored_engine(store_.get_engine_id());
    lifecycle_.leave_team();
    context_.health_changed.notify_all();
    co_await store_.close_copy();
    // A cancelled rebuild may have left an engine. With a manifest, the copy's deletion removes it.
    if (!store_.get_membership().has_value()) co_await store_.clean_directory();
    // Until its disk has answered, a stalled joiner must not appear as a healthy spare.
    host_.end_rebuild();
  }

  // The timeout covers a requested continuation, and freed disk space that permits an extraction.
  Task<> wait_for_recovery_action() {
    co_await context_.views.wait_for_generation(0);
    while (!lifecycle_.is_log_retry_due(get_forced_version()) && !host_.is_extraction_accepted() &&
           !host_.has_continuation()) {
      co_await context_.views.wait_for_change(kMaxRebuildDelay);
    }
  }

  // A log that was unreachable when another reported the trim may still have the copy's position.
  Task<> retry_logs() {
    const CopyDescription& copy = lifecycle_.get_stale_copy();
    const bool can_continue = co_await probe_logs(context_, copy.team, copy.point);
    if (!can_continue) co_return;
    CIRRUS_PROBE("a log continues a trimmed copy");
    if (!lifecycle_.is_member()) co_await resume_stored_team();
    co_await host_.open_stored_copy();
  }

  // A plan keeps a team whose member follows the stream, so a node that has rejoined the team of
  // its copy must keep that copy under the new membership.
  Task<> resume_stored_team() {
    const Membership stored = *store_.get_membership();
    const Membership assigned = find_assigned_membership();
    if (assigned.team == stored.team && assigned.joined_version > stored.joined_version)
      co_await store_.confirm_membership(assigned);
    lifecycle_.resume_membership(*store_.get_membership());
  }

  // A former member follows its stream only while a lossy recovery may choose its copy.
  Task<> retry_logs_for_recovery() {
    if (host_.may_retry_logs() && (lifecycle_.is_member() || host_.is_lossy_recovery_pending()))
      co_await retry_logs();
  }

  RoleContext context_;
  StorageOptions options_;
  ReplicaLifecycle lifecycle_;
  ReplicaStore store_;
  MetadataGate metadata_gate_{context_, lifecycle_};
  ReplicaHost host_{context_, options_, store_, lifecycle_};
  CopyDisposer disposer_{host_};
  CopyRepairer repairer_{host_};
  ReplicaBuilder builder_{host_, options_, disposer_};
  TaskGroup tasks_;
};

}  // namespace
}  // namespace cirrus::storage

namespace cirrus {

Task<Result<std::unique_ptr<StorageRole>>> open_storage(RoleContext context, StorageOptions options,
                                                        EngineOpener open_engine) {
  auto node = std::make_unique<storage::StorageNode>(context, options, std::move(open_engine));
  const Status status = co_await node->start();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return std::unique_ptr<StorageRole>(std::move(node));
}

}  // namespace cirrus
