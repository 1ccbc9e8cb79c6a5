#pragma once

// Reads the records of disk format 1, which has no field numbers:
//
//   struct              the fields 1 to kFormat1FieldCount, in that order
//   vector              varint count, then the elements
//   optional            bool, then the value
//   variant             varint kVariantNumber - 1, then the value
//   anything else       as Reader::read() reads it

#include "base/serialization.h"

namespace cirrus {

// Specialized for each struct of format 1. The values never change.
template <typename Struct>
inline constexpr uint32_t kFormat1FieldCount = 0;

template <typename Value>
void read_format_1(Reader& reader, Value& value) {
  if constexpr (kIsInstanceOf<Value, std::vector>) {
    for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
      read_format_1(reader, value.emplace_back());
    }
  } else if constexpr (kIsInstanceOf<Value, std::optional>) {
    if (reader.read<bool>()) read_format_1(reader, value.emplace());
  } else if constexpr (kIsInstanceOf<Value, std::variant>) {
    [&]<typename... Alternatives>(std::variant<Alternatives...>& variant) {
      const uint64_t number = reader.read_varint() + 1;
      const auto read_if_selected = [&]<typename Alternative>() {
        if constexpr (kFormat1FieldCount<Alternative> > 0) {
          if (number != Alternative::kVariantNumber) return false;
          read_format_1(reader, variant.template emplace<Alternative>());
          return true;
        }
        return false;
      };
      if (!(... || read_if_selected.template operator()<Alternatives>())) reader.fail();
    }(value);
  } else if constexpr (HasFields<Value>) {
    visit_fields(value, [&]<uint32_t... kNumbers>(FieldNumberList<kNumbers...>, auto&... fields) {
      constexpr uint32_t kCount = kFormat1FieldCount<Value>;
      static_assert(kCount > 0 && (... + (kNumbers <= kCount ? 1 : 0)) == kCount,
                    "the struct lacks a field of disk format 1");
      const auto read_if_selected = [&]<uint32_t kNumber>(uint32_t number, auto& field) {
        if constexpr (kNumber <= kFormat1FieldCount<Value>) {
          if (number == kNumber) read_format_1(reader, field);
        }
      };
      for (uint32_t number = 1; number <= kCount; ++number) {
        (read_if_selected.template operator()<kNumbers>(number, fields), ...);
      }
    });
  } else {
    reader.read(value);
  }
}

// Fails with malformed_message unless `input` is exactly one Value of disk format 1.
template <typename Value>
Result<Value> deserialize_format_1(BytesView input) {
  return decode_exactly<Value>(input, read_format_1<Value>);
}

}  // namespace cirrus
