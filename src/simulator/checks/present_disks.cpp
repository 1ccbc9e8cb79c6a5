#include "simulator/checks/present_disks.h"

#include <set>

#include "cluster/disaster_recovery/quarantine.h"
#include "protocol/metadata.h"
#include "protocol/salvage_messages.h"
#include "roles/log/log_scan.h"

namespace cirrus::simulator {
namespace {

// Damage may hide further rows between two readable ones, so the nearest row on each side of
// `range` must be readable too.
bool is_range_readable(Engine& engine, const KeyRange& range) {
  const auto is_in_range = [&](BytesView key, BytesView /*value*/) { return range.contains(key); };
  return engine.scan(range.begin, kAbsoluteKeyEnd, false, ReadMode::blocking, is_in_range)
             .is_ok() &&
         engine.scan({}, range.begin, true, ReadMode::blocking, is_in_range).is_ok();
}

template <typename Predicate>
bool has_mutation(BytesView payload, Predicate predicate) {
  for (MutationList::Iterator position(payload); position != std::default_sentinel; ++position) {
    if (predicate(*position)) return true;
  }
  return false;
}

template <typename Predicate>
bool has_control(BytesView payload, Predicate predicate) {
  return has_mutation(payload, [&](const MutationView& mutation) {
    return mutation.type == MutationType::control &&
           predicate(*deserialize<TeamControl>(mutation.value));
  });
}

}  // namespace

PresentDisks::PresentDisks(const ProcessList& nodes, const ClusterOptions& options,
                           const LogStreams& streams) {
  for (Process* node : nodes) {
    if (!node->is_running()) continue;
    read_logs(*node, streams);
    add_copy(*node, std::make_unique<ClonedCopy>(*node, options));
    for (const std::string& path : node->get_device().image.list_files()) {
      if (!path.starts_with(kQuarantinePrefix) || !path.ends_with("/former-copy")) continue;
      add_copy(*node, std::make_unique<ClonedCopy>(*node, options, path.substr(0, path.find('/'))));
    }
  }
  std::ranges::stable_sort(logs_, {}, &Log::begin_version);
  for (Copy& copy : copies_) collect_later_entries(copy);
}

void PresentDisks::add_copy(const Process& node, std::unique_ptr<ClonedCopy> clone) {
  if (!clone->replica.is_ok()) return;
  storage::ShardMap shards(clone->replica->shards);
  copies_.push_back({&node, std::move(clone), std::move(shards)});
}

void PresentDisks::read_logs(Process& node, const LogStreams& streams) {
  DiskDevice device{.image = node.get_device().image.clone_durable("logs")};
  SimulatedFileSystem file_system(device);
  const Result<std::vector<log_role::LogId>> ids = log_role::LogDirectory::list_logs(file_system);
  for (const log_role::LogId& id : *ids) {
    const log_role::LogDirectory directory(file_system, id);
    const Result<log_role::ScannedLog> scanned = log_role::scan_log(directory, kMebibyte);
    if (!scanned.is_ok()) continue;
    const log_role::EntryQuery query{streams.at(id.service), scanned->index.get_trimmed_version(),
                                     scanned->index.get_last_version()};
    if (query.position == query.end_version) continue;
    Result<log_role::EntryPage> page =
        directory.read_entries(scanned->index.plan_read(query, kGibibyte), query, kGibibyte);
    if (page.is_ok())
      logs_.push_back({query.streams, query.position, page->end_version, std::move(page->entries)});
  }
}

void PresentDisks::collect_later_entries(Copy& copy) const {
  const storage::VersionMarker& marker = copy.clone->replica->marker;
  Version position = marker.version;
  for (const Log& log : logs_) {
    if (!log.streams.matches(marker.team)) continue;
    if (log.begin_version > position) return;
    for (const log_role::LogEntry& entry : log.entries) {
      if (entry.stream == marker.team && entry.version > marker.version)
        copy.later_entries.emplace(entry.version, entry.payload);
    }
    position = std::max(position, log.end_version);
  }
  copy.reaches_end_of_logs = true;
}

// Otherwise the logs may have only a part of the transactions of `version`.
bool PresentDisks::is_in_all_log_groups(Version version) const {
  std::map<uint32_t, std::set<uint32_t>> groups_by_count;
  return std::ranges::any_of(logs_, [&](const Log& log) {
    std::set<uint32_t>& groups = groups_by_count[log.streams.modulus];
    if (log.end_version >= version) groups.insert(log.streams.remainder);
    return groups.size() == log.streams.modulus;
  });
}

// Whether the logs have every stream from `copy_version` to the write of `key` at `version`, so
// that they continue a copy of `key` through any moves.
bool PresentDisks::is_in_later_streams(BytesView key, Version copy_version, Version version) const {
  const auto reaches_version = [&](StreamId stream) {
    Version position = copy_version;
    for (const Log& log : logs_) {
      if (log.streams.matches(stream) && log.begin_version <= position)
        position = std::max(position, log.end_version);
    }
    return position >= version;
  };
  bool has_write = false;
  for (const Log& log : logs_) {
    for (uint32_t offset = 0; offset < log.streams.modulus; ++offset) {
      if (!reaches_version(kFirstTeamId + offset)) return false;
    }
    has_write |= std::ranges::any_of(log.entries, [&](const log_role::LogEntry& entry) {
      return entry.version == version && entry.stream >= kFirstTeamId &&
             has_mutation(entry.payload,
                          [&](const MutationView& mutation) { return mutation.key == key; });
    });
  }
  return has_write && copy_version < version;
}

const Process* PresentDisks::find_row_holder(BytesView key, Version version) const {
  // A stream has a gap for a range while that is on another team, even if the range returns.
  const auto drops_key = [&](const auto& entry) {
    return has_control(entry.second, [&](const TeamControl& control) {
      return control.kind == TeamControl::Kind::drop_range && control.range.contains(key);
    });
  };
  for (const Copy& copy : copies_) {
    Engine& engine = *copy.clone->replica->engine;
    const KeyRange range{Bytes(key), get_key_after(key)};
    for (const HeldRange& held : copy.shards.list_held_ranges()) {
      const Version copy_version = held.dropped_version != 0 ? held.dropped_version - 1
                                                             : copy.clone->replica->marker.version;
      if (held.is_complete && held.range.contains(key) &&
          is_in_later_streams(key, copy_version, version) && is_range_readable(engine, range)) {
        return copy.node;
      }
    }
    if (copy.shards.get_copy_state(key) != storage::CopyState::complete) continue;
    const Result<std::optional<Bytes>> value = engine.get(key, ReadMode::blocking);
    const auto entry = copy.later_entries.find(version);
    const bool is_in_logs = entry != copy.later_entries.end() && is_in_all_log_groups(version) &&
                            std::none_of(copy.later_entries.begin(), entry, drops_key) &&
                            has_mutation(entry->second, [&](const MutationView& mutation) {
                              return mutation.key == key;
                            });
    if (value.is_ok() && (value->has_value() || is_in_logs) && is_range_readable(engine, range))
      return copy.node;
  }
  return nullptr;
}

const Process* PresentDisks::find_current_holder(const KeyRange& range) const {
  const auto is_owned = [](const storage::ShardRecord& part) { return part.state.is_owned; };
  const auto changes_range = [&](const auto& entry) {
    return has_control(entry.second, [&](const TeamControl& control) {
      return !control.range.intersect(range).is_empty();
    });
  };
  for (const Copy& copy : copies_) {
    if (copy.reaches_end_of_logs &&
        copy.shards.has_copy_state(range.begin, range.end, storage::CopyState::complete) &&
        std::ranges::all_of(copy.shards.list_intersecting(range), is_owned) &&
        std::ranges::none_of(copy.later_entries, changes_range) &&
        is_range_readable(*copy.clone->replica->engine, range)) {
      return copy.node;
    }
  }
  return nullptr;
}

}  // namespace cirrus::simulator
