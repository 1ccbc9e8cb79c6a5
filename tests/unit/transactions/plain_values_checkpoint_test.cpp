// Release 0.4.0 ignores the mark of an engine from disk format 2, and would misread its values.

#include "roles/storage/persistence/plain_values.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "simulator/world/simulated_file_system.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

Task<Status> read_first_chunk(rpc::Transport& transport, NodeInfo source, bool is_current) {
  const storage::CopyCheckpointRequest request{.team = kFirstTeamId,
                                               .supports_plain_values = is_current};
  auto stream = transport.open_stream(source.get_storage_endpoint(), request);
  const Result<storage::CheckpointChunk> chunk = co_await stream.read_next();
  co_return chunk.to_status();
}

class CheckpointOfPlainValues : public TransactionFixture {
 protected:
  CheckpointOfPlainValues()
      : TransactionFixture({.machines = {{NodeCapabilities{true, true, true}}},
                            .coordinator_count = 1,
                            .configuration = {.replica_count = 1},
                            .engine = EngineKind::rocksdb}) {}

  std::string request_checkpoint(bool is_current) {
    const NodeInfo source = cluster_.inspect().reports.begin()->second.node;
    return run_to_outcome(read_first_chunk(cluster_.get_transport(), source, is_current));
  }
};

TEST_F(CheckpointOfPlainValues, IsRefusedToRelease040) {
  EXPECT_EQ(request_checkpoint(false), "ok");
  world_.run_for(10s);
  Process& node = cluster_.find_role(RoleKind::storage);
  node.crash();
  SimulatedFileSystem file_system(node.get_device());
  ASSERT_TRUE(storage::mark_plain_values(file_system, "storage").is_ok());
  node.restart();
  ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated()), "ok");
  EXPECT_EQ(*cluster_.get_value("key"), "old");
  EXPECT_EQ(request_checkpoint(false), "unavailable");
  EXPECT_EQ(request_checkpoint(true), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
