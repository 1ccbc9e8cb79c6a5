#pragma once

#include <memory>
#include <set>

#include "cluster/role.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/rows/row.h"
#include "runtime/monotonic_value.h"

namespace cirrus::storage {

// How far a replica has followed its stream. The versions satisfy durable <= committed <= applied.
class VersionTracker {
 public:
  // Stops the read window and expiry at one version while it exists.
  class Hold {
   public:
    Hold(VersionTracker& tracker, Version version)
        : tracker_(tracker), position_(tracker.held_versions_.insert(version)) {}
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold() {
      tracker_.held_versions_.erase(position_);
      tracker_.wake_persistence();
    }

   private:
    VersionTracker& tracker_;
    std::multiset<Version>::iterator position_;
  };

  VersionTracker(const VersionMarker& marker, Version max_lag_versions);

  // Every version up to this one is wholly applied. A rollback lowers it.
  Version get_applied() const { return applied_.get(); }
  Version get_committed() const { return committed_.get(); }
  Version get_durable() const { return durable_.get(); }
  // Includes the version that is being applied.
  Version get_last_started() const { return std::max(get_applied(), started_version_); }
  // The version before which the read window has ended, or the committed one if that is lower.
  Version get_window_start() const { return window_start_; }
  Version get_oldest_held() const {
    return held_versions_.empty() ? kNever : *held_versions_.begin();
  }

  // They take the arguments of MonotonicValue::wait_until_at_least().
  // A wait for the stream makes the logs resume it, if they have paused it.
  auto wait_until_applied(auto... arguments) {
    waiter_added_.notify_all();
    return applied_.wait_until_at_least(arguments...);
  }
  auto wait_until_committed(auto... arguments) {
    waiter_added_.notify_all();
    return committed_.wait_until_at_least(arguments...);
  }
  auto wait_until_durable(auto... arguments) { return durable_.wait_until_at_least(arguments...); }

  // Whether the logs have delivered a batch, and whether they are far ahead of the applied version.
  bool is_following_stream() const { return is_following_stream_; }
  bool is_lagging() const { return is_lagging_; }

  // Requires: durable <= version <= committed.
  HistoryPoint locate_version(Version version) const;
  // Unset unless the copy is a seed that lacks its team's first entry at `version`. A recovery may
  // skip that entry. Requires: durable <= version <= committed.
  std::optional<UncorrectedSeed> get_uncorrected_seed(Version version) const;
  // Returns the first forced recovery before `version` that no salvage through `version` is known
  // to follow. Requires: durable <= version.
  std::optional<UnsalvagedFork> find_unsalvaged_fork(Version version) const;
  // The history under which the stream was last read. Requires: a call of set_followed_view().
  const History& get_followed_history() const { return followed_view_->state.history; }

  // For the stream.

  void set_followed_view(const std::shared_ptr<const ClusterView>& view) {
    if (followed_view_ != view) followed_view_ = view;
  }
  bool has_stream_waiters() const { return applied_.has_waiters() || committed_.has_waiters(); }
  Suspension wait_for_stream_waiter() { return waiter_added_.wait(); }
  void start_version(Version version);
  // They end the UnsalvagedFork if an entry, or the metadata, shows that a salvage has kept the
  // team. A commit proxy of an older version writes no entry for that.
  void detect_salvage(Version version, BytesView mutations);
  void detect_salvage(const Metadata& metadata);
  void mark_applied(Version version) { applied_.advance_to(version); }
  // Unlike mark_committed(), it changes neither the read window nor the lag.
  void advance_committed(Version log_committed_version) {
    committed_.advance_to(std::min(get_applied(), log_committed_version));
  }
  void mark_committed(Version log_committed_version, const ClusterState& cluster);
  void roll_back(Version version);
  void stop_following() { is_following_stream_ = false; }

  // For persistence.

  // Requests persistence through `version` as soon as it leaves the read window.
  void request_durability(Version version);
  // Ends the read window, and requests persistence through the committed version.
  void request_immediate_durability();
  bool has_durability_request_through(Version version) const {
    return !requested_versions_.empty() && *requested_versions_.begin() <= version;
  }
  void mark_durable(Version version);
  Suspension wait_for_persistence_work(Duration timeout) {
    return has_persistence_work_.wait(timeout);
  }
  void wake_persistence() { has_persistence_work_.notify_all(); }

 private:
  VersionMarker initial_marker_;
  Version max_lag_versions_;
  std::shared_ptr<const ClusterView> followed_view_;

  MonotonicValue applied_;
  MonotonicValue committed_;
  MonotonicValue durable_;
  Condition waiter_added_;
  Version started_version_ = 0;
  Version seed_correction_version_ = kNever;  // Of a seed's first entry, once that has started.
  std::set<Version> salvaged_versions_;       // At most one for each forced recovery.
  Version window_start_;
  bool is_following_stream_ = false;
  bool is_lagging_ = false;

  std::multiset<Version> held_versions_;
  std::set<Version> requested_versions_;
  Condition has_persistence_work_;
};

}  // namespace cirrus::storage
