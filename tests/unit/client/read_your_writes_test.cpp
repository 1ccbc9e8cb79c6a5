#include <gtest/gtest.h>

#include "client/reads/range_scan.h"
#include "client/writes/write_buffer.h"

namespace cirrus::client {
namespace {

using Rows = std::vector<std::pair<Bytes, Bytes>>;
using Contents = std::map<Bytes, Bytes>;

Bytes draw_key(Random& random) {
  Bytes key;
  for (int64_t size = random.draw_between(0, 2); size > 0; --size)
    key += "\0abcd"[random.draw_below(5)];
  return key;
}

KeyRange draw_range(Random& random) {
  const Bytes first = draw_key(random);
  const Bytes second = random.draw_boolean(0.2) ? Bytes(kUserKeyEnd) : draw_key(random);
  return {std::min(first, second), std::max(first, second)};
}

void apply_to_model(Contents& contents, const MutationView& mutation) {
  const Bytes key(mutation.key);
  if (mutation.type == MutationType::clear_range) {
    contents.erase(contents.lower_bound(key), contents.lower_bound(Bytes(mutation.value)));
    return;
  }
  std::optional<Bytes> value;
  if (contents.contains(key)) value = contents.extract(key).mapped();
  if (mutation.type == MutationType::clear) return;
  value = mutation.type == MutationType::set
              ? Bytes(mutation.value)
              : apply_atomic_operation(mutation.type, value, mutation.value);
  if (value.has_value()) contents[key] = *value;
}

Contents apply_all(Contents contents, const MutationList& mutations) {
  for (const MutationView& mutation : mutations) apply_to_model(contents, mutation);
  return contents;
}

void add_random_mutation(Random& random, WriteBuffer& writes) {
  constexpr std::array kTypes{
      MutationType::set, MutationType::clear,          MutationType::clear_range,
      MutationType::add, MutationType::append_if_fits, MutationType::compare_and_clear};
  const MutationType type = random.draw_element(kTypes);
  KeyRange parameters = draw_range(random);
  if (type != MutationType::clear_range) {
    parameters.end =
        Bytes(type == MutationType::clear ? 0 : 1, static_cast<char>(random.draw_below(2)));
  }
  ASSERT_TRUE(writes.add_mutation({type, parameters.begin, parameters.end}, 0).is_ok());
}

RangeResult read_model(const Contents& contents, const KeyRange& range,
                       const RangeOptions& options) {
  Rows rows(contents.lower_bound(range.begin), contents.lower_bound(range.end));
  if (options.is_reverse) std::ranges::reverse(rows);
  RangeResult result;
  for (const auto& [key, value] : rows) {
    result.rows.push_back({key, value});
    result.has_more =
        result.rows.size() == options.row_limit ||
        (options.byte_limit != 0 && result.rows.get_byte_size() >= options.byte_limit);
    if (result.has_more) break;
  }
  return result;
}

// Answers as storage nodes may: one shard at a time, and with fewer rows than requested.
size_t run_scan(Random& random, const Contents& stored, RangeScan& scan) {
  size_t request_count = 0;
  for (GetRangeRequest request; scan.prepare_request(request); ++request_count) {
    KeyRange range = scan.get_unread_range();
    const Bytes boundary = draw_key(random);
    if (range.begin < boundary && boundary < range.end)
      (request.is_reverse ? range.begin : range.end) = boundary;
    if (random.draw_boolean(0.2)) request.row_limit = 1;
    RangeResult result =
        read_model(stored, range, {request.row_limit, request.byte_limit, request.is_reverse});
    scan.add_reply(range, {std::move(result.rows), result.has_more});
  }
  return request_count;
}

bool contains_key(const KeyRangeList& ranges, BytesView key) {
  for (const KeyRangeView& range : ranges) {
    if (range.begin <= key && key < range.end) return true;
  }
  return false;
}

// One seed's stored data and uncommitted writes.
class ReadYourWrites : public testing::TestWithParam<int> {
 protected:
  ReadYourWrites() {
    for (int index = 0; index < 20; ++index) {
      const Bytes key = draw_key(random_);
      stored_[key] = Bytes(1, static_cast<char>(random_.draw_below(2)));
    }
  }

