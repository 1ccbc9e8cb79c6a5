#include <gtest/gtest.h>

#include "base/serialization.h"
#include "protocol/coordinator_messages.h"

namespace cirrus {
namespace {

using enum IncarnationCause;
using enum IncarnationRelation;

Lineage make_child(Lineage lineage, IncarnationId id, IncarnationCause cause,
                   std::optional<Version> fork_version = std::nullopt) {
  lineage.begin_incarnation(id, cause);
  if (fork_version.has_value()) lineage.record_fork(*fork_version);
  return lineage;
}

Lineage make_root() { return make_child({}, 1, creation); }

TEST(Incarnation, MovesToADescendantOnlyUpToTheFork) {
  const Lineage child = make_child(make_root(), 2, restore, 100);
  const Lineage grandchild = make_child(child, 3, lossy_recovery, 900);
  EXPECT_EQ(compare_incarnations(child, 5000, child), same);
  EXPECT_EQ(compare_incarnations(make_root(), 100, grandchild), may_move);
  EXPECT_EQ(compare_incarnations(make_root(), 101, grandchild), must_fence);
  EXPECT_EQ(compare_incarnations(child, 900, grandchild), may_move);
  EXPECT_EQ(compare_incarnations(child, 901, grandchild), must_fence);
  EXPECT_EQ(compare_incarnations(grandchild, 0, make_root()), peer_is_outdated);
}

TEST(Incarnation, SiblingsAreUnrelatedAtAnyVersion) {
  const Lineage first = make_child(make_root(), 2, restore, 100);
  const Lineage second = make_child(make_root(), 3, restore, 200);
  EXPECT_EQ(compare_incarnations(first, 0, second), unrelated);
  EXPECT_EQ(compare_incarnations(second, 0, first), unrelated);
}

TEST(Incarnation, PendingRestoreAdmitsOnlyMarkedAndEmptyDisks) {
  const Lineage marked = make_child(make_root(), 2, restore);
  EXPECT_EQ(compare_incarnations(make_root(), 1, marked), must_wait);
  EXPECT_EQ(compare_incarnations(make_root(), 1, make_child(marked, 3, forced_coordinators)),
            must_wait);
  EXPECT_EQ(compare_incarnations(marked, 500, make_child(make_root(), 2, restore, 100)), same);
  EXPECT_EQ(compare_incarnations({}, 0, marked), may_move);
  EXPECT_EQ(compare_incarnations(make_root(), 500, make_child(make_root(), 2, forced_coordinators)),
            may_move);
}

TEST(Incarnation, DataWithoutAnIncarnationIsTheParentOfTheFirstOne) {
  const Lineage child = make_child({}, 2, restore, 100);
  EXPECT_EQ(compare_incarnations({}, 500, {}), same);
  EXPECT_EQ(compare_incarnations({}, 100, child), may_move);
  EXPECT_EQ(compare_incarnations({}, 101, child), must_fence);
  EXPECT_EQ(compare_incarnations(child, 0, {}), peer_is_outdated);
}

TEST(Incarnation, LineageIsBounded) {
  Lineage lineage = make_root();
  for (IncarnationId id = 2; id < 100; ++id) lineage = make_child(lineage, id, restore, 100);
  EXPECT_EQ(lineage.incarnations.size(), Lineage::kMaxIncarnationCount);
  EXPECT_EQ(compare_incarnations(make_root(), 1, lineage), unrelated);
  EXPECT_EQ(compare_incarnations({}, 0, lineage), may_move);
}

TEST(Incarnation, MissingTimelineFencesOnlyAfterAnIncarnationHasBegun) {
  History history{.timelines = {{10, 0}, {1000, 50}}, .lineage = make_root()};
  const HistoryPosition kept{make_root(), {10, 10}};
  const HistoryPosition forked{make_root(), {70, 70}};
  EXPECT_EQ(compare_with_history(kept, history), same);
  EXPECT_EQ(compare_with_history(forked, history), peer_is_outdated);
  history.lineage.begin_incarnation(2, forced_coordinators);
  EXPECT_EQ(compare_with_history(forked, history), peer_is_outdated);
  history.lineage.record_fork(1500);
  EXPECT_EQ(compare_with_history(kept, history), may_move);
  EXPECT_EQ(compare_with_history(forked, history), must_fence);
}

TEST(Incarnation, SecondMarkReplacesARestoreThatHasNotBegun) {
  RegisterValue once{.state = {.history = {.lineage = make_root()}}};
  RegisterValue twice = once;
  once.mark_restored(3);
  twice.mark_restored(2);
  twice.mark_restored(3);
  EXPECT_EQ(twice, once);
  EXPECT_EQ(once.membership.get_epoch(), 1U);
  EXPECT_EQ(once.state.history.lineage, make_child(make_root(), 3, restore));
}

TEST(Timeline, RecordedKindOverridesTheSizeOfTheJump) {
  Timeline timeline{.start_version = 2 * kUnprovenJump};
  EXPECT_FALSE(timeline.is_lossless());
  timeline.recovery_kind = RecoveryKind::lossless;
  EXPECT_TRUE(Reader(serialize(timeline)).read<Timeline>().is_lossless());
}

}  // namespace
}  // namespace cirrus
