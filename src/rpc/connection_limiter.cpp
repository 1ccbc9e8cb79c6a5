#include "rpc/connection_limiter.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "rpc/server_channel.h"

namespace cirrus::rpc {
namespace {

constexpr size_t kMaxReservedConnectionCount = 16;

// Returns the max-min fair share of `capacity`: what the smaller users leave is divided equally
// among the others.
size_t compute_fair_share(std::vector<size_t> usages, size_t capacity) {
  std::ranges::sort(usages, std::greater());
  for (; usages.size() > 1 && usages.back() * usages.size() < capacity; usages.pop_back()) {
    capacity -= usages.back();
  }
  return capacity / std::max<size_t>(usages.size(), 1);
}

}  // namespace

ConnectionLimiter::ConnectionLimiter(Runtime& runtime, const ClientLimits& limits,
                                     HandshakeQueue& handshake_queue)
    : limits_(limits), handshake_queue_(handshake_queue), tasks_(runtime.get_scheduler()) {
  tasks_.spawn(enforce_memory_limit());
}

// Refusing the new connection would let others exclude the nodes. A silent socket has the least to
// lose, and then, if most handshakes are queued, the last one in the queue. Otherwise the oldest of
// the host with the most handshakes is likely to have stalled.
uint64_t ConnectionLimiter::begin_handshake(ServerChannel& channel, const std::string& host) {
  handshake_channels_.emplace(++last_connection_id_, &channel);
  handshakes_.add_connection(last_connection_id_, host);
  // Handshakes must not take the descriptors that remain for nodes.
  const size_t max_socket_count =
      limits_.max_connection_count + std::max<size_t>(limits_.max_connection_count / 8, 8);
  if (handshakes_.get_size() <=
      std::min(limits_.max_handshake_count, max_socket_count - client_count_)) {
    return last_connection_id_;
  }
  classify_old_handshakes();
  std::optional<uint64_t> suspect_id =
      find_suspect(silent_handshakes_, &ServerChannel::has_client_hello);
  if (!suspect_id.has_value() && 2 * handshake_queue_.get_queued_count() > handshakes_.get_size()) {
    handshake_queue_.reject_last();
    return last_connection_id_;
  }
  if (!suspect_id.has_value())
    suspect_id = find_suspect(anonymous_handshakes_, &ServerChannel::has_identified_hello);
  evict_connection(
      *handshake_channels_.find(suspect_id.value_or(handshakes_.find_eviction_candidate())),
      {ErrorCode::server_overloaded, "too many handshakes"});
  return last_connection_id_;
}

// A socket is a suspect if it lacks a ClientHello, or an identified one, although a quarter of the
// limit has been accepted since. Unlike a timeout, that grace period does not depend on the rate of
// connections.
void ConnectionLimiter::classify_old_handshakes() {
  const uint64_t end_id = last_connection_id_ - handshakes_.get_size() / 4;
  for (auto entry = handshake_channels_.upper_bound(last_examined_id_);
       entry != handshake_channels_.end() && entry->first < end_id; ++entry) {
    const auto& [id, channel] = *entry;
    last_examined_id_ = id;
    if (!channel->has_client_hello())
      silent_handshakes_.add_connection(id, handshakes_.get_host(id));
    if (!channel->has_identified_hello())
      anonymous_handshakes_.add_connection(id, handshakes_.get_host(id));
  }
}

std::optional<uint64_t> ConnectionLimiter::find_suspect(HandshakeSet& suspects,
                                                        bool (ServerChannel::*is_cleared)() const) {
  while (suspects.get_size() > 0) {
    const uint64_t connection_id = suspects.find_eviction_candidate();
    if (!(handshake_channels_.at(connection_id)->*is_cleared)()) return connection_id;
    suspects.remove_connection(connection_id);
  }
  return std::nullopt;
}

void ConnectionLimiter::end_handshake(uint64_t connection_id) {
  handshake_channels_.erase(connection_id);
  handshakes_.remove_connection(connection_id);
  silent_handshakes_.remove_connection(connection_id);
  anonymous_handshakes_.remove_connection(connection_id);
}

void ConnectionLimiter::update_orphaned_bytes(const Principal& principal, size_t previous_bytes,
                                              size_t byte_count) {
  const GroupId group_id = get_group_id(principal);
  size_t& group_bytes = orphaned_bytes_[group_id];
  group_bytes = group_bytes - previous_bytes + byte_count;
  total_orphaned_bytes_ = total_orphaned_bytes_ - previous_bytes + byte_count;
  if (group_bytes == 0) orphaned_bytes_.erase(group_id);
}

Status ConnectionLimiter::check_orphaned_bytes(const Principal& principal) const {
  const size_t max_bytes = limits_.max_memory_bytes / 4;
  if (total_orphaned_bytes_ <= max_bytes) return {};
  const auto group = orphaned_bytes_.find(get_group_id(principal));
  if (group == orphaned_bytes_.end() || group->second <= max_bytes / orphaned_bytes_.size()) {
    return {};
  }
  return make_error(ErrorCode::server_overloaded,
                    "closed connections of this credential's scope still have {} bytes of pending "
                    "requests",
                    group->second);
}

Status ConnectionLimiter::check_stream_capacity(const ServerChannel& channel,
                                                size_t connection_stream_bytes) {
  constexpr size_t kMinShareBytes = 4 * kRequestOverheadBytes;
  const size_t max_bytes = limits_.max_memory_bytes / 8 * 5;
  const size_t share_bytes = limits_.max_memory_bytes / 32 / std::max<size_t>(client_count_, 1);
  if (stream_bytes_ < max_bytes ||
      connection_stream_bytes < std::max(share_bytes, kMinShareBytes)) {
    return {};
  }
  if (stream_bytes_ < max_bytes + limits_.max_memory_bytes / 32 * 3 &&
      channel.get_stream_memory_bytes() < find_stream_share(channel.get_principal(), max_bytes)) {
    return {};
  }
  return make_error(ErrorCode::too_many_watches,
                    "the open streams of the node's clients have reached the limit of {} bytes",
                    max_bytes);
}

// Divides `max_bytes` among the groups, and each group's share among its connections. That visits
// all connections, so it is repeated only after a proportional number of changes.
size_t ConnectionLimiter::find_stream_share(const Principal& principal, size_t max_bytes) {
  constexpr size_t kConnectionsPerChange = 16;
  const GroupId group_id = get_group_id(principal);
  if (stream_change_count_ > client_count_ / kConnectionsPerChange ||
      !stream_shares_.contains(group_id)) {
    std::vector<size_t> group_bytes;
    group_bytes.reserve(groups_.size());
    for (const auto& [id, connections] : groups_) {
      const std::vector<size_t> byte_counts = list_stream_bytes(connections);
      group_bytes.push_back(std::reduce(byte_counts.begin(), byte_counts.end()));
    }
    const size_t group_share = compute_fair_share(std::move(group_bytes), max_bytes);
    stream_shares_.clear();
    for (const auto& [id, connections] : groups_) {
      stream_shares_[id] = compute_fair_share(list_stream_bytes(connections), group_share);
    }
    stream_change_count_ = 0;
  }
  return stream_shares_[group_id];
}

std::vector<size_t> ConnectionLimiter::list_stream_bytes(const Connections& connections) {
  std::vector<size_t> byte_counts;
  byte_counts.reserve(connections.size());
  for (const auto& [id, channel] : connections) {
    byte_counts.push_back(channel->get_stream_memory_bytes());
  }
  return byte_counts;
}

Status ConnectionLimiter::admit_client(uint64_t connection_id, ServerChannel& channel) {
  const GroupId group_id = get_group_id(channel.get_principal());
  if (client_count_ >= limits_.max_connection_count) {
    const Error error = make_error(ErrorCode::server_overloaded,
                                   "the node has reached its limit of {} client connections",
                                   limits_.max_connection_count);
    // An operator must get in beside administrative applications, even if every tenant has only
    // one connection.
    const auto get_reserved_count = [this](const GroupId& id) {
      return id.first == Access::administrator
                 ? std::clamp<size_t>(limits_.max_connection_count / 8, 1,
                                      kMaxReservedConnectionCount)
                 : 0;
    };
    const auto get_eviction_rank = [&](const auto& group) {
      return group.second.size() > get_reserved_count(group.first) ? group.second.size() : 0;
    };
    const auto own_group = groups_.find(group_id);
    const size_t own_count = own_group == groups_.end() ? 0 : own_group->second.size();
    const size_t own_rank = own_count < get_reserved_count(group_id) ? 0 : own_count + 1;
    const auto largest_group = std::ranges::max_element(groups_, {}, get_eviction_rank);
    if (get_eviction_rank(*largest_group) <= own_rank) return error;
    evict_connection(*largest_group->second.rbegin(), error);
  }
  end_handshake(connection_id);
  groups_[group_id].emplace(connection_id, &channel);
  ++client_count_;
  return {};
}

void ConnectionLimiter::remove_connection(uint64_t connection_id, const Principal& principal) {
  end_handshake(connection_id);
  const auto group = groups_.find(get_group_id(principal));
  if (group == groups_.end()) return;
  client_count_ -= group->second.erase(connection_id);
  if (group->second.empty()) groups_.erase(group);
}

ConnectionLimiter::GroupId ConnectionLimiter::get_group_id(const Principal& principal) {
  return {principal.access, principal.tenant};
}

void ConnectionLimiter::evict_connection(Connections::value_type connection, const Error& error) {
  const auto [connection_id, channel] = connection;
  remove_connection(connection_id, channel->get_principal());
  channel->evict(error);
}

// Runs as a task of its own, because no channel is then in the middle of using its buffers.
Task<> ConnectionLimiter::enforce_memory_limit() {
  // The margin below the limit spaces the measurements.
  const size_t target_bytes = limits_.max_memory_bytes / 4 * 3;
  while (true) {
    while (estimated_bytes_ <= limits_.max_memory_bytes) co_await memory_exceeded_.wait();
    if (measure_total_memory() > target_bytes) release_empty_buffers();
    while ((estimated_bytes_ = measure_total_memory()) > target_bytes) {
      shrink_largest_group(estimated_bytes_ - target_bytes);
    }
  }
}

size_t ConnectionLimiter::measure_memory(const Connections& connections) {
  size_t byte_count = 0;
  for (const auto& [id, channel] : connections) byte_count += channel->get_memory_bytes();
  return byte_count;
}

size_t ConnectionLimiter::measure_total_memory() const {
  size_t byte_count = 0;
  for (const auto& [id, connections] : groups_) byte_count += measure_memory(connections);
  return byte_count;
}

void ConnectionLimiter::release_empty_buffers() {
  for (const auto& [group_id, connections] : groups_) {
    for (const auto& [id, channel] : connections) channel->release_empty_buffers();
  }
}

// Evicts the group's largest connections. It stops after a quarter of the group's memory, because
// another group may be the largest by then.
void ConnectionLimiter::shrink_largest_group(size_t excess_bytes) {
  const Connections& group = std::ranges::max_element(groups_, {}, [](const auto& entry) {
                               return measure_memory(entry.second);
                             })->second;
  const size_t required_bytes = std::min(excess_bytes, measure_memory(group) / 4);
  std::vector<std::pair<uint64_t, ServerChannel*>> candidates(group.begin(), group.end());
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const auto& entry) { return entry.second->get_memory_bytes(); });
  size_t released_bytes = 0;
  for (const auto& [id, channel] : candidates) {
    released_bytes += channel->get_memory_bytes();
    evict_connection({id, channel},
                     make_error(ErrorCode::server_overloaded,
                                "the node's clients exceed their memory limit of {} bytes, and "
                                "this connection holds {} bytes of requests and replies",
                                limits_.max_memory_bytes, channel->get_memory_bytes()));
    if (released_bytes >= required_bytes) return;
  }
}

}  // namespace cirrus::rpc
