#include "roles/resolver/resolver.h"

#include <algorithm>

#include "roles/resolver/batch_resolver.h"
#include "rpc/service.h"

namespace cirrus::resolver {
namespace {

class Resolver final : public Role {
 public:
  Resolver(RoleContext context, const ResolverOptions& options, rpc::ServiceId service,
           const GenerationLayout& layout)
      : runtime_(context.runtime),
        service_id_(service),
        read_window_(layout.limits.read_window),
        batches_(options, layout.generation.start_version, read_window_, runtime_.get_time(),
                 runtime_.get_random().draw_bits()),
        tasks_(runtime_.get_scheduler()),
        service_(context.transport, service) {
    service_.add_handler(this, &Resolver::handle_resolve);
    service_.add_handler(this, &Resolver::handle_find_last_writes);
    service_.add_handler(this, &Resolver::handle_await_retry);
    service_.add_handler(this, &Resolver::handle_get_load);
    tasks_.spawn(release_waiters());
  }

  RoleHealth get_health() const override { return {RoleKind::resolver, service_id_}; }
  std::vector<Metric> get_metrics() const override { return batches_.get_metrics(); }

 private:
  struct Waiter {
    rpc::Responder<AwaitRetryReply> responder;
    Bytes transaction;  // The encoded ConflictRanges, if the transaction may be resent.
  };

  // The verdicts never wait for the retry scheduler, which would stall the version chain.
  Result<ResolveReply> handle_resolve(const ResolveRequest& request) {
    if (request.is_contended) runtime_.request_polling();
    const Version previous_version = request.previous_version;
    if (previous_version != batches_.get_version() || request.version <= previous_version) {
      return make_error(ErrorCode::invalid_argument,
                        "batch ({}, {}] does not follow the resolved version {}", previous_version,
                        request.version, batches_.get_version());
    }
    batches_.get_sampler().advance_time(runtime_.get_time());
    if (!waiters_.empty()) retries_changed_.notify_all();
    return batches_.resolve_batch(request);
  }

  Result<LastWrites> handle_find_last_writes(const FindLastWritesRequest& request) {
    return batches_.find_last_writes(request);
  }

  void handle_await_retry(const AwaitRetryRequest& request,
                          rpc::Responder<AwaitRetryReply> responder) {
    Reader reader(request.transaction);
    const ConflictRanges transaction = ConflictRanges::decode(reader);
    const Version version = batches_.get_version();
    const Version age =
        version - std::clamp(transaction.read_version, version - read_window_, version);
    const std::optional<RetryScheduler::WaiterId> waiter = batches_.get_retries().add_waiter(
        transaction, Duration(1s) / kVersionsPerSecond * age, runtime_.get_time());
    const bool can_resend =
        transaction.conflict_count == 0 && batches_.are_reads_current(transaction);
    if (!waiter.has_value()) return responder.reply({version, can_resend});
    waiters_.emplace(*waiter,
                     Waiter{std::move(responder), can_resend ? request.transaction : Bytes()});
    retries_changed_.notify_all();
  }

  Task<> release_waiters() {
    RetryScheduler& retries = batches_.get_retries();
    while (true) {
      for (const RetryScheduler::WaiterId id : retries.release_waiters(runtime_.get_time())) {
        const auto waiter = waiters_.find(id);
        Reader reader(waiter->second.transaction);
        const bool can_resend =
            !reader.is_at_end() && batches_.are_reads_current(ConflictRanges::decode(reader));
        waiter->second.responder.reply({batches_.get_version(), can_resend});
        waiters_.erase(waiter);
      }
      const std::optional<Instant> deadline = retries.get_next_deadline();
      co_await retries_changed_.wait(deadline.has_value() ? *deadline - runtime_.get_time()
                                                          : kNoTimeout);
    }
  }

  Result<ResolverLoadReply> handle_get_load(const ResolverLoadRequest& /*request*/) {
    return batches_.get_sampler().get_load();
  }

  Runtime& runtime_;
  rpc::ServiceId service_id_;
  Version read_window_;
  BatchResolver batches_;
  HashMap<RetryScheduler::WaiterId, Waiter> waiters_;
  Condition retries_changed_;
  TaskGroup tasks_;
  rpc::Service service_;
};

}  // namespace
}  // namespace cirrus::resolver

namespace cirrus {

std::unique_ptr<Role> start_resolver(RoleContext context, const ResolverOptions& options,
                                     rpc::ServiceId service, const GenerationLayout& layout) {
  return std::make_unique<resolver::Resolver>(context, options, service, layout);
}

}  // namespace cirrus
