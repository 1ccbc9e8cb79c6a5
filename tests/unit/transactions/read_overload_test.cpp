#include "protocol/storage_messages.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/engines/forwarding_engine.h"
#include "simulator/scenarios/cost_model.h"
#include "simulator/scenarios/fleet_layout.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Every point read needs a disk thread.
class UncachedEngine final : public ForwardingEngine {
 public:
  using ForwardingEngine::ForwardingEngine;

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block, {}};
    return ForwardingEngine::get(key, mode);
  }
};

// Many client processes with few transactions each read uncached keys from one team. An arrival
// that finds kSlotCount transactions of its process running is dropped.
class ReadOverload : public testing::Test {
 protected:
  static constexpr size_t kClientCount = 200;
  static constexpr size_t kSlotCount = 64;
  // A read takes 20 ms on average, and a node runs 16 at a time.
  static constexpr ReadDelay kNormalDelay{1, 20ms};
  static constexpr ReadDelay kSlowDelay{1, 1s};
  static constexpr double kNodeReadsPerSecond = 16 / 0.020;
  static constexpr double kReadsPerTransaction = 1.5;
  static constexpr double kNodeTransactionsPerSecond = kNodeReadsPerSecond / kReadsPerTransaction;

  struct Load {
    std::vector<Bytes> tenants;
    double transactions_per_second = 0;
    size_t running_count = 0;
    size_t retry_count = 0;
    std::vector<Duration> latencies;

    Duration compute_latency_quantile(double quantile) {
      std::ranges::sort(latencies);
      return latencies.at(static_cast<size_t>(quantile * static_cast<double>(latencies.size())));
    }
  };

  ReadOverload() : cluster_(1, make_options()) {
    EXPECT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    EXPECT_TRUE(cluster_.run(cluster_.get_database().create_tenant(quiet_.tenants[0])).is_ok());
    nodes_ = cluster_.find_roles(RoleKind::storage);
    // A restarted node does not know which keys are absent.
    world_.run_for(60s);
    for (Process* node : nodes_) node->restart();
    world_.run_for(5s);
    for (Process* node : nodes_) {
      node->get_device().read_delay = kNormalDelay;
      node->set_cpu_slowdown(5);
    }
    for (size_t index = 0; index < kClientCount; ++index) {
      Process& process = world_.add_process(fmt::format("client{}", index));
      Database& database = cluster_.open_database(process);
      process.spawn(generate_arrivals(database, busy_));
      process.spawn(generate_arrivals(database, quiet_));
    }
  }
  ~ReadOverload() override { world_.shut_down(); }

  ClusterOptions make_options() {
    ClusterOptions options = make_fleet_options({.storage_machine_count = 3,
                                                 .nodes_per_storage_machine = 1,
                                                 .configuration = {.commit_proxy_count = 1,
                                                                   .read_version_proxy_count = 1,
                                                                   .resolver_count = 1,
                                                                   .log_group_count = 1}});
    options.world.cpu = make_calibrated_cpu_model();
    options.wrap_engine = [](std::shared_ptr<Engine> engine) {
      return std::make_shared<UncachedEngine>(std::move(engine));
    };
    tap_.subscribe<GetValueRequest>(TapPoint::request_received,
                                    [this](const auto& /*call*/) { ++request_count_; });
    options.tap = &tap_;
    return options;
  }

  static Task<Status> run_attempt(Transaction& transaction, uint64_t key_number) {
    // One transaction in four reads three keys in sequence, and one in eight writes.
    const size_t read_count = key_number % 4 == 0 ? 3 : 1;
    for (size_t index = 0; index < read_count; ++index) {
      const auto value = co_await transaction.get(fmt::format("{}/{}", key_number, index));
      CIRRUS_CO_RETURN_IF_ERROR(value);
    }
    if (key_number % 8 == 0) transaction.set(fmt::format("{}/0", key_number), "value");
    co_return co_await transaction.commit();
  }

  Task<> run_transaction(Database& database, Load& load) {
    const Duration start_time = world_.get_time();
    const uint64_t key_number = world_.get_random().draw_bits();
    Transaction transaction(database,
                            database.open_tenant(world_.get_random().draw_element(load.tenants)));
    ++load.running_count;
    for (Status status; !(status = co_await run_attempt(transaction, key_number)).is_ok();) {
      ++load.retry_count;
      status = co_await transaction.on_error(status.get_error());
      EXPECT_EQ(get_outcome_name(status), "ok");
      if (!status.is_ok()) break;
    }
    --load.running_count;
    load.latencies.push_back(world_.get_time() - start_time);
  }

