#include "roles/backup/tenant_copier.h"

#include "backup/history_check.h"
#include "cluster/streams/stream_span_reader.h"
#include "roles/backup/page_copy.h"

namespace cirrus::backup {
namespace {

constexpr Version kLagPerStepSize = kVersionsPerSecond / 8;
constexpr Version kMaxStepSizeFactor = 8;

Status check_cursor(const TenantCopyCursor& cursor, TenantId tenant) {
  const KeyRange range = get_tenant_range(tenant);
  const auto is_valid = [&range](const OwnedRange& owned) {
    return !owned.range.is_empty() && range.contains(owned.range);
  };
  if (range.contains(cursor.next_key) && std::ranges::all_of(cursor.owners, is_valid)) return {};
  return make_error(ErrorCode::invalid_argument, "the cursor is not within tenant {:016x}", tenant);
}

}  // namespace

Result<TenantCopyCursor> TenantCopier::make_first_cursor(TenantId tenant) const {
  const Metadata& metadata = context_.metadata.get_metadata();
  if (context_.metadata.get_position() < context_.views.get()->get_generation().start_version) {
    return make_error(ErrorCode::unavailable, "the metadata precedes the generation");
  }
  if (metadata.find_tenant(tenant) == nullptr) {
    return make_error(ErrorCode::tenant_not_found, "tenant {:016x} has been deleted", tenant);
  }
  return TenantCopyCursor{context_.metadata.get_position(),
                          make_history_mark(context_.views.get()->state),
                          make_absolute_key(tenant, {}), list_owners(metadata, tenant),
                          convert_tenant(*metadata.find_tenant(tenant))};
}

Task<> TenantCopier::handle_copy_tenant(CopyTenantRequest request,
                                        rpc::Responder<TenantCopyStep> responder) {
  if (responder.get_principal().access != rpc::Access::node) {
    co_return responder.fail(make_error(ErrorCode::permission_denied,
                                        "only the distributor accepts an administrator's copy"));
  }
  responder.send_result(co_await copy_step(std::move(request)));
}

Task<Result<TenantCopyStep>> TenantCopier::copy_step(CopyTenantRequest request) {
  const Result<TenantCopyCursor> cursor =
      request.cursor.has_value() ? *request.cursor : make_first_cursor(request.tenant);
  CIRRUS_CO_RETURN_IF_ERROR(cursor);
  CIRRUS_CO_RETURN_IF_ERROR(check_cursor(*cursor, request.tenant));
  const ClusterState state = context_.views.get()->state;
  CIRRUS_CO_RETURN_IF_ERROR(check_history(state, cursor->history, cursor->version));
  renew_hold(request.copy_id, cursor->version);

  auto replica_index = static_cast<uint32_t>(context_.runtime.get_random().draw_below(UINT16_MAX));
  const FetchPageRequest fetch{
      {cursor->next_key, get_tenant_range(request.tenant).end},
      std::max({request.min_version, cursor->version, context_.metadata.get_position()}),
      options_.tenant_copy_step_bytes};
  const Result<FetchPageReply> page = co_await fetch_page(context_, fetch, replica_index);
  CIRRUS_CO_RETURN_IF_ERROR(page);
  // With one size, a copy whose steps take longer than the commits of that size would never end.
  const Version size_factor = std::clamp<Version>(
      (page->version - cursor->version) / kLagPerStepSize, 1, kMaxStepSizeFactor);
  StepMutations changes(request.tenant, *cursor, page->version,
                        static_cast<size_t>(size_factor) * options_.tenant_copy_step_bytes);
  const Status status = co_await read_changes(cursor->version, changes);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // A recovery during the step may have lost the versions that it has read.
  if (context_.views.get()->get_generation().id != state.generations.back().id) {
    co_return make_error(ErrorCode::generation_ended, "a recovery has interrupted the step");
  }

  TenantCopyStep step{
      .mutations = changes.merge_mutations(),
      .cursor = {changes.get_end_version(), make_history_mark(state), cursor->next_key,
                 changes.list_final_owners(), changes.get_final_tenant()}};
  if (changes.get_end_version() < page->version) co_return step;
  for (const auto& [key, value] : page->rows) step.rows.push_back({get_relative_key(key), value});
  step.cursor.next_key = page->end_key;
  if (is_copy_complete(step.cursor, request.tenant)) holds_.erase(request.copy_id);
  co_return step;
}

Task<Status> TenantCopier::read_changes(Version begin_version, StepMutations& changes) {
  if (begin_version == changes.get_end_version()) co_return Status();
  StreamSpanReader deltas(context_, kMetadataDeltaStream, begin_version);
  while (deltas.get_position() < changes.get_end_version()) {
    const auto entries = co_await deltas.read_entries(changes.get_end_version());
    CIRRUS_CO_RETURN_IF_ERROR(entries);
    for (const StreamEntry& entry : *entries) {
      const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
      CIRRUS_CO_RETURN_IF_ERROR(decoded);
      if (const std::optional<MetadataDelta>& delta = decoded->delta) {
        CIRRUS_CO_RETURN_IF_ERROR(changes.apply_delta(*delta, entry.version));
      }
    }
  }
  for (const TeamId team : changes.list_streams()) {
    StreamSpanReader stream(context_, team, begin_version);
    while (stream.get_position() < changes.get_end_version()) {
      const auto entries = co_await stream.read_entries(changes.get_end_version());
      CIRRUS_CO_RETURN_IF_ERROR(entries);
      for (const StreamEntry& entry : *entries) {
        CIRRUS_CO_RETURN_IF_ERROR(changes.add_entry(team, entry.version, entry.payload));
      }
    }
  }
  co_return Status();
}

void TenantCopier::renew_hold(uint64_t copy_id, Version version) {
  const Instant now = context_.runtime.get_time();
  std::erase_if(holds_, [now](const auto& entry) { return entry.second.end_time <= now; });
  const Hold hold{version, now + CopyTenantRequest::kHoldDuration};
  if (holds_.insert_or_assign(copy_id, hold).second) context_.health_changed.notify_all();
}

std::optional<Version> TenantCopier::find_retained_version() const {
  std::optional<Version> version;
  for (const auto& [copy_id, hold] : holds_) {
    if (hold.end_time <= context_.runtime.get_time()) continue;
    version = std::min(hold.version, version.value_or(hold.version));
  }
  return version;
}

RoleHealth TenantCopier::get_health() const {
  return {.kind = RoleKind::tenant_copy,
          .service = kBackupService,
          .retained_version = find_retained_version().value_or(0)};
}

}  // namespace cirrus::backup