  Contents get_expected() { return apply_all(stored_, writes_.get_request().mutations); }

  void check_range_read() {
    const KeyRange range = draw_range(random_);
    RangeOptions options;
    options.row_limit = random_.draw_below(5);
    options.byte_limit = random_.draw_boolean(0.3) ? random_.draw_between(1, 20) : 0;
    options.is_reverse = random_.draw_boolean();
    const std::shared_ptr<const WriteIndex> index = writes_.get_index(0);
    RangeScan scan(range, options, index.get());
    run_scan(random_, stored_, scan);
    KeyRangeList conflicts;
    const auto [begin, end] = scan.get_covered_range();
    index == nullptr ? conflicts.push_back({begin, end})
                     : index->append_dependent_ranges(begin, end, conflicts);
    const RangeResult actual = scan.take_result();
    const RangeResult expected = read_model(get_expected(), range, options);
    ASSERT_EQ(escape_bytes(actual.rows.get_encoded()), escape_bytes(expected.rows.get_encoded()));
    ASSERT_EQ(actual.has_more, expected.has_more);

    // A key is a conflict exactly if a different stored value would change the result.
    for (int trial = 0; trial < 10; ++trial) {
      const Bytes key = draw_key(random_);
      Contents changed = stored_;
      changed[key] = "another value";
      const RangeResult other =
          read_model(apply_all(changed, writes_.get_request().mutations), range, options);
      ASSERT_EQ(
          contains_key(conflicts, key),
          other.rows.get_encoded() != expected.rows.get_encoded() || is_masked(key, conflicts));
    }
  }

