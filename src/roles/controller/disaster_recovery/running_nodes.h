#pragma once

#include "cluster/disaster_recovery/salvage_sources.h"
#include "roles/controller/controller_context.h"

namespace cirrus::controller {

inline bool is_running(const NodeRegistry& registry, NodeId node) {
  const NodeRecord* record = registry.find_node(node);
  return record != nullptr && (registry.is_alive(*record) || registry.is_relayed(*record));
}

// Returns the running ones, without descriptions.
inline CopyInventory list_storage_nodes(const NodeRegistry& registry) {
  CopyInventory copies;
  for (const auto& [id, record] : registry.get_records()) {
    if (record.report.storage.has_value() && is_running(registry, id))
      copies[id] = {.holder = {.node = record.report.node},
                    .has_quarantined_data = record.report.quarantined_directory_count > 0};
  }
  return copies;
}

}  // namespace cirrus::controller
