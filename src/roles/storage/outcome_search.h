#pragma once

#include "protocol/storage_messages.h"
#include "roles/storage/row_reader.h"

namespace cirrus::storage {

// Searches an outcome bucket for a commit id.
Task<Result<FindOutcomeReply>> find_outcome(RowReader& reader, FindOutcomeRequest request);

}  // namespace cirrus::storage
