#include "roles/sequencer/sequencer.h"

#include <map>

#include "cluster/status/health_reporter.h"
#include "roles/sequencer/resolver_boundaries.h"
#include "roles/sequencer/sequencer_state.h"
#include "rpc/service.h"
#include "runtime/combinators.h"

namespace cirrus::sequencer {
namespace {

// Delivers messages and timers to a SequencerState, and sends its output.
class Sequencer final : public Role {
 public:
  Sequencer(RoleContext context, const SequencerOptions& options, const GenerationLayout& layout)
      : context_(context),
        options_(options),
        layout_(layout),
        health_(context, RoleKind::sequencer, layout.roles.sequencer.service),
        state_(options, layout, get_time()),
        sessions_(layout.roles.commit_proxies.size()),
        tasks_(context.runtime.get_scheduler()),
        service_(context.transport, layout.roles.sequencer.service) {
    service_.add_handler(this, &Sequencer::handle_open_session);
    service_.add_handler(this, &Sequencer::handle_submit_batch);
    service_.add_handler(this, &Sequencer::handle_durable_version);
    service_.add_handler(this, &Sequencer::handle_propose_delta);
    service_.add_handler(this, &Sequencer::handle_committed_version);
    tasks_.spawn(run());
  }

  RoleHealth get_health() const override { return health_.get_health(); }
  Duration get_batch_wait() const override { return state_.get_batch_wait(get_time()); }

  std::vector<Metric> get_metrics() const override {
    std::vector<Metric> metrics = {
        make_metric("committed_version", state_.get_chain().get_committed_version()),
        make_metric("open_batch_count", state_.get_chain().get_open_batches().size()),
        make_metric("batches_total", state_.get_batch_count())};
    state_.get_resolver_waits().append_metrics("resolver_wait", metrics);
    return metrics;
  }

 private:
  using Session = rpc::StreamWriter<SessionUpdate>;

  Instant get_time() const { return context_.runtime.get_time(); }

  Error make_ended_error() const {
    return make_error(ErrorCode::generation_ended, "the sequencer of generation {} has failed",
                      layout_.generation.id);
  }

  Task<> run() {
    co_await context_.views.wait_for_generation(layout_.generation.id);
    state_.record_publication(get_time());
    co_await race(run_timers(), collect_verdicts(), balance_resolvers(),
                  health_.wait_for_failure());
    for (std::optional<Session>& session : sessions_) {
      if (session.has_value()) session->fail(make_ended_error());
    }
    // Some of the deltas may have reached the logs, so their outcome is unknown.
    proposers_.clear();
  }

  Task<> run_timers() {
    while (true) {
      state_.run_timers(get_time());
      send_output();
      awaited_deadline_ = state_.get_timer_deadline();
      co_await deadline_advanced_.wait(awaited_deadline_ - get_time());
    }
  }

  Task<> collect_verdicts() {
    while (true) {
      while (resolve_calls_.empty()) co_await has_resolve_calls_.wait();
      std::vector<ResolveReply> replies;
      for (const RoleInstance& resolver : layout_.roles.resolvers) {
        Result<ResolveReply> reply = co_await resolve_calls_.front();
        resolve_calls_.pop_front();
        if (!reply.is_ok()) co_return report_resolver_failure(resolver.node, reply.get_error());
        replies.push_back(*std::move(reply));
      }
      state_.apply_verdicts(replies, get_time());
      send_output();
    }
  }

  void report_resolver_failure(const NodeInfo& node, const Error& error) {
    if (is_connection_error(error)) health_.suspect_node(node.id);
    health_.report_failure(make_error(ErrorCode::generation_ended, "lost the resolver at {}: {}",
                                      node.address.to_string(), error.to_string()));
  }

  // All transactions pass the resolvers in the same order, so they cannot wait for each other.
  Task<> await_retry(PendingRetry pending) {
    Version min_read_version = 0;
    pending.can_resend = true;
    for (const RetryWait& wait : pending.retry.waits) {
      const Result<AwaitRetryReply> release = co_await context_.transport.call(
          layout_.roles.resolvers[wait.resolver_index].get_endpoint(), wait.request);
      pending.can_resend &= release.is_ok() && release->can_resend;
      if (!release.is_ok()) break;
      min_read_version = std::max(min_read_version, release->version);
    }
    state_.finish_resolver_waits(std::move(pending), min_read_version, get_time());
    send_output();
  }

  Task<> balance_resolvers() {
    if (layout_.roles.resolvers.size() == 1) co_await sleep_forever();
    while (true) {
      co_await sleep_for(options_.balance_interval);
      const std::optional<std::vector<Bytes>> boundaries =
          co_await plan_boundaries(context_.transport, layout_.roles.resolvers, options_);
      if (!boundaries.has_value()) continue;
      context_.runtime.log(Severity::info, "resolver_boundaries_moved", "after version {}",
                           state_.get_chain().get_granted_version());
      state_.move_boundaries(*boundaries);
    }
  }

