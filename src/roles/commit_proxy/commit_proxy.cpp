#include "roles/commit_proxy/commit_proxy.h"

#include <algorithm>

#include "cluster/health_reporter.h"
#include "roles/commit_proxy/admission.h"
#include "roles/commit_proxy/batch.h"
#include "roles/commit_proxy/commit_queue.h"
#include "roles/commit_proxy/request_reducer.h"
#include "roles/commit_proxy/system_writer.h"
#include "rpc/service.h"
#include "runtime/combinators.h"

namespace cirrus::commit_proxy {
namespace {

uint32_t find_proxy_index(const GenerationLayout& layout, rpc::ServiceId service) {
  const std::vector<RoleInstance>& proxies = layout.roles.commit_proxies;
  return std::ranges::find(proxies, service, &RoleInstance::service) - proxies.begin();
}

class CommitProxy final : public Role {
 public:
  CommitProxy(RoleContext context, const CommitProxyOptions& options, rpc::ServiceId service,
              const GenerationLayout& layout)
      : context_(context),
        options_(options),
        layout_(layout),
        proxy_index_(find_proxy_index(layout, service)),
        health_(context, RoleKind::commit_proxy, service),
        queue_(context, options, changed_),
        reducer_(context.runtime.get_scheduler(), options,
                 std::bind_front(&CommitQueue::add_transaction, &queue_)),
        pacer_(options.pacing, layout.roles.commit_proxies.size(),
               layout.generation.log_groups.size()),
        maintenance_(options),
        committed_version_(layout.generation.start_version),
        holder_(context.transport, layout_.roles, proxy_index_, committed_version_,
                options.max_held_replies),
        batch_tasks_(context.runtime.get_scheduler()),
        tasks_(context.runtime.get_scheduler()),
        service_(context.transport, service) {
    service_.add_handler(this, &CommitProxy::handle_commit);
    service_.add_handler(this, &CommitProxy::handle_await_commit);
    tasks_.spawn(run());
  }

  RoleHealth get_health() const override { return health_.get_health(); }

  std::vector<Metric> get_metrics() const override {
    return {{"commits_total", static_cast<double>(commit_count_)},
            {"conflicts_total", static_cast<double>(conflict_count_)},
            {"batches_total", static_cast<double>(batch_count_)},
            {"held_reply_count", static_cast<double>(holder_.get_held_count())},
            {"queued_bytes", static_cast<double>(queue_.get_queued_bytes())}};
  }

 private:
  Instant get_time() const { return context_.runtime.get_time(); }

  Error make_ended_error() const {
    return make_error(ErrorCode::generation_ended, "commit proxy {} of generation {} has failed",
                      proxy_index_, layout_.generation.id);
  }

  void handle_commit(CommitRequest request, rpc::Responder<CommitReply> responder) {
    // Pacing delays every tenant, so one tenant must not be able to raise it for the others.
    if (!queue_.is_dominant(request.tenant)) pacer_.count_transactions(1);
    const Result<RequestSummary> summary = validate_request(request, responder.get_principal());
    if (!summary.is_ok()) return responder.fail(summary.get_error());
    reducer_.add_transaction(
        std::make_unique<Transaction>(std::move(request), *summary, std::move(responder)));
  }

  void handle_await_commit(const AwaitCommitRequest& request,
                           rpc::Responder<ReadVersionReply> responder) {
    holder_.await_commit(request.version, std::move(responder));
  }

  Task<> run() {
    co_await context_.views.wait_for_generation(layout_.generation.id);
    co_await context_.metadata.wait_for_position(layout_.generation.start_version);
    // No delta of this generation precedes the sessions of all its proxies.
    metadata_ = context_.metadata.get_metadata();
    co_await race(read_session(), request_grants(), health_.wait_for_failure());
    batch_tasks_.cancel_all();
    holder_.release_all();
    queue_.close(make_ended_error());
  }

  void report_peer_failure(const RoleInstance& peer, RoleKind kind, const Error& error) {
    if (is_connection_error(error)) health_.suspect_node(peer.node.id);
    health_.report_failure(make_error(ErrorCode::generation_ended, "lost the {} at {}: {}",
                                      get_role_name(kind), peer.node.address.to_string(),
                                      error.to_string()));
  }

