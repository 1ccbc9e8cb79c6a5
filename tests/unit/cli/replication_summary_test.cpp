#include <gtest/gtest.h>

#include "cli/status_format.h"
#include "cluster/status/cluster_health.h"

namespace cirrus::cli {
namespace {

TEST(ReplicationSummary, NamesMissingCoordinators) {
  ClusterStatus status;
  status.is_fully_replicated = true;
  ClusterState& state = status.view.emplace().state;
  state.generations.emplace_back();
  state.coordinators.resize(4);
  EXPECT_NE(format_status_text(status).find("replicated, but with only 4 of 5 coordinators\n"),
            std::string::npos);
  state.coordinators.resize(5);
  EXPECT_NE(format_status_text(status).find(", fully replicated\n"), std::string::npos);
}

TEST(ReplicationSummary, CountsOnlyTheCoordinatorsThatVote) {
  for (const auto& [live_count, expected] : {std::pair(9, "coordinators 9, of which 4 may fail\n"),
                                             {5, "9, of which 5 can vote and 0 may fail\n"}}) {
    ClusterStatus status;
    ClusterState& state = status.view.emplace().state;
    state.generations.emplace_back();
    for (uint16_t port = 1; port <= 9; ++port) {
      ObservedNode& node = status.nodes.emplace_back();
      node.report.node = {port, {"host", port}, fmt::format("zone-{}", port)};
      node.is_alive = port <= live_count;
      state.coordinators.push_back(node.report.node);
    }
    assess_health(status, Status());
    EXPECT_NE(format_status_text(status).find(expected), std::string::npos);
  }
}

TEST(ReplicationSummary, MentionsAvailabilityZonesOnlyIfTheyAreRelevant) {
  ClusterStatus status;
  status.view.emplace().state.generations.emplace_back();
  status.view->state.coordinators.resize(5);
  NodeInfo& node = status.nodes.emplace_back().report.node;
  const auto describe_tolerance = [&status](uint32_t zone_count) {
    status.fault_tolerance.emplace().zone_count = zone_count;
    const std::string text = format_status_text(status);
    const size_t begin = text.find("May fail");
    return text.substr(begin, text.find('\n', begin) - begin);
  };
  EXPECT_EQ(describe_tolerance(2), "May fail    2 zones");
  node.availability_zone = "eu-west-1a";
  EXPECT_EQ(describe_tolerance(2), "May fail    2 zones, but no availability zone");
  EXPECT_EQ(describe_tolerance(0), "May fail    no zone; a failure may stop transactions");
}

TEST(ReplicationSummary, NamesTheLiveNodeThatFailedAPingIfNoZoneMayFail) {
  ClusterStatus status;
  status.view.emplace().state.generations.emplace_back();
  status.fault_tolerance.emplace();
  for (uint16_t port = 1; port <= 3; ++port) {
    ObservedNode& node = status.nodes.emplace_back();
    node.report.node.address = {"host", port};
    node.is_alive = port <= 2;
    node.is_cut_off = port >= 2;
  }
  EXPECT_NE(format_status_text(status).find("transactions; a ping of host:2 has recently failed\n"),
            std::string::npos);
}

}  // namespace
}  // namespace cirrus::cli
