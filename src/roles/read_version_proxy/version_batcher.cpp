#include "roles/read_version_proxy/version_batcher.h"

#include <ranges>

#include "base/probe.h"
#include "protocol/log_messages.h"

namespace cirrus::read_version_proxy {
namespace {

// A batch visits one log group. It yields to the logs' reports at the sequencer, but no further.
constexpr size_t kMaxPacedLogGroupCount = 2;

// How long a confirmed version waits for a resolver. A repeated read costs about as much.
constexpr Duration kMinResolverTimeout = 5ms;

}  // namespace

VersionBatcher::VersionBatcher(RoleContext context, const ReadVersionProxyOptions& options,
                               HealthReporter& health)
    : context_(context),
      options_(options),
      health_(health),
      view_(context.views.get()),
      pacer_(options.pacing, view_->read_version_proxies.size(),
             std::min(view_->get_generation().log_groups.size(), kMaxPacedLogGroupCount)),
      balancer_(options.min_balanced_requests_per_second),
      slots_(options.max_queued_requests),
      first_read_slots_(options.max_first_reads),
      batch_tasks_(context.runtime.get_scheduler()),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(send_batches());
}

void VersionBatcher::add_request(const ReadVersionRequest& request,
                                 rpc::Responder<ReadVersionReply> responder) {
  pacer_.record_request(responder.get_connection_id(), request.transaction_count,
                        context_.runtime.get_time());
  context_.runtime.tolerate_client_input_delay(pacer_.get_tick());
  const TenantId tenant = responder.get_principal().tenant;
  std::optional<TenantSlots::Slot> slot = slots_.try_acquire(tenant);
  size_t& queued_count = queued_request_counts_[responder.get_connection_id()];
  // A busy client retakes its slot one round trip after each reply, so a client that backs off
  // would starve. A connection's only request therefore needs no slot.
  if (!slot.has_value() && queued_count > 0) {
    CIRRUS_PROBE("the read version queue is full");
    return responder.fail(make_error(ErrorCode::server_overloaded,
                                     "{} read version requests are queued",
                                     slots_.get_used_count()));
  }
  ++queued_count;
  Batch& batch = get_next_batch();
  const FirstReadList& reads = request.first_reads;
  std::optional<TenantSlots::Slot> read_slot =
      reads.empty() ? std::nullopt : first_read_slots_.try_acquire(tenant, reads.size());
  const auto slice =
      read_slot.has_value() ? batch.query->add_reads(reads) : LastWriteQuery::Slice{};
  batch.requests.push_back({std::move(responder), std::move(slot), std::move(read_slot), slice,
                            context_.runtime.get_time()});
}

void VersionBatcher::append_metrics(std::vector<Metric>& metrics) const {
  metrics.push_back(make_metric("batches_total", batch_count_));
  queue_durations_.append_metrics("queue", metrics);
  confirmation_durations_.append_metrics("confirmation", metrics);
  resolver_waits_.append_metrics("resolver_wait", metrics);
  slowest_peers_.append_metrics(metrics);
}

VersionBatcher::VersionFuture VersionBatcher::join_next_batch() { return get_next_batch().result; }

VersionBatcher::Batch& VersionBatcher::get_next_batch() {
  if (!next_batch_.has_value()) {
    next_batch_ = Batch{};
    has_next_batch_.notify_all();
  }
  return *next_batch_;
}

Duration VersionBatcher::compute_batch_delay() const {
  const Instant now = context_.runtime.get_time();
  const Duration delay = pacer_.get_delay(now, is_contended_);
  if (is_contended_) return delay;
  const size_t connection_count =
      pacer_.get_connection_count() * context_.views.get()->read_version_proxies.size();
  const Duration interval =
      std::min(options_.interval_per_connection * static_cast<int64_t>(connection_count),
               options_.pacing.max_interval);
  return std::max(delay, last_send_time_ + interval - now);
}

Duration VersionBatcher::compute_request_interval(Duration batch_latency) const {
  return std::min(options_.request_interval_per_connection *
                      static_cast<int64_t>(pacer_.get_connection_count()),
                  std::max(options_.max_request_interval, batch_latency));
}

Task<> VersionBatcher::send_batches() {
  while (true) {
    while (!next_batch_.has_value()) co_await has_next_batch_.wait();
    co_await batch_tasks_.wait_until_at_most(options_.max_batches_in_flight - 1);
    const Duration delay = compute_batch_delay();
    if (delay > 0s) co_await sleep_for(delay);
    co_await wait_for_phase(TurnPhase::end_of_turn);
    pacer_.record_batch_start(context_.runtime.get_time());
    next_batch_->send_time = last_send_time_ = context_.runtime.get_time();
    sent_batches_.emplace(batch_count_, *std::exchange(next_batch_, std::nullopt));
    batch_tasks_.spawn(run_batch(batch_count_++));
  }
}

