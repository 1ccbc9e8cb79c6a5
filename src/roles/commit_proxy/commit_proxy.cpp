#include "roles/commit_proxy/commit_proxy.h"

#include <algorithm>
#include <deque>
#include <map>

#include "cluster/coalescing_counter.h"
#include "cluster/status/health_reporter.h"
#include "cluster/status/slowest_peer_counter.h"
#include "roles/commit_proxy/commit_queue.h"
#include "roles/commit_proxy/expiry_gate.h"
#include "roles/commit_proxy/growth_checker.h"
#include "roles/commit_proxy/proxy_state.h"
#include "roles/commit_proxy/request_reducer.h"
#include "rpc/reservation_service.h"
#include "rpc/service.h"
#include "runtime/combinators.h"

namespace cirrus::commit_proxy {
namespace {

uint32_t find_proxy_index(const GenerationLayout& layout, rpc::ServiceId service) {
  const std::vector<RoleInstance>& proxies = layout.roles.commit_proxies;
  return std::ranges::find(proxies, service, &RoleInstance::service) - proxies.begin();
}

// What remains of a commit between its submission and its answer.
struct OpenCommit {
  rpc::Responder<CommitReply> responder;
  TenantId tenant = 0;
  size_t work_bytes = 0;
  size_t mutation_bytes = 0;
  Instant queue_time;
  Instant submit_time;
};

// Feeds the queued commits and the session to a ProxyState, and sends its output.
class CommitProxy final : public Role {
 public:
  CommitProxy(RoleContext context, const CommitProxyOptions& options, rpc::ServiceId service,
              const GenerationLayout& layout)
      : context_(context),
        options_(options),
        layout_(layout),
        service_id_(service),
        proxy_index_(find_proxy_index(layout, service)),
        health_(context, RoleKind::commit_proxy, service),
        queue_(context, options, changed_),
        reducer_(context.runtime.get_scheduler(), options,
                 std::bind_front(&CommitQueue::add_transaction, &queue_)),
        state_(options, layout, proxy_index_),
        growth_checker_(context, state_.get_metadata(), state_.get_quota_tolerance(),
                        std::bind_front(&RequestReducer::add_transaction, &reducer_)),
        expiry_gate_(context, state_.get_metadata(),
                     std::bind_front(&CommitProxy::meter_transaction, this)),
        tasks_(context.runtime.get_scheduler()),
        service_(context.transport, service) {
    service_.add_handler(this, &CommitProxy::handle_commit);
    service_.add_handler(this, &CommitProxy::handle_await_commit);
    service_.add_handler(this, &CommitProxy::handle_trim_feeds);
    tasks_.spawn(run());
  }

  RoleHealth get_health() const override {
    RoleHealth health = health_.get_health();
    health.packet_count = coalescing_.get_hidden_packet_count();
    return health;
  }

  Duration get_batch_wait() const override { return state_.get_batch_wait(get_time()); }

  std::vector<Metric> get_metrics() const override {
    std::vector<Metric> metrics = state_.get_metrics();
    metrics.push_back(make_metric("queued_bytes", queue_.get_queued_bytes()));
    queue_durations_.append_metrics("queue", metrics);
    slowest_logs_.append_metrics(metrics);
    return metrics;
  }

 private:
  Instant get_time() const { return context_.runtime.get_time(); }

  Error make_ended_error() const {
    return make_error(ErrorCode::generation_ended, "commit proxy {} of generation {} has failed",
                      proxy_index_, layout_.generation.id);
  }

  void handle_commit(CommitRequest request, rpc::Responder<CommitReply> responder) {
    coalescing_.record_arrival(responder.get_connection_id(),
                               context_.transport.count_packets(service_id_), get_time());
    // Pacing delays every tenant, so one tenant must not be able to raise it for the others.
    if (!queue_.is_dominant(request.tenant)) {
      state_.record_arrival(responder.get_connection_id(), get_time());
    }
    context_.runtime.tolerate_client_input_delay(state_.get_batch_tick());
    const Result<RequestSummary> summary = validate_request(request, responder.get_principal());
    if (!summary.is_ok()) return responder.fail(summary.get_error());
    expiry_gate_.add_transaction(
        std::make_unique<Transaction>(std::move(request), *summary, std::move(responder)));
  }

