#include "roles/sequencer/sequencer.h"

#include <algorithm>
#include <deque>

#include "base/probe.h"
#include "cluster/health_reporter.h"
#include "roles/sequencer/resolver_boundaries.h"
#include "roles/sequencer/version_chain.h"
#include "rpc/service.h"
#include "runtime/combinators.h"

namespace cirrus::sequencer {
namespace {

constexpr size_t kMaxQueuedProposals = 64;
constexpr Duration kContentionDuration = 100ms;

class Sequencer final : public Role {
 public:
  Sequencer(RoleContext context, const SequencerOptions& options, const GenerationLayout& layout)
      : context_(context),
        options_(options),
        layout_(layout),
        health_(context, RoleKind::sequencer, layout.roles.sequencer.service),
        chain_(layout.generation, layout.limits.max_versions_in_flight, get_time()),
        sessions_(layout.roles.commit_proxies.size()),
        watched_versions_(sessions_.size()),
        tasks_(context.runtime.get_scheduler()),
        service_(context.transport, layout.roles.sequencer.service) {
    service_.add_handler(this, &Sequencer::handle_open_session);
    service_.add_handler(this, &Sequencer::handle_request_grant);
    service_.add_handler(this, &Sequencer::handle_watch_commit);
    service_.add_handler(this, &Sequencer::handle_durable_version);
    service_.add_handler(this, &Sequencer::handle_propose_delta);
    service_.add_handler(this, &Sequencer::handle_committed_version);
    tasks_.spawn(run());
  }

  RoleHealth get_health() const override { return health_.get_health(); }

  std::vector<Metric> get_metrics() const override {
    return {{"committed_version", static_cast<double>(chain_.get_committed_version())},
            {"open_batch_count", static_cast<double>(chain_.get_open_batches().size())},
            {"batches_total", static_cast<double>(batch_count_)}};
  }

 private:
  using Session = rpc::StreamWriter<ProxyUpdate>;

  struct Proposal {
    MetadataDelta delta;
    rpc::Responder<ProposeDeltaReply> responder;
  };

  struct UncommittedDelta {
    Version commit_version = 0;
    rpc::Responder<ProposeDeltaReply> responder;
  };

  Instant get_time() const { return context_.runtime.get_time(); }

  Task<> run() {
    co_await context_.views.wait_for_generation(layout_.generation.id);
    co_await wait_for_sessions();
    if (!health_.has_failed()) {
      is_granting_ = true;
      broadcast({.resolver_boundaries = make_even_boundaries(layout_.roles.resolvers.size())});
      issue_grants();
      co_await race(run_timers(), balance_resolvers(), health_.wait_for_failure());
    }
    is_granting_ = false;
    for (std::optional<Session>& session : sessions_) {
      if (session.has_value()) session->fail(make_ended_error());
    }
    for (Proposal& proposal : proposals_) proposal.responder.fail(make_ended_error());
    uncommitted_deltas_.clear();
  }

  Error make_ended_error() const {
    return make_error(ErrorCode::generation_ended, "the sequencer of generation {} has failed",
                      layout_.generation.id);
  }

  Task<> wait_for_sessions() {
    const Instant deadline = get_time() + options_.start_timeout;
    for (size_t index = 0; index < sessions_.size(); ++index) {
      while (!sessions_[index].has_value() && get_time() < deadline) {
        co_await changed_.wait(deadline - get_time());
      }
      if (sessions_[index].has_value()) continue;
      CIRRUS_PROBE("a commit proxy opens no session");
      health_.suspect_node(layout_.roles.commit_proxies[index].node.id);
      health_.report_failure(
          make_error(ErrorCode::timed_out, "commit proxy {} has not opened its session", index));
    }
  }

  // Starts the empty batches, and detects a lost message of the commit chain.
  Task<> run_timers() {
    while (true) {
      // A recovery would have to wait for the same writes.
      if (chain_.is_waiting_for_disks()) progress_time_ = get_time();
      const bool has_open_batches = !chain_.get_open_batches().empty();
      if (has_open_batches && get_time() - progress_time_ >= options_.stall_timeout) {
        report_stall();
        co_return;
      }
      if (get_time() >= empty_batch_time_) {
        empty_batch_time_ = get_time() + options_.idle_batch_interval;
        if (chain_.can_grant()) send_grant(choose_proxy(), BatchKind::empty);
      }
      co_await changed_.wait(empty_batch_time_ - get_time());
    }
  }

