#pragma once

// A recovery from old disks loses committed versions that some nodes still hold. The register
// records where each recovery continued, so that such a node can tell.

#include <compare>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/incarnation.h"

namespace cirrus {

// A recovery that is not lossless skips this many versions, so that it repeats no lost one.
inline constexpr Version kUnprovenJump = Version{1} << 40;

// What a recovery knows about the commits before it.
enum class RecoveryKind : uint8_t {
  lossless,
  unproven,  // The logs or the register may be from old disks.
  forced,    // An operator has accepted the loss of data.
};

// The versions of one generation. Its start version has a random part, and so identifies it.
struct Timeline {
  Version start_version = 0;
  // The recovery version, at which the previous timeline ends.
  Version fork_version = 0;
  // Empty unless a log group ended below `fork_version`: the last version of each group.
  std::vector<Version> group_fork_versions;
  // Of the groups whose logs had all restarted, the logs that reported nothing above
  // `fork_version`. If one of them has such a record, the recovery never saw it, and it may have
  // been acknowledged.
  std::vector<rpc::ServiceId> unproven_logs;
  // Of a forced recovery: the newest version that its dry run of the losses has found in a log or
  // a storage copy. The operator has accepted no salvage that ends below it.
  std::optional<Version> forecast_version;
  std::optional<RecoveryKind> recovery_kind;  // Empty in disk formats 1 and 2.
  CIRRUS_STORED_FIELDS((1, start_version), (2, fork_version), (3, group_fork_versions),
                       (4, unproven_logs), (5, forecast_version), (6, recovery_kind));

  // The last version of the previous timeline that survives in `stream`, or in all streams.
  Version get_fork_version(std::optional<StreamId> stream) const;

  bool skips_version(Version version, std::optional<StreamId> stream) const {
    return get_fork_version(stream) < version && version < start_version;
  }

  // Whether the recovery has proved that no commit after `fork_version` was acknowledged.
  bool is_lossless() const;

  friend bool operator==(const Timeline&, const Timeline&) = default;
};

// Identifies ranges that a salvage can only empty or take from an older copy.
using LossId = uint32_t;

// A committed version of one stream.
struct HistoryPoint {
  // The start version of its timeline; 0 for one from before the recorded history.
  Version timeline = 0;
  Version version = 0;
  CIRRUS_FIELDS((1, timeline), (2, version));

  friend bool operator==(const HistoryPoint&, const HistoryPoint&) = default;
};

// Which commits some rows reflect. The greater value is the better source.
struct RowVersion {
  // The rows reflect every commit of the current history through this version.
  Version shared_version = 0;
  // Whether they reflect no other commit. Otherwise they are dropped rows of unknown age, or belong
  // to a history that an earlier recovery has abandoned.
  bool is_exact = false;
  Version own_version = 0;  // 0 if `is_exact`.
  CIRRUS_STORED_FIELDS((1, shared_version), (2, is_exact), (3, own_version));

  friend std::strong_ordering operator<=>(const RowVersion& left, const RowVersion& right) {
    return std::tie(left.shared_version, left.is_exact, left.own_version) <=>
           std::tie(right.shared_version, right.is_exact, right.own_version);
  }
  friend bool operator==(const RowVersion& left, const RowVersion& right) {
    return std::is_eq(left <=> right);
  }
};

// A seed that lacks the first entry of its new team's stream. Its position is in that stream, but
// its rows, ranges and tenants are still those of the copy that the salvage chose.
struct UncorrectedSeed {
  Version first_entry_version = 0;
  RowVersion row_version;
  uint64_t fork_tenant_number = 0;  // See SalvageSources::find_fork_tenant_number().
  CIRRUS_FIELDS((1, first_entry_version), (2, row_version), (3, fork_tenant_number));
};

// A forced recovery that a copy has followed without reaching the salvage. The copy's position is
// after that recovery, but it lacks the commits after `fork_version` that other copies may hold.
struct UnsalvagedFork {
  Version start_version = 0;  // Of the recovery's timeline.
  Version fork_version = 0;   // In the copy's stream.
  CIRRUS_FIELDS((1, start_version), (2, fork_version));
};

// What a disk has seen of the cluster's history.
struct HistoryPosition {
  Lineage lineage;  // Of its newest view, followed by any restore mark.
  // The last timeline of that view, and the highest committed version of its logs and copy.
  HistoryPoint point;
  CIRRUS_FIELDS((1, lineage), (2, point));

