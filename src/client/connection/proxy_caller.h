#pragma once

#include <span>

#include "client/connection/view_follower.h"
#include "cluster/peer_selector.h"
#include "rpc/memory_reservation.h"
#include "runtime/combinators.h"

namespace cirrus::client {

// Whether the error is permanent, or calls for a retry of the caller's whole transaction.
inline bool is_final_error(const Error& error) {
  return error.get_class() == ErrorClass::permanent || error.code == ErrorCode::not_committed ||
         error.code == ErrorCode::transaction_too_old || error.code == ErrorCode::future_version;
}

// Sends requests to the instances of one role in the view: read_version_proxy, commit_proxy or
// distributor.
class ProxyCaller {
 public:
  ProxyCaller(rpc::Transport& transport, ViewFollower& follower, const DatabaseOptions& options,
              RoleKind role);

  // Returns the index of the instance to use, or nothing if the view lists none.
  std::optional<size_t> choose_instance();
  // Counts a request to the chosen instance. After each MiB, the next choice is drawn again.
  void record_sent_bytes(size_t byte_count);
  // Draws another instance, and uses it once its node has answered. No request thus waits for the
  // handshake, which takes seconds in a connection storm.
  Task<> move_to_another_instance();

  // An idle connection may date from before a reboot of its node, and a request that is sent on it
  // has an unknown outcome. check_connection() pings the node of instance `index`, which closes
  // such a connection. One check for each instance is enough, because no instance survives a
  // reboot.
  bool is_connection_checked(size_t index) const;
  Task<> check_connection(size_t index);

  // Returns the wire version of the node of instance `index`, to which it connects if needed. A
  // request that is sent without suspending afterwards uses the same connection. Returns nothing
  // if the node is unreachable, or `index` now names another instance.
  Task<std::optional<uint32_t>> fetch_wire_version(size_t index);

  // Memory for a large request on the node of one instance. Destruction releases it.
  struct Reservation {
    rpc::ServiceId service = 0;
    rpc::Stream<rpc::Empty> stream;
  };

  // Chooses an instance, counts the request to it, and waits for memory on its node. Returns
  // nothing if the instance fails.
  Task<std::optional<Reservation>> reserve_memory(rpc::ReserveMemoryRequest request);

  // Returns the index of the instance, or nothing if the view does not list it.
  std::optional<size_t> find_instance(rpc::ServiceId service) const;

  // Sends `request` once, to the instance that has `index` when the task starts. Fails with
  // request_not_sent if there is none, and with request_dropped if it leaves the view before it
  // replies.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_instance(size_t index, const Request& request) {
    if (index >= get_instances().size()) co_return Error{ErrorCode::request_not_sent, {}};
    const rpc::ServiceId service = get_instances()[index].service;
    auto call = transport_.call(get_instances()[index], request);
    if (!co_await call.wait(options_.view_check_delay)) {
      co_await race(wait_for_reply(call), wait_until_unlisted(service));
      if (!call.is_ready()) co_return Error{ErrorCode::request_dropped, {}};
    }
    Result<typename Request::Reply> reply = call.take_result();
    if (!reply.is_ok()) record_failure(service, reply.get_error());
    co_return reply;
  }

  // Repeats an idempotent request until it succeeds or has an error that satisfies `is_final`.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_until_answered(
      Request request, bool (*is_final)(const Error&) = is_final_error) {
    for (uint32_t failure_count = 0;; ++failure_count) {
      if (follower_.get_view() == nullptr) {
        const Status status = co_await follower_.wait_for_view();
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
      if (const std::optional<size_t> index = choose_instance()) {
        auto reply = co_await call_instance(*index, request);
        if (reply.is_ok() || is_final(reply.get_error())) co_return reply;
      }
      co_await follower_.back_off(failure_count);
      CIRRUS_CO_RETURN_IF_ERROR(follower_.check_cluster());
    }
  }

 private:
  template <typename Reply>
  static Task<> wait_for_reply(rpc::Call<Reply>& call) {
    co_await call.wait(kNoTimeout);
  }

  // Has the follower check the view for as long as it lists the stalled instance `service`.
  Task<> wait_until_unlisted(rpc::ServiceId service);

  std::span<const rpc::Endpoint> get_instances() const;
  void set_hash_seed(uint64_t hash_seed);
  size_t find_preferred_instance(uint64_t hash_seed, Instant now) const;
  bool is_listed(rpc::ServiceId service) const { return find_instance(service).has_value(); }
  void record_failure(rpc::ServiceId service, const Error& error);

  rpc::Transport& transport_;
  ViewFollower& follower_;
  const DatabaseOptions& options_;
  RoleKind role_;
  uint64_t hash_seed_;
  // The chosen instance, out of `instance_count_`.
  size_t instance_count_ = 0;
  size_t index_ = 0;
  rpc::ServiceId service_ = 0;
  Instant choice_time_;
  uint32_t turn_count_ = 0;
  size_t sent_byte_count_ = 0;  // Since the last draw.
  bool is_moving_ = false;
  PeerSelector selector_{options_.proxy_avoidance_time};
  HashSet<rpc::ServiceId> checked_services_;
};

}  // namespace cirrus::client