  Task<> balance_resolvers() {
    if (layout_.roles.resolvers.size() == 1) co_await sleep_forever();
    while (true) {
      co_await sleep_for(options_.balance_interval);
      const std::optional<std::vector<Bytes>> boundaries =
          co_await plan_boundaries(context_.transport, layout_.roles.resolvers, options_);
      if (!boundaries.has_value()) continue;
      context_.runtime.log(Severity::info, "resolver_boundaries_moved", "after version {}",
                           chain_.get_granted_version());
      broadcast({.resolver_boundaries = *boundaries});
    }
  }

  void report_stall() {
    CIRRUS_PROBE("the commit chain stalls");
    const OpenBatch& batch = chain_.get_open_batches().front();
    std::vector<NodeId> suspects = chain_.find_lagging_logs();
    if (suspects.empty()) {
      suspects.push_back(layout_.roles.commit_proxies[batch.proxy_index].node.id);
    }
    for (const NodeId node : suspects) health_.suspect_node(node);
    health_.report_failure(
        make_error(ErrorCode::timed_out, "version {} of commit proxy {} is not durable after {} s",
                   batch.version, batch.proxy_index, to_seconds(options_.stall_timeout)));
  }

  Task<> handle_open_session(OpenProxySessionRequest request, Session session) {
    const uint32_t index = request.proxy_index;
    if (health_.has_failed() || index >= sessions_.size() || sessions_[index].has_value()) {
      session.fail(make_ended_error());
      co_return;
    }
    if (metadata_version_.value_or(request.metadata_version) != request.metadata_version) {
      health_.report_failure(make_error(ErrorCode::stale_metadata,
                                        "commit proxy {} starts at metadata version {}, not {}",
                                        index, request.metadata_version, *metadata_version_));
    }
    metadata_version_ = request.metadata_version;
    sessions_[index].emplace(std::move(session));
    changed_.notify_all();

    co_await sessions_[index]->wait_until_closed();
    if (sessions_[index]->is_disconnected()) {
      health_.suspect_node(layout_.roles.commit_proxies[index].node.id);
    }
    health_.report_failure(
        make_error(ErrorCode::generation_ended, "the session of commit proxy {} has ended", index));
  }

  void handle_request_grant(const RequestGrantMessage& message) {
    if (message.proxy_index >= sessions_.size() || health_.has_failed()) return;
    if (message.is_contended) contention_end_ = get_time() + kContentionDuration;
    requesting_proxies_.push_back(message.proxy_index);
    issue_grants();
  }

  void handle_watch_commit(const WatchCommitMessage& message) {
    if (!is_granting_ || message.proxy_index >= sessions_.size()) return;
    watched_versions_[message.proxy_index] = message.version;
    if (message.version <= chain_.get_committed_version()) {
      send_committed_version(message.proxy_index);
    }
  }

  void send_committed_version(size_t proxy_index) {
    sessions_[proxy_index]->write({.committed_version = chain_.get_committed_version()});
  }

  void handle_propose_delta(ProposeDeltaRequest request,
                            rpc::Responder<ProposeDeltaReply> responder) {
    if (health_.has_failed()) return responder.fail(make_ended_error());
    if (proposals_.size() >= kMaxQueuedProposals) {
      return responder.fail(make_error(ErrorCode::server_overloaded,
                                       "{} deltas are waiting for a version", proposals_.size()));
    }
    proposals_.push_back({std::move(request.delta), std::move(responder)});
    issue_grants();
  }

  // Metadata deltas have priority over transactions.
  void issue_grants() {
    while (is_granting_ && chain_.can_grant()) {
      if (!proposals_.empty()) {
        bind_delta(std::move(proposals_.front()));
        proposals_.pop_front();
      } else if (!requesting_proxies_.empty()) {
        send_grant(requesting_proxies_.front(), BatchKind::transactions);
        requesting_proxies_.pop_front();
      } else {
        return;
      }
    }
  }

