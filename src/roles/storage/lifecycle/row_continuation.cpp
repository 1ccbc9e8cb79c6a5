#include "roles/storage/lifecycle/row_continuation.h"

#include <functional>
#include <map>

#include "base/probe.h"
#include "cluster/disaster_recovery/quarantine.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/atomic_operation_list.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

constexpr Duration kBatchTimeout = 10s;

// The net effect of consecutive mutations on one range.
class RangeChanges {
 public:
  explicit RangeChanges(KeyRange range) : range_(std::move(range)) {}

  void add_mutation(const MutationView& mutation) {
    if (mutation.type == MutationType::control) return;
    if (mutation.type == MutationType::clear_range)
      return clear_range(range_.intersect({Bytes(mutation.key), Bytes(mutation.value)}));
    if (!range_.contains(mutation.key)) return;
    RowChange& change = rows_[Bytes(mutation.key)];
    if (is_atomic_operation(mutation.type))
      return change.operations.push_back(mutation.type, mutation.value);
    change = {.is_replaced = true};
    if (mutation.type == MutationType::set) change.value = Bytes(mutation.value);
  }

  bool is_empty() const { return rows_.empty() && cleared_ranges_.empty(); }

  EngineBatch to_batch() const {
    EngineBatch batch{.cleared_ranges = cleared_ranges_};
    for (const auto& [key, change] : rows_) {
      if (!change.is_replaced) {
        batch.add_copied_row(MutationType::merge, key, change.operations.get_encoded());
        continue;
      }
      const std::optional<Bytes> value = change.operations.apply_to(change.value);
      batch.add_copied_row(value ? MutationType::set : MutationType::clear, key,
                           value.value_or(Bytes()));
    }
    return batch;
  }

 private:
  // `operations` apply to `value` if `is_replaced`, and otherwise to the stored value.
  struct RowChange {
    bool is_replaced = false;
    std::optional<Bytes> value;
    AtomicOperationList operations;
  };

  void clear_range(const KeyRange& range) {
    if (range.is_empty()) return;
    rows_.erase(rows_.lower_bound(range.begin), rows_.lower_bound(range.end));
    cleared_ranges_.push_back({range.begin, range.end});
  }

  KeyRange range_;
  KeyRangeList cleared_ranges_;
  std::map<Bytes, RowChange> rows_;
};

class RowContinuation {
 public:
  // Makes later descriptions of the copy report the given ranges, which its engine has.
  using RangeRecorder = std::function<Task<Status>(std::vector<HeldRange>)>;

  RowContinuation(const RoleContext& context, const StoredReplica& copy,
                  RangeRecorder record_ranges)
      : context_(context),
        engine_(copy.engine),
        shards_(copy.shards),
        record_ranges_(std::move(record_ranges)) {}

  Task<Status> apply_segments(std::vector<StreamSegment> segments) {
    // An interrupted continuation may have written a batch without recording it.
    Status status = co_await record_ranges_(shards_.list_held_ranges());
    for (const StreamSegment& segment : segments) {
      if (!status.is_ok()) break;
      status = co_await apply_segment(segment);
    }
    co_return status;
  }

