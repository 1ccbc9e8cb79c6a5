#include "simulator/checks/register_invariants.h"

#include <fmt/format.h>

#include "cluster/status/cluster_health.h"
#include "roles/coordinator/register_server.h"

namespace cirrus::simulator {
namespace {

size_t count_members(const VoterSet& voters, const std::set<NodeId>& nodes) {
  return std::ranges::count_if(voters,
                               [&](const NodeInfo& voter) { return nodes.contains(voter.id); });
}

bool is_majority(const VoterSet& voters, const std::set<NodeId>& nodes) {
  return 2 * count_members(voters, nodes) > voters.size();
}

std::vector<GenerationId> list_generation_ids(const ClusterState& state) {
  std::vector<GenerationId> ids(state.generations.size());
  std::ranges::transform(state.generations, ids.begin(), &Generation::id);
  return ids;
}

}  // namespace

RegisterInvariants::RegisterInvariants(MessageTap& tap, Violations& violations)
    : violations_(violations) {
  tap.subscribe(TapPoint::reply_sent, this, &RegisterInvariants::record_identity);
  tap.subscribe(TapPoint::request_sent, this, &RegisterInvariants::record_first_read);
  tap.subscribe(TapPoint::reply_received, this, &RegisterInvariants::record_peer_state);
  tap.subscribe(TapPoint::request_received, this, &RegisterInvariants::record_membership);
  tap.subscribe(TapPoint::request_sent, this, &RegisterInvariants::check_request);
  tap.subscribe(TapPoint::reply_sent, this, &RegisterInvariants::check_vote);
  tap.subscribe(TapPoint::reply_sent, this, &RegisterInvariants::check_confirmation);
  tap.subscribe(TapPoint::reply_sent, this, &RegisterInvariants::check_view);
  tap.subscribe(TapPoint::request_sent, this, &RegisterInvariants::check_abandonment);
}

void RegisterInvariants::record_identity(const TappedCall<ReadRegisterRequest>& call) {
  const Result<ReadRegisterReply> reply = call.decode_reply();
  if (reply.is_ok()) voters_.get_state(call.process).id = reply->node.id;
}

void RegisterInvariants::record_first_read(const TappedCall<ReadRegisterRequest>& call) {
  std::optional<uint64_t>& number = voters_.get_state(call.process).membership_number;
  number = number.value_or(accepted_membership_number_);
}

void RegisterInvariants::record_peer_state(const TappedCall<ReadRegisterRequest>& call) {
  const Result<ReadRegisterReply> reply = call.decode_reply();
  if (!reply.is_ok()) return;
  Voter& voter = voters_.get_state(call.process);
  voter.present_peers.insert(reply->node.id);
  if (!reply->is_damaged) voter.intact_peers.insert(reply->node.id);
  if (reply->is_caught_up) voter.caught_up_peers.insert(reply->node.id);
}

// Runs at the receiver, because the operator's transport, which sends forced changes, has no tap.
void RegisterInvariants::record_membership(const TappedCall<VoteRequest>& call) {
  const std::optional<RegisterValue> value = call.decode_request().value;
  if (!value.has_value()) return;
  const uint64_t number = value->membership.number;
  memberships_.emplace(value->is_joint() ? number + 1 : number, value->state.coordinators);
}

void RegisterInvariants::check_request(const TappedCall<VoteRequest>& call) {
  const VoteRequest request = call.decode_request();
  Term& term = get_term(request.ballot);
  if (!request.value.has_value()) {
    term.claimed_sets = request.voter_sets;
    return;
  }
  const auto claimed_sets = std::exchange(term.claimed_sets, std::nullopt);
  if (claimed_sets.has_value() && *claimed_sets != request.value->get_voter_sets()) {
    violations_.add("register: {} writes under ballot {}, which it claimed from other coordinators",
                    call.process.get_name(), request.ballot.number);
  }
  for (const Generation& generation : request.value->state.generations) {
    written_generations_.insert(generation.id);
  }
  check_membership_change(call.process, request);
}

void RegisterInvariants::check_membership_change(const Process& writer,
                                                 const VoteRequest& request) {
  const RegisterValue& value = *request.value;
  const VoterSet& target = value.state.coordinators;
  const uint64_t number = value.membership.number;
  if (value.is_joint() && proposed_changes_.emplace(number + 1, target).second &&
      !is_majority(target, get_term(request.ballot).prepared_voters[target])) {
    violations_.add("register: {} begins the change to membership {} before a majority of it voted",
                    writer.get_name(), number + 1);
  }
  const std::pair change(number, value.membership.coordinators);
  if (proposed_changes_.contains(change) && !chosen_changes_.contains(change)) {
    violations_.add("register: {} ends the change to membership {} without majorities of both sets",
                    writer.get_name(), number);
  }
}

void RegisterInvariants::check_vote(const TappedCall<VoteRequest>& call) {
  const Result<VoteReply> reply = call.decode_reply();
  if (!reply.is_ok()) return;
  voters_.get_state(call.process).boot_id = reply->boot_id;
  if (!reply->is_granted) return;
  const VoteRequest request = call.decode_request();
  if (request.ballot.number < reply->state.promise.number) {
    violations_.add("register: {} grants ballot {} after it promised ballot {}",
                    call.process.get_name(), request.ballot.number, reply->state.promise.number);
  }
  check_voter(call.process, request);
  check_durability(call.process, request);
  if (request.value.has_value()) record_acceptance(request);
}

void RegisterInvariants::check_voter(const Process& process, const VoteRequest& request) {
  Voter& voter = voters_.get_state(process);
  if (voter.id.value_or(request.voter) != request.voter) {
    violations_.add("register: {} is node {:x}, and votes for node {:x}", process.get_name(),
                    *voter.id, request.voter);
  }
  const size_t start_count = process.get_start_count();
  if (first_voting_starts_.emplace(request.voter, start_count).first->second == start_count) return;
  // A sole coordinator adopts without a read, so its first read may follow later changes.
  voter.membership_number = voter.membership_number.value_or(accepted_membership_number_);
  voter.intact_peers.erase(request.voter);
  voter.caught_up_peers.erase(request.voter);
  voter.present_peers.insert(request.voter);
  const auto is_adopted = [&](const VoterSet& voters) {
    const bool has_absent_peer = count_members(voters, voter.present_peers) < voters.size();
    const NodeSet& sources = has_absent_peer ? voter.caught_up_peers : voter.intact_peers;
    const size_t unread_count = voters.size() - count_members(voters, sources);
    const bool is_sole_voter = voters.size() == 1 && voters.front().id == request.voter;
    return 2 * unread_count <= voters.size() || is_sole_voter;
  };
  const auto is_member = [&](const VoterSet& set) { return contains_node(set, request.voter); };
  if (std::ranges::none_of(request.voter_sets, is_member)) return;
  if (std::ranges::any_of(request.voter_sets, is_adopted)) return;
  for (const auto& [number, voters] : memberships_) {
    if (number >= *voter.membership_number && is_adopted(voters)) return;
  }
  violations_.add("register: {} votes after a restart, and has read only {} intact peers",
                  process.get_name(), voter.intact_peers.size());
}

void RegisterInvariants::check_durability(Process& process, const VoteRequest& request) {
  if (process.is_disk_damaged_since_start()) return;
  DiskDevice device{process.get_device().image.clone_durable(kCoordinatorFileName)};
  SimulatedFileSystem file_system(device);
  const RegisterState state =
      coordinator::read_register_state(file_system)->value_or(RegisterState{});
  const bool has_value = !request.value.has_value() ||
                         (state.value.has_value() && state.value->stamp >= request.value->stamp);
  if (state.promise.number < request.ballot.number || !has_value) {
    violations_.add("register: {} grants ballot {} before that vote is durable", process.get_name(),
                    request.ballot.number);
  }
}

void RegisterInvariants::record_acceptance(const VoteRequest& request) {
  const RegisterValue& value = *request.value;
  Term& term = get_term(request.ballot);
  if (request.voter_sets.size() == 1 && !value.is_joint()) {
    term.prepared_voters[request.voter_sets.front()].insert(request.voter);
  }
  accepted_membership_number_ = std::max(accepted_membership_number_, value.membership.number);
  NodeSet& voters = term.accepting_voters[value.stamp];
  voters.insert(request.voter);
  if (!is_majority(value.membership.coordinators, voters)) return;
  if (!is_majority(value.state.coordinators, voters)) return;
  chosen_generation_lists_.insert(list_generation_ids(value.state));
  if (value.is_joint()) {
    chosen_changes_.emplace(value.membership.number + 1, value.state.coordinators);
  }
}

void RegisterInvariants::check_confirmation(const TappedCall<ConfirmBootRequest>& call) {
  const BootId boot_id = call.decode_request().boot_id;
  if (call.decode_reply().is_ok() && voters_.get_state(call.process).boot_id != boot_id) {
    violations_.add("register: {} confirms a vote from before its restart",
                    call.process.get_name());
  }
}

// A write that has timed out may still win.
void RegisterInvariants::check_abandonment(const TappedCall<RecruitLogRequest>& call) {
  const RecruitLogRequest request = call.decode_request();
  for (const GenerationId generation : request.abandoned_generations) {
    if (!written_generations_.contains(generation)) continue;
    violations_.add("register: {} has the logs of generation {} deleted, which it tried to publish",
                    call.process.get_name(), generation);
  }
}

// The first field of a ClusterView.
struct ViewHeader {
  ViewId id;
  CIRRUS_FIELDS((1, id));
};

void RegisterInvariants::check_view(const TappedCall<RegisterNodeRequest>& call) {
  if (call.reply.kind != rpc::FrameKind::reply) return;
  // Every node gets the same view.
  const ViewId view_id = deserialize<ViewHeader>(call.reply.payload)->id;
  if (std::exchange(checked_view_id_, view_id) == view_id) return;
  const Result<ClusterView> view = call.decode_item();
  if (!view.is_ok()) return;
  for (const RoleAssignment& assignment : list_role_assignments(*view)) {
    const bool needs_disk =
        assignment.kind == RoleKind::log || assignment.kind == RoleKind::coordinator;
    if (!needs_disk || !view->state.configuration.is_retired(assignment.node.id)) continue;
    violations_.add("register: {} publishes a {} on the retired node {}", call.process.get_name(),
                    get_role_name(assignment.kind), assignment.node.address.to_string());
  }
  const std::vector<GenerationId> ids = list_generation_ids(view->state);
  if (!chosen_generation_lists_.contains(ids)) {
    violations_.add("register: {} publishes the generations {}, which no majority has accepted",
                    call.process.get_name(), fmt::join(ids, ", "));
  }
}

}  // namespace cirrus::simulator
