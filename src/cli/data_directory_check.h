#pragma once

#include "runtime/runtime.h"

namespace cirrus::cli {

// Fails if the data directory was replaced, or if a role's directory is on another mount. Blocks.
Status check_data_directory(FileSystem& file_system);

// Repeats that check, and ends the process when it fails.
Task<> exit_on_replaced_directory(Runtime& runtime);

// Blocking. Makes the node's entries in its data directory private to their owner. Earlier versions
// created files with mode 0644, and a copy may have changed the modes.
void restrict_file_modes(Runtime& runtime);

}  // namespace cirrus::cli
