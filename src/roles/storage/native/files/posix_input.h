#pragma once

#include "roles/storage/native/files/environment.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus::native_engine {

// `file` is open for reading at `access_path`. Errors show `display_path`.
std::unique_ptr<TableInput> make_posix_input(FileDescriptor file, const std::string& access_path,
                                             std::string display_path, IoCallTimer& timer);

}  // namespace cirrus::native_engine
