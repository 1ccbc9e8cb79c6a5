#include "roles/storage/persistence/readable_rows.h"

#include <algorithm>
#include <set>

#include "protocol/salvage_messages.h"

namespace cirrus::storage {
namespace {

// Each search for a readable tenant boundary may scan from every tenant.
constexpr size_t kMaxBoundarySearchCount = 500;

bool is_readable_from(Engine& engine, BytesView key) {
  const auto stop_scan = [](BytesView /*key*/, BytesView /*value*/) { return false; };
  return engine.scan(key, kAbsoluteKeyEnd, false, ReadMode::blocking, stop_scan).is_ok();
}

// A block of a new table spans many tenants, but the table's range filter lets a read skip it for
// those that have no key in it. Returns the first tenant boundary in `range` that is readable.
std::optional<Bytes> find_readable_tenant_boundary(Engine& engine, const KeyRange& range,
                                                   std::vector<TenantId> tenants) {
  for (uint64_t number = 0; number < kOutcomeBucketCount; ++number)
    tenants.push_back(make_tenant_id(number));
  std::set<Bytes> boundaries;
  for (const TenantId tenant : tenants) {
    for (const TenantId id : {tenant, tenant + 1}) {
      Bytes key = make_absolute_key(id, {});
      if (key > range.begin && key < range.end) boundaries.insert(std::move(key));
    }
  }
  for (const Bytes& key : boundaries) {
    if (is_readable_from(engine, key)) return key;
  }
  return std::nullopt;
}

}  // namespace

KeyRange extend_to_shard_boundaries(KeyRange range) {
  if (!range.begin.empty()) {
    range.begin.resize(std::max(range.begin.size(), kTenantPrefixBytes));
    const TenantId tenant = get_tenant_of_key(range.begin);
    if (is_outcome_bucket(tenant)) {
      range.begin.resize(kTenantPrefixBytes);
    } else if (get_relative_key(range.begin) >= kRelativeKeyEnd) {
      range.begin = make_absolute_key(tenant + 1, {});
    }
  }
  range.end.resize(std::max(range.end.size(), kTenantPrefixBytes));
  const TenantId tenant = get_tenant_of_key(range.end);
  if (range.end < kAbsoluteKeyEnd &&
      (is_outcome_bucket(tenant) || get_relative_key(range.end) >= kRelativeKeyEnd)) {
    range.end = make_absolute_key(tenant + 1, {});
  }
  return range;
}

void mark_age_unknown(const KeyRange& range, ShardMap& shards) {
  for (const auto& [part, state] : shards.list_intersecting(range)) {
    if (state.copy != CopyState::complete && state.dropped_version == 0) continue;
    const CopyState copy = state.copy == CopyState::complete ? CopyState::incomplete : state.copy;
    shards.assign(part, {copy, state.is_owned, kUnknownAgeVersion});
  }
}

void UnreadableRanges::add_range(KeyRange range) {
  if (range.is_empty()) return;
  if (!entries_.empty() && range.begin <= entries_.back().range.end) {
    entries_.back().range.end = std::max(entries_.back().range.end, range.end);
  } else {
    entries_.push_back({std::move(range), readable_bytes_});
  }
  readable_bytes_ = 0;
  if (entries_.size() == 2 * kMaxRangeCount) merge_to_limit();
}

void UnreadableRanges::merge_to_limit() {
  if (entries_.size() <= kMaxRangeCount) return;
  has_merged_gaps_ = true;
  std::vector<std::pair<uint64_t, size_t>> gaps;
  for (size_t index = 1; index < entries_.size(); ++index) {
    gaps.emplace_back(entries_[index].preceding_readable_bytes, index);
  }
  std::ranges::sort(gaps);
  const auto largest_merged_gap = gaps[entries_.size() - kMaxRangeCount - 1];
  std::vector<Entry> merged;
  for (size_t index = 0; Entry & entry : entries_) {
    if (index > 0 && std::pair(entry.preceding_readable_bytes, index) <= largest_merged_gap) {
      merged.back().range.end = std::move(entry.range.end);
    } else {
      merged.push_back(std::move(entry));
    }
    ++index;
  }
  entries_ = std::move(merged);
}

std::vector<KeyRange> UnreadableRanges::take_ranges() {
  merge_to_limit();
  std::vector<KeyRange> ranges;
  for (Entry& entry : std::exchange(entries_, {})) ranges.push_back(std::move(entry.range));
  return ranges;
}

ReadableRowScan::ReadableRowScan(StoredReplica source, std::shared_ptr<Engine> destination,
                                 bool should_align_ranges)
    : source_(std::move(source)),
      destination_(std::move(destination)),
      should_align_ranges_(should_align_ranges),
      shards_(source_.shards) {}

Status ReadableRowScan::run_step(size_t max_bytes) {
  KeyValueList rows;
  size_t byte_count = 0;
  const auto add_row = [&](BytesView key, BytesView value) {
    if (destination_) rows.push_back({key, value});
    position_ = get_key_after(key);
    byte_count += sizeof(MutationView) + 2 * sizeof(Bytes) + key.size() + value.size();
    return byte_count < max_bytes;
  };
  const Bytes begin = position_;
  const std::optional<KeyRange> unreadable =
      source_.engine->scan_to_unreadable_range({begin, kAbsoluteKeyEnd}, add_row);
  unreadable_ranges_.add_readable_bytes(byte_count);
  if (unreadable.has_value()) {
    skip_unreadable_range(*unreadable);
  } else if (byte_count < max_bytes) {
    position_ = kAbsoluteKeyEnd;
  }
  if (destination_) CIRRUS_RETURN_IF_ERROR(load_rows(rows, max_bytes));
  return is_finished() ? finish_copy() : Status();
}

// Batches would be uncompressed, and their compactions would leave obsolete tables, which only an
// open replica deletes.
Status ReadableRowScan::load_rows(const KeyValueList& rows, size_t max_load_bytes) {
  RangeLoader& loader = destination_->get_range_loader(0);
  if (!rows.empty()) {
    if (uncommitted_bytes_ == 0) CIRRUS_RETURN_IF_ERROR(loader.begin(kAbsoluteKeyEnd));
    CIRRUS_RETURN_IF_ERROR(loader.add_rows(rows));
    uncommitted_bytes_ += rows.get_byte_size();
  }
  if (uncommitted_bytes_ == 0 || (uncommitted_bytes_ < max_load_bytes && !is_finished())) return {};
  uncommitted_bytes_ = 0;
  return loader.commit();
}

void ReadableRowScan::skip_unreadable_range(KeyRange range) {
  CIRRUS_ASSERT(position_ <= range.begin && !range.is_empty());
  if (should_align_ranges_) {
    if (++boundary_search_count_ < kMaxBoundarySearchCount) {
      range.end = find_readable_tenant_boundary(*source_.engine, range, source_.tenants)
                      .value_or(range.end);
    }
    range = extend_to_shard_boundaries(std::move(range));
  }
  position_ = range.end;
  unreadable_ranges_.add_range(std::move(range));
}

Status ReadableRowScan::finish_copy() {
  EngineBatch batch;
  for (const KeyRange& range : unreadable_ranges_.take_ranges()) {
    if (should_align_ranges_ && unreadable_ranges_.has_merged_gaps()) {
      mark_age_unknown(range, shards_);
      continue;
    }
    // An aligned or merged range contains copied rows.
    batch.cleared_ranges.push_back({range.begin, range.end});
    for (auto [part, state] : shards_.list_intersecting(range)) {
      if (state.copy == CopyState::complete) state.copy = CopyState::incomplete;
      state.dropped_version = 0;
      state.last_stream.reset();
      shards_.assign(part, state);
    }
  }
  if (!destination_) return {};
  add_shard_map(batch, shards_);
  add_version_marker(batch, source_.marker);
  for (const TenantId tenant : source_.tenants) add_tenant_change(batch, tenant, false);
  return write_batch(*destination_, batch);
}

bool can_complete_shards(const std::vector<ShardRecord>& shards, const ShardMap& fetchable_shards) {
  return std::ranges::all_of(shards, [&](const ShardRecord& shard) {
    return !shard.state.is_owned || shard.state.copy != CopyState::incomplete ||
           fetchable_shards.has_copy_state(shard.range.begin, shard.range.end, CopyState::complete);
  });
}

bool can_restore_ranges(const std::vector<ShardRecord>& shards,
                        const std::vector<KeyRange>& ranges) {
  ShardMap restorable_shards(shards);
  for (const auto& [range, state] : shards) {
    if (state.dropped_version != 0) restorable_shards.assign(range, {CopyState::complete});
  }
  return std::ranges::all_of(ranges, [&](const KeyRange& range) {
    return restorable_shards.has_copy_state(range.begin, range.end, CopyState::complete);
  });
}

}  // namespace cirrus::storage
