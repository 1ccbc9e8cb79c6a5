#include "roles/sequencer/reservation_request.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "base/range_coarsener.h"
#include "protocol/key_space.h"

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

// A range read with a limit ends at its last row, which differs in each attempt of a queue's
// consumer. From this number of earlier conflicts, a request can include the rows beyond it.
constexpr uint32_t kMinWideningConflictCount = kMinConflictCount + 2;
// A widened reservation can block a write that its holder awaits, so widened and exact requests
// alternate in runs of this length. The interval after a reservation can outlast one request.
constexpr uint32_t kWideningRunLength = 2;

// Returns a key above all tenant-relative keys that have `prefix`.
Bytes get_prefix_end(BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return Bytes(kRelativeKeyEnd);
  ++end.back();
  return end;
}

BytesView get_common_prefix(BytesView left, BytesView right) {
  return {left.begin(), std::ranges::mismatch(left, right).in1};
}

bool should_widen_reads(uint32_t conflict_count) {
  return conflict_count >= kMinWideningConflictCount &&
         (conflict_count - kMinWideningConflictCount) / kWideningRunLength % 2 == 0;
}

// Extends each bound that a limit may have set to the common prefix of its range's bounds. A
// forward read then ends at the successor of a key. A reverse read begins at a key, which is
// recognizable only if a write of `transaction` begins there, as that of a queue's consumer does.
KeyRangeList widen_reads(const ConflictRanges& transaction) {
  std::set<BytesView> written_keys;
  for (const KeyRangeView& range : transaction.writes) written_keys.insert(range.begin);
  KeyRangeList widened_ranges;
  for (const KeyRangeView& range : transaction.reads) {
    if (range.is_single_key() || range.begin >= range.end) {
      widened_ranges.push_back(range);
      continue;
    }
    const BytesView prefix = get_common_prefix(range.begin, range.end);
    const Bytes end = range.end.ends_with('\0') ? get_prefix_end(prefix) : Bytes(range.end);
    widened_ranges.push_back({written_keys.contains(range.begin) ? prefix : range.begin, end});
  }
  return widened_ranges;
}

Duration compute_duration(Duration attempt_duration, uint32_t conflict_count) {
  const uint32_t request_count = conflict_count - kMinConflictCount;
  // The rejected attempt may have awaited a write for its whole reservation. Once the margin has
  // stopped doubling, such a reservation has lasted kLongDuration, and the interval after it
  // outlasts the next request. Only then is it safe to add the attempt to kLongDuration.
  const Duration long_duration =
      kLongDuration + (request_count > kMaxMarginDoublingCount ? attempt_duration : 0s);
  const Duration max_margin = std::max(kShortMargin, long_duration - 2 * attempt_duration);
  const Duration margin =
      std::min(kMinMargin * (1 << std::min(request_count, kMaxMarginDoublingCount)), max_margin);
  return std::min(2 * attempt_duration + margin, kMaxDuration);
}

}  // namespace

CoveringRanges::CoveringRanges(const EncodedRanges& ranges) {
  RangeCoarsener coarsener(kMaxRangeCount);
  Bytes end;
  for (const KeyRangeView& range : ranges) {
    end = range.end.substr(0, kMaxBoundBytes);
    if (end.size() < range.end.size()) end = get_prefix_end(end);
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
  ReservationRequest request{transaction.retry_id, transaction.conflict_count,
                             CoveringRanges(transaction.reads), CoveringRanges(transaction.writes),
                             compute_duration(attempt_duration, transaction.conflict_count)};
  if (should_widen_reads(transaction.conflict_count)) {
    request.exact_reads = std::exchange(
        request.reads, CoveringRanges(EncodedRanges{widen_reads(transaction).get_encoded()}));
  }
  return request;
}

void cover_moved_reads(ReservationRequest& request, const CoveringRanges& previous_reads) {
  if (!request.exact_reads.has_value()) return;
  KeyRangeList ranges;
  for (const KeyRange& range : request.reads.get_ranges())
    ranges.push_back({range.begin, range.end});
  for (const KeyRange& range : request.exact_reads->get_ranges()) {
    const std::vector<KeyRange>& previous_ranges = previous_reads.get_ranges();
    if (std::ranges::count(previous_ranges, range.begin, &KeyRange::begin) > 0) continue;
    BytesView prefix;
    for (const KeyRange& previous : previous_ranges) {
      prefix = std::max(prefix, get_common_prefix(range.begin, previous.begin));
    }
    CIRRUS_PROBE("a reservation covers reads that move");
    ranges.push_back({prefix, get_prefix_end(prefix)});
  }
  request.reads = CoveringRanges(EncodedRanges{ranges.get_encoded()});
}

}  // namespace cirrus::sequencer
