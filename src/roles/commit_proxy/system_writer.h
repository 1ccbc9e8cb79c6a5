#pragma once

#include "protocol/sequencer_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/record_builder.h"

namespace cirrus::commit_proxy {

// Applies a delta to `metadata`, and adds its entries for the teams' streams to `record`. Call it
// before adding the version's transactions.
void apply_and_write_delta(const BoundDelta& delta, Metadata& metadata, RecordBuilder& record);

// The periodic writes of a generation: metadata snapshots, and the removal of old outcome records.
// Both are due at once in a new generation.
class Maintenance {
 public:
  explicit Maintenance(const CommitProxyOptions& options) : options_(options) {}

  bool is_due(Instant now) const { return now >= snapshot_time_; }

  // Adds a snapshot, and clears outcome records if enough of them are past the retention.
  void write(const Metadata& metadata, const ClusterState& state, Version version, Instant now,
             RecordBuilder& record);

 private:
  void trim_outcomes(const Metadata& metadata, Version horizon, RecordBuilder& record);

  CommitProxyOptions options_;
  Instant snapshot_time_;
  Version outcome_horizon_ = 0;
};

}  // namespace cirrus::commit_proxy
