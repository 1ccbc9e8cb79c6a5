#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/proxy_messages.h"
#include "protocol/resolver_messages.h"

namespace cirrus::sequencer {

// A few sorted, disjoint ranges with short bounds that contain the given conflict ranges.
class CoveringRanges {
 public:
  explicit CoveringRanges(const EncodedRanges& ranges);

  bool intersects(const EncodedRanges& ranges) const;
  bool intersects(const CoveringRanges& other) const;
  const std::vector<KeyRange>& get_ranges() const { return ranges_; }

 private:
  bool intersects_range(BytesView begin, BytesView end) const;

  std::vector<KeyRange> ranges_;
};

// The number of earlier conflicts from which a rejected transaction makes a request.
inline constexpr uint32_t kMinConflictCount = kMinReservingConflictCount - 1;

// Asks that no other transaction writes `reads` during the next attempt.
struct ReservationRequest {
  uint64_t retry_id = 0;
  uint32_t conflict_count = 0;  // Before the rejected attempt.
  CoveringRanges reads;
  CoveringRanges writes;
  Duration duration{};
  // Tenant changes all have the same `retry_id`, and are proposed one at a time.
  bool is_tenant_change = false;
  std::optional<CoveringRanges> exact_reads;  // Set if `reads` is widened.
};

// If `request` is widened, extends each read that begins elsewhere than the `previous_reads` of its
// transaction to the prefix that it shares with the nearest of them. The next attempt is likely to
// read there, as a consumer does that adds a conflict only for the row that it takes.
void cover_moved_reads(ReservationRequest& request, const CoveringRanges& previous_reads);

// `transaction` has had a conflict at `version`. Returns nothing if it has no reads, or too few
// earlier conflicts.
std::optional<ReservationRequest> make_reservation_request(const ConflictRanges& transaction,
                                                           Version version);

}  // namespace cirrus::sequencer
