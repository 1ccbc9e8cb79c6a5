#include "rpc/transport.h"

#include "base/backoff.h"
#include "rpc/connection_limiter.h"
#include "rpc/reservation_service.h"
#include "runtime/combinators.h"

namespace cirrus::rpc {
namespace {

constexpr Duration kMinReconnectDelay = 100ms;
constexpr Duration kMaxReconnectDelay = 2s;

}  // namespace

Transport::Transport(Runtime& runtime, TransportOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      authenticator_(runtime, options_.tls),
      tasks_(runtime.get_scheduler()) {}

Transport::~Transport() {
  for (const auto& [address, channel] : client_channels_) {
    channel->close(make_error(ErrorCode::connection_failed, "the transport was shut down"));
  }
}

Status Transport::listen(const Address& address) { return listen(address, address); }

Status Transport::listen(const Address& address, const Address& public_address) {
  Result<std::unique_ptr<Listener>> listener = runtime_.get_network().listen(address);
  CIRRUS_RETURN_IF_ERROR(listener);
  local_address_ = public_address;
  services_.public_address_hash = public_address.compute_hash();
  limiter_ = std::make_unique<ConnectionLimiter>(runtime_, options_.client_limits,
                                                 authenticator_.get_handshake_queue());
  reservations_ = std::make_unique<ReservationService>(*this, options_.client_limits);
  tasks_.spawn(accept_connections(*std::move(listener)));
  return {};
}

void Transport::bind_to_instance(uint64_t instance_id) {
  if (instance_id == get_instance_id()) return;
  CIRRUS_ASSERT(get_instance_id() == 0, "instance {:x} cannot become instance {:x}",
                get_instance_id(), instance_id);
  services_.instance_id = instance_id;
  for (const auto& [address, channel] : client_channels_) {
    channel->send_frame(FrameKind::instance, 0, instance_id);
  }
}

void Transport::bind_to_restore(uint64_t restore_id) {
  if (std::exchange(services_.restore.id, restore_id) == restore_id) return;
  // These peers have received a hello without `restore_id`, so they would go on serving requests.
  for (const Address& address : list_peers_of_other_restores()) {
    client_channels_.at(address)->close(make_restore_change_error());
  }
}

std::optional<uint64_t> Transport::find_peer_restore_id(const Address& address) const {
  const auto entry = client_channels_.find(address);
  return entry == client_channels_.end() ? std::nullopt : entry->second->get_server_restore_id();
}

std::vector<Address> Transport::list_peers_of_other_restores() const {
  std::vector<Address> addresses = list_connected_peers();
  std::erase_if(addresses, [this](const Address& address) {
    return !client_channels_.at(address)->is_server_of_other_restore();
  });
  return addresses;
}

std::vector<Address> Transport::list_connected_peers() const {
  std::vector<Address> addresses;
  for (const auto& [address, channel] : client_channels_) {
    if (channel->get_state() == ConnectionState::established) addresses.push_back(address);
  }
  std::ranges::sort(addresses);
  return addresses;
}

ConnectionState Transport::get_connection_state(const Address& address) const {
  const auto entry = client_channels_.find(address);
  return entry == client_channels_.end() ? ConnectionState::disconnected
                                         : entry->second->get_state();
}

std::optional<uint32_t> Transport::find_server_wire_version(const Address& address) const {
  if (get_connection_state(address) != ConnectionState::established) return std::nullopt;
  return client_channels_.at(address)->get_server_wire_version();
}

std::optional<Credential> Transport::find_server_credential(const Address& address) const {
  const auto entry = client_channels_.find(address);
  return entry == client_channels_.end() ? std::nullopt : entry->second->get_server_credential();
}

uint64_t Transport::count_transferred_bytes(const Address& address) const {
  const auto entry = client_channels_.find(address);
  return entry == client_channels_.end() ? 0 : entry->second->get_transferred_byte_count();
}

size_t Transport::get_reserved_bytes() const { return reservations_->get_reserved_bytes(); }

uint64_t Transport::count_packets(ServiceId service) const {
  const auto entry = services_.handlers.find(service);
  if (entry == services_.handlers.end()) return 0;
  uint64_t packet_count = 0;
  for (const auto& [message_type, handler] : *entry->second) packet_count += handler.packet_count;
  return packet_count;
}

ClientChannel& Transport::get_channel(const Address& address) {
  boost::intrusive_ptr<ClientChannel>& channel = client_channels_[address];
  if (channel == nullptr || channel->is_closed()) {
    channel = new ClientChannel(runtime_, options_, local_address_.has_value(), services_.restore,
                                refusal_log_);
    if (get_instance_id() != 0) channel->send_frame(FrameKind::instance, 0, get_instance_id());
    tasks_.spawn(run_client_channel(channel, address));
  }
  return *channel;
}

Task<> Transport::run_client_channel(boost::intrusive_ptr<ClientChannel> channel, Address address) {
  if (address == local_address_) {
    const boost::intrusive_ptr server(
        new ServerChannel(runtime_, options_, services_, *limiter_, refusal_log_));
    co_await race(channel->run_locally(*server), server->run_locally(*channel));
    const Error error = make_error(ErrorCode::connection_failed, "the local channel closed");
    server->close(error);
    channel->close(error);
  } else {
    co_await run_remote_channel(*channel, address);
  }
  const auto position = client_channels_.find(address);
  if (position != client_channels_.end() && position->second == channel) {
    client_channels_.erase(position);
  }
}

Task<> Transport::run_remote_channel(ClientChannel& channel, Address address) {
  if (const auto position = backoffs_.find(address); position != backoffs_.end()) {
    // Calls fail during a long backoff, so that their callers can try another node.
    const Backoff backoff = position->second;
    co_await sleep_for(std::min(backoff.end_time - runtime_.get_time(), kMinReconnectDelay));
    if (runtime_.get_time() < backoff.end_time) co_return channel.close(backoff.cause);
  }
  co_await channel.run(address, authenticator_);
  if (channel.is_closed() && is_refusal(*channel.get_close_error())) ++refusal_count_;
  if (local_address_.has_value() || !channel.was_shed()) {
    backoffs_.erase(address);
    co_return;
  }
  Backoff& backoff = backoffs_[address];
  backoff.end_time =
      runtime_.get_time() + draw_backoff(runtime_.get_random(), backoff.failure_count++,
                                         kMinReconnectDelay, kMaxReconnectDelay);
  backoff.cause = *channel.get_close_error();
}

Task<> Transport::run_server_channel(std::unique_ptr<Connection> connection) {
  const boost::intrusive_ptr channel(
      new ServerChannel(runtime_, options_, services_, *limiter_, refusal_log_));
  co_await channel->run(std::move(connection), authenticator_);
}

Task<> Transport::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) tasks_.spawn(run_server_channel(co_await listener->accept()));
}

}  // namespace cirrus::rpc
