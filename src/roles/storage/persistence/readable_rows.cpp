#include "roles/storage/persistence/readable_rows.h"

#include <algorithm>
#include <set>

namespace cirrus::storage {
namespace {

// Bounds the shard map, which is stored as one value.
constexpr size_t kMaxUnreadableRangeCount = 1000;

bool is_readable_from(Engine& engine, BytesView key) {
  const auto stop_scan = [](BytesView /*key*/, BytesView /*value*/) { return false; };
  return engine.scan(key, kAbsoluteKeyEnd, false, ReadMode::blocking, stop_scan).is_ok();
}

// Tries keys after `begin` at doubling distances.
Bytes find_readable_key(Engine& engine, const Bytes& begin) {
  for (Bytes prefix = get_key_after(begin); !prefix.empty(); prefix.pop_back()) {
    const unsigned last_byte = static_cast<uint8_t>(prefix.back());
    for (unsigned distance = 1; last_byte + distance <= UINT8_MAX; distance *= 2) {
      prefix.back() = static_cast<char>(last_byte + distance);
      if (prefix < kAbsoluteKeyEnd && is_readable_from(engine, prefix)) return prefix;
    }
  }
  return Bytes(kAbsoluteKeyEnd);
}

// Tries keys before the end of `range` at doubling distances. Returns the key of a readable row.
std::optional<Bytes> find_readable_row(Engine& engine, const KeyRange& range) {
  std::optional<Bytes> found;
  const auto record_key = [&](BytesView key, BytesView /*value*/) {
    found = key;
    return false;
  };
  for (Bytes prefix = range.end; !prefix.empty(); prefix.pop_back()) {
    const unsigned last_byte = static_cast<uint8_t>(prefix.back());
    for (unsigned distance = 1; distance <= last_byte; distance *= 2) {
      prefix.back() = static_cast<char>(last_byte - distance);
      if (prefix <= range.begin) return std::nullopt;
      static_cast<void>(engine.scan(prefix, range.end, false, ReadMode::blocking, record_key));
      if (found.has_value()) return found;
    }
  }
  return std::nullopt;
}

// Returns the end of the unreadable range that starts at `begin`. It is greater than `begin`. A
// reverse scan stops at the last damage before its start, so the search repeats from earlier rows.
Bytes find_unreadable_range_end(Engine& engine, const Bytes& begin) {
  Bytes end;
  const auto lower_end = [&](BytesView key, BytesView /*value*/) {
    end = key;
    return true;
  };
  for (std::optional<Bytes> start = find_readable_key(engine, begin); start.has_value();
       start = find_readable_row(engine, {begin, end})) {
    end = *start;
    static_cast<void>(
        engine.scan(get_key_after(begin), *start, true, ReadMode::blocking, lower_end));
  }
  return end;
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
  if (range.begin.size() > kTenantPrefixBytes &&
      is_outcome_bucket(get_tenant_of_key(range.begin))) {
    range.begin.resize(kTenantPrefixBytes);
  }
  range.end.resize(std::max(range.end.size(), kTenantPrefixBytes));
  const TenantId tenant = get_tenant_of_key(range.end);
  if (range.end < kAbsoluteKeyEnd &&
      (is_outcome_bucket(tenant) || get_relative_key(range.end) >= kRelativeKeyEnd)) {
    range.end = make_absolute_key(tenant + 1, {});
  }
  return range;
}

ReadableRowScan::ReadableRowScan(StoredReplica source, std::shared_ptr<Engine> destination,
                                 bool should_align_ranges)
    : source_(std::move(source)),
      destination_(std::move(destination)),
      should_align_ranges_(should_align_ranges),
      shards_(source_.shards) {}

Status ReadableRowScan::run_step(size_t max_bytes) {
  EngineBatch batch;
  size_t byte_count = 0;
  const auto add_row = [&](BytesView key, BytesView value) {
    if (destination_) batch.add_copied_row(MutationType::set, Bytes(key), Bytes(value));
    position_ = get_key_after(key);
    byte_count += sizeof(MutationView) + 2 * sizeof(Bytes) + key.size() + value.size();
    return byte_count < max_bytes;
  };
  const Bytes begin = position_;
  if (!source_.engine->scan(begin, kAbsoluteKeyEnd, false, ReadMode::blocking, add_row).is_ok()) {
    CIRRUS_RETURN_IF_ERROR(skip_unreadable_range());
  } else if (byte_count < max_bytes) {
    position_ = kAbsoluteKeyEnd;
  }
  if (!batch.rows.empty()) CIRRUS_RETURN_IF_ERROR(write_batch(*destination_, batch));
  return destination_ && is_finished() ? copy_private_keys() : Status();
}

Status ReadableRowScan::skip_unreadable_range() {
  if (++unreadable_range_count_ > kMaxUnreadableRangeCount) {
    return make_error(ErrorCode::data_corrupt, "the copy has over {} unreadable ranges",
                      kMaxUnreadableRangeCount);
  }
  KeyRange range{position_, find_unreadable_range_end(*source_.engine, position_)};
  if (should_align_ranges_) {
    // The other half of the limit remains for whole damaged blocks.
    if (unreadable_range_count_ < kMaxUnreadableRangeCount / 2) {
      range.end = find_readable_tenant_boundary(*source_.engine, range, source_.tenants)
                      .value_or(range.end);
    }
    range = extend_to_shard_boundaries(std::move(range));
    last_batch_.cleared_ranges.push_back({range.begin, range.end});
  }
  for (auto [part, state] : shards_.list_intersecting(range)) {
    if (state.copy == CopyState::complete) state.copy = CopyState::incomplete;
    state.dropped_version = 0;
    shards_.assign(part, state);
  }
  position_ = range.end;
  return {};
}

Status ReadableRowScan::copy_private_keys() {
  EngineBatch batch = std::move(last_batch_);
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
