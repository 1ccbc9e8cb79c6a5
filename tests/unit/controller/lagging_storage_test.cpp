#include "protocol/storage_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "simulator/checks/replica_comparison.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kLogCacheBytes = 256 * kKibibyte;

// One team without a spare. One member is paused while a client commits, and then resumed.
class LaggingStorage : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options;
    options.machines.assign(5, {kStatelessOnly, kLogOnly});
    options.machines.insert(options.machines.end(), 3, {kStorageOnly});
    options.roles.log->cache_bytes = kLogCacheBytes;
    options.roles.distributor->trim_hold_timeout = 1h;
    start_cluster(options);
    member = &cluster->find_role(RoleKind::storage);
    endpoint = NodeInfo{get_node_id(*member), member->get_address()}.get_storage_endpoint();
    tenant = cluster->inspect_with_metadata().metadata->find_tenant_by_name("default")->id;
    commit_batches(1);
    member->pause();
    pause_time = get_world().get_time();
  }

  Task<Status> increment_counter(uint64_t count) {
    Database& database = cluster->get_database();
    for (const uint64_t end = counter + count; counter < end; ++counter) {
      Transaction transaction(database, database.open_tenant("default"));
      while (true) {
        transaction.set("counter", std::to_string(counter + 1));
        transaction.set(encode_big_endian(counter), "value");
        Status status = co_await transaction.commit();
        if (status.is_ok()) break;
        status = co_await transaction.on_error(status.get_error());
        CIRRUS_CO_RETURN_IF_ERROR(status);
      }
      last_version = transaction.get_commit_position()->version;
    }
    co_return Status();
  }

  // Each commit waits for the previous one, so each has a batch of its own.
  void commit_batches(uint64_t count) {
    ASSERT_TRUE(cluster->run(increment_counter(count), 1h).is_ok());
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call(rpc::Endpoint target, Request request) {
    co_return co_await cluster->get_transport().call(target, request);
  }

  double read_metric(const Process& node, std::string_view name) {
    const auto reply =
        cluster->run(call({node.get_address(), kNodeService}, DescribeNodeRequest{}));
    double value = 0;
    for (const RoleMetrics& role : reply->metrics) {
      for (const Metric& metric : role.metrics) value += metric.name == name ? metric.value : 0;
    }
    return value;
  }

  void expect_teammates_to_answer_with_bounded_log_memory() {
    EXPECT_EQ(*cluster->get_value("counter"), std::to_string(counter));
    for (const Process* log : cluster->find_roles(RoleKind::log)) {
      EXPECT_LE(read_metric(*log, "cache_bytes"), 2 * kLogCacheBytes);
    }
  }

  // Resumes the member under continued writes. It must refuse the newest version or answer right.
  void expect_catch_up_at_five_times_the_incoming_rate() {
    const Duration deadline = get_world().get_time() + (get_world().get_time() - pause_time) / 5;
    member->resume();
    while (true) {
      commit_batches(1);
      const auto reply =
          cluster->run(call(endpoint, GetValueRequest{{tenant, last_version}, "counter"}));
      ASSERT_LE(get_world().get_time(), deadline);
      if (!reply.is_ok()) continue;
      EXPECT_EQ(reply->value, std::to_string(counter));
      break;
    }
    EXPECT_EQ(read_metric(*member, "rebuilds_total"), 0);
    EXPECT_TRUE(compare_replicas(*cluster).is_ok());
  }

  Process* member = nullptr;
  rpc::Endpoint endpoint;
  TenantId tenant = 0;
  Duration pause_time{};
  uint64_t counter = 0;
  Version last_version = 0;
};

TEST_F(LaggingStorage, OneHundredThousandVersionsBehind) {
  for (const Version first_version = last_version; last_version < first_version + 100'000;) {
    commit_batches(1);
  }
  EXPECT_EQ(*cluster->get_value("counter"), std::to_string(counter));
  expect_catch_up_at_five_times_the_incoming_rate();
}

TEST_F(LaggingStorage, OneHundredThousandCommitBatchesBehind) {
  commit_batches(100'000);
  expect_teammates_to_answer_with_bounded_log_memory();
  expect_catch_up_at_five_times_the_incoming_rate();
}

TEST_F(LaggingStorage, SeveralGenerationsBehind) {
  for (int index = 0; index < 5; ++index) {
    commit_batches(1000);
    cluster->find_role(RoleKind::sequencer).restart();
  }
  commit_batches(1000);
  ASSERT_GE(recovery_count, 5);
  expect_teammates_to_answer_with_bounded_log_memory();
  expect_catch_up_at_five_times_the_incoming_rate();
}

}  // namespace
}  // namespace cirrus::simulator
