#include "simulator/faults/fault_budget.h"

#include <algorithm>

namespace cirrus::simulator {

FaultBudget::FaultBudget(size_t replica_count, size_t coordinator_count)
    : tolerance_(std::min(replica_count - 1, (coordinator_count - 1) / 2)),
      can_restart_all_after_one_loss_(tolerance_ >= 2) {}

bool FaultBudget::exceeds_tolerance(const Zones& lost_zones, Zones restarted_zones) const {
  restarted_zones.insert(lost_zones.begin(), lost_zones.end());
  return !lost_zones.empty() && restarted_zones.size() > tolerance_;
}

bool FaultBudget::is_survivable(const Zones& lost_zones, const Zones& restarted_zones) const {
  if (lost_zones.empty()) return true;
  if (!has_been_replicated_) return false;
  if (lost_zones.size() == 1 && can_restart_all_after_one_loss_) return true;
  return !exceeds_tolerance(lost_zones, restarted_zones);
}

bool FaultBudget::try_restart(const Zones& zones) {
  Zones restarted_zones = restarted_zones_;
  restarted_zones.insert(zones.begin(), zones.end());
  if (!is_survivable(lost_zones_, restarted_zones)) return false;
  restarted_zones_ = std::move(restarted_zones);
  return true;
}

bool FaultBudget::try_lose_data(const std::string& zone) {
  Zones lost_zones = lost_zones_;
  lost_zones.insert(zone);
  if (!is_survivable(lost_zones, restarted_zones_)) return false;
  for (const Zones& zones : reduced_coordinator_sets_) {
    const size_t lost_count =
        std::ranges::count_if(lost_zones, [&](const auto& lost) { return zones.contains(lost); });
    if (zones.contains(zone) && 2 * lost_count >= zones.size()) return false;
  }
  lost_zones_ = std::move(lost_zones);
  return true;
}

bool FaultBudget::try_damage(const std::string& zone) {
  if (!try_lose_data(zone)) return false;
  damaged_zones_.insert(zone);
  return true;
}

void FaultBudget::record_reduced_coordinators(Zones zones) {
  reduced_coordinator_sets_.insert(zones);
  last_coordinator_zones_ = std::move(zones);
}

void FaultBudget::reset() {
  has_been_replicated_ = true;
  restarted_zones_.clear();
  lost_zones_ = damaged_zones_;
  reduced_coordinator_sets_ = {last_coordinator_zones_};
}

}  // namespace cirrus::simulator
