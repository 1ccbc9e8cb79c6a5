#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/serialization.h"
#include "protocol/identifiers.h"

namespace cirrus {

// The final outcome of a request that changes tenants or a quota.
struct RequestOutcome {
  uint64_t request_id = 0;
  bool is_applied = false;  // If false, the request is cancelled and never applies.
  // Both are those of the delta with this outcome. Metadata::apply() sets them.
  MetadataVersion base_version = 0;
  Version commit_version = 0;
  CIRRUS_STORED_FIELDS((1, request_id), (2, is_applied), (3, base_version), (4, commit_version));
};

// The newest outcomes, oldest first. They include those of all deltas with a base version in
// [begin_version, end_version).
struct RequestOutcomes {
  static constexpr size_t kMaxCount = 10'000;

  std::vector<RequestOutcome> outcomes;
  MetadataVersion begin_version = 0;
  MetadataVersion end_version = 0;
  CIRRUS_STORED_FIELDS((1, outcomes), (2, begin_version), (3, end_version));

  const RequestOutcome* find_outcome(uint64_t request_id) const {
    const auto position = std::ranges::find(outcomes, request_id, &RequestOutcome::request_id);
    return position == outcomes.end() ? nullptr : &*position;
  }

  // Records the delta whose base version is `end_version`.
  void record_delta(const std::optional<RequestOutcome>& outcome, Version commit_version) {
    if (outcome.has_value()) {
      RequestOutcome& recorded = outcomes.emplace_back(*outcome);
      recorded.base_version = end_version;
      recorded.commit_version = commit_version;
    }
    ++end_version;
    if (outcomes.size() <= kMaxCount) return;
    begin_version = std::max(begin_version, outcomes.front().base_version + 1);
    outcomes.erase(outcomes.begin());
  }
};

}  // namespace cirrus
