#include <gtest/gtest.h>

#include "protocol/metadata_snapshot.h"

namespace cirrus {
namespace {

void apply_request(Metadata& metadata, uint64_t request_id) {
  metadata.apply({metadata.get_version(), {}, RequestOutcome{request_id, true}}, 1);
}

RequestOutcomes load_outcomes(const SnapshotPart& part) {
  return (*SnapshotAssembler().add_entry(1, serialize(part)))->metadata.get_request_outcomes();
}

TEST(RequestOutcomes, EvictedOutcomeIsOutsideTheCoveredVersions) {
  Metadata metadata;
  for (uint64_t id = 1; id <= RequestOutcomes::kMaxCount + 1; ++id) apply_request(metadata, id);
  const RequestOutcomes& outcomes = metadata.get_request_outcomes();
  EXPECT_EQ(outcomes.find_outcome(1), nullptr);
  EXPECT_NE(outcomes.find_outcome(2), nullptr);
  EXPECT_EQ(outcomes.begin_version, 1);
}

TEST(RequestOutcomes, SnapshotWithStaleOutcomesCoversNoEarlierVersion) {
  Metadata metadata;
  apply_request(metadata, 1);
  const RequestOutcomes stale_outcomes = metadata.get_request_outcomes();
  apply_request(metadata, 2);
  SnapshotPart part = SnapshotSplitter(metadata).take_part(1, kMebibyte);
  EXPECT_EQ(load_outcomes(part).begin_version, 0);
  EXPECT_EQ(load_outcomes(part).outcomes.size(), 2);
  part.request_outcomes = stale_outcomes;
  EXPECT_EQ(load_outcomes(part).begin_version, 2);
}

}  // namespace
}  // namespace cirrus