  Task<> handle_open_session(OpenProxySessionRequest request, Session session) {
    const uint32_t index = request.proxy_index;
    if (health_.has_failed() || index >= sessions_.size() || sessions_[index].has_value()) {
      co_return session.fail(make_ended_error());
    }
    sessions_[index].emplace(std::move(session));
    state_.open_session(request, get_time());
    send_output();

    co_await sessions_[index]->wait_until_closed();
    if (sessions_[index]->is_disconnected()) {
      health_.suspect_node(layout_.roles.commit_proxies[index].node.id);
    }
    health_.report_failure(
        make_error(ErrorCode::generation_ended, "the session of commit proxy {} has ended", index));
  }

  void handle_submit_batch(SubmitBatchMessage submission) {
    state_.submit_batch(std::move(submission), get_time());
    send_output();
  }

  void handle_durable_version(const DurableVersionMessage& message) {
    state_.record_durable_version(message, get_time());
    send_output();
  }

  static bool is_new_seeded_team(const Team& team) {
    return team.created_version == 0 && team.seed_version.has_value();
  }

  // A distributor may plan with an old view, and the controller ends a drain once this node knows
  // of it. A salvage may still make a team of a copy that a drained node has already.
  Status check_new_members(const MetadataDelta& delta) const {
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    for (const MetadataChange& change : delta.changes) {
      const auto* put = std::get_if<PutTeam>(&change);
      if (view == nullptr || put == nullptr || is_new_seeded_team(put->team)) continue;
      for (const TeamMember& member : put->team.members) {
        if (member.joined_version != 0 || !view->state.configuration.is_drained(member.node.id))
          continue;
        return make_error(ErrorCode::stale_metadata, "node {} is drained and cannot join team {}",
                          member.node.address.to_string(), put->team.id);
      }
    }
    return {};
  }

  void handle_propose_delta(ProposeDeltaRequest request,
                            rpc::Responder<ProposeDeltaReply> responder) {
    if (health_.has_failed()) return responder.fail(make_ended_error());
    const Status status = check_new_members(request.delta);
    if (!status.is_ok()) return responder.fail(status.get_error());
    proposers_.emplace(++last_proposal_id_, std::move(responder));
    state_.propose_delta(last_proposal_id_, std::move(request), get_time());
    send_output();
  }

  Result<CommittedVersionReply> handle_committed_version(const CommittedVersionRequest& request) {
    read_version_request_count_ += request.request_count;
    const VersionChain& chain = state_.get_chain();
    return CommittedVersionReply{chain.get_committed_version(), chain.get_last_delta_version(),
                                 state_.is_contended(get_time()), read_version_request_count_};
  }

  void send_output() {
    SequencerOutput output = state_.take_output();
    context_.witness.record_commit(layout_.generation, state_.get_chain().get_committed_version());
    if (health_.has_failed()) return;
    if (state_.is_contended(get_time())) context_.runtime.request_polling();
    for (const AddressedUpdate& update : output.updates) send_update(update);
    for (const auto& requests : output.resolve_requests) call_resolvers(requests);
    for (PendingRetry& retry : output.retries) tasks_.spawn(await_retry(std::move(retry)));
    for (const auto& [id, result] : output.proposal_results) {
      proposers_.extract(id).mapped().send_result(result);
    }
    if (state_.get_timer_deadline() < awaited_deadline_) deadline_advanced_.notify_all();
    if (!output.failure.has_value()) return;
    for (const NodeId node : output.failure->suspected_nodes) health_.suspect_node(node);
    health_.report_failure(output.failure->error);
  }

  void call_resolvers(const std::vector<ResolveRequest>& requests) {
    for (size_t index = 0; index < requests.size(); ++index) {
      resolve_calls_.push_back(
          context_.transport.call(layout_.roles.resolvers[index].get_endpoint(), requests[index]));
    }
    has_resolve_calls_.notify_all();
  }

  void send_update(const AddressedUpdate& update) {
    if (update.proxy_index.has_value()) return sessions_[*update.proxy_index]->write(update.update);
    for (std::optional<Session>& session : sessions_) session->write(update.update);
  }

  RoleContext context_;
  SequencerOptions options_;
  GenerationLayout layout_;
  HealthReporter health_;
  SequencerState state_;
  uint64_t read_version_request_count_ = 0;
  std::vector<std::optional<Session>> sessions_;  // By proxy index.
  std::map<ProposalId, rpc::Responder<ProposeDeltaReply>> proposers_;
  ProposalId last_proposal_id_ = 0;
  std::deque<rpc::Call<ResolveReply>> resolve_calls_;  // By version, then by resolver index.
  Condition has_resolve_calls_;
  Instant awaited_deadline_;
  Condition deadline_advanced_;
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
