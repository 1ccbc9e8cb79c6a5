#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/node_messages.h"
#include "protocol/proxy_session_messages.h"

namespace cirrus::sequencer {

enum class BatchKind : uint8_t { empty, transactions, delta };

struct OpenBatch {
  Version version = 0;
  uint32_t proxy_index = 0;
  BatchKind kind = BatchKind::empty;
};

// The granted and the committed versions of one generation.
class VersionChain {
 public:
  // Consecutive versions differ by at most this. Even an idle cluster commits more often, so a
  // longer interval is an outage or a jump of the clock. Neither may age read versions or commit
  // outcomes.
  static constexpr Version kMaxVersionStep = kVersionsPerSecond / 2;

  VersionChain(const Generation& generation, Version max_versions_in_flight, Instant now);

  bool can_grant() const { return granted_version_ < get_version_limit(); }

  // Both require can_grant(). The first returns the version that the second would grant.
  Version get_next_version(Instant now) const;
  VersionGrant grant_version(uint32_t proxy_index, BatchKind kind, Instant now);

  // Returns the batches that this report commits. An unknown log is ignored.
  std::vector<OpenBatch> record_durable_version(rpc::ServiceId log, Version version,
                                                bool is_writing = false);

  Version get_granted_version() const { return granted_version_; }
  Version get_committed_version() const { return committed_version_; }
  Version get_last_delta_version() const { return last_delta_version_; }
  const std::deque<OpenBatch>& get_open_batches() const { return open_batches_; }

  // The nodes of the logs that lack the oldest open batch, unless all logs lack it.
  std::vector<NodeId> find_lagging_logs() const;

  // Whether all replicas of a log group are writing the oldest open batch.
  bool is_waiting_for_disks() const;

 private:
  struct LogProgress {
    NodeId node = 0;
    size_t group_index = 0;
    Version durable_version = 0;
    bool is_writing = false;
  };

  Version get_version_step(Instant now) const;
  Version get_version_limit() const { return committed_version_ + max_versions_in_flight_; }

  size_t log_group_count_;
  Version max_versions_in_flight_;
  Version granted_version_;
  Version committed_version_;
  Version last_delta_version_;
  Instant granted_time_;  // The time that granted_version_ stands for.
  std::map<rpc::ServiceId, LogProgress> logs_;
  std::deque<OpenBatch> open_batches_;
};

}  // namespace cirrus::sequencer
