#pragma once

// A backup is a chain of manifests with consecutive sequence numbers. Each lists the objects that
// it adds, and holds the whole state from which the next one follows.
//
// Invariant: a manifest is created after all of its objects are durable, and only if its name is
// free. Of several writers, one therefore wins each sequence number, and the chain never forks.

#include <optional>
#include <vector>

#include "backup/block_formats.h"
#include "backup/data_object.h"
#include "protocol/backup_messages.h"
#include "protocol/incarnation.h"

namespace cirrus::backup {

// No page of manifest N is older than the end version of manifest N - kMaxPageDelay.
inline constexpr SequenceNumber kMaxPageDelay = 64;
// The names of the mutation objects of manifest N have the numbers N to N + kMaxNameLead - 1.
inline constexpr SequenceNumber kMaxNameLead = 16;

// Identifies the history that a committed version belongs to.
struct HistoryMark {
  IncarnationId incarnation = 0;
  // Of the newest generation that the reader of the version knew.
  Version generation_start_version = 0;
  CIRRUS_FIELDS((1, incarnation), (2, generation_start_version));
};

// `version` was a read version shortly before `time`, so it includes no commit after `time`.
//
// The times of a chain only rise, and skip the steps of the wall clocks, so that they measure ages.
struct TimeSample {
  UnixTime time{};
  Version version = 0;
  Duration wall_offset{};     // What the median wall clock showed, minus `time`.
  Duration uncertainty{};     // `time` may be late by this much.
  bool is_estimated = false;  // The time is good for an age, but cannot select a version.
  // What the median wall clock showed, if that disagreed with the elapsed time.
  std::optional<UnixTime> disputed_wall_time;
  CIRRUS_FIELDS((1, time), (2, version), (3, wall_offset), (4, uncertainty), (5, is_estimated),
                (6, disputed_wall_time));

  UnixTime get_wall_time() const { return time + wall_offset; }
};

// Exactly one of the optional fields is set.
struct CatalogChange {
  Version version = 0;
  std::optional<CatalogTenant> tenant;
  std::optional<TenantId> removed_tenant;
  std::optional<TenantQuota> default_quota;
  CIRRUS_FIELDS((1, version), (2, tenant), (3, removed_tenant), (4, default_quota));
};

struct PageObject {
  DataObject object;
  KeyRange range;  // Of absolute keys.
  Version newest_version = 0;
  CIRRUS_FIELDS((1, object), (2, range), (3, newest_version));
};

// A snapshot pass copies every key once, in pages that each have their own version.
struct RunningPass {
  SequenceNumber first_sequence = 0;       // That manifest has the catalog, and no pages.
  std::vector<KeyRange> remaining_ranges;  // In key order. Some may be empty.
  Version newest_version = 0;              // Of the catalog and the pages.
  uint64_t byte_count = 0;
  CIRRUS_FIELDS((1, first_sequence), (2, remaining_ranges), (3, newest_version), (4, byte_count));
};

// The manifests from `first_sequence` on can restore `end.version` and every later version.
struct CompletedPass {
  SequenceNumber first_sequence = 0;
  SequenceNumber last_sequence = 0;
  TimeSample end;  // Of manifest `last_sequence`; no page is newer.
  uint64_t byte_count = 0;
  CIRRUS_FIELDS((1, first_sequence), (2, last_sequence), (3, end), (4, byte_count));
};

// The versions from the end of `first_pass` through the end of manifest `last_sequence`.
struct Window {
  CompletedPass first_pass;
  SequenceNumber last_sequence = 0;
  Version latest_version = 0;
  UnixTime latest_time{};
  Duration latest_wall_offset{};
  CIRRUS_FIELDS((1, first_pass), (2, last_sequence), (3, latest_version), (4, latest_time),
                (80, latest_wall_offset));

