#pragma once

// What the distributor asks of storage nodes after a forced recovery, and reports to operators.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "protocol/history.h"
#include "protocol/metadata.h"

namespace cirrus {

struct HeldRange {
  KeyRange range;
  bool is_owned = false;
  bool is_complete = false;
  // If not 0, the range left the team at this version, and the rows are those of that version.
  Version dropped_version = 0;
  CIRRUS_FIELDS((1, range), (2, is_owned), (3, is_complete), (5, dropped_version));
};

// A node's copy of a team's data, at its committed version.
struct CopyDescription {
  enum class State : uint8_t {
    absent,     // The node has no readable copy.
    changing,   // The copy has yet to reach its stream, or is being stranded.
    following,  // It follows its stream.
    stranded,   // It is durable and closed, and the logs cannot continue it.
  };

  State state = State::absent;
  TeamId team = kNoTeam;
  HistoryPoint point;
  std::vector<HeldRange> ranges;  // In key order.
  std::vector<TenantId> tenants;
  // The next two fields are set only by a node without an open copy.
  Version branch_version = 0;            // Of a History that contains `point`.
  Version former_metadata_position = 0;  // See MetadataFollower::get_former_metadata().
  std::vector<TenantInfo> former_tenants;
  std::optional<UncorrectedSeed> uncorrected_seed;
  std::optional<UnsalvagedFork> unsalvaged_fork;
  bool is_damaged = false;  // Set only with `stranded`. The unreadable ranges are incomplete.
  // Why a damaged copy is `absent`: its first scan has not ended, or its disk has no space for a
  // copy of the readable rows.
  bool is_scan_pending = false;
  bool lacks_conversion_space = false;
  CIRRUS_FIELDS((1, state), (2, team), (3, point), (4, ranges), (5, tenants), (6, branch_version),
                (7, former_metadata_position), (8, former_tenants), (9, uncorrected_seed),
                (10, unsalvaged_fork), (11, is_damaged), (12, is_scan_pending),
                (13, lacks_conversion_space));
};

struct DescribeCopyRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.describe_copy"};
  using Reply = CopyDescription;

  // Whether the node must first stop following its stream, so that the copy becomes stranded.
  bool should_strand = false;
  // The start version of the forced recovery. A copy that a trim has stranded is `changing` until
  // the node has tried the logs again after that recovery.
  Version forced_version = 0;
  bool should_list_former_tenants = false;
  CIRRUS_FIELDS((1, should_strand), (2, forced_version), (3, should_list_former_tenants));
};

// An intact copy that its node has quarantined to serve another team. It may be the last one.
struct FormerCopy {
  uint64_t id = 0;              // Of its engine.
  CopyDescription description;  // Its state is `stranded`.
  CIRRUS_FIELDS((1, id), (2, description));
};

struct FormerCopies {
  std::vector<FormerCopy> copies;
  CIRRUS_FIELDS((1, copies));
};

struct ListFormerCopiesRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.list_former_copies"};
  using Reply = FormerCopies;
};

struct KnownTenants {
  std::vector<TenantInfo> tenants;
  CIRRUS_FIELDS((1, tenants));
};

// Asks kNodeService for MetadataFollower::get_last_known_metadata(), which old logs may lack.
struct ListKnownTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"node.list_known_tenants"};
  using Reply = KnownTenants;
};

// Ranges that have the same best copy.
struct LostRows {
  std::optional<Address> best_copy;  // Unset if no running node holds the ranges.
  // How far that copy is behind the newest data. Unset if its rows are of unknown age, or of an
  // abandoned history.
  std::optional<Version> missing_version_count;
  std::vector<Bytes> tenants;  // The sorted names of those that may have keys in the ranges.
  CIRRUS_FIELDS((1, best_copy), (2, missing_version_count), (3, tenants));
};

// The ranges of one team that stay unavailable until a copy returns or an operator accepts `id`.
struct LossReport {
  LossId id = 0;
  TeamId team = kNoTeam;      // kNoTeam if the shard map was lost with the logs.
  bool is_team_down = false;  // No running node is a member or holds a copy of the team.
  std::vector<LostRows> parts;
  // The nodes whose copies of the team have yet to reach its stream. `parts` ignore them.
  std::vector<Address> waiting_copies;
  // If set, the loss has no team and no parts: it is that of any commits after this version.
  std::optional<Version> last_kept_version;
  // The tenants of `parts` that only storage copies know, and that the salvage would add.
  std::vector<Bytes> added_tenants;
  // The tenants of `parts` that neither the logs nor the copies know, and that it would remove.
  std::vector<Bytes> removed_tenants;
  // Set with `last_kept_version` if a node knows that later versions were committed: the last one.
  std::optional<Version> last_committed_version;
  // The nodes that have a FormerCopy of rows that would become empty, but must serve another copy.
  // While there is one, the team stays deferred although `id` is accepted.
  std::vector<Address> unused_former_copies;
  // The members with CopyDescription::is_scan_pending. They keep the team deferred too.
  std::vector<Address> unscanned_copies;
  // The nodes of any team with CopyDescription::lacks_conversion_space. `parts` ignore them.
  std::vector<Address> copies_without_space;
  CIRRUS_FIELDS((1, id), (2, team), (3, is_team_down), (4, parts), (5, waiting_copies),
                (6, last_kept_version), (7, added_tenants), (8, removed_tenants),
                (9, last_committed_version), (10, unused_former_copies), (11, unscanned_copies),
                (12, copies_without_space));
};

struct SalvageStatus {
  bool is_pending = false;
  // False if this distributor has yet to survey the copies, or if another one has committed the
  // salvage.
  bool are_losses_known = false;
  std::string waiting_for;
  bool needs_operator = false;  // Whether the salvage is pending because of `losses`.
  std::vector<LossReport> losses;
  CIRRUS_FIELDS((1, is_pending), (2, are_losses_known), (3, waiting_for), (4, needs_operator),
                (5, losses));
};

struct SalvageStatusRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.get_salvage_status",
                                          rpc::Access::administrator};
  using Reply = SalvageStatus;
};

struct SalvageForecast {
  std::vector<LossReport> losses;
  // The last kept version, if no log proves that it is the last commit.
  std::optional<Version> unproven_version;
  Version newest_version = 0;  // See Timeline::forecast_version.
  CIRRUS_FIELDS((1, losses), (2, unproven_version), (3, newest_version));

  // Returns null if `accepted_losses` has the id of every loss.
  const LossReport* find_unaccepted_loss(const std::vector<LossId>& accepted_losses) const {
    const auto loss = std::ranges::find_if(losses, [&](const LossReport& report) {
      return std::ranges::count(accepted_losses, report.id) == 0;
    });
    return loss == losses.end() ? nullptr : &*loss;
  }
};

// Asks what would be lost if a forced recovery of `generation` continued from the running logs.
// That cannot be undone, although newer logs may return.
struct ForecastSalvageRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.forecast_salvage",
                                          rpc::Access::administrator};
  using Reply = SalvageForecast;

  GenerationId generation = 0;
  bool may_omit_log_groups = false;  // See RecoverFromFewerLogsRequest.
  CIRRUS_FIELDS((1, generation), (2, may_omit_log_groups));
};

}  // namespace cirrus
