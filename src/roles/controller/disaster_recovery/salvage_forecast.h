#pragma once

#include <set>

#include "protocol/salvage_messages.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/log_fence.h"

namespace cirrus::controller {

struct ForecastResult {
  SalvageForecast forecast;
  // The listed teams that take commits. Their losses can grow while their ids stay the same, so the
  // operator must not see `forecast` unless this is empty.
  std::set<TeamId> writable_teams;
};

// Returns the losses that a salvage would list if a forced recovery continued from the running
// logs now, and the ranges that would lack a version which some node knows to be committed.
// It changes nothing, and fences the last generation only if `has_generation_ended`.
// Requires: the register has a generation.
Task<Result<ForecastResult>> forecast_salvage(ControllerContext context, bool has_generation_ended,
                                              bool may_omit_log_groups);

// The same for a recovery that has chosen `point` from `fence`. `state` is the register's value,
// with the logs of earlier generations that the recovery gives up.
Task<Result<SalvageForecast>> forecast_salvage_at(ControllerContext context, ClusterState state,
                                                  const LogFence& fence, RecoveryPoint point);

}  // namespace cirrus::controller