  void bind_delta(Proposal proposal) {
    if (proposal.delta.base_version != *metadata_version_) {
      CIRRUS_PROBE("a stale delta is refused");
      return proposal.responder.fail(make_error(
          ErrorCode::stale_metadata, "base_version {} differs from the metadata version {}",
          proposal.delta.base_version, *metadata_version_));
    }
    ++*metadata_version_;
    send_grant(choose_proxy(), BatchKind::delta, std::move(proposal.delta));
    uncommitted_deltas_.push_back({chain_.get_granted_version(), std::move(proposal.responder)});
  }

  uint32_t choose_proxy() { return batch_count_ % sessions_.size(); }

  void send_grant(uint32_t proxy_index, BatchKind kind, MetadataDelta delta = {}) {
    if (chain_.get_open_batches().empty()) progress_time_ = get_time();
    VersionGrant grant = chain_.grant_version(proxy_index, kind, get_time());
    grant.is_growth_paused = !logs_short_of_space_.empty();
    grant.is_contended = get_time() < contention_end_;
    if (grant.is_contended) context_.runtime.request_polling();
    ++batch_count_;
    empty_batch_time_ = get_time() + options_.idle_batch_interval;

    ProxyUpdate update{.committed_version = chain_.get_committed_version()};
    if (kind == BatchKind::delta) {
      update.delta = {std::move(delta), grant.version};
      for (size_t index = 0; index < sessions_.size(); ++index) {
        if (index != proxy_index) sessions_[index]->write(update);
      }
    }
    update.grant = grant;
    sessions_[proxy_index]->write(update);
  }

  void broadcast(const ProxyUpdate& update) {
    for (std::optional<Session>& session : sessions_) session->write(update);
  }

  void handle_durable_version(const DurableVersionMessage& message) {
    std::erase(logs_short_of_space_, message.log);
    if (message.has_space_shortage) logs_short_of_space_.push_back(message.log);
    const std::vector<OpenBatch> batches =
        chain_.record_durable_version(message.log, message.durable_version, message.is_writing);
    if (batches.empty()) return;
    progress_time_ = get_time();
    for (uint32_t index = 0; index < sessions_.size(); ++index) {
      const auto is_awaited = [&](const OpenBatch& batch) {
        return batch.version <= watched_versions_[index] ||
               (batch.proxy_index == index && batch.kind == BatchKind::transactions);
      };
      if (std::ranges::any_of(batches, is_awaited)) send_committed_version(index);
    }
    for (const OpenBatch& batch : batches) {
      if (batch.kind != BatchKind::empty) schedule_follow_up();
    }
    acknowledge_deltas();
    issue_grants();
  }

  void acknowledge_deltas() {
    while (!uncommitted_deltas_.empty() &&
           uncommitted_deltas_.front().commit_version <= chain_.get_committed_version()) {
      uncommitted_deltas_.front().responder.reply({uncommitted_deltas_.front().commit_version});
      uncommitted_deltas_.pop_front();
    }
  }

  void schedule_follow_up() {
    empty_batch_time_ = std::min(empty_batch_time_, get_time() + options_.follow_up_delay);
    changed_.notify_all();
  }

  Result<CommittedVersionReply> handle_committed_version(const CommittedVersionRequest&) {
    return CommittedVersionReply{chain_.get_committed_version(),
                                 chain_.get_last_committed_delta_version(),
                                 get_time() < contention_end_};
  }

  RoleContext context_;
  SequencerOptions options_;
  GenerationLayout layout_;
  HealthReporter health_;
  VersionChain chain_;
  std::vector<std::optional<Session>> sessions_;
  std::vector<Version> watched_versions_;  // By proxy index.
  std::deque<uint32_t> requesting_proxies_;
  std::vector<rpc::ServiceId> logs_short_of_space_;
  std::deque<Proposal> proposals_;
  std::deque<UncommittedDelta> uncommitted_deltas_;
  std::optional<MetadataVersion> metadata_version_;
  bool is_granting_ = false;
  uint64_t batch_count_ = 0;
  Instant empty_batch_time_;
  Instant progress_time_;
  Instant contention_end_;
  Condition changed_;
  TaskGroup tasks_;
  rpc::Service service_;
};

}  // namespace
}  // namespace cirrus::sequencer

namespace cirrus {

std::unique_ptr<Role> start_sequencer(RoleContext context, const SequencerOptions& options,
                                      const GenerationLayout& layout) {
  return std::make_unique<sequencer::Sequencer>(context, options, layout);
}

}  // namespace cirrus
