#pragma once

#include <deque>

#include "cluster/status/duration_histogram.h"
#include "protocol/feed_messages.h"
#include "roles/commit_proxy/held_conflicts.h"
#include "roles/commit_proxy/system_writer.h"

namespace cirrus::commit_proxy {

// For every replica of one log group.
struct GroupAppend {
  size_t group_index = 0;
  AppendMessage message;
  bool is_awaited = false;  // Whether answers wait for its commit.
};

// What the caller must send. The order within each list matters.
struct ProxyOutput {
  std::vector<GroupAppend> appends;
  std::vector<Answer> answers;
  // Commits with a conflict. Their requests are freed, and their answers may be held.
  std::vector<RequestId> freed_requests;
  // One for each call of submit_batch(), when that batch has committed.
  std::vector<Version> committed_batch_versions;
};

// The decisions of a commit proxy from the submission of a batch to its answers, without I/O. Each
// commit gets exactly one answer. Call take_output() after apply_update(), record_commit() and
// close().
class ProxyState {
 public:
  ProxyState(const CommitProxyOptions& options, const GenerationLayout& layout,
             uint32_t proxy_index);
  ProxyState(const ProxyState&) = delete;
  ProxyState& operator=(const ProxyState&) = delete;

  // `metadata` is that of the generation's start version.
  OpenProxySessionRequest open_session(Metadata metadata);

  void record_arrival(uint64_t connection_id, Instant now) {
    pacer_.record_request(connection_id, 1, now);
  }
  Duration get_batch_tick() const { return pacer_.get_tick(); }

  // The next granted batch carries them. Beyond a limit they are dropped.
  void add_feed_trims(std::vector<FeedTrim> trims);

  // Returns the time until the next batch is due, or kNoTimeout if only an input can make one due.
  Duration get_submit_delay(bool has_ready_commits, Instant now) const;

  SubmitBatchMessage submit_batch(std::vector<Commit> commits, size_t work_bytes,
                                  const ClusterView& view, Instant now);

  // The times to live in the next granted batch count from `timestamp`.
  void set_timestamp(UnixTime timestamp) { timestamp_ = timestamp; }
  void apply_update(const SessionUpdate& update, const ClusterView& view, Instant now);

  // Requires: every log has made `version` durable.
  void record_commit(Version version, Instant now);

  // Answers every commit; with `error` if it has reached no log and has no conflict.
  void close(const Error& error);

  ProxyOutput take_output() { return std::exchange(output_, {}); }

  // How long the oldest batch without a grant has waited for it.
  Duration get_grant_wait(Instant now) const {
    return submitted_batches_.empty() ? Duration() : now - submitted_batches_.front().submit_time;
  }

  // How long the oldest uncommitted batch has waited since its submission.
  Duration get_batch_wait(Instant now) const {
    return logged_batches_.empty() ? get_grant_wait(now)
                                   : now - logged_batches_.front().submit_time;
  }

  // No later batch gets a lower version.
  Version get_min_next_version() const {
    return std::max(last_grant_.version, committed_version_) + 1;
  }
  const Metadata& get_metadata() const { return metadata_; }
  const QuotaTolerance& get_quota_tolerance() const { return budgets_.quotas; }
  Version get_committed_version() const { return committed_version_; }
  // The session reports every commit through this version.
  Version get_watched_version() const { return watched_version_; }
  std::vector<Metric> get_metrics() const;

 private:
  struct SubmittedBatch {
    Batch batch;
    size_t work_bytes = 0;
    Instant submit_time;
  };

  struct LoggedBatch {
    Version version = 0;
    BatchDecision decision;
    size_t work_bytes = 0;
    Instant submit_time;
    Instant grant_time;
  };

  void apply_batch_grant(const BatchGrant& event, const ClusterView& view, Instant now);
  void apply_delta_grant(const DeltaGrant& event);
  void write_feed_trims(const ClusterView& view, Version version, RecordBuilder& record);
  void append_record(const VersionGrant& grant, RecordBuilder record);
  void answer_committed_batches(Instant now);

  CommitProxyOptions options_;
  Generation generation_;
  uint32_t proxy_index_;
  BatchPacer pacer_;
  GrowthBudgets budgets_;
  std::optional<Maintenance> maintenance_;  // Only in the first proxy.
  Metadata metadata_;                       // With every delta that the session has delivered.
  std::vector<FeedTrim> feed_trims_;
  VersionGrant last_grant_;
  UnixTime timestamp_{};
  Version committed_version_;
  Version watched_version_ = 0;
  bool is_session_started_ = false;
  std::deque<SubmittedBatch> submitted_batches_;
  std::deque<LoggedBatch> logged_batches_;
  size_t open_bytes_ = 0;  // Of both kinds of batches.
  ProxyOutput output_;
  HeldConflicts conflicts_{options_.max_held_replies, output_.answers};

  uint64_t commit_count_ = 0;
  uint64_t conflict_count_ = 0;
  uint64_t batch_count_ = 0;
  DurationHistogram resolution_durations_;
  DurationHistogram logging_durations_;
};

}  // namespace cirrus::commit_proxy
