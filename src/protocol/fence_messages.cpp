#include "protocol/fence_messages.h"

namespace cirrus {

bool is_superseded_by_restore(const Lineage& own, const Lineage& peer) {
  const Incarnation* restore = peer.find_last_restore();
  if (restore == nullptr || restore->is_pending() || own.contains(restore->id)) return false;
  return own.get_restore_id() == 0 || peer.contains(own.get_restore_id());
}

std::string describe_exclusion(const IncarnationReport& report, const Lineage& lineage) {
  const std::string address = report.node.address.to_string();
  const std::string directory = escape_bytes(report.data_directory);
  const IncarnationId restore_id = lineage.get_restore_id();
  const IncarnationId node_restore_id = report.lineage.get_restore_id();
  const bool lacks_mark = restore_id != 0 && !report.lineage.contains(restore_id);
  std::string text;
  if (report.fence.has_value()) {
    text = fmt::format("Node {} is fenced, because {}", address, report.fence->cause);
  } else if (node_restore_id != 0 && !lineage.contains(node_restore_id)) {
    text = fmt::format(
        "Node {} is excluded, because it has the mark of restore {:x}, which this "
        "cluster lacks",
        address, node_restore_id);
  } else {
    text = fmt::format("Node {} is excluded, because it lacks the mark of restore {:x}", address,
                       restore_id);
  }
  text += fmt::format("; it keeps its data in {}. ", directory);
  if (lacks_mark) {
    text += fmt::format(
        "If that is a restored snapshot, stop the node and run `cirruskv mark-restored --id {:x} "
        "--data-directory {}`. Otherwise start",
        restore_id, directory);
  } else if (!report.fence.has_value()) {
    text += "To restore the cluster, stop all nodes and mark every directory. Otherwise start";
  } else {
    text += "Keep a copy if its commits matter, and start";
  }
  return text + " the node with an empty data directory";
}

}  // namespace cirrus
