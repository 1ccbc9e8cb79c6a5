#include "roles/storage/versions/version_tracker.h"

#include "protocol/outcome_record.h"

namespace cirrus::storage {
namespace {

// Whether an entry is that of a salvage that keeps the team, or a later one. Earlier entries only
// add or remove tenants, clear the reserved keys of removed tenants, and trim outcome records.
bool proves_salvage(BytesView mutations) {
  for (MutationList::Iterator position(mutations); position != std::default_sentinel; ++position) {
    if (position->type == MutationType::control) {
      const Result<TeamControl> control = deserialize<TeamControl>(position->value);
      if (!control.is_ok() || control->kind == TeamControl::Kind::end_stream) return false;
      if (control->tenants.empty()) return true;
      continue;
    }
    const TenantId tenant = get_tenant_of_key(position->key);
    const bool clears_reserved_keys = position->type == MutationType::clear_range &&
                                      position->key >= make_absolute_key(tenant, kUserKeyEnd);
    if (!is_outcome_bucket(tenant) && !clears_reserved_keys) return true;
  }
  return false;
}

}  // namespace

VersionTracker::VersionTracker(const VersionMarker& marker, Version max_lag_versions)
    : initial_marker_(marker),
      max_lag_versions_(max_lag_versions),
      applied_(marker.version),
      committed_(marker.version),
      durable_(marker.version),
      window_start_(marker.version) {}

HistoryPoint VersionTracker::locate_version(Version version) const {
  if (followed_view_ == nullptr) return {initial_marker_.timeline, version};
  return get_followed_history().locate_version(version, initial_marker_.team);
}

std::optional<UncorrectedSeed> VersionTracker::get_uncorrected_seed(Version version) const {
  return version < seed_correction_version_ ? initial_marker_.uncorrected_seed : std::nullopt;
}

std::optional<UnsalvagedFork> VersionTracker::find_unsalvaged_fork(Version version) const {
  Version salvaged_version = initial_marker_.version;
  const auto next = salvaged_versions_.upper_bound(version);
  if (next != salvaged_versions_.begin()) {
    salvaged_version = *std::prev(next);
  } else if (initial_marker_.unsalvaged_fork.has_value()) {
    return initial_marker_.unsalvaged_fork;
  }
  if (followed_view_ == nullptr) return std::nullopt;
  const History& history = get_followed_history();
  if (history.forced_timeline.start_version <= salvaged_version) return std::nullopt;
  const Timeline& timeline = history.find_forced_timeline_after(salvaged_version);
  const Version fork_version = timeline.get_fork_version(initial_marker_.team);
  if (version <= fork_version) return std::nullopt;
  return UnsalvagedFork{timeline.start_version, fork_version};
}

void VersionTracker::start_version(Version version) {
  started_version_ = version;
  const std::optional<UncorrectedSeed>& seed = initial_marker_.uncorrected_seed;
  if (seed.has_value() && version == seed->first_entry_version) seed_correction_version_ = version;
}

void VersionTracker::detect_salvage(Version version, BytesView mutations) {
  if (find_unsalvaged_fork(version).has_value() && proves_salvage(mutations)) {
    salvaged_versions_.insert(version);
  }
}

void VersionTracker::detect_salvage(const Metadata& metadata) {
  const std::optional<UnsalvagedFork> fork = find_unsalvaged_fork(get_committed());
  if (fork.has_value() &&
      metadata.has_salvaged_team(initial_marker_.team, *fork, get_committed())) {
    salvaged_versions_.insert(metadata.get_salvage_version());
  }
}

void VersionTracker::mark_committed(Version log_committed_version, const ClusterState& cluster) {
  advance_committed(log_committed_version);
  const Version window_start =
      cluster.subtract_service_versions(log_committed_version, cluster.limits.read_window);
  window_start_ =
      std::max(window_start_, std::min({window_start, get_committed(), get_oldest_held()}));
  is_lagging_ =
      get_applied() < cluster.subtract_service_versions(log_committed_version, max_lag_versions_);
  is_following_stream_ = true;
  wake_persistence();
}

void VersionTracker::roll_back(Version version) {
  CIRRUS_ASSERT(version >= get_committed(), "rollback to {} is below committed version {}", version,
                get_committed());
  applied_.roll_back_to(std::min(version, get_applied()));
  if (version < seed_correction_version_) seed_correction_version_ = kNever;
  salvaged_versions_.erase(salvaged_versions_.upper_bound(version), salvaged_versions_.end());
}

void VersionTracker::request_immediate_durability() {
  window_start_ = get_committed();
  request_durability(window_start_);
}

void VersionTracker::request_durability(Version version) {
  if (version <= get_durable()) return;
  requested_versions_.insert(version);
  wake_persistence();
}

void VersionTracker::mark_durable(Version version) {
  durable_.advance_to(version);
  requested_versions_.erase(requested_versions_.begin(), requested_versions_.upper_bound(version));
}

}  // namespace cirrus::storage
