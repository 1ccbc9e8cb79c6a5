#pragma once

#include "protocol/storage_messages.h"
#include "roles/storage/reads/row_reader.h"
#include "roles/storage/reads/turn_scheduler.h"

namespace cirrus::storage {

// Searches an outcome bucket for a commit id, within the turn budget of the requesting `tenant`.
Task<Result<FindOutcomeReply>> find_outcome(RowReader& reader, TurnScheduler& turns,
                                            TenantId tenant, FindOutcomeRequest request);

}  // namespace cirrus::storage
