#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <variant>
#include <vector>

#include "base/paged_map.h"
#include "base/range_map.h"
#include "base/serialization.h"
#include "protocol/history.h"
#include "protocol/key_space.h"
#include "protocol/request_outcomes.h"
#include "protocol/tenant_map_history.h"

namespace cirrus {

// 0 means unlimited.
struct TenantQuota {
  uint64_t reads_per_second = 0;
  uint64_t commits_per_second = 0;
  uint64_t storage_bytes = 0;
  uint64_t read_bytes_per_second = 0;
  uint64_t write_bytes_per_second = 0;
  CIRRUS_STORED_FIELDS((1, reads_per_second), (2, commits_per_second), (3, storage_bytes),
                       (4, read_bytes_per_second), (5, write_bytes_per_second));

  friend bool operator==(const TenantQuota&, const TenantQuota&) = default;
};

// A change feed. protocol/feed_rows.h describes its rows.
struct FeedInfo {
  std::string name;
  Bytes prefix;
  Duration retention{};
  // The feed records every commit after this version: that of its creation, or of the last salvage.
  // Metadata::apply() replaces 0 with the commit version.
  Version start_version = 0;
  CIRRUS_STORED_FIELDS((1, name), (2, prefix), (3, retention), (4, start_version));
};

// A tenant has rows with deadlines only after it has left `unused`, to which it never returns.
enum class ExpiryState : uint8_t {
  unused,
  suspended,  // A restore has brought deadlines, and no key expires until an operator permits it.
  active,
};

// One staging tenant of each restore has this record, and no rows.
struct RestoreLease {
  // The distributor then deletes the staging tenants. See ClusterState::get_service_seconds().
  int64_t end_seconds = 0;
  // Of the backup that the restore reads: 0 for none, and empty if that is unknown.
  std::optional<uint64_t> store_id;
  // At the beginning of the restore; the incarnation is empty if that is unknown. Once either has
  // changed, the staging tenants may lack commits, and can be neither continued nor published.
  std::optional<IncarnationId> incarnation;
  Version salvage_version = 0;
  CIRRUS_STORED_FIELDS((1, end_seconds), (2, store_id), (3, incarnation), (4, salvage_version));
};

struct TenantInfo {
  TenantId id = 0;
  Bytes name;
  // The id of the request that created the tenant, which makes that request idempotent.
  uint64_t creation_request_id = 0;
  // A locked tenant is being deleted; commit proxies refuse its commits with tenant_locked.
  bool is_locked = false;
  // Commit proxies refuse growth with storage_quota_exceeded.
  bool is_over_storage_quota = false;
  TenantQuota quota;
  // How often an administrator has locked or unlocked the tenant.
  uint64_t lock_change_count = 0;
  std::vector<FeedInfo> feeds;  // In name order.
  ExpiryState expiry = ExpiryState::unused;
  // ClusterState::expiry_suspension_id when `expiry` last became active.
  IncarnationId expiry_suspension_id = 0;
  std::optional<RestoreLease> restore_lease;
  // The commit version at which a restore, a clone or an import has given the tenant its name; 0 if
  // none has, or before version 0.4.1.
  Version publication_version = 0;
  CIRRUS_STORED_FIELDS((1, id), (2, name), (3, creation_request_id), (4, is_locked),
                       (5, is_over_storage_quota), (6, quota), (20, lock_change_count), (30, feeds),
                       (40, expiry), (41, expiry_suspension_id), (42, restore_lease),
                       (43, publication_version));

  // A restore from disk snapshots suspends expiry at once, before the distributor records that.
  bool is_expiry_active(IncarnationId cluster_suspension_id) const {
    return expiry == ExpiryState::active && expiry_suspension_id == cluster_suspension_id;
  }

  const FeedInfo* find_feed(std::string_view feed_name) const;

  // Commit proxies then refuse its commits with tenant_read_only.
  bool is_read_only() const { return lock_change_count % 2 == 1; }
};

struct TeamMember {
  static constexpr Version kReleased = std::numeric_limits<Version>::max();

