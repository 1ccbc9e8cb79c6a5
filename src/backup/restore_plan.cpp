#include "backup/restore_plan.h"

#include <ranges>

#include "backup/lost_spans.h"
#include "backup/manifest_scanner.h"
#include "backup/time_format.h"

namespace cirrus::backup {
namespace {

Error make_window_error(std::span<const Window> windows, const std::string& point) {
  constexpr size_t kMaxListedWindowCount = 10;
  std::string listing;
  for (const Window& window : windows.last(std::min(windows.size(), kMaxListedWindowCount))) {
    listing += (listing.empty() ? "" : "; ") + describe_window(window.get_bounds());
  }
  return make_error(ErrorCode::not_restorable, "{} is outside the restorable window{}: {}", point,
                    windows.size() > 1 ? "s" : "", listing);
}

struct WindowVersion {
  Window window;
  Version version = 0;
};

Result<WindowVersion> find_window(std::span<const Window> windows, std::optional<Version> version) {
  if (!version.has_value()) return WindowVersion{windows.back(), windows.back().latest_version};
  for (const Window& window : windows | std::views::reverse) {
    if (window.first_pass.end.version <= *version && *version <= window.latest_version) {
      return WindowVersion{window, *version};
    }
  }
  return make_window_error(windows, fmt::format("version {}", *version));
}

// The samples around a time of the chain.
struct TimeMatch {
  Window window;
  UnixTime time{};
  TimeSample previous;
  TimeSample next;  // The same as `previous` at the end of the samples.
};

// Empty unless a window has a moment at which the wall clocks showed `wall_time`, and were
// `wall_offset` from the chain's time.
Task<Result<std::optional<TimeMatch>>> match_time(const Repository& repository,
                                                  std::span<const Window> windows,
                                                  UnixTime wall_time, Duration wall_offset) {
  const UnixTime time = wall_time - wall_offset;
  for (const Window& window : windows | std::views::reverse) {
    if (time < window.first_pass.end.time || time > window.latest_time) continue;
    const Result<Manifest> manifest = co_await repository.find_manifest(
        window, [time](const Manifest& probed) { return probed.get_end_time() >= time; });
    CIRRUS_CO_RETURN_IF_ERROR(manifest);
    const std::vector<TimeSample>& samples = manifest->time_samples;
    const auto next = std::ranges::upper_bound(samples, time, {}, &TimeSample::time);
    const TimeSample& previous = next == samples.begin() ? *next : *std::prev(next);
    if (previous.wall_offset != wall_offset) break;
    co_return TimeMatch{window, time, previous, next == samples.end() ? previous : *next};
  }
  co_return std::optional<TimeMatch>();
}

// Fails if the last sample up to the time is stale or inexact, because the commits between it and
// the next sample may lie on either side of that time.
Result<WindowVersion> find_version_at(const TimeMatch& match) {
  constexpr Duration kMaxSampleAge = 250ms;
  const auto& [window, time, previous, next] = match;
  const bool is_recent = time - previous.time + previous.uncertainty <= kMaxSampleAge;
  const bool is_idle =
      next.version == previous.version && !next.is_estimated && next.uncertainty <= kMaxSampleAge;
  if (!previous.is_estimated && (is_recent || is_idle)) {
    return WindowVersion{window, std::max(window.first_pass.end.version, previous.version)};
  }
  return make_error(ErrorCode::not_restorable,
                    "the backup has no version for time {}, because a failure or a wrong clock has "
                    "interrupted its time samples; use --version with one of the {}",
                    format_time(time + previous.wall_offset),
                    describe_window({previous.version, next.version, previous.get_wall_time(),
                                     next.get_wall_time()}));
}

// Whether a later setting of the clocks may have shown the time of `match` outside all windows.
bool may_repeat_in_gap(const Manifest& newest, const TimeMatch& match) {
  const TimeSample& last = newest.time_samples.back();
  std::vector<Duration> offsets = newest.state.earlier_wall_offsets;
  offsets.push_back(last.wall_offset);
  const Duration match_offset = match.previous.wall_offset;
  return std::any_of(std::ranges::find(offsets, match_offset), offsets.end(), [&](Duration offset) {
    const UnixTime time = match.time + match_offset - offset;
    return match.time < time && time <= last.time &&
           std::ranges::none_of(
               newest.state.windows,
               [time](const Window& window) {
                 return window.first_pass.end.time <= time && time <= window.latest_time;
               });
  });
}

// A later setting of the clocks reaches `wall_time` only after the backup's end, or in a gap.
Error make_repeated_time_error(UnixTime wall_time, const TimeMatch& earlier_match) {
  return make_error(ErrorCode::not_restorable,
                    "time {} is after the end of the backup or between its windows, but the "
                    "coordinators' clocks also showed it before they were set back; for that "
                    "moment, use --version {}",
                    format_time(wall_time), earlier_match.previous.version);
}

// After a backward step, the wall clocks have shown some times twice. Their last setting counts.
Task<Result<WindowVersion>> resolve_time(const Repository& repository, const Manifest& newest,
                                         UnixTime wall_time) {
  const std::vector<Window>& windows = newest.state.windows;
  for (const auto& [begin, end] : newest.state.disputed_times) {
    if (wall_time < begin || wall_time > end) continue;
    co_return make_error(ErrorCode::not_restorable,
                         "the coordinators' clocks showed {} to {} during a step, so those times "
                         "identify no version; pass a time outside them, or use --version",
                         format_time(begin), format_time(end));
  }
  const TimeSample& last = newest.time_samples.back();
  const bool is_after_end = wall_time > last.disputed_wall_time.value_or(last.get_wall_time());
  Result<std::optional<TimeMatch>> match =
      co_await match_time(repository, windows, wall_time, last.wall_offset);
  CIRRUS_CO_RETURN_IF_ERROR(match);
  if (match->has_value() && is_after_end) co_return make_repeated_time_error(wall_time, **match);
  if (match->has_value()) co_return find_version_at(**match);
  std::vector<TimeMatch> matches;
  for (const Duration wall_offset : newest.state.earlier_wall_offsets) {
    match = co_await match_time(repository, windows, wall_time, wall_offset);
    CIRRUS_CO_RETURN_IF_ERROR(match);
    if (match->has_value()) matches.push_back(**match);
  }
  if (matches.empty()) co_return make_window_error(windows, "time " + format_time(wall_time));
  if (is_after_end || may_repeat_in_gap(newest, matches.back())) {
    co_return make_repeated_time_error(wall_time, matches.back());
  }
  if (matches.size() == 1) co_return find_version_at(matches.front());
  co_return make_error(ErrorCode::not_restorable,
                       "the coordinators' clocks have shown time {} more than once, at versions {} "
                       "and {}; use --version",
                       format_time(wall_time), matches.front().previous.version,
                       matches.back().previous.version);
}

// Returns how far the wall clocks were ahead of the cluster's time, or may prove to have been.
Duration find_max_wall_offset(const Manifest& manifest) {
  const TimeSample& sample = manifest.time_samples.back();
  const UnixTime wall_time =
      std::max(sample.get_wall_time(), sample.disputed_wall_time.value_or(0s));
  return wall_time - (sample.time - manifest.state.time_shift);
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
  if (!newest->has_value() || (*newest)->state.windows.empty()) {
    co_return make_error(ErrorCode::not_restorable,
                         "the first snapshot pass is not complete; check `cirruskv backup status`, "
                         "or repeat the export");
  }
  // A moment that needs a lost object is tried only on request, because the object may be back.
  std::vector<Window> windows = list_restorable_windows((*newest)->state);
  if (windows.empty() || !find_window(windows, point.version).is_ok()) {
    windows = (*newest)->state.windows;
  }
  Result<WindowVersion> selection = find_window(windows, point.version);
  if (point.time.has_value()) selection = co_await resolve_time(repository, **newest, *point.time);
  CIRRUS_CO_RETURN_IF_ERROR(selection);
  const Version version = selection->version;

  Result<Manifest> manifest = co_await repository.find_manifest(
      selection->window, [&](const Manifest& probed) { return probed.end_version >= version; });
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  // A later forward step may have shown that the clocks were behind at `version`.
  const Duration wall_offset =
      std::max(find_max_wall_offset(*manifest), find_max_wall_offset(**newest));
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
  co_return RestorePlan{version,       *pass,
                        last_sequence, selection->window.get_bounds().latest_time,
                        wall_offset,   manifest->history.incarnation};
}

Task<Error> explain_read_error(const Repository& repository, RestorePlan plan, Error error) {
  if (error.code != ErrorCode::file_not_found) co_return error;
  const Result<std::optional<Manifest>> newest = co_await repository.read_newest_manifest();
  if (!newest.is_ok() || !newest->has_value()) co_return error;
  const std::vector<Window>& windows = (*newest)->state.windows;
  if (windows.empty() || windows.front().first_pass.first_sequence <= plan.pass.first_sequence) {
    co_return error;
  }
  co_return make_error(ErrorCode::not_restorable,
                       "the retention of the backup's own cluster has deleted the objects of "
                       "version {} during the restore; raise it or stop that backup, and restore "
                       "version {} or a later one",
                       plan.version, windows.front().first_pass.end.version);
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
    if (manifest->sequence <= plan.pass.last_sequence) {
      for (const PageObject& pages : manifest->page_objects) catalog.page_sizes.add_object(pages);
    }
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
