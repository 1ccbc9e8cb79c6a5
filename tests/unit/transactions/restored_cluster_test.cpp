#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

using RestoredCluster = TransactionFixture;

// Each restoration repeats the view ids, and draws a start version that may be below the last one.
TEST_F(RestoredCluster, ServesARunningClient) {
  const ProcessList nodes = cluster_.get_nodes();
  std::vector<DiskImage> snapshots;
  for (Process* node : nodes) {
    node->lose_power();
    snapshots.push_back(node->snapshot_disk());
  }
  std::vector<Version> versions;
  while (std::ranges::is_sorted(versions)) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots[index]);
      nodes[index]->restart();
    }
    const Result<std::optional<Bytes>> value = cluster_.get_value("key", 15s);
    ASSERT_EQ(get_outcome_name(value), "ok");
    EXPECT_EQ(*value, "old");
    cluster_.find_role(RoleKind::sequencer).restart();
    ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new", 15s)), "ok");
    transaction_.reset();
    versions.push_back(*cluster_.run(transaction_.get_read_version()));
    for (Process* node : nodes) node->lose_power();
  }
}

}  // namespace
}  // namespace cirrus::simulator
