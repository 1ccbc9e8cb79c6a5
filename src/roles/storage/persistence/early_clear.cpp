#include "roles/storage/persistence/early_clear.h"

#include "base/keep_largest.h"
#include "base/probe.h"
#include "cluster/streams/stream_cursor.h"
#include "roles/storage/persistence/disk_format.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {
namespace {

// Bounds the shard map, which is stored as one value.
constexpr size_t kMaxClearCount = 64;

// A reopening interrupts the reads, so it must save this fraction of a full batch.
constexpr uint64_t kMinGainDivisor = 8;

// The sample of the stream's sets covers 16 full batches.
constexpr uint64_t kSamplesPerBatch = 64;
constexpr size_t kMaxSampleCount = 1024;

constexpr size_t kMaxPointClearSampleCount = 2 * kMaxClearCount;
constexpr Duration kSearchInterval = 500ms;

// The reopening discards versions from the memory, so the logs must have answered this recently.
constexpr Duration kMaxDeliveryAge = 2s;

bool is_point_clear(const MutationView& mutation) {
  return mutation.key.size() >= kTenantPrefixBytes &&
         (mutation.type == MutationType::clear ||
          (mutation.type == MutationType::clear_range &&
           KeyRangeView{mutation.key, mutation.value}.is_single_key()));
}

// Returns a part of the cleared range whose bounds a recovery plan can use as shard boundaries, or
// nothing for a clear of outcomes.
std::optional<KeyRange> find_clearable_range(const MutationView& clear) {
  if (clear.key.size() < kTenantPrefixBytes ||
      std::max(clear.key.size(), clear.value.size()) > kTenantPrefixBytes + kMaxKeyBytes) {
    return std::nullopt;
  }
  const TenantId tenant = get_tenant_of_key(clear.key);
  if (is_outcome_bucket(tenant) || KeyRangeView{clear.key, clear.value}.is_single_key())
    return std::nullopt;
  KeyRange range{Bytes(clear.key),
                 std::min(Bytes(clear.value), make_absolute_key(tenant, kRelativeKeyEnd))};
  return range.is_empty() ? std::nullopt : std::optional(std::move(range));
}

}  // namespace

ClearLookahead::ClearLookahead(ReplicaState& state, RowReader& reader)
    : state_(state),
      reader_(reader),
      batch_bytes_(MemoryBudget(state.options.memory_bytes).get_batch_bytes()),
      tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(read_stream());
  tasks_.spawn(find_emptied_ranges());
}

// It ends at any error of the stream, which the replica's own cursor handles.
Task<> ClearLookahead::read_stream() {
  const RoleContext& context = state_.context;
  const Version position = state_.versions.get_durable();
  StreamCursor cursor(context.transport, context.views, state_.team, position,
                      {.is_committed_only = true,
                       .local_node = context.node.id,
                       .timeline = state_.versions.locate_version(position).timeline});
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) break;
    last_delivery_time_ = context.runtime.get_time();
    std::vector<Span> clears;
    for (const StreamEntry& entry : next->batch.entries) {
      scan_entry(entry, clears);
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    scanned_version_ = std::max(scanned_version_, next->batch.end_version);
    co_await add_clears(std::move(clears));
  }
  has_stream_ended_ = true;
  largest_clears_.clear();
}

Task<> ClearLookahead::add_clears(std::vector<Span> clears) {
  if (clears.empty()) co_return;
  const std::vector<uint64_t> sizes = co_await estimate_stored_bytes(clears);
  if (has_stream_ended_) co_return;
  for (size_t index = 0; index < clears.size(); ++index) {
    const uint64_t byte_count = sizes[index] + estimate_stream_bytes(clears[index]);
    if (byte_count > 0) largest_clears_.push_back({std::move(clears[index]), byte_count});
  }
  keep_largest(largest_clears_, kMaxClearCount, &Clear::byte_count);
}

void ClearLookahead::sample_point_clear(BytesView key, Version version) {
  if (is_outcome_bucket(get_tenant_of_key(key)) || point_clear_count_++ % point_clear_stride_ != 0)
    return;
  sampled_point_clears_.push_back({Bytes(key), version});
  if (sampled_point_clears_.size() < kMaxPointClearSampleCount) return;
  for (size_t index = 1; index < kMaxPointClearSampleCount / 2; ++index) {
    sampled_point_clears_[index] = std::move(sampled_point_clears_[2 * index]);
  }
  sampled_point_clears_.resize(kMaxPointClearSampleCount / 2);
  point_clear_stride_ *= 2;
}

