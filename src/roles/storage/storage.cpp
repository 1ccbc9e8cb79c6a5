#include "roles/storage/storage.h"

#include <functional>
#include <set>

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/proxy_messages.h"
#include "roles/storage/persistence/readable_rows.h"
#include "roles/storage/persistence/replica_store.h"
#include "roles/storage/reads/refusing_service.h"
#include "roles/storage/replica.h"
#include "roles/storage/seed_ranges.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

constexpr Duration kMinRebuildDelay = 200ms;
constexpr Duration kMaxRebuildDelay = 2s;
// Between verifications of a damaged copy, unless they take longer.
constexpr Duration kMaxRecheckDelay = 30s;
// How long an interrupted copy waits to resume: for its source, or for its node's membership.
constexpr Duration kResumeTimeout = 30s;
// How long a trimmed copy waits for any log to answer. A salvage waits longer for the result.
constexpr Duration kLogRetryTimeout = 5s;
// A new checkpoint is at most this old, unless its source lags.
constexpr Version kMaxCheckpointAge = 60 * kVersionsPerSecond;

// What the verifications of a copy have found since its last failure.
struct RecheckState {
  uint32_t failure_count = 0;
  Instant due_time;
  std::optional<Instant> scan_due_time;  // For the retry of a failed scan. Unset until one ends.
  std::vector<KeyRange> readable_ranges;
};

// Follows the node's team membership, and keeps a Replica open while it lasts.
class StorageNode final : public StorageRole {
 public:
  StorageNode(const RoleContext& context, const StorageOptions& options, EngineOpener open_engine)
      : context_(context),
        options_(options),
        store_(context, options_, std::move(open_engine),
               std::bind_front(&StorageNode::must_preserve_copy, this),
               std::bind_front(&StorageNode::wait_until_replaceable, this)),
        tasks_(context.runtime.get_scheduler()) {
    close_replica();
  }

  Task<Status> start() {
    const Status status = co_await store_.initialize();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (store_.get_membership().has_value() && !store_.is_copy_salvaged()) {
      membership_ = *store_.get_membership();
      const Status opened = co_await open_stored_copy();
      if (opened.has_error(ErrorCode::unsupported_format)) co_return opened;
      if (!opened.is_ok()) co_await handle_failure(opened.get_error());
    }
    tasks_.spawn(follow_memberships());
    tasks_.spawn(delete_abandoned_transfers());
    co_return Status();
  }

  RoleHealth get_health() const override {
    RoleHealth health{RoleKind::storage, context_.node.id};
    health.is_space_low = replica_ != nullptr && replica_->is_awaiting_space();
    return health;
  }

  std::vector<Metric> get_metrics() const override {
    std::vector<Metric> metrics = replica_ ? replica_->get_metrics() : std::vector<Metric>();
    metrics.push_back({"rebuilds_total", static_cast<double>(rebuild_count_)});
    return metrics;
  }

  StorageProgress get_progress() const override {
    StorageProgress progress{.team = membership_.team, .retained_version = retained_version_};
    if (replica_ != nullptr) progress = replica_->get_progress();
    progress.joined_version = membership_.joined_version;
    progress.is_stranded = is_stranded();
    progress.may_hold_lost_commits =
        (is_stranded() || is_copy_damaged_ || has_unconfirmed_damaged_copy_) &&
        context_.views.get() != nullptr && must_quarantine_copy();
    progress.may_hold_lost_commits |= is_quarantining_copy_;
    progress.is_damaged = is_copy_damaged_;
    if (rebuild_.has_value())
      progress.rebuild_stall = rebuild_->get_stall(context_.runtime.get_time());
    progress.has_complete_copy &= progress.applied_version >= membership_.joined_version &&
                                  progress.durable_version >= replaced_durable_version_;
    return progress;
  }

