#include "cluster/disaster_recovery/restored_revocations.h"

#include <algorithm>
#include <set>

#include "cluster/call_set.h"
#include "protocol/revocation_messages.h"
#include "rpc/tls/tls_context.h"

namespace cirrus {
namespace {

constexpr Duration kCallTimeout = 15s;
constexpr Duration kStragglerTimeout = 1s;
constexpr size_t kMaxIdsPerRequest = 100'000;

// Removes from `ids` those that a node lists, which passes them on. Returns the nodes that answer.
Task<Result<std::vector<Address>>> remove_known_ids(rpc::Transport& transport,
                                                    const std::vector<Address>& nodes,
                                                    std::set<uint64_t>& ids) {
  CallSet<Address, ListRevocationsReply> calls(transport.get_runtime(), kCallTimeout);
  for (const Address& node : nodes) {
    calls.add(node, transport.call({node, kRevocationService},
                                   ListRevocationsRequest{compute_revocation_checksum({})}));
  }
  std::vector<Address> answering_nodes;
  Error error{ErrorCode::unavailable, "no coordinator is known"};
  while (const auto completion = co_await calls.read_next()) {
    const auto& [node, reply] = *completion;
    if (!reply.is_ok()) {
      error = reply.get_error();
      continue;
    }
    if (const std::optional<rpc::Credential> credential = transport.find_server_credential(node)) {
      CIRRUS_CO_RETURN_IF_ERROR(
          check_not_revoked(*credential, {ids.begin(), ids.end()}, "node " + node.to_string()));
    }
    answering_nodes.push_back(node);
    for (const uint64_t id : reply->ids.value_or(std::vector<uint64_t>())) ids.erase(id);
    calls.shorten_timeout(kStragglerTimeout);
  }
  if (answering_nodes.empty()) co_return error;
  std::ranges::sort(answering_nodes, {},
                    [&](const Address& node) { return std::ranges::find(nodes, node); });
  co_return answering_nodes;
}

// Succeeds if one of `nodes` has added the ids.
Task<Status> add_ids(rpc::Transport& transport, const std::vector<Address>& nodes,
                     AddRevocationsRequest request) {
  CallSet<Address, rpc::Empty> calls(transport.get_runtime(), kCallTimeout);
  for (const Address& node : nodes)
    calls.add(node, transport.call({node, kRevocationService}, request));
  std::optional<Status> status;
  while (const auto completion = co_await calls.read_next()) {
    // The refusal of the first node names the command that the operator has to run.
    if (!status.has_value() || completion->result.is_ok() ||
        (!status->is_ok() && completion->key == nodes.front()))
      status = completion->result.to_status();
    if (status->is_ok()) calls.shorten_timeout(kStragglerTimeout);
  }
  co_return *status;
}

}  // namespace

Status check_not_revoked(const rpc::Credential& credential, const std::vector<uint64_t>& ids,
                         std::string_view user) {
  if (std::ranges::count(ids, credential.id) + std::ranges::count(ids, credential.serial_id) == 0)
    return {};
  return make_error(ErrorCode::invalid_argument,
                    "{} uses credential {:016x}, which was revoked; issue another one and use that",
                    user, credential.id);
}

Task<Result<size_t>> restore_revocations(rpc::Transport& transport,
                                         std::vector<Address> coordinators,
                                         std::vector<uint64_t> ids) {
  const std::shared_ptr<rpc::TlsContext> tls = transport.get_options().tls;
  if (tls == nullptr || ids.empty()) co_return 0;
  std::set<uint64_t> missing_ids(ids.begin(), ids.end());
  CIRRUS_CO_RETURN_IF_ERROR(check_not_revoked(tls->get_credential(), ids, "this command"));
  const Result<std::vector<Address>> nodes =
      co_await remove_known_ids(transport, coordinators, missing_ids);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  if (missing_ids.empty()) co_return 0;
  for (auto id = missing_ids.begin(); id != missing_ids.end();) {
    AddRevocationsRequest request;
    while (id != missing_ids.end() && request.ids.size() < kMaxIdsPerRequest)
      request.ids.push_back(*id++);
    const Status status = co_await add_ids(transport, *nodes, std::move(request));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  // The other nodes fetch the ids with their next exchange.
  co_await sleep_for(2 * kRevocationExchangeInterval);
  co_return missing_ids.size();
}

}  // namespace cirrus
