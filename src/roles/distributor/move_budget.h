#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus::distributor {

// The bytes that each team may move away to shed traffic. A team earns them by serving excess
// operations, so a move starts only once the imbalance has cost about as much as the move will.
// A small hot shard thus leaves at once, and a short burst moves no large one.
class MoveBudget {
 public:
  // Credits each team with its traffic above `fair_traffic` since the previous call, and debits
  // it with any shortfall.
  void record_traffic(const std::map<TeamId, double>& traffic_by_team, double fair_traffic,
                      double max_bytes, Instant now);

  double get_available_bytes(TeamId team) const { return bytes_by_team_.at(team); }
  void spend_bytes(TeamId team, double byte_count) { bytes_by_team_.at(team) -= byte_count; }

 private:
  std::map<TeamId, double> bytes_by_team_;
  std::optional<Instant> update_time_;
};

}  // namespace cirrus::distributor
