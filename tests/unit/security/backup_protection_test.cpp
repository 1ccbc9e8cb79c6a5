#include "protocol/backup_protection.h"

#include <gtest/gtest.h>

#include "protocol/controller_messages.h"
#include "simulator/simulated_cluster.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

ObjectStoreLocation make_location(std::string endpoint_url) {
  return {"s3://backups/cluster", {.endpoint_url = std::move(endpoint_url)}};
}

TEST(BackupProtection, OnlyALoopbackEndpointGetsPlaintext) {
  for (const char* endpoint :
       {"https://store.invalid", "http://localhost:1", "http://127.0.0.2/", "http://[::1]:1", ""}) {
    EXPECT_TRUE(check_store_confidentiality(make_location(endpoint), false).is_ok()) << endpoint;
  }
  for (const char* endpoint : {"http://192.0.2.1", "http://127.0.0.1.invalid",
                               "http://localhost.invalid", "http://localhost:1@store.invalid"}) {
    EXPECT_FALSE(check_store_confidentiality(make_location(endpoint), false).is_ok()) << endpoint;
    EXPECT_TRUE(check_store_confidentiality(make_location(endpoint), true).is_ok()) << endpoint;
  }
}

TEST(BackupProtection, RunningBackupKeepsOnlyItsOwnEndpoint) {
  const ObjectStoreLocation location = make_location("http://store.invalid");
  const BackupConfiguration running{{location}};
  EXPECT_TRUE(check_store_confidentiality(location, false, running).is_ok());
  EXPECT_FALSE(
      check_store_confidentiality(make_location("http://b.invalid"), false, running).is_ok());
}

TEST(BackupProtection, ControllerRefusesThePlaintextBackupOfAnOlderCommand) {
  const rpc::TestAuthority authority;
  ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                         .coordinator_count = 3};
  options.transport.tls = options.database.transport.tls = authority.issue({rpc::Access::node});
  SimulatedCluster cluster(1, options);
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  const BackupChange change{BackupConfiguration{{make_location("http://store.invalid")}, 1h}};
  auto call = cluster.get_transport().call({cluster.inspect().view->controller, kControllerService},
                                           ConfigureRequest{.backup_change = change});
  EXPECT_TRUE(cluster.run(make_task<Result<ClusterConfiguration>>(std::move(call)))
                  .has_error(ErrorCode::invalid_argument));
}

}  // namespace
}  // namespace cirrus::simulator
