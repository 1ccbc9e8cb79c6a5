#pragma once

// Declares the field numbers of a message or a stored record, after its last data member:
//
//   struct Endpoint {
//     Address address;
//     ServiceId service = 0;
//     CIRRUS_FIELDS((1, address), (2, service));
//   };
//
// A number keeps its meaning and its type for good, even after its field is removed. A field that
// the input lacks keeps its default member initializer; a vector or an optional must default to
// empty. docs/formats.md has the rules for changing a struct.

#include <boost/preprocessor/seq/enum.hpp>
#include <boost/preprocessor/seq/transform.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <compare>
#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

#include "base/bytes.h"

namespace cirrus {

template <uint32_t... kNumbers>
using FieldNumberList = std::integer_sequence<uint32_t, kNumbers...>;

// The encoded fields of a later software version. Comparisons ignore them.
class UnknownFields {
 public:
  UnknownFields() = default;
  explicit UnknownFields(Bytes encoded) : encoded_(std::make_shared<Bytes>(std::move(encoded))) {}

  BytesView get_encoded() const { return encoded_ == nullptr ? BytesView() : *encoded_; }

  bool operator==(const UnknownFields& /*other*/) const { return true; }
  std::strong_ordering operator<=>(const UnknownFields& /*other*/) const {
    return std::strong_ordering::equal;
  }

 private:
  std::shared_ptr<const Bytes> encoded_;
};

// A struct without data members needs no declaration.
template <typename Type>
concept HasFields = std::is_empty_v<Type> || requires { typename Type::FieldNumbers; };

template <typename Type>
concept RetainsUnknownFields = requires(Type value) { value.unknown_fields; };

// Returns visitor(FieldNumberList<numbers...>, fields...).
template <typename Struct>
auto visit_fields(Struct& value, auto visitor) {
  if constexpr (std::is_empty_v<Struct>) {
    return visitor(FieldNumberList<>());
  } else {
    return Struct::apply_to_fields(value, visitor);
  }
}

}  // namespace cirrus

// NOLINTBEGIN(bugprone-macro-parentheses)
#define CIRRUS_FIELD_NUMBER(number, name) number
#define CIRRUS_FIELD_NAME(number, name) #name
#define CIRRUS_FIELD_MEMBER(number, name) self.name
#define CIRRUS_APPLY_TO_FIELD(unused, macro, field) macro field
#define CIRRUS_MAP_FIELDS(macro, ...) \
  BOOST_PP_SEQ_ENUM(                  \
      BOOST_PP_SEQ_TRANSFORM(CIRRUS_APPLY_TO_FIELD, macro, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)))

// Decoding skips unknown fields.
#define CIRRUS_FIELDS(...)                                                       \
  [[maybe_unused]] static constexpr const char* kFieldNames[] = {                \
      CIRRUS_MAP_FIELDS(CIRRUS_FIELD_NAME, __VA_ARGS__)};                        \
  static auto apply_to_fields(auto& self, auto& visitor) {                       \
    return visitor(typename std::remove_cvref_t<decltype(self)>::FieldNumbers(), \
                   CIRRUS_MAP_FIELDS(CIRRUS_FIELD_MEMBER, __VA_ARGS__));         \
  }                                                                              \
  using FieldNumbers =                                                           \
      ::cirrus::FieldNumberList<CIRRUS_MAP_FIELDS(CIRRUS_FIELD_NUMBER, __VA_ARGS__)>

// For a struct that an older node may read, change and write back. Decoding retains unknown fields
// in one more data member, and encoding writes them again.
#define CIRRUS_STORED_FIELDS(...)         \
  ::cirrus::UnknownFields unknown_fields; \
  CIRRUS_FIELDS(__VA_ARGS__)
// NOLINTEND(bugprone-macro-parentheses)
