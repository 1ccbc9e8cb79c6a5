#pragma once

#include "protocol/node_messages.h"

namespace cirrus {

// Whether the node has yet to open its stored copy. It serves its other roles meanwhile, but its
// report says nothing about that copy, which may be the last or the newest one.
inline bool is_opening_storage(const NodeReport& report) {
  return report.capabilities.storage && !report.storage.has_value();
}

// Completes the phrase "waiting for".
inline std::string describe_opening_wait(const Address& node) {
  return fmt::format("storage node {} to open its copy; stop it if it hangs", node.to_string());
}

}  // namespace cirrus
