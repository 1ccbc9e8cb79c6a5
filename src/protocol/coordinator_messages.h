#pragma once

// Requests to kCoordinatorService: the quorum register and the election. Every node answers them.

#include <compare>
#include <optional>
#include <vector>

#include "protocol/cluster_state.h"

namespace cirrus {

// Coordinators of which a majority must agree.
using VoterSet = std::vector<NodeInfo>;

constexpr size_t get_majority_size(size_t voter_count) { return voter_count / 2 + 1; }

std::vector<Address> get_addresses(const VoterSet& voters);
bool contains_node(const VoterSet& voters, NodeId node);

// A restore, or a forced change without a majority, begins an epoch, which supersedes all earlier
// memberships.
inline constexpr uint64_t kMembershipsPerEpoch = 1'000'000;

// Skips the ballots that absent coordinators may have used, so that no generation id repeats.
inline constexpr uint64_t kForcedBallotJump = 1'000'000;

// A committed set of coordinators. Within one instance, a higher number is a later set.
struct Membership {
  uint64_t instance_id = 0;
  uint64_t number = 0;
  VoterSet coordinators;
  CIRRUS_STORED_FIELDS((1, instance_id), (2, number), (3, coordinators));

  uint64_t get_epoch() const { return number / kMembershipsPerEpoch; }
  bool has_later_epoch(const Membership& other) const {
    return instance_id == other.instance_id && get_epoch() > other.get_epoch();
  }

  friend bool operator==(const Membership&, const Membership&) = default;
};

// Only `number` orders ballots. `claimant` lets a coordinator recognise a claim whose promise it
// has already adopted from a peer; 0 matches no claim.
struct Ballot {
  uint64_t number = 0;
  uint64_t claimant = 0;
  CIRRUS_FIELDS((1, number), (2, claimant));

  friend bool operator==(const Ballot&, const Ballot&) = default;
};

struct RegisterValue {
  WriteStamp stamp;
  Membership membership;
  ClusterState state;
  // The coordinators that forced changes have removed, oldest first. Views omit them.
  VoterSet superseded_coordinators;
  CIRRUS_STORED_FIELDS((1, stamp), (2, membership), (3, state), (4, superseded_coordinators));

  // Superseded coordinators may go on to any stamp, so the epoch takes precedence.
  std::pair<uint64_t, WriteStamp> get_order() const { return {membership.get_epoch(), stamp}; }

  // Marks a stored value as part of the restore `id`: appends that pending incarnation, and begins
  // an epoch. Replaces the mark of a restore that has not begun. Requires: `id` is new to the
  // lineage, or is that mark.
  void mark_restored(IncarnationId id);

  // A joint value is the first step of a change from `membership` to `state.coordinators`.
  bool is_joint() const { return state.coordinators != membership.coordinators; }

  // The sets that must each give a majority to an operation on this value, the new one first.
  std::vector<VoterSet> get_voter_sets() const;

  friend bool operator==(const RegisterValue&, const RegisterValue&) = default;
};

// Returns the value that `view` publishes, which a majority of the coordinators has accepted.
RegisterValue get_published_value(const ClusterView& view);

// What one coordinator has promised and accepted.
struct RegisterState {
  Ballot promise;
  std::optional<RegisterValue> value;
  CIRRUS_STORED_FIELDS((1, promise), (2, value));

  // Raises the promise and the value to those of `other`. Returns whether either changed.
  bool merge(const RegisterState& other);

  // Marks the value, and skips the ballots that the abandoned history may have used.
  void mark_restored(IncarnationId id);
};

struct ReadRegisterReply {
  NodeInfo node;
  // The node has lost its state, and has not adopted that of its peers yet.
  bool is_damaged = false;
  RegisterState state;
  // Whether `state` covers every vote that the node has ever cast, which rules out an old disk.
  bool is_caught_up = false;
  uint64_t instance_id = 0;  // The instance that the node has joined, or 0.
  CIRRUS_FIELDS((1, node), (2, is_damaged), (3, state), (4, is_caught_up), (8, instance_id));
};

// Reads one node's state. The reply is not a vote: it may come from an old disk.
struct ReadRegisterRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.read_register"};
  using Reply = ReadRegisterReply;
};

struct VoteReply {
  bool is_granted = false;
  BootId boot_id = 0;
  RegisterState state;  // Without the value, if the request was a write.
  CIRRUS_FIELDS((1, is_granted), (2, boot_id), (3, state));
};

