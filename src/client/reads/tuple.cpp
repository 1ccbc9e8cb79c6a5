#include "client/reads/tuple.h"

#include <cstdint>
#include <cstdlib>

namespace cirrus::client {
namespace {

constexpr uint8_t kNullCode = 0x00;
constexpr uint8_t kNestedCode = 0x05;
constexpr uint8_t kLongNegativeCode = 0x0b;
constexpr uint8_t kZeroCode = 0x14;
constexpr uint8_t kLongPositiveCode = 0x1d;
constexpr BytesView kEscapedNull("\0\xff", 2);

std::optional<size_t> measure_text(BytesView element) {
  for (size_t index = element.find('\0'); index != BytesView::npos;
       index = element.find('\0', index + kEscapedNull.size())) {
    if (!element.substr(index).starts_with(kEscapedNull)) return index + 1;
  }
  return std::nullopt;
}

// The result may exceed the size of `element`, which must not be empty or a nested tuple.
std::optional<size_t> measure_scalar(BytesView element) {
  const auto code = static_cast<uint8_t>(element[0]);
  if (code > kLongNegativeCode && code < kLongPositiveCode) return 1 + std::abs(code - kZeroCode);
  switch (code) {
    case kTupleBytesCode:
    case kTupleStringCode:
      return measure_text(element);
    case kLongNegativeCode:
    case kLongPositiveCode:
      if (element.size() < 2) return std::nullopt;
      return 2 + static_cast<uint8_t>(code == kLongPositiveCode ? element[1] : ~element[1]);
    case kNullCode:
    case 0x26:  // False.
    case 0x27:  // True.
      return 1;
    case 0x20:  // A float.
      return 5;
    case 0x21:  // A double.
      return 9;
    case 0x30:  // A UUID.
      return 17;
    case 0x33:  // A versionstamp.
      return 13;
    default:
      return std::nullopt;
  }
}

// Returns the size of the first element. It does not recurse, because the depth is user input.
std::optional<size_t> measure_element(BytesView tuple) {
  size_t size = 0;
  size_t depth = 0;
  do {
    if (size >= tuple.size()) return std::nullopt;
    const BytesView rest = tuple.substr(size);
    if (rest[0] == kNestedCode) {
      ++depth;
      ++size;
    } else if (depth > 0 && rest.starts_with(kEscapedNull)) {
      size += kEscapedNull.size();
    } else {
      if (depth > 0 && rest[0] == kNullCode) --depth;
      const std::optional<size_t> scalar_size = measure_scalar(rest);
      if (!scalar_size.has_value() || *scalar_size > rest.size()) return std::nullopt;
      size += *scalar_size;
    }
  } while (depth > 0);
  return size;
}

}  // namespace

void append_tuple_element(Bytes& tuple, char type_code, BytesView text) {
  tuple.push_back(type_code);
  for (const char byte : text) {
    tuple.push_back(byte);
    if (byte == '\0') tuple.push_back('\xff');
  }
  tuple.push_back('\0');
}

std::optional<std::vector<BytesView>> split_tuple(BytesView tuple) {
  std::vector<BytesView> elements;
  while (!tuple.empty()) {
    const std::optional<size_t> size = measure_element(tuple);
    if (!size.has_value()) return std::nullopt;
    elements.push_back(tuple.substr(0, *size));
    tuple.remove_prefix(*size);
  }
  return elements;
}

std::optional<Bytes> decode_tuple_text(BytesView element) {
  if (element[0] != kTupleBytesCode && element[0] != kTupleStringCode) return std::nullopt;
  Bytes text;
  for (size_t index = 1; index + 1 < element.size(); ++index) {
    text.push_back(element[index]);
    if (element[index] == '\0') ++index;
  }
  return text;
}

}  // namespace cirrus::client
