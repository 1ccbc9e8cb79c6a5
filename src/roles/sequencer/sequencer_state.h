#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "cluster/status/duration_histogram.h"
#include "protocol/sequencer_messages.h"
#include "roles/sequencer/resolution.h"
#include "roles/sequencer/sequencer.h"
#include "roles/sequencer/version_chain.h"

namespace cirrus::sequencer {

using ProposalId = uint64_t;

struct AddressedUpdate {
  std::optional<uint32_t> proxy_index;  // Absent for all proxies.
  SessionUpdate update;
};

struct ProposalResult {
  ProposalId id = 0;
  Result<ProposeDeltaReply> result;
};

struct PendingRetry {
  uint32_t proxy_index = 0;
  Version batch_version = 0;
  Retry retry;
  std::optional<ProposalId> proposal;  // Set if the conflict is that of a delta's key reads.
  bool can_resend = false;  // Whether all its resolvers have said so; see AwaitRetryReply.
};

struct SequencerFailure {
  Error error;
  std::vector<NodeId> suspected_nodes;
};

// What the caller must send. The order within each list matters.
struct SequencerOutput {
  // Each element has one request for each resolver; answer it with apply_verdicts(), in order.
  std::vector<std::vector<ResolveRequest>> resolve_requests;
  std::vector<AddressedUpdate> updates;
  std::vector<PendingRetry> retries;  // Answer each with finish_resolver_waits().
  std::vector<ProposalResult> proposal_results;
  std::optional<SequencerFailure> failure;  // Ends the generation.
};

// All decisions of a sequencer, without I/O. Call take_output() after each input.
class SequencerState {
 public:
  SequencerState(const SequencerOptions& options, const GenerationLayout& layout, Instant now);

  // Grants begin once the generation is published and every proxy has a session.
  void record_publication(Instant now);
  // Requires: the index is valid, and the proxy has no session yet.
  void open_session(const OpenProxySessionRequest& request, Instant now);

  void submit_batch(SubmitBatchMessage submission, Instant now);
  void apply_verdicts(const std::vector<ResolveReply>& replies, Instant now);
  void finish_resolver_waits(PendingRetry pending, Version min_read_version, Instant now);
  // The boundaries apply to the versions that are granted from now on.
  void move_boundaries(const std::vector<Bytes>& boundaries);
  void propose_delta(ProposalId id, ProposeDeltaRequest request, Instant now);
  void record_durable_version(const DurableVersionMessage& message, Instant now);

  // Starts the empty batches, releases retries, and detects a lost message of the commit chain.
  void run_timers(Instant now);
  Instant get_timer_deadline() const {
    return std::min(timer_deadline_, reservations_.get_deadline());
  }

  SequencerOutput take_output() { return std::exchange(output_, {}); }

  const VersionChain& get_chain() const { return chain_; }
  // How long the open batches have made no progress.
  Duration get_batch_wait(Instant now) const {
    return chain_.get_open_batches().empty() ? Duration() : now - progress_time_;
  }
  uint64_t get_batch_count() const { return batch_count_; }
  const DurationHistogram& get_resolver_waits() const { return resolver_waits_; }
  bool is_contended(Instant now) const { return now < contention_end_; }

 private:
  struct Proxy {
    NodeId node = 0;
    bool has_session = false;
    Version watched_version = 0;  // It is told of all commits through this one.
  };

  struct Proposal {
    ProposalId id = 0;
    MetadataDelta delta;
    Version expiry_version = 0;
    std::optional<KeyReads> unchecked_reads;
  };

  struct HeldResult {
    ProposalResult result;
    Version awaited_version = 0;  // The result is sent once this version is committed.
  };

  struct UnresolvedBatch {
    OpenBatch batch;
    VersionGrant grant;
    Resolution resolution;
    MetadataDelta delta;
  };

  void start_if_ready(Instant now);
  void issue_grants(Instant now);
  void start_read_check(const Proposal& proposal, Instant now);
  void finish_read_check(BatchVerdicts verdicts);
  void bind_delta(Proposal proposal, Instant now);
  uint32_t choose_proxy() const { return batch_count_ % proxies_.size(); }
  void start_batch(BatchKind kind, SubmitBatchMessage submission, MetadataDelta delta, Instant now);
  void release_retry(const PendingRetry& pending, Version min_read_version);
  void send_event(std::optional<uint32_t> proxy_index, SessionEvent event);
  void announce_commits(const std::vector<OpenBatch>& batches, Instant now);
  void release_held_results();
  void report_missing_sessions();
  void report_stall();

  SequencerOptions options_;
  VersionChain chain_;
  std::vector<Proxy> proxies_;
  std::shared_ptr<const ResolverPartition> partition_;
  std::deque<SubmitBatchMessage> submissions_;  // Those that wait for a version.
  std::deque<UnresolvedBatch> unresolved_batches_;
  std::vector<rpc::ServiceId> logs_short_of_space_;
  std::vector<rpc::ServiceId> logs_awaiting_space_;
  std::map<rpc::ServiceId, uint64_t> max_commit_bytes_by_log_;
  std::deque<Proposal> proposals_;
  // Of the empty batch in which the resolvers are checking the reads of the first proposal.
  std::optional<Version> read_check_version_;
  std::deque<HeldResult> held_results_;
  ReadReservations reservations_;
  std::map<WaiterId, PendingRetry> waiting_retries_;
  std::optional<MetadataVersion> metadata_version_;
  Version max_commit_expiry_;
  bool is_published_ = false;
  bool is_granting_ = false;
  uint64_t batch_count_ = 0;
  // Of the next empty batch, or before the first grant that of the sessions.
  Instant timer_deadline_;
  Instant progress_time_;
  Instant contention_end_;
  DurationHistogram resolver_waits_;
  SequencerOutput output_;
};

}  // namespace cirrus::sequencer
