#pragma once

// Encodes the structs of base/fields.h in the wire format of Protocol Buffers.
//
//   64-bit integer, double, duration   fixed64
//   narrower integer, bool, enum       varint
//   Bytes, PackedList                  bytes
//   struct                             message
//   optional, vector                   the field occurs once for each element
//   variant                            message whose one field has the alternative's kVariantNumber
//   optional or vector as an element   message with the field 1

#include <array>
#include <bit>
#include <boost/pfr/tuple_size.hpp>
#include <chrono>
#include <concepts>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <variant>
#include <vector>

#include "base/fields.h"

namespace cirrus {

template <typename Type, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

// An append that outgrows `output` would fill it exactly, and the next field would copy it.
inline void reserve_for_large_append(Bytes& output, size_t byte_count) {
  constexpr size_t kSlackBytes = 4 * kKibibyte;
  if (byte_count > 16 * kSlackBytes) output.reserve(output.size() + byte_count + kSlackBytes);
}

namespace protobuf {

template <typename Type>
concept Repeated = kIsInstanceOf<Type, std::vector> || kIsInstanceOf<Type, std::optional>;

template <typename Type>
concept Fixed64 = sizeof(Type) == 8 && (std::is_arithmetic_v<Type> || std::is_enum_v<Type> ||
                                        kIsInstanceOf<Type, std::chrono::duration>);

template <typename Type>
concept Varint = sizeof(Type) <= 4 && (std::integral<Type> || std::is_enum_v<Type>);

inline constexpr uint32_t kWrappedFieldNumber = 1;

template <uint32_t... kNumbers>
consteval bool are_numbers_valid() {
  const std::array<uint32_t, sizeof...(kNumbers)> numbers{kNumbers...};
  size_t match_count = 0;
  for ([[maybe_unused]] const uint32_t number : numbers) {
    match_count += (0 + ... + (kNumbers == number ? 1 : 0));
  }
  return match_count == numbers.size() && (... && (kNumbers > 0));
}

class Encoder {
 public:
  // Appends the encoded `extra_fields` to each struct that retains no unknown fields.
  Encoder(Bytes& output, BytesView extra_fields) : output_(output), extra_fields_(extra_fields) {}

  template <HasFields Struct>
  void write_fields(const Struct& value) {
    visit_fields(
        value, [this]<uint32_t... kNumbers>(FieldNumberList<kNumbers...>, const auto&... fields) {
          static_assert(are_numbers_valid<kNumbers...>(), "a field number is 0 or occurs twice");
          static_assert(
              sizeof...(fields) + RetainsUnknownFields<Struct> == boost::pfr::tuple_size_v<Struct>,
              "CIRRUS_FIELDS must list every data member");
          static_cast<void>(this);
          (write_field(kNumbers, fields), ...);
        });
    BytesView suffix;
    if constexpr (RetainsUnknownFields<Struct>) suffix = value.unknown_fields.get_encoded();
    if (suffix.empty()) suffix = extra_fields_;
    if (!suffix.empty()) output_ += suffix;
  }

 private:
  template <typename Value>
  void write_field(uint32_t number, const Value& value) {
    if constexpr (kIsInstanceOf<Value, std::vector>) {
      for (const auto& element : value) write_element(number, element);
    } else if constexpr (kIsInstanceOf<Value, std::optional>) {
      if (value.has_value()) write_element(number, *value);
    } else {
      write_element(number, value);
    }
  }

  template <typename Value>
  void write_element(uint32_t number, const Value& value) {
    if constexpr (Fixed64<Value>) {
      protozero::pbf_writer(output_).add_fixed64(number, std::bit_cast<uint64_t>(value));
    } else if constexpr (Varint<Value>) {
      protozero::pbf_writer(output_).add_uint32(number, static_cast<uint32_t>(value));
    } else if constexpr (std::same_as<Value, Bytes>) {
      reserve_for_large_append(output_, value.size());
      protozero::pbf_writer(output_).add_bytes(number, value);
    } else if constexpr (requires { value.get_encoded(); }) {
      write_element(number, value.get_encoded());
    } else {
      write_message(number, value);
    }
  }