  NodeInfo node;
  // The commit version that added the member. Metadata::apply() replaces 0 with that version.
  Version joined_version = 0;
  // Whether the member has made a full copy durable. Clients read from ready members only.
  bool is_ready = false;
  // The commit version since which the logs retain the stream for the member, or kReleased while
  // they do not. Metadata::apply() replaces 0 with that version.
  Version retention_version = 0;
  // The process that ran at retention_version. A later one may have started on an older disk.
  BootId boot_id = 0;
  // Set while the member is dead or suspect: the ClusterState::get_service_seconds() at which that
  // began. Its hold timeout thus outlasts the controller and the distributor.
  std::optional<int64_t> absence_start_seconds;
  CIRRUS_STORED_FIELDS((1, node), (2, joined_version), (3, is_ready), (4, retention_version),
                       (5, boot_id), (6, absence_start_seconds));

  bool is_released() const { return retention_version == kReleased; }

  friend bool operator==(const TeamMember&, const TeamMember&) = default;
};

// A tenant that has used up its part of a team's last free space.
struct GrowthRestriction {
  TenantId tenant = 0;
  // The restriction ends early if the tenant's data on the team shrinks to this size.
  uint64_t release_bytes = 0;
  CIRRUS_STORED_FIELDS((1, tenant), (2, release_bytes));

  friend bool operator==(const GrowthRestriction&, const GrowthRestriction&) = default;
};

// Storage nodes in distinct zones that follow one stream and hold the same shards. During a
// replacement a team has more than `replica_count` members. Team ids are never reused.
struct Team {
  TeamId id = kNoTeam;
  // The version of the first entry of the team's stream. Metadata::apply() replaces 0 with it.
  Version created_version = 0;
  std::vector<TeamMember> members;
  // Commit proxies refuse growth of the team's shards with disk_full.
  bool is_full = false;
  // Set if the stream continues the first member's stranded copy of this version, and so cannot be
  // replayed from an empty one.
  std::optional<Version> seed_version;
  // Set while the team's stream lacks the tenants from this name on; the team then owns no shard.
  // If a new team leaves it unset, its stream begins with all tenants.
  std::optional<Bytes> unannounced_name;
  // For these tenants, commit proxies treat the team as full.
  std::vector<GrowthRestriction> restrictions;
  // Set with `seed_version` if that copy is the member's FormerCopy with this id.
  std::optional<uint64_t> seed_copy_id;
  // Set with `seed_version`, except by older distributors. See UncorrectedSeed.
  std::optional<RowVersion> seed_row_version;
  uint64_t seed_fork_tenant_number = 0;
  // The logs are short of space, and the team has too few copies to release the member that needs
  // them. Commit proxies refuse growth of its shards, which leaves that space to the other teams.
  bool is_blocking_trim = false;
  CIRRUS_STORED_FIELDS((1, id), (2, created_version), (3, members), (4, is_full), (5, seed_version),
                       (6, unannounced_name), (10, restrictions), (11, seed_copy_id),
                       (12, seed_row_version), (13, seed_fork_tenant_number),
                       (16, is_blocking_trim));

  const TeamMember* find_member(NodeId node) const;

  bool is_restricted(TenantId tenant) const;
  bool refuses_any_growth() const { return is_full || !restrictions.empty(); }

  friend bool operator==(const Team&, const Team&) = default;
};

// While a shard moves, its mutations go to both teams and its reads to the owner.
struct Shard {
  TeamId owner = kNoTeam;
  TeamId destination = kNoTeam;
  // Whether the two teams have exchanged their roles. The destination is then the former owner,
  // whose copies stay current until one team has enough of them.
  bool is_swapped = false;
  CIRRUS_STORED_FIELDS((1, owner), (2, destination), (3, is_swapped));

  Shard swap_teams() const { return {destination, owner, true}; }

