#include "roles/sequencer/sequencer_state.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/sequencer/resolver_boundaries.h"

namespace cirrus::sequencer {
namespace {

constexpr size_t kMaxQueuedProposals = 64;
constexpr Duration kContentionDuration = 100ms;

bool can_change_rows(const MetadataChange& change) {
  return std::holds_alternative<RemoveTenant>(change) || std::holds_alternative<Salvage>(change);
}

ErrorCode get_rejection_code(Verdict verdict) {
  if (verdict == Verdict::conflict) return ErrorCode::not_committed;
  if (verdict == Verdict::expired) return ErrorCode::commit_expired;
  return verdict == Verdict::too_new ? ErrorCode::version_invalid : ErrorCode::transaction_too_old;
}

Error make_read_check_error(Verdict verdict) {
  return make_error(get_rejection_code(verdict),
                    "the key reads of the tenant change failed the conflict check");
}

}  // namespace

SequencerState::SequencerState(const SequencerOptions& options, const GenerationLayout& layout,
                               Instant now)
    : options_(options),
      chain_(layout.generation, layout.limits.max_versions_in_flight, now),
      max_commit_expiry_(layout.limits.max_commit_expiry) {
  move_boundaries(make_even_boundaries(layout.roles.resolvers.size()));
  for (const RoleInstance& proxy : layout.roles.commit_proxies) proxies_.push_back({proxy.node.id});
}

void SequencerState::record_publication(Instant now) {
  is_published_ = true;
  timer_deadline_ = now + options_.start_timeout;
  start_if_ready(now);
}

void SequencerState::open_session(const OpenProxySessionRequest& request, Instant now) {
  if (metadata_version_.value_or(request.metadata_version) != request.metadata_version) {
    output_.failure = {make_error(
        ErrorCode::stale_metadata, "commit proxy {} starts at metadata version {}, not {}",
        request.proxy_index, request.metadata_version, *metadata_version_)};
    return;
  }
  metadata_version_ = request.metadata_version;
  proxies_[request.proxy_index].has_session = true;
  start_if_ready(now);
}

void SequencerState::start_if_ready(Instant now) {
  if (!is_published_ || !std::ranges::all_of(proxies_, &Proxy::has_session)) return;
  is_granting_ = true;
  timer_deadline_ = now;
  send_event(std::nullopt, CommitNotice{});
  issue_grants(now);
}

void SequencerState::submit_batch(SubmitBatchMessage submission, Instant now) {
  if (submission.proxy_index >= proxies_.size()) return;
  if (submission.is_contended) contention_end_ = now + kContentionDuration;
  submissions_.push_back(std::move(submission));
  issue_grants(now);
}

void SequencerState::move_boundaries(const std::vector<Bytes>& boundaries) {
  partition_ = std::make_shared<ResolverPartition>(boundaries);
}

void SequencerState::propose_delta(ProposalId id, ProposeDeltaRequest request, Instant now) {
  if (proposals_.size() >= kMaxQueuedProposals) {
    output_.proposal_results.push_back(
        {id, make_error(ErrorCode::server_overloaded, "{} deltas are waiting for a version",
                        proposals_.size())});
    return;
  }
  proposals_.push_back(
      {id, std::move(request.delta), request.expiry_version, std::move(request.key_reads)});
  issue_grants(now);
}

// Metadata deltas have priority over transactions.
void SequencerState::issue_grants(Instant now) {
  while (is_granting_ && chain_.can_grant() && !read_check_version_.has_value()) {
    if (!proposals_.empty() && proposals_.front().unchecked_reads.has_value()) {
      start_read_check(proposals_.front(), now);
    } else if (!proposals_.empty()) {
      bind_delta(std::move(proposals_.front()), now);
      proposals_.pop_front();
    } else if (!submissions_.empty()) {
      start_batch(BatchKind::transactions, std::move(submissions_.front()), {}, now);
      submissions_.pop_front();
    } else {
      return;
    }
  }
}

// A granted delta cannot be rejected. Its reads are therefore checked at an earlier version, and no
// transaction gets a version in between.
void SequencerState::start_read_check(const Proposal& proposal, Instant now) {
  const KeyReads& reads = *proposal.unchecked_reads;
  ConflictRanges ranges{reads.tenant, reads.read_version, {reads.ranges.get_encoded()}};
  ranges.conflict_count = reads.conflict_count;
  SubmitBatchMessage submission{choose_proxy()};
  submission.transactions.push_back({ranges, proposal.expiry_version});
  start_batch(BatchKind::empty, std::move(submission), {}, now);
  read_check_version_ = chain_.get_granted_version();
}

void SequencerState::finish_read_check(BatchVerdicts verdicts) {
  read_check_version_.reset();
  Proposal& proposal = proposals_.front();
  if (verdicts.rejections.empty()) return proposal.unchecked_reads.reset();
  if (verdicts.retries.empty() || !verdicts.retries.front().reservation_wait.request.has_value()) {
    output_.proposal_results.push_back(
        {proposal.id, make_read_check_error(verdicts.rejections.front().verdict)});
  } else {
    Retry retry{.reservation_wait = std::move(verdicts.retries.front().reservation_wait)};
    retry.reservation_wait.request->is_tenant_change = true;
    output_.retries.push_back({.retry = std::move(retry), .proposal = proposal.id});
  }
  proposals_.pop_front();
}

void SequencerState::bind_delta(Proposal proposal, Instant now) {
  if (proposal.delta.base_version != *metadata_version_) {
    CIRRUS_PROBE("a stale delta is refused");
    output_.proposal_results.push_back(
        {proposal.id, make_error(ErrorCode::stale_metadata,
                                 "base_version {} differs from the metadata version {}",
                                 proposal.delta.base_version, *metadata_version_)});
    return;
  }
  const Version version = chain_.get_next_version(now);
  const Version expiry_version = proposal.expiry_version;
  if (expiry_version != 0 && is_expired(expiry_version, version, max_commit_expiry_)) {
    CIRRUS_PROBE("a delta expires");
    output_.proposal_results.push_back(
        {proposal.id, make_error(ErrorCode::commit_expired, "expiry_version {} excludes version {}",
                                 expiry_version, version)});
    return;
  }
  ++*metadata_version_;
  start_batch(BatchKind::delta, {choose_proxy()}, std::move(proposal.delta), now);
  const Version commit_version = chain_.get_granted_version();
  held_results_.push_back({{proposal.id, ProposeDeltaReply{commit_version}}, commit_version});
}

void SequencerState::start_batch(BatchKind kind, SubmitBatchMessage submission, MetadataDelta delta,
                                 Instant now) {
  if (chain_.get_open_batches().empty()) progress_time_ = now;
  VersionGrant grant = chain_.grant_version(submission.proxy_index, kind, now);
  grant.is_contended = is_contended(now);
  ++batch_count_;
  timer_deadline_ = now + options_.idle_batch_interval;

  Resolution resolution(std::move(submission), partition_, now);
  output_.resolve_requests.push_back(
      resolution.make_requests(grant, max_commit_expiry_, reservations_));
  for (ResolveRequest& request : output_.resolve_requests.back()) {
    request.has_unlisted_writes = std::ranges::any_of(delta.changes, can_change_rows);
  }
  unresolved_batches_.push_back(
      {chain_.get_open_batches().back(), grant, std::move(resolution), std::move(delta)});
}

// A delta needs no verdict, but must not overtake the grant of an earlier version.
void SequencerState::apply_verdicts(const std::vector<ResolveReply>& replies, Instant now) {
  auto& [batch, grant, resolution, delta] = unresolved_batches_.front();
  resolver_waits_.record_duration(now - resolution.get_start_time());
  grant.is_growth_paused = !logs_short_of_space_.empty();
  for (const auto& [log, byte_count] : max_commit_bytes_by_log_) {
    grant.max_commit_bytes = std::min(byte_count, grant.max_commit_bytes.value_or(byte_count));
  }
  if (batch.kind == BatchKind::empty) {
    send_event(batch.proxy_index, EmptyGrant{grant});
  } else if (batch.kind == BatchKind::delta) {
    send_event(std::nullopt, DeltaGrant{grant, std::move(delta), batch.proxy_index});
  } else {
    BatchVerdicts verdicts = resolution.merge_replies(replies);
    send_event(batch.proxy_index, BatchGrant{grant, std::move(verdicts.rejections)});
    for (Retry& retry : verdicts.retries) {
      output_.retries.push_back({batch.proxy_index, batch.version, std::move(retry)});
    }
  }
  if (batch.version == read_check_version_) {
    finish_read_check(resolution.merge_replies(replies));
    issue_grants(now);
  }
  unresolved_batches_.pop_front();
}

void SequencerState::finish_resolver_waits(PendingRetry pending, Version min_read_version,
                                           Instant now) {
  const auto waiter = reservations_.add_waiter(std::move(pending.retry.reservation_wait), now);
  if (!waiter.has_value()) return release_retry(pending, min_read_version);
  pending.retry.waits.clear();
  waiting_retries_.emplace(*waiter, std::move(pending));
}

void SequencerState::release_retry(const PendingRetry& pending, Version min_read_version) {
  if (pending.proposal.has_value()) {
    held_results_.push_back(
        {{*pending.proposal, make_read_check_error(Verdict::conflict)}, min_read_version});
    return release_held_results();
  }
  Version& watched_version = proxies_[pending.proxy_index].watched_version;
  watched_version = std::max(watched_version, min_read_version);
  send_event(pending.proxy_index, RetryRelease{pending.batch_version, pending.retry.batch_index,
                                               min_read_version, pending.can_resend});
}

void SequencerState::send_event(std::optional<uint32_t> proxy_index, SessionEvent event) {
  output_.updates.push_back({proxy_index, {chain_.get_committed_version(), std::move(event)}});
}

void SequencerState::record_durable_version(const DurableVersionMessage& message, Instant now) {
  std::erase(logs_short_of_space_, message.log);
  if (message.has_space_shortage) logs_short_of_space_.push_back(message.log);
  std::erase(logs_awaiting_space_, message.log);
  if (message.is_awaiting_space) logs_awaiting_space_.push_back(message.log);
  max_commit_bytes_by_log_.erase(message.log);
  if (message.max_commit_bytes) max_commit_bytes_by_log_[message.log] = *message.max_commit_bytes;
  const std::vector<OpenBatch> batches =
      chain_.record_durable_version(message.log, message.durable_version, message.is_writing);
  if (batches.empty()) return;
  progress_time_ = now;
  announce_commits(batches, now);
  issue_grants(now);
}

void SequencerState::announce_commits(const std::vector<OpenBatch>& batches, Instant now) {
  for (uint32_t index = 0; index < proxies_.size(); ++index) {
    const auto is_awaited = [&](const OpenBatch& batch) {
      return batch.version <= proxies_[index].watched_version ||
             (batch.proxy_index == index && batch.kind == BatchKind::transactions);
    };
    if (std::ranges::any_of(batches, is_awaited)) send_event(index, CommitNotice{});
  }
  for (const OpenBatch& batch : batches) {
    if (batch.kind == BatchKind::empty) continue;
    timer_deadline_ = std::min(timer_deadline_, now + options_.follow_up_delay);
  }
  release_held_results();
}

void SequencerState::release_held_results() {
  while (!held_results_.empty() &&
         held_results_.front().awaited_version <= chain_.get_committed_version()) {
    output_.proposal_results.push_back(std::move(held_results_.front().result));
    held_results_.pop_front();
  }
}

void SequencerState::run_timers(Instant now) {
  if (!is_granting_) {
    if (now >= timer_deadline_) report_missing_sessions();
    return;
  }
  const Version granted_version = chain_.get_granted_version();
  for (const WaiterId waiter : reservations_.release_waiters(granted_version, now)) {
    release_retry(waiting_retries_.extract(waiter).mapped(), granted_version);
  }
  // A recovery would have to wait for the same writes.
  if (chain_.is_waiting_for_disks() || !logs_awaiting_space_.empty()) progress_time_ = now;
  if (get_batch_wait(now) >= options_.stall_timeout) return report_stall();
  if (now < timer_deadline_) return;
  timer_deadline_ = now + options_.idle_batch_interval;
  if (chain_.can_grant()) {
    start_batch(BatchKind::empty, {choose_proxy()}, {}, now);
  } else if (!logs_awaiting_space_.empty()) {
    output_.updates.push_back(
        {std::nullopt, {chain_.get_committed_version(), CommitNotice{}, true}});
  }
}

void SequencerState::report_missing_sessions() {
  CIRRUS_PROBE("a commit proxy opens no session");
  const auto index = std::ranges::find(proxies_, false, &Proxy::has_session) - proxies_.begin();
  output_.failure = {
      make_error(ErrorCode::timed_out, "commit proxy {} has not opened its session", index)};
  for (const Proxy& proxy : proxies_) {
    if (!proxy.has_session) output_.failure->suspected_nodes.push_back(proxy.node);
  }
}

void SequencerState::report_stall() {
  CIRRUS_PROBE("the commit chain stalls");
  const OpenBatch& batch = chain_.get_open_batches().front();
  std::vector<NodeId> suspects = chain_.find_lagging_logs();
  if (suspects.empty()) suspects.push_back(proxies_[batch.proxy_index].node);
  output_.failure = {
      make_error(ErrorCode::timed_out, "version {} of commit proxy {} is not durable after {} s",
                 batch.version, batch.proxy_index, to_seconds(options_.stall_timeout)),
      std::move(suspects)};
}

}  // namespace cirrus::sequencer
