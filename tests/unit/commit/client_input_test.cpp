#include <gtest/gtest.h>

#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

// The simulator does not delay this input, so the tests check what the roles ask of the runtime.
class ClientInput : public testing::Test, public Pipeline {
 protected:
  Task<> send_commits(simulator::Process& process, NodeId id) {
    PipelineHost host(process, id);
    CommitRequest request{tenant.id};
    request.mutations.push_back({MutationType::set, std::to_string(id), {}});
    while (true) {
      const Result<ReadVersionReply> version =
          co_await host.transport.call(read_version_proxy->get_endpoint(), ReadVersionRequest{});
      request.id = {1, ++commit_count_};
      request.transaction_id = commit_count_;
      request.read_version = version->version;
      request.expiry_version = version->version + view.state.limits.max_commit_expiry;
      const Result<CommitReply> reply =
          co_await host.transport.call(commit_proxies[0]->get_endpoint(), request);
      EXPECT_TRUE(reply.is_ok());
      co_await sleep_for(process.get_runtime().get_random().draw_duration(0ms, 10ms));
    }
  }

  void run_clients(int client_count) {
    for (int index = 0; index < client_count; ++index) {
      simulator::Process& process = world.add_process(fmt::format("client{}", index));
      clients_.push_back(&process);
      process.spawn(send_commits(process, 100 + index));
    }
    world.run_for(500ms);
  }

  void TearDown() override {
    for (simulator::Process* process : clients_) process->crash();
  }

  static Duration get_delay(PipelineHost* host) {
    const Runtime& runtime = host->process.get_runtime();
    EXPECT_EQ(runtime.get_next_input_time(), runtime.get_time());
    return runtime.get_next_client_input_time() - runtime.get_time();
  }

  std::vector<simulator::Process*> clients_;
  uint64_t commit_count_ = 0;
};

TEST_F(ClientInput, OfALoneClientWakesTheProxiesAtOnce) {
  run_clients(1);
  EXPECT_EQ(get_delay(read_version_proxy), 0s);
  EXPECT_EQ(get_delay(commit_proxies[0]), 0s);
}

TEST_F(ClientInput, WaitsForAtMostATickOfABusyProxy) {
  run_clients(200);
  EXPECT_GT(get_delay(read_version_proxy), 0s);
  EXPECT_LE(get_delay(read_version_proxy), ReadVersionProxyOptions().pacing.max_interval);
  EXPECT_GT(get_delay(commit_proxies[0]), 0s);
  EXPECT_LE(get_delay(commit_proxies[0]), CommitProxyOptions().pacing.max_interval);

  commit_proxies[0]->process.get_runtime().tolerate_input_delay(0s);
  EXPECT_EQ(get_delay(commit_proxies[0]), 0s);
  read_version_proxy->process.get_runtime().request_polling();
  EXPECT_EQ(get_delay(read_version_proxy), 0s);
}

}  // namespace
}  // namespace cirrus