  Task<> generate_arrivals(Database& database, Load& load) {
    constexpr Duration kMeanInterval = 20ms;
    TaskGroup transactions(co_await GetScheduler{});
    Random& random = world_.get_random();
    while (true) {
      co_await sleep_for(random.draw_duration(0ms, 2 * kMeanInterval));
      const double probability =
          load.transactions_per_second * to_seconds(kMeanInterval) / kClientCount;
      if (random.draw_boolean(probability) && transactions.size() < kSlotCount) {
        transactions.spawn(run_transaction(database, load));
      }
    }
  }

  // Returns the goodput of the busy tenant, in transactions per second.
  double measure_goodput(double offered_rate, Duration warmup, Duration duration = 5s) {
    busy_.transactions_per_second = offered_rate;
    world_.run_for(warmup);
    for (Load* load : {&busy_, &quiet_}) {
      load->latencies.clear();
      load->retry_count = 0;
    }
    request_count_ = 0;
    world_.run_for(duration);
    const double goodput = static_cast<double>(busy_.latencies.size()) / to_seconds(duration);
    fmt::print(
        "{:.0f} of {:.0f} transactions/s, {} running, {} retries, {:.2f} requests per read, "
        "p50 {:.3f} s, p99 {:.3f} s\n",
        goodput, offered_rate, busy_.running_count, busy_.retry_count, get_requests_per_read(),
        to_seconds(busy_.compute_latency_quantile(0.5)),
        to_seconds(busy_.compute_latency_quantile(0.99)));
    return goodput;
  }

  double get_requests_per_read() const {
    return static_cast<double>(request_count_) / kReadsPerTransaction /
           static_cast<double>(busy_.latencies.size() + quiet_.latencies.size());
  }

  void expect_goodput_and_recovery(double capacity) {
    EXPECT_GT(measure_goodput(3 * capacity, 10s), 0.9 * capacity);
    EXPECT_LT(get_requests_per_read(), 4);

    const double backlog_seconds = static_cast<double>(busy_.running_count) / capacity;
    busy_.transactions_per_second = 0;
    EXPECT_TRUE(world_.run_until([this] { return busy_.running_count == 0; },
                                 from_seconds(backlog_seconds / 0.9) + 2s));
    EXPECT_GT(measure_goodput(0.7 * capacity, 1s), 0.65 * capacity);
  }

  Load busy_{{"default"}};
  Load quiet_{{"quiet"}};
  size_t request_count_ = 0;
  MessageTap tap_;
  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  ProcessList nodes_;
};

TEST_F(ReadOverload, GoodputHoldsAtThreeTimesTheCapacity) {
  expect_goodput_and_recovery(3 * kNodeTransactionsPerSecond);
}

TEST_F(ReadOverload, GoodputHoldsAtThreeTimesTheCapacityWithASlowMember) {
  nodes_[0]->get_device().read_delay = kSlowDelay;
  expect_goodput_and_recovery(2 * kNodeTransactionsPerSecond);
}

TEST_F(ReadOverload, GoodputHoldsWithManyTenantsAndLittleCpuForRefusals) {
  while (busy_.tenants.size() < 100) {
    busy_.tenants.push_back(fmt::format("tenant{}", busy_.tenants.size()));
    ASSERT_TRUE(cluster_.run(cluster_.get_database().create_tenant(busy_.tenants.back())).is_ok());
  }
  for (Process* node : nodes_) node->set_cpu_slowdown(10);
  expect_goodput_and_recovery(3 * kNodeTransactionsPerSecond);
}

TEST_F(ReadOverload, TwoMembersServeNineTenthsOfTheirCapacityBesideASlowOne) {
  constexpr double kRate = 0.9 * 2 * kNodeTransactionsPerSecond;
  measure_goodput(kRate, 2s);
  nodes_[0]->get_device().read_delay = kSlowDelay;
  EXPECT_GT(measure_goodput(kRate, 15s), 0.95 * kRate);
  EXPECT_LT(busy_.compute_latency_quantile(0.5), 100ms);
  EXPECT_LT(busy_.compute_latency_quantile(0.99), 1s);
}

TEST_F(ReadOverload, QuietTenantOfTheSameClientsIsNotRefused) {
  quiet_.transactions_per_second = 100;
  measure_goodput(9 * kNodeTransactionsPerSecond, 10s);
  EXPECT_EQ(quiet_.retry_count, 0);
  EXPECT_GT(quiet_.latencies.size(), 400);
  EXPECT_LT(quiet_.compute_latency_quantile(0.99), 200ms);
}

}  // namespace
}  // namespace cirrus::simulator
