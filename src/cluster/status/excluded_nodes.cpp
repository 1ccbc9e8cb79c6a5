#include "cluster/status/excluded_nodes.h"

#include <algorithm>
#include <map>

#include "cluster/call_set.h"
#include "protocol/fence_messages.h"

namespace cirrus {

Task<std::vector<std::string>> describe_excluded_nodes(rpc::Transport& transport,
                                                       std::set<Address> nodes,
                                                       std::optional<Address> controller,
                                                       Duration timeout) {
  if (controller.has_value()) nodes.insert(*controller);
  CallSet<Address, ListExcludedNodesReply> calls(transport.get_runtime(), timeout);
  for (const Address& node : nodes) {
    calls.add(node, transport.call({node, kIncarnationService}, ListExcludedNodesRequest{}));
  }
  std::map<Address, IncarnationReport> reports;
  while (const auto completion = co_await calls.read_next()) {
    const Result<ListExcludedNodesReply>& reply = completion->result;
    if (!reply.is_ok()) continue;
    reports[reply->own_report.node.address] = reply->own_report;
    for (const IncarnationReport& report : reply->excluded_nodes) {
      reports.try_emplace(report.node.address, report);
    }
  }
  std::erase_if(reports, [](const auto& entry) { return !entry.second.has_view(); });
  std::vector<std::string> problems;
  if (reports.empty()) co_return problems;

  // The sentences take the side of the controller, or else of a restore that is in progress.
  const auto reference = std::ranges::max_element(reports, {}, [&](const auto& entry) {
    const auto& [address, report] = entry;
    return std::tuple(!report.fence.has_value(), address == controller,
                      report.lineage.has_pending_restore(), nodes.contains(address));
  });
  const Lineage& lineage = reference->second.lineage;
  for (const auto& [address, report] : reports) {
    if (report.fence.has_value() || report.lineage.get_restore_id() != lineage.get_restore_id()) {
      problems.push_back(describe_exclusion(report, lineage));
    }
  }
  co_return problems;
}

}  // namespace cirrus
