#pragma once

// The names of zones and availability zones. Spellings that differ in ASCII case, or in leading or
// trailing spaces and control characters, name one failure domain.

#include <string>
#include <string_view>

namespace cirrus {

// Returns the spelling that a node reports: trimmed, and in lower case.
std::string normalize_zone_label(std::string_view label);

// For the names of operators, and of nodes of earlier releases, which may have any spelling.
bool is_same_zone_label(std::string_view first, std::string_view second);

}  // namespace cirrus
