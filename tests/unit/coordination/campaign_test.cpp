#include "node/campaign.h"

#include <gtest/gtest.h>

#include "roles/coordinator/nomination.h"

namespace cirrus {
namespace {

constexpr Duration kLease = 1s;

Address make_address(char host) { return {std::string(1, host), 1}; }

std::vector<Address> make_addresses(std::string_view hosts) {
  std::vector<Address> addresses;
  for (const char host : hosts) addresses.push_back(make_address(host));
  return addresses;
}

Membership make_membership(uint64_t number, std::string_view hosts) {
  Membership membership{1, number};
  for (const char host : hosts) {
    membership.coordinators.push_back({static_cast<NodeId>(host), make_address(host)});
  }
  return membership;
}

void record_answers(VoteCounter& counter, std::string_view hosts, const ElectionState& state) {
  for (const char host : hosts) counter.record_answer(make_address(host), state);
}

TEST(VoteCounter, CoordinatorsAtTheirConnectionLimitDoNotCountAsLost) {
  VoteCounter counter(make_addresses("abc"));
  counter.record_answer(make_address('a'), Error{ErrorCode::connection_failed, "refused"});
  counter.record_answer(make_address('b'), Error{ErrorCode::server_overloaded, "the limit"});
  EXPECT_NE(counter.describe_missing_controller().message.find("force-coord"), std::string::npos);
  counter.record_answer(make_address('c'), Error{ErrorCode::server_overloaded, "the limit"});
  const std::string message = counter.describe_missing_controller().message;
  EXPECT_EQ(message.find("force-coordinators"), std::string::npos);
  EXPECT_NE(message.find("the limit"), std::string::npos);
}

TEST(VoteCounter, StaleAnswerDoesNotDisplaceTheSeeds) {
  VoteCounter counter(make_addresses("cde"));
  record_answers(counter, "c", {make_membership(1, "abc")});
  EXPECT_FALSE(counter.get_confirmed_membership().has_value());
  record_answers(counter, "de", {make_membership(2, "cde")});
  EXPECT_EQ(counter.get_confirmed_membership(), make_membership(2, "cde"));
  EXPECT_TRUE(std::ranges::equal(counter.get_contacts(), make_addresses("cde")));
}

TEST(VoteCounter, UnfinishedChangeLeadsToItsTargetAndConfirmsNothing) {
  VoteCounter counter(make_addresses("abc"));
  record_answers(counter, "abc", {make_membership(1, "abc"), make_addresses("def")});
  EXPECT_FALSE(counter.get_confirmed_membership().has_value());
  record_answers(counter, "de", {make_membership(2, "def")});
  EXPECT_EQ(counter.get_confirmed_membership(), make_membership(2, "def"));
}

TEST(VoteCounter, UnconfirmedMembershipEndsWithItsLastAnswer) {
  VoteCounter counter(make_addresses("abcx"));
  record_answers(counter, "x", {make_membership(9, "xyz")});
  record_answers(counter, "abc", {make_membership(2, "abc")});
  EXPECT_EQ(counter.get_membership(), make_membership(9, "xyz"));
  counter.record_answer(make_address('x'), make_error(ErrorCode::connection_failed, "closed"));
  EXPECT_EQ(counter.get_confirmed_membership(), make_membership(2, "abc"));
}

TEST(VoteCounter, ConfirmedMembershipIsNotLowered) {
  VoteCounter counter(make_addresses("abc"));
  record_answers(counter, "abc", {make_membership(2, "abc")});
  record_answers(counter, "abc", {make_membership(1, "abd")});
  EXPECT_EQ(counter.get_membership(), make_membership(2, "abc"));
}

TEST(VoteCounter, OnlyCurrentCoordinatorsNominate) {
  VoteCounter counter(make_addresses("abcde"));
  const Candidacy candidacy{7, make_address('x'), true};
  record_answers(counter, "abc", {make_membership(2, "cde"), {}, candidacy});
  EXPECT_FALSE(counter.find_majority_nominee().has_value());
  record_answers(counter, "d", {make_membership(2, "cde"), {}, candidacy});
  EXPECT_EQ(counter.find_majority_nominee(), candidacy);
}

// Two candidates, and three coordinators that all have the same nomination.
class TwoCandidates : public testing::Test {
 protected:
  TwoCandidates() {
    preferred_.set_penalty(0);
    other_.set_penalty(3);
    exchange_messages();
  }

