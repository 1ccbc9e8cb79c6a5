#include "roles/commit_proxy/proxy_state.h"

#include <span>

#include "roles/commit_proxy/feed_writer.h"

namespace cirrus::commit_proxy {

ProxyState::ProxyState(const CommitProxyOptions& options, const GenerationLayout& layout,
                       uint32_t proxy_index)
    : options_(options),
      generation_(layout.generation),
      proxy_index_(proxy_index),
      pacer_(options.pacing, layout.roles.commit_proxies.size(), generation_.log_groups.size()),
      budgets_(layout.roles.commit_proxies.size()),
      committed_version_(generation_.start_version) {
  if (proxy_index == 0) maintenance_.emplace(options);
}

OpenProxySessionRequest ProxyState::open_session(Metadata metadata) {
  metadata_ = std::move(metadata);
  return {proxy_index_, metadata_.get_version()};
}

void ProxyState::add_feed_trims(std::vector<FeedTrim> trims) {
  constexpr size_t kMaxTrimCount = 1024;
  trims.resize(std::min(trims.size(), kMaxTrimCount - feed_trims_.size()));
  std::ranges::move(trims, std::back_inserter(feed_trims_));
}

Duration ProxyState::get_submit_delay(bool has_ready_commits, Instant now) const {
  const size_t open_count = submitted_batches_.size() + logged_batches_.size();
  if (!is_session_started_ || open_bytes_ >= options_.max_bytes_in_flight ||
      open_count >= options_.max_batches_in_flight) {
    return kNoTimeout;
  }
  const Duration pacing_delay = pacer_.get_delay(now, conflicts_.is_contended());
  if (has_ready_commits) return pacing_delay;
  // A submitted batch will carry the trims, and the maintenance that is due at its grant.
  if (!submitted_batches_.empty()) return kNoTimeout;
  if (!feed_trims_.empty()) return pacing_delay;
  if (!maintenance_.has_value()) return kNoTimeout;
  return std::max(pacing_delay, maintenance_->get_due_time() - now);
}

SubmitBatchMessage ProxyState::submit_batch(std::vector<Commit> commits, size_t work_bytes,
                                            const ClusterView& view, Instant now) {
  SubmitBatchMessage submission{.proxy_index = proxy_index_,
                                .is_contended = conflicts_.is_contended(),
                                .can_defer_blind_writes = true};
  const Admission admission(metadata_, view, last_grant_, budgets_);
  submitted_batches_.push_back({Batch(std::move(commits), admission, submission), work_bytes, now});
  open_bytes_ += work_bytes;
  pacer_.record_batch_start(now);
  return submission;
}

void ProxyState::apply_update(const SessionUpdate& update, const ClusterView& view, Instant now) {
  is_session_started_ = true;
  record_commit(update.committed_version, now);
  if (const auto* batch = std::get_if<BatchGrant>(&update.event)) {
    apply_batch_grant(*batch, view, now);
  } else if (const auto* empty = std::get_if<EmptyGrant>(&update.event)) {
    append_record(empty->grant, {});
  } else if (const auto* delta = std::get_if<DeltaGrant>(&update.event)) {
    apply_delta_grant(*delta);
  } else if (const auto* release = std::get_if<RetryRelease>(&update.event)) {
    watched_version_ = std::max(watched_version_, release->min_read_version);
    conflicts_.apply_release(*release, committed_version_);
  }
}

void ProxyState::record_commit(Version version, Instant now) {
  committed_version_ = std::max(committed_version_, version);
  answer_committed_batches(now);
  conflicts_.answer_through(committed_version_);
}

void ProxyState::apply_batch_grant(const BatchGrant& event, const ClusterView& view, Instant now) {
  CIRRUS_ASSERT(!submitted_batches_.empty());
  auto& [batch, work_bytes, submit_time] = submitted_batches_.front();
  const Version version = event.grant.version;
  RecordBuilder record;
  if (maintenance_.has_value() && now >= maintenance_->get_due_time()) {
    maintenance_->write(metadata_, view.state, version, now, record);
  }
  write_feed_trims(view, version, record);
  BatchDecision decision =
      batch.apply_grant(event, Admission(metadata_, view, event.grant, budgets_),
                        get_outcome_bucket(proxy_index_), timestamp_, record);
  append_record(event.grant, std::move(record));
  for (GroupAppend& append : std::span(output_.appends).last(generation_.log_groups.size())) {
    append.is_awaited = true;
  }
  conflicts_.add_batch(version, decision);
  for (const Conflict& conflict : decision.conflicts) output_.freed_requests.push_back(conflict.id);
  resolution_durations_.record_duration(now - submit_time, batch.get_commit_count());
  logged_batches_.push_back({version, std::move(decision), work_bytes, submit_time, now});
  submitted_batches_.pop_front();
}

void ProxyState::apply_delta_grant(const DeltaGrant& event) {
  if (event.writer_index != proxy_index_) return metadata_.apply(event.delta, event.grant.version);
  RecordBuilder record;
  apply_and_write_delta(event, metadata_, record);
  append_record(event.grant, std::move(record));
}

// Trims pass no admission, so that locks, quotas and full disks do not stop them. Storage nodes
// take any write after a forced recovery as proof of its salvage, which restarts the feeds anyway.
void ProxyState::write_feed_trims(const ClusterView& view, Version version, RecordBuilder& record) {
  const std::vector<FeedTrim> trims = std::exchange(feed_trims_, {});
  if (metadata_.is_salvage_pending(view.state.history)) return;
  FeedWriter writer(metadata_, version, record);
  for (const FeedTrim& trim : trims) writer.trim_feed(trim);
}

// The sequencer detects a lost append, because the committed version stalls.
void ProxyState::append_record(const VersionGrant& grant, RecordBuilder record) {
  last_grant_ = grant;
  std::vector<std::vector<StreamPayload>> payloads = record.take_payloads(generation_);
  for (size_t index = 0; index < payloads.size(); ++index) {
    LogRecord group_record{grant.previous_version, grant.version, committed_version_,
                           std::move(payloads[index])};
    output_.appends.push_back({index, {std::move(group_record), grant.is_contended}});
  }
}

void ProxyState::answer_committed_batches(Instant now) {
  while (!logged_batches_.empty() && logged_batches_.front().version <= committed_version_) {
    LoggedBatch& batch = logged_batches_.front();
    std::ranges::move(batch.decision.answers, std::back_inserter(output_.answers));
    output_.committed_batch_versions.push_back(batch.version);
    pacer_.record_batch_end(now - batch.submit_time);
    open_bytes_ -= batch.work_bytes;
    logging_durations_.record_duration(now - batch.grant_time, batch.decision.accepted_count);
    commit_count_ += batch.decision.accepted_count;
    conflict_count_ += batch.decision.conflicts.size();
    ++batch_count_;
    logged_batches_.pop_front();
  }
}

void ProxyState::close(const Error& error) {
  for (const SubmittedBatch& submitted : std::exchange(submitted_batches_, {})) {
    submitted.batch.abort(error, output_.answers);
  }
  for (const LoggedBatch& batch : std::exchange(logged_batches_, {})) {
    for (const Answer& answer : batch.decision.answers) {
      output_.answers.push_back({answer.id, Error{ErrorCode::request_dropped, {}}});
    }
  }
  conflicts_.answer_all();
}

std::vector<Metric> ProxyState::get_metrics() const {
  std::vector<Metric> metrics = {make_metric("commits_total", commit_count_),
                                 make_metric("conflicts_total", conflict_count_),
                                 make_metric("batches_total", batch_count_),
                                 make_metric("held_reply_count", conflicts_.get_held_count())};
  resolution_durations_.append_metrics("resolution", metrics);
  logging_durations_.append_metrics("logging", metrics);
  return metrics;
}

}  // namespace cirrus::commit_proxy