  Task<> read_session() {
    const RoleInstance& sequencer = layout_.roles.sequencer;
    rpc::Stream<SessionUpdate> session = context_.transport.open_stream(
        sequencer.get_endpoint(), OpenProxySessionRequest{proxy_index_, metadata_.get_version()});
    while (true) {
      Result<SessionUpdate> update = co_await session.read_next();
      if (!update.is_ok()) {
        report_peer_failure(sequencer, RoleKind::sequencer, update.get_error());
        co_return;
      }
      apply_update(*std::move(update));
    }
  }

  // A batch takes what has arrived by the time of its grant.
  Task<> request_grants() {
    while (true) {
      while (!should_request_grant()) co_await changed_.wait(get_maintenance_delay());
      const Duration delay = pacer_.get_delay(get_time(), holder_.is_contended());
      if (delay > 0s) co_await sleep_for(delay);
      pacer_.record_batch_start(get_time());
      is_grant_requested_ = true;
      context_.transport.send(layout_.roles.sequencer.get_endpoint(),
                              RequestGrantMessage{proxy_index_, holder_.is_contended()});
      const Status status = co_await wait_for_grant();
      if (!status.is_ok()) {
        co_return report_peer_failure(layout_.roles.sequencer, RoleKind::sequencer,
                                      status.get_error());
      }
    }
  }

  // A one-way partition loses the request while the session still delivers empty batches.
  Task<Status> wait_for_grant() {
    while (resolver_boundaries_.empty()) co_await changed_.wait();
    const Instant deadline = get_time() + options_.grant_timeout;
    while (is_grant_requested_) {
      if (get_time() >= deadline) co_return Error{ErrorCode::timed_out, "no grant has arrived"};
      co_await changed_.wait(deadline - get_time());
    }
    co_return Status();
  }

  bool should_request_grant() const {
    return open_batch_count_ < options_.max_batches_in_flight &&
           open_bytes_ < options_.max_bytes_in_flight &&
           (queue_.has_ready_transactions() || is_maintenance_due());
  }

  bool is_maintenance_due() const {
    return proxy_index_ == 0 && get_time() >= maintenance_.get_due_time();
  }

  // Maintenance that is due already waits for the end of a batch instead.
  Duration get_maintenance_delay() const {
    const Duration delay = maintenance_.get_due_time() - get_time();
    return proxy_index_ == 0 && delay > 0s ? delay : kNoTimeout;
  }

  void apply_update(SessionUpdate update) {
    committed_version_.advance_to(update.committed_version);
    std::visit([this](auto& event) { apply_event(std::move(event)); }, update.event);
  }

  void apply_event(CommitNotice /*event*/) {}
  void apply_event(const BatchGrant& event) { start_batch(event.grant, true, {}); }
  void apply_event(const EmptyGrant& event) { start_batch(event.grant, false, {}); }

  void apply_event(const DeltaGrant& event) {
    if (event.writer_index == proxy_index_) return start_batch(event.grant, false, event);
    metadata_.apply(event.delta, event.grant.version);
  }

  void apply_event(BoundaryChange event) {
    resolver_boundaries_ = std::move(event.boundaries);
    changed_.notify_all();
  }

  // Does all that depends on the metadata of the granted version, without a suspension.
  void start_batch(const VersionGrant& grant, bool is_requested, std::optional<DeltaGrant> delta) {
    if (grant.is_contended) context_.runtime.request_polling();
    RecordBuilder record = write_system_entries(grant, is_requested, std::move(delta));
    Batch batch(grant, metadata_, resolver_boundaries_, get_outcome_bucket(proxy_index_),
                std::move(record));
    BatchCharges charges;
    if (is_requested) {
      is_grant_requested_ = false;
      ++open_batch_count_;
      fill_batch(batch, charges);
      open_bytes_ += charges.byte_count;
      changed_.notify_all();
    }
    batch_tasks_.spawn(run_batch(std::move(batch), std::move(charges), is_requested));
  }

