#pragma once

#include "protocol/backup_messages.h"

namespace cirrus {

// Returns a sentence for `cirruskv status` if the backup is suspended, fails or lags.
std::optional<std::string> describe_backup_problem(const BackupStatus& status);

}  // namespace cirrus
