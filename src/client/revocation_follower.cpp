#include "client/revocation_follower.h"

#include <algorithm>
#include <iterator>

#include "protocol/revocation_messages.h"

namespace cirrus::client {
namespace {

constexpr Duration kFetchInterval = 10s;
constexpr Duration kFetchTimeout = 2s;

// Opens no connection. A periodic fetch asks only read version proxies, whose connections the view
// checks use too, so that the other connections can become idle.
std::optional<Address> choose_source(rpc::Transport& transport, const ClientView& view,
                                     bool is_periodic) {
  std::vector<Address> nodes = transport.list_connected_peers();
  std::erase_if(nodes, [&](const Address& node) {
    return is_periodic &&
           std::ranges::count(view.read_version_proxies, node, &rpc::Endpoint::address) == 0;
  });
  transport.get_runtime().get_random().shuffle(nodes);
  return nodes.empty() ? std::nullopt : std::optional(nodes.front());
}

}  // namespace

Task<> follow_revocations(rpc::Transport& transport, ViewFollower& follower, rpc::TlsContext& tls) {
  std::vector<uint64_t> ids;
  ListRevocationsRequest request{compute_revocation_checksum(ids)};
  while (true) {
    const bool has_view_changed = co_await follower.wait_for_change(kFetchInterval);
    if (follower.get_view() == nullptr) continue;
    const std::optional<Address> node =
        choose_source(transport, *follower.get_view(), !has_view_changed);
    if (!node.has_value()) continue;
    auto call = transport.call({*node, kRevocationService}, request);
    const Result<ListRevocationsReply> reply = co_await call.get_result(kFetchTimeout);
    if (!reply.is_ok() || !reply->ids.has_value()) continue;
    request.known_checksum = compute_revocation_checksum(*reply->ids);
    // A node with an outdated list lifts no revocation.
    const std::vector<uint64_t> previous_ids = std::exchange(ids, {});
    std::ranges::set_union(previous_ids, *reply->ids, std::back_inserter(ids));
    transport.set_revoked_credentials(ids);
    // A process that cannot write the file enforces the list regardless.
    static_cast<void>(tls.get_revocation_file().append_ids(ids));
  }
}

}  // namespace cirrus::client
