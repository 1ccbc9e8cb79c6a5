#include "rpc/handshake_set.h"

namespace cirrus::rpc {
namespace {

std::pair<size_t, int64_t> get_host_rank(const std::set<uint64_t>& handshakes) {
  return {handshakes.size(), -static_cast<int64_t>(*handshakes.begin())};
}

}  // namespace

void HandshakeSet::add_connection(uint64_t connection_id, const std::string& host) {
  std::set<uint64_t>& handshakes = connections_[host];
  if (!handshakes.empty()) host_ranks_.erase(get_host_rank(handshakes));
  handshakes.insert(connection_id);
  host_ranks_.insert(get_host_rank(handshakes));
  hosts_.emplace(connection_id, host);
}

void HandshakeSet::remove_connection(uint64_t connection_id) {
  const auto host = hosts_.find(connection_id);
  if (host == hosts_.end()) return;
  std::set<uint64_t>& handshakes = connections_.at(host->second);
  host_ranks_.erase(get_host_rank(handshakes));
  handshakes.erase(connection_id);
  if (handshakes.empty()) {
    connections_.erase(host->second);
  } else {
    host_ranks_.insert(get_host_rank(handshakes));
  }
  hosts_.erase(host);
}

}  // namespace cirrus::rpc
