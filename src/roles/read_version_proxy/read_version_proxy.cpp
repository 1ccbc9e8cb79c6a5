#include "roles/read_version_proxy/read_version_proxy.h"

#include "base/probe.h"
#include "cluster/coalescing_counter.h"
#include "cluster/quotas/rate_quota.h"
#include "protocol/staging_tenant.h"
#include "roles/read_version_proxy/outcome_log_reader.h"
#include "roles/read_version_proxy/shard_locator.h"
#include "roles/read_version_proxy/version_batcher.h"
#include "rpc/service.h"

namespace cirrus::read_version_proxy {
namespace {

Status authorize_read(TenantId tenant, const rpc::Principal& principal) {
  if (principal.can_read(tenant)) return {};
  return make_error(ErrorCode::permission_denied, "the credential cannot read tenant {:x}", tenant);
}

Status check_first_reads(const FirstReadList& reads, const rpc::Principal& principal) {
  if (reads.size() > kMaxFirstReadCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the request has {} first reads; the limit is {}", reads.size(),
                      kMaxFirstReadCount);
  }
  for (const FirstRead& read : reads) {
    CIRRUS_RETURN_IF_ERROR(authorize_read(read.tenant, principal));
    if (read.get_max_bound_bytes() > kMaxFirstReadBoundBytes) {
      return make_error(ErrorCode::key_too_large,
                        "a bound of a first read has {} bytes; the limit is {}",
                        read.get_max_bound_bytes(), kMaxFirstReadBoundBytes);
    }
  }
  return {};
}

class ReadVersionProxy final : public Role {
 public:
  ReadVersionProxy(RoleContext context, const ReadVersionProxyOptions& options,
                   rpc::ServiceId service)
      : context_(context),
        options_(options),
        service_id_(service),
        start_version_(context.views.get()->get_generation().start_version),
        health_(context, RoleKind::read_version_proxy, service),
        batcher_(context, options, health_),
        outcome_reader_(context),
        service_(context.transport, service) {
    service_.add_handler(this, &ReadVersionProxy::handle_read_version);
    service_.add_handler(this, &ReadVersionProxy::handle_locate);
    service_.add_handler(this, &ReadVersionProxy::handle_find_tenant);
    service_.add_handler(this, &ReadVersionProxy::handle_find_outcome);
  }

  RoleHealth get_health() const override {
    RoleHealth health = health_.get_health();
    health.packet_count = coalescing_.get_hidden_packet_count();
    return health;
  }

  Duration get_batch_wait() const override { return batcher_.get_batch_wait(); }

  std::vector<Metric> get_metrics() const override {
    std::vector<Metric> metrics = {make_metric("transactions_total", transaction_count_),
                                   make_metric("first_read_hits_total", hit_count_),
                                   make_metric("first_read_misses_total", miss_count_)};
    batcher_.append_metrics(metrics);
    return metrics;
  }

 private:
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }

  // Until the salvage, the copies that serve reads may be older than those that it will choose.
  Status check_salvage() const {
    if (!get_metadata().is_salvage_pending(context_.views.get()->state.history)) return {};
    return make_error(
        ErrorCode::unavailable,
        "the salvage after a forced recovery is pending; `cirruskv recover` shows what it needs");
  }

  // Storage nodes enforce read quotas, so a tenant with one must not read from its cache. The
  // resolvers confirm nothing about an empty range.
  void exclude_unmetered_reads(FirstReadList& reads) const {
    const auto is_unmetered = [this](const FirstRead& read) {
      return read.is_cached &&
             find_rate_quota(get_metadata(), read.tenant, OperationKind::read).is_limited();
    };
    if (std::ranges::none_of(reads, is_unmetered)) return;
    for (const FirstRead& read : std::exchange(reads, {})) {
      reads.push_back(is_unmetered(read) ? FirstRead{read.tenant} : read);
    }
  }

  void handle_read_version(ReadVersionRequest request, rpc::Responder<ReadVersionReply> responder) {
    coalescing_.record_arrival(responder.get_connection_id(),
                               context_.transport.count_packets(service_id_),
                               context_.runtime.get_time());
    Status status = check_first_reads(request.first_reads, responder.get_principal());
    const bool ignores_salvage =
        request.ignores_salvage && responder.get_principal().access == rpc::Access::node;
    if (status.is_ok() && !ignores_salvage) status = check_salvage();
    if (!status.is_ok()) return responder.fail(status.get_error());
    exclude_unmetered_reads(request.first_reads);
    coalescing_.record_transactions(responder.get_connection_id(), request.transaction_count);
    transaction_count_ += request.transaction_count;
    hit_count_ += request.hit_count;
    miss_count_ += request.miss_count;
    batcher_.add_request(request, std::move(responder));
  }