// A claim, or a write if `value` is set. The vote is durable before the reply. It counts only
// after a ConfirmBootRequest that was sent once a whole quorum had voted.
struct VoteRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.vote"};
  using Reply = VoteReply;

  NodeId voter = 0;  // Any other node at the address refuses the request.
  std::vector<VoterSet> voter_sets;
  Ballot ballot;
  std::optional<RegisterValue> value;
  bool is_forced = false;  // An operator's write, which also replaces a damaged state.
  CIRRUS_FIELDS((1, voter), (2, voter_sets), (3, ballot), (4, value), (5, is_forced));
};

// Succeeds only if the process still runs under `boot_id`.
struct ConfirmBootRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.confirm_boot"};
  using Reply = rpc::Empty;

  BootId boot_id = 0;
  CIRRUS_FIELDS((1, boot_id));
};

// Each has the receiving node run the operation of cluster/register/register_client.h, because only
// a node may send votes.
struct CreateClusterRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.create_cluster", rpc::Access::administrator};
  using Reply = rpc::Empty;

  std::vector<Address> coordinators;
  ClusterConfiguration configuration;
  CIRRUS_FIELDS((1, coordinators), (2, configuration));
};

struct ForceCoordinatorsRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.force_coordinators",
                                          rpc::Access::administrator};
  using Reply = ClusterIncarnation;  // The one that the request has begun.

  std::vector<Address> old_coordinators;
  std::vector<Address> new_coordinators;
  CIRRUS_FIELDS((1, old_coordinators), (2, new_coordinators));
};

// One node's bid for one term as the controller.
struct Candidacy {
  uint64_t id = 0;
  Address address;
  bool is_elected = false;
  // Among candidates that are not elected, the lowest penalty wins, and then the lowest id.
  uint32_t penalty = 0;
  // The highest `resignation_penalty` of a zone counts for all its candidates, because they share
  // its links. `penalty` includes the candidate's own.
  std::string zone;
  uint32_t resignation_penalty = 0;
  CIRRUS_FIELDS((1, id), (2, address), (3, is_elected), (4, penalty), (5, zone),
                (6, resignation_penalty));

  friend bool operator==(const Candidacy&, const Candidacy&) = default;
};

struct ElectionState {
  // The newest that the node knows, member or not. This forwards stale cluster files.
  std::optional<Membership> membership;
  // The target of an unfinished change of `membership`, or empty.
  std::vector<Address> next_coordinators;
  std::optional<Candidacy> nominee;
  CIRRUS_FIELDS((1, membership), (2, next_coordinators), (3, nominee));

  friend bool operator==(const ElectionState&, const ElectionState&) = default;
};

struct GetElectionRequest {
  static constexpr rpc::MessageSpec kSpec{.name = "coordinator.get_election",
                                          .access = rpc::Access::tenant,
                                          .is_open_to_other_instances = true};
  using Reply = ElectionState;
};

// Streams the current state and each change. The end of the stream withdraws its candidacy.
struct WatchElectionRequest {
  static constexpr rpc::MessageSpec kSpec{.name = "coordinator.watch_election",
                                          .is_open_to_other_instances = true};
  using Item = ElectionState;

  uint64_t watch_id = 0;
  Address address;  // Of the watching node.
  CIRRUS_FIELDS((1, watch_id), (2, address));
};

struct ListWatchersReply {
  std::vector<Address> addresses;
  CIRRUS_FIELDS((1, addresses));
};

// Returns the nodes with an open election watch. Every running node watches every coordinator, so
// this finds them without a controller.
struct ListWatchersRequest {
  static constexpr rpc::MessageSpec kSpec{"coordinator.list_watchers", rpc::Access::administrator};
  using Reply = ListWatchersReply;
};

// One-way. Enters, renews or withdraws the candidacy of an open watch.
struct CampaignMessage {
  static constexpr rpc::MessageSpec kSpec{"coordinator.campaign"};

  uint64_t watch_id = 0;
  std::optional<Candidacy> candidacy;
  Duration lease{};
  // A new candidacy has kLargePacketBytes, so a node that loses such packets wins no election.
  Bytes padding;
  CIRRUS_FIELDS((1, watch_id), (2, candidacy), (3, lease), (4, padding));
};

// One-way, from another node in the zone of `nominee`. Renews its `lease`, but only until
// `max_lease` after its own last renewal.
struct ExtendLeaseMessage {
  static constexpr rpc::MessageSpec kSpec{"coordinator.extend_lease"};

  Address nominee;
  Duration lease{};
  Duration max_lease{};
  CIRRUS_FIELDS((1, nominee), (2, lease), (3, max_lease));
};

}  // namespace cirrus
