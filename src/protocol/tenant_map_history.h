#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/copy_on_write.h"
#include "base/key_range.h"
#include "base/packed_list.h"
#include "protocol/identifiers.h"

namespace cirrus {

// An undo log of the recent creations and deletions of tenants, in memory only.
class TenantMapHistory {
 public:
  using IdsByName = std::map<Bytes, std::optional<TenantId>>;

  // The history has every change after `oldest_version`.
  explicit TenantMapHistory(Version oldest_version) : oldest_version_(oldest_version) {}

  Version get_oldest_version() const { return oldest_version_; }

  // Requires: `names` are sorted and disjoint. An empty list means all names.
  bool may_have_changed_after(const KeyRangeList& names, Version version) const {
    if (version < oldest_version_) return true;
    std::vector<KeyRangeView> ranges;
    for (const KeyRangeView& range : names) ranges.push_back(range);
    for (auto change = changes_->rbegin(); change != changes_->rend(); ++change) {
      if (change->version <= version) break;
      const BytesView name = change->name;
      const auto range = std::ranges::upper_bound(ranges, name, {}, &KeyRangeView::end);
      if (ranges.empty() || (range != ranges.end() && range->begin <= name)) return true;
    }
    return false;
  }

  // Returns a version after which no tenant with `name` has been deleted.
  Version get_last_deletion_bound(const Bytes& name) const {
    const auto deletion = deletion_versions_->find(name);
    return deletion == deletion_versions_->end() ? oldest_version_ : deletion->second;
  }

  // Requires: `version` is not below that of an earlier call.
  void record_change(Version version, Bytes name, std::optional<TenantId> previous_id) {
    std::deque<Change>& changes = changes_.get_mutable();
    if (previous_id.has_value()) deletion_versions_.get_mutable()[name] = version;
    changes.push_back({version, std::move(name), previous_id});
    for (; changes.front().version < version - kRetention; changes.pop_front()) {
      const Change& expired = changes.front();
      oldest_version_ = expired.version;
      if (deletion_versions_->contains(expired.name) &&
          get_last_deletion_bound(expired.name) == expired.version) {
        deletion_versions_.get_mutable().erase(expired.name);
      }
    }
  }

  // A renamed tenant has rows at earlier versions, which must not be read under `new_name`. So the
  // rename counts as a deletion of that name too.
  void record_rename(Version version, const Bytes& new_name) {
    record_change(version, new_name, std::nullopt);
    deletion_versions_.get_mutable()[new_name] = version;
  }

  // For each of `names` that has changed after `version`, returns its id at `version`, if any.
  // Requires: version >= get_oldest_version().
  IdsByName find_previous_ids(const KeyRange& names, Version version) const {
    IdsByName ids;
    for (auto change = changes_->rbegin(); change != changes_->rend(); ++change) {
      if (change->version <= version) break;
      if (names.contains(change->name)) ids[change->name] = change->previous_id;
    }
    return ids;
  }

 private:
  static constexpr Version kRetention = 10 * kVersionsPerSecond;

  struct Change {
    Version version = 0;
    Bytes name;
    std::optional<TenantId> previous_id;
  };

  CopyOnWrite<std::deque<Change>> changes_;
  // The last deletion of each name in `changes_`.
  CopyOnWrite<std::map<Bytes, Version>> deletion_versions_;
  Version oldest_version_;
};

}  // namespace cirrus