 private:
  Task<Status> apply_segment(StreamSegment segment) {
    for (const ShardRecord& part : shards_.list_intersecting(segment.range)) {
      const bool is_complete = part.state.copy == CopyState::complete;
      const Version version = is_complete ? segment.begin_version : part.state.dropped_version - 1;
      if (version < segment.begin_version) {
        co_return make_error(ErrorCode::wrong_shard, "the copy lacks {} at version {}",
                             part.range.to_string(), segment.begin_version);
      }
      const Status status =
          co_await replay_stream(part, segment.stream, version, segment.end_version);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Task<Status> replay_stream(ShardRecord part, StreamId stream, Version version,
                             Version end_version) {
    if (part.state.copy == CopyState::complete) part.state.copy = CopyState::incomplete;
    part.state.last_stream = stream;
    StreamCursor cursor(context_.transport, context_.views, stream, version,
                        {.is_committed_only = true, .local_node = context_.node.id});
    while (version < end_version) {
      const std::optional<Result<CursorBatch>> next =
          co_await run_with_timeout(cursor.read_next(), kBatchTimeout);
      if (!next.has_value()) {
        co_return make_error(ErrorCode::timed_out, "no log supplies stream {} after version {}",
                             stream, version);
      }
      CIRRUS_CO_RETURN_IF_ERROR(*next);
      version = std::min((*next)->batch.end_version, end_version);
      RangeChanges changes(part.range);
      for (const StreamEntry& entry : (*next)->batch.entries) {
        if (entry.version > version) break;
        for (MutationList::Iterator mutation(entry.payload); mutation != std::default_sentinel;
             ++mutation) {
          changes.add_mutation(*mutation);
        }
      }
      if (changes.is_empty() && version < end_version) continue;
      part.state.dropped_version = version + 1;
      const Status status = co_await write_changes(part, changes.to_batch());
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  Task<Status> write_changes(ShardRecord part, EngineBatch batch) {
    shards_.assign(part.range, part.state);
    add_shard_map(batch, shards_);
    auto job = context_.runtime.get_disk().run(
        DiskLane::storage_write,
        [engine = engine_, batch = std::make_shared<EngineBatch>(std::move(batch))]() -> Status {
          CIRRUS_RETURN_IF_ERROR(write_batch(*engine, *batch));
          // A batch may compact, and a closed copy has no EngineMaintenance.
          Result<bool> has_deleted = true;
          while (has_deleted.is_ok() && *has_deleted) has_deleted = engine->delete_obsolete_file();
          return has_deleted.has_error(ErrorCode::disk_full) ? Status() : has_deleted.to_status();
        });
    const Status status = co_await job;
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return co_await record_ranges_(shards_.list_held_ranges());
  }

  const RoleContext& context_;
  std::shared_ptr<Engine> engine_;
  ShardMap shards_;
  RangeRecorder record_ranges_;
};

Task<Status> record_stale_ranges(ReplicaLifecycle& lifecycle, std::vector<HeldRange> ranges) {
  lifecycle.record_stale_ranges(std::move(ranges));
  co_return Status();
}

Task<Status> apply_message(ReplicaHost& host, ContinueRowsMessage message) {
  Result<StoredReplica> copy = co_await host.get_store().open_copy(/*should_verify=*/false);
  CIRRUS_CO_RETURN_IF_ERROR(copy);
  if (copy->marker.version != message.copy_version) {
    co_return make_error(ErrorCode::data_corrupt, "the copy has version {}, expected version {}",
                         copy->marker.version, message.copy_version);
  }
  RowContinuation continuation(host.get_context(), *copy, [&host](std::vector<HeldRange> ranges) {
    return record_stale_ranges(host.get_lifecycle(), std::move(ranges));
  });
  co_return co_await continuation.apply_segments(std::move(message.segments));
}

Task<Status> apply_to_former_copy(ReplicaHost& host, const OpenedFormerCopy& former,
                                  std::vector<StreamSegment> segments) {
  RowContinuation continuation(
      host.get_context(), former.stored, [&](std::vector<HeldRange> ranges) {
        FormerCopy copy = former.copy;
        copy.description.ranges = std::move(ranges);
        return host.get_store().update_former_copy(former.options.directory, std::move(copy));
      });
  co_return co_await continuation.apply_segments(std::move(segments));
}

Task<Status> continue_former_copy(ReplicaHost& host, ContinueFormerCopyMessage message) {
  const Mutex::Guard guard = co_await host.get_former_copies().lock_engines();
  if (host.get_context().views.get() == nullptr || !host.is_lossy_recovery_pending())
    co_return Status();
  CIRRUS_PROBE("a recovery plan continues a quarantined copy from the logs");
  host.get_context().runtime.log(Severity::info, "storage_continuation_started",
                                 "{} reads {} stream segments", get_quarantine_name(message.id),
                                 message.rows.segments.size());
  ReplicaStore& store = host.get_store();
  Result<OpenedFormerCopy> former =
      co_await store.open_former_copy(message.id, message.rows.copy_version);
  if (!former.is_ok()) {
    host.get_former_copies().record_failure(message.id, message.rows.copy_version,
                                            former.get_error());
    co_return former.get_error();
  }
  const Status status =
      co_await apply_to_former_copy(host, *former, std::move(message.rows.segments));
  if (status.has_error(ErrorCode::data_corrupt))
    host.get_former_copies().record_failure(message.id, message.rows.copy_version,
                                            status.get_error());
  co_await store.close_engine(std::move(former->stored.engine));
  co_return status;
}

void log_failure(const RoleContext& context, const Status& status) {
  context.runtime.log(Severity::warning, "storage_continuation_failed", "{}",
                      status.get_error().to_string());
}

}  // namespace

Task<> continue_moved_rows(ReplicaHost& host) {
  CIRRUS_PROBE("a recovery plan continues moved rows from another stream");
  const Status status = co_await apply_message(host, host.take_continuation());
  co_await host.get_store().close_copy();
  if (status.is_ok()) co_return;
  log_failure(host.get_context(), status);
  if (!status.has_error(ErrorCode::data_corrupt)) {
    co_await sleep_for(kMaxRebuildDelay);
    co_return;
  }
  ReplicaLifecycle& lifecycle = host.get_lifecycle();
  if (lifecycle.get_phase() == ReplicaPhase::former)
    lifecycle.resume_membership(*host.get_store().get_membership());
  lifecycle.record_damage();
}

Task<> continue_former_copies(ReplicaHost& host) {
  while (true) {
    ContinueFormerCopyMessage message = co_await host.get_former_copies().take_continuation();
    const Status status = co_await continue_former_copy(host, std::move(message));
    if (status.is_ok()) continue;
    log_failure(host.get_context(), status);
    co_await sleep_for(kMaxRebuildDelay);
  }
}

}  // namespace cirrus::storage
