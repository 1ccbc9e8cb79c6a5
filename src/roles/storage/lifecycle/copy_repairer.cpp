#include "roles/storage/lifecycle/copy_repairer.h"

#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/combinators.h"

namespace cirrus::storage {

Task<> CopyRepairer::verify_copy() {
  Runtime& runtime = context_.runtime;
  const Instant start_time = runtime.get_time();
  const Result<StoredReplica> stored = co_await store_.open_copy(/*should_verify=*/true);
  if (stored.is_ok()) co_return host_.open_replica(*stored);
  runtime.log(Severity::warning, "storage_recheck_failed", "{}", stored.get_error().to_string());
  if (lifecycle_.is_damaged()) {
    const Status repair = co_await rebuild_from_readable_rows();
    if (repair.is_ok()) co_return;
    runtime.log(Severity::warning, "storage_repair_failed", "{}", repair.get_error().to_string());
  }
  lifecycle_.record_failed_verification(start_time, runtime.get_time());
}

// Members that are damaged in different rows cannot deliver checkpoints. Each keeps the rows that
// it can read, and its replica fetches the others.
Task<Status> CopyRepairer::rebuild_from_readable_rows() {
  if (!host_.is_membership_current() || host_.must_quarantine_copy()) {
    host_.set_readable_ranges({});
    co_return make_error(ErrorCode::unavailable, "the copy may not belong to its team's history");
  }
  const std::optional<ShardMap> fetchable_shards = co_await query_readable_ranges(
      context_, *context_.metadata.get_metadata().find_team(lifecycle_.get_membership().team));
  if (!fetchable_shards.has_value()) {
    co_return make_error(ErrorCode::unavailable, "no teammate reports a partly readable copy");
  }
  const Result<std::vector<ShardRecord>> shards = co_await store_.find_readable_shards();
  host_.set_readable_ranges({});
  CIRRUS_CO_RETURN_IF_ERROR(shards);
  host_.set_readable_ranges(ShardMap(*shards).list_complete_ranges());
  if (!can_complete_shards(*shards, *fetchable_shards)) {
    co_return make_error(ErrorCode::unavailable,
                         "no teammate has reported the unreadable rows yet");
  }
  const Result<StoredReplica> stored = co_await store_.copy_readable_rows(*fetchable_shards);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  host_.open_rebuilt_replica(*stored);
  co_return Status();
}

Task<> CopyRepairer::scan_unless_interrupted(Task<> interruption, Duration delay) {
  co_await race(std::move(interruption), scan_copy(delay));
  co_await store_.close_copy();
}

Task<> CopyRepairer::scan_copy(Duration delay) {
  co_await sleep_for(delay);
  Runtime& runtime = context_.runtime;
  const Instant start_time = runtime.get_time();
  const Result<std::vector<ShardRecord>> shards = co_await store_.scan_for_salvage();
  lifecycle_.record_scan(shards.is_ok(), start_time, runtime.get_time());
  if (!shards.is_ok()) {
    runtime.log(Severity::warning, "storage_scan_failed", "{}", shards.get_error().to_string());
    co_return;
  }
  const auto is_incomplete = [](const ShardRecord& shard) {
    return shard.state.copy == CopyState::incomplete;
  };
  runtime.log(Severity::warning, "storage_scanned",
              "a salvage can use the damaged copy, except for {} incomplete ranges",
              std::ranges::count_if(*shards, is_incomplete));
  scan_ended_.notify_all();
}

Task<> CopyRepairer::extract_readable_rows() {
  CIRRUS_ASSERT(host_.is_extraction_accepted());
  const Result<StoredReplica> stored = co_await store_.extract_readable_rows();
  if (!stored.is_ok()) {
    context_.runtime.log(Severity::error, "storage_seed_failed", "{}; run `cirruskv recover` again",
                         stored.get_error().to_string());
    // Further damage gives the copy another `scan_id`, which the plan does not list.
    co_return co_await scan_copy(kMaxRebuildDelay);
  }
  CIRRUS_PROBE("the readable rows of a damaged copy become a replica");
  lifecycle_.record_stored_engine(store_.get_engine_id());
  lifecycle_.resume_membership(*store_.get_membership());
  host_.open_rebuilt_replica(*stored);
}

Task<> CopyRepairer::monitor_conversion_space() {
  while (true) {
    if (store_.find_scanned_copy() == nullptr) co_await scan_ended_.wait();
    co_await sleep_for(kMaxRebuildDelay);
    co_await store_.recheck_conversion_space();
  }
}

Task<> CopyRepairer::repair_former_copies() {
  FormerCopyService& copies = host_.get_former_copies();
  while (true) {
    const auto [id, version] = co_await copies.take_damaged_copy();
    const Mutex::Guard guard = co_await copies.lock_engines();
    const Status status = co_await store_.extract_former_copy(id, version);
    if (status.has_error(ErrorCode::file_not_found)) continue;
    if (!status.is_ok()) copies.mark_unreadable(id);
    context_.runtime.log(Severity::error, "storage_former_copy_damaged", "{} is damaged; {}",
                         get_quarantine_name(id),
                         status.is_ok()
                             ? "run `cirruskv recover` again to use its readable rows"
                             : "its rows cannot be extracted: " + status.get_error().to_string());
  }
}

}  // namespace cirrus::storage