  RecordBuilder write_system_entries(const VersionGrant& grant, bool is_requested,
                                     std::optional<DeltaGrant> delta) {
    RecordBuilder record;
    MetadataStreamEntry entry;
    if (delta.has_value()) {
      apply_and_write_delta(*delta, metadata_, record);
      entry.delta = std::move(delta->delta);
    }
    if (is_requested && is_maintenance_due()) {
      maintenance_.write(metadata_, context_.views.get()->state, grant.version, get_time(), record,
                         entry);
    }
    if (entry.delta.has_value() || entry.has_snapshot) {
      record.add_payload(kMetadataDeltaStream, serialize(entry));
    }
    return record;
  }

  void fill_batch(Batch& batch, BatchCharges& charges) {
    Admission admission(metadata_, *context_.views.get(), batch.get_grant());
    for (TransactionPointer& transaction : queue_.take_batch(batch.get_grant().version, charges)) {
      const Status status = admission.check_transaction(transaction->request, transaction->summary);
      if (status.is_ok()) {
        batch.add_transaction(std::move(transaction), metadata_);
      } else {
        batch.add_refusal(std::move(transaction), status.get_error());
      }
    }
  }

  Task<> run_batch(Batch batch, BatchCharges charges, bool is_requested) {
    const bool is_resolved = co_await resolve_batch(batch);
    if (!is_resolved) co_return batch.abort(make_ended_error());
    append_batch(batch);
    if (!is_requested) co_return;

    co_await committed_version_.wait_until_at_least(batch.get_grant().version);
    batch.acknowledge();
    queue_.release_batch(charges, batch.get_grant().version);
    holder_.record_batch(batch.get_accepted_count(), batch.get_rejected_count());
    commit_count_ += batch.get_accepted_count();
    conflict_count_ += batch.get_rejected_count();
    ++batch_count_;
    --open_batch_count_;
    open_bytes_ -= charges.byte_count;
    changed_.notify_all();
  }

  Task<bool> resolve_batch(Batch& batch) {
    const std::vector<RoleInstance>& resolvers = layout_.roles.resolvers;
    std::vector<rpc::Call<ResolveReply>> calls;
    calls.reserve(resolvers.size());
    for (size_t index = 0; index < resolvers.size(); ++index) {
      calls.push_back(context_.transport.call(resolvers[index].get_endpoint(),
                                              batch.get_resolve_request(index)));
    }
    for (size_t index = 0; index < resolvers.size(); ++index) {
      const Result<ResolveReply> reply = co_await calls[index];
      if (!reply.is_ok()) {
        report_peer_failure(resolvers[index], RoleKind::resolver, reply.get_error());
        co_return false;
      }
      for (Conflict& conflict : batch.apply_verdicts(index, *reply)) {
        holder_.hold_reply(std::move(conflict));
      }
    }
    co_return true;
  }

  // The sequencer detects a lost append, because the committed version stalls.
  void append_batch(Batch& batch) {
    const VersionGrant& grant = batch.get_grant();
    std::vector<std::vector<StreamPayload>> payloads = batch.take_payloads(layout_.generation);
    for (size_t index = 0; index < payloads.size(); ++index) {
      const AppendMessage message{{grant.previous_version, grant.version, committed_version_.get(),
                                   std::move(payloads[index])},
                                  grant.is_contended};
      for (const RoleInstance& log : layout_.generation.log_groups[index].replicas) {
        context_.transport.send(log.get_endpoint(), message);
      }
    }
  }

  RoleContext context_;
  CommitProxyOptions options_;
  GenerationLayout layout_;
  uint32_t proxy_index_;
  HealthReporter health_;
  Condition changed_;
  CommitQueue queue_;
  RequestReducer reducer_;
  BatchPacer pacer_;
  Maintenance maintenance_;
  // Both are those of the newest update from the sequencer.
  Metadata metadata_;
  std::vector<Bytes> resolver_boundaries_;
  MonotonicValue committed_version_;
  bool is_grant_requested_ = false;
  size_t open_batch_count_ = 0;
  size_t open_bytes_ = 0;
  uint64_t commit_count_ = 0;
  uint64_t conflict_count_ = 0;
  uint64_t batch_count_ = 0;
  ReplyHolder holder_;
  TaskGroup batch_tasks_;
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
