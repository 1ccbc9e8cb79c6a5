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

}  // namespace cirrus::cli