  // The rate quotas precede all further work for a commit.
  void meter_transaction(TransactionPointer transaction) {
    const Status status = queue_.charge_quotas(*transaction);
    if (!status.is_ok()) return transaction->responder.fail(status.get_error());
    coalescing_.record_transactions(transaction->responder.get_connection_id(), 1);
    growth_checker_.add_transaction(std::move(transaction));
  }

  void handle_await_commit(const AwaitCommitRequest& request,
                           rpc::Responder<ReadVersionReply> responder) {
    const Version version = std::min(request.version, state_.get_watched_version());
    if (version <= state_.get_committed_version() || health_.has_failed() ||
        commit_waiters_.size() >= options_.max_held_replies) {
      return responder.reply({state_.get_committed_version()});
    }
    commit_waiters_.emplace(version, std::move(responder));
  }

  void handle_trim_feeds(TrimFeedsMessage message) {
    state_.add_feed_trims(std::move(message.trims));
    changed_.notify_all();
  }

  Task<> run() {
    co_await context_.views.wait_for_generation(layout_.generation.id);
    co_await context_.metadata.wait_for_position(layout_.generation.start_version);
    co_await race(read_session(), submit_batches(), monitor_grants());
    state_.close(make_ended_error());
    send_output();
    commit_waiters_.clear();
    queue_.close(make_ended_error());
  }

  void report_sequencer_failure(const Error& error) {
    const NodeInfo& node = layout_.roles.sequencer.node;
    if (is_connection_error(error)) health_.suspect_node(node.id);
    health_.report_failure(make_error(ErrorCode::generation_ended, "lost the sequencer at {}: {}",
                                      node.address.to_string(), error.to_string()));
  }

  Task<> read_session() {
    // No delta of this generation precedes the sessions of all its proxies.
    rpc::Stream<SessionUpdate> session =
        context_.transport.open_stream(layout_.roles.sequencer.get_endpoint(),
                                       state_.open_session(context_.metadata.get_metadata()));
    while (true) {
      const Result<SessionUpdate> update = co_await session.read_next();
      if (!update.is_ok()) co_return report_sequencer_failure(update.get_error());
      if (update->is_granting_suspended) last_suspension_time_ = get_time();
      state_.set_timestamp(expiry_gate_.get_timestamp());
      state_.apply_update(*update, *context_.views.get(), get_time());
      send_output();
      changed_.notify_all();
    }
  }

  // A one-way partition loses a submission while the session still delivers empty batches.
  Task<> monitor_grants() {
    const auto get_wait = [this] {
      return std::min(state_.get_grant_wait(get_time()), get_time() - last_suspension_time_);
    };
    while (get_wait() < options_.grant_timeout) {
      co_await sleep_for(options_.grant_timeout - get_wait());
    }
    report_sequencer_failure({ErrorCode::timed_out, "no grant has arrived"});
  }

  Task<> submit_batches() {
    while (true) {
      const Duration delay = state_.get_submit_delay(queue_.has_ready_transactions(), get_time());
      if (delay > 0s) {
        co_await changed_.wait(delay);
      } else {
        co_await wait_for_phase(TurnPhase::end_of_turn);
        submit_batch();
      }
    }
  }

  void submit_batch() {
    BatchCharges& charges = open_charges_.emplace_back();
    const std::vector<TransactionPointer> transactions =
        queue_.take_batch(state_.get_min_next_version(), charges);
    std::vector<Commit> commits;
    commits.reserve(transactions.size());
    for (const TransactionPointer& transaction : transactions) {
      queue_durations_.record_duration(get_time() - transaction->queue_time);
      const CommitRequest& request = transaction->request;
      open_commits_.try_emplace(++last_request_id_, std::move(transaction->responder),
                                request.tenant, transaction->work_bytes,
                                request.mutations.get_byte_size(), transaction->queue_time,
                                get_time());
      commits.push_back({last_request_id_, std::move(transaction->request), transaction->summary});
    }
    context_.transport.send(layout_.roles.sequencer.get_endpoint(),
                            state_.submit_batch(std::move(commits), charges.byte_count,
                                                *context_.views.get(), get_time()));
  }

  // With several groups, each read version would have to ask all of them. A log that
  // answers any proxy delays its reports, so only a sole proxy can rely on its local sequencer.
  bool should_ask_logs() const {
    return layout_.generation.log_groups.size() == 1 &&
           (layout_.roles.commit_proxies.size() > 1 ||
            layout_.roles.sequencer.node.id != context_.node.id);
  }