// A confirmed version also answers the earlier batches, whose requests arrived before this batch
// was sent. A slow log then delays them only until another group has confirmed.
Task<> VersionBatcher::run_batch(uint64_t batch_index) {
  const std::shared_ptr<LastWriteQuery> query = sent_batches_.at(batch_index).query;
  const size_t request_count = sent_batches_.at(batch_index).requests.size();
  const Instant send_time = context_.runtime.get_time();
  const Result<CommittedVersionReply> result =
      co_await fetch_confirmed_version(batch_index, request_count, *query);
  if (result.is_ok()) {
    balancer_.record_batch(request_count, result->total_request_count,
                           context_.views.get()->read_version_proxies.size(), send_time);
    const Instant confirmation_time = context_.runtime.get_time();
    co_await query->wait_for_replies(std::max(kMinResolverTimeout, confirmation_time - send_time));
    resolver_waits_.record_duration(context_.runtime.get_time() - confirmation_time, request_count);
  }
  // One batch that waits for a slow log must not delay those that ask other log groups.
  pacer_.record_batch_end(
      std::min(context_.runtime.get_time() - send_time, pacer_.get_max_paced_latency()));
  is_contended_ = result.is_ok() && result->is_contended;
  if (is_contended_) context_.runtime.request_polling();
  const Duration request_interval =
      compute_request_interval(context_.runtime.get_time() - send_time);
  const auto begin =
      result.is_ok() ? sent_batches_.begin() : sent_batches_.lower_bound(batch_index);
  const auto end = sent_batches_.upper_bound(batch_index);
  for (auto& [index, batch] : std::ranges::subrange(begin, end)) {
    release_requests(batch);
    batch.send_result(result, balancer_, request_interval);
  }
  sent_batches_.erase(begin, end);
}

void VersionBatcher::release_requests(const Batch& batch) {
  confirmation_durations_.record_duration(context_.runtime.get_time() - batch.send_time,
                                          batch.requests.size());
  for (const Request& request : batch.requests) {
    queue_durations_.record_duration(batch.send_time - request.arrival_time);
    const auto position = queued_request_counts_.find(request.responder.get_connection_id());
    if (--position->second == 0) queued_request_counts_.erase(position);
  }
}

void VersionBatcher::Batch::send_result(const Result<CommittedVersionReply>& reply,
                                        ClientBalancer& balancer, Duration request_interval) {
  query->collect_replies();
  for (Request& request : requests) {
    if (reply.is_ok()) {
      request.responder.reply({reply->committed_version,
                               query->get_last_writes(request.first_reads),
                               balancer.should_redirect(request.responder.get_connection_id()),
                               static_cast<uint32_t>(request_interval / 1us)});
    } else {
      request.responder.fail(reply.get_error());
    }
  }
  result.set_value(reply);
}

// Recovery fences a replica of every log group before a new generation commits, so the
// confirmations of one whole group prove that the sequencer's answer is current.
Task<Result<CommittedVersionReply>> VersionBatcher::fetch_confirmed_version(uint64_t batch_index,
                                                                            size_t request_count,
                                                                            LastWriteQuery& query) {
  const std::vector<LogGroup>& groups = view_->get_generation().log_groups;
  const std::vector<RoleInstance>& logs = groups[batch_index % groups.size()].replicas;
  const RoleInstance& sequencer = view_->transaction_roles.sequencer;

  const Instant deadline = context_.runtime.get_time() + options_.confirmation_timeout;
  auto version_call =
      context_.transport.call(sequencer.get_endpoint(), CommittedVersionRequest{request_count});
  // In this order, a resolver beside the sequencer has resolved the version that is returned.
  query.send_requests(context_.transport, view_->transaction_roles.resolvers, committed_version_);
  std::vector<rpc::Call<ConfirmOpenReply>> confirmations;
  confirmations.reserve(logs.size());
  for (const RoleInstance& log : logs) {
    confirmations.push_back(context_.transport.call(log.get_endpoint(), ConfirmOpenRequest{}));
  }
  PeerWait wait(context_.runtime.get_time());
  Version durable_version = INT64_MAX;
  for (size_t index = 0; index < logs.size(); ++index) {
    const Result<ConfirmOpenReply> confirmation =
        co_await confirmations[index].get_result(deadline - context_.runtime.get_time());
    if (!confirmation.is_ok()) co_return convert_error(logs[index], confirmation.get_error());
    durable_version = std::min(durable_version, confirmation->durable_version);
    wait.record_reply(logs[index].node.address, context_.runtime.get_time());
  }
  Result<CommittedVersionReply> reply =
      co_await version_call.get_result(deadline - context_.runtime.get_time());
  if (!reply.is_ok()) co_return convert_error(sequencer, reply.get_error());
  wait.record_reply(sequencer.node.address, context_.runtime.get_time());
  slowest_peers_.record_wait(wait);
  if (groups.size() == 1) {
    // These are all logs, and they acknowledge to the commit proxies before the sequencer knows.
    reply->committed_version = std::max(reply->committed_version, durable_version);
  }
  committed_version_ = std::max(committed_version_, reply->committed_version);
  context_.witness.record_commit(view_->get_generation(), reply->committed_version);
  co_return reply;
}

Error VersionBatcher::convert_error(const RoleInstance& peer, const Error& error) {
  CIRRUS_PROBE("a read version batch is not confirmed");
  const bool is_unreachable = is_connection_error(error);
  if (is_unreachable) health_.suspect_node(peer.node.id);
  return make_error(is_unreachable ? ErrorCode::unavailable : ErrorCode::generation_ended,
                    "{} did not confirm generation {}: {}", peer.node.address.to_string(),
                    view_->get_generation().id, error.to_string());
}

}  // namespace cirrus::read_version_proxy
