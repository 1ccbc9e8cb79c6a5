#pragma once

#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {

// Locks a data directory for an offline command, which fails while its node runs. Root also becomes
// the owner of the node's files, because the node's user could not open files that root replaces.
Status lock_offline_directory(PosixFileSystem& file_system);

}  // namespace cirrus::cli