// The newest clears come first, because their ranges may contain those of the others.
Task<> ClearLookahead::find_emptied_ranges() {
  while (!has_stream_ended_) {
    co_await sleep_for(kSearchInterval);
    const Version current_version = scanned_version_;
    if (sampled_point_clears_.empty() || current_version < state_.get_oldest_readable_version())
      continue;
    const auto last_versions = last_clear_versions_;
    std::vector<SampledKey> samples = std::exchange(sampled_point_clears_, {});
    point_clear_count_ = 0;
    point_clear_stride_ = 1;
    const VersionTracker::Hold hold(state_.versions, state_.get_oldest_readable_version());
    const Status status = co_await reader_.wait_for_version({current_version, true});
    std::vector<Span> clears;
    for (; status.is_ok() && !samples.empty(); samples.pop_back()) {
      const Bytes& key = samples.back().key;
      const auto contains_key = [&](const Span& clear) { return clear.range.contains(key); };
      if (std::ranges::any_of(clears, contains_key)) continue;
      // A clear may have left the read window. The current rows are still those of its version if
      // neither its tenant nor the shards have changed since.
      const auto last = last_versions.find(get_tenant_of_key(key));
      const bool is_current = last != last_versions.end() &&
                              state_.shards.get_change_version(current_version) < last->second;
      const Version version = is_current ? last->second : samples.back().version;
      std::optional<KeyRange> range =
          co_await find_empty_range_around(key, is_current ? current_version : version);
      if (range.has_value()) clears.push_back({*std::move(range), version});
    }
    co_await add_clears(std::move(clears));
  }
}

// Returns nothing unless the replica can read the committed `version`.
Task<std::optional<KeyRange>> ClearLookahead::find_empty_range_around(Bytes key, Version version) {
  if (!state_.check_readable({}, {}, version).is_ok()) co_return std::nullopt;
  KeyRange range;
  const KeyRange tenant_range = get_tenant_range(get_tenant_of_key(key));
  for (const ShardRecord& part : state_.shards.get_at(version).list_intersecting(tenant_range)) {
    if (part.range.contains(key)) range = part.range;
  }
  if (range.is_empty()) co_return std::nullopt;
  for (const bool is_reverse : {false, true}) {
    RangeScan scan{is_reverse ? KeyRange{range.begin, key} : KeyRange{key, range.end},
                   {version, true},
                   {.row_count = 1},
                   is_reverse};
    const auto exclude_row = [&](BytesView row_key, BytesView /*value*/) {
      (is_reverse ? range.begin : range.end) = is_reverse ? get_key_after(row_key) : Bytes(row_key);
      return false;
    };
    const Status scanned = co_await reader_.scan(scan, exclude_row);
    if (!scanned.is_ok()) co_return std::nullopt;
  }
  co_return find_clearable_range({MutationType::clear_range, range.begin, range.end});
}

// A transaction with more than kMaxClearCount clears has the chance of its first ones.
void ClearLookahead::scan_entry(const StreamEntry& entry, std::vector<Span>& clears) {
  const size_t max_count = clears.size() + kMaxClearCount;
  scanned_version_ = entry.version;
  for (MutationList::Iterator mutation(entry.payload); mutation != std::default_sentinel;
       ++mutation) {
    if (mutation->type == MutationType::clear_range && clears.size() < max_count) {
      if (std::optional<KeyRange> range = find_clearable_range(*mutation))
        clears.push_back({*std::move(range), entry.version});
    }
    if (mutation->type != MutationType::control && mutation->key.size() >= kTenantPrefixBytes) {
      const TenantId tenant = get_tenant_of_key(mutation->key);
      if (is_point_clear(*mutation)) {
        sample_point_clear(mutation->key, entry.version);
        last_clear_versions_[tenant] = entry.version;
      } else if (const auto last = last_clear_versions_.find(tenant);
                 last != last_clear_versions_.end() && last->second < entry.version) {
        last_clear_versions_.erase(last);
      }
    }
    if (mutation->type != MutationType::set) continue;
    const uint64_t stride_bytes = batch_bytes_ / kSamplesPerBatch + 1;
    for (unsampled_bytes_ += mutation->key.size() + mutation->value.size();
         unsampled_bytes_ >= stride_bytes && sampled_sets_.size() < kMaxSampleCount;
         unsampled_bytes_ -= stride_bytes) {
      sampled_sets_.push_back({Bytes(mutation->key), entry.version});
    }
  }
}

