#pragma once

// The shell's commands that read and write keys. Each returns its output. The caller has checked
// the number of arguments.

#include <span>
#include <string>

#include "client/transaction.h"

namespace cirrus::cli {

Task<Result<std::string>> get_value(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> get_range(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> get_reverse_range(Transaction& transaction,
                                            std::span<const Bytes> arguments);
Task<Result<std::string>> set_value(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> get_time_to_live(Transaction& transaction,
                                           std::span<const Bytes> arguments);
Task<Result<std::string>> add_number(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> clear_key(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> clear_range(Transaction& transaction, std::span<const Bytes> arguments);
Task<Result<std::string>> get_changes(Transaction& transaction, std::span<const Bytes> arguments);

}  // namespace cirrus::cli