  Task<> handle_locate(LocateRequest request, rpc::Responder<LocateReply> responder) {
    responder.send_result(co_await locate(std::move(request), responder.get_principal()));
  }

  Task<> handle_find_tenant(FindTenantRequest request, rpc::Responder<FindTenantReply> responder) {
    responder.send_result(co_await find_tenant(std::move(request.name), responder.get_principal()));
  }

  Task<> handle_find_outcome(FindOutcomeRequest request,
                             rpc::Responder<FindOutcomeReply> responder) {
    responder.send_result(co_await outcome_reader_.find_outcome(request));
  }

  Task<Result<LocateReply>> locate(LocateRequest request, rpc::Principal principal) {
    const bool is_bucket = is_outcome_bucket(request.tenant);
    if (!is_bucket) CIRRUS_CO_RETURN_IF_ERROR(authorize_read(request.tenant, principal));
    CIRRUS_CO_RETURN_IF_ERROR(check_range(request.range.begin, request.range.end));
    Status status = co_await wait_for_metadata(start_version_);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (!is_bucket && get_metadata().find_tenant(request.tenant) == nullptr) {
      status = co_await wait_for_current_metadata();
      CIRRUS_CO_RETURN_IF_ERROR(status);
      if (get_metadata().find_tenant(request.tenant) == nullptr) {
        co_return make_error(ErrorCode::tenant_not_found, "no tenant has id {:x}", request.tenant);
      }
    }
    auto shards = locate_shards(get_metadata(), request, options_.max_located_shards);
    CIRRUS_CO_RETURN_IF_ERROR(shards);
    co_return LocateReply{*std::move(shards)};
  }

  Task<Result<FindTenantReply>> find_tenant(Bytes name, rpc::Principal principal) {
    if (!is_staging_name(name)) CIRRUS_CO_RETURN_IF_ERROR(check_tenant_name(name));
    const Status status = co_await wait_for_current_metadata();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const TenantInfo* tenant = get_metadata().find_tenant_by_name(name);
    // A tenant's credential does not reveal which other tenants exist.
    if (!principal.can_read(tenant == nullptr ? 0 : tenant->id)) {
      co_return make_error(ErrorCode::permission_denied, "the credential cannot read tenant \"{}\"",
                           escape_bytes(name));
    }
    if (tenant == nullptr) {
      co_return make_error(ErrorCode::tenant_not_found, "no tenant is named \"{}\"",
                           escape_bytes(name));
    }
    auto shards = locate_shards(get_metadata(), {tenant->id, {{}, Bytes(kRelativeKeyEnd)}},
                                options_.max_located_shards);
    CIRRUS_CO_RETURN_IF_ERROR(shards);
    co_return FindTenantReply{
        tenant->id, *std::move(shards),
        get_metadata().get_tenant_map_history().get_last_deletion_bound(name)};
  }

  // Returns once the follower has every delta that was acknowledged before the call.
  Task<Status> wait_for_current_metadata() {
    const VersionBatcher::VersionFuture batch = batcher_.join_next_batch();
    const Result<CommittedVersionReply>& reply = co_await batch;
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    const Status status = co_await wait_for_metadata(reply->last_delta_version);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    CIRRUS_CO_RETURN_IF_ERROR(check_salvage());
    if (!get_metadata().get_teams().empty()) co_return Status();
    // The default tenant is created with the first teams.
    co_return make_error(ErrorCode::unavailable, "the cluster has no storage team yet");
  }

  Task<Status> wait_for_metadata(Version version) {
    const bool is_reached =
        co_await context_.metadata.wait_for_position(version, options_.metadata_timeout);
    if (is_reached) co_return Status();
    CIRRUS_PROBE("the metadata of a read version proxy lags");
    co_return make_error(ErrorCode::unavailable, "the metadata is at version {}, below {}",
                         context_.metadata.get_position(), version);
  }

  RoleContext context_;
  ReadVersionProxyOptions options_;
  rpc::ServiceId service_id_;
  Version start_version_;
  uint64_t transaction_count_ = 0;
  uint64_t hit_count_ = 0;
  uint64_t miss_count_ = 0;
  HealthReporter health_;
  CoalescingCounter coalescing_;
  VersionBatcher batcher_;
  OutcomeLogReader outcome_reader_;
  rpc::Service service_;
};

}  // namespace
}  // namespace cirrus::read_version_proxy

namespace cirrus {

std::unique_ptr<Role> start_read_version_proxy(RoleContext context,
                                               const ReadVersionProxyOptions& options,
                                               rpc::ServiceId service) {
  return std::make_unique<read_version_proxy::ReadVersionProxy>(context, options, service);
}

}  // namespace cirrus