  template <typename Value>
  void write_message(uint32_t number, const Value& value) {
    const size_t old_size = output_.size();
    protozero::pbf_writer parent(output_);
    protozero::pbf_writer message(parent, number);
    if constexpr (Repeated<Value>) {
      write_field(kWrappedFieldNumber, value);
    } else if constexpr (kIsInstanceOf<Value, std::variant>) {
      std::visit([this](const auto& held) { this->write_element(held.kVariantNumber, held); },
                 value);
    } else {
      static_assert(HasFields<Value>, "the struct needs CIRRUS_FIELDS");
      write_fields(value);
    }
    message.commit();
    // protozero omits an empty message.
    if (output_.size() == old_size) parent.add_bytes(number, "", 0);
  }

  Bytes& output_;
  BytesView extra_fields_;
};

// The following functions throw protozero::exception for invalid input; decode() catches it.

template <typename Value>
void read_field(protozero::pbf_reader& reader, Value& value);

inline void require_valid(bool is_valid) {
  if (!is_valid) [[unlikely]]
    throw protozero::exception();
}

template <HasFields Struct>
void read_fields(protozero::pbf_reader reader, Struct& value) {
  visit_fields(value, [&]<uint32_t... kNumbers>(FieldNumberList<kNumbers...>, auto&... fields) {
    Bytes unknown_fields;
    for (const char* begin = reader.data().data(); reader.next(); begin = reader.data().data()) {
      [[maybe_unused]] const uint32_t number = reader.tag();
      if ((... || (number == kNumbers && (read_field(reader, fields), true)))) continue;
      reader.skip();
      if (RetainsUnknownFields<Struct>) unknown_fields.append(begin, reader.data().data());
    }
    if constexpr (RetainsUnknownFields<Struct>) {
      if (!unknown_fields.empty()) value.unknown_fields = UnknownFields(std::move(unknown_fields));
    }
  });
}

// An unknown alternative is invalid, because no default could stand in for it.
template <typename... Alternatives>
void read_variant(protozero::pbf_reader reader, std::variant<Alternatives...>& variant) {
  static_assert(are_numbers_valid<Alternatives::kVariantNumber...>());
  require_valid(reader.next());
  const uint32_t number = reader.tag();
  require_valid((... || (number == Alternatives::kVariantNumber &&
                         (read_field(reader, variant.template emplace<Alternatives>()), true))));
  require_valid(!reader.next());
}

template <typename Value>
void read_length_delimited(protozero::data_view content, Value& value) {
  if constexpr (std::same_as<Value, Bytes>) {
    value.assign(content.data(), content.size());
  } else if constexpr (requires { value.get_encoded(); }) {
    require_valid(value.assign_encoded({content.data(), content.size()}));
  } else if constexpr (Repeated<Value>) {
    for (protozero::pbf_reader reader(content); reader.next(kWrappedFieldNumber);) {
      read_field(reader, value);
    }
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    read_variant(protozero::pbf_reader(content), value);
  } else {
    static_assert(HasFields<Value>, "the struct needs CIRRUS_FIELDS");
    read_fields(protozero::pbf_reader(content), value);
  }
}

// An enum receives any value of its underlying type; the handler validates it.
template <typename Value>
void read_element(protozero::pbf_reader& reader, Value& value) {
  using enum protozero::pbf_wire_type;
  if constexpr (Fixed64<Value>) {
    require_valid(reader.has_wire_type(fixed64));
    value = std::bit_cast<Value>(reader.get_fixed64());
  } else if constexpr (Varint<Value>) {
    require_valid(reader.has_wire_type(varint));
    const uint64_t encoded = reader.get_uint64();
    value = static_cast<Value>(encoded);
    require_valid(static_cast<uint32_t>(value) == encoded);
  } else {
    require_valid(reader.has_wire_type(length_delimited));
    read_length_delimited(reader.get_view(), value);
  }
}

template <typename Value>
void read_field(protozero::pbf_reader& reader, Value& value) {
  if constexpr (kIsInstanceOf<Value, std::vector>) {
    read_element(reader, value.emplace_back());
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    read_element(reader, value.emplace());
  } else {
    read_element(reader, value);
  }
}

// Merges the fields of the untrusted `input` into `value`. Returns whether `input` is valid.
template <HasFields Struct>
bool decode(BytesView input, Struct& value) {
  try {
    read_fields({input.data(), input.size()}, value);
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace protobuf
}  // namespace cirrus
