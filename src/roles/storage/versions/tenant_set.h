#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/hash_map.h"
#include "roles/storage/rows/row.h"

namespace cirrus::storage {

// The live tenants, with the changes that may still be rolled back or are not yet persisted.
class TenantSet {
 public:
  struct Change {
    Version version = 0;
    TenantId tenant = 0;
    bool is_removal = false;
  };

  explicit TenantSet(const std::vector<TenantId>& tenants) {
    for (const TenantId tenant : tenants) removal_versions_.emplace(tenant, kNever);
  }

  // A tenant reads as empty at the versions before its creation.
  bool contains(TenantId tenant, Version version) const {
    const auto position = removal_versions_.find(tenant);
    return position != removal_versions_.end() && version < position->second;
  }

  std::vector<TenantId> list_tenants(Version version) const {
    std::vector<TenantId> tenants;
    for (const auto& [tenant, removal_version] : removal_versions_) {
      if (version < removal_version) tenants.push_back(tenant);
    }
    std::ranges::sort(tenants);
    return tenants;
  }

  void prefetch(TenantId tenant) const {
    const auto position = removal_versions_.find(tenant);
    if (position != removal_versions_.end()) __builtin_prefetch(&position->second);
  }

  void add(TenantId tenant, Version version) {
    if (removal_versions_.emplace(tenant, kNever).second) changes_.push_back({version, tenant});
  }

  void remove(TenantId tenant, Version version) {
    if (!contains(tenant, version)) return;
    removal_versions_[tenant] = version;
    changes_.push_back({version, tenant, true});
  }

  void roll_back(Version version) {
    for (; !changes_.empty() && changes_.back().version > version; changes_.pop_back()) {
      if (changes_.back().is_removal) {
        removal_versions_[changes_.back().tenant] = kNever;
      } else {
        removal_versions_.erase(changes_.back().tenant);
      }
    }
  }

  // Returns the net change of each tenant through `version`, which becomes the oldest readable.
  HashMap<TenantId, Change> take_changes_through(Version version) {
    HashMap<TenantId, Change> taken;
    for (; !changes_.empty() && changes_.front().version <= version; changes_.pop_front()) {
      const Change& change = changes_.front();
      taken[change.tenant] = change;
      if (change.is_removal) removal_versions_.erase(change.tenant);
    }
    return taken;
  }

 private:
  HashMap<TenantId, Version> removal_versions_;
  std::deque<Change> changes_;
};

}  // namespace cirrus::storage
