#include "roles/storage/transfer/dropped_row_deleter.h"

#include "cluster/disaster_recovery/quarantine.h"
#include "roles/storage/transfer/copy_confirmation.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

// One confirmation suffices for rows that make way for a fetch, and for those of a cancelled move:
// their deletion leaves the range with all the copies that it had before that move.
DeletionPurpose choose_deletion_purpose(const ShardMap& shards, const KeyRange& range) {
  const bool is_replaceable =
      std::ranges::all_of(shards.list_intersecting(range), [](const ShardRecord& part) {
        return part.state.copy == CopyState::incomplete || part.state.was_never_owned;
      });
  return is_replaceable ? DeletionPurpose::replace_copy : DeletionPurpose::free_space;
}

}  // namespace

// Each shard is confirmed by itself, so that an unavailable team delays no other deletion.
Task<> DroppedRowDeleter::delete_dropped_rows() {
  // The first version of a seeded team restores dropped rows, and the copy may be just before it.
  co_await state_.versions.wait_until_applied(state_.versions.get_durable() + 1, kNoTimeout);
  while (true) {
    const std::vector<HeldRange> shards = list_dropped_shards();
    if (shards.empty()) co_await applier_.wait_for_shard_change();
    for (const HeldRange& shard : shards) {
      // A recovery plan may need the rows for as long as the disk shows them as a current copy.
      // A batch that waits for space is the exception, because it may need this deletion.
      state_.versions.request_durability(shard.dropped_version);
      const bool is_persisted = state_.versions.get_durable() >= shard.dropped_version;
      if (!is_persisted && !state_.memory.is_batch_awaiting_space()) continue;
      const std::vector<HeldRange> ranges{shard};
      const DeletionPurpose purpose =
          choose_deletion_purpose(state_.shards.get_latest(), shard.range);
      const bool is_confirmed =
          co_await confirm_other_copies(state_.context, ranges, shard.dropped_version, purpose);
      if (!is_confirmed) continue;
      if (may_hold_lost_rows(shard)) co_await quarantine_dropped_rows();
      FairSemaphore::Permit lock(applier_.get_writer_lock(), 0);
      co_await lock.wait_until_granted();
      if (may_hold_lost_rows(shard)) continue;
      applier_.clear_dropped_rows(shard.range, state_.versions.get_applied() + 1,
                                  shard.dropped_version);
    }
    co_await sleep_for(kConfirmationInterval);
  }
}

// After a salvage, the owner may confirm a range that is empty, or older than the dropped rows.
bool DroppedRowDeleter::may_hold_lost_rows(const HeldRange& dropped) const {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  return metadata.is_salvage_pending(state_.context.views.get()->state.history) ||
         (quarantined_version_ < dropped.dropped_version &&
          dropped.dropped_version < metadata.get_last_replacement_version());
}

// Quarantines a checkpoint of the engine, once for each salvage.
Task<> DroppedRowDeleter::quarantine_dropped_rows() {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  if (metadata.is_salvage_pending(state_.context.views.get()->state.history)) co_return;
  const Version version = metadata.get_last_replacement_version();
  state_.versions.request_durability(version);
  co_await state_.versions.wait_until_durable(version);
  Runtime& runtime = state_.get_runtime();
  const uint64_t id = runtime.get_random().draw_bits();
  Task<Status> job = run_when_space_permits(
      runtime, DiskLane::storage_background,
      [&file_system = runtime.get_disk().get_file_system(), engine = state_.engine, id] {
        return quarantine_checkpoint(file_system, *engine, id);
      });
  const Status status = co_await std::move(job);
  if (!status.is_ok()) co_return state_.termination.fail(status.get_error());
  quarantined_version_ = version;
  runtime.log(Severity::error, "storage_quarantined",
              "a salvage may have lost rows that had left team {}; a checkpoint is now in {}{:x}",
              state_.team, kQuarantinePrefix, id);
}

std::vector<HeldRange> DroppedRowDeleter::list_dropped_shards() const {
  std::vector<HeldRange> dropped;
  const RangeMap<Shard>& shards = state_.context.metadata.get_metadata().get_shards();
  for (const auto& [range, state] : state_.shards.get_latest().list_records()) {
    if (state.dropped_version == 0) continue;
    for (const auto shard : shards.find_intersecting(range.begin, range.end)) {
      dropped.push_back({shard.get_range().intersect(range), false, true, state.dropped_version});
    }
  }
  return dropped;
}

}  // namespace cirrus::storage
