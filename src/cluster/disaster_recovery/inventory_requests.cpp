#include "cluster/disaster_recovery/inventory_requests.h"

#include "cluster/call_set.h"

namespace cirrus {
namespace {

constexpr Duration kReplyTimeout = 2s;
constexpr Duration kTenantListTimeout = 10s;

}  // namespace

// A node lists its data directory for this reply, so a hung disk gives none.
Task<Status> fetch_former_copies(rpc::Transport& transport, CopyInventory& copies) {
  CallSet<NodeId, FormerCopies> calls(transport.get_runtime(), kReplyTimeout);
  for (const auto& [node, copy] : copies) {
    calls.add(node,
              transport.call(copy.holder.node.get_storage_endpoint(), ListFormerCopiesRequest{}));
  }
  Status status;
  while (auto completion = co_await calls.read_next()) {
    InventoriedCopy& copy = copies.at(completion->key);
    if (completion->result.is_ok()) {
      copy.former_copies = std::move(completion->result->copies);
    } else if (copy.has_quarantined_data) {
      status = make_error(
          ErrorCode::unavailable,
          "storage node {} to list its quarantined copies ({}); stop it if it hangs",
          copy.holder.node.address.to_string(), completion->result.get_error().to_string());
    }
  }
  co_return status;
}

Task<Status> fetch_copy_descriptions(rpc::Transport& transport, CopyInventory& copies,
                                     DescribeCopyRequest request, std::set<NodeId> nodes_to_close) {
  std::vector<std::pair<NodeId, rpc::Call<CopyDescription>>> calls;
  for (const auto& [node, copy] : copies) {
    request.should_strand = nodes_to_close.contains(node);
    calls.emplace_back(node, transport.call(copy.holder.node.get_storage_endpoint(), request));
  }
  Status status;
  for (auto& [node, call] : calls) {
    Result<CopyDescription> reply = co_await call.get_result(kReplyTimeout);
    if (reply.is_ok()) {
      copies.at(node).description = *std::move(reply);
    } else {
      status = make_error(
          ErrorCode::unavailable, "storage node {} to describe its copy ({}); stop it if it hangs",
          copies.at(node).holder.node.address.to_string(), reply.get_error().to_string());
    }
  }
  co_return status;
}

ListKnownTenantsRequest make_tenant_request(const Metadata& metadata) {
  if (metadata.is_reset()) return {};
  return {.min_tenant_number = metadata.get_next_tenant_number(),
          .min_position = metadata.get_salvage_version()};
}

ListKnownTenantsRequest make_lost_metadata_request(const SalvageSources& sources) {
  const Timeline& timeline = sources.get_forced_timeline();
  return {.min_position = timeline.get_fork_version(kMetadataDeltaStream) + 1,
          .end_position = timeline.start_version};
}

Task<Status> fetch_known_tenants(rpc::Transport& transport, std::vector<Address> nodes,
                                 ListKnownTenantsRequest request, KnownTenants& known) {
  request.is_position_only = true;
  CallSet<Address, KnownTenants> calls(transport.get_runtime(), kReplyTimeout);
  for (const Address& node : nodes) calls.add(node, transport.call({node, kNodeService}, request));
  std::optional<Address> best_node;
  Version position = known.position;
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok() || completion->result->position <= position) continue;
    // A node of 0.4.0 ignores `end_position`.
    if (!request.includes_position(completion->result->position)) continue;
    position = completion->result->position;
    best_node = completion->key;
  }
  if (!best_node.has_value()) co_return Status();
  request.is_position_only = false;
  auto call = transport.call({*best_node, kNodeService}, request);
  Result<KnownTenants> reply = co_await call.get_result(kTenantListTimeout);
  if (!reply.is_ok()) {
    co_return make_error(ErrorCode::unavailable, "node {} to list its tenant names ({})",
                         best_node->to_string(), reply.get_error().to_string());
  }
  known = *std::move(reply);
  co_return Status();
}

}  // namespace cirrus
