#include <functional>

#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Two resolvers that divide a tenant as soon as it has traffic.
ClusterOptions make_divided_tenant_options(size_t max_waiter_count) {
  ClusterOptions options;
  options.configuration.resolver_count = 2;
  options.roles.sequencer->balance_interval = 300ms;
  options.roles.sequencer->min_balanced_transactions_per_second = 1;
  options.roles.sequencer->tenant_split_transactions_per_second = 1;
  options.roles.resolver->max_waiter_count = max_waiter_count;
  return options;
}

// Reads one end of the key space, and writes both.
Task<Status> rewrite_both_ends(Transaction& transaction, BytesView read_key) {
  const Result<std::optional<Bytes>> value = co_await transaction.get(Bytes(read_key));
  CIRRUS_CO_RETURN_IF_ERROR(value);
  co_await sleep_for(20ms);
  transaction.set("a", "value");
  transaction.set("z", "value");
  co_return Status();
}

Task<Status> run_after_delay(Task<Status> task, Duration delay) {
  co_await sleep_for(delay);
  co_return co_await std::move(task);
}

class ResolverLivelock : public TransactionFixture {
 protected:
  // By default the resolvers schedule no retries.
  explicit ResolverLivelock(size_t max_waiter_count = 0)
      : TransactionFixture(make_divided_tenant_options(max_waiter_count)) {}

  // Divides the tenant, and then starts 32 staggered clients, half for each end.
  void start_clients(const std::function<Task<Status>(BytesView)>& make_client) {
    for (int index = 0; index < 8; ++index) start_task(write_middle_key(fmt::format("m{}", index)));
    world_.run_for(2s);
    for (int index = 0; index < 32; ++index) {
      start_task(run_after_delay(make_client(index % 2 == 0 ? "a" : "z"), index * 1300us));
    }
  }

  Task<Status> run_client(BytesView read_key) {
    while (true) {
      Transaction transaction(database_);
      const Status status = co_await run_transaction(
          transaction, [&](Transaction& current) { return rewrite_both_ends(current, read_key); });
      CIRRUS_CO_RETURN_IF_ERROR(status);
      ++commit_count_;
    }
  }

  Task<Status> run_client_without_backoff(BytesView read_key) {
    while (true) {
      Transaction transaction(database_);
      Status status = co_await rewrite_both_ends(transaction, read_key);
      if (status.is_ok()) status = co_await transaction.commit();
      ++attempt_count_;
      if (status.is_ok()) ++commit_count_;
    }
  }

  void expect_commits_in_each_second() {
    for (int second = 0; second < 5; ++second) {
      commit_count_ = 0;
      world_.run_for(1s);
      EXPECT_GT(commit_count_, 0) << "in second " << second;
    }
  }

  // This traffic puts the resolver boundary between "a" and "z".
  Task<Status> write_middle_key(Bytes key) {
    while (true) {
      Transaction transaction(database_);
      transaction.set(key, "value");
      const Status status = co_await transaction.commit();
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

  size_t commit_count_ = 0;
  size_t attempt_count_ = 0;
};

// Each resolver accepts the transactions that read the other one's key, and records their writes.
TEST_F(ResolverLivelock, TransactionsThatSpanResolversKeepCommitting) {
  start_clients([this](BytesView read_key) { return run_client(read_key); });
  expect_commits_in_each_second();
}

TEST_F(ResolverLivelock, ClientsThatNeverCallOnErrorKeepCommitting) {
  start_clients([this](BytesView read_key) { return run_client_without_backoff(read_key); });
  expect_commits_in_each_second();
}

class ScheduledResolvers : public ResolverLivelock {
 protected:
  ScheduledResolvers() : ResolverLivelock(ResolverOptions().max_waiter_count) {}
};

TEST_F(ScheduledResolvers, TransactionsThatSpanResolversRetryOneAtATime) {
  start_clients([this](BytesView read_key) { return run_client_without_backoff(read_key); });
  world_.run_for(5s);
  // An attempt takes over 20 ms, and all of them conflict.
  EXPECT_GT(commit_count_, 5s / 20ms / 2);
  EXPECT_LT(attempt_count_, 3 * commit_count_);
}

}  // namespace
}  // namespace cirrus::simulator
