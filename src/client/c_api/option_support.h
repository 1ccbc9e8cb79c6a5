#pragma once

// What this library does with each of FoundationDB's options. docs/compatibility.md has the list.

#include "client/c_api/conversions.h"

namespace cirrus::c_api {

enum class OptionSupport : uint8_t {
  implemented,
  ignored,  // No result and no security property depends on it.
  refused,  // It promises behavior that CirrusKV lacks.
  unknown,
};

OptionSupport get_option_support(FDBNetworkOption option);
OptionSupport get_option_support(FDBDatabaseOption option);
OptionSupport get_option_support(FDBTransactionOption option);

// Fails with unsupported_operation for a refused option, and invalid_option for an unknown one.
template <typename Option>
Status check_option_support(Option option) {
  const OptionSupport support = get_option_support(option);
  if (support == OptionSupport::refused) return Error{ErrorCode::unsupported_operation, {}};
  if (support == OptionSupport::unknown) return Error{ErrorCode::invalid_option, {}};
  return {};
}

}  // namespace cirrus::c_api