  friend bool operator==(const Shard&, const Shard&) = default;
};

template <>
inline constexpr bool kIsRangeMapPaged<Shard> = true;

// Creates, changes or renames a tenant. Requires: no other tenant has the name.
struct PutTenant {
  static constexpr uint32_t kVariantNumber = 1;
  TenantInfo tenant;
  // Whether a recovery that may have lost commits separates a new tenant from the one with the
  // highest number so far. Empty in disk formats 1 and 2.
  std::optional<bool> follows_fork;
  CIRRUS_STORED_FIELDS((1, tenant), (2, follows_fork));
};
struct RemoveTenant {
  static constexpr uint32_t kVariantNumber = 2;
  TenantId tenant = 0;
  bool clears_rows = false;  // If false, the tenant must have no key below kUserKeyEnd.
  CIRRUS_STORED_FIELDS((1, tenant), (20, clears_rows));
};
struct PutTeam {
  static constexpr uint32_t kVariantNumber = 3;
  Team team;
  CIRRUS_STORED_FIELDS((1, team));
};
// Requires: the team is neither the owner nor the destination of any shard.
struct RemoveTeam {
  static constexpr uint32_t kVariantNumber = 4;
  TeamId team = kNoTeam;
  CIRRUS_STORED_FIELDS((1, team));
};
// Makes `range` one shard. This expresses a split, a merge, and each step of a move. The owner
// may only stay the same, change to the destination, or replace kNoTeam.
struct AssignShard {
  static constexpr uint32_t kVariantNumber = 5;
  KeyRange range;
  Shard shard;
  CIRRUS_STORED_FIELDS((1, range), (2, shard));
};

// An entry in a team's stream. It takes effect at its version, before that version's mutations.
struct TeamControl {
  enum class Kind : uint8_t {
    add_tenants,     // The team may have some of them already.
    remove_tenants,  // Reads of these tenants now fail with tenant_not_found.
    create_range,    // The team owns `range`, which is empty.
    fetch_range,     // The stream now has the mutations of `range`; copy the rest from its owner.
    own_range,       // The team now owns the fetched `range`.
    drop_range,      // The team neither owns nor fetches `range`.
    end_stream,      // A salvage has abandoned the team, which strands its copies.
    restore_range,   // The team owns the rows that its seed has of `range`, even dropped ones.
  };

  Kind kind = Kind::add_tenants;
  KeyRange range;
  std::vector<TenantId> tenants;
  CIRRUS_STORED_FIELDS((1, kind), (2, range), (3, tenants));
};

struct AddressedControl {
  TeamId team = kNoTeam;
  TeamControl control;
  CIRRUS_STORED_FIELDS((1, team), (2, control));
};

// Completes a forced recovery. Unlike the other changes, it assigns shards without moving them, and
// so lists the entries for the teams' streams itself.
struct Salvage {
  static constexpr uint32_t kVariantNumber = 6;
  std::vector<TeamId> abandoned_teams;
  std::vector<AssignShard> shards;
  std::vector<AddressedControl> controls;
  // Whether `controls` add the tenants that teams lack. Otherwise every team is told of all
  // tenants.
  bool has_tenant_controls = false;
  CIRRUS_STORED_FIELDS((1, abandoned_teams), (2, shards), (3, controls), (4, has_tenant_controls));
};

// Adds up to `max_count` tenants to the team's stream, and advances its `unannounced_name`.
struct AnnounceTenants {
  static constexpr uint32_t kVariantNumber = 7;
  TeamId team = kNoTeam;
  uint32_t max_count = 0;
  CIRRUS_STORED_FIELDS((1, team), (2, max_count));
};

// Sets the quota of the tenants that are created afterwards.
struct SetDefaultQuota {
  static constexpr uint32_t kVariantNumber = 10;
  TenantQuota quota;
  CIRRUS_STORED_FIELDS((1, quota));
};

using MetadataChange = std::variant<PutTenant, RemoveTenant, PutTeam, RemoveTeam, AssignShard,
                                    Salvage, AnnounceTenants, SetDefaultQuota>;

// Changes that apply in order and atomically, and only to the metadata of `base_version`.
struct MetadataDelta {
  MetadataVersion base_version = 0;
  std::vector<MetadataChange> changes;
  std::optional<RequestOutcome> request_outcome;
  CIRRUS_STORED_FIELDS((1, base_version), (2, changes), (3, request_outcome));
};

// The tenants, the teams and the shard map at one metadata version. A copy shares the tenants and
// the shards with the original, so its cost does not depend on their count.
class Metadata {
 public:
  // Applies the delta that is bound to `commit_version`. If `controls` is given, appends the
  // entries that the teams' streams must carry at that version.
  // Requires: delta.base_version == get_version().
  void apply(const MetadataDelta& delta, Version commit_version,
             std::vector<AddressedControl>* controls = nullptr);

  MetadataVersion get_version() const { return version_; }

  // Returned pointers are valid until the next apply().
  const TenantInfo* find_tenant(TenantId id) const;
  const TenantInfo* find_tenant_by_name(const Bytes& name) const;
  const Team* find_team(TeamId id) const;
  const Team* find_team_of_node(NodeId node) const;

  // The storage endpoints of the team's ready members; none if the team does not exist.
  std::vector<rpc::Endpoint> get_ready_replicas(TeamId id) const;

