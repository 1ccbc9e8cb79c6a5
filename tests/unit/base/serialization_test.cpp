#include "base/serialization.h"

#include <gtest/gtest.h>

#include "base/packed_list.h"
#include "base/random.h"

namespace cirrus {
namespace {

struct Inner {
  int32_t number = 0;
  Bytes text;

  friend bool operator==(const Inner&, const Inner&) = default;
};

struct Outer {
  uint64_t identifier = 0;
  bool flag = false;
  Duration duration{};
  std::optional<Inner> optional;
  std::vector<Inner> elements;
  std::variant<uint16_t, Inner> choice;

  friend bool operator==(const Outer&, const Outer&) = default;
};

Outer make_sample() {
  return {UINT64_MAX, true, 3ms, Inner{-1, "a"}, {{300, Bytes(200, '\xff')}, {}}, Inner{7, "z"}};
}

TEST(Serialization, RoundTripsNestedAggregates) {
  EXPECT_EQ(*deserialize<Outer>(serialize(make_sample())), make_sample());
}

TEST(Serialization, HasAStableEncoding) {
  EXPECT_EQ(serialize(Inner{300, "ab"}),
            "\xac\x02\x02"
            "ab");
}

TEST(Serialization, RejectsTruncatedAndTrailingBytes) {
  const Bytes encoded = serialize(make_sample());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(deserialize<Outer>(encoded.substr(0, size)).is_ok()) << size;
  }
  EXPECT_TRUE(deserialize<Outer>(encoded + "x").has_error(ErrorCode::malformed_message));
}

TEST(Serialization, RejectsOutOfRangeValues) {
  EXPECT_FALSE(deserialize<bool>("\x02").is_ok());
  EXPECT_FALSE(deserialize<uint8_t>("\x80\x02").is_ok());
  EXPECT_FALSE((deserialize<std::variant<bool, bool>>("\x02\x01").is_ok()));
  EXPECT_FALSE(deserialize<std::vector<Inner>>("\xff\xff\xff\xff\xff\x01").is_ok());
}

TEST(PackedList, RoundTripsSingleKeysAndRanges) {
  const Bytes key_after("key\0", 4);
  KeyRangeList ranges;
  ranges.push_back({"key", key_after});
  ranges.push_back({"", "z"});

  const Result<KeyRangeList> decoded = deserialize<KeyRangeList>(serialize(ranges));
  ASSERT_EQ(decoded->size(), 2);
  auto position = decoded->begin();
  EXPECT_EQ(position->begin, "key");
  EXPECT_EQ(position->end, key_after);
  ++position;
  EXPECT_EQ(position->begin, "");
  EXPECT_EQ(position->end, "z");
  EXPECT_TRUE(++position == decoded->end());
}

TEST(PackedList, RejectsATruncatedElement) {
  EXPECT_FALSE(deserialize<KeyValueList>(serialize(Bytes("\x01k\x05v"))).is_ok());
}

}  // namespace
}  // namespace cirrus
