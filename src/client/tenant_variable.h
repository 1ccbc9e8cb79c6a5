#pragma once

#include <cstdlib>
#include <string>

#include "base/error.h"

namespace cirrus::client {

// Returns CIRRUSKV_TENANT, or an empty string if it is unset. An empty value usually comes from a
// script's own unset variable, so it must not select the default tenant.
inline Result<std::string> read_tenant_variable() {
  const char* value = std::getenv("CIRRUSKV_TENANT");
  if (value == nullptr) return std::string();
  if (*value != '\0') return std::string(value);
  return make_error(ErrorCode::invalid_option_value,
                    "CIRRUSKV_TENANT is empty; name a tenant, or unset it");
}

}  // namespace cirrus::client
