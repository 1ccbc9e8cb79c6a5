#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class LargeCommits : public TransactionFixture {
 protected:
  LargeCommits() : TransactionFixture(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.configuration.commit_proxy_count = 1;
    options.transport.client_limits.max_memory_bytes = 8 * kMebibyte;
    return options;
  }
};

TEST_F(LargeCommits, BurstAboveTheMemoryLimitIsTransmittedOnce) {
  constexpr size_t kCommitCount = 40;
  Process& client = world_.add_process("bulk-client");
  // The process owns the count, because its databases send frames when the fixture destroys them.
  auto& transmission_count = client.emplace<size_t>(0U);
  struct Counter final : rpc::FrameObserver {
    explicit Counter(size_t& large_frame_count) : count(large_frame_count) {}
    void observe_sent(const rpc::Frame& frame) override {
      count += frame.payload.size() > 500'000 ? 1 : 0;
    }
    void observe_received(const rpc::Frame& /*frame*/) override {}

    size_t& count;
  };
  DatabaseOptions options;
  options.transport.make_frame_observer = [&] {
    return std::make_unique<Counter>(transmission_count);
  };

  std::vector<Future<Status>> commits;
  while (commits.size() < kCommitCount) {
    auto& transaction = client.emplace<Transaction>(
        client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(), options));
    for (int index = 0; index < 10; ++index)
      transaction.set(std::to_string(index), Bytes(60'000, 'x'));
    commits.push_back(world_.start(client, transaction.commit()));
  }
  for (const Future<Status>& commit : commits) ASSERT_EQ(wait_for_outcome(commit), "ok");
  EXPECT_EQ(transmission_count, kCommitCount);
}

}  // namespace
}  // namespace cirrus::simulator
