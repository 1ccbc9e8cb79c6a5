#include "roles/controller/placement/reachability_reconciler.h"

#include "base/probe.h"
#include "roles/controller/failure_detection/link_check.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

constexpr int kMaintenanceIntervalsPerCheck = 4;
constexpr size_t kStorageNodesPerCheck = 8;

// Checks the links of one role.
class ReachabilityReconciler {
 public:
  ReachabilityReconciler(const ControllerContext& context, const PlacementReconciler& reconciler,
                         ClusterView& view, RoleKind kind)
      : context_(context),
        reconciler_(reconciler),
        view_(view),
        kind_(kind),
        instance_(kind == RoleKind::distributor ? view.distributor : view.rate_limiter) {}

  Task<> run_checks(std::function<void()> publish_view) {
    for (;;) {
      co_await sleep_until_tick(
          context_.runtime, kMaintenanceIntervalsPerCheck * context_.options.maintenance_interval);
      if (!instance_.has_value()) continue;
      const RoleInstance checked_instance = *instance_;
      sample_storage_nodes();
      const bool is_broken = co_await detect_broken_link(checked_instance.node);
      if (!is_broken) continue;
      const std::optional<NodeInfo> destination = co_await find_destination(checked_instance.node);
      if (!destination.has_value() || instance_ != checked_instance) continue;
      // A drain may have finished during the check.
      if (view_.state.configuration.is_retired(destination->id)) continue;
      CIRRUS_PROBE("a role moves away from a broken link");
      context_.runtime.log(
          Severity::warning, "role_unreachable", "{} has a broken link and moves to {}",
          describe_role({kind_, checked_instance}), destination->address.to_string());
      instance_ = RoleInstance{*destination, draw_identifier(context_.runtime.get_random())};
      publish_view();
    }
  }

 private:
  // Selects the next kStorageNodesPerCheck storage nodes, in round-robin order.
  void sample_storage_nodes() {
    sampled_nodes_.clear();
    const auto& records = context_.registry.get_records();
    auto entry = records.lower_bound(next_sampled_node_);
    for (; entry != records.end() && sampled_nodes_.size() < kStorageNodesPerCheck; ++entry) {
      if (entry->second.report.capabilities.storage) sampled_nodes_.insert(entry->first);
    }
    next_sampled_node_ = entry == records.end() ? 0 : entry->first;
  }

  // Returns the links that the role needs on `host`. Each peer is also a key, so that
  // check_links() reports it if it is silent.
  NeededLinks list_links(const NodeInfo& host) const {
    NeededLinks links;
    const auto add_link = [&links](const NodeInfo& node, const NodeInfo& peer) {
      if (node == peer) return;
      links[node].insert(peer);
      links.try_emplace(peer);
    };
    const TransactionRoles& roles = view_.transaction_roles;
    for (const RoleInstance& proxy : roles.commit_proxies) add_link(proxy.node, host);
    if (kind_ == RoleKind::distributor) {
      add_link(host, roles.sequencer.node);
      for (const RoleInstance& proxy : view_.read_version_proxies) add_link(host, proxy.node);
      for (const LogGroup& group : view_.get_generation().log_groups) {
        for (const RoleInstance& log : group.replicas) add_link(host, log.node);
      }
    }
    for (const std::set<NodeId>* nodes : {&sampled_nodes_, &failed_peers_}) {
      for (const NodeId id : *nodes) {
        if (!context_.registry.is_alive(id)) continue;
        const NodeReport& report = context_.registry.find_node(id)->report;
        if (report.is_link_slow) continue;
        if (kind_ == RoleKind::distributor) {
          add_link(host, report.node);
        } else {
          add_link(report.node, host);
        }
      }
    }
    return links;
  }

  // Returns whether two consecutive checks fail between nodes that answer the controller.
  Task<bool> detect_broken_link(NodeInfo host) {
    LinkCheck check;
    for (int attempt = 1; attempt <= 2; ++attempt) {
      check = co_await check_links(context_.transport, list_links(host),
                                   attempt * context_.options.link_check_timeout);
      std::erase_if(check.broken_links,
                    [&](const auto& link) { return check.silent_nodes.contains(link.second.id); });
      if (check.broken_links.empty() || check.may_be_overloaded) co_return false;
    }
    for (const auto& [node, peer] : check.broken_links) {
      failed_peers_.insert(node == host ? peer.id : node.id);
    }
    ++failure_counts_[host.address];
    co_return true;
  }

  // Returns a node other than `host` on which every link of the role works. The sequencer's node
  // is the fallback, because the generation already depends on its links to all proxies.
  Task<std::optional<NodeInfo>> find_destination(NodeInfo host) {
    std::vector<NodeInfo> candidates;
    if (const Result<RoleInstance> proposed = propose_instance(); proposed.is_ok()) {
      candidates.push_back(proposed->node);
    }
    candidates.push_back(view_.transaction_roles.sequencer.node);
    for (const NodeInfo& candidate : candidates) {
      if (candidate == host) continue;
      const LinkCheck check = co_await check_links(context_.transport, list_links(candidate),
                                                   context_.options.link_check_timeout);
      if (check.broken_links.empty() && !check.silent_nodes.contains(candidate.id)) {
        co_return candidate;
      }
      ++failure_counts_[candidate.address];
    }
    co_return std::nullopt;
  }

  Result<RoleInstance> propose_instance() const {
    Placement placement = reconciler_.make_placement(view_);
    placement.raise_penalties(failure_counts_);
    return placement.place_stateless_role(kind_, context_.runtime.get_random());
  }

  const ControllerContext& context_;
  const PlacementReconciler& reconciler_;
  const ClusterView& view_;
  RoleKind kind_;
  std::optional<RoleInstance>& instance_;
  std::set<NodeId> sampled_nodes_;
  NodeId next_sampled_node_ = 0;
  // Part of every later check, so that the role does not return to a node that they cannot reach.
  std::set<NodeId> failed_peers_;
  std::map<Address, uint32_t> failure_counts_;  // By host. They affect no other role's placement.
};

}  // namespace

Task<> move_unreachable_roles(const ControllerContext& context,
                              const PlacementReconciler& reconciler, ClusterView& view,
                              std::function<void()> publish_view) {
  ReachabilityReconciler distributor(context, reconciler, view, RoleKind::distributor);
  ReachabilityReconciler rate_limiter(context, reconciler, view, RoleKind::rate_limiter);
  co_await race(distributor.run_checks(publish_view), rate_limiter.run_checks(publish_view));
}

}  // namespace cirrus::controller
