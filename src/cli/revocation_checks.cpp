#include "cli/revocation_checks.h"

namespace cirrus::cli {

Status check_unused(const RevocationTarget& target, const std::vector<NodeStatus>& nodes,
                    bool should_ignore_silent_nodes) {
  for (const NodeStatus& node : nodes) {
    const rpc::CredentialId node_id = node.report.credential_id;
    const rpc::CredentialId unique_id = node.report.unique_credential_id;
    const bool is_match = node_id == target.id || unique_id == target.id;
    const std::string address = node.report.node.address.to_string();
    if (node.is_alive && is_match) {
      return make_error(ErrorCode::invalid_argument,
                        "node {} uses credential {:016x}; replace its file or stop it first",
                        address, target.id);
    }
    if (node.is_alive || should_ignore_silent_nodes) continue;
    if (is_match || (node_id == 0 && target.may_be_node)) {
      return make_error(ErrorCode::invalid_argument,
                        "node {} is silent, and may still use credential {:016x}; wait for it, or "
                        "pass --ignore-silent-nodes if it will not return with that credential",
                        address, target.id);
    }
  }
  return {};
}

Status check_enforceable(const RevocationTarget& target, const std::vector<NodeStatus>& nodes,
                         bool should_ignore_silent_nodes) {
  if (target.is_serial_id) return {};
  for (const NodeStatus& node : nodes) {
    const NodeReport& report = node.report;
    const bool is_older = report.credential_id != 0 && report.unique_credential_id == 0;
    if (!is_older || (!node.is_alive && should_ignore_silent_nodes)) continue;
    return make_error(
        ErrorCode::invalid_argument,
        "node {} or the controller is older than 0.3.0, and may not recognize id {:016x}; upgrade "
        "every node first, or revoke the file or serial number with `cirruskv` 0.2.0{}",
        report.node.address.to_string(), target.id,
        node.is_alive ? "" : "; pass --ignore-silent-nodes if the node will not return");
  }
  return {};
}

}  // namespace cirrus::cli
