#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

namespace cirrus {

namespace rpc {
// Identifies one role instance within a process. Values below 256 are well known; the rest are
// random, so that a request never reaches a later instance by accident.
using ServiceId = uint64_t;

inline constexpr ServiceId kFirstRandomServiceId = 256;
}  // namespace rpc

#define CIRRUS_SERVICE(name, id) inline constexpr rpc::ServiceId name = id;
#include "rpc/service_ids.inc"
#undef CIRRUS_SERVICE

namespace rpc {

inline constexpr std::array kFixedServiceIds = {
#define CIRRUS_SERVICE(name, id) name,
#include "rpc/service_ids.inc"
#undef CIRRUS_SERVICE
};
static_assert(std::ranges::adjacent_find(kFixedServiceIds, std::greater_equal{}) ==
                  kFixedServiceIds.end(),
              "the ids in service_ids.inc must be distinct and ascending");
static_assert(kFixedServiceIds.back() < kFirstRandomServiceId);

}  // namespace rpc
}  // namespace cirrus
