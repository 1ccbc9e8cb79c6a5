#pragma once

#include <memory>
#include <optional>

#include "rpc/call.h"
#include "rpc/server_channel.h"
#include "runtime/task_group.h"

namespace cirrus::rpc {

class ReservationService;

// One process's connections. Messages to one address arrive in order and at most once; a
// connection opens on demand, and after a failure the next message opens a new one. Callers pace
// their own retries, except that a client backs off from a node that has shed its connection.
// Messages to the listening address stay within the process.
//
// The Transport must outlive every Service, Responder and StreamWriter.
class Transport {
 public:
  Transport(Runtime& runtime, TransportOptions options);
  ~Transport();

  // Makes this process a node, which the ClientLimits of its peers do not apply to. Call it once.
  // `public_address` is the one that peers use, if it differs from the bound `address`.
  Status listen(const Address& address);
  Status listen(const Address& address, const Address& public_address);

  // Sends `request` now.
  template <typename Request>
  Call<typename Request::Reply> call(const Endpoint& endpoint, const Request& request) {
    Call<typename Request::Reply> call;
    send_request(endpoint, request, call.state_.get());
    return call;
  }

  template <typename Request>
  Stream<typename Request::Item> open_stream(const Endpoint& endpoint, const Request& request) {
    Stream<typename Request::Item> stream;
    send_request(endpoint, request, stream.state_.get());
    return stream;
  }

  // Sends a message that has no reply. It is lost if the connection fails.
  template <typename Message>
  void send(const Endpoint& endpoint, const Message& message) {
    send_request(endpoint, message, nullptr);
  }

  // Ids and versions have a meaning in one cluster instance only. From now on, a request between
  // this process and one that is bound to another instance fails with unknown_service, on open
  // connections too. Requires: the transport is not bound to another instance.
  void bind_to_instance(uint64_t instance_id);
  uint64_t get_instance_id() const { return services_.instance_id; }  // 0 until it is bound.

  // Ballots, generations and versions repeat after a restore from snapshots. From now on the hellos
  // carry `restore_id`, and a request between this node and one with another id fails with
  // unknown_service, unless it is for kIncarnationService. Clients and empty nodes are not bound.
  void bind_to_restore(uint64_t restore_id);
  std::optional<uint64_t> get_restore_id() const { return services_.restore.id; }

  // Returns the id in the hello of the server on the current connection to `address`.
  std::optional<uint64_t> find_peer_restore_id(const Address& address) const;

  // Returns the addresses with another restore id to which a connection is established.
  std::vector<Address> list_peers_of_other_restores() const;
  Suspension wait_for_peer_of_other_restore() {
    return services_.restore.other_restore_found.wait();
  }

  // A refused connection concerns one node: its clock may be wrong, or another cluster may have its
  // address. From now on it fails calls with request_not_sent, except for those that ask which
  // cluster runs at the address (`is_open_to_other_instances`).
  void mask_refusals() { are_refusals_masked_ = true; }

  // Returns how many outgoing connections have ended with a refusal.
  uint64_t get_refusal_count() const { return refusal_count_; }

  // Refuses these credentials from now on, and closes their open connections.
  void set_revoked_credentials(const std::vector<CredentialId>& ids) {
    authenticator_.set_revoked_credentials(ids);
  }

  // Ends when the process has loaded the credential of a recreated tenant, which has a new id. The
  // connections that have presented the previous credential then close.
  Suspension wait_for_tenant_change() { return authenticator_.wait_for_tenant_change(); }

  // An error from `filter` becomes the reply to the request. An empty `filter` admits all requests.
  void set_request_filter(RequestFilter filter) { services_.request_filter = std::move(filter); }

  // Returns the addresses to which a connection is established, in ascending order.
  std::vector<Address> list_connected_peers() const;

  ConnectionState get_connection_state(const Address& address) const;

  // Returns the newest wire version of the server, if a connection to `address` is established.
  std::optional<uint32_t> find_server_wire_version(const Address& address) const;

  // Returns the credential that the server has presented on the current connection to `address`.
  std::optional<Credential> find_server_credential(const Address& address) const;

  // Returns the bytes of requests and replies on the current connection to `address`.
  uint64_t count_transferred_bytes(const Address& address) const;

  // Returns the size of the large commits that clients are sending or awaiting. Requires: listen().
  size_t get_reserved_bytes() const;

  // Returns the number of requests from clients to `service`. Those that arrive together count as
  // one.
  uint64_t count_packets(ServiceId service) const;

  Runtime& get_runtime() { return runtime_; }
  const TransportOptions& get_options() const { return options_; }

 private:
  friend class Service;

  struct Backoff {
    uint32_t failure_count = 0;
    Instant end_time;
    Error cause;
  };

  template <typename Request>
  void send_request(const Endpoint& endpoint, const Request& request, PendingCall* call) {
    ClientChannel& channel = get_channel(endpoint.address);
    const bool is_masked = are_refusals_masked_ && !Request::kSpec.is_open_to_other_instances;
    const uint32_t call_id =
        call == nullptr ? 0 : channel.register_call(*call, Request::kSpec.is_monitored, is_masked);
    channel.send_frame(FrameKind::request, call_id,
                       RequestHeader{endpoint.service, kMessageType<Request>}, request);
    channel.expect_frame();
  }

  ClientChannel& get_channel(const Address& address);
  Task<> run_client_channel(boost::intrusive_ptr<ClientChannel> channel, Address address);
  Task<> run_remote_channel(ClientChannel& channel, Address address);
  Task<> run_server_channel(std::unique_ptr<Connection> connection);
  Task<> accept_connections(std::unique_ptr<Listener> listener);

  Runtime& runtime_;
  TransportOptions options_;
  Authenticator authenticator_;
  RefusalLog refusal_log_{runtime_};
  std::optional<Address> local_address_;
  ServiceTable services_;
  std::unique_ptr<ConnectionLimiter> limiter_;  // Null until listen().
  HashMap<Address, boost::intrusive_ptr<ClientChannel>> client_channels_;
  HashMap<Address, Backoff> backoffs_;
  bool are_refusals_masked_ = false;
  uint64_t refusal_count_ = 0;
  std::unique_ptr<ReservationService> reservations_;  // Null until listen().
  TaskGroup tasks_;
};

}  // namespace cirrus::rpc
