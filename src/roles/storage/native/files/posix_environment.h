#pragma once

#include "roles/storage/native/files/environment.h"

namespace cirrus::native_engine {

// Uses the page cache, direct reads, hard links, threads and the clock. Its memory_only reads
// report their missed blocks to MissedBlocks. Requires: the files are the operating system's.
std::shared_ptr<Environment> make_posix_environment(FileSystem& file_system);

}  // namespace cirrus::native_engine
