#pragma once

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "protocol/proxy_messages.h"

namespace cirrus::commit_proxy {

// A lossy table of the keys that this proxy has recently logged, for aborting a stale transaction
// without a round trip to the resolvers.
class RecentWrites {
 public:
  void record_writes(const CommitRequest& request, Version version) {
    if (!request.do_mutations_conflict) return;
    for (const MutationView& mutation : request.mutations) {
      if (mutation.type == MutationType::clear_range) continue;
      const uint64_t hash = compute_checksum(mutation.key, request.tenant);
      slots_[hash % slots_.size()] = {hash, version};
    }
  }

  bool has_conflict(const CommitRequest& request) const {
    return std::ranges::any_of(request.read_ranges, [&](const KeyRangeView& read) {
      const uint64_t hash = compute_checksum(read.begin, request.tenant);
      const Slot& slot = slots_[hash % slots_.size()];
      return read.begin < read.end && slot.hash == hash && slot.version > request.read_version;
    });
  }

 private:
  struct Slot {
    uint64_t hash = 0;
    Version version = INT64_MIN;
  };

  std::vector<Slot> slots_{4096};
};

}  // namespace cirrus::commit_proxy
