#pragma once

// The names of zones and availability zones. Spellings that differ in ASCII case, or in leading or
// trailing spaces and control characters, name one failure domain. A node reports its labels as
// they were given, because nodes of 0.4.0 and earlier compare them as bytes.

#include <map>
#include <set>
#include <string>
#include <string_view>

namespace cirrus {

bool is_same_zone_label(std::string_view first, std::string_view second);

struct ZoneLabelOrder {
  bool operator()(std::string_view first, std::string_view second) const;
};

using ZoneSet = std::set<std::string, ZoneLabelOrder>;
using ZoneViewSet = std::set<std::string_view, ZoneLabelOrder>;
template <typename Value>
using ZoneMap = std::map<std::string_view, Value, ZoneLabelOrder>;

}  // namespace cirrus
