#include "protocol/history.h"

#include <gtest/gtest.h>

namespace cirrus {
namespace {

constexpr StreamId kIntactStream = 4;
constexpr StreamId kTruncatedStream = 5;

// The second recovery was forced at version 250, and log group 1 ended at version 230.
History make_history() {
  const Timeline forced{
      .start_version = 900, .fork_version = 250, .group_fork_versions = {250, 230}};
  return {.timelines = {{.start_version = 200, .fork_version = 150}, forced},
          .branch_version = 900,
          .forced_timeline = forced};
}

TEST(History, ContainsATimelineUpToTheForkOfItsLogGroup) {
  const History history = make_history();
  EXPECT_TRUE(history.contains({200, 250}, kIntactStream));
  EXPECT_FALSE(history.contains({200, 251}, kIntactStream));
  EXPECT_TRUE(history.contains({200, 230}, kTruncatedStream));
  EXPECT_FALSE(history.contains({200, 231}, kTruncatedStream));
}

TEST(History, TellsEqualVersionsOfTwoTimelinesApart) {
  const History history = make_history();
  EXPECT_TRUE(history.contains({900, 950}, kIntactStream));
  EXPECT_FALSE(history.contains({200, 950}, kIntactStream));
  EXPECT_FALSE(history.contains({910, 950}, kIntactStream));
}

TEST(History, ContainsEveryPositionOfItsOwnReaders) {
  const History history = make_history();
  for (const StreamId stream : {kIntactStream, kTruncatedStream}) {
    for (Version version = 0; version < 1000; ++version) {
      ASSERT_TRUE(history.contains(history.locate_version(version, stream), stream)) << version;
    }
  }
}

TEST(History, LostVersionsLieBetweenAForkAndItsStart) {
  const History history = make_history();
  EXPECT_FALSE(history.is_lost(240, kIntactStream));
  EXPECT_TRUE(history.is_lost(240, kTruncatedStream));
  EXPECT_TRUE(history.is_lost(240));
  EXPECT_FALSE(history.is_lost(900));
}

}  // namespace
}  // namespace cirrus
