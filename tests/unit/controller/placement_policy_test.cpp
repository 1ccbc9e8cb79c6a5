#include "cluster/placement_policy.h"

#include <gtest/gtest.h>

#include "cluster/status/fault_tolerance.h"

namespace cirrus {
namespace {

// One node in a zone of its own for each character, which is its availability zone; '-' is none.
std::vector<NodeInfo> make_nodes(std::string_view labels, NodeId first_id = 1) {
  std::vector<NodeInfo> nodes;
  for (const char label : labels) {
    const NodeId id = first_id + nodes.size();
    nodes.push_back({.id = id,
                     .zone = std::to_string(id),
                     .availability_zone = label == '-' ? "" : std::string(1, label)});
  }
  return nodes;
}

FaultTolerance compute_tolerance(std::string_view labels, size_t required_count) {
  std::optional<FaultTolerance> tolerance;
  limit_tolerance(make_nodes(labels), required_count, tolerance);
  return *tolerance;
}

TEST(PlacementPolicy, ReplacesAMemberOnlyIfThatLowersTheSkew) {
  const std::vector<NodeInfo> members = make_nodes("baa");
  EXPECT_EQ(find_member_to_replace(members, make_nodes("c", 10)[0]), &members[1]);
  for (const NodeInfo& candidate : make_nodes("ab-", 10)) {
    EXPECT_EQ(find_member_to_replace(members, candidate), nullptr);
  }
  EXPECT_EQ(find_member_to_replace(make_nodes("--a"), make_nodes("c", 10)[0]), nullptr);
  EXPECT_EQ(find_member_to_replace(members, {.id = 10, .zone = "1", .availability_zone = "c"}),
            nullptr);
}

TEST(PlacementPolicy, ExchangesMembersOnlyIfTheSumOfTheSkewsFalls) {
  EXPECT_TRUE(should_exchange_members(make_nodes("aab"), make_nodes("bcc", 10)));
  EXPECT_TRUE(should_exchange_members(make_nodes("aaa"), make_nodes("abc", 10)));
  EXPECT_FALSE(should_exchange_members(make_nodes("aab"), make_nodes("abc", 10)));
  EXPECT_FALSE(should_exchange_members(make_nodes("aab"), make_nodes("abb", 10)));
  EXPECT_FALSE(should_exchange_members(make_nodes("aaa"), make_nodes("---", 10)));
}

TEST(PlacementPolicy, ChoosesTheFewestCoordinatorsThatSurviveAFurtherZone) {
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("aaabbbccc")), 9);
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("aaabbbcccd")), 7);
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("abcde")), 5);
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("aaaaabbbbbcc")), 5);
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("aaaaaabbbbbb")), 5);
  EXPECT_EQ(choose_coordinator_count(3, make_nodes("------------")), 5);
  EXPECT_EQ(choose_coordinator_count(2, make_nodes("aaabbbccc")), 3);
  EXPECT_EQ(choose_coordinator_count(1, make_nodes("aaabbbccc")), 1);
}

TEST(PlacementPolicy, ToleranceAssumesTheLossOfTheLargestAvailabilityZones) {
  EXPECT_EQ(compute_tolerance("aaabbbccc", 5), (FaultTolerance{4, 1, 1}));
  EXPECT_EQ(compute_tolerance("aabbc", 3), (FaultTolerance{2, 1, 0}));
  EXPECT_EQ(compute_tolerance("aaabc", 3), (FaultTolerance{2, 0, 0}));
  EXPECT_EQ(compute_tolerance("abc", 1), (FaultTolerance{2, 2, 1}));
  EXPECT_EQ(compute_tolerance("ab-", 1), (FaultTolerance{2, 1, 0}));
  EXPECT_EQ(compute_tolerance("---", 1), (FaultTolerance{2, 0, 0}));
  EXPECT_EQ(compute_tolerance("ab", 3), FaultTolerance());
}

}  // namespace
}  // namespace cirrus