Task<std::vector<uint64_t>> ClearLookahead::estimate_stored_bytes(std::vector<Span> clears) {
  const auto job = state_.get_runtime().get_disk().run(
      DiskLane::storage_background, [engine = state_.engine, clears = std::move(clears)] {
        std::vector<uint64_t> sizes(clears.size());
        std::ranges::transform(clears, sizes.begin(), [&](const Span& clear) {
          return engine->estimate_bytes(clear.range);
        });
        return sizes;
      });
  co_return co_await job;
}

uint64_t ClearLookahead::estimate_stream_bytes(const Span& clear) const {
  const uint64_t sample_count = std::ranges::count_if(sampled_sets_, [&](const SampledKey& set) {
    return set.version < clear.version && clear.range.contains(set.key);
  });
  return sample_count * batch_bytes_ / kSamplesPerBatch;
}

bool ClearLookahead::can_replay_stream() const {
  const RoleContext& context = state_.context;
  const Metadata& metadata = context.metadata.get_metadata();
  const Team* team = metadata.find_team(state_.team);
  const TeamMember* member = team == nullptr ? nullptr : team->find_member(context.node.id);
  return member != nullptr && !member->is_released() && !state_.termination.is_stranded() &&
         !metadata.is_salvage_pending(context.views.get()->state.history) &&
         context.runtime.get_time() - kMaxDeliveryAge < last_delivery_time_;
}

Task<Status> ClearLookahead::store_cleared_ranges(Version max_version) {
  ShardMap shards = state_.shards.get_at(state_.versions.get_durable());
  std::vector<Span> parts;
  for (const Clear& clear : largest_clears_) {
    if (clear.span.version > max_version) continue;
    for (const auto& [range, state] : shards.list_intersecting(clear.span.range)) {
      if (state.copy != CopyState::complete || !state.is_owned) continue;
      shards.assign(
          range,
          {.copy = CopyState::incomplete, .is_owned = true, .clear_version = clear.span.version});
      parts.push_back({range, clear.span.version});
    }
  }
  if (parts.empty()) co_return Status();
  const std::vector<uint64_t> sizes = co_await estimate_stored_bytes(parts);
  uint64_t byte_count = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    byte_count += sizes[index];
    // While the stream advances, an extension of the batch omits the cleared rows of the memory.
    if (state_.memory.is_persistence_behind()) byte_count += estimate_stream_bytes(parts[index]);
  }
  if (byte_count <= batch_bytes_ / kMinGainDivisor || !can_replay_stream()) co_return Status();

  auto batch = std::make_shared<EngineBatch>();
  add_shard_map(*batch, shards);
  const auto job = state_.get_runtime().get_disk().run(
      DiskLane::storage_write,
      [engine = state_.engine, batch] { return write_batch(*engine, *batch); });
  const Status status = co_await job;
  if (status.has_error(ErrorCode::disk_full)) co_return Status();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_PROBE("storage applies clears ahead of a batch that lacks space");
  co_return make_error(
      kEngineStopped,
      "a batch lacks disk space, so the node first applies later clears of {} bytes", byte_count);
}

Task<Status> delete_rows_awaiting_clear(ReplicaState& state) {
  const Version version = state.versions.get_durable();
  auto batch = std::make_shared<EngineBatch>();
  for (const auto& [range, shard_state] : state.shards.get_at(version).list_awaiting_clear())
    batch->cleared_ranges.push_back({range.begin, range.end});
  if (batch->cleared_ranges.empty()) co_return Status();
  // A write confirms that the logs continue the opened state; see Engine::write().
  co_await state.versions.wait_until_applied(version + 1, kNoTimeout);
  co_return co_await run_when_space_permits(
      state.get_runtime(), DiskLane::storage_write,
      [engine = state.engine, batch] { return write_batch(*engine, *batch); });
}

std::vector<KeyRange> list_emptied_ranges(const ShardMap& shards, const StreamEntry& entry) {
  std::vector<KeyRange> ranges;
  const Version first_version = shards.get_first_clear_version();
  if (first_version == 0 || first_version > entry.version) return ranges;
  HashSet<TenantId> tenants;
  for (MutationList::Iterator mutation(entry.payload); mutation != std::default_sentinel;
       ++mutation) {
    if (is_point_clear(*mutation)) tenants.insert(get_tenant_of_key(mutation->key));
  }
  for (const auto& [range, state] : shards.list_awaiting_clear()) {
    if (state.clear_version == entry.version && tenants.contains(get_tenant_of_key(range.begin))) {
      CIRRUS_PROBE("point clears complete a range whose rows were deleted early");
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace cirrus::storage
