#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "workloads/bench/commit_timeline.h"
#include "workloads/traffic/statistics.h"
#include "workloads/traffic/table_layout.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::traffic {
namespace {

TEST(ZipfDistributionTest, MatchesExactProbabilities) {
  constexpr uint32_t kRankCount = 4000;
  constexpr int kDrawCount = 1'000'000;
  for (const double exponent : {0.0, 0.99}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    Random random(1);
    std::vector<int> counts(kRankCount);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(distribution.draw_rank(random));
    double total_weight = 0;
    for (uint32_t rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (const uint32_t rank : {1, 2, 3, 10, 100, 4000}) {
      const double expected = kDrawCount * std::pow(rank, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank - 1], expected, 4 * std::sqrt(expected)) << rank;
    }
  }
}

TEST(ZipfDistributionTest, DrawsEveryIndex) {
  const ZipfDistribution distribution(60, 0.99);
  Random random(1);
  std::set<uint32_t> indexes;
  for (int draw = 0; draw < 10'000; ++draw) indexes.insert(distribution.draw_index(random));
  EXPECT_EQ(indexes.size(), 60);
  EXPECT_EQ(*indexes.rbegin(), 59);
}

TEST(ValueCodecTest, DrawsSizesFrom50To2000WithMedian230) {
  const ValueCodec codec(1, 0);
  Random random(1);
  std::vector<size_t> sizes;
  for (Bytes value; sizes.size() < 20'000; sizes.push_back(value.size())) {
    codec.encode(0, "key", 0, random, value);
  }
  std::ranges::sort(sizes);
  EXPECT_EQ(sizes.front(), 50);
  EXPECT_NEAR(sizes[sizes.size() / 2], 230, 12);
  EXPECT_EQ(sizes.back(), 2000);
}

TEST(ValueCodecTest, RejectsValueOfAnotherKeyOrTenant) {
  Random random(1);
  Bytes value;
  ValueCodec(1, 0).encode(3, "key", 7, random, value);
  EXPECT_EQ(ValueCodec::decode(3, "key", value), 7);
  EXPECT_EQ(ValueCodec::decode(4, "key", value), std::nullopt);
  EXPECT_EQ(ValueCodec::decode(3, "other", value), std::nullopt);
  EXPECT_EQ(ValueCodec::decode(3, "key", value.substr(0, value.size() - 1)), std::nullopt);
}

TEST(TableLayoutTest, DividesTwoMillionKeysByTraffic) {
  const TableLayout layout((TrafficOptions()));
  uint64_t key_count = 0;
  for (const TenantLayout& tenant : layout.tenants) {
    key_count += tenant.sessions.key_count + tenant.configs.key_count;
    EXPECT_GE(tenant.configs.key_count, 20);
    EXPECT_GE(tenant.queue_count, 1);
  }
  EXPECT_EQ(layout.tenants.size(), 4000);
  EXPECT_GE(key_count, 2'000'000);
  EXPECT_LE(key_count, 2'100'000);
  EXPECT_NEAR(1.0 * layout.tenants[0].sessions.key_count / layout.tenants[9].sessions.key_count,
              std::pow(10, 0.99), 0.01);
}

TEST(LatencyHistogramTest, BoundsQuantilesFromAbove) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.compute_quantile(0.5), 0s);
  for (int sample = 1; sample <= 10'000; ++sample) histogram.record(sample * 10us);
  for (const double fraction : {0.001, 0.5, 0.99, 1.0}) {
    const double seconds = to_seconds(histogram.compute_quantile(fraction));
    EXPECT_GE(seconds, 0.1 * fraction);
    EXPECT_LE(seconds, 0.1 * fraction * 1.016);
  }
}

TEST(CommitTimelineTest, ListsWriteGapsIncludingAnUnfinishedOne) {
  bench::CommitTimeline timeline({0, 0}, 10s);
  timeline.record_progress({1, 1}, 10'100ms);
  timeline.record_progress({2, 1}, 10'900ms);
  timeline.record_progress({3, 2}, 11'100ms);
  timeline.record_progress({4, 2}, 11'400ms);
  const auto& gaps = timeline.get_gaps().get_long_gaps();
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_EQ(gaps[0].start_time, 10'100ms);
  EXPECT_EQ(gaps[1].end_time, 11'400ms);
  EXPECT_EQ(timeline.get_gaps().get_longest_gap(), 1s);
  EXPECT_EQ(timeline.get_counts_by_second().at(11).read_only, 2);
}

}  // namespace
}  // namespace cirrus::traffic
