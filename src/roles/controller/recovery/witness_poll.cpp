#include "roles/controller/recovery/witness_poll.h"

#include <algorithm>

namespace cirrus::controller {
namespace {

Version get_reported_version(const NodeReport& report, Version start_version) {
  Version version = start_version;
  const auto include_point = [&](const HistoryPoint& point) {
    if (point.timeline != 0 && point.timeline != start_version) return;
    version = std::max(version, point.version);
  };
  include_point(report.committed_point);
  include_point(report.metadata_position);
  if (report.history_evidence.has_value()) include_point(report.history_evidence->witnessed_point);
  if (const auto& storage = report.storage) {
    include_point({storage->timeline, storage->committed_version});
  }
  return version;
}

// Every version that a client has seen has passed through one of these roles.
bool has_version_source(const NodeReport& report) {
  return std::ranges::any_of(report.roles, [](const RoleHealth& role) {
    return role.kind == RoleKind::sequencer || role.kind == RoleKind::commit_proxy ||
           role.kind == RoleKind::read_version_proxy;
  });
}

bool has_reply(const FencedGroup& group) {
  return std::ranges::any_of(group, [](const FencedReplica& log) { return log.reply.has_value(); });
}

bool has_absent_log(const std::vector<FencedGroup>& groups, const std::string& zone) {
  return std::ranges::any_of(groups, [&](const FencedGroup& group) {
    return std::ranges::any_of(group, [&](const FencedReplica& replica) {
      return !replica.reply.has_value() && is_same_zone_label(replica.instance.node.zone, zone);
    });
  });
}

}  // namespace

Version find_committed_version(const NodeRegistry& registry, const Generation& generation) {
  Version version = generation.witnessed_version.value_or(generation.start_version);
  for (const auto& [id, record] : registry.get_records()) {
    version = std::max(version, get_reported_version(record.report, generation.start_version));
  }
  return version;
}

Version find_marked_version(const NodeRegistry& registry, const Generation& generation) {
  Version version = 0;
  for (const auto& [id, record] : registry.get_records()) {
    const HistoryPoint mark = record.report.commit_mark.value_or(HistoryPoint());
    if (mark.timeline == generation.start_version) version = std::max(version, mark.version);
  }
  return version;
}

WitnessPoll::WitnessPoll(const ControllerContext& context, const Generation& generation,
                         const std::vector<FencedGroup>& groups)
    : context_(context),
      start_version_(generation.start_version),
      groups_(groups),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(send_queries());
}

ZoneEvidence WitnessPoll::collect_zone_evidence() const {
  ZoneEvidence evidence{.witness_zones = witness_zones_};
  for (const auto& [id, record] : context_.registry.get_records()) {
    const NodeReport& report = record.report;
    if (!report.has_seen_running_generation) {
      if (report.boot_generation != 0) evidence.restarted_zones.insert(report.node.zone);
      continue;
    }
    // A node that the controller cannot connect to still sends heartbeats.
    const auto query = queries_.find(id);
    if (query != queries_.end() && record.last_report_time >= query->second.deadline) {
      evidence.witness_zones.insert(report.node.zone);
    }
  }
  return evidence;
}

// The nodes beside an absent log have probably failed with it, and only the failure of one with a
// transaction role is detected by now. The others have until the end of the recruitment.
bool WitnessPoll::is_reply_awaited() const {
  const NodeRegistry& registry = context_.registry;
  return std::ranges::any_of(groups_, find_sole_continuous_replica) &&
         std::ranges::any_of(queries_, [&](const auto& entry) {
           const auto& [id, query] = entry;
           if (query.has_reply || registry.get_clock() >= query.deadline) return false;
           if (!registry.is_alive(id)) return false;
           const NodeReport& report = registry.find_node(id)->report;
           return has_version_source(report) || !has_absent_log(groups_, report.node.zone);
         });
}

// A query may need a new connection, so all nodes get one only if a group rests on one continuous
// log.
Task<> WitnessPoll::send_queries() {
  const NodeRegistry& registry = context_.registry;
  for (;;) {
    co_await context_.nodes_changed.wait();
    if (!std::ranges::all_of(groups_, has_reply)) continue;
    const bool needs_all_nodes = std::ranges::any_of(groups_, find_sole_continuous_replica);
    for (const auto& [id, record] : registry.get_records()) {
      const NodeReport& report = record.report;
      if (!registry.is_alive(record) && !registry.is_relayed(record)) continue;
      if (!needs_all_nodes && !has_version_source(report)) continue;
      if (queries_[id].boot_id == report.boot_id) continue;
      queries_[id] = {report.boot_id, registry.get_clock() + context_.options.link_check_timeout};
      tasks_.spawn(query_node(report.node));
    }
  }
}

Task<> WitnessPoll::query_node(NodeInfo node) {
  while (context_.registry.get_clock() < queries_.at(node.id).deadline) {
    const Result<NodeReport> report =
        co_await context_.transport.call({node.address, kNodeService}, ReadNodeReportRequest{});
    if (report.is_ok() && report->node.id == node.id) {
      committed_version_ =
          std::max(committed_version_, get_reported_version(*report, start_version_));
      if (report->has_seen_running_generation) witness_zones_.insert(node.zone);
      queries_.at(node.id).has_reply = true;
      context_.nodes_changed.notify_all();
      co_return;
    }
    co_await sleep_for(context_.options.fence_retry_interval);
  }
}

}  // namespace cirrus::controller