  friend bool operator==(const HistoryPosition&, const HistoryPosition&) = default;
};

// A node's proof that the register is outdated, or that disks were restored without marks.
struct LaterHistory {
  Address node;
  GenerationId generation = 0;  // The newest one that the node had recorded.
  HistoryPosition position;
  // Of the register that lacked `position`. An operator's next incarnation voids the proof.
  IncarnationId register_incarnation = 0;
  CIRRUS_FIELDS((1, node), (2, generation), (3, position), (4, register_incarnation));

  friend bool operator==(const LaterHistory&, const LaterHistory&) = default;
};

// What keeps a recovery waiting, and came from a node that may stop. Every registered node stores
// it, because a write to an outdated register would give that register the newest stamp.
struct HistoryEvidence {
  std::optional<LaterHistory> later_history;
  HistoryPoint witnessed_point;  // A committed version that the fenced logs lacked.
  CIRRUS_STORED_FIELDS((1, later_history), (2, witnessed_point));

  friend bool operator==(const HistoryEvidence&, const HistoryEvidence&) = default;
};

struct History {
  std::vector<Timeline> timelines;  // Oldest first.
  // The start version of the last recovery that could not rule out lost commits.
  Version branch_version = 0;
  // Of the last recovery for which an operator accepted the loss of data.
  Timeline forced_timeline;
  // Oldest first: of the timelines before `timelines`, those that may have lost commits.
  std::vector<Timeline> retired_branches;
  // The start version of the last such timeline that is no longer listed.
  Version unlisted_branch_version = 0;
  Lineage lineage;
  // Oldest first: the last timelines that have raised the version after a branch. Their recoveries
  // were lossless, but the versions that they skip may be those of an abandoned history.
  std::vector<Timeline> raised_timelines;
  CIRRUS_STORED_FIELDS((1, timelines), (2, branch_version), (3, forced_timeline),
                       (4, retired_branches), (5, unlisted_branch_version), (6, lineage),
                       (7, raised_timelines));

  // Returns the position of a disk that has seen this history, and no version of its last timeline.
  HistoryPosition get_position() const;

  // Whether the timeline with `start_version` is neither the last one nor one of its ancestors.
  bool lacks_timeline(Version start_version) const;

  // Requires: the caller has read `stream` through `version` under this history.
  HistoryPoint locate_version(Version version, StreamId stream) const;

  // Whether a reader of `stream` at `point` holds only versions that every recovery has kept.
  bool contains(const HistoryPoint& point, StreamId stream) const;

  // Whether a recovery has skipped `version` in `stream`, or in any stream.
  bool is_lost(Version version, std::optional<StreamId> stream = std::nullopt) const;

  // Whether a recovery may have lost a commit because it did not see `log` end at `last_version`.
  bool has_unseen_records(rpc::ServiceId log, Version last_version) const;

  // Returns the `branch_version` that preceded the timeline with `start_version`.
  Version find_branch_before(Version start_version) const;

  // Returns the first timeline of a forced recovery that starts after `version`, or else
  // `forced_timeline`.
  const Timeline& find_forced_timeline_after(Version version) const;

  friend bool operator==(const History&, const History&) = default;
};

// compare_incarnations(), refined by the timelines. If `peer` lacks the timeline of `own`, the
// result is must_fence once an operator's incarnation has begun without it, and peer_is_outdated
// otherwise.
IncarnationRelation compare_with_history(const HistoryPosition& own, const History& peer);

// Whether the result of compare_with_history() is `same` or `may_move`.
bool may_follow_history(const HistoryPosition& own, const History& peer);

// Whether a disk that has seen either history may not follow the other.
bool have_histories_forked(const History& left, const History& right);

}  // namespace cirrus
