#include "roles/storage/replica.h"

#include "base/probe.h"
#include "roles/storage/transfer/copy_confirmation.h"

namespace cirrus::storage {

Replica::Replica(const RoleContext& context, const StorageOptions& options,
                 const StoredReplica& stored, FormerCopyService& former_copies)
    : state_(context, options, stored),
      persister_(state_, reader_, scrubber_, stored),
      tasks_(context.runtime.get_scheduler()),
      service_(std::in_place, context.transport, context.node.id) {
  read_service_.add_handlers(*service_);
  row_sizes_.add_handlers(*service_);
  shard_service_.add_handlers(*service_);
  checkpoint_sender_.add_handlers(*service_);
  scrubber_.add_handlers(*service_);
  converter_.add_handlers(*service_);
  former_copies.add_handlers(*service_);
  service_->add_handler(this, &Replica::handle_describe_copy);
  service_->add_handler(this, &Replica::handle_persist_early);
  tasks_.spawn(applier_.follow_stream(stored.spool));
  tasks_.spawn(dropped_row_deleter_.delete_dropped_rows());
  tasks_.spawn(applier_.decay_recent_bytes());
  tasks_.spawn(persister_.persist_batches());
  tasks_.spawn(state_.memory.evict_rows());
  tasks_.spawn(persister_.adapt_budget());
  tasks_.spawn(fetcher_.fetch_incomplete_ranges());
  tasks_.spawn(scrubber_.scrub_continuously());
  tasks_.spawn(converter_.convert_copy());
  tasks_.spawn(detect_lost_logs());
}

// If the logs of an ended generation are gone, no trim tells this copy to rebuild: a team without a
// current majority releases no member. The rebuild keeps this copy until the new one is verified.
Task<> Replica::detect_lost_logs() {
  constexpr Duration kLogAbsenceTimeout = 90s;
  constexpr Duration kCheckInterval = 15s;
  VersionTracker& versions = state_.versions;
  ViewHolder& views = state_.context.views;
  co_await views.wait_for_generation(0);
  for (Duration stall{};;) {
    const Version begin_version = views.get()->get_generation().begin_version;
    const Version position = versions.get_applied();
    if (position >= begin_version) {
      stall = {};
      co_await views.wait_for_change();
      continue;
    }
    co_await versions.wait_until_durable(begin_version, kCheckInterval);
    stall = versions.get_applied() == position ? stall + kCheckInterval : 0s;
    if (stall < kLogAbsenceTimeout) continue;
    versions.request_immediate_durability();
    const auto is_stalled = [&] {
      return versions.get_applied() == position && versions.get_durable() == position &&
             !state_.termination.is_stranded() &&
             !state_.context.metadata.get_metadata().is_salvage_pending(views.get()->state.history);
    };
    if (!is_stalled()) continue;
    const bool has_later_copy = co_await confirm_other_copies(
        state_.context, describe_copy().ranges, views.get()->get_generation().start_version,
        DeletionPurpose::replace_copy);
    if (!has_later_copy || !is_stalled() || describe_copy().ranges.empty()) continue;
    CIRRUS_PROBE("a copy gives up the logs of an ended generation");
    co_return state_.termination.fail(make_error(
        ErrorCode::stream_trimmed, "no log has served stream {} after version {} for {} s",
        state_.team, position, to_seconds(kLogAbsenceTimeout)));
  }
}

void Replica::prepare_for_exit() {
  service_.reset();
  persister_.end_pacing();
  state_.versions.request_immediate_durability();
}

CopyDescription Replica::describe_copy() const {
  using enum CopyDescription::State;
  const Version version = state_.versions.get_committed();
  const bool is_following =
      state_.versions.is_following_stream() && !state_.termination.is_stranded();
  CopyDescription copy{is_following ? following : changing, state_.team, get_committed_point()};
  copy.ranges = state_.shards.get_at(version).list_held_ranges();
  copy.is_durable = state_.versions.get_durable() == version;
  copy.tenants = state_.tenants.list_tenants(version);
  if (!state_.context.witness.has_seen_running_generation())
    copy.max_unpersisted_duration = persister_.get_max_unpersisted_duration();
  copy.uncorrected_seed = state_.versions.get_uncorrected_seed(version);
  copy.unsalvaged_fork = state_.versions.find_unsalvaged_fork(version);
  return copy;
}

void Replica::handle_persist_early(const PersistEarlyMessage& /*message*/) {
  request_durability(state_.versions.get_window_start());
}

Result<CopyDescription> Replica::handle_describe_copy(const DescribeCopyRequest& request) {
  // A node that has restarted since the inventory must first replay what only the logs hold.
  const VersionTracker& versions = state_.versions;
  if (request.should_strand && versions.is_following_stream() &&
      versions.get_committed() >= versions.get_followed_history().forced_timeline.start_version) {
    strand("a salvage needs the copy");
  }
  if (request.should_persist) {
    applier_.commit_received_versions(request.kept_point);
    state_.versions.request_immediate_durability();
  }
  CopyDescription copy = describe_copy();
  if (request.should_list_former_tenants) {
    copy.former_tenants = state_.context.metadata.get_last_known_metadata().tenants;
  }
  return copy;
}

StorageProgress Replica::get_progress() const {
  const Version durable_version = state_.versions.get_durable();
  // A full read window is no backlog, because the node can shrink it at any time.
  const uint64_t window_bytes = state_.rows.get_window_bytes();
  const uint64_t max_window_bytes = state_.memory.get_budget().get_max_window_bytes();
  return {.team = state_.team,
          .has_complete_copy =
              !state_.termination.is_stranded() && state_.shards.is_owned_data_recoverable(),
          .applied_version = state_.versions.get_applied(),
          .committed_version = state_.versions.get_committed(),
          .durable_version = durable_version,
          .retained_version = durable_version,
          .stored_bytes = persister_.get_stored_bytes(),
          .queued_bytes = window_bytes - std::min(window_bytes, max_window_bytes),
          .unpersisted_bytes = state_.rows.get_unpersisted_bytes() + applier_.get_recent_bytes(),
          .timeline = get_committed_point().timeline,
          .fetch_stall = fetcher_.get_stall(),
          .unconverted_bytes = converter_.get_unconverted_bytes(),
          .is_converting = converter_.is_converting(),
          .file_bytes = persister_.get_file_bytes()};
}

std::vector<Metric> Replica::get_metrics() const {
  std::vector<Metric> metrics = {
      make_metric("reads_total", read_service_.get_read_count()),
      make_metric("engine_reads_total", reader_.get_engine_read_count()),
      make_metric("disk_reads_total", reader_.get_disk_read_count()),
      make_metric("rejected_reads_total", read_service_.get_rejected_read_count()),
      make_metric("mutations_total", applier_.get_mutation_count()),
      make_metric("persisted_rows_total", persister_.get_persisted_row_count()),
      make_metric("expired_keys_total", sweeper_.get_expired_key_count()),
      make_metric("fetched_bytes_total", fetcher_.get_fetched_bytes()),
      make_metric("transfer_limit_bytes_per_second", state_.transfers.get_bytes_per_second()),
      make_metric("pending_reads", read_service_.get_pending_read_count()),
      make_metric("watches", read_service_.get_watch_count()),
      make_metric("unpersisted_bytes", state_.rows.get_unpersisted_bytes()),
      make_metric("value_cache_bytes", state_.rows.get_value_cache().get_memory_bytes()),
      make_metric("memory_rows", state_.rows.get_row_count()),
      make_metric("memory_bytes", state_.rows.get_memory_bytes())};
  read_service_.append_histograms(metrics);
  return metrics;
}

}  // namespace cirrus::storage
