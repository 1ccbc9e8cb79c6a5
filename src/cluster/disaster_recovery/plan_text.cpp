#include "cluster/disaster_recovery/plan_text.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace cirrus {
namespace {

std::string describe_rows(const LostRows& rows) {
  if (!rows.best_copy.has_value())
    return "No running node holds these rows, so they would become empty";
  if (!rows.missing_version_count.has_value()) {
    return fmt::format(
        "The best copy, on {}, is of unknown age or of a history that an earlier recovery has "
        "abandoned",
        rows.best_copy->to_string());
  }
  return fmt::format("The newest copy, on {}, lacks any commits of the last {:.3f} s",
                     rows.best_copy->to_string(),
                     static_cast<double>(*rows.missing_version_count) / kVersionsPerSecond);
}

struct TenantGroup {
  std::string description;
  std::set<Bytes> tenants;
};

// Merges the parts that have the same description, in the order of their first occurrence.
std::vector<TenantGroup> group_tenants(const std::vector<LostRows>& parts) {
  std::vector<TenantGroup> groups;
  for (const LostRows& rows : parts) {
    const std::string description = describe_rows(rows);
    auto group = std::ranges::find(groups, description, &TenantGroup::description);
    if (group == groups.end()) group = groups.insert(group, {description});
    group->tenants.insert(rows.tenants.begin(), rows.tenants.end());
  }
  return groups;
}

// Requires: `loss.last_kept_version` is set.
std::string describe_later_versions(const LossReport& loss) {
  if (loss.acceptance == LossAcceptance::implied) {
    return "Every log has restarted, so none proves that its disk is current, but no running node "
           "knows of such a commit";
  }
  if (!loss.last_committed_version.has_value()) return "The absent logs may have acknowledged some";
  const Version count = *loss.last_committed_version - loss.last_kept_version.value_or(0);
  return fmt::format("A node knows that the next {:.3f} s of versions were committed",
                     static_cast<double>(count) / kVersionsPerSecond);
}

}  // namespace

std::string format_loss(const LossReport& loss) {
  std::string text =
      fmt::format("Loss {:08x}{}:\n", loss.id,
                  loss.team == kNoTeam ? "" : fmt::format(", of team {}", loss.team));
  if (loss.last_kept_version.has_value()) {
    text += fmt::format(
        "  Any commits after version {}, of any tenant, and any tenant created since then. {}.\n",
        *loss.last_kept_version, describe_later_versions(loss));
    if (!loss.max_unpersisted_duration.has_value()) return text;
    return text + fmt::format(
                      "  The storage nodes have restarted, and lack all commits since they "
                      "stopped. After a crash or a power loss they also "
                      "lack the commits of up to {:.0f} s before that, or more if they lagged.\n",
                      std::ceil(to_seconds(*loss.max_unpersisted_duration)));
  }
  for (const auto& [description, tenants] : group_tenants(loss.parts)) {
    text += fmt::format("  {}. Affected tenants: {}\n", description, tenants.size());
    for (const Bytes& name : tenants) text += fmt::format("    {}\n", escape_bytes(name));
  }
  for (const Bytes& name : loss.added_tenants) {
    text += fmt::format(
        "  This adds the tenant {}, which only a copy knows. It may have been deleted.\n",
        escape_bytes(name));
  }
  for (const Bytes& name : loss.removed_tenants) {
    text +=
        fmt::format("  This removes the tenant {}, whose creation no running log or copy has.\n",
                    escape_bytes(name));
  }
  for (const Address& address : loss.waiting_copies) {
    text += fmt::format(
        "  This ignores the copy on {}, which waits for logs and so keeps the loss from being "
        "accepted. If those logs are lost for good, pass --without-logs.\n",
        address.to_string());
  }
  for (const Address& address : loss.unused_former_copies) {
    text += fmt::format(
        "  This ignores a quarantined copy on {}, because no other node can replace the copy "
        "that this node serves. The loss takes no effect while that quarantined copy exists. "
        "To keep its rows, copy each quarantine directory that has a `former-copy` file to the "
        "data directory of a running storage node that is in no team, and repeat the command. "
        "With current logs, you can instead start or add storage nodes until the team of that "
        "node is fully replicated. To give up the rows, move those directories out of the data "
        "directory.\n",
        address.to_string());
  }
  for (const Address& address : loss.unscanned_copies) {
    text += fmt::format(
        "  This ignores the damaged copy on {}, whose scan for readable rows has not ended. The "
        "loss takes no effect until then. Repeat the command once that node has logged "
        "`storage_scanned` or `storage_scan_failed`. To give up the copy, stop the node.\n",
        address.to_string());
  }
  for (const Address& address : loss.copies_without_space) {
    text += fmt::format(
        "  This ignores the damaged copy on {}, whose disk has no space for a second copy. To "
        "keep its readable rows, do not accept this loss: free twice the size of the node's "
        "`storage` directory, wait 10 seconds, and repeat the command.\n",
        address.to_string());
  }
  if (loss.team == kNoTeam) {
    text += fmt::format(
        "  The tenant map was lost with the logs, so this list may be incomplete. Accepting the "
        "loss removes each tenant that no running storage copy knows.\n");
  }
  return text;
}

std::string format_plan(const RecoveryPlan& plan) {
  std::string text = fmt::format("Plan {:08x}:\n", plan.id);
  if (plan.are_logs_current) {
    text += "  Continue from the running logs, and from the storage copies that follow them.\n";
  } else {
    text += fmt::format(
        "  Continue from version {}. The logs are old or lost, and those that return later are not "
        "read.\n",
        plan.newest_version);
  }
  for (const PlanSource& source : plan.sources) {
    text += fmt::format("  The copy of team {} on {}, {}, is the source of {} key ranges.\n",
                        source.team, source.address.to_string(),
                        source.version.is_exact
                            ? fmt::format("at version {}", source.version.shared_version)
                            : "from a superseded history",
                        source.range_count);
  }
  if (plan.losses.empty()) text += "  This gives up no commit.\n";
  text += "  Every change feed starts again, which discards its unread changes.\n";
  for (const LossReport& loss : plan.losses) text += format_loss(loss);
  return text;
}

std::string format_acceptance_advice(const RecoveryPlan& plan, bool may_omit_log_groups) {
  const auto waits_for_logs = [](const LossReport& loss) { return !loss.waiting_copies.empty(); };
  // No id accepts such a loss, and the plan without those logs has other ids.
  if (!may_omit_log_groups && std::ranges::any_of(plan.losses, waits_for_logs)) {
    return "If the logs for which copies wait are lost for good, list the remaining losses with\n"
           "  cirruskv recover --without-logs\n";
  }
  std::string ids;
  for (const LossReport& loss : plan.losses) ids += fmt::format(" {:08x}", loss.id);
  return fmt::format(
      "If those are lost for good, run\n"
      "  cirruskv recover --accept-data-loss{} --accept-loss{}\n"
      "The affected tenants may then have only a part of some transactions, and all clients must "
      "open the database again.\n",
      may_omit_log_groups ? " --without-logs" : "", ids);
}

}  // namespace cirrus
