// The trim check of StorageInvariants, on scripted messages.

#include "simulator/checks/storage_invariants.h"

#include <gtest/gtest.h>

#include "protocol/view_messages.h"
#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

constexpr TeamId kSourceId = kFirstTeamId;
constexpr TeamId kDestinationId = kFirstTeamId + 1;
constexpr rpc::ServiceId kLogService = 1000;
constexpr Version kRetainedVersion = 1000;
const TeamMember kSurvivor{.node = {1}, .is_ready = true};
const TeamMember kTransferredMember{.node = {2}, .is_ready = true};
const TeamMember kLaggingMember{.node = {3}, .is_ready = true};
const TeamMember kReleasedMember{
    .node = {3}, .is_ready = true, .retention_version = TeamMember::kReleased};

MetadataDelta make_source_update(std::vector<TeamMember> members) {
  return {.changes = {PutTeam{{.id = kSourceId, .members = std::move(members)}}}};
}

MetadataDelta make_transfer(std::vector<TeamMember> remaining_members) {
  MetadataDelta delta = make_source_update(std::move(remaining_members));
  delta.changes.emplace_back(PutTeam{{.id = kDestinationId, .members = {kTransferredMember}}});
  return delta;
}

// Only kSurvivor has made kRetainedVersion durable.
class TrimCheck : public testing::Test {
 protected:
  TrimCheck() {
    const LogGroup group{.replicas = std::vector<RoleInstance>(3, {.service = kLogService})};
    send_request(RecruitLogRequest{.generation = {.log_groups = {group}}});
    commit_delta(make_source_update({kSurvivor, kTransferredMember, kReleasedMember}), 10);
    for (const Version version : {Version{10}, kRetainedVersion}) {
      const StorageProgress progress{.team = kSourceId, .retained_version = version};
      send_request(HeartbeatMessage{.report = {.node = kSurvivor.node, .storage = progress}});
    }
  }

  template <typename Request>
  static Bytes encode_request(const Request& request) {
    Bytes payload;
    Writer(payload).write_fixed(rpc::RequestHeader{kLogService, rpc::kMessageType<Request>});
    return payload + serialize(request);
  }

  void send_request(const auto& request) {
    observer->observe_sent({rpc::FrameKind::request, 0, encode_request(request)});
  }

  void receive_request(const auto& request) {
    observer->observe_received({rpc::FrameKind::request, 0, encode_request(request)});
  }

  // The sequencer receives the proposal and sends no reply, and a log streams the delta.
  void commit_delta(const MetadataDelta& delta, Version version) {
    receive_request(ProposeDeltaRequest{delta});
    receive_request(SubscribeRequest{.stream = kMetadataDeltaStream, .is_committed_only = true});
    const StreamBatch batch{{{version, serialize(MetadataStreamEntry{delta})}}, version, version};
    observer->observe_sent({rpc::FrameKind::reply, 0, serialize(batch)});
  }

  bool is_trim_accepted(Version version) {
    const uint64_t previous_count = violations.get_count();
    send_request(TrimMessage{version});
    return violations.get_count() == previous_count;
  }

  MessageTap tap;
  Violations violations;
  LogInvariants log_invariants{tap, violations};
  StorageInvariants storage_invariants{tap, log_invariants, violations};
  World world{1};
  std::unique_ptr<rpc::FrameObserver> observer =
      tap.attach(world.add_process("node"), {}).make_frame_observer();
};

TEST_F(TrimCheck, CommittedTransferPermitsATrimToItsSurvivor) {
  EXPECT_FALSE(is_trim_accepted(kRetainedVersion));
  commit_delta(make_transfer({kSurvivor, kReleasedMember}), 20);
  EXPECT_TRUE(is_trim_accepted(kRetainedVersion));
  EXPECT_FALSE(is_trim_accepted(kRetainedVersion + 1));
}

TEST_F(TrimCheck, UncommittedTransferPermitsNoTrimToOneCopy) {
  receive_request(ProposeDeltaRequest{make_transfer({kSurvivor, kReleasedMember})});
  EXPECT_FALSE(is_trim_accepted(kRetainedVersion));
}

TEST_F(TrimCheck, UncommittedRemovalOfMembersPermitsNoTrimToOneCopy) {
  receive_request(ProposeDeltaRequest{make_source_update({kSurvivor})});
  EXPECT_FALSE(is_trim_accepted(kRetainedVersion));
}

TEST_F(TrimCheck, LossyRecoveryEndsTheCheckOnlyForTheTeamsThatItRemoves) {
  const MetadataDelta removal{.changes = {Salvage{.abandoned_teams = {kSourceId}}}};
  receive_request(ProposeDeltaRequest{removal});
  commit_delta({.changes = {Salvage{.abandoned_teams = {kDestinationId}}}}, 20);
  EXPECT_FALSE(is_trim_accepted(kRetainedVersion));
  commit_delta(removal, 30);
  EXPECT_TRUE(is_trim_accepted(kRetainedVersion + 1));
}

TEST_F(TrimCheck, DeltaWithoutAReplyEndsTheExemptionOfATransfer) {
  commit_delta(make_transfer({kSurvivor, kReleasedMember}), 20);
  commit_delta(make_source_update({kSurvivor, kLaggingMember}), 30);
  EXPECT_TRUE(is_trim_accepted(29));
  EXPECT_FALSE(is_trim_accepted(30));
}

}  // namespace
}  // namespace cirrus::simulator
