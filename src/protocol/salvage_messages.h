#pragma once

// The inventories of the disks, and the plan that `cirruskv recover` shows and accepts.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "protocol/cluster_state.h"
#include "protocol/metadata.h"
#include "protocol/recovery_plan.h"

namespace cirrus {

// The `dropped_version` of rows that may lack any commit, because a file of their copy is lost.
inline constexpr Version kUnknownAgeVersion = 1;

struct HeldRange {
  KeyRange range;
  bool is_owned = false;
  bool is_complete = false;
  // If not 0, the range left the team at this version, and the rows are those of that version.
  Version dropped_version = 0;
  // The stream that had the mutations of the dropped rows until then. Unset if they may be older
  // than `dropped_version`, as after a salvage, or if an earlier release has dropped them.
  std::optional<StreamId> last_stream;
  CIRRUS_FIELDS((1, range), (2, is_owned), (3, is_complete), (5, dropped_version),
                (6, last_stream));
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
  // Whether the `stranded` copy reads the logs from `point` on once a plan is accepted.
  bool is_replayable = false;
  bool is_durable = false;  // Whether the disk has the copy at `point`.
  uint64_t scan_id = 0;     // Identifies a damaged copy and its readable ranges; otherwise 0.
  // Set if the process has started since the logs were open. Its predecessor held the commits of up
  // to this long only in memory.
  std::optional<Duration> max_unpersisted_duration;
  CIRRUS_FIELDS((1, state), (2, team), (3, point), (4, ranges), (5, tenants), (6, branch_version),
                (7, former_metadata_position), (8, former_tenants), (9, uncorrected_seed),
                (10, unsalvaged_fork), (11, is_damaged), (12, is_scan_pending),
                (13, lacks_conversion_space), (14, is_replayable), (15, is_durable), (16, scan_id),
                (17, max_unpersisted_duration));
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
  // Whether an open copy must end its read window, and start to persist its committed version.
  bool should_persist = false;
  // With `should_persist`: the newest version of the accepted plan. A copy on its timeline first
  // commits the versions up to it that it has received.
  HistoryPoint kept_point;
  CIRRUS_FIELDS((1, should_strand), (2, forced_version), (3, should_list_former_tenants),
                (4, should_persist), (5, kept_point));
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
  Version position = 0;  // Of the newest metadata with such a tenant; 0 if there is none.
  CIRRUS_FIELDS((1, tenants), (2, position));
};

// Asks kNodeService for tenants of its current or discarded metadata, which old logs may lack.
struct ListKnownTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"node.list_known_tenants"};
  using Reply = KnownTenants;

  uint64_t min_tenant_number = 0;
  Version min_position = 0;  // Older metadata does not count.
  bool is_position_only = false;
  // If set, the reply has all tenants of one metadata with a lower position, and none of any other.
  std::optional<Version> end_position;
  CIRRUS_FIELDS((1, min_tenant_number), (2, min_position), (3, is_position_only),
                (4, end_position));

  bool includes_position(Version position) const {
    return position >= min_position && (!end_position.has_value() || position < *end_position);
  }
};

struct KnownGenerations {
  std::vector<Generation> viewed;  // Of the node's newest view, also from before a restart.
  std::vector<Generation> logged;  // Of its logs, as each generation began.
  CIRRUS_FIELDS((1, viewed), (2, logged));
};

// Asks kNodeService for generations that the register may have retired.
struct ListKnownGenerationsRequest {
  static constexpr rpc::MessageSpec kSpec{"node.list_known_generations"};
  using Reply = KnownGenerations;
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

// What a plan needs from the operator for one loss.
enum class LossAcceptance : uint8_t {
  required,  // Its id, because the plan gives up logs that could prevent the loss.
  optional,  // Its id, or else its team stays unchanged and unavailable.
  implied,   // Only the acceptance of the plan, because nothing suggests that a commit is lost.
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
  // The nodes that have a FormerCopy with better rows than `parts`, but must serve another copy.
  // While there is one, the team stays deferred although `id` is accepted.
  std::vector<Address> unused_former_copies;
  // The members with CopyDescription::is_scan_pending. They keep the team deferred too.
  std::vector<Address> unscanned_copies;
  // The nodes of any team with CopyDescription::lacks_conversion_space. `parts` ignore them.
  std::vector<Address> copies_without_space;
  LossAcceptance acceptance = LossAcceptance::required;
  // Set with `last_kept_version` if that is the durable version of restarted storage nodes.
  std::optional<Duration> max_unpersisted_duration;
  CIRRUS_FIELDS((1, id), (2, team), (3, is_team_down), (4, parts), (5, waiting_copies),
                (6, last_kept_version), (7, added_tenants), (8, removed_tenants),
                (9, last_committed_version), (10, unused_former_copies), (11, unscanned_copies),
                (12, copies_without_space), (13, acceptance), (14, max_unpersisted_duration));

