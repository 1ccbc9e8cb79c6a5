#include "client/connection/revocation_follower.h"

#include <algorithm>
#include <set>

#include "base/backoff.h"
#include "protocol/revocation_messages.h"

namespace cirrus::client {
namespace {

constexpr Duration kFetchInterval = 10s;
constexpr Duration kFetchTimeout = 2s;
constexpr size_t kInitialSourceCount = 2;
constexpr Duration kRetryInterval = 1s;
// The further nodes with whose lists a running client compares one that has new ids.
constexpr size_t kComparedSourceCount = 2;

// Opens no connection. A periodic fetch asks only the view's source and read version proxies, whose
// connections the view checks use too, so that the other connections can become idle.
std::optional<Address> choose_source(rpc::Transport& transport, const ViewFollower& follower,
                                     bool is_periodic) {
  const ClientView& view = *follower.get_view();
  std::vector<Address> nodes = transport.list_connected_peers();
  std::erase_if(nodes, [&](const Address& node) {
    return is_periodic && node != follower.get_source() &&
           std::ranges::count(view.read_version_proxies, node, &rpc::Endpoint::address) == 0;
  });
  transport.get_runtime().get_random().shuffle(nodes);
  return nodes.empty() ? std::nullopt : std::optional(nodes.front());
}

struct ListFetch {
  RevocationCounter& counter;
  std::vector<Address> sources;
  size_t failure_count = 0;
  Condition changed;
};

Task<> fetch_list(rpc::Transport& transport, Address node, ListFetch& fetch) {
  auto call = transport.call({node, kRevocationService},
                             ListRevocationsRequest{compute_revocation_checksum({})});
  // The transport ends a silent handshake, so one that continues is queued.
  for (bool was_established = false; !was_established && !call.is_ready();) {
    was_established = transport.get_connection_state(node) == rpc::ConnectionState::established;
    co_await call.wait(kFetchTimeout);
  }
  const Result<ListRevocationsReply> reply =
      call.is_ready() ? call.take_result() : Error{ErrorCode::timed_out, {}};
  const std::optional<rpc::Credential> credential = transport.find_server_credential(node);
  if (credential.has_value() && reply.is_ok()) {
    fetch.counter.record_list(node, *credential, reply->ids.value_or(std::vector<uint64_t>()));
    fetch.sources.push_back(node);
  } else {
    ++fetch.failure_count;
  }
  fetch.changed.notify_all();
}

// Returns the coordinators that have answered. Only the first call uses `transport`.
Task<std::vector<Address>> fetch_coordinator_lists(rpc::Transport& transport,
                                                   std::vector<Address> coordinators,
                                                   RevocationCounter& counter) {
  Runtime& runtime = transport.get_runtime();
  runtime.get_random().shuffle(coordinators);
  rpc::Transport temporary_transport(runtime, transport.get_options());
  ListFetch fetch{counter};
  TaskGroup calls(runtime.get_scheduler());
  for (size_t call_count = 0; fetch.sources.size() + fetch.failure_count < coordinators.size();) {
    const bool is_disputed = !counter.list_disputed_sources().empty();
    if (fetch.sources.size() >= kInitialSourceCount && !is_disputed) break;
    const size_t target_count = fetch.failure_count == 0 && !is_disputed
                                    ? std::min(kInitialSourceCount, coordinators.size())
                                    : coordinators.size();
    for (; call_count < target_count; ++call_count) {
      calls.spawn(fetch_list(call_count == 0 ? transport : temporary_transport,
                             coordinators[call_count], fetch));
    }
    co_await fetch.changed.wait();
  }
  co_return fetch.sources;
}

// Opens no connection, because all clients learn of a revocation within one kFetchInterval.
Task<> fetch_other_lists(rpc::Transport& transport, Address source, RevocationCounter& counter) {
  std::vector<Address> nodes = transport.list_connected_peers();
  std::erase(nodes, source);
  transport.get_runtime().get_random().shuffle(nodes);
  nodes.resize(std::min(nodes.size(), kComparedSourceCount));
  ListFetch fetch{counter};
  for (const Address& node : nodes) co_await fetch_list(transport, node, fetch);
}

// Called before the last fetch, it would let a forged list close the connection of the true one.
void enforce_lists(rpc::Transport& transport, const std::vector<Address>& coordinators,
                   RevocationCounter& counter) {
  counter.resolve_lists({coordinators.begin(), coordinators.end()});
  transport.set_revoked_credentials(counter.list_refused_ids());
}

// Servers that revoke each other all stay refused until further coordinators answer.
Task<> resolve_dispute(rpc::Transport& transport, const ClusterFile& cluster_file,
                       RevocationCounter& counter) {
  Runtime& runtime = transport.get_runtime();
  for (uint32_t failure_count = 0; counter.has_pending_lists(); ++failure_count) {
    co_await sleep_for(
        draw_backoff(runtime.get_random(), failure_count, kRetryInterval, kFetchInterval));
    rpc::Transport verification_transport(runtime, transport.get_options());
    co_await fetch_coordinator_lists(verification_transport, cluster_file.coordinators, counter);
    enforce_lists(transport, cluster_file.coordinators, counter);
  }
}

// One write runs at a time, so a stalled volume blocks one thread, and no fetch.
Task<> store_pending_ids(Runtime& runtime, std::shared_ptr<rpc::TlsContext> tls,
                         std::optional<std::vector<uint64_t>>& pending_ids) {
  while (pending_ids.has_value()) {
    // A process that cannot write the file enforces the list regardless.
    std::function<void()> append = [tls, ids = *std::exchange(pending_ids, std::nullopt)] {
      static_cast<void>(tls->get_revocation_file().append_ids(ids));
    };
    co_await runtime.run_blocking_job(std::move(append));
  }
}

}  // namespace

Task<RevocationCounter> fetch_initial_revocations(rpc::Transport& transport,
                                                  std::vector<Address> coordinators) {
  RevocationCounter counter;
  if (transport.get_options().tls == nullptr || coordinators.size() < kInitialSourceCount) {
    co_return counter;
  }
  // Only the first connection stays open, for the view.
  const std::vector<Address> sources =
      co_await fetch_coordinator_lists(transport, coordinators, counter);
  // The search for a view begins with connected nodes, and so does not retry the silent ones.
  if (!sources.empty() && transport.list_connected_peers().empty()) {
    ListFetch fetch{counter};
    co_await fetch_list(transport, sources.front(), fetch);
  }
  enforce_lists(transport, coordinators, counter);
  // The connection to a revoked server closes in this turn.
  co_await wait_for_phase(TurnPhase::next_turn);
  co_return counter;
}

Task<> follow_revocations(rpc::Transport& transport, ViewFollower& follower,
                          const ClusterFile& cluster_file, RevocationCounter counter) {
  co_await resolve_dispute(transport, cluster_file, counter);
  ListRevocationsRequest request{compute_revocation_checksum({})};
  Runtime& runtime = transport.get_runtime();
  std::optional<std::vector<uint64_t>> pending_ids;
  TaskGroup writer(runtime.get_scheduler());
  for (Duration interval = kFetchInterval;;) {
    const bool has_view_changed =
        co_await follower.wait_for_change(std::exchange(interval, kFetchInterval));
    if (follower.get_view() == nullptr) continue;
    const std::optional<Address> node = choose_source(transport, follower, !has_view_changed);
    if (!node.has_value()) continue;
    const std::optional<rpc::Credential> credential = transport.find_server_credential(*node);
    if (!credential.has_value()) continue;
    auto call = transport.call({*node, kRevocationService}, request);
    const Result<ListRevocationsReply> reply = co_await call.get_result(kFetchTimeout);
    if (!reply.is_ok() || !reply->ids.has_value()) continue;
    if (!counter.are_ids_confirmed(*reply->ids)) {
      counter.record_list(*node, *credential, *reply->ids);
      co_await fetch_other_lists(transport, *node, counter);
      enforce_lists(transport, cluster_file.coordinators, counter);
      co_await resolve_dispute(transport, cluster_file, counter);
    }
    if (counter.are_ids_confirmed(*reply->ids)) {
      request.known_checksum = compute_revocation_checksum(*reply->ids);
    } else {
      // The list may be true: a connection outlasts the renewal of its server's credential.
      interval = kRetryInterval;
    }
    pending_ids = counter.get_confirmed_ids();
    if (writer.size() == 0)
      writer.spawn(store_pending_ids(runtime, transport.get_options().tls, pending_ids));
  }
}

}  // namespace cirrus::client
