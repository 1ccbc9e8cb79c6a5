#pragma once

#include <cstddef>
#include <set>
#include <string>

namespace cirrus::simulator {

// Decides which faults the cluster must survive, by zone, since it was last fully replicated.
// Faults that leave processes running (pauses, partitions, slow disks) are always allowed.
//
//   Zones with lost data     Zones restarted, those included    Allowed
//   0                        any                                yes
//   1                        any                                with 3 replicas and 5 coordinators
//   up to the tolerance      up to the tolerance                yes
//
// Restarts count because a restarted log or coordinator cannot vouch for its own disk, and so
// needs more of its peers. In the second row, the cluster may therefore wait for the lost disks
// until an operator acts. It must lose nothing even then.
class FaultBudget {
 public:
  using Zones = std::set<std::string>;

  FaultBudget(size_t replica_count, size_t coordinator_count);

  // The number of zones that may fail for good.
  size_t get_tolerance() const { return tolerance_; }

  // Each records the fault and returns true, or else changes nothing.
  bool try_restart(const Zones& zones);
  bool try_lose_data(const std::string& zone);

  // For damage that may stay undetected: it counts until forget_damage().
  bool try_damage(const std::string& zone);
  void forget_damage(const std::string& zone) { damaged_zones_.erase(zone); }

  // A drain can shrink the coordinator set without a fault. Until the next reset() after a later
  // call, lost zones must stay a minority of `zones`. An empty set adds no limit.
  void record_reduced_coordinators(Zones zones);

  bool has_damage() const { return !damaged_zones_.empty(); }

  bool may_need_operator() const { return exceeds_tolerance(lost_zones_, restarted_zones_); }

  // Call when the cluster is fully replicated and no fault is active.
  void reset();

 private:
  bool exceeds_tolerance(const Zones& lost_zones, Zones restarted_zones) const;
  bool is_survivable(const Zones& lost_zones, const Zones& restarted_zones) const;

  size_t tolerance_;
  bool can_restart_all_after_one_loss_;
  bool has_been_replicated_ = false;
  Zones restarted_zones_;
  Zones lost_zones_;
  Zones damaged_zones_;
  Zones last_coordinator_zones_;
  std::set<Zones> reduced_coordinator_sets_;
};

}  // namespace cirrus::simulator
