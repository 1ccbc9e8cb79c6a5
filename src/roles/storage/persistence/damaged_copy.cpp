#include "roles/storage/persistence/damaged_copy.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/persistence/readable_rows.h"

namespace cirrus::storage {
namespace {

using StateFallback = absl::FunctionRef<StoredReplica(std::shared_ptr<Engine>)>;

// Returns the tenants and outcome buckets that have a readable row, in key order.
std::vector<TenantId> list_tenants_with_rows(Engine& engine) {
  std::vector<TenantId> tenants;
  for (Bytes position; position < kAbsoluteKeyEnd;) {
    const size_t previous_count = tenants.size();
    const std::optional<KeyRange> unreadable = engine.scan_to_unreadable_range(
        {position, kAbsoluteKeyEnd}, [&](BytesView key, BytesView /*value*/) {
          tenants.push_back(get_tenant_of_key(key));
          return false;
        });
    if (tenants.size() > previous_count) {
      position = make_absolute_key(tenants.back() + 1, {});
    } else {
      position = unreadable.has_value() ? unreadable->end : Bytes(kAbsoluteKeyEnd);
    }
  }
  return tenants;
}

// No stream continues the result, because no history has its version.
StoredReplica infer_state_from_rows(std::shared_ptr<Engine> engine, TeamId team) {
  CIRRUS_PROBE("a damaged copy has lost its private keys");
  StoredReplica copy{.engine = engine,
                     .marker = {team, kUnknownAgeVersion},
                     .tenants = list_tenants_with_rows(*engine)};
  if (copy.tenants.empty()) return copy;
  copy.shards.push_back({{make_absolute_key(copy.tenants.front(), {}),
                          make_absolute_key(copy.tenants.back() + 1, {})},
                         {CopyState::incomplete, true, kUnknownAgeVersion}});
  std::erase_if(copy.tenants, is_outcome_bucket);
  return copy;
}

StoredReplica restore_described_state(std::shared_ptr<Engine> engine, const CopyDescription& copy) {
  ShardMap shards;
  for (const HeldRange& held : copy.ranges) {
    const CopyState state = held.is_complete ? CopyState::complete : CopyState::incomplete;
    shards.assign(held.range, {held.dropped_version == 0 ? state : CopyState::absent, held.is_owned,
                               held.dropped_version, held.last_stream});
  }
  return {std::move(engine),
          {copy.team, copy.point.version, copy.point.timeline, copy.uncorrected_seed,
           copy.unsalvaged_fork},
          shards.list_records(),
          copy.tenants};
}

// A scan can replace the deadline index, which follows these.
KeyRange get_description_keys() {
  return {Bytes(kAbsoluteKeyEnd), get_deadline_index_range().begin};
}

bool are_private_keys_damaged(Engine& engine) {
  const auto skip_row = [](BytesView /*key*/, BytesView /*value*/) { return true; };
  const KeyRange keys = get_description_keys();
  return engine.scan(keys.begin, keys.end, false, ReadMode::blocking, skip_row)
      .has_error(ErrorCode::data_corrupt);
}

Result<StoredReplica> open_with_fallback(FileSystem& file_system, const EngineOpener& open_engine,
                                         EngineOptions options, TeamId team,
                                         StateFallback fallback) {
  std::vector<KeyRange> omitted_ranges;
  options.omitted_ranges = &omitted_ranges;
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  // An older run may have an outdated marker, which would cause a second replay of some commits.
  const bool may_be_outdated = std::ranges::any_of(omitted_ranges, [](const KeyRange& range) {
    return !range.intersect(get_description_keys()).is_empty();
  });
  Result<StoredReplica> copy = load_replica(*engine, team);
  if (may_be_outdated || (!copy.is_ok() && are_private_keys_damaged(**engine)))
    copy = fallback(*engine);
  CIRRUS_RETURN_IF_ERROR(copy);

  ShardMap shards(copy->shards);
  for (const KeyRange& omitted : omitted_ranges) {
    const KeyRange range = omitted.intersect({{}, Bytes(kAbsoluteKeyEnd)});
    if (!range.is_empty()) mark_age_unknown(extend_to_shard_boundaries(range), shards);
  }
  copy->shards = shards.list_records();
  return copy;
}

}  // namespace

Result<StoredReplica> open_exact_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                      const EngineOptions& options, TeamId team) {
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  return load_replica(*engine, team);
}

Result<StoredReplica> open_damaged_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                        EngineOptions options, TeamId team) {
  return open_with_fallback(file_system, open_engine, std::move(options), team,
                            [&](std::shared_ptr<Engine> engine) {
                              return infer_state_from_rows(std::move(engine), team);
                            });
}

Result<StoredReplica> open_damaged_copy(FileSystem& file_system, const EngineOpener& open_engine,
                                        EngineOptions options, const CopyDescription& description) {
  return open_with_fallback(file_system, open_engine, std::move(options), description.team,
                            [&](std::shared_ptr<Engine> engine) {
                              return restore_described_state(std::move(engine), description);
                            });
}

}  // namespace cirrus::storage
