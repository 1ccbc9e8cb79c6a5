#pragma once

// What the audit events say about changes of the whole cluster.

#include "cluster/audit/audit_log.h"
#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/salvage_messages.h"

namespace cirrus {

ChangeDescriptions describe_configuration(const ConfigureRequest& request);
ChangeDescriptions describe_creation(const CreateClusterRequest& request);
ChangeDescriptions describe_forced_coordinators(const ForceCoordinatorsRequest& request);
ChangeDescriptions describe_plan_acceptance(const AcceptRecoveryPlanRequest& request);

}  // namespace cirrus
