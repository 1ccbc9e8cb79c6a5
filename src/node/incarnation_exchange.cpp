#include "node/incarnation_exchange.h"

#include "base/probe.h"
#include "cluster/call_set.h"

namespace cirrus::node {
namespace {

constexpr Duration kExchangeInterval = 1s;
constexpr Duration kReportRetention = 4s;

}  // namespace

IncarnationExchange::IncarnationExchange(rpc::Transport& transport, NodeInfo node,
                                         const NodeIdentity& identity)
    : transport_(transport),
      runtime_(transport.get_runtime()),
      node_(std::move(node)),
      identity_(identity),
      service_(transport, kIncarnationService),
      tasks_(runtime_.get_scheduler()) {
  service_.add_handler(this, &IncarnationExchange::handle_exchange);
  service_.add_handler(this, &IncarnationExchange::handle_list);
  tasks_.spawn(run_exchanges());
}

IncarnationReport IncarnationExchange::make_report() const {
  IncarnationReport report{.node = node_,
                           .data_directory = runtime_.get_disk().get_file_system().get_root_path(),
                           .fence = identity_.fence};
  if (identity_.published_value.has_value()) {
    report.lineage = identity_.published_value->state.history.lineage;
    report.coordinators = identity_.published_value->state.get_coordinator_addresses();
  }
  return report;
}

Result<IncarnationReport> IncarnationExchange::handle_exchange(
    const ExchangeIncarnationsRequest& request) {
  record_report(request.report);
  return make_report();
}

Result<ListExcludedNodesReply> IncarnationExchange::handle_list(
    const ListExcludedNodesRequest& /*request*/) {
  remove_expired_reports();
  ListExcludedNodesReply reply{.own_report = make_report()};
  for (const auto& [address, node] : excluded_nodes_) reply.excluded_nodes.push_back(node.report);
  return reply;
}

void IncarnationExchange::record_report(const IncarnationReport& report) {
  excluded_nodes_.erase(report.node.address);
  if (!identity_.published_value.has_value() || !report.has_view()) return;
  const Lineage& lineage = identity_.published_value->state.history.lineage;
  const IncarnationId peer_restore_id = report.lineage.get_restore_id();
  if (report.fence.has_value() || peer_restore_id != lineage.get_restore_id()) {
    excluded_nodes_[report.node.address] = {report, runtime_.get_time()};
  }
  if (report.fence.has_value()) return;
  if (identity_.fence.has_value() || (peer_restore_id != 0 && !lineage.contains(peer_restore_id))) {
    successor_coordinators_ = report.coordinators;
  }
  if (fence_.is_ready() || !is_superseded_by_restore(lineage, report.lineage)) return;
  CIRRUS_PROBE("a node meets the restore that has superseded its history");
  fence_.set_value(
      {fmt::format("it lacks the mark of restore {:x}, which has completed", peer_restore_id),
       report.coordinators});
}

void IncarnationExchange::remove_expired_reports() {
  std::erase_if(excluded_nodes_, [this](const auto& entry) {
    return runtime_.get_time() - entry.second.report_time > kReportRetention;
  });
}

// `status` asks the coordinators, so an excluded node reports to those of its successor.
std::set<Address> IncarnationExchange::list_contacts() const {
  std::vector<Address> peers = transport_.list_peers_of_other_restores();
  if (identity_.fence.has_value()) {
    std::ranges::copy(identity_.fence->coordinators, std::back_inserter(peers));
  }
  if (!peers.empty()) std::ranges::copy(successor_coordinators_, std::back_inserter(peers));
  std::erase(peers, node_.address);
  return {peers.begin(), peers.end()};
}

Task<> IncarnationExchange::run_exchanges() {
  while (true) {
    remove_expired_reports();
    const std::set<Address> contacts = list_contacts();
    if (contacts.empty()) {
      co_await transport_.wait_for_peer_of_other_restore();
      continue;
    }
    const ExchangeIncarnationsRequest request{make_report()};
    CallSet<Address, IncarnationReport> calls(runtime_, kExchangeInterval);
    for (const Address& contact : contacts) {
      calls.add(contact, transport_.call({contact, kIncarnationService}, request));
    }
    while (const auto completion = co_await calls.read_next()) {
      if (completion->result.is_ok()) record_report(*completion->result);
    }
    co_await sleep_for(kExchangeInterval);
  }
}

}  // namespace cirrus::node
