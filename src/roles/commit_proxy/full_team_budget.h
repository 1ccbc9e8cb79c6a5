#pragma once

#include "base/hash_map.h"
#include "roles/commit_proxy/leaky_bucket.h"

namespace cirrus::commit_proxy {

// The bytes that one proxy writes to teams that refuse growth, for commits that must go on there:
// the feed rows of clears, and rows that move, as those of a queue do. Both take space until a trim
// or a compaction, so all proxies together write 2 MiB of them each second to one team.
class FullTeamBudget {
 public:
  explicit FullTeamBudget(size_t proxy_count)
      : bytes_per_second_(static_cast<int64_t>(2 * kMebibyte / std::max<size_t>(proxy_count, 1))) {}

  // Any room admits a commit of any size. Feed rows leave half of the room to moves.
  bool can_record_changes(TeamId team, Version version) const {
    return get_used_bytes(team, version) < kBurstSeconds * bytes_per_second_;
  }
  bool can_move_rows(TeamId team, Version version) const {
    return get_used_bytes(team, version) < 2 * kBurstSeconds * bytes_per_second_;
  }

  void charge_bytes(TeamId team, Version version, size_t byte_count) {
    buckets_[team].add_bytes(static_cast<int64_t>(byte_count), version, bytes_per_second_);
  }

 private:
  static constexpr int64_t kBurstSeconds = 4;

  int64_t get_used_bytes(TeamId team, Version version) const {
    const auto bucket = buckets_.find(team);
    return bucket == buckets_.end() ? 0 : bucket->second.get_bytes(version, bytes_per_second_);
  }

  int64_t bytes_per_second_;
  HashMap<TeamId, LeakyBucket> buckets_;
};

}  // namespace cirrus::commit_proxy
