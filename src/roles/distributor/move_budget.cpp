#include "roles/distributor/move_budget.h"

#include <algorithm>

namespace cirrus::distributor {
namespace {

// Storage nodes count each KiB that they serve as one operation.
constexpr double kBytesPerOperation = kKibibyte;

}  // namespace

void MoveBudget::record_traffic(const std::map<TeamId, double>& traffic_by_team,
                                double fair_traffic, double max_bytes, Instant now) {
  const double seconds = to_seconds(now - update_time_.value_or(now));
  update_time_ = now;
  std::map<TeamId, double> bytes_by_team;
  for (const auto& [team, traffic] : traffic_by_team) {
    const double earned_bytes = (traffic - fair_traffic) * seconds * kBytesPerOperation;
    bytes_by_team[team] = std::clamp(bytes_by_team_[team] + earned_bytes, 0.0, max_bytes);
  }
  bytes_by_team_ = std::move(bytes_by_team);
}

}  // namespace cirrus::distributor
