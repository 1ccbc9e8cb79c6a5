#pragma once

#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus {

// Creates or atomically replaces a file that an operator manages and several processes may write.
// Follows symbolic links, and keeps the file's mode, and its owner and group where permitted.
// A writable file that no rename can replace is overwritten, and may briefly end in empty lines.
// A new file takes those attributes from `template_path`, if that exists.
// Deletes the temporary files that writers of `path` have left when they exited.
Status replace_shared_file(const std::string& path, BytesView content,
                           const std::string& template_path = {});

}  // namespace cirrus
