#pragma once

#include "backup/repository.h"

namespace cirrus::backup {

struct VerificationReport {
  std::vector<RestorableWindow> windows;  // Oldest first.
  uint64_t object_count = 0;
  uint64_t byte_count = 0;  // Of the data objects.
  uint64_t problem_count = 0;
};

// Reads every object that a window needs, and checks that the manifests form a chain and that each
// complete pass covers all keys. It calls `report_problem` for each missing or damaged object, and
// keeps `report` current. It fails only if the store does.
Task<Status> verify_backup(const Repository& repository, VerificationReport& report,
                           std::function<void(const Error&)> report_problem);

}  // namespace cirrus::backup
