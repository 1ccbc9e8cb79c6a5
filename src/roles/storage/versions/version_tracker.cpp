#include "roles/storage/versions/version_tracker.h"

namespace cirrus::storage {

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

void VersionTracker::start_version(Version version) {
  started_version_ = version;
  const std::optional<UncorrectedSeed>& seed = initial_marker_.uncorrected_seed;
  if (seed.has_value() && version == seed->first_entry_version) seed_correction_version_ = version;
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
}

void VersionTracker::stop_following() {
  is_following_stream_ = false;
  window_start_ = get_committed();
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
