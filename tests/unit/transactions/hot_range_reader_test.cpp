#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

constexpr int kKeyCount = 6;

struct Counts {
  int attempt_count = 0;
  int commit_count = 0;
};

Bytes make_key(int index) { return fmt::format("key{}", index); }

// Reads the keys from `first_index` through `last_index`, and writes only the last.
Task<Status> run_attempt(Transaction& transaction, int first_index, int last_index) {
  for (int index = first_index; index <= last_index; ++index) {
    const Bytes key = make_key(index);
    const auto value = co_await transaction.get(key);
    CIRRUS_CO_RETURN_IF_ERROR(value);
  }
  transaction.set(make_key(last_index), "value");
  co_return Status();
}

Task<> run_client(Database& database, int first_index, int last_index, Counts& counts) {
  const auto body = [&](Transaction& transaction) {
    ++counts.attempt_count;
    return run_attempt(transaction, first_index, last_index);
  };
  while (true) {
    const Status status = co_await run_transaction(database, database.get_default_tenant(), body);
    EXPECT_TRUE(status.is_ok());
    ++counts.commit_count;
  }
}

TEST(HotRange, AReaderOfAllKeysCommitsBesideTheirWriters) {
  Counts writers;
  Counts reader;
  SimulatedCluster cluster(1, {});
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  const auto start_client = [&](int first_index, int last_index, Counts& counts) {
    Process& process = cluster.get_world().add_process(fmt::format("client{}", last_index));
    process.spawn(run_client(cluster.open_database(process), first_index, last_index, counts));
  };
  for (int index = 0; index < kKeyCount; ++index) start_client(index, index, writers);
  start_client(0, kKeyCount, reader);
  cluster.get_world().run_for(3s);

  EXPECT_GT(reader.commit_count, 10);
  EXPECT_LE(reader.attempt_count, 8 * reader.commit_count);
  EXPECT_GT(writers.commit_count, 10 * reader.commit_count);
}

}  // namespace
}  // namespace cirrus::simulator
