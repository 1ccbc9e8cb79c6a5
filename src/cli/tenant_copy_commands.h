#pragma once

#include "cli/command.h"

namespace cirrus::cli {

// Adds `clone`, `export` and `import` to the group `tenant`.
void add_tenant_copy_commands(CommandSet& group);

}  // namespace cirrus::cli