  RestorableWindow get_bounds() const {
    return {first_pass.end.version, latest_version, first_pass.end.get_wall_time(),
            latest_time + latest_wall_offset};
  }
};

// The store has lost some of these manifests, or of their objects. No version after `previous_end`
// and before the end of `next_pass` is listed as restorable.
struct LostSpan {
  SequenceNumber first_sequence = 0;
  SequenceNumber last_sequence = 0;
  TimeSample previous_end;  // Of the manifest before the span, if a window needs that one.
  std::string cause;
  std::optional<CompletedPass> next_pass;  // It began after the span.
  CIRRUS_FIELDS((1, first_sequence), (2, last_sequence), (3, previous_end), (4, cause),
                (5, next_pass));
};

struct MovingRange {
  KeyRange range;
  TeamId destination = kNoTeam;
  CIRRUS_FIELDS((1, range), (2, destination));
};

// The streams at one version, and the ranges that are in two of them.
struct StreamLayout {
  std::vector<TeamId> teams;
  std::vector<MovingRange> moving_ranges;
  CIRRUS_FIELDS((1, teams), (2, moving_ranges));
};

struct WallTimeSpan {
  UnixTime begin{};
  UnixTime end{};
  CIRRUS_FIELDS((1, begin), (2, end));
};

// Each round of the audit has checked the manifests from this one on. It is 0 between rounds.
struct AuditPositions {
  SequenceNumber listing_end_sequence = 0;
  SequenceNumber read_end_sequence = 0;
  CIRRUS_FIELDS((1, listing_end_sequence), (2, read_end_sequence));
};

// What each manifest passes on to the next.
struct ChainState {
  std::vector<Window> windows;  // Oldest first.
  // The newest complete pass since the last gap. While it is set, the last window grows.
  std::optional<CompletedPass> completed_pass;
  std::optional<RunningPass> running_pass;
  uint64_t bytes_since_pass = 0;       // Of mutations and manifests, since a pass last began.
  SequenceNumber oldest_sequence = 0;  // Retention has deleted all earlier manifests.
  // Retention will remove the versions before the end of this pass, so a status omits them already.
  std::optional<CompletedPass> announced_first_pass;
  // The chain's time minus the cluster's. It grows when the cluster's time is set back.
  Duration time_shift{};
  // The last distinct values of TimeSample::wall_offset before the current one, oldest first.
  std::vector<Duration> earlier_wall_offsets;
  // What the wall clocks showed during their last steps, until each ended or was accepted. An exact
  // sample of an earlier setting may have the same time, so none of these selects a version.
  std::vector<WallTimeSpan> disputed_times;
  std::vector<LostSpan> lost_spans;  // By their first sequence numbers.
  // Of the writer's BackupConfiguration; zero for an export, and in version 0.4.0.
  uint64_t run_id = 0;
  Duration retention{};
  uint64_t revocation_count = 0;  // See backup/revocation_objects.h.
  AuditPositions audit_positions;
  CIRRUS_FIELDS((1, windows), (2, completed_pass), (3, running_pass), (4, bytes_since_pass),
                (5, oldest_sequence), (6, announced_first_pass), (7, lost_spans), (8, run_id),
                (9, retention), (90, revocation_count), (80, time_shift),
                (81, earlier_wall_offsets), (82, disputed_times), (10, audit_positions));
};

// It has every committed mutation and change of tenants in (begin_version, end_version], once. The
// first manifest after a gap has no versions.
//
// A tenant's blocks of mutations apply in the order of their first versions, and then in the order
// of the objects and their indexes.
struct Manifest {
  SequenceNumber sequence = 0;
  uint64_t store_id = 0;
  HistoryMark history;  // Of `end_version`.
  Version begin_version = 0;
  Version end_version = 0;
  // In order, and never empty. The first repeats the last of the previous manifest.
  std::vector<TimeSample> time_samples;
  std::vector<DataObject> mutation_objects;
  std::vector<PageObject> page_objects;
  std::vector<CatalogChange> catalog_changes;
  std::optional<DataObject> catalog;  // At or after `end_version`.
  StreamLayout layout;                // At `end_version`.
  ChainState state;
  CIRRUS_FIELDS((1, sequence), (2, store_id), (3, history), (4, begin_version), (5, end_version),
                (6, time_samples), (7, mutation_objects), (8, page_objects), (9, catalog_changes),
                (10, catalog), (11, layout), (12, state));

  UnixTime get_end_time() const { return time_samples.back().time; }
};

inline std::vector<const DataObject*> list_data_objects(const Manifest& manifest) {
  std::vector<const DataObject*> objects;
  if (manifest.catalog.has_value()) objects.push_back(&*manifest.catalog);
  for (const PageObject& pages : manifest.page_objects) objects.push_back(&pages.object);
  for (const DataObject& object : manifest.mutation_objects) objects.push_back(&object);
  return objects;
}

// Fails if the two are from different chains, as after a merge of two copies of a directory.
inline Status check_succession(const Manifest& previous, const Manifest& manifest) {
  if (previous.end_version == manifest.begin_version &&
      previous.history.incarnation == manifest.history.incarnation) {
    return {};
  }
  return make_error(ErrorCode::data_corrupt,
                    "manifest {}, which begins after version {}, does not continue manifest {}, "
                    "which ends at version {}",
                    manifest.sequence, manifest.begin_version, previous.sequence,
                    previous.end_version);
}

}  // namespace cirrus::backup
