#pragma once

#include <map>
#include <set>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/log_messages.h"
#include "simulator/cluster/message_tap.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Checks each step of the quorum register against the voters' disks and the earlier messages.
class RegisterInvariants {
 public:
  RegisterInvariants(MessageTap& tap, Violations& violations);

 private:
  using NodeSet = std::set<NodeId>;

  // What one start of a node has shown.
  struct Voter {
    std::optional<NodeId> id;
    std::optional<BootId> boot_id;
    NodeSet intact_peers;  // Those that have sent it an undamaged state.
    NodeSet caught_up_peers;
    NodeSet present_peers;  // Damaged ones too.
    // The newest that had been accepted at its first read or vote. Older sets do not count.
    std::optional<uint64_t> membership_number;
  };

  // What has happened under one ballot.
  struct Term {
    std::optional<std::vector<VoterSet>> claimed_sets;  // Until the first write.
    std::map<VoterSet, NodeSet> prepared_voters;
    std::map<WriteStamp, NodeSet> accepting_voters;
  };

  void record_identity(const TappedCall<ReadRegisterRequest>& call);
  void record_first_read(const TappedCall<ReadRegisterRequest>& call);
  void record_peer_state(const TappedCall<ReadRegisterRequest>& call);
  void record_membership(const TappedCall<VoteRequest>& call);
  void check_request(const TappedCall<VoteRequest>& call);
  void check_membership_change(const Process& writer, const VoteRequest& request);
  void check_vote(const TappedCall<VoteRequest>& call);
  void check_voter(const Process& process, const VoteRequest& request);
  void check_durability(Process& process, const VoteRequest& request);
  void record_acceptance(const VoteRequest& request);
  void check_confirmation(const TappedCall<ConfirmBootRequest>& call);
  void check_abandonment(const TappedCall<RecruitLogRequest>& call);
  void check_view(const TappedCall<RegisterNodeRequest>& call);

  Term& get_term(const Ballot& ballot) { return terms_[{ballot.number, ballot.claimant}]; }

  Violations& violations_;
  ProcessStates<Voter> voters_;
  std::map<std::pair<uint64_t, uint64_t>, Term> terms_;
  std::map<NodeId, size_t> first_voting_starts_;
  uint64_t accepted_membership_number_ = 0;
  std::set<std::pair<uint64_t, VoterSet>> memberships_;  // Proposed ones too, by number.
  // Each change of the coordinators, as the number of the new membership and its members.
  std::set<std::pair<uint64_t, VoterSet>> proposed_changes_;
  std::set<std::pair<uint64_t, VoterSet>> chosen_changes_;
  std::set<GenerationId> written_generations_;
  std::set<std::vector<GenerationId>> chosen_generation_lists_;
  ViewId checked_view_id_;
};

}  // namespace cirrus::simulator
