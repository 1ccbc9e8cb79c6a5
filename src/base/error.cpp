#include "base/error.h"

namespace cirrus {

ErrorDefinition get_error_definition(ErrorCode code) {
  switch (code) {
#define CIRRUS_ERROR(name, number, error_class, description) \
  case ErrorCode::name:                                      \
    return {#name, ErrorClass::error_class, description};
#include "base/error_catalog.inc"
#undef CIRRUS_ERROR
  }
  return {"unknown_error", ErrorClass::permanent, "The error code is not in the catalog"};
}

std::string Error::to_string() const {
  const ErrorDefinition definition = get_error_definition(code);
  return fmt::format("{}: {}", definition.name, message.empty() ? definition.description : message);
}

}  // namespace cirrus
