#pragma once

#include <gtest/gtest.h>

#include <set>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

inline constexpr NodeCapabilities kStateless{.stateless = true, .log = false, .storage = false};
inline constexpr NodeCapabilities kLog{.stateless = false, .log = true, .storage = false};
inline constexpr NodeCapabilities kStorage{.stateless = false, .log = false, .storage = true};

// A NodeRegistry whose nodes send a heartbeat on each tick until they are silenced.
class RegistryFixture : public testing::Test {
 protected:
  // Node ids count from 1. By default each node has its own zone.
  NodeId add_node(NodeCapabilities capabilities = {}, std::string zone = {}) {
    const NodeId id = reports.size() + 1;
    reports[id] = {.node = {id,
                            {"10.0.0.1", static_cast<uint16_t>(id)},
                            zone.empty() ? fmt::format("zone-{}", id) : zone},
                   .boot_id = 1,
                   .capabilities = capabilities,
                   .disk_space = {100 * kGibibyte, 50 * kGibibyte}};
    sessions[id] = registry.open_session(reports[id]);
    return id;
  }

  void add_nodes(size_t count, NodeCapabilities capabilities = {}) {
    for (size_t index = 0; index < count; ++index) add_node(capabilities);
  }

  void disconnect_node(NodeId node) { registry.close_session(node, sessions[node]); }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += options.tick_interval) {
      registry.advance_clock(options.tick_interval);
      for (const auto& [id, report] : reports) {
        if (!silent_nodes.contains(id)) registry.record_heartbeat(report);
      }
    }
  }

  const NodeRecord& get_record(NodeId node) const { return *registry.find_node(node); }

  ControllerOptions options;
  NodeRegistry registry{options};
  Random random{1};
  std::map<NodeId, NodeReport> reports;
  std::map<NodeId, SessionId> sessions;
  std::set<NodeId> silent_nodes;
};

}  // namespace cirrus::controller
