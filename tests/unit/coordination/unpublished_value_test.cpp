#include <gtest/gtest.h>

#include "cluster/register/register_quorum.h"
#include "roles/coordinator/register_replica.h"

namespace cirrus {
namespace {

class UnpublishedValue : public testing::Test {
 protected:
  UnpublishedValue() {
    for (NodeId id = 1; id <= 5; ++id) voters.push_back({.id = id});
  }

  // The histories of any two values of `ballot` have forked.
  RegisterState make_state(uint64_t ballot) const {
    RegisterValue value;
    value.stamp = {ballot, 1};
    value.membership.coordinators = value.state.coordinators = voters;
    History& history = value.state.history;
    history.branch_version = static_cast<Version>(ballot) * 1000;
    history.timelines = {{.start_version = 10},
                         {.start_version = history.branch_version, .fork_version = 20}};
    return {Ballot{ballot}, value};
  }

  // Of four replies, the first `caught_up_count` have ballot 3, and the others ballot 5.
  std::vector<ReadRegisterReply> make_replies(size_t caught_up_count) const {
    std::vector<ReadRegisterReply> replies(4);
    for (size_t index = 0; index < replies.size(); ++index) {
      replies[index].node = voters[index];
      replies[index].is_caught_up = index < caught_up_count;
      replies[index].state = make_state(index < caught_up_count ? 3 : 5);
    }
    return replies;
  }

  VoterSet voters;
};

TEST_F(UnpublishedValue, CaughtUpMinorityDoesNotOverrideANewerValue) {
  const RegisterState state = merge_replies(make_replies(2));
  EXPECT_EQ(state.promise.number, 5U);
  EXPECT_EQ(state.value->stamp.ballot, 5U);
}

TEST_F(UnpublishedValue, CaughtUpNonMemberDoesNotCompleteAMajority) {
  std::vector<ReadRegisterReply> replies = make_replies(3);
  replies[0].node.id = 6;
  EXPECT_EQ(merge_replies(replies).value->stamp.ballot, 5U);
}

TEST_F(UnpublishedValue, CaughtUpMajorityOverridesAnAbandonedValue) {
  EXPECT_EQ(merge_replies(make_replies(3)).value->stamp.ballot, 3U);
}

TEST_F(UnpublishedValue, DelayedAdoptionDoesNotDiscardAVote) {
  coordinator::RegisterReplica replica(voters[0].id, make_state(3), /*is_new_node=*/false);
  replica.adopt(voters, make_state(3));
  ASSERT_TRUE(replica.write(Ballot{5}, *make_state(5).value));
  replica.discard_abandoned_value(make_state(3));
  EXPECT_EQ(replica.get_stamp().ballot, 5U);
}

}  // namespace
}  // namespace cirrus
