#pragma once

#include <cstdio>

#include "base/error.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus::cli {

// Also fails if an earlier write has failed.
inline Status flush_standard_output() {
  if (std::fflush(stdout) != 0) {
    return make_error(ErrorCode::io_error, "cannot write the standard output: {}",
                      describe_errno());
  }
  if (std::ferror(stdout) == 0) return {};
  return make_error(ErrorCode::io_error, "cannot write the standard output, so it is incomplete");
}

}  // namespace cirrus::cli
