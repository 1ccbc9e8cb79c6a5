#include "backup/restore_plan.h"

#include <ranges>

#include "backup/manifest_scanner.h"
#include "backup/time_format.h"

namespace cirrus::backup {
namespace {

bool contains_point(const RestorableWindow& window, const RestorePoint& point) {
  if (point.time.has_value()) {
    return window.earliest_time <= *point.time && *point.time <= window.latest_time;
  }
  const Version version = point.version.value_or(window.latest_version);
  return window.earliest_version <= version && version <= window.latest_version;
}

Result<Window> find_window(std::span<const Window> windows, const RestorePoint& point) {
  constexpr size_t kMaxListedWindowCount = 10;
  if (windows.empty()) {
    return make_error(ErrorCode::not_restorable,
                      "the first snapshot pass is not complete; check `cirruskv backup status`, or "
                      "repeat the export");
  }
  for (const Window& window : windows | std::views::reverse) {
    if (contains_point(window.get_bounds(), point)) return window;
  }
  std::string listing;
  for (const Window& window : windows.last(std::min(windows.size(), kMaxListedWindowCount))) {
    listing += (listing.empty() ? "" : "; ") + describe_window(window.get_bounds());
  }
  return make_error(ErrorCode::not_restorable, "{} is outside the restorable window{}: {}",
                    point.time.has_value() ? "time " + format_time(*point.time)
                                           : fmt::format("version {}", point.version.value_or(0)),
                    windows.size() > 1 ? "s" : "", listing);
}

// Fails if the last sample up to `time` is stale, because the commits between it and the next
// sample may lie on either side of `time`.
Result<Version> find_version_at(std::span<const TimeSample> samples, UnixTime time) {
  constexpr Duration kMaxSampleAge = 250ms;
  const auto next = std::ranges::upper_bound(samples, time, {}, &TimeSample::time);
  if (next == samples.begin()) return Version{0};
  const TimeSample& previous = *std::prev(next);
  if (next == samples.end() || next->version == previous.version ||
      time - previous.time <= kMaxSampleAge) {
    return previous.version;
  }
  return make_error(ErrorCode::not_restorable,
                    "the backup has no version for time {}, because a failure has interrupted its "
                    "time samples; use --version with one of the {}",
                    format_time(time),
                    describe_window({previous.version, next->version, previous.time, next->time}));
}

void apply_change(const CatalogChange& change, std::map<TenantId, CatalogTenant>& tenants,
                  TenantCatalog& catalog) {
  if (change.tenant.has_value()) tenants[change.tenant->id] = *change.tenant;
  if (change.default_quota.has_value()) catalog.default_quota = *change.default_quota;
  if (!change.removed_tenant.has_value()) return;
  if (const auto removed = tenants.extract(*change.removed_tenant)) {
    catalog.deletion_versions[removed.mapped().name] = change.version;
  }
}

}  // namespace

std::string describe_window(const RestorableWindow& window) {
  return fmt::format("versions {} to {} ({} to {})", window.earliest_version, window.latest_version,
                     format_time(window.earliest_time), format_time(window.latest_time));
}

Task<Result<RestorePlan>> plan_restore(const Repository& repository, RestorePoint point) {
  const Result<std::optional<Manifest>> newest = co_await repository.read_newest_manifest();
  CIRRUS_CO_RETURN_IF_ERROR(newest);
  const Result<Window> window = find_window(newest->value_or(Manifest{}).state.windows, point);
  CIRRUS_CO_RETURN_IF_ERROR(window);

  Version version = point.version.value_or(window->latest_version);
  if (point.time.has_value()) {
    const Result<Manifest> manifest = co_await repository.find_manifest(
        *window, [&](const Manifest& probed) { return probed.get_end_time() >= *point.time; });
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    const Result<Version> sampled_version = find_version_at(manifest->time_samples, *point.time);
    CIRRUS_CO_RETURN_IF_ERROR(sampled_version);
    version = std::max(window->first_pass.end.version, *sampled_version);
  }

  Result<Manifest> manifest = co_await repository.find_manifest(
      *window, [&](const Manifest& probed) { return probed.end_version >= version; });
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  const SequenceNumber last_sequence = manifest->sequence;
  if (manifest->end_version > version) {
    // A pass that has completed with the manifest may have pages above `version`.
    manifest = co_await repository.read_manifest(last_sequence - 1);
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
  }
  const std::optional<CompletedPass>& pass = manifest->state.completed_pass;
  if (!pass.has_value() || pass->end.version > version) {
    co_return make_error(ErrorCode::data_corrupt, "manifest {} has no snapshot pass for version {}",
                         manifest->sequence, version);
  }
  co_return RestorePlan{version, *pass, last_sequence};
}

Task<Result<TenantCatalog>> read_catalog(const Repository& repository, RestorePlan plan) {
  ManifestScanner scanner(repository, plan.pass.first_sequence, plan.last_sequence);
  const Result<Manifest> first = co_await scanner.read_next();
  CIRRUS_CO_RETURN_IF_ERROR(first);
  const DataObject object = first->catalog.value_or(DataObject{});
  const Result<Bytes> content = co_await read_description(repository, object);
  CIRRUS_CO_RETURN_IF_ERROR(content);
  const Result<Catalog> stored = deserialize<Catalog>(*content);
  CIRRUS_CO_RETURN_IF_ERROR(stored);

  TenantCatalog catalog{.default_quota = stored->default_quota};
  std::map<TenantId, CatalogTenant> tenants;
  for (const CatalogTenant& tenant : stored->tenants) tenants[tenant.id] = tenant;
  while (scanner.has_next()) {
    const Result<Manifest> manifest = co_await scanner.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    for (const CatalogChange& change : manifest->catalog_changes) {
      if (stored->version < change.version && change.version <= plan.version) {
        apply_change(change, tenants, catalog);
      }
    }
  }
  for (const auto& [id, tenant] : tenants) {
    if (!is_staging_name(tenant.name)) catalog.tenants[tenant.name] = tenant;
  }
  co_return catalog;
}

}  // namespace cirrus::backup
