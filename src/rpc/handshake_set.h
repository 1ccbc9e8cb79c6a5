#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/hash_map.h"

namespace cirrus::rpc {

// Connections with an unfinished handshake, by host. A lower connection id is older.
class HandshakeSet {
 public:
  size_t get_size() const { return hosts_.size(); }
  const std::string& get_host(uint64_t connection_id) const { return hosts_.at(connection_id); }

  void add_connection(uint64_t connection_id, const std::string& host);
  // Has no effect on an absent connection.
  void remove_connection(uint64_t connection_id);

  // Returns the oldest connection of the host that has the most. Requires: get_size() > 0.
  uint64_t find_eviction_candidate() const { return -host_ranks_.rbegin()->second; }

 private:
  HashMap<uint64_t, std::string> hosts_;                   // By connection id.
  std::map<std::string, std::set<uint64_t>> connections_;  // By host; no set is empty.
  // The connection count and the negated oldest connection id of each host.
  std::set<std::pair<size_t, int64_t>> host_ranks_;
};

}  // namespace cirrus::rpc
