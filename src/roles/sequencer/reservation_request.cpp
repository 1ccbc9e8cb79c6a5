#include "roles/sequencer/reservation_request.h"

#include <algorithm>

#include "roles/commit_proxy/range_coarsener.h"

namespace cirrus::sequencer {
namespace {

constexpr size_t kMaxRangeCount = 8;
constexpr size_t kMaxBoundBytes = 128;

// The margin covers the time between two attempts, such as a client's backoff and its work before
// the first read. It doubles with each further conflict.
constexpr Duration kMinMargin = 10ms;
constexpr uint32_t kMaxMarginDoublingCount = 9;  // Reaches kMaxDuration.
// Only this much of the margin may extend a reservation beyond kLongDuration. That is below the
// read window, so an attempt that awaits a write of its reserved key does not expire.
constexpr Duration kShortMargin = 1280ms;
constexpr Duration kLongDuration = 4s;
constexpr Duration kMaxDuration = 5s;

}  // namespace

CoveringRanges::CoveringRanges(const EncodedRanges& ranges) {
  commit_proxy::RangeCoarsener coarsener(kMaxRangeCount);
  Bytes end;
  for (const KeyRangeView& range : ranges) {
    end = range.end.substr(0, kMaxBoundBytes);
    if (end.size() < range.end.size()) {
      // The successor of the prefix, which is above all keys that have it.
      while (end.size() > 1 && end.back() == '\xff') end.pop_back();
      if (end.back() != '\xff') ++end.back();
    }
    coarsener.add_range({range.begin.substr(0, kMaxBoundBytes), end});
  }
  for (const KeyRangeView& range : coarsener.take_ranges()) {
    ranges_.push_back({Bytes(range.begin), Bytes(range.end)});
  }
}

bool CoveringRanges::intersects_range(BytesView begin, BytesView end) const {
  const auto range = std::ranges::partition_point(
      ranges_, [&](const KeyRange& candidate) { return candidate.end <= begin; });
  return range != ranges_.end() && range->begin < end && begin < end;
}

bool CoveringRanges::intersects(const EncodedRanges& ranges) const {
  return std::ranges::any_of(
      ranges, [&](const KeyRangeView& range) { return intersects_range(range.begin, range.end); });
}

bool CoveringRanges::intersects(const CoveringRanges& other) const {
  return std::ranges::any_of(other.ranges_, [&](const KeyRange& range) {
    return intersects_range(range.begin, range.end);
  });
}

std::optional<ReservationRequest> make_reservation_request(const ConflictRanges& transaction,
                                                           Version version) {
  if (transaction.reads.empty() || transaction.conflict_count < kMinConflictCount) return {};
  constexpr Duration kVersionDuration = Duration(1s) / kVersionsPerSecond;
  const Version read_version =
      std::clamp(transaction.read_version, version - kMaxDuration / kVersionDuration, version);
  const Duration attempt_duration = kVersionDuration * (version - read_version);
  const uint32_t doubling_count =
      std::min(transaction.conflict_count - kMinConflictCount, kMaxMarginDoublingCount);
  const Duration max_margin = std::max(kShortMargin, kLongDuration - 2 * attempt_duration);
  const Duration margin = std::min(kMinMargin * (1 << doubling_count), max_margin);
  return ReservationRequest{transaction.retry_id, transaction.conflict_count,
                            CoveringRanges(transaction.reads), CoveringRanges(transaction.writes),
                            std::min(2 * attempt_duration + margin, kMaxDuration)};
}

}  // namespace cirrus::sequencer
