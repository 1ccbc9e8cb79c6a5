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
#include <cstring>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/varint.hpp>
#include <variant>
#include <vector>

#include "base/fields.h"

namespace cirrus {

template <typename Type, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

// An append that outgrows `output` would fill it exactly, and the next append would copy it.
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

// The type of each occurrence of a field.
template <typename Field>
struct ElementOf : std::type_identity<Field> {};
template <Repeated Field>
struct ElementOf<Field> : std::type_identity<typename Field::value_type> {};

template <typename Field>
consteval uint32_t make_key(uint32_t number) {
  using enum protozero::pbf_wire_type;
  using Element = typename ElementOf<Field>::type;
  if (Fixed64<Element>) return protozero::tag_and_type(number, fixed64);
  return protozero::tag_and_type(number, Varint<Element> ? varint : length_delimited);
}

// Encoding takes two passes: one computes the size, and one fills a buffer of that size.
struct SizeSink {
  void add_varint(uint64_t value) { byte_count += protozero::length_of_varint(value); }
  void add_bytes(const void* /*data*/, size_t size) { byte_count += size; }

  size_t byte_count = 0;
};

struct BufferSink {
  void add_varint(uint64_t value) { position += protozero::add_varint_to_buffer(position, value); }
  void add_bytes(const void* data, size_t size) {
    std::memcpy(std::exchange(position, position + size), data, size);
  }

  char* position = nullptr;
};

template <typename Sink>
struct Encoder {
  template <typename Message>
  void write_content(const Message& message) {
    if constexpr (Repeated<Message>) {
      write_field<kWrappedFieldNumber>(message);
    } else if constexpr (kIsInstanceOf<Message, std::variant>) {
      std::visit([this]<typename Held>(
                     const Held& held) { this->template write_field<Held::kVariantNumber>(held); },
                 message);
    } else {
      static_assert(HasFields<Message>, "the struct needs CIRRUS_FIELDS");
      visit_fields(
          message, [&]<uint32_t... kNumbers>(FieldNumberList<kNumbers...>, const auto&... fields) {
            static_assert(are_numbers_valid<kNumbers...>(), "a field number is 0 or occurs twice");
            static_assert(sizeof...(fields) + RetainsUnknownFields<Message> ==
                              boost::pfr::tuple_size_v<Message>,
                          "CIRRUS_FIELDS must list every data member");
            (write_field<kNumbers>(fields), ...);
          });
      BytesView suffix;
      if constexpr (RetainsUnknownFields<Message>) suffix = message.unknown_fields.get_encoded();
      if (suffix.empty()) suffix = extra_fields;
      if (!suffix.empty()) sink.add_bytes(suffix.data(), suffix.size());
    }
  }

  template <uint32_t kNumber, typename Field>
  void write_field(const Field& field) {
    constexpr uint32_t kKey = make_key<Field>(kNumber);
    if constexpr (kIsInstanceOf<Field, std::vector>) {
      for (const auto& element : field) write_element(kKey, element);
    } else if constexpr (kIsInstanceOf<Field, std::optional>) {
      if (field.has_value()) write_element(kKey, *field);
    } else {
      write_element(kKey, field);
    }
  }

  template <typename Element>
  void write_element(uint32_t key, const Element& element) {
    sink.add_varint(key);
    if constexpr (Fixed64<Element>) {
      sink.add_bytes(&element, sizeof(element));
    } else if constexpr (Varint<Element>) {
      sink.add_varint(static_cast<uint32_t>(element));
    } else if constexpr (std::same_as<Element, Bytes>) {
      write_bytes(element);
    } else if constexpr (requires { element.get_encoded(); }) {
      write_bytes(element.get_encoded());
    } else {
      Encoder<SizeSink> counter{{}, extra_fields};
      counter.write_content(element);
      sink.add_varint(counter.sink.byte_count);
      if constexpr (std::same_as<Sink, SizeSink>) {
        sink.byte_count += counter.sink.byte_count;
      } else {
        write_content(element);
      }
    }
  }

  void write_bytes(const Bytes& bytes) {
    sink.add_varint(bytes.size());
    sink.add_bytes(bytes.data(), bytes.size());
  }

