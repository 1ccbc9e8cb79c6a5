#include "roles/resolver/resolver.h"

#include <map>

#include "base/probe.h"
#include "roles/resolver/conflict_set.h"
#include "rpc/service.h"

namespace cirrus::resolver {
namespace {

class Resolver final : public Role {
 public:
  Resolver(RoleContext context, const ResolverOptions& options, rpc::ServiceId service,
           const GenerationLayout& layout)
      : service_id_(service),
        version_(layout.generation.start_version),
        conflicts_(version_, layout.limits.read_window, options.key_table_slot_count),
        service_(context.transport, service) {
    service_.add_handler(this, &Resolver::handle_resolve);
  }

  RoleHealth get_health() const override { return {RoleKind::resolver, service_id_}; }

  std::vector<Metric> get_metrics() const override {
    return {{"transactions_total", static_cast<double>(transaction_count_)},
            {"rejections_total", static_cast<double>(rejection_count_)},
            {"key_bytes", static_cast<double>(conflicts_.get_key_byte_size())}};
  }

 private:
  struct EarlyBatch {
    ResolveRequest request;
    rpc::Responder<ResolveReply> responder;
  };

  void handle_resolve(ResolveRequest request, rpc::Responder<ResolveReply> responder) {
    const Version previous_version = request.previous_version;
    if (previous_version < version_ || request.version <= previous_version) {
      return responder.fail(make_error(ErrorCode::invalid_argument,
                                       "batch ({}, {}] does not follow the resolved version {}",
                                       previous_version, request.version, version_));
    }
    if (previous_version > version_) {
      CIRRUS_PROBE("a batch reaches a resolver before its predecessor");
      early_batches_.emplace(previous_version,
                             EarlyBatch{std::move(request), std::move(responder)});
      return;
    }
    responder.reply(resolve_batch(request));
    while (auto batch = early_batches_.extract(version_)) {
      batch.mapped().responder.reply(resolve_batch(batch.mapped().request));
    }
  }

  ResolveReply resolve_batch(const ResolveRequest& request) {
    version_ = request.version;
    conflicts_.begin_batch(version_, request.owned_range);
    ResolveReply reply;
    uint32_t index = 0;
    for (const ConflictRanges& transaction : request.transactions) {
      const Verdict verdict = conflicts_.resolve_transaction(transaction);
      if (verdict != Verdict::accepted) reply.rejections.push_back({index, verdict});
      ++index;
    }
    transaction_count_ += index;
    rejection_count_ += reply.rejections.size();
    return reply;
  }

  rpc::ServiceId service_id_;
  Version version_;
  ConflictSet conflicts_;
  // By previous version. The limits on open batches bound it.
  std::map<Version, EarlyBatch> early_batches_;
  uint64_t transaction_count_ = 0;
  uint64_t rejection_count_ = 0;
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
