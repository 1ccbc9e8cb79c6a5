#pragma once

// The binary encoding of messages and stored records.
//
//   struct with CIRRUS_FIELDS   its fields (base/protobuf_codec.h), up to the end of the input
//   64-bit integer              8 bytes, little-endian
//   narrower integer            varint
//   Bytes                       varint size, then the bytes
//   other class                 its members `serialize(Writer&) const` and `deserialize(Reader&)`

#include <bit>
#include <concepts>
#include <cstring>
#include <type_traits>

#include "base/bytes.h"
#include "base/error.h"
#include "base/protobuf_codec.h"

namespace cirrus {

static_assert(std::endian::native == std::endian::little);

// Appends encoded values to a byte string.
class Writer {
 public:
  // Every struct gets the encoded `extra_fields`, as if a later software version had written it.
  explicit Writer(Bytes& output, BytesView extra_fields = {})
      : output_(output), extra_fields_(extra_fields) {}

  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<char>(value | 0x80));
    output_.push_back(static_cast<char>(value));
  }

  template <typename Value>
    requires std::is_trivially_copyable_v<Value>
  void write_fixed(const Value& value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  void write_bytes(BytesView bytes) {
    write_varint(bytes.size());
    reserve_for_large_append(output_, bytes.size());
    output_.append(bytes);
  }

  template <typename Value>
  void write(const Value& value) {
    if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (std::same_as<Value, Bytes>) {
      write_bytes(value);
    } else if constexpr (protobuf::Fixed64<Value>) {
      write_fixed(value);
    } else if constexpr (protobuf::Varint<Value>) {
      write_varint(static_cast<uint32_t>(value));
    } else {
      static_assert(HasFields<Value>, "the struct needs CIRRUS_FIELDS");
      protobuf::encode(value, output_, extra_fields_);
    }
  }

 private:
  Bytes& output_;
  BytesView extra_fields_;
};

// Decodes untrusted bytes. After the first failure every read yields an empty value, so callers
// check has_failed() once, at the end.
class Reader {
 public:
  explicit Reader(BytesView input) : input_(input) {}

  bool has_failed() const { return has_failed_; }
  bool is_at_end() const { return input_.empty(); }
  BytesView get_remaining() const { return input_; }

  void fail() {
    has_failed_ = true;
    input_ = {};
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    // Unrolled, the loop is too large to inline.
#pragma nounroll
    for (int shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.front());
      input_.remove_prefix(1);
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }

  BytesView read_raw(size_t size) {
    if (size > input_.size()) {
      fail();
      return {};
    }
    const BytesView bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename Value>
    requires std::is_trivially_copyable_v<Value>
  Value read_fixed() {
    Value value{};
    read_raw(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
    return value;
  }

  // The view points into the input.
  BytesView read_bytes() { return read_raw(read_varint()); }

  template <typename Value>
  void read(Value& value) {
    if constexpr (requires { value.deserialize(*this); }) {
      value.deserialize(*this);
    } else if constexpr (std::same_as<Value, Bytes>) {
      value = read_bytes();
    } else if constexpr (protobuf::Fixed64<Value>) {
      value = read_fixed<Value>();
    } else if constexpr (protobuf::Varint<Value>) {
      const uint64_t encoded = read_varint();
      value = static_cast<Value>(encoded);
      if (static_cast<uint32_t>(value) != encoded) fail();
    } else {
      static_assert(HasFields<Value>, "the struct needs CIRRUS_FIELDS");
      if (!protobuf::decode(read_raw(input_.size()), value)) fail();
    }
  }

  template <typename Value>
  Value read() {
    Value value{};
    read(value);
    return value;
  }

 private:
  BytesView input_;
  bool has_failed_ = false;
};

template <typename Value>
Bytes serialize(const Value& value) {
  Bytes output;
  Writer(output).write(value);
  return output;
}

// Fails with malformed_message unless `read_value(reader, value)` consumes exactly `input`.
template <typename Value>
Result<Value> decode_exactly(BytesView input, auto read_value) {
  Reader reader(input);
  Result<Value> result = Value{};
  read_value(reader, *result);
  if (reader.has_failed() || !reader.is_at_end()) {
    result = make_error(ErrorCode::malformed_message, "cannot decode {} bytes", input.size());
  }
  return result;
}

template <typename Value>
Result<Value> deserialize(BytesView input) {
  return decode_exactly<Value>(input, [](Reader& reader, Value& value) { reader.read(value); });
}

}  // namespace cirrus
