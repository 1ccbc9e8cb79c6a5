#include "roles/distributor/metadata_editor.h"

#include "base/probe.h"
#include "protocol/proxy_messages.h"
#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr Duration kRequestTimeout = 2s;

}  // namespace

MetadataEditor::MetadataEditor(RoleContext context)
    : context_(context),
      sequencer_(context.views.get()->transaction_roles.sequencer.get_endpoint()),
      generation_(context.views.get()->get_generation().id) {}

Task<Status> MetadataEditor::commit(Edit edit, ProposeDeltaRequest request) {
  const bool needs_verdict =
      request.delta.request_outcome.has_value() || request.key_reads.has_value();
  const Mutex::Guard guard = co_await mutex_.lock();
  while (true) {
    const Metadata& metadata = context_.metadata.get_metadata();
    Result<Changes> changes = edit(metadata);
    if (!changes.is_ok() || (changes->empty() && !needs_verdict)) co_return changes.to_status();

    request.delta.base_version = metadata.get_version();
    request.delta.changes = *std::move(changes);
    mark_tenant_forks(request.delta.changes, metadata, context_.views.get()->state);
    const Result<ProposeDeltaReply> reply = co_await context_.transport.call(sequencer_, request);
    if (reply.is_ok()) {
      co_await context_.metadata.wait_for_position(reply->commit_version);
      ++own_delta_count_;
      co_return Status();
    }
    if (reply.has_error(ErrorCode::commit_expired) ||
        (needs_verdict && !reply.has_error(ErrorCode::stale_metadata))) {
      co_return reply.get_error();
    }
    CIRRUS_PROBE("distributor retries a metadata delta");
    co_await sleep_for(kRetryDelay);
    co_await synchronize();
  }
}

Task<Status> MetadataEditor::commit_client_edit(Edit edit, ProposeDeltaRequest request) {
  const Mutex::Guard guard = co_await client_mutex_.lock();
  co_return co_await commit(std::move(edit), std::move(request));
}

Task<Version> MetadataEditor::synchronize() {
  while (true) {
    const Result<Version> read_version = co_await try_to_synchronize();
    if (read_version.is_ok()) co_return *read_version;
    co_await sleep_for(kRetryDelay);
  }
}

Task<Result<Version>> MetadataEditor::try_to_synchronize() {
  const std::shared_ptr<const ClusterView> view = context_.views.get();
  if (view->get_generation().id != generation_ || view->read_version_proxies.empty()) {
    co_return Error{ErrorCode::unavailable, {}};
  }
  // The read version proves that the generation, and so its sequencer, was still current.
  const RoleInstance& proxy =
      context_.runtime.get_random().draw_element(view->read_version_proxies);
  auto read_version_call =
      context_.transport.call(proxy.get_endpoint(), ReadVersionRequest{.ignores_salvage = true});
  auto sequencer_call = context_.transport.call(sequencer_, CommittedVersionRequest{});
  const auto read_version = co_await read_version_call.get_result(kRequestTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(read_version);
  const auto committed = co_await sequencer_call.get_result(kRequestTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(committed);
  co_await context_.metadata.wait_for_position(committed->last_delta_version);
  co_return read_version->version;
}

int64_t MetadataEditor::get_foreign_delta_count() const {
  return context_.metadata.get_metadata().get_version() - own_delta_count_;
}

}  // namespace cirrus::distributor