  // No id accepts a loss that a present copy may still prevent.
  bool is_accepted_by(const std::vector<LossId>& ids) const {
    return std::ranges::count(ids, id) > 0 && waiting_copies.empty() &&
           unused_former_copies.empty() && unscanned_copies.empty();
  }
};

// A copy that supplies ranges, other than one that follows its stream to the newest version.
struct PlanSource {
  Address address;
  TeamId team = kNoTeam;
  uint32_t range_count = 0;
  RowVersion version;
  // Only for a damaged copy: see CopyDescription, and the teams that own its ranges.
  uint64_t scan_id = 0;
  std::vector<TeamId> owners;
  CIRRUS_FIELDS((1, address), (2, team), (3, range_count), (4, version), (5, scan_id), (6, owners));
};

struct RecoveryPlan {
  PlanState state = PlanState::collecting;
  GenerationId generation = 0;  // The one that the plan ends.
  std::string waiting_for;      // Set while it is collecting, in place of the later fields.
  PlanId id = 0;
  Version newest_version = 0;     // The last version that a source holds.
  bool are_logs_current = false;  // Whether every log group has that version, and the metadata.
  std::vector<PlanSource> sources;
  std::vector<LossReport> losses;
  std::vector<Address> absent_members;  // Unknown if the metadata is lost.
  // Whether the generation runs, and the plan repairs nothing unless one of its losses is accepted.
  bool has_only_losses = false;
  CIRRUS_FIELDS((1, state), (2, generation), (3, waiting_for), (4, id), (5, newest_version),
                (6, are_logs_current), (7, sources), (8, losses), (9, absent_members),
                (20, has_only_losses));

  // Returns null if `ids` accept every required loss.
  const LossReport* find_unaccepted_loss(const std::vector<LossId>& ids) const {
    const auto loss = std::ranges::find_if(losses, [&](const LossReport& report) {
      return report.acceptance == LossAcceptance::required && !report.is_accepted_by(ids);
    });
    return loss == losses.end() ? nullptr : &*loss;
  }
};

// Asks kControllerService how a forced recovery would continue from the running nodes. Its only
// effect is that a team with a listed loss takes no commit until a current member returns.
struct PlanRecoveryRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.plan_recovery", rpc::Access::administrator};
  using Reply = RecoveryPlan;

  // Whether to give up the log groups, of any generation, that no running node can serve.
  bool may_omit_log_groups = false;
  CIRRUS_FIELDS((1, may_omit_log_groups));
};

// Ends `generation`, plans again, and replies once the register has the accepted plan. Fails with
// not_committed, and changes nothing, unless that plan has `plan_id` and no further required loss.
struct AcceptRecoveryPlanRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.accept_recovery_plan",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  GenerationId generation = 0;
  PlanId plan_id = 0;
  std::vector<LossId> accepted_losses;
  bool may_omit_log_groups = false;  // As in the PlanRecoveryRequest.
  CIRRUS_FIELDS((1, generation), (2, plan_id), (3, accepted_losses), (4, may_omit_log_groups));
};

struct PlanProgress {
  std::string waiting_for;
  bool is_void = false;  // Whether a source has changed, so that the plan would lose more.
  CIRRUS_FIELDS((1, waiting_for), (2, is_void));
};

// Asks the distributor why it has yet to apply the accepted plan.
struct PlanProgressRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.get_plan_progress",
                                          rpc::Access::administrator};
  using Reply = PlanProgress;
};

}  // namespace cirrus
