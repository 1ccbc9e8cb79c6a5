#pragma once

#include "protocol/metadata_snapshot.h"
#include "protocol/proxy_session_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/record_builder.h"

namespace cirrus::commit_proxy {

// Applies a delta to `metadata`, and adds it and its entries for the teams' streams to `record`.
void apply_and_write_delta(const DeltaGrant& event, Metadata& metadata, RecordBuilder& record);

// The periodic writes of a generation: metadata snapshots, and the removal of old outcome records.
// Both are due at once in a new generation.
class Maintenance {
 public:
  explicit Maintenance(const CommitProxyOptions& options) : options_(options) {}

  Instant get_due_time() const { return due_time_; }

  // Adds one part of a snapshot, and announces it in the delta stream if it is the last. Also
  // clears outcome records if enough of them are past the retention.
  void write(const Metadata& metadata, const ClusterState& state, Version version, Instant now,
             RecordBuilder& record);

 private:
  struct RunningSnapshot {
    SnapshotSplitter splitter;
    Version version = 0;
    size_t byte_count = 0;
  };

  void trim_outcomes(const Metadata& metadata, Version horizon, RecordBuilder& record);

  CommitProxyOptions options_;
  Instant due_time_;
  std::optional<RunningSnapshot> snapshot_;
  Version outcome_horizon_ = 0;
};

}  // namespace cirrus::commit_proxy