  // An atomic operation can map different stored values to one result.
  bool is_masked(const Bytes& key, const KeyRangeList& conflicts) {
    const std::shared_ptr<const WriteIndex> index = writes_.get_index(0);
    return index != nullptr && !index->find_write(key)->operations.empty() &&
           contains_key(conflicts, key);
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  Contents stored_;
  WriteBuffer writes_;
};

TEST_P(ReadYourWrites, RangeReadsAndTheirConflictsMatchTheModel) {
  for (int step = 0; step < 25; ++step) {
    for (int read = 0; read < 20; ++read) ASSERT_NO_FATAL_FAILURE(check_range_read());
    add_random_mutation(random_, writes_);
  }
}

TEST_P(ReadYourWrites, RecordedEmptyRangesChangeNoResult) {
  for (int step = 0; step < 100; ++step) {
    add_random_mutation(random_, writes_);
    const KeyRange range = draw_range(random_);
    const RangeOptions options{.row_limit = 2, .is_reverse = random_.draw_boolean()};
    const std::shared_ptr<const WriteIndex> index = writes_.get_index(0);
    const RangeResult expected = read_model(get_expected(), range, options);
    RangeScan scan(range, options, index.get());
    run_scan(random_, stored_, scan);
    // A write may come between the start and the end of a read, and another read may index it.
    if (random_.draw_boolean(0.3)) add_random_mutation(random_, writes_);
    if (random_.draw_boolean()) writes_.get_index(0);
    if (const std::optional<KeyRange> prefix = scan.find_hidden_prefix()) {
      writes_.record_read_result({MutationType::clear_range, prefix->begin, prefix->end}, *index);
    }
    ASSERT_EQ(escape_bytes(scan.take_result().rows.get_encoded()),
              escape_bytes(expected.rows.get_encoded()));
  }
}

TEST_P(ReadYourWrites, SnapshotIgnoresLaterWrites) {
  for (int step = 0; step < 10; ++step) add_random_mutation(random_, writes_);
  const std::shared_ptr<const WriteIndex> snapshot = writes_.get_index(0);
  const Contents expected = get_expected();
  for (int step = 0; step < 10; ++step) add_random_mutation(random_, writes_);
  ASSERT_NE(writes_.get_index(0), snapshot);
  for (const auto& [key, value] : stored_) {
    const std::optional<Bytes> actual = snapshot->find_write(key)->apply_to(value);
    EXPECT_EQ(actual, expected.contains(key) ? std::optional(expected.at(key)) : std::nullopt);
  }
}

TEST_P(ReadYourWrites, CompactionKeepsTheEffect) {
  for (int step = 0; step < 200; ++step) add_random_mutation(random_, writes_);
  const Contents expected = get_expected();
  ASSERT_TRUE(writes_.fit_size_limit(writes_.get_byte_size() - 1).is_ok());
  EXPECT_EQ(get_expected(), expected);
  EXPECT_TRUE(writes_.fit_size_limit(1).has_error(ErrorCode::transaction_too_large));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadYourWrites, testing::Range(0, 40));

TEST(RangeScan, SkipsManyClearedKeysInFewRequests) {
  constexpr uint64_t kClearedCount = 10'000;
  Contents stored;
  WriteIndex writes;
  for (uint64_t index = 0; index <= kClearedCount; ++index) stored[encode_big_endian(index)];
  for (uint64_t index = 0; index < kClearedCount; ++index)
    writes.apply({MutationType::clear, encode_big_endian(index)}, 0);
  Random random(1);
  RangeScan scan({"", "\x01"}, {.row_limit = 1}, &writes);
  EXPECT_LT(run_scan(random, stored, scan), 40);
  EXPECT_EQ(scan.take_result().rows.begin()->key, encode_big_endian(kClearedCount));
}

TEST(KeyWrite, CombinedOperationsEqualSeparateOnes) {
  using enum MutationType;
  constexpr std::array kTypes{add, bit_and, bit_or,   bit_xor,  append_if_fits,
                              max, min,     byte_min, byte_max, compare_and_clear};
  Random random(1);
  for (int trial = 0; trial < 5000; ++trial) {
    std::optional<Bytes> stored_value;
    if (random.draw_boolean(0.8)) stored_value = random.draw_bytes(random.draw_below(4));
    std::optional<Bytes> expected = stored_value;
    KeyWrite write;
    MutationType type = random.draw_element(kTypes);
    for (int step = 0; step < 5; ++step) {
      if (random.draw_boolean(0.2)) type = random.draw_element(kTypes);
      const Bytes operand = random.draw_bytes(random.draw_below(3));
      write.add_operation(type, operand);
      expected = apply_atomic_operation(type, expected, operand);
      ASSERT_EQ(write.apply_to(stored_value), expected);
    }
  }
}

TEST(KeyWrite, KeepsManyIncrementsAsOneOperation) {
  KeyWrite write;
  for (int count = 0; count < 100; ++count) write.add_operation(MutationType::add, "\x01");
  AtomicOperationList expected;
  expected.push_back(MutationType::add, Bytes(1, 100));
  EXPECT_EQ(write.operations.get_encoded(), expected.get_encoded());
}

TEST(WriteIndex, VersionstampedKeyMakesOnlyLaterStampsUnreadable) {
  const Bytes offset("\x01\0\0\0", 4);
  WriteIndex writes;
  writes.apply({MutationType::set_versionstamped_key, "q" + Bytes(10, '\0') + offset, ""}, 100);
  EXPECT_TRUE(writes.find_write("q" + make_versionstamp(99, 7)).is_ok());
  EXPECT_TRUE(
      writes.find_write("q" + make_versionstamp(101, 0)).has_error(ErrorCode::accessed_unreadable));
  writes.apply({MutationType::clear_range, "q", "r"}, 100);
  EXPECT_TRUE(writes.check_readable("", kUserKeyEnd).is_ok());
}

TEST(WriteBuffer, SkippedConflictLeavesTheOtherWritesConflicting) {
  WriteBuffer writes;
  ASSERT_TRUE(writes.add_mutation({MutationType::set, "before", ""}, 0).is_ok());
  writes.skip_next_write_conflict();
  ASSERT_TRUE(writes.add_mutation({MutationType::set, "skipped", ""}, 0).is_ok());
  ASSERT_TRUE(writes.add_mutation({MutationType::clear_range, "x", "y"}, 0).is_ok());
  const CommitRequest& request = writes.get_request();
  EXPECT_FALSE(request.do_mutations_conflict);
  EXPECT_TRUE(contains_key(request.write_ranges, "before"));
  EXPECT_FALSE(contains_key(request.write_ranges, "skipped"));
  EXPECT_TRUE(contains_key(request.write_ranges, "xx"));
}

}  // namespace
}  // namespace cirrus::client
