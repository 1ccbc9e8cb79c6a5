#pragma once

// How every command names an object store.

#include <string>

#include "backup/repository.h"
#include "cli/command.h"

namespace cirrus::cli {

struct StoreOptions {
  std::string url;
  std::optional<std::string> key_file_path;
};

CLI::Option* add_key_file_option(CLI::App& command, StoreOptions& options);
// Adds the positional URL and --key-file.
void add_store_options(CLI::App& command, StoreOptions& options);

// Reads the key file, and for S3 the AWS_* variables.
Result<backup::StoreAccess> load_store_access(const StoreOptions& options);

}  // namespace cirrus::cli
