#include "client/reads/read_admission.h"
#include "protocol/storage_messages.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/scenarios/fleet_layout.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// The parameter is the number of client processes.
using LogOutageBacklog = testing::TestWithParam<uint32_t>;

INSTANTIATE_TEST_SUITE_P(ClientCounts, LogOutageBacklog, testing::Values(4, 16));

// The storage nodes need several seconds for the transactions that arrive during the outage.
TEST_P(LogOutageBacklog, ThroughputReturns) {
  constexpr double kTransactionsPerSecond = 3000;
  LoadRun run({.seed = 1},
              make_fleet_options({.storage_machine_count = 3,
                                  .nodes_per_storage_machine = 1,
                                  .configuration = {.commit_proxy_count = 1,
                                                    .read_version_proxy_count = 1,
                                                    .resolver_count = 1,
                                                    .log_group_count = 1}}),
              {.key_count = 40'000,
               .client_count = GetParam(),
               .transactions_per_second = kTransactionsPerSecond,
               .concurrent_arrivals = 20s});
  for (Process* node : run.get_cluster().find_roles(RoleKind::storage)) node->set_cpu_slowdown(40);
  const ProcessList logs = run.get_cluster().find_roles(RoleKind::log);
  run.start_clients();
  run.run_until(2s);
  for (Process* log : logs) log->crash();
  run.run_until(8s);
  for (Process* log : logs) log->restart();
  run.run_until(13s);
  run.measure_load("recovered", 5s);

  const RunResult result = run.make_result();
  EXPECT_GT(result.measurements.at("recovered_commits_per_second"), 0.9 * kTransactionsPerSecond);
  EXPECT_EQ(result.violations, std::vector<std::string>());
}

// The replies saturate a link. One disk read in twenty is slow enough for a hedge.
TEST(StorageOverload, ClientWithABacklogSendsFewHedges) {
  constexpr size_t kReadCount = 8000;
  MessageTap tap;
  size_t request_count = 0;
  tap.subscribe<GetValueRequest>(TapPoint::request_received,
                                 [&](const auto& /*call*/) { ++request_count; });
  SimulatedCluster cluster(1, {.machines = {3, {kStatelessOnly, kLogOnly, kStorageOnly}},
                               .coordinator_count = 3,
                               .database = {.are_first_reads_speculative = false},
                               .tap = &tap});
  World& world = cluster.get_world();
  Transaction writer(cluster.get_database());
  for (size_t index = 0; index < kReadCount; ++index)
    writer.set(fmt::format("key{}", index), Bytes(1000, 'v'));
  ASSERT_TRUE(cluster.run(writer.commit()).is_ok());
  world.run_for(120s);
  for (Process* node : cluster.find_roles(RoleKind::storage)) node->restart();
  world.run_for(5s);
  ASSERT_TRUE(cluster.get_value("key").is_ok());
  for (Process* node : cluster.find_roles(RoleKind::storage)) {
    node->get_device().read_delay = {0.05, 400ms};
  }
  world.get_network().limit_bandwidth(cluster.get_client(), 1'000'000);
  request_count = 0;
  std::deque<Transaction> transactions;
  std::vector<Future<Result<std::optional<Bytes>>>> reads;
  while (reads.size() < kReadCount) {
    Transaction& transaction = transactions.emplace_back(cluster.get_database());
    reads.push_back(
        world.start(cluster.get_client(), transaction.get(fmt::format("key{}", reads.size()))));
  }
  for (const auto& read : reads) {
    ASSERT_TRUE(world.run_until([&] { return read.is_ready(); }, 60s));
    ASSERT_TRUE(read.get_value().is_ok());
  }
  EXPECT_LT(request_count, kReadCount + kReadCount / 100);
}

class ReadBacklog : public TransactionFixture {
 protected:
  using ReadResult = Result<std::optional<Bytes>>;

  static Task<ReadResult> read_key(Transaction& transaction, bool gets_version_first) {
    if (gets_version_first) {
      const Result<Version> version = co_await transaction.get_read_version();
      CIRRUS_CO_RETURN_IF_ERROR(version);
    }
    co_return co_await transaction.get("key");
  }

  void start_reads(size_t read_count, bool gets_version_first = false) {
    for (size_t index = 0; index < read_count; ++index) {
      reads_.push_back(
          start_task(read_key(transactions_.emplace_back(database_), gets_version_first)));
    }
  }

  size_t count_outcomes(std::string_view name) {
    return std::ranges::count_if(reads_, [name](const auto& read) {
      return read.is_ready() && get_outcome_name(read.get_value()) == name;
    });
  }

  // The replies take twice the lifetime of a read version.
  void expect_large_reads_to_succeed(bool gets_version_first) {
    constexpr size_t kReadCount = 6000;
    ASSERT_TRUE(cluster_.set_value("key", Bytes(20'000, 'x')).is_ok());
    network_.limit_bandwidth(cluster_.get_client(), 4'000'000);
    start_reads(kReadCount, gets_version_first);
    world_.run_for(40s);
    EXPECT_EQ(count_outcomes("ok"), kReadCount);
  }

  std::deque<Transaction> transactions_;
  std::vector<Future<ReadResult>> reads_;
};

TEST_F(ReadBacklog, LargeReadsSucceedWithoutRetries) { expect_large_reads_to_succeed(false); }

TEST_F(ReadBacklog, LargeReadsSucceedAfterGetReadVersion) { expect_large_reads_to_succeed(true); }

TEST_F(ReadBacklog, WaitingReadsFailIfNoReplicaIsReachable) {
  network_.partition({&cluster_.get_client()}, cluster_.find_roles(RoleKind::storage));
  world_.run_for(10s);
  start_reads(size_t{4} * client::ReadAdmission::kInitialLimit);
  const Duration start_time = world_.get_time();
  ASSERT_EQ(wait_for_outcome(reads_.front()), "transaction_too_old");
  // The other three quarters start now, and all at once.
  world_.run_for((world_.get_time() - start_time) * 3 / 2);
  EXPECT_EQ(count_outcomes("transaction_too_old"), reads_.size());
}

TEST_F(ReadBacklog, CancelledTransactionsReleaseTheirPermits) {
  constexpr size_t kCancelledCount = size_t{2} * client::ReadAdmission::kInitialLimit;
  start_reads(kCancelledCount + 1);
  world_.run_for(10us);
  for (size_t index = 0; index < kCancelledCount; ++index) transactions_[index].cancel();
  EXPECT_EQ(wait_for_outcome(reads_.back(), 1s), "ok");
  EXPECT_EQ(count_outcomes("transaction_cancelled"), kCancelledCount);
}

}  // namespace
}  // namespace cirrus::simulator
