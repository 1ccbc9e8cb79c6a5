#pragma once

// Whoever can write to a store without a key can give any content a valid checksum. These checks
// establish what the readers assert or rely on, so that such content ends no process.

#include "backup/manifest.h"

namespace cirrus::backup {

// Each fails with data_corrupt.
Status validate_manifest(const Manifest& manifest);
Status validate_page_table(const PageTable& table, const PageObject& pages);
Status validate_mutation(const MutationView& mutation);

}  // namespace cirrus::backup