 private:
  bool is_stranded() const { return closed_copy_.state == CopyDescription::State::stranded; }
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }
  const History& get_history() const { return context_.views.get()->state.history; }

  // The copy is a valid prefix of its team's stream, so it serves any membership of that team.
  Task<> adopt_salvaged_copy() {
    const Membership salvaged = *store_.get_membership();
    co_await context_.metadata.wait_for_position(salvaged.joined_version);
    const Membership membership = find_membership();
    CIRRUS_PROBE("storage adopts a copy without a manifest");
    membership_ = membership.team == salvaged.team ? membership : salvaged;
    co_await store_.confirm_membership(membership_);
    const Status status = co_await open_stored_copy();
    if (!status.is_ok()) co_await handle_failure(status.get_error());
  }

  Task<> follow_memberships() {
    if (store_.is_copy_salvaged()) co_await adopt_salvaged_copy();
    while (true) {
      if (membership_.team != kNoTeam) {
        co_await race(keep_replica_open(), wait_for_membership_change());
        co_await leave_team();
      }
      co_await delete_unused_copy();
      has_left_before_log_gap_ = false;
      if (membership_.team != kNoTeam) continue;
      if (!store_.get_membership().has_value()) closed_point_.reset();
      co_await wait_for_membership_change();
      membership_ = find_membership();
      context_.runtime.log(Severity::info, "storage_joined_team", "team {} at version {}",
                           membership_.team, membership_.joined_version);
      context_.health_changed.notify_all();
    }
  }

  Task<> leave_team() {
    context_.runtime.log(Severity::info, "storage_left_team", "team {}", membership_.team);
    if (replica_ != nullptr) {
      co_await race(strand_replica(), wait_until_redundant(replica_->describe_copy()));
    }
    close_replica();
    membership_ = {};
    has_left_before_log_gap_ = is_stranded() && precedes_log_gap();
    has_unconfirmed_damaged_copy_ |= is_copy_damaged_ && store_.get_membership().has_value();
    has_unconfirmed_former_copy_ = false;
    is_copy_damaged_ = false;
    is_copy_trimmed_ = false;
    retained_version_ = 0;
    replaced_durable_version_ = 0;
    co_await store_.close_copy();
    // A cancelled rebuild may have left an engine. With a manifest, the copy's deletion removes it.
    if (!store_.get_membership().has_value()) co_await store_.clean_directory();
    // Until its disk has answered, a stalled joiner must not appear as a healthy spare.
    rebuild_.reset();
  }

  // It may wait for disk space without limit.
  Task<> strand_replica() {
    Status status;
    while (status.is_ok()) {
      replica_->strand("the node has left its team");
      const Error error = co_await wait_for_replica_failure();
      status = co_await reopen_if_stopped(error);
    }
    co_await handle_failure(status.get_error());
  }

  Task<> wait_until_redundant(CopyDescription copy) {
    while (true) {
      const bool is_redundant = co_await check_redundancy(copy, DeletionPurpose::free_space);
      if (is_redundant) co_return;
      co_await sleep_for(kConfirmationInterval);
    }
  }

  // Returns early if the node joins a team, whose copy then replaces this one, or reopens the copy.
  Task<> delete_unused_copy() {
    while (store_.get_membership().has_value()) {
      co_await retry_logs_as_former_member();
      if (membership_.team != kNoTeam) co_return;
      const bool is_redundant =
          co_await check_redundancy(closed_copy_, DeletionPurpose::free_space);
      if (is_redundant) {
        closed_copy_ = {};
        co_return co_await store_.delete_copy();
      }
      const bool should_quarantine = co_await check_drained_copy();
      if (find_membership() != membership_) co_return;
      if (should_quarantine) {
        closed_copy_ = {};
        is_quarantining_copy_ = true;
        co_await store_.quarantine_copy("the drained node's copy may hold lost commits");
        is_quarantining_copy_ = false;
        co_return;
      }
      co_await sleep_for(kConfirmationInterval);
    }
  }

  // Whether to quarantine the copy now: a drained node joins no team that would do so. The copy
  // stays available to a salvage until the owners of its ranges have copies, however old.
  Task<bool> check_drained_copy() {
    const bool is_drained = context_.views.get()->state.configuration.is_drained(context_.node.id);
    if (!is_drained || !must_quarantine_copy()) co_return false;
    const bool has_other_copies = co_await confirm_other_copies(context_, closed_copy_.ranges, 0,
                                                                DeletionPurpose::free_space);
    co_return has_other_copies && !get_metadata().is_salvage_pending(get_history());
  }

  Task<bool> check_redundancy(CopyDescription copy, DeletionPurpose purpose) {
    if (must_quarantine_copy()) co_return false;
    if (has_unconfirmed_damaged_copy_) {
      copy.ranges = {{.range = {Bytes(), Bytes(kAbsoluteKeyEnd)}, .is_complete = true}};
      purpose = DeletionPurpose::replace_copy;
    }
    const bool is_confirmed = co_await confirm_other_copies(context_, std::move(copy.ranges),
                                                            copy.point.version, purpose);
    if (is_confirmed) has_unconfirmed_damaged_copy_ = false;
    // A salvage may have chosen the copy meanwhile.
    co_return is_confirmed && !must_quarantine_copy() &&
        !get_metadata().is_salvage_pending(get_history());
  }

  // Whether a copy for the current membership may replace the stored one.
  Task<bool> check_replaceability(CopyDescription copy) {
    const bool is_redundant =
        co_await check_redundancy(std::move(copy), DeletionPurpose::replace_copy);
    co_return find_membership() == membership_ && (is_redundant || must_preserve_copy());
  }

  // The other copies of the former team may have been lost during the rebuild. The new copy counts
  // for the ranges that it has received from that team. A restart or a salvage would discard it, so
  // it waits only while it has another copy itself; otherwise the former copy is quarantined.
  Task<> wait_until_replaceable(const StoredReplica& replacement) {
    const ShardMap new_shards(replacement.shards);
    CopyDescription copy = closed_copy_;
    copy.ranges = subtract_complete_ranges(copy.ranges, new_shards);
    while (true) {
      const bool is_replaceable = co_await check_replaceability(copy);
      if (is_replaceable) co_return;
      const bool can_wait =
          co_await confirm_other_copies(context_, list_held_ranges(new_shards),
                                        replacement.marker.version, DeletionPurpose::replace_copy);
      has_unconfirmed_former_copy_ = !can_wait && find_membership() == membership_;
      if (has_unconfirmed_former_copy_) co_return co_await record_former_copy();
      rebuild_->record_failure(context_.runtime.get_time());
      co_await sleep_for(kConfirmationInterval);
    }
  }

  // Keeps the copy available to a salvage after its quarantine.
  Task<> record_former_copy() {
    if (is_stranded()) co_await store_.record_former_copy(closed_copy_);
  }

  bool must_preserve_copy() const {
    return must_quarantine_copy() || has_unconfirmed_damaged_copy_ || has_unconfirmed_former_copy_;
  }

  // Other copies prove nothing for one that has outlived its history.
  bool must_quarantine_copy() const {
    const std::optional<Membership> membership = store_.get_membership();
    if (!membership.has_value()) return false;
    return may_hold_lost_commits(membership->team) ||
           get_history().is_lost(membership->joined_version, kMetadataDeltaStream) ||
           get_metadata().is_abandoned(membership->team) || is_seed() || is_former_copy_seed();
  }

  bool may_hold_lost_commits(TeamId team) const {
    const std::optional<HistoryPoint> point =
        replica_ ? replica_->get_committed_point() : closed_point_;
    if (!point.has_value()) return store_.get_branch_version() != get_history().branch_version;
    const Version replacement_version = get_metadata().get_last_replacement_version();
    if (!get_history().contains(*point, team) || point->version < replacement_version) return true;
    const CopyDescription copy = replica_ ? replica_->describe_copy() : closed_copy_;
    return std::ranges::any_of(copy.ranges, [&](const HeldRange& held) {
      return held.dropped_version != 0 && held.dropped_version < replacement_version;
    });
  }

  // Without this record, damage at any time after a power loss would end in a quarantine.
  Task<> record_followed_branches() {
    co_await context_.views.wait_for_generation(0);
    while (true) {
      const Version branch_version = get_history().branch_version;
      if (store_.get_branch_version() == branch_version) {
        co_await context_.views.wait_for_change();
      } else if (replica_->get_committed_point().version < branch_version ||
                 get_metadata().is_salvage_pending(get_history()) || must_quarantine_copy()) {
        co_await sleep_for(kConfirmationInterval);
      } else {
        co_await store_.record_branch_version(branch_version);
      }
    }
  }

  // Whether the stranded or damaged copy is the initial content of the node's team.
  bool is_seed() const {
    const Team* team = get_metadata().find_team_of_node(context_.node.id);
    const CopyDescription* copy = is_stranded() ? &closed_copy_ : store_.find_scanned_copy();
    return team != nullptr && copy != nullptr && team->seed_version == copy->point.version &&
           !team->seed_copy_id.has_value() &&
           find_membership().joined_version == team->created_version;
  }

  // Whether a FormerCopy is the initial content of the node's team, and has yet to be converted.
  bool is_former_copy_seed() const {
    const Team* team = get_metadata().find_team_of_node(context_.node.id);
    return team != nullptr && team->seed_copy_id.has_value() &&
           find_membership().joined_version == team->created_version &&
           store_.get_membership().value_or(Membership()).team != team->id;
  }

  Membership find_membership() const {
    const Team* team = context_.metadata.get_metadata().find_team_of_node(context_.node.id);
    if (team == nullptr) return {};
    return {team->id, team->find_member(context_.node.id)->joined_version};
  }

  // After a restart the follower replays metadata from before the node joined, and after a forced
  // recovery the metadata awaits its salvage. Neither must make the node give up its copy.
  Task<> wait_for_current_metadata() {
    co_await context_.views.wait_for_generation(0);
    while (true) {
      const bool is_diverged =
          is_stranded() && !get_history().contains(closed_copy_.point, closed_copy_.team);
      const Version version = is_diverged ? context_.views.get()->get_generation().start_version
                                          : membership_.joined_version;
      if (is_diverged && !has_reached_read_version_) {
        co_await try_to_reach_read_version();
      } else if (context_.metadata.get_position() < version) {
        co_await context_.metadata.wait_for_position(version, kMaxRebuildDelay);
      } else if (get_metadata().is_salvage_pending(get_history())) {
        co_await context_.metadata.wait_for_change();
      } else {
        co_return;
      }
    }
  }

  // A view that is older than the copy also lacks its timeline. Only a current view lets the
  // metadata reach a new read version.
  Task<> try_to_reach_read_version() {
    const std::vector<RoleInstance> proxies = context_.views.get()->read_version_proxies;
    if (!proxies.empty()) {
      const RoleInstance& proxy = context_.runtime.get_random().draw_element(proxies);
      auto call = context_.transport.call(proxy.get_endpoint(), ReadVersionRequest{});
      const auto reply = co_await call.get_result(kMaxRebuildDelay);
      if (reply.is_ok()) {
        has_reached_read_version_ =
            co_await context_.metadata.wait_for_position(reply->version, kMaxRebuildDelay);
      }
    }
    if (!has_reached_read_version_) co_await sleep_for(kConfirmationInterval);
  }

  Task<> wait_for_membership_change() {
    while (true) {
      co_await wait_for_current_metadata();
      if (find_membership() != membership_) co_return;
      request_recoverable_copy();
      co_await context_.metadata.wait_for_change();
    }
  }

  // The distributor counts the copy once the member's retention version is durable.
  void request_recoverable_copy() {
    const Team* team = context_.metadata.get_metadata().find_team(membership_.team);
    const TeamMember* member = team == nullptr ? nullptr : team->find_member(context_.node.id);
    if (replica_ == nullptr || member == nullptr || member->is_released()) return;
    replica_->request_durability(member->retention_version);
  }

  Task<> keep_replica_open() {
    while (true) {
      if (replica_ == nullptr) co_await rebuild_replica();
      const Error error = co_await wait_for_replica_failure();
      const Status status = co_await reopen_if_stopped(error);
      if (status.is_ok()) continue;
      co_await handle_failure(status.get_error());
      co_await store_.close_copy();
    }
  }

  Task<Error> wait_for_replica_failure() {
    std::optional<Error> failure;
    co_await race(store_result(replica_->wait_for_failure(), failure), record_followed_branches());
    const Error& error = *failure;
    retained_version_ = replica_->get_progress().durable_version;
    if (error.code == ErrorCode::history_diverged) {
      retained_version_ =
          std::min(retained_version_, context_.views.get()->get_generation().start_version);
    }
    replaced_durable_version_ = std::max(replaced_durable_version_, retained_version_);
    if (error.code == ErrorCode::stream_trimmed || error.code == ErrorCode::history_diverged) {
      closed_copy_ = replica_->describe_copy();
      closed_copy_.state = CopyDescription::State::stranded;
    }
    close_replica();
    co_return error;
  }

  Task<Status> open_stored_copy(bool should_verify = false) {
    const Result<StoredReplica> stored = co_await store_.open_copy(should_verify);
    if (stored.is_ok()) open_replica(*stored);
    co_return stored.to_status();
  }

  Task<Status> reopen_if_stopped(Error error) {
    if (error.code != kEngineStopped) co_return error;
    CIRRUS_PROBE("storage reopens an engine that had no disk space");
    context_.runtime.log(Severity::warning, "storage_engine_stopped", "{}", error.message);
    rebuild_.emplace(context_.runtime.get_time());  // Reports the wait for space as a stall.
    co_await store_.close_copy();
    co_return co_await open_stored_copy();
  }

  // A stranded or damaged copy calls for a rebuild; any other error is a failed write.
  Task<> handle_failure(Error error) {
    const bool is_damaged = error.code == ErrorCode::data_corrupt;
    const bool is_trimmed = error.code == ErrorCode::stream_trimmed;
    if (!is_damaged && !is_stranded()) co_await context_.runtime.terminate_process(error);
    is_copy_damaged_ = is_damaged;
    is_copy_trimmed_ = is_trimmed;
    should_recheck_copy_ = !is_trimmed;
    recheck_ = {};
    const char* stranded_event = is_trimmed ? "storage_trimmed" : "storage_diverged";
    context_.runtime.log(Severity::warning, is_damaged ? "storage_damaged" : stranded_event, "{}",
                         error.to_string());
  }

  // Prefers a checkpoint unless the team is new. Without a source and without any copy to lose,
  // the node tries the whole stream.
  Task<> rebuild_replica() {
    rebuild_.emplace(context_.runtime.get_time());
    for (uint32_t failure_count = 0;; ++failure_count) {
      const Duration delay = apply_backoff(kMinRebuildDelay, failure_count, kMaxRebuildDelay);
      while (has_unscanned_damaged_copy()) {
        co_await scan_unless_interrupted(wait_for_current_metadata(), kMaxRebuildDelay);
        // A salvage that has begun since the interruption waits for the scan.
        if (context_.views.get() == nullptr || !get_metadata().is_salvage_pending(get_history()))
          break;
      }
      co_await retry_logs_until_metadata_is_current();
      if (replica_ != nullptr) co_return;
      const bool is_replaceable = co_await check_replaceability(closed_copy_);
      if (is_replaceable) co_await try_rebuild();
      if (replica_ == nullptr && delay == kMaxRebuildDelay) co_await recheck_copy();
      if (replica_ != nullptr) co_return;
      co_await sleep_for(delay);
    }
  }

  bool is_log_retry_due(Version forced_version) const {
    return retried_forced_version_ < forced_version &&
           (is_copy_trimmed_ || has_left_before_log_gap_);
  }

  // Whether the closed copy precedes a gap that a forced recovery can shorten.
  bool precedes_log_gap() const {
    const std::vector<Generation>& generations = context_.views.get()->state.generations;
    for (size_t index = 0; index + 1 < generations.size(); ++index) {
      if (generations[index + 1].begin_version <= closed_copy_.point.version) continue;
      const Generation& generation = generations[index];
      const LogGroup& group = generation.log_groups[generation.get_group_index(closed_copy_.team)];
      if (group.last_readable_version.has_value() && !group.forced_version.has_value()) return true;
    }
    return false;
  }

  // A salvage may choose the copy of a former member. As after a restart, the node follows its
  // stored membership until that salvage has ended.
  Task<> retry_logs_as_former_member() {
    if (!has_left_before_log_gap_) co_return;
    const Version forced_version = get_history().forced_timeline.start_version;
    if (!is_log_retry_due(forced_version)) co_return;
    if (get_metadata().is_salvage_pending(get_history()) && !must_quarantine_copy()) {
      const bool can_continue = co_await check_logs(closed_copy_.team, closed_copy_.point);
      if (can_continue) {
        membership_ = store_.get_membership().value_or(Membership());
        const Status status = co_await open_stored_copy();
        if (!status.is_ok()) co_await handle_failure(status.get_error());
      }
    }
    retried_forced_version_ = forced_version;
  }

  Task<> wait_until_log_retry_is_due() {
    while (!is_log_retry_due(get_history().forced_timeline.start_version)) {
      co_await context_.views.wait_for_change();
    }
  }

  // Retries once for each forced recovery. The copy must then stay as the salvage has surveyed it.
  Task<> retry_logs_until_metadata_is_current() {
    co_await context_.views.wait_for_generation(0);
    while (replica_ == nullptr) {
      co_await race(wait_for_current_metadata(), wait_until_log_retry_is_due());
      const Version forced_version = get_history().forced_timeline.start_version;
      if (!is_log_retry_due(forced_version)) co_return;
      co_await retry_logs();
      retried_forced_version_ = forced_version;
    }
  }

  // A log that was unreachable when another reported the trim may still have the copy's position.
  Task<> retry_logs() {
    const bool can_continue = co_await check_logs(closed_copy_.team, closed_copy_.point);
    if (!can_continue) co_return;
    CIRRUS_PROBE("a log continues a trimmed copy");
    const Status status = co_await open_stored_copy();
    if (!status.is_ok()) co_await handle_failure(status.get_error());
  }

  // Returns whether a log serves the stream of `team` after `point`.
  Task<bool> check_logs(TeamId team, HistoryPoint point) {
    const std::optional<bool> can_continue =
        co_await run_with_timeout(can_logs_continue_copy(team, point), kLogRetryTimeout);
    co_return can_continue.value_or(false);
  }

  Task<bool> can_logs_continue_copy(TeamId team, HistoryPoint point) {
    StreamCursor cursor(context_.transport, context_.views, team, point.version,
                        {.local_node = context_.node.id, .timeline = point.timeline});
    while (true) {
      const Result<CursorBatch> next = co_await cursor.read_next();
      if (!next.is_ok() || next->batch.end_version > point.version) co_return next.is_ok();
    }
  }

  Task<> recheck_copy() {
    if (is_copy_trimmed_ && find_membership() == membership_ && !must_quarantine_copy() &&
        !get_metadata().is_salvage_pending(get_history())) {
      co_return co_await retry_logs();
    }
    if (store_.get_membership() == membership_ &&
        get_history().contains(closed_copy_.point, membership_.team) &&
        context_.runtime.get_time() >= recheck_.due_time &&
        std::exchange(should_recheck_copy_, is_copy_damaged_)) {
      co_await verify_stored_copy();
    }
    if (has_unscanned_damaged_copy()) {
      co_await scan_unless_interrupted(wait_for_following_teammate(context_, membership_.team), {});
    }
  }

  bool has_unscanned_damaged_copy() const {
    return (is_copy_damaged_ || has_unconfirmed_damaged_copy_) &&
           store_.get_membership().has_value() && store_.find_scanned_copy() == nullptr &&
           context_.runtime.get_time() >= recheck_.scan_due_time;
  }

  // A scan reads all rows, so it must not delay a rebuild that `interruption` makes possible.
  Task<> scan_unless_interrupted(Task<> interruption, Duration delay) {
    std::optional<Result<std::vector<ShardRecord>>> shards;
    co_await race(std::move(interruption), store_result(scan_for_salvage(delay), shards));
    if (!shards.has_value()) co_await store_.close_copy();
  }

  // Makes surveys find the readable ranges of the damaged copy.
  Task<Result<std::vector<ShardRecord>>> scan_for_salvage(Duration delay) {
    co_await sleep_for(delay);
    Runtime& runtime = context_.runtime;
    const Instant start_time = runtime.get_time();
    const Result<std::vector<ShardRecord>> shards = co_await store_.scan_for_salvage();
    const Instant now = runtime.get_time();
    recheck_.scan_due_time = now + std::max<Duration>(kMaxRecheckDelay, now - start_time);
    if (!shards.is_ok()) {
      runtime.log(Severity::warning, "storage_scan_failed", "{}", shards.get_error().to_string());
      co_return shards;
    }
    const auto is_incomplete = [](const ShardRecord& shard) {
      return shard.state.copy == CopyState::incomplete;
    };
    runtime.log(Severity::warning, "storage_scanned",
                "a salvage can use the damaged copy, except for {} incomplete ranges",
                std::ranges::count_if(*shards, is_incomplete));
    if (!std::exchange(is_monitoring_space_, true)) tasks_.spawn(monitor_conversion_space());
    co_return shards;
  }

  // Runs separately from rebuild_replica(), which is suspended while a salvage is pending.
  Task<> monitor_conversion_space() {
    while (store_.find_scanned_copy() != nullptr) {
      co_await sleep_for(kMaxRebuildDelay);
      co_await store_.recheck_conversion_space();
    }
    is_monitoring_space_ = false;
  }

  Task<> verify_stored_copy() {
    Runtime& runtime = context_.runtime;
    const Instant start_time = runtime.get_time();
    const Status status = co_await open_stored_copy(true);
    if (status.is_ok()) co_return;
    runtime.log(Severity::warning, "storage_recheck_failed", "{}", status.get_error().to_string());
    if (is_copy_damaged_) {
      const Status repair = co_await rebuild_from_readable_rows();
      if (repair.is_ok()) co_return;
      runtime.log(Severity::warning, "storage_repair_failed", "{}", repair.get_error().to_string());
    }
    schedule_recheck(start_time);
  }

  // `start_time` is that of the verification that has just failed.
  void schedule_recheck(Instant start_time) {
    const Instant now = context_.runtime.get_time();
    const Duration delay =
        apply_backoff(kMaxRebuildDelay, recheck_.failure_count++, kMaxRecheckDelay);
    recheck_.due_time = now + std::max<Duration>(delay, now - start_time);
  }

  // Members that are damaged in different rows cannot deliver checkpoints. Each keeps the rows that
  // it can read, and its replica fetches the others.
  Task<Status> rebuild_from_readable_rows() {
    if (find_membership() != membership_ || must_quarantine_copy()) {
      recheck_.readable_ranges.clear();
      co_return make_error(ErrorCode::unavailable, "the copy may not belong to its team's history");
    }
    const std::optional<ShardMap> fetchable_shards =
        co_await query_readable_ranges(context_, *get_metadata().find_team(membership_.team));
    if (!fetchable_shards.has_value()) {
      co_return make_error(ErrorCode::unavailable, "no teammate reports a partly readable copy");
    }
    const Result<std::vector<ShardRecord>> shards = co_await store_.find_readable_shards();
    recheck_.readable_ranges.clear();
    CIRRUS_CO_RETURN_IF_ERROR(shards);
    recheck_.readable_ranges = ShardMap(*shards).list_complete_ranges();
    if (!can_complete_shards(*shards, *fetchable_shards)) {
      co_return make_error(ErrorCode::unavailable,
                           "no teammate has reported the unreadable rows yet");
    }
    const Result<StoredReplica> stored = co_await store_.copy_readable_rows(*fetchable_shards);
    CIRRUS_CO_RETURN_IF_ERROR(stored);
    ++rebuild_count_;
    open_replica(*stored);
    co_return Status();
  }

  Result<ReadableRangesReply> list_readable_ranges(const ReadableRangesRequest& request) const {
    if (is_copy_damaged_ && request.team == membership_.team) {
      return ReadableRangesReply{recheck_.readable_ranges};
    }
    return make_error(ErrorCode::unavailable, "the node has no damaged copy of team {}",
                      request.team);
  }

  Task<> try_rebuild() {
    const Team team = *get_metadata().find_team(membership_.team);
    if (is_former_copy_seed()) co_await try_to_convert_former_copy(team);
    if (replica_ != nullptr) co_return;
    if (is_conversion_due()) co_await try_to_convert_copy(team);
    if (replica_ != nullptr) co_return;
    const bool is_team_new =
        context_.metadata.get_position() - team.created_version <= options_.max_replay_versions;
    const std::optional<Membership> stored = store_.get_membership();
    // A copy from a lost history may hold this team's shards, unless this team is the later one.
    const bool has_copy =
        stored.has_value() &&
        (stored->team == team.id ||
         (team.created_version < get_history().branch_version && must_quarantine_copy()));
    const bool may_replay = !has_copy && !team.seed_version.has_value();
    if (may_replay && is_team_new) co_await try_replay(team);
    if (replica_ == nullptr) co_await copy_from_teammate(team.members);
    if (replica_ == nullptr && may_replay && !is_team_new) co_await try_replay(team);
  }

  bool is_conversion_due() const {
    if (failed_seed_membership_ != membership_) return is_seed();
    return context_.runtime.get_time() >= recheck_.due_time;
  }

  // After a failure, surveys find only the readable ranges here. The next salvage then chooses
  // another copy, or lists the other ranges as a loss.
  Task<> try_to_convert_copy(Team team) {
    const Instant start_time = context_.runtime.get_time();
    const Result<StoredReplica> stored =
        co_await store_.convert_copy(membership_, make_initial_marker(team));
    if (stored.is_ok()) co_return open_replica(*stored);
    std::string reason = stored.get_error().to_string();
    if (stored.has_error(ErrorCode::data_corrupt)) {
      const Result<StoredReplica> readable = co_await convert_readable_rows(team);
      if (readable.is_ok()) co_return open_replica(*readable);
      reason += "; " + readable.get_error().message;
    }
    context_.runtime.log(Severity::error, "storage_seed_failed", "{}; run `cirruskv recover` again",
                         reason);
    if (std::exchange(failed_seed_membership_, membership_) != membership_) {
      closed_copy_ = {};
      co_await handle_failure(stored.get_error());
    }
    schedule_recheck(start_time);
  }

  // The salvage may have surveyed the copy before some of its damage was known. Only the first
  // entry of the stream tells which ranges it expects; the loss of any of those has not been
  // accepted.
  Task<Result<StoredReplica>> convert_readable_rows(Team team) {
    const VersionMarker marker = make_initial_marker(team);
    const Result<std::vector<ShardRecord>> shards = co_await scan_for_salvage({});
    CIRRUS_CO_RETURN_IF_ERROR(shards);
    const std::optional<Result<std::vector<KeyRange>>> ranges = co_await run_with_timeout(
        read_seed_ranges(context_, team.id, {marker.timeline, marker.version}), kLogRetryTimeout);
    if (!ranges.has_value()) {
      co_return make_error(ErrorCode::timed_out, "no log has sent the first entry of team {}",
                           team.id);
    }
    CIRRUS_CO_RETURN_IF_ERROR(*ranges);
    if (!can_restore_ranges(*shards, **ranges)) {
      co_return make_error(ErrorCode::data_corrupt, "team {} needs unreadable rows", team.id);
    }
    CIRRUS_PROBE("the readable rows of a damaged copy seed a team");
    co_return co_await store_.convert_readable_rows(membership_, marker, **ranges);
  }

  // The other copies of the stored copy's team may have been lost since the salvage surveyed them.
  Task<> try_to_convert_former_copy(Team team) {
    co_await record_former_copy();
    const uint64_t id = team.seed_copy_id.value_or(0);
    const Result<StoredReplica> stored = co_await store_.convert_former_copy(
        id, team.seed_version.value_or(0), membership_, make_initial_marker(team));
    if (stored.is_ok()) co_return open_replica(*stored);
    if (!stored.has_error(ErrorCode::file_not_found)) former_copies_.mark_unreadable(id);
    context_.runtime.log(Severity::error, "storage_seed_failed",
                         "{}; restore {}, or run `cirruskv recover` again",
                         stored.get_error().to_string(), get_quarantine_name(id));
  }

  // An empty copy that the logs cannot fill is no replacement for the rows of a former team.
  Task<> try_replay(Team team) {
    const VersionMarker marker = make_initial_marker(team);
    if (store_.get_membership().has_value()) {
      const bool can_replay = co_await check_logs(team.id, {marker.timeline, marker.version});
      if (!can_replay) co_return;
    }
    open_replica(co_await store_.create_empty_copy(membership_, marker));
  }

  VersionMarker make_initial_marker(const Team& team) const {
    const Version version = team.created_version - 1;
    VersionMarker marker{team.id, version, get_history().locate_version(version, team.id).timeline};
    if (team.seed_version.has_value()) {
      marker.uncorrected_seed = {
          team.created_version,
          team.seed_row_version.value_or(RowVersion{*team.seed_version, true}),
          team.seed_fork_tenant_number};
    }
    return marker;
  }

  Task<> delete_abandoned_transfers() {
    while (true) {
      co_await sleep_for(kResumeTimeout);
      if (replica_ != nullptr || membership_.team == kNoTeam) co_await store_.delete_partial_copy();
    }
  }

  // The order is the same after a restart, because only the same source can resume a copy. A
  // released member is down or stalled, and costs its timeouts.
  Task<> copy_from_teammate(std::vector<TeamMember> members) {
    std::ranges::sort(members, {}, [this](const TeamMember& member) {
      return std::tuple(!member.is_ready, member.is_released(), member.node.id ^ context_.node.id);
    });
    for (const TeamMember& member : members) {
      if (member.node.id != context_.node.id) co_await copy_from_source(member.node);
      if (replica_ != nullptr) co_return;
    }
  }

  // Retries for as long as the first attempt has taken, which is what another source must repeat.
  // An attempt longer than kResumeTimeout has made progress, and renews that time.
  Task<> copy_from_source(NodeInfo source) {
    Runtime& runtime = context_.runtime;
    for (std::optional<Instant> deadline;;) {
      const Instant start_time = runtime.get_time();
      const Version start_version = context_.metadata.get_position();
      const Result<StoredReplica> stored =
          co_await store_.fetch_copy(membership_, source, *rebuild_);
      if (stored.is_ok()) {
        CIRRUS_PROBE("storage is rebuilt from a checkpoint");
        ++rebuild_count_;
        co_return open_replica(*stored);
      }
      runtime.log(Severity::info, "storage_copy_failed", "from {}: {}", source.address.to_string(),
                  stored.get_error().to_string());
      const Instant now = runtime.get_time();
      rebuild_->record_failure(now);
      if (stored.has_error(ErrorCode::disk_full)) {
        const bool has_freed_space = co_await try_to_delete_trimmed_copy();
        if (has_freed_space) continue;
      }
      const bool has_own_copy =
          store_.get_membership().value_or(Membership()).team == membership_.team;
      if (now - start_time > kResumeTimeout && !has_own_copy) {
        retained_version_ = std::max(retained_version_, start_version - kMaxCheckpointAge);
      }
      if (!deadline.has_value() || now - start_time > kResumeTimeout) {
        deadline = now + (rebuild_->is_resuming() ? kResumeTimeout
                                                  : std::min(now - start_time, kResumeTimeout));
      }
      if (stored.has_error(ErrorCode::data_corrupt) || now + kMaxRebuildDelay > deadline) co_return;
      co_await sleep_for(kMaxRebuildDelay);
    }
  }

  // Counts the members that must confirm their copies for DeletionPurpose::free_space.
  bool has_majority_of_teammates() const {
    if (find_membership() != membership_) return false;
    std::set<std::string_view> zones;
    for (const TeamMember& member : get_metadata().find_team(membership_.team)->members) {
      if (member.node.id != context_.node.id && !member.is_released())
        zones.insert(member.node.zone);
    }
    return zones.size() > context_.views.get()->state.configuration.replica_count / 2;
  }

  // Makes space for a rebuild if two copies do not fit.
  Task<bool> try_to_delete_trimmed_copy() {
    if (!is_copy_trimmed_ || closed_copy_.ranges.empty() || !has_majority_of_teammates())
      co_return false;
    const bool is_redundant = co_await check_redundancy(closed_copy_, DeletionPurpose::free_space);
    if (!is_redundant) co_return false;
    context_.runtime.log(Severity::warning, "storage_trimmed_copy_deleted",
                         "the disk has no space for a second copy of team {}", membership_.team);
    closed_copy_ = {};
    is_copy_trimmed_ = false;
    co_await store_.delete_copy();
    closed_point_.reset();
    rebuild_.emplace(context_.runtime.get_time());
    co_return true;
  }

  void open_replica(const StoredReplica& stored) {
    context_.runtime.log(Severity::info, "storage_opened", "team {} at version {}",
                         stored.marker.team, stored.marker.version);
    refusing_service_.reset();
    failed_seed_membership_.reset();
    rebuild_.reset();
    is_copy_damaged_ = false;
    has_unconfirmed_damaged_copy_ = false;
    has_unconfirmed_former_copy_ = false;
    is_copy_trimmed_ = false;
    closed_copy_ = {};
    replica_ = std::make_unique<Replica>(context_, options_, stored, former_copies_);
    replica_->request_durability(replaced_durable_version_);
    request_recoverable_copy();
    context_.health_changed.notify_all();
  }

  void close_replica() {
    if (replica_ != nullptr) closed_point_ = replica_->get_committed_point();
    replica_.reset();
    if (!refusing_service_) {
      refusing_service_.emplace(context_.transport, context_.node.id,
                                std::bind_front(&StorageNode::describe_closed_copy, this),
                                std::bind_front(&StorageNode::list_readable_ranges, this),
                                former_copies_);
    }
    context_.health_changed.notify_all();
  }

  CopyDescription describe_closed_copy(const DescribeCopyRequest& request) const {
    const CopyDescription* scanned_copy = store_.find_scanned_copy();
    CopyDescription copy = scanned_copy != nullptr ? *scanned_copy : closed_copy_;
    if (scanned_copy != nullptr && store_.lacks_conversion_space())
      copy = {.lacks_conversion_space = true};
    // Only the rebuild of a member scans.
    copy.is_scan_pending = membership_.team != kNoTeam && has_unscanned_damaged_copy() &&
                           !recheck_.scan_due_time.has_value();
    if (is_log_retry_due(request.forced_version)) copy.state = CopyDescription::State::changing;
    if (is_stranded()) copy.branch_version = store_.get_branch_version();
    const FormerMetadata& former = context_.metadata.get_former_metadata();
    copy.former_metadata_position = former.position;
    if (request.should_list_former_tenants) copy.former_tenants = former.tenants;
    return copy;
  }

  RoleContext context_;
  StorageOptions options_;
  ReplicaStore store_;
  FormerCopyService former_copies_{context_.runtime.get_disk()};
  Membership membership_;
  // Describes the stored copy while it is stranded.
  CopyDescription closed_copy_;
  // Of the replica that was last open. Unset if the stored copy has been unreadable since the
  // start.
  std::optional<HistoryPoint> closed_point_;
  // What the logs must keep while no replica is open.
  Version retained_version_ = 0;
  // The logs may be trimmed to this version of a failed copy, which a checkpoint may precede.
  Version replaced_durable_version_ = 0;
  uint64_t rebuild_count_ = 0;
  std::optional<RebuildProgress> rebuild_;  // Of the running rebuild.
  bool is_quarantining_copy_ = false;
  bool is_copy_damaged_ = false;
  // The ranges of a former membership's damaged copy are unknown, so it is kept, or quarantined
  // when it is replaced, until one member of every team has confirmed an intact copy.
  bool has_unconfirmed_damaged_copy_ = false;
  // Set while a rebuild replaces a copy of another team that may be the last one.
  bool has_unconfirmed_former_copy_ = false;
  // Whether the copy is stranded because a log has trimmed its position.
  bool is_copy_trimmed_ = false;
  // Whether precedes_log_gap() held at the end of a membership. Reset after delete_unused_copy().
  bool has_left_before_log_gap_ = false;
  // The start version of the last forced recovery after which the node has retried the logs.
  Version retried_forced_version_ = 0;
  // A read error may have been transient, and a view outdated. If no teammate helps, the node
  // verifies its own copy: repeatedly if it is damaged, and otherwise once.
  bool should_recheck_copy_ = false;
  RecheckState recheck_;
  bool is_monitoring_space_ = false;
  // The membership for which the conversion of the stored copy has failed.
  std::optional<Membership> failed_seed_membership_;
  bool has_reached_read_version_ = false;

  // Exactly one of the two serves the node's storage endpoint.
  std::optional<RefusingService> refusing_service_;
  std::unique_ptr<Replica> replica_;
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
