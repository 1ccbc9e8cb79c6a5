#pragma once

// How a commit says when the keys of its sets expire.

#include <span>
#include <vector>

#include "base/fields.h"
#include "base/time.h"
#include "protocol/mutation.h"

namespace cirrus {

inline constexpr Duration kMaxTimeToLive = std::chrono::days(36'500);

// At most one of the two is not 0. If both are, the key does not expire.
struct Expiry {
  Duration time_to_live{};  // From the commit.
  UnixTime deadline{};      // Of a restored row.
  CIRRUS_FIELDS((1, time_to_live), (2, deadline));

  friend bool operator==(const Expiry&, const Expiry&) = default;
};

// Applies to the sets of a commit from the one at `first_set_index` until the next span. The index
// counts only sets, so merging clears does not change it.
struct ExpirySpan {
  uint32_t first_set_index = 0;
  Expiry expiry;
  CIRRUS_FIELDS((1, first_set_index), (2, expiry));
};

inline bool is_set(MutationType type) {
  return type == MutationType::set || type == MutationType::set_versionstamped_key ||
         type == MutationType::set_versionstamped_value;
}

// Returns the expiry of each set of a commit, in order.
class ExpiryCursor {
 public:
  explicit ExpiryCursor(std::span<const ExpirySpan> spans) : spans_(spans) {}

  const Expiry& take_next_expiry() {
    for (; !spans_.empty() && spans_.front().first_set_index <= set_index_;
         spans_ = spans_.subspan(1)) {
      expiry_ = spans_.front().expiry;
    }
    ++set_index_;
    return expiry_;
  }

 private:
  std::span<const ExpirySpan> spans_;
  uint32_t set_index_ = 0;
  Expiry expiry_;
};

// Records that the set at `set_index`, which follows all that `spans` describe, has `expiry`.
inline void append_expiry(std::vector<ExpirySpan>& spans, uint32_t set_index,
                          const Expiry& expiry) {
  if (expiry != (spans.empty() ? Expiry() : spans.back().expiry)) {
    spans.push_back({set_index, expiry});
  }
}

// Fails with invalid_time_to_live.
Status check_expiry(const Expiry& expiry);

// Parses decimal milliseconds. Fails with invalid_time_to_live.
Result<Duration> parse_time_to_live(BytesView milliseconds);

}  // namespace cirrus
