#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "protocol/storage_messages.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

constexpr int kBusyClientCount = 48;

struct ClientCounts {
  int transaction_count = 0;
  int request_count = 0;

  double get_requests_per_transaction() const { return 1.0 * request_count / transaction_count; }
};

Task<> read_random_key(Database& database, ClientCounts& counts) {
  Transaction transaction(database);
  const Bytes key = std::to_string(database.get_runtime().get_random().draw_bits());
  const auto value = co_await transaction.get(key);
  EXPECT_TRUE(value.is_ok());
  ++counts.transaction_count;
}

Task<> run_open_loop(Database& database, double rate_per_second, ClientCounts& counts) {
  TaskGroup transactions(database.get_runtime().get_scheduler());
  while (true) {
    const double fraction = database.get_runtime().get_random().draw_fraction();
    co_await sleep_for(from_seconds(-std::log(1 - fraction) / rate_per_second));
    transactions.spawn(read_random_key(database, counts));
  }
}

Task<> run_closed_loop(Database& database, ClientCounts& counts) {
  while (true) co_await read_random_key(database, counts);
}

class RequestPacing : public testing::Test {
 protected:
  RequestPacing() {
    tap_.subscribe<ReadVersionRequest>(TapPoint::request_sent, [this](const auto& call) {
      ++counts_[call.process.get_index()].request_count;
    });
    EXPECT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
  }

  ClusterOptions make_options() {
    ClusterOptions options{.configuration = {.read_version_proxy_count = 1}, .tap = &tap_};
    options.world.network.min_latency = 300us;
    options.world.network.max_latency = 500us;
    return options;
  }

  Process& add_client() {
    last_client_ = &world_.add_process(fmt::format("client{}", client_count_++));
    return *last_client_;
  }

  Database& open_database(Process& client) {
    DatabaseOptions options;
    options.transport = tap_.attach(client, options.transport);
    return client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(), options);
  }

  const ClientCounts& start_open_loop(double rate_per_second) {
    Process& client = add_client();
    ClientCounts& counts = counts_[client.get_index()];
    client.spawn(run_open_loop(open_database(client), rate_per_second, counts));
    return counts;
  }

  const ClientCounts& start_closed_loop(int thread_count) {
    Process& client = add_client();
    ClientCounts& counts = counts_[client.get_index()];
    Database& database = open_database(client);
    for (int index = 0; index < thread_count; ++index) {
      client.spawn(run_closed_loop(database, counts));
    }
    return counts;
  }

  void start_other_clients() {
    for (int index = 0; index < kBusyClientCount; ++index) start_open_loop(100);
  }

  void measure_counts() {
    world_.run_for(500ms);
    for (auto& [index, counts] : counts_) counts = {};
    world_.run_for(1s);
  }

  MessageTap tap_;
  std::map<size_t, ClientCounts> counts_;
  int client_count_ = 0;
  Process* last_client_ = nullptr;
  SimulatedCluster cluster_{1, make_options()};
  World& world_ = cluster_.get_world();
};

TEST_F(RequestPacing, TransactionsShareRequestsOnlyBesideManyOtherClients) {
  const ClientCounts& counts = start_open_loop(800);
  measure_counts();
  EXPECT_GT(counts.get_requests_per_transaction(), 0.8);
  start_other_clients();
  measure_counts();
  EXPECT_LT(counts.get_requests_per_transaction(), 0.4);
}

// The simulator does not delay this input, so the test checks what the client asks of its runtime.
TEST_F(RequestPacing, RepliesWaitForOtherWakeUpsOnlyInAPacedClient) {
  // The share of 100 samples in which a reply would not wake the client.
  const auto measure_delayed_share = [this](Process& client) {
    int delayed_count = 0;
    for (int sample = 0; sample < 100; ++sample) {
      world_.run_for(5ms);
      const Runtime& runtime = client.get_runtime();
      const Duration delay = runtime.get_next_client_input_time() - runtime.get_time();
      EXPECT_LE(delay, 2500us);
      EXPECT_EQ(runtime.get_next_input_time(), runtime.get_time());
      if (delay > 0s) ++delayed_count;
    }
    return delayed_count / 100.0;
  };
  start_open_loop(800);
  Process& open_loop = *last_client_;
  start_closed_loop(4);
  Process& closed_loop = *last_client_;
  measure_counts();
  EXPECT_EQ(measure_delayed_share(open_loop), 0);
  start_other_clients();
  measure_counts();
  EXPECT_GT(measure_delayed_share(open_loop), 0.5);
  EXPECT_EQ(measure_delayed_share(closed_loop), 0);
}

Task<> read_keys_in_sequence(Database& database, int key_count) {
  Transaction transaction(database);
  for (int index = 0; index < key_count; ++index) {
    const Bytes key = fmt::format("sequence/{}", index);
    const auto value = co_await transaction.get(key);
    EXPECT_TRUE(value.is_ok());
  }
}

TEST_F(RequestPacing, OnlyTheFirstFourReadsOfASequenceTolerateADelay) {
  std::set<Bytes> tolerant_keys;
  tap_.subscribe<GetValueRequest>(TapPoint::request_sent, [&](const auto& call) {
    const GetValueRequest request = call.decode_request();
    if (request.key.starts_with("sequence/") && request.context.tolerated_delay_microseconds > 0) {
      tolerant_keys.insert(request.key);
    }
  });
  start_other_clients();
  Process& client = add_client();
  Database& database = open_database(client);
  client.spawn(run_open_loop(database, 800, counts_[client.get_index()]));
  measure_counts();
  world_.run(client, read_keys_in_sequence(database, 8));
  EXPECT_EQ(tolerant_keys,
            (std::set<Bytes>{"sequence/0", "sequence/1", "sequence/2", "sequence/3"}));
}

// The proxy's batches are the same for all three clients.
TEST_F(RequestPacing, ClosedLoopsKeepTheRateOfOneThread) {
  start_other_clients();
  const ClientCounts& one_thread = start_closed_loop(1);
  const ClientCounts& four_threads = start_closed_loop(4);
  const ClientCounts& twelve_threads = start_closed_loop(12);
  measure_counts();
  EXPECT_GT(one_thread.transaction_count, 250);
  EXPECT_GT(four_threads.transaction_count, 0.9 * 4 * one_thread.transaction_count);
  EXPECT_GT(twelve_threads.transaction_count, 0.8 * 12 * one_thread.transaction_count);
}

}  // namespace
}  // namespace cirrus::simulator