  void exchange_messages() {
    for (int round = 0; round < 4; ++round) {
      record_answers(counter_, "abc", {make_membership(1, "abc"), {}, nomination_.get_nominee()});
      uint64_t watch_id = 0;
      for (node::Campaign* campaign : {&preferred_, &other_}) {
        campaign->update(counter_, now_);
        const std::optional<Candidacy> candidacy = campaign->get_candidacy();
        ++watch_id;
        if (candidacy.has_value()) nomination_.renew(watch_id, *candidacy, now_ + kLease, now_);
        if (!candidacy.has_value()) nomination_.withdraw(watch_id, now_);
      }
    }
  }

  Random random_{1};
  Instant now_;
  VoteCounter counter_{make_addresses("abc")};
  coordinator::Nomination nomination_;
  node::Campaign preferred_{random_, make_address('p'), kLease};
  node::Campaign other_{random_, make_address('o'), kLease};
};

TEST_F(TwoCandidates, CandidateThatHalfOfTheCoordinatorsCannotHearYields) {
  node::Campaign unheard(random_, make_address('u'), kLease);
  unheard.set_penalty(0);
  VoteCounter counter(make_addresses("abcd"));
  for (int step = 0; step < 10; ++step) {
    record_answers(counter, "ab", {make_membership(1, "abcd"), {}, unheard.get_candidacy()});
    record_answers(counter, "cd", {make_membership(1, "abcd"), {}, other_.get_candidacy()});
    unheard.update(counter, now_ += kLease / 5);
  }
  EXPECT_GT(unheard.get_candidacy()->penalty, other_.get_candidacy()->penalty);
}

TEST_F(TwoCandidates, ResignationsAlternate) {
  for (node::Campaign* expected : {&preferred_, &other_, &preferred_, &other_}) {
    ASSERT_TRUE(expected->is_elected());
    ASSERT_NE(preferred_.is_elected(), other_.is_elected());
    expected->resign(now_);
    exchange_messages();
  }
}

TEST_F(TwoCandidates, SoleCandidateIsElectedAgainForANewTerm) {
  other_.set_penalty(std::nullopt);
  const uint64_t term_id = other_.get_controller()->id;
  preferred_.resign(now_);
  exchange_messages();
  EXPECT_TRUE(preferred_.is_elected());
  EXPECT_NE(other_.get_controller()->id, term_id);
}

TEST_F(TwoCandidates, PausedControllerDoesNotTrustOldAnswers) {
  preferred_.update(counter_, now_ + 2 * kLease);
  preferred_.update(counter_, now_ + 2 * kLease);
  EXPECT_FALSE(preferred_.is_elected());
}

TEST_F(TwoCandidates, LateRenewalOfAPredecessorDeposesNobody) {
  const Candidacy predecessor = *preferred_.get_candidacy();
  preferred_.resign(now_);
  exchange_messages();
  nomination_.renew(1, predecessor, now_ + kLease, now_);
  EXPECT_EQ(nomination_.get_nominee(), other_.get_candidacy());
}

TEST_F(TwoCandidates, NodeThatReachesAMinorityDoesNotCampaign) {
  counter_.record_answer(make_address('a'), Error{ErrorCode::connection_failed});
  counter_.record_answer(make_address('b'), Error{ErrorCode::connection_failed});
  other_.update(counter_, now_);
  EXPECT_FALSE(other_.get_candidacy().has_value());
}

}  // namespace
}  // namespace cirrus