  // Saves the hop through the sequencer, whose notice still answers the batch if a call fails.
  Task<> await_logs(Version version) {
    const std::vector<RoleInstance>& logs = layout_.generation.log_groups.front().replicas;
    std::vector<rpc::Call<rpc::Empty>> calls;
    calls.reserve(logs.size());
    for (const RoleInstance& log : logs) {
      calls.push_back(context_.transport.call(log.get_endpoint(), AwaitDurableRequest{version}));
    }
    PeerWait wait(get_time());
    for (size_t index = 0; index < logs.size(); ++index) {
      const Result<rpc::Empty> acknowledgment = co_await calls[index];
      if (!acknowledgment.is_ok()) co_return;
      wait.record_reply(logs[index].node.address, get_time());
    }
    slowest_logs_.record_wait(wait);
    state_.record_commit(version, get_time());
    send_output();
    changed_.notify_all();
  }

  // A held reply must not keep other large commits waiting for memory.
  void release_request_memory(OpenCommit& commit) {
    const rpc::ReleaseMemoryMessage message{commit.responder.get_connection_id(), commit.tenant,
                                            commit.responder.release_payload()};
    if (message.payload_bytes < context_.transport.get_options().min_reserved_request_bytes) return;
    context_.transport.send({context_.node.address, kReservationService}, message);
  }

  void send_output() {
    const ProxyOutput output = state_.take_output();
    for (const auto& [group_index, message, is_awaited] : output.appends) {
      if (message.is_contended) context_.runtime.request_polling();
      for (const RoleInstance& log : layout_.generation.log_groups[group_index].replicas) {
        context_.transport.send(log.get_endpoint(), message);
      }
      if (is_awaited && should_ask_logs()) tasks_.spawn(await_logs(message.record.version));
    }
    for (const RequestId id : output.freed_requests) release_request_memory(open_commits_.at(id));
    for (const auto& [id, result] : output.answers) {
      const auto position = open_commits_.find(id);
      auto& [responder, tenant, work, byte_count, queue_time, submit_time] = position->second;
      responder.send_result(result);
      if (result.is_ok() || result.has_error(ErrorCode::not_committed)) {
        queue_.get_meter().count_served_operation(tenant, work, byte_count);
        queue_.get_meter().sample_operation(tenant, get_time() - queue_time,
                                            submit_time - queue_time,
                                            !result.is_ok() || result->is_early_conflict);
      }
      open_commits_.erase(position);
    }
    for (const Version version : output.committed_batch_versions) {
      queue_.release_batch(open_charges_.front(), version);
      open_charges_.pop_front();
    }
    const Version committed_version = state_.get_committed_version();
    context_.witness.record_commit(layout_.generation, committed_version);
    while (!commit_waiters_.empty() && commit_waiters_.begin()->first <= committed_version) {
      commit_waiters_.extract(commit_waiters_.begin()).mapped().reply({committed_version});
    }
  }

  RoleContext context_;
  CommitProxyOptions options_;
  GenerationLayout layout_;
  rpc::ServiceId service_id_;
  uint32_t proxy_index_;
  HealthReporter health_;
  CoalescingCounter coalescing_;
  Instant last_suspension_time_;  // See SessionUpdate::is_granting_suspended.
  Condition changed_;
  CommitQueue queue_;
  RequestReducer reducer_;
  ProxyState state_;
  GrowthChecker growth_checker_;
  ExpiryGate expiry_gate_;
  std::deque<BatchCharges> open_charges_;  // Of each uncommitted batch, oldest first.
  HashMap<RequestId, OpenCommit> open_commits_;
  RequestId last_request_id_ = 0;
  std::multimap<Version, rpc::Responder<ReadVersionReply>> commit_waiters_;
  DurationHistogram queue_durations_;
  SlowestPeerCounter slowest_logs_;
  TaskGroup tasks_;
  rpc::Service service_;
};

}  // namespace
}  // namespace cirrus::commit_proxy

namespace cirrus {

std::unique_ptr<Role> start_commit_proxy(RoleContext context, const CommitProxyOptions& options,
                                         rpc::ServiceId service, const GenerationLayout& layout) {
  return std::make_unique<commit_proxy::CommitProxy>(context, options, service, layout);
}

}  // namespace cirrus
