#include "client/connection/proxy_caller.h"

#include <algorithm>

#include "base/checksum.h"
#include "protocol/link_messages.h"

namespace cirrus::client {

ProxyCaller::ProxyCaller(rpc::Transport& transport, ViewFollower& follower,
                         const DatabaseOptions& options, RoleKind role)
    : transport_(transport),
      follower_(follower),
      options_(options),
      role_(role),
      hash_seed_(transport.get_runtime().get_random().draw_bits()) {}

std::optional<size_t> ProxyCaller::choose_instance() {
  const std::span<const rpc::Endpoint> instances = get_instances();
  if (instances.empty()) return std::nullopt;
  const Instant now = transport_.get_runtime().get_time();

  // A few busy clients must spread their commits over the proxies, but many quiet ones must each
  // keep to one connection. The other roles see few requests.
  constexpr uint32_t kTurnsPerChoice = 256;
  const bool is_new_turn = std::exchange(choice_time_, now) != now;
  if (role_ == RoleKind::commit_proxy && is_new_turn && ++turn_count_ % kTurnsPerChoice == 0) {
    set_hash_seed(transport_.get_runtime().get_random().draw_bits());
  }

  const bool is_resized = std::exchange(instance_count_, instances.size()) != instances.size();
  if (is_resized || instances[index_].service != service_ || selector_.is_avoided(service_, now)) {
    index_ = find_preferred_instance(hash_seed_, now);
    service_ = instances[index_].service;
  }
  return index_;
}

// One commit proxy has only a few MiB in flight, which would limit a bulk writer.
void ProxyCaller::record_sent_bytes(size_t byte_count) {
  sent_byte_count_ += byte_count;
  if (sent_byte_count_ >= kMebibyte && instance_count_ > 1) {
    set_hash_seed(transport_.get_runtime().get_random().draw_bits());
  }
}

Task<> ProxyCaller::move_to_another_instance() {
  if (get_instances().empty() || std::exchange(is_moving_, true)) co_return;
  const uint64_t hash_seed = transport_.get_runtime().get_random().draw_bits();
  const size_t index = find_preferred_instance(hash_seed, transport_.get_runtime().get_time());
  auto ping = transport_.call({get_instances()[index].address, kLinkService}, PingRequest{});
  const auto reply = co_await ping;
  if (reply.is_ok()) set_hash_seed(hash_seed);
  is_moving_ = false;
}

void ProxyCaller::set_hash_seed(uint64_t hash_seed) {
  hash_seed_ = hash_seed;
  service_ = 0;
  sent_byte_count_ = 0;
}

// Rendezvous hashing of the addresses lets a client keep its connection across a recovery. No
// choice depends on the previous one: in an outage all clients end up at the instance that hangs,
// and would otherwise stay together afterwards.
size_t ProxyCaller::find_preferred_instance(uint64_t hash_seed, Instant now) const {
  const std::span<const rpc::Endpoint> instances = get_instances();
  const auto get_rank = [hash_seed](const rpc::Endpoint& instance) {
    return compute_checksum(encode_big_endian(hash_seed) + instance.address.to_string());
  };
  return selector_.choose_peer(instances, &rpc::Endpoint::service, get_rank, now) -
         instances.begin();
}

bool ProxyCaller::is_connection_checked(size_t index) const {
  return checked_services_.contains(get_instances()[index].service);
}

Task<> ProxyCaller::check_connection(size_t index) {
  const rpc::Endpoint instance = get_instances()[index];
  if (transport_.get_connection_state(instance.address) == rpc::ConnectionState::established) {
    // The result is irrelevant: after a failure, the next request opens a new connection.
    auto ping = transport_.call({instance.address, kLinkService}, PingRequest{});
    co_await ping.wait(options_.stall_timeout);
  }
  erase_if(checked_services_, [this](rpc::ServiceId service) { return !is_listed(service); });
  checked_services_.insert(instance.service);
}

Task<std::optional<uint32_t>> ProxyCaller::fetch_wire_version(size_t index) {
  const rpc::Endpoint instance = get_instances()[index];
  if (transport_.get_connection_state(instance.address) != rpc::ConnectionState::established) {
    auto ping = transport_.call({instance.address, kLinkService}, PingRequest{});
    if (!co_await ping.wait(options_.view_check_delay)) {
      co_await race(wait_for_reply(ping), wait_until_unlisted(instance.service));
    }
    if (transport_.get_connection_state(instance.address) != rpc::ConnectionState::established) {
      record_failure(instance.service, {ErrorCode::request_not_sent, {}});
    }
  }
  if (find_instance(instance.service) != index) co_return std::nullopt;
  co_return transport_.find_server_wire_version(instance.address);
}

Task<std::optional<ProxyCaller::Reservation>> ProxyCaller::reserve_memory(
    rpc::ReserveMemoryRequest request) {
  const std::optional<size_t> index = choose_instance();
  if (!index.has_value()) co_return std::nullopt;
  const rpc::Endpoint instance = get_instances()[*index];
  // Concurrent requests all choose their instances before the first one is sent.
  record_sent_bytes(request.byte_count);
  auto stream = transport_.open_stream({instance.address, kReservationService}, request);
  while (is_listed(instance.service)) {
    const Result<rpc::Empty> grant = co_await stream.read_next(options_.stall_timeout);
    // The large request itself reports a missing permission.
    if (grant.is_ok() || grant.get_error().get_class() == ErrorClass::permanent) {
      co_return Reservation{instance.service, std::move(stream)};
    }
    if (!grant.has_error(ErrorCode::timed_out)) {
      record_failure(instance.service, grant.get_error());
      break;
    }
    follower_.suspect_view();
  }
  co_return std::nullopt;
}

Task<> ProxyCaller::wait_until_unlisted(rpc::ServiceId service) {
  while (const std::optional<size_t> index = find_instance(service)) {
    // A queued handshake explains the stall, and the checks would add to a connection storm.
    const rpc::ConnectionState state =
        transport_.get_connection_state(get_instances()[*index].address);
    if (state != rpc::ConnectionState::handshaking) follower_.suspect_view();
    co_await follower_.wait_for_change(options_.stall_timeout);
  }
}

std::span<const rpc::Endpoint> ProxyCaller::get_instances() const {
  const ClientView* view = follower_.get_view();
  if (view == nullptr) return {};
  if (role_ == RoleKind::commit_proxy) return view->commit_proxies;
  if (role_ == RoleKind::read_version_proxy) return view->read_version_proxies;
  if (!view->distributor.has_value()) return {};
  return {&*view->distributor, 1};
}

std::optional<size_t> ProxyCaller::find_instance(rpc::ServiceId service) const {
  const std::span<const rpc::Endpoint> instances = get_instances();
  const auto position = std::ranges::find(instances, service, &rpc::Endpoint::service);
  if (position == instances.end()) return std::nullopt;
  return position - instances.begin();
}

void ProxyCaller::record_failure(rpc::ServiceId service, const Error& error) {
  const bool is_instance_failure = error.get_class() == ErrorClass::unknown_outcome ||
                                   error.code == ErrorCode::request_not_sent ||
                                   error.code == ErrorCode::unavailable;
  if (!is_instance_failure) return;
  selector_.record_failure(service, transport_.get_runtime().get_time());
  follower_.suspect_view();
}

}  // namespace cirrus::client
