#pragma once

#include <functional>
#include <string>
#include <vector>

#include "protocol/cluster_file.h"
#include "rpc/transport.h"

namespace cirrus {

struct VerifyReport {
  uint64_t shard_count = 0;
  uint64_t row_count = 0;
  uint64_t file_bytes = 0;
  // One sentence for each replica with a damaged file.
  std::vector<std::string> damaged_replicas;
  // One sentence for each range whose replicas differ.
  std::vector<std::string> mismatches;
  // One sentence for each range, or replica's files, without an answer within `range_timeout`.
  std::vector<std::string> unverified_ranges;

  bool is_clean() const {
    return damaged_replicas.empty() && mismatches.empty() && unverified_ranges.empty();
  }
};

struct VerifyOptions {
  uint64_t chunk_bytes = 4 * kMebibyte;
  uint32_t concurrent_shard_count = 4;
  // How long to retry one chunk through recoveries, moves and failures.
  Duration range_timeout = 30s;
  std::function<void(const VerifyReport&)> on_progress;
};

// Has all ready replicas verify their files on disk, and then compares their rows of every shard,
// each chunk at a fresh read version. The cluster serves meanwhile. Fails if the shards cannot be
// listed.
Task<Result<VerifyReport>> verify_replicas(rpc::Transport& transport, ClusterFile cluster_file,
                                           VerifyOptions options = {});

}  // namespace cirrus
