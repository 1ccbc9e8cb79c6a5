#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "rpc/channel.h"
#include "rpc/handshake_set.h"
#include "runtime/task_group.h"

namespace cirrus::rpc {

class ServerChannel;

// Enforces the ClientLimits that span connections. The clients of one tenant form a group, and so
// do the administrators. At a limit the largest group loses connections, so no group can exclude
// another. A node's connection counts only during its handshake.
class ConnectionLimiter {
 public:
  ConnectionLimiter(Runtime& runtime, const ClientLimits& limits, HandshakeQueue& handshake_queue);

  // Returns the id of the new connection. At a limit, ends another handshake.
  uint64_t begin_handshake(ServerChannel& channel, const std::string& host);

  // Ends the handshake of a client. Fails with server_overloaded if no connection is available.
  Status admit_client(uint64_t connection_id, ServerChannel& channel);

  // Has no effect on a connection that is not counted.
  void remove_connection(uint64_t connection_id, const Principal& principal);

  // Reports that a client's memory has grown. Releases need no report, because the limiter
  // measures all clients whenever the sum of the reports reaches the limit.
  void record_allocation(size_t byte_count) {
    estimated_bytes_ += byte_count;
    if (estimated_bytes_ > limits_.max_memory_bytes) memory_exceeded_.notify_all();
  }

  // Reports a change in the size of the requests that roles still hold for one closed connection.
  void update_orphaned_bytes(const Principal& principal, size_t previous_bytes, size_t byte_count);

  // No eviction frees such requests. While they exceed a quarter of max_memory_bytes, this fails
  // with server_overloaded for each group that has more than an equal share of that quarter.
  Status check_orphaned_bytes(const Principal& principal) const;

  void add_stream(size_t byte_count) {
    stream_bytes_ += byte_count;
    ++stream_change_count_;
  }
  void remove_stream(size_t byte_count) {
    stream_bytes_ -= byte_count;
    ++stream_change_count_;
  }

  // Keeps lasting streams below the level at which connections are closed. While all streams take
  // 5/8 of max_memory_bytes, this fails with too_many_watches unless `connection_stream_bytes` is
  // within the connection's share of a reserve. A further 3/32 admit connections below their fair
  // share, to which the others yield when they renew their streams.
  Status check_stream_capacity(const ServerChannel& channel, size_t connection_stream_bytes);

 private:
  using GroupId = std::pair<Access, uint64_t>;
  using Connections = std::map<uint64_t, ServerChannel*>;  // By id, so the oldest is first.

  static GroupId get_group_id(const Principal& principal);
  static size_t measure_memory(const Connections& connections);
  static std::vector<size_t> list_stream_bytes(const Connections& connections);
  size_t find_stream_share(const Principal& principal, size_t max_bytes);
  void classify_old_handshakes();
  // Returns the eviction candidate of `suspects`, after it has removed those that are `is_cleared`.
  std::optional<uint64_t> find_suspect(HandshakeSet& suspects,
                                       bool (ServerChannel::*is_cleared)() const);
  void end_handshake(uint64_t connection_id);
  void evict_connection(Connections::value_type connection, const Error& error);
  Task<> enforce_memory_limit();
  size_t measure_total_memory() const;
  void release_empty_buffers();
  void shrink_largest_group(size_t excess_bytes);

  const ClientLimits& limits_;
  HandshakeQueue& handshake_queue_;
  uint64_t last_connection_id_ = 0;
  Connections handshake_channels_;
  HandshakeSet handshakes_;
  // Includes each handshake up to `last_examined_id_` that lacks a ClientHello.
  HandshakeSet silent_handshakes_;
  // The same for those that lack an identified one.
  HandshakeSet anonymous_handshakes_;
  uint64_t last_examined_id_ = 0;
  std::map<GroupId, size_t> orphaned_bytes_;  // No value is 0.
  size_t total_orphaned_bytes_ = 0;
  std::map<GroupId, Connections> groups_;  // No group is empty.
  size_t client_count_ = 0;
  size_t stream_bytes_ = 0;
  std::map<GroupId, size_t> stream_shares_;  // The bytes for each connection of a group.
  size_t stream_change_count_ = 0;           // Since stream_shares_ was computed.
  size_t estimated_bytes_ = 0;               // An upper bound of the clients' memory.
  Condition memory_exceeded_;
  TaskGroup tasks_;
};

}  // namespace cirrus::rpc
