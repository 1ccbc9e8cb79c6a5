#include "cli/revocation_checks.h"

#include <gtest/gtest.h>

namespace cirrus::cli {
namespace {

// The second node runs release 0.2.0, which reports no `unique_credential_id`.
class RevocationBesideOlderNode : public testing::Test {
 protected:
  static constexpr RevocationTarget kHashedId{.id = 7, .is_serial_id = false};
  static constexpr RevocationTarget kSerialId{.id = 7, .is_serial_id = true};

  RevocationBesideOlderNode() {
    for (const uint16_t port : {1, 2}) {
      nodes.push_back({{.node = {port, {"host", port}}, .credential_id = 5}, /*is_alive=*/true});
    }
    nodes[0].report.unique_credential_id = 6;
  }

  std::vector<NodeStatus> nodes;
};

TEST_F(RevocationBesideOlderNode, AcceptsOnlyASerialIdUntilTheUpgrade) {
  for (const bool should_ignore_silent_nodes : {false, true}) {
    const Status status = check_enforceable(kHashedId, nodes, should_ignore_silent_nodes);
    ASSERT_TRUE(status.has_error(ErrorCode::invalid_argument));
    EXPECT_TRUE(status.get_error().message.starts_with("node host:2 or the controller is older"));
  }
  EXPECT_TRUE(check_enforceable(kSerialId, nodes, false).is_ok());
  nodes[1].report.unique_credential_id = 6;
  EXPECT_TRUE(check_enforceable(kHashedId, nodes, false).is_ok());
}

TEST_F(RevocationBesideOlderNode, SilentNodeCountsUnlessTheOperatorIgnoresIt) {
  nodes[1].is_alive = false;
  EXPECT_TRUE(check_enforceable(kHashedId, nodes, false).has_error(ErrorCode::invalid_argument));
  EXPECT_TRUE(check_enforceable(kHashedId, nodes, true).is_ok());
}

}  // namespace
}  // namespace cirrus::cli
