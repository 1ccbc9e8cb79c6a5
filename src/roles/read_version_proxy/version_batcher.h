#pragma once

#include <map>
#include <vector>

#include "cluster/quotas/tenant_slots.h"
#include "cluster/status/duration_histogram.h"
#include "cluster/status/health_reporter.h"
#include "cluster/status/slowest_peer_counter.h"
#include "protocol/proxy_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/read_version_proxy/client_balancer.h"
#include "roles/read_version_proxy/last_write_query.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "rpc/responder.h"
#include "runtime/future.h"

namespace cirrus::read_version_proxy {

// Obtains the committed version for batches of requests. A request joins only a batch that has not
// been sent, so its answer reflects every commit acknowledged before it arrived.
class VersionBatcher {
 public:
  using VersionFuture = Future<Result<CommittedVersionReply>>;

  VersionBatcher(RoleContext context, const ReadVersionProxyOptions& options,
                 HealthReporter& health);

  void add_request(const ReadVersionRequest& request, rpc::Responder<ReadVersionReply> responder);

  // For the proxy's own handlers.
  VersionFuture join_next_batch();

  // How long the oldest sent batch has waited for its confirmation.
  Duration get_batch_wait() const {
    if (sent_batches_.empty()) return {};
    return context_.runtime.get_time() - sent_batches_.begin()->second.send_time;
  }

  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Request {
    rpc::Responder<ReadVersionReply> responder;
    std::optional<TenantSlots::Slot> slot;
    std::optional<TenantSlots::Slot> first_read_slot;
    LastWriteQuery::Slice first_reads;
    Instant arrival_time;
  };

  struct Batch {
    void send_result(const Result<CommittedVersionReply>& reply, ClientBalancer& balancer,
                     Duration request_interval);

    std::vector<Request> requests;
    VersionFuture result;
    // Shared with run_batch(), which outlives a batch that a later one answers.
    std::shared_ptr<LastWriteQuery> query = std::make_shared<LastWriteQuery>();
    Instant send_time;
  };

  Batch& get_next_batch();
  Duration compute_batch_delay() const;
  Duration compute_request_interval(Duration batch_latency) const;
  Task<> send_batches();
  Task<> run_batch(uint64_t batch_index);
  void release_requests(const Batch& batch);
  Task<Result<CommittedVersionReply>> fetch_confirmed_version(uint64_t batch_index,
                                                              size_t request_count,
                                                              LastWriteQuery& query);
  Error convert_error(const RoleInstance& peer, const Error& error);

  RoleContext context_;
  ReadVersionProxyOptions options_;
  HealthReporter& health_;
  std::shared_ptr<const ClusterView> view_;  // Of the generation that this proxy serves.
  BatchPacer pacer_;
  Instant last_send_time_;
  ClientBalancer balancer_;
  TenantSlots slots_;
  TenantSlots first_read_slots_;
  HashMap<uint64_t, size_t> queued_request_counts_;  // By connection id.
  Version committed_version_ = 0;                    // The highest confirmed one.
  bool is_contended_ = false;
  std::optional<Batch> next_batch_;
  Condition has_next_batch_;
  std::map<uint64_t, Batch> sent_batches_;  // The unanswered ones, by batch index.
  uint64_t batch_count_ = 0;
  DurationHistogram queue_durations_;
  DurationHistogram confirmation_durations_;
  DurationHistogram resolver_waits_;
  SlowestPeerCounter slowest_peers_;
  TaskGroup batch_tasks_;
  TaskGroup tasks_;
};

}  // namespace cirrus::read_version_proxy
