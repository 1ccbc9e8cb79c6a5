#pragma once

#include <limits>
#include <map>

#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "simulator/checks/log_invariants.h"

namespace cirrus::simulator {

// Checks that no log is trimmed past what a majority of each of its teams has made durable, that
// a copy is deleted only while `replica_count` others are durable beyond every trim, and that the
// source of a move does not keep refusing pages because its read window has advanced. It also
// checks that no background work holds up an engine batch on a healthy disk. A member transfer may
// leave its source with less than a majority of unreleased members; a trim then needs all of them.
class StorageInvariants {
 public:
  StorageInvariants(MessageTap& tap, const LogInvariants& logs, Violations& violations);

 private:
  struct TeamHistory {
    // The fewest members that any committed delta gave the team; 0 once it has been removed.
    size_t min_member_count = std::numeric_limits<size_t>::max();
    // The lowest retained version that a member has reported. The team existed by the next one.
    Version first_version = std::numeric_limits<Version>::max();
    std::map<NodeId, Version> max_retained_versions;
    std::map<NodeId, Version> max_durable_versions;
    Version max_trim_version = 0;
    size_t replica_count = 0;  // Known from the first trim.

    std::vector<TeamMember> committed_members;
    // The unreleased members after the last committed member transfer from this team, and the
    // commit version of the delta that has raised their count again.
    std::vector<NodeId> transfer_survivors;
    Version transfer_end_version = std::numeric_limits<Version>::max();

    // The last proposal that changes the team, and the violation that it is if it commits.
    Bytes proposal;
    std::vector<TeamMember> proposed_members;
    bool is_proposal_committed = false;
    std::string proposal_violation;
  };

  static std::string find_early_deletion(const TeamHistory& history, const Team& team);
  static bool is_retained_by_transfer_survivors(const TeamHistory& team, Version version);

  void record_proposal(const TappedCall<ProposeDeltaRequest>& call);
  void check_committed_proposal(const TappedCall<ProposeDeltaRequest>& call);
  void record_stream_batch(const TappedCall<SubscribeRequest>& call);
  void record_committed_delta(const MetadataDelta& delta, Version commit_version);
  void record_report(const NodeReport& report);
  void check_batch_duration(Process& process);
  void check_trim(const TappedCall<TrimMessage>& call);
  void check_page(const TappedCall<FetchPageRequest>& call);

  const LogInvariants& logs_;
  Violations& violations_;
  std::map<TeamId, TeamHistory> teams_;
  Version last_metadata_entry_version_ = 0;
  // The first heartbeat of the running batch since which the disk has had no fault.
  ProcessStates<std::optional<Duration>> healthy_disk_times_;
  ProcessStates<std::set<Duration>> page_refusal_times_;  // Since the last page that was served.
};

}  // namespace cirrus::simulator
