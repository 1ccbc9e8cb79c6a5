#pragma once

#include "cli/duration_option.h"
#include "cli/secret_files.h"

namespace cirrus::cli {

inline void add_lifetime_option(CLI::App& command, int64_t& lifetime_seconds) {
  lifetime_seconds = kDefaultCredentialLifetime.count();
  add_duration_option(command, "--valid-for", lifetime_seconds,
                      "Such as 12h or 30d; by default 365d");
}

}  // namespace cirrus::cli
