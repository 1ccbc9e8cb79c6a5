#pragma once

// The binary encoding of messages and stored metadata.
//
//   64-bit integer, double      8 bytes, little-endian
//   narrower integer, enum      varint
//   Bytes, vector               varint count, then the elements
//   optional, variant           varint index, then the value
//   aggregate                   the fields in declaration order
//   other class                 its members `serialize(Writer&) const` and `deserialize(Reader&)`

#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <concepts>
#include <cstring>
#include <optional>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus {

static_assert(std::endian::native == std::endian::little);

template <typename Type, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

// Appends encoded values to a byte string.
class Writer {
 public:
  explicit Writer(Bytes& output) : output_(output) {}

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
    // An append that outgrows the buffer would fill it exactly, and the next field would copy it.
    constexpr size_t kSlackBytes = 4 * kKibibyte;
    if (bytes.size() > 16 * kSlackBytes)
      output_.reserve(output_.size() + bytes.size() + kSlackBytes);
    output_.append(bytes);
  }

  template <typename Value>
  void write(const Value& value) {
    if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (std::same_as<Value, Bytes>) {
      write_bytes(value);
    } else if constexpr (std::is_enum_v<Value>) {
      write(static_cast<std::underlying_type_t<Value>>(value));
    } else if constexpr (std::is_arithmetic_v<Value> && sizeof(Value) == 8) {
      write_fixed(value);
    } else if constexpr (std::integral<Value>) {
      write_varint(static_cast<uint32_t>(value));
    } else if constexpr (kIsInstanceOf<Value, std::chrono::duration>) {
      write(value.count());
    } else if constexpr (kIsInstanceOf<Value, std::vector>) {
      write_varint(value.size());
      for (const auto& element : value) write(element);
    } else if constexpr (kIsInstanceOf<Value, std::optional>) {
      write(value.has_value());
      if (value.has_value()) write(*value);
    } else if constexpr (kIsInstanceOf<Value, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

 private:
  Bytes& output_;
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

  // An enum receives any value of its underlying type; the handler validates it.
  template <typename Value>
  void read(Value& value) {
    if constexpr (requires { value.deserialize(*this); }) {
      value.deserialize(*this);
    } else if constexpr (std::same_as<Value, Bytes>) {
      value = read_bytes();
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(read<std::underlying_type_t<Value>>());
    } else if constexpr (std::is_arithmetic_v<Value> && sizeof(Value) == 8) {
      value = read_fixed<Value>();
    } else if constexpr (std::integral<Value>) {
      const uint64_t encoded = read_varint();
      value = static_cast<Value>(encoded);
      if (static_cast<uint32_t>(value) != encoded) fail();
    } else if constexpr (kIsInstanceOf<Value, std::chrono::duration>) {
      value = Value(read<typename Value::rep>());
    } else if constexpr (kIsInstanceOf<Value, std::vector>) {
      read_vector(value);
    } else if constexpr (kIsInstanceOf<Value, std::optional>) {
      value.reset();
      if (read<bool>()) read(value.emplace());
    } else if constexpr (kIsInstanceOf<Value, std::variant>) {
      read_variant(value, read_varint());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  template <typename Value>
  Value read() {
    Value value{};
    read(value);
    return value;
  }

 private:
  template <typename Element>
  void read_vector(std::vector<Element>& elements) {
    constexpr uint64_t kMaxReservedCount = 1024;
    const uint64_t count = read_varint();
    elements.clear();
    if (count > input_.size()) return fail();
    elements.reserve(std::min(count, kMaxReservedCount));
    while (elements.size() < count && !has_failed_) read(elements.emplace_back());
  }

  template <size_t kIndex = 0, typename Variant>
  void read_variant(Variant& variant, uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      fail();
    } else if (index == kIndex) {
      read(variant.template emplace<kIndex>());
    } else {
      read_variant<kIndex + 1>(variant, index);
    }
  }

  BytesView input_;
  bool has_failed_ = false;
};

template <typename Value>
Bytes serialize(const Value& value) {
  Bytes output;
  Writer(output).write(value);
  return output;
}

// Fails with malformed_message unless `input` is exactly one encoded Value.
template <typename Value>
Result<Value> deserialize(BytesView input) {
  Reader reader(input);
  Result<Value> result = Value{};
  reader.read(*result);
  if (reader.has_failed() || !reader.is_at_end()) {
    result = make_error(ErrorCode::malformed_message, "cannot decode {} bytes", input.size());
  }
  return result;
}

}  // namespace cirrus
