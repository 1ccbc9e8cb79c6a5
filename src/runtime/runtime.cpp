#include "runtime/runtime.h"

namespace cirrus {

Task<Status> Runtime::log_reliably(std::string_view event, std::vector<std::string> messages) {
  for (const std::string& message : messages) log(Severity::info, event, "{}", message);
  co_return Status();
}

}  // namespace cirrus
