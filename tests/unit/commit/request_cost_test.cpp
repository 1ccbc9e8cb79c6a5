#include <gtest/gtest.h>

#include "base/range_coarsener.h"
#include "roles/commit_proxy/clear_coalescer.h"
#include "roles/commit_proxy/commit_work.h"
#include "unit/commit/pipeline.h"

namespace cirrus::commit_proxy {
namespace {

Bytes make_key(uint64_t index) { return encode_big_endian(index); }

TEST(ClearCoalescer, EachKeyKeepsExactlyItsLastClear) {
  constexpr int kKeyCount = 30;
  constexpr int kClearCount = 8;
  std::vector<Bytes> keys;
  while (keys.size() <= kKeyCount) keys.push_back(make_key(keys.size()));
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Random random(seed);
    ClearCoalescer coalescer;
    std::map<uint64_t, int> expected_clears;
    for (int clear = kClearCount - 1; clear >= 0; --clear) {
      const int64_t begin = random.draw_between(0, kKeyCount);
      const int64_t end = random.draw_between(begin, kKeyCount);
      coalescer.add_earlier_clear({keys[begin], keys[end]});
      for (int64_t key = begin; key < end; ++key) expected_clears.emplace(key, clear);
    }
    std::map<uint64_t, int> clears;
    for (int clear = 0; clear < kClearCount; ++clear) {
      for (const KeyRangeView& part : coalescer.take_next_parts()) {
        for (uint64_t key = decode_big_endian(part.begin); keys[key] < part.end; ++key) {
          ASSERT_TRUE(clears.emplace(key, clear).second);
        }
      }
    }
    ASSERT_EQ(clears, expected_clears);
  }
}

TEST(RangeCoarsener, CoversEveryRangeAndNoUnrelatedSubspace) {
  Random random(1);
  RangeCoarsener coarsener(20);
  std::vector<Bytes> keys;
  while (keys.size() < 5000) {
    keys.push_back((keys.size() % 2 == 0 ? "index/" : "table/") + random.draw_bytes(4));
    coarsener.add_range({keys.back(), get_key_after(keys.back())});
  }
  const KeyRangeList ranges = coarsener.take_ranges();
  const auto is_covered = [&](BytesView key) {
    return std::ranges::any_of(
        ranges, [&](KeyRangeView range) { return range.begin <= key && key < range.end; });
  };
  EXPECT_EQ(ranges.size(), 20);
  EXPECT_TRUE(std::ranges::all_of(keys, is_covered));
  EXPECT_FALSE(is_covered("queue/1"));
}

TEST(CommitWork, CountsShardsConflictRangesAndPossibleResults) {
  const TenantId tenant = make_tenant_id(100);
  RangeMap<Shard> shards(kAbsoluteKeyEnd);
  const auto compute_work = [&](MutationType type, int range_count = 0) {
    CommitRequest request{.tenant = tenant};
    request.mutations.push_back({type, "", "z"});
    for (int index = 0; index < range_count; ++index) request.read_ranges.push_back({"a", "b"});
    return compute_commit_work(request, shards);
  };
  const size_t base_work = compute_work(MutationType::set);
  EXPECT_EQ(compute_work(MutationType::add), base_work);
  EXPECT_GT(compute_work(MutationType::append_if_fits), base_work + 1000);
  EXPECT_GT(compute_work(MutationType::set, 100), base_work + 3000);
  EXPECT_LT(compute_work(MutationType::clear_range), base_work + 100);
  for (uint64_t index = 0; index < 100; ++index) {
    shards.assign(make_absolute_range(tenant, make_key(index), "z"), {});
  }
  EXPECT_GT(compute_work(MutationType::clear_range), base_work + 10'000);
}

class RequestCost : public testing::Test, public Pipeline {
 protected:
  RequestCost()
      : Pipeline(
            make_role_options({.max_conflict_range_count = 4, .reduction_slice_step_count = 16})) {}

  // Every second shard is moving to kSecondTeam.
  void create_shards(uint64_t shard_count, size_t padding_bytes) {
    const auto make_boundary = [&](uint64_t index) {
      return make_key(index) + Bytes(padding_bytes, 'k');
    };
    std::vector<MetadataChange> changes;
    for (uint64_t index = 1; index + 1 < shard_count; index += 2) {
      changes.emplace_back(AssignShard{
          make_absolute_range(tenant.id, make_boundary(index), make_boundary(index + 1)),
          {kFirstTeam, kSecondTeam}});
    }
    apply_delta(std::move(changes));
  }

  CommitRequest make_wide_clears(size_t clear_count) {
    CommitRequest request = make_commit({}, {});
    while (request.mutations.size() < clear_count) {
      request.mutations.push_back({MutationType::clear_range, "", kUserKeyEnd});
    }
    return request;
  }

  static std::vector<Bytes> make_even_keys() {
    std::vector<Bytes> keys;
    while (keys.size() < 50) keys.push_back(make_key(2 * keys.size()));
    return keys;
  }
};

TEST_F(RequestCost, RepeatedClearsReachEachShardOnce) {
  create_shards(11, 0);
  ASSERT_TRUE(commit(make_wide_clears(1000)).is_ok());
  EXPECT_EQ(read_mutations(kFirstTeam, tenant.id).size(), 11);
  EXPECT_EQ(read_mutations(kSecondTeam, tenant.id).size(), 5);
}

TEST_F(RequestCost, ClearWhosePartsExceedTheSizeLimitIsRefused) {
  create_shards(2100, 9990);
  EXPECT_TRUE(commit(make_wide_clears(1)).has_error(ErrorCode::transaction_too_large));
  EXPECT_TRUE(commit(make_commit({}, {"key"})).is_ok());
}

TEST_F(RequestCost, ClearsWithLargePartsDoNotShareABatch) {
  create_shards(101, 9990);
  const std::vector<CommitRequest> requests = {make_wide_clears(1), make_wide_clears(1)};
  world.run_for(100ms);
  const auto first = start_call(*commit_proxies[0], requests[0]);
  const auto second = start_call(*commit_proxies[0], requests[1]);
  ASSERT_TRUE(world.run_until([&] { return first.is_ready() && second.is_ready(); }));
  EXPECT_NE(first.get_value()->version, second.get_value()->version);
}

TEST_F(RequestCost, MutationCountIsLimited) {
  CommitRequest request = make_wide_clears(400'000);
  EXPECT_TRUE(commit(request).is_ok());
  request.mutations.push_back({MutationType::clear, "key"});
  EXPECT_TRUE(commit(request).has_error(ErrorCode::transaction_too_large));
}

TEST_F(RequestCost, LongBoundariesShortenALocateReply) {
  create_shards(20, 9990);
  world.run_for(100ms);
  const Result<LocateReply> reply = call(*read_version_proxy, LocateRequest{tenant.id, {"", "z"}});
  EXPECT_EQ(decode_big_endian(reply->shards.back().range.end), 3);
}

TEST_F(RequestCost, CoarsenedRangesKeepEveryConflict) {
  const std::vector<Bytes> keys = make_even_keys();
  for (const Bytes& key : keys) {
    const CommitRequest wide_reader = make_commit(keys, {"result"});
    ASSERT_TRUE(commit(make_commit({}, {key})).is_ok());
    EXPECT_TRUE(commit(wide_reader).has_error(ErrorCode::not_committed));

    const CommitRequest narrow_reader = make_commit({key}, {"result"});
    const CommitRequest unrelated_reader = make_commit({"other"}, {"result"});
    ASSERT_TRUE(commit(make_commit(keys, keys)).is_ok());
    EXPECT_TRUE(commit(narrow_reader).has_error(ErrorCode::not_committed));
    EXPECT_TRUE(commit(unrelated_reader).is_ok());
  }
}

TEST_F(RequestCost, ResolverReceivesOnlyTheAllowedNumberOfRanges) {
  std::vector<CommitRequest> gap_readers;
  while (gap_readers.size() + 1 < make_even_keys().size()) {
    gap_readers.push_back(make_commit({make_key(2 * gap_readers.size() + 1)}, {"result"}));
  }
  ASSERT_TRUE(commit(make_commit({}, make_even_keys())).is_ok());
  EXPECT_EQ(std::ranges::count_if(gap_readers,
                                  [&](const auto& reader) { return commit(reader).is_ok(); }),
            3);
}

TEST_F(RequestCost, CoarsenedRangesCoverVersionstampedKeys) {
  for (const bool do_mutations_conflict : {true, false}) {
    CommitRequest reader = make_commit({}, {"result"});
    reader.read_ranges.push_back({"queue/", "queue/\x01"});
    CommitRequest writer = make_commit({}, {});
    writer.do_mutations_conflict = do_mutations_conflict;
    Bytes key = "queue/" + Bytes(kVersionstampBytes, '\xff');
    Writer(key).write_fixed(uint32_t{6});
    while (writer.mutations.size() < 10) {
      writer.mutations.push_back({MutationType::set_versionstamped_key, key, "value"});
    }
    ASSERT_TRUE(commit(writer).is_ok());
    EXPECT_TRUE(commit(reader).has_error(ErrorCode::not_committed));
  }
}

}  // namespace
}  // namespace cirrus::commit_proxy
