#include "base/serialization.h"

#include <gtest/gtest.h>

#include "base/format_1_decoder.h"
#include "base/packed_list.h"
#include "base/random.h"

namespace cirrus {
namespace {

using namespace std::string_literals;

struct Inner {
  static constexpr uint32_t kVariantNumber = 1;
  int32_t number = 0;
  Bytes text;
  CIRRUS_FIELDS((1, number), (2, text));

  friend bool operator==(const Inner&, const Inner&) = default;
};

// Inner in a later version: reordered, and with one more field.
struct LaterInner {
  static constexpr uint32_t kVariantNumber = 2;
  uint64_t added = 42;
  Bytes text;
  int32_t number = 0;
  CIRRUS_FIELDS((3, added), (2, text), (1, number));
};

struct StoredInner {
  int32_t number = 0;
  CIRRUS_STORED_FIELDS((1, number));
};

template <typename Value>
struct Wrapper {
  Value value{};
  CIRRUS_FIELDS((1, value));

  friend bool operator==(const Wrapper&, const Wrapper&) = default;
};

struct Outer {
  uint64_t identifier = 0;
  bool flag = true;
  Duration duration{};
  std::optional<Wrapper<std::vector<uint8_t>>> empty_message;
  std::vector<std::vector<Inner>> lists;
  std::variant<Inner> choice;
  CIRRUS_FIELDS((1, identifier), (2, flag), (3, duration), (4, empty_message), (5, lists),
                (6, choice));

  friend bool operator==(const Outer&, const Outer&) = default;
};

Outer make_sample() {
  return {UINT64_MAX,
          false,
          3ms,
          Wrapper<std::vector<uint8_t>>{},
          {{}, {{-1, Bytes(200, '\xff')}, {}}},
          Inner{7, "z"}};
}

template <typename Target, typename Source>
Result<Wrapper<Target>> convert_field(Source value) {
  return deserialize<Wrapper<Target>>(serialize(Wrapper<Source>{std::move(value)}));
}

}  // namespace

template <>
inline constexpr uint32_t kFormat1FieldCount<LaterInner> = 2;

namespace {

TEST(Serialization, RoundTripsNestedAggregates) {
  EXPECT_EQ(*deserialize<Outer>(serialize(make_sample())), make_sample());
}

TEST(Serialization, HasAStableEncoding) {
  EXPECT_EQ(serialize(Inner{300, "xy"}), "\x08\xac\x02\x12\x02xy");
}

TEST(Serialization, DecodesAddedAndReorderedFieldsInBothDirections) {
  EXPECT_EQ(convert_field<Inner>(LaterInner{1, "text", 7})->value, (Inner{7, "text"}));
  const LaterInner later = convert_field<LaterInner>(Inner{7, "text"})->value;
  EXPECT_EQ(std::tie(later.added, later.text, later.number), std::tuple(42U, "text", 7));
}

TEST(Serialization, RewritesAStoredStructWithItsUnknownFields) {
  StoredInner stored = convert_field<StoredInner>(LaterInner{1, "text", 7})->value;
  ++stored.number;
  const LaterInner later = convert_field<LaterInner>(stored)->value;
  EXPECT_EQ(std::tie(later.added, later.text, later.number), std::tuple(1U, "text", 8));
}

TEST(Serialization, ReadsFormat1IntoAStructWithLaterFields) {
  const LaterInner later = *deserialize_format_1<LaterInner>("\xac\x02\x02xy");
  EXPECT_EQ(std::tie(later.added, later.text, later.number), std::tuple(42U, "xy", 300));
  EXPECT_FALSE(deserialize_format_1<LaterInner>("\xac\x02\x02x").is_ok());
  EXPECT_FALSE(deserialize_format_1<LaterInner>("\xac\x02\x02xyz").is_ok());
}

TEST(Serialization, RejectsOutOfRangeValuesOfFormat1) {
  EXPECT_FALSE(deserialize_format_1<bool>("\x02").is_ok());
  EXPECT_FALSE(deserialize_format_1<uint8_t>("\x80\x02").is_ok());
  EXPECT_FALSE((deserialize_format_1<std::variant<bool, bool>>("\x02\x01").is_ok()));
  EXPECT_FALSE(deserialize_format_1<std::vector<LaterInner>>("\xff\xff\xff\xff\xff\x01").is_ok());
}

TEST(Serialization, RejectsTruncatedAndTrailingBytes) {
  const Bytes encoded = serialize(Wrapper<Outer>{make_sample()});
  for (size_t size = 1; size < encoded.size(); ++size) {
    EXPECT_FALSE(deserialize<Wrapper<Outer>>(encoded.substr(0, size)).is_ok()) << size;
  }
  for (const Bytes& suffix : {"x"s, "\0"s}) {
    EXPECT_TRUE(
        deserialize<Wrapper<Outer>>(encoded + suffix).has_error(ErrorCode::malformed_message));
  }
}

TEST(Serialization, RejectsValuesThatTheFieldCannotHold) {
  EXPECT_FALSE(convert_field<bool>(2).is_ok());
  EXPECT_FALSE(convert_field<uint8_t>(256).is_ok());
  EXPECT_FALSE(convert_field<uint64_t>(Bytes("12345678")).is_ok());
  EXPECT_FALSE(convert_field<std::variant<Inner>>(std::variant<LaterInner>()).is_ok());
  EXPECT_FALSE(convert_field<KeyValueList>(Bytes("\x01k\x05v")).is_ok());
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