  // The names include those of staging tenants, which the count omits.
  const PagedMap<TenantId>& get_tenant_names() const { return tenant_names_; }
  size_t count_visible_tenants() const;
  // Those that are locked or over their storage quota.
  const PagedMap<TenantId>& get_restricted_tenants() const { return restricted_tenants_; }
  const PagedMap<TenantId>& get_tenants_with_feeds() const { return tenants_with_feeds_; }
  // Those in ExpiryState::active.
  const PagedMap<TenantId>& get_expiring_tenants() const { return expiring_tenants_; }
  // Those in ExpiryState::suspended, without staging tenants.
  const PagedMap<TenantId>& get_suspended_tenants() const { return suspended_tenants_; }
  const TenantQuota& get_default_quota() const { return default_quota_; }
  const TenantMapHistory& get_tenant_map_history() const { return tenant_map_history_; }
  const RequestOutcomes& get_request_outcomes() const { return *request_outcomes_; }
  const std::map<TeamId, Team>& get_teams() const { return teams_; }

  // Covers all absolute keys. Every owner is kNoTeam until the first teams exist.
  const RangeMap<Shard>& get_shards() const { return shards_; }

  uint64_t get_next_tenant_number() const { return next_tenant_number_; }
  // The last tenant number before each PutTenant with `follows_fork`.
  const std::vector<uint64_t>& get_fork_tenant_numbers() const { return fork_tenant_numbers_; }
  TeamId get_next_team_id() const { return next_team_id_; }
  uint64_t get_removed_tenant_count() const {
    return next_tenant_number_ - kOutcomeBucketCount - skipped_tenant_count_ - tenant_names_.size();
  }

  // Whether storage nodes may hold other shards and tenants than this metadata says.
  bool is_salvage_pending(const History& history) const {
    return salvage_version_ < history.forced_timeline.start_version;
  }

  Version get_salvage_version() const { return salvage_version_; }
  // Whether the last salvage is between `fork` and `version`, and has kept `team`.
  bool has_salvaged_team(TeamId team, const UnsalvagedFork& fork, Version version) const {
    return fork.start_version <= salvage_version_ && salvage_version_ <= version &&
           find_team(team) != nullptr;
  }

  // Whether a generation has begun with empty metadata, and no salvage has restored the teams yet.
  bool is_reset() const { return teams_.empty() && has_been_reset_; }

  // Whether a salvage has removed the team, without moving its shards first.
  bool is_abandoned(TeamId id) const { return std::ranges::count(abandoned_teams_, id) > 0; }

  // No salvage after this version has replaced the rows of a range by older ones, or by none.
  Version get_last_replacement_version() const { return replacement_version_; }

 private:
  class Update;
  friend class SnapshotAssembler;
  friend class SnapshotSplitter;

  // Returns whether the id is new.
  bool put_tenant(const TenantInfo& tenant);

  MetadataVersion version_ = 0;
  bool has_been_reset_ = false;
  uint64_t next_tenant_number_ = kOutcomeBucketCount;
  // The count of lower numbers that no tenant has had.
  uint64_t skipped_tenant_count_ = 0;
  std::vector<uint64_t> fork_tenant_numbers_;
  TeamId next_team_id_ = kFirstTeamId;
  Version salvage_version_ = 0;
  Version replacement_version_ = 0;
  std::vector<TeamId> abandoned_teams_;
  TenantQuota default_quota_;
  PagedHashMap<TenantInfo> tenants_;
  PagedMap<TenantId> tenant_names_;
  PagedMap<TenantId> restricted_tenants_;
  PagedMap<TenantId> tenants_with_feeds_;
  PagedMap<TenantId> expiring_tenants_;
  PagedMap<TenantId> suspended_tenants_;
  TenantMapHistory tenant_map_history_{0};
  CopyOnWrite<RequestOutcomes> request_outcomes_;
  std::map<TeamId, Team> teams_;
  RangeMap<Shard> shards_{kAbsoluteKeyEnd};
  UnknownFields unknown_fields_;
};

// The entry of kMetadataDeltaStream.
struct MetadataStreamEntry {
  std::optional<MetadataDelta> delta;
  // Whether the snapshot stream has the last part of a snapshot at this version, and how many
  // versions earlier it has the first part.
  bool has_snapshot = false;
  Version snapshot_span = 0;
  CIRRUS_FIELDS((1, delta), (2, has_snapshot), (3, snapshot_span));
};

}  // namespace cirrus