  Sink sink;
  BytesView extra_fields;
};

// Appends `value` to `output`. Each struct without unknown fields gets the encoded `extra_fields`.
template <HasFields Struct>
void encode(const Struct& value, Bytes& output, BytesView extra_fields) {
  Encoder<SizeSink> counter{{}, extra_fields};
  counter.write_content(value);
  const size_t offset = output.size();
  reserve_for_large_append(output, counter.sink.byte_count);
  output.append(counter.sink.byte_count, '\0');
  Encoder<BufferSink>{{output.data() + offset}, extra_fields}.write_content(value);
}

// Reads one message. It throws protozero::exception for invalid input, which decode() catches.
class Decoder {
 public:
  explicit Decoder(BytesView input) : position_(input.data()), end_(position_ + input.size()) {}

  template <HasFields Struct>
  void read_content(Struct& value) {
    visit_fields(value, [&]<uint32_t... kNumbers>(FieldNumberList<kNumbers...>, auto&... fields) {
      Bytes unknown_fields;
      // One iteration suffices if the fields arrive in the declared order.
      while (position_ != end_) {
        const char* begin = position_;
        (read_field<kNumbers>(fields), ...);
        if (position_ != begin) continue;
        [[maybe_unused]] const uint32_t number = skip_field();
        require_valid((... && (number != kNumbers)));
        if (RetainsUnknownFields<Struct>) unknown_fields.append(begin, position_ - begin);
      }
      if constexpr (RetainsUnknownFields<Struct>) {
        if (!unknown_fields.empty())
          value.unknown_fields = UnknownFields(std::move(unknown_fields));
      }
    });
  }

  template <Repeated Field>
  void read_content(Field& field) {
    read_field<kWrappedFieldNumber>(field);
    require_valid(position_ == end_);
  }

  // An unknown alternative is invalid, because no default could stand in for it.
  template <typename... Alternatives>
  void read_content(std::variant<Alternatives...>& variant) {
    static_assert(are_numbers_valid<Alternatives::kVariantNumber...>());
    require_valid((... || (try_read_key(make_key<Alternatives>(Alternatives::kVariantNumber)) &&
                           (read_element(variant.template emplace<Alternatives>()), true))));
    require_valid(position_ == end_);
  }

 private:
  [[noreturn, gnu::noinline]] static void fail() { throw protozero::exception(); }

  static void require_valid(bool is_valid) {
    if (!is_valid) fail();
  }

  // Reads the next occurrences if they belong to this field.
  template <uint32_t kNumber, typename Field>
  void read_field(Field& field) {
    constexpr uint32_t kKey = make_key<Field>(kNumber);
    if constexpr (kIsInstanceOf<Field, std::vector>) {
      while (try_read_key(kKey)) read_element(field.emplace_back());
    } else if constexpr (kIsInstanceOf<Field, std::optional>) {
      if (try_read_key(kKey)) read_element(field.emplace());
    } else if (try_read_key(kKey)) {
      read_element(field);
    }
  }

  // An enum receives any value of its underlying type; the handler validates it.
  template <typename Element>
  void read_element(Element& element) {
    if constexpr (Fixed64<Element>) {
      std::memcpy(static_cast<void*>(&element), read_raw(sizeof(element)).data(), sizeof(element));
    } else if constexpr (Varint<Element>) {
      const uint64_t encoded = read_varint();
      element = static_cast<Element>(encoded);
      require_valid(static_cast<uint32_t>(element) == encoded);
    } else if constexpr (std::same_as<Element, Bytes>) {
      element = read_raw(read_varint());
    } else if constexpr (requires { element.get_encoded(); }) {
      require_valid(element.assign_encoded(read_raw(read_varint())));
    } else {
      Decoder(read_raw(read_varint())).read_content(element);
    }
  }

  bool try_read_key(uint32_t key) {
    if (position_ == end_) return false;
    const char* next = position_;
    const bool is_match = key < 0x80 ? static_cast<uint8_t>(*next++) == key
                                     : protozero::decode_varint(&next, end_) == key;
    if (is_match) position_ = next;
    return is_match;
  }

  uint64_t read_varint() { return protozero::decode_varint(&position_, end_); }

  BytesView read_raw(uint64_t size) {
    require_valid(size <= static_cast<uint64_t>(end_ - position_));
    return {std::exchange(position_, position_ + size), size};
  }

  // Returns the field's number.
  [[gnu::noinline]] uint32_t skip_field() {
    protozero::pbf_reader reader(position_, end_ - position_);
    reader.next();
    const uint32_t number = reader.tag();
    reader.skip();
    position_ = reader.data().data();
    return number;
  }

  const char* position_;
  const char* end_;
};

// Merges the fields of the untrusted `input` into `value`. Returns whether `input` is valid.
template <HasFields Struct>
bool decode(BytesView input, Struct& value) {
  try {
    Decoder(input).read_content(value);
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace protobuf
}  // namespace cirrus
