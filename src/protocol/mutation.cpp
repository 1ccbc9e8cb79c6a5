#include "protocol/mutation.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <functional>
#include <limits>

#include "protocol/key_space.h"

namespace cirrus {
namespace {

constexpr size_t kOffsetBytes = sizeof(uint32_t);

// Integer operations treat values as little-endian, and give them the size of the operand.
Bytes resize_to_operand(BytesView value, BytesView operand) {
  Bytes resized(value.substr(0, operand.size()));
  resized.resize(operand.size());
  return resized;
}

template <typename Combine>
Bytes combine_bytes(BytesView value, BytesView operand, Combine combine) {
  Bytes result = resize_to_operand(value, operand);
  for (size_t index = 0; index < result.size(); ++index) {
    result[index] = static_cast<char>(
        combine(static_cast<uint8_t>(result[index]), static_cast<uint8_t>(operand[index])));
  }
  return result;
}

Bytes add_integers(BytesView value, BytesView operand) {
  return combine_bytes(value, operand, [carry = 0](int left, int right) mutable {
    const int sum = left + right + carry;
    carry = sum >> 8;
    return sum;
  });
}

// Requires: equal sizes.
bool is_integer_less(BytesView left, BytesView right) {
  return std::lexicographical_compare(left.rbegin(), left.rend(), right.rbegin(), right.rend(),
                                      std::char_traits<char>::lt);
}

Bytes apply_integer_operation(MutationType type, BytesView value, BytesView operand) {
  switch (type) {
    case MutationType::add:
      return add_integers(value, operand);
    case MutationType::bit_and:
      return combine_bytes(value, operand, std::bit_and<>());
    case MutationType::bit_or:
      return combine_bytes(value, operand, std::bit_or<>());
    case MutationType::bit_xor:
      return combine_bytes(value, operand, std::bit_xor<>());
    case MutationType::max:
      return std::max(resize_to_operand(value, operand), Bytes(operand), is_integer_less);
    case MutationType::min:
      return std::min(resize_to_operand(value, operand), Bytes(operand), is_integer_less);
    default:
      fail_assertion(__FILE__, __LINE__, "is_atomic_operation(type)");
  }
}

Result<BytesView> remove_versionstamp_offset(BytesView parameter) {
  CIRRUS_RETURN_IF_ERROR(get_versionstamp_offset(parameter));
  return parameter.substr(0, parameter.size() - kOffsetBytes);
}

Status check_key_and_value(BytesView key, BytesView value) {
  CIRRUS_RETURN_IF_ERROR(check_key(key));
  return check_value(value);
}

}  // namespace

bool is_atomic_operation(MutationType type) {
  using enum MutationType;
  constexpr std::array kTypes{add, bit_and, bit_or,   bit_xor,  append_if_fits,
                              max, min,     byte_min, byte_max, compare_and_clear};
  return std::ranges::find(kTypes, type) != kTypes.end();
}

std::optional<Bytes> apply_atomic_operation(MutationType type,
                                            std::optional<BytesView> existing_value,
                                            BytesView operand) {
  std::optional<Bytes> value(existing_value);
  apply_atomic_operation_in_place(type, value, operand);
  return value;
}

void apply_atomic_operation_in_place(MutationType type, std::optional<Bytes>& value,
                                     BytesView operand) {
  if (type == MutationType::compare_and_clear) {
    if (value == operand) value.reset();
  } else if (!value.has_value()) {
    value = operand;
  } else if (type == MutationType::append_if_fits) {
    if (value->size() + operand.size() <= kMaxValueBytes) value->append(operand);
  } else if (type == MutationType::byte_max) {
    if (operand > *value) value = operand;
  } else if (type == MutationType::byte_min) {
    if (operand < *value) value = operand;
  } else {
    value = apply_integer_operation(type, *value, operand);
  }
}

Status check_mutation(const MutationView& mutation) {
  switch (mutation.type) {
    case MutationType::set:
    case MutationType::clear:
      return check_key_and_value(mutation.key, mutation.value);
    case MutationType::clear_range:
      return check_range(mutation.key, mutation.value);
    case MutationType::set_versionstamped_key: {
      CIRRUS_RETURN_IF_ERROR(get_versionstamp_offset(mutation.key));
      const Bytes largest_key = substitute_versionstamp(
          mutation.key, make_versionstamp(std::numeric_limits<Version>::max(), UINT16_MAX));
      return check_key_and_value(largest_key, mutation.value);
    }
    case MutationType::set_versionstamped_value: {
      const Result<BytesView> value = remove_versionstamp_offset(mutation.value);
      CIRRUS_RETURN_IF_ERROR(value);
      return check_key_and_value(mutation.key, *value);
    }
    default:
      if (is_atomic_operation(mutation.type)) {
        return check_key_and_value(mutation.key, mutation.value);
      }
      return make_error(ErrorCode::invalid_mutation_type, "mutation type {} is unknown",
                        static_cast<int>(mutation.type));
  }
}

Bytes make_versionstamp(Version version, uint16_t batch_index) {
  Bytes versionstamp = encode_big_endian(static_cast<uint64_t>(version));
  Writer(versionstamp).write_fixed(boost::endian::native_to_big(batch_index));
  return versionstamp;
}

Result<uint32_t> get_versionstamp_offset(BytesView parameter) {
  if (parameter.size() < kVersionstampBytes + kOffsetBytes) {
    return make_error(ErrorCode::client_invalid_operation,
                      "a versionstamped parameter of {} bytes cannot hold a stamp and its offset",
                      parameter.size());
  }
  const size_t content_size = parameter.size() - kOffsetBytes;
  const auto offset = Reader(parameter.substr(content_size)).read_fixed<uint32_t>();
  if (offset > content_size - kVersionstampBytes) {
    return make_error(ErrorCode::client_invalid_operation,
                      "a versionstamp at offset {} does not fit in {} bytes", offset, content_size);
  }
  return offset;
}

Bytes substitute_versionstamp(BytesView parameter, BytesView versionstamp) {
  Bytes result(*remove_versionstamp_offset(parameter));
  return result.replace(*get_versionstamp_offset(parameter), kVersionstampBytes, versionstamp);
}

}  // namespace cirrus
