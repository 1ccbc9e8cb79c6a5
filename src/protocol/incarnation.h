#pragma once

// An incarnation is a history of the cluster that an operator's command has begun.
//
// Invariant: a disk or a client changes its incarnation only to a descendant, and only if it has
// seen no version after the fork. Nothing but an operator's command draws an incarnation id.

#include <optional>
#include <string_view>
#include <vector>

#include "protocol/identifiers.h"

namespace cirrus {

// Random. Data of disk formats 1 and 2 has no incarnation, and counts as incarnation 0.
using IncarnationId = uint64_t;

// Parses 1 to 16 hexadecimal digits.
std::optional<uint64_t> parse_hexadecimal_id(std::string_view text);

enum class IncarnationCause : uint8_t { creation, forced_coordinators, lossy_recovery, restore };

std::string_view get_cause_name(IncarnationCause cause);

struct Incarnation {
  IncarnationId id = 0;
  IncarnationId parent_id = 0;
  IncarnationCause cause = IncarnationCause::creation;
  // The last version of the parent that the nodes of the first recovery knew. Empty while the
  // incarnation is pending: from the command until that recovery writes its generation.
  std::optional<Version> fork_version;
  CIRRUS_STORED_FIELDS((1, id), (2, parent_id), (3, cause), (4, fork_version));

  bool is_pending() const { return !fork_version.has_value(); }

  friend bool operator==(const Incarnation&, const Incarnation&) = default;
};

// An incarnation with its ancestors. Only the last ones can be pending.
struct Lineage {
  // A disk that has missed more incarnations than this is unrelated.
  static constexpr size_t kMaxIncarnationCount = 32;

  std::vector<Incarnation> incarnations;  // Oldest first.
  IncarnationId unlisted_restore_id = 0;  // Of the last restore before `incarnations`.
  CIRRUS_STORED_FIELDS((1, incarnations), (2, unlisted_restore_id));

  IncarnationId get_id() const { return incarnations.empty() ? 0 : incarnations.back().id; }
  bool is_pending() const { return !incarnations.empty() && incarnations.back().is_pending(); }

  // Returns the newest listed incarnation whose cause is a restore, or null.
  const Incarnation* find_last_restore() const;
  // Returns 0 before any restore. Nodes with different restore ids do not serve each other.
  IncarnationId get_restore_id() const;
  bool has_pending_restore() const;

  // Returns the listed child of `id`, or null.
  const Incarnation* find_child(IncarnationId id) const;

  // Whether `id` is the current incarnation or one of its ancestors.
  bool contains(IncarnationId id) const { return id == get_id() || find_child(id) != nullptr; }

  // Appends a child of the current incarnation, which is pending unless `cause` is creation.
  void begin_incarnation(IncarnationId id, IncarnationCause cause);

  // Gives every pending incarnation its `fork_version`.
  void record_fork(Version fork_version);

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

// The incarnation to which a cluster file last led. Its clients use only that one and descendants.
struct ClusterIncarnation {
  uint64_t instance_id = 0;  // 0 if none is known.
  IncarnationId incarnation_id = 0;
  bool is_pending = false;  // No view has had it yet, so the nodes may still send an ancestor's.
  CIRRUS_FIELDS((1, instance_id), (2, incarnation_id), (3, is_pending));

  friend bool operator==(const ClusterIncarnation&, const ClusterIncarnation&) = default;
};

enum class IncarnationRelation : uint8_t {
  same,
  may_move,          // The peer is a descendant that has abandoned nothing that this side has seen.
  must_wait,         // The peer is a pending restore, and this side's disk has no mark of it.
  must_fence,        // The peer is a descendant, and this side has seen a version after the fork.
  peer_is_outdated,  // The peer lacks something that this side has seen, and must decide itself.
  unrelated,         // Neither descends from the other, so neither ever moves to the other.
};

// `seen_version` is the highest committed version that the side with `own` has seen, or 0.
IncarnationRelation compare_incarnations(const Lineage& own, Version seen_version,
                                         const Lineage& peer);

}  // namespace cirrus
