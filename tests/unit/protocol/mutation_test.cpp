#include "protocol/mutation.h"

#include <gtest/gtest.h>

#include "protocol/key_space.h"

namespace cirrus {
namespace {

using namespace std::string_literals;
using enum MutationType;

TEST(AtomicOperation, TreatsIntegersAsLittleEndianOfTheOperandSize) {
  EXPECT_EQ(apply_atomic_operation(add, "\xff", "\x01\x00"s), "\x00\x01"s);
  EXPECT_EQ(apply_atomic_operation(add, "\xff\x07", "\x02"), "\x01");
  EXPECT_EQ(apply_atomic_operation(max, "\x01\x80", "\xff\x01"), "\x01\x80");
  EXPECT_EQ(apply_atomic_operation(min, "\x05", "\x01\x01"), "\x05\x00"s);
  EXPECT_EQ(apply_atomic_operation(bit_and, "", "\x0f"), "\x00"s);
  EXPECT_EQ(apply_atomic_operation(bit_and, std::nullopt, "\x0f"), "\x0f");
}

TEST(AtomicOperation, ComparesAndAppendsBytes) {
  EXPECT_EQ(apply_atomic_operation(byte_max, "\x01\x80", "\xff"), "\xff");
  EXPECT_EQ(apply_atomic_operation(compare_and_clear, "a", "a"), std::nullopt);
  EXPECT_EQ(apply_atomic_operation(compare_and_clear, "a", "b"), "a");
  EXPECT_EQ(apply_atomic_operation(append_if_fits, "a", "b"), "ab");
  EXPECT_EQ(apply_atomic_operation(append_if_fits, "a", Bytes(kMaxValueBytes, 'b')), "a");
}

TEST(Mutation, ChecksLimits) {
  EXPECT_TRUE(check_mutation({set, Bytes(kMaxKeyBytes, 'k'), Bytes(kMaxValueBytes, 'v')}).is_ok());
  EXPECT_TRUE(
      check_mutation({set, Bytes(kMaxKeyBytes + 1, 'k')}).has_error(ErrorCode::key_too_large));
  EXPECT_TRUE(check_mutation({add, "k", Bytes(kMaxValueBytes + 1, 'v')})
                  .has_error(ErrorCode::value_too_large));
  EXPECT_TRUE(check_mutation({clear_range, "b", "a"}).has_error(ErrorCode::inverted_range));
  EXPECT_TRUE(check_mutation({clear, "\xff\xff"}).has_error(ErrorCode::key_outside_legal_range));
  EXPECT_TRUE(check_mutation({control}).has_error(ErrorCode::invalid_mutation_type));
}

TEST(Versionstamp, ReplacesTenBytesAtTheOffset) {
  const Bytes parameter = "k0123456789z\x01\x00\x00\x00"s;
  EXPECT_EQ(substitute_versionstamp(parameter, make_versionstamp(0x0102, 3)),
            "k\0\0\0\0\0\0\x01\x02\0\x03z"s);
  EXPECT_FALSE(check_mutation({set_versionstamped_key, "k0123456789\x02\x00\x00\x00"s}).is_ok());
}

}  // namespace
}  // namespace cirrus
