#include "protocol/zone_label.h"

#include <algorithm>

namespace cirrus {
namespace {

bool is_padding(char character) {
  return static_cast<unsigned char>(character) <= ' ' || character == '\x7f';
}

char convert_to_lower_case(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a')
                                              : character;
}

std::string_view trim_label(std::string_view label) {
  while (!label.empty() && is_padding(label.front())) label.remove_prefix(1);
  while (!label.empty() && is_padding(label.back())) label.remove_suffix(1);
  return label;
}

}  // namespace

bool is_same_zone_label(std::string_view first, std::string_view second) {
  return std::ranges::equal(trim_label(first), trim_label(second), {}, convert_to_lower_case,
                            convert_to_lower_case);
}

bool ZoneLabelOrder::operator()(std::string_view first, std::string_view second) const {
  return std::ranges::lexicographical_compare(trim_label(first), trim_label(second), {},
                                              convert_to_lower_case, convert_to_lower_case);
}

}  // namespace cirrus
