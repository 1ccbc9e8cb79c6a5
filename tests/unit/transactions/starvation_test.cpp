#include "roles/commit_proxy/commit_proxy.h"
#include "roles/sequencer/sequencer.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// One attempt reads `read_keys`, waits for `duration`, and sets `written_keys` to `value`.
struct AttemptPlan {
  std::vector<Bytes> read_keys;
  Duration duration{};
  std::vector<Bytes> written_keys;
  Bytes value = "value";
  Duration delay_before_reads{};
};

Task<Status> run_attempt(Transaction& transaction, const AttemptPlan& plan) {
  if (plan.delay_before_reads > 0s) co_await sleep_for(plan.delay_before_reads);
  for (const Bytes& key : plan.read_keys) {
    const Result<std::optional<Bytes>> value = co_await transaction.get(key);
    CIRRUS_CO_RETURN_IF_ERROR(value);
  }
  co_await sleep_for(plan.duration);
  for (const Bytes& key : plan.written_keys) transaction.set(key, plan.value);
  co_return co_await transaction.commit();
}

class Starvation : public TransactionFixture {
 protected:
  explicit Starvation(ClusterOptions options = {}) : TransactionFixture(std::move(options)) {}

  // A plan without reads is not retried, because it must not fail.
  Task<Status> commit_with_on_error(AttemptPlan plan) {
    Transaction transaction(database_);
    while (true) {
      const Status status = co_await run_attempt(transaction, plan);
      if (status.is_ok() || plan.read_keys.empty()) co_return status;
      const Status retry_status = co_await transaction.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(retry_status);
    }
  }

  // Keeps the failed transactions allocated, as a garbage collector may.
  Task<Status> commit_with_new_transactions(AttemptPlan plan) {
    std::vector<std::unique_ptr<Transaction>> transactions;
    while (true) {
      transactions.push_back(std::make_unique<Transaction>(database_));
      const Status status = co_await run_attempt(*transactions.back(), plan);
      if (!status.has_error(ErrorCode::not_committed)) co_return status;
    }
  }

  // Destroys each failed transaction after creating its retry, as a loop in Python does.
  Task<Status> commit_with_replaced_transactions(std::function<AttemptPlan()> make_plan,
                                                 Duration retry_delay = {}) {
    std::unique_ptr<Transaction> transaction;
    while (true) {
      transaction = std::make_unique<Transaction>(database_);
      const AttemptPlan plan = make_plan();
      const Status status = co_await run_attempt(*transaction, plan);
      if (!status.has_error(ErrorCode::not_committed)) co_return status;
      if (retry_delay > 0s) co_await sleep_for(retry_delay);
    }
  }

  // Each attempt reads "hot", and then waits for another transaction's write of it.
  Task<Status> conflict_with_awaited_writes(int attempt_count) {
    const AttemptPlan write{.written_keys = {"hot"}};
    for (int index = 0; index < attempt_count; ++index) {
      Transaction transaction(database_);
      const Result<std::optional<Bytes>> value = co_await transaction.get("hot");
      CIRRUS_CO_RETURN_IF_ERROR(value);
      const Status write_status = co_await commit_with_on_error(write);
      CIRRUS_CO_RETURN_IF_ERROR(write_status);
      transaction.set("copy", "value");
      const Status status = co_await transaction.commit();
      EXPECT_EQ(get_outcome_name(status), "not_committed") << "index " << index;
    }
    co_return Status();
  }

  Task<Status> repeat_commits(AttemptPlan plan, Duration start_delay) {
    co_await sleep_for(start_delay);
    while (true) {
      const Duration start_time = world_.get_time();
      const Status status = co_await commit_with_on_error(plan);
      EXPECT_EQ(get_outcome_name(status), "ok");
      CIRRUS_CO_RETURN_IF_ERROR(status);
      ++load_commit_count_;
      max_load_latency_ = std::max(max_load_latency_, world_.get_time() - start_time);
    }
  }

  void start_load(int client_count, const AttemptPlan& plan) {
    for (int index = 0; index < client_count; ++index) {
      start_task(repeat_commits(plan, plan.duration * index / client_count));
    }
    world_.run_for(100ms);
  }

  size_t load_commit_count_ = 0;
  Duration max_load_latency_{};
};

TEST_F(Starvation, SlowAttemptCommitsBesideReadModifyWrites) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"hot"}, 400ms, {"copy"}})), 4s),
            "ok");
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"hot"}, 4s, {"hot"}})), 26s), "ok");
}

TEST_F(Starvation, AttemptThatWorksBeforeItsFirstReadCommits) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  const AttemptPlan plan{
      .read_keys = {"hot"}, .duration = 50ms, .written_keys = {"copy"}, .delay_before_reads = 3s};
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error(plan)), 60s), "ok");
}

TEST_F(Starvation, AttemptThatWorksBeforeAndAfterItsFirstReadCommits) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  for (const Duration delay : {3300ms, 3750ms}) {
    const AttemptPlan plan{.read_keys = {"hot"},
                           .duration = 1s,
                           .written_keys = {"copy"},
                           .delay_before_reads = delay};
    EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error(plan)), 120s), "ok");
  }
}

TEST_F(Starvation, AttemptThatAwaitsAWriteOfItsReservedKeyDoesNotExpire) {
  EXPECT_EQ(wait_for_outcome(start_task(conflict_with_awaited_writes(40)), 200s), "ok");
}

TEST_F(Starvation, NewTransactionsThatAwaitAWriteOfTheirReadAreNotDelayedForLong) {
  EXPECT_EQ(wait_for_outcome(start_task(conflict_with_awaited_writes(100)), 5s), "ok");
}

// After 16 conflicts, the client's backoff is at least 100 ms.
TEST_F(Starvation, AttemptOfAlmostTheReadWindowCommitsAfterManyConflicts) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  for (int index = 0; index < 16; ++index) {
    ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
  }
  const AttemptPlan plan{{"hot"}, 4950ms, {"copy"}};
  ASSERT_EQ(run_to_outcome(run_attempt(transaction_, plan)), "not_committed");
  ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
  EXPECT_EQ(run_to_outcome(run_attempt(transaction_, plan)), "ok");
}

TEST_F(Starvation, ReaderCommitsBesideBlindWritesThatNeverFail) {
  start_load(4, {{}, 1ms, {"hot"}});
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"hot"}, 20ms, {"copy"}})), 1s),
            "ok");
  world_.run_for(1s);
  EXPECT_LT(max_load_latency_, 200ms);
}

TEST_F(Starvation, RetryWithoutOnErrorCommitsWhileItsPredecessorsExist) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  const AttemptPlan plan{{"cold", "hot"}, 400ms, {"hot"}};
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_new_transactions(plan)), 4s), "ok");
}

TEST_F(Starvation, SuccessiveReservationsAdmitOtherWriters) {
  start_load(1, {{}, 10ms, {"counter"}});
  start_load(16, {{"counter", "limit"}, 100ms, {"copy"}});
  world_.run_for(10s);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"limit"}, 5ms, {"limit"}})), 1s),
              "ok");
  }
  EXPECT_LT(max_load_latency_, 3s);
}

TEST_F(Starvation, HolderThatNeverRetriesDelaysOnlyWritesOfItsReads) {
  start_load(1, {{}, 10ms, {"hot"}});
  const AttemptPlan plan{{"hot"}, 200ms, {"copy"}};
  for (int index = 0; index < 5; ++index) {
    ASSERT_EQ(run_to_outcome(run_attempt(transaction_, plan)), "not_committed");
    ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
  }
  const Future<Status> deferred_write = start_task(commit_with_on_error({{}, 0ms, {"hot"}}));
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"hot"}, 0ms, {"cold"}})), 100ms),
            "ok");
  EXPECT_EQ(wait_for_outcome(deferred_write, 200ms), "pending");
  EXPECT_EQ(wait_for_outcome(deferred_write, 400ms), "ok");
}

// Each wait times out, so all clients reach the conflict count of a reservation.
TEST_F(Starvation, OverloadedKeyKeepsItsCommitRate) {
  start_load(2000, {{"hot"}, 20ms, {"hot"}});
  world_.run_for(40s);
  load_commit_count_ = 0;
  world_.run_for(10s);
  EXPECT_GT(load_commit_count_, 10s / 20ms / 3);
}

// The retry loop does not call on_error(), and shares its Database with all other transactions.
class SharedDatabaseStarvation : public Starvation {
 protected:
  std::string run_retry_loop(Duration retry_delay) {
    const auto make_plan = [] { return AttemptPlan{{"hot"}, 100ms, {"copy"}}; };
    return wait_for_outcome(start_task(commit_with_replaced_transactions(make_plan, retry_delay)),
                            3s);
  }
};

TEST_F(SharedDatabaseStarvation, RetryCommitsBesideReaders) {
  start_load(1, {{}, 5ms, {"hot"}});
  start_load(1, {{"hot"}, 10ms, {}});
  EXPECT_EQ(run_retry_loop(0ms), "ok");
  EXPECT_EQ(run_retry_loop(50ms), "ok");
}

TEST_F(SharedDatabaseStarvation, RetryCommitsBesideWritersOfOtherKeys) {
  start_load(1, {{}, 5ms, {"hot"}});
  start_load(1, {{"cold"}, 10ms, {"cold"}});
  EXPECT_EQ(run_retry_loop(0ms), "ok");
  EXPECT_EQ(run_retry_loop(50ms), "ok");
}

TEST_F(SharedDatabaseStarvation, ImmediateRetryCommitsBesideWritersWithTheSameFirstRead) {
  start_load(1, {{"hot"}, 5ms, {"hot"}});
  EXPECT_EQ(run_retry_loop(0ms), "ok");
}

TEST_F(SharedDatabaseStarvation, RetryWithAChangingFirstReadCommitsBesideReaders) {
  start_load(1, {{}, 5ms, {"hot"}});
  start_load(1, {{"cold"}, 10ms, {}});
  const auto make_plan = [index = 0]() mutable {
    return AttemptPlan{{fmt::format("cold{}", ++index), "hot"}, 100ms, {"copy"}};
  };
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_replaced_transactions(make_plan)), 3s), "ok");
}

TEST_F(SharedDatabaseStarvation, RetryWithAChangingFirstReadCommitsBesideFasterWriters) {
  start_load(4, {{"hot"}, 5ms, {"hot"}});
  const auto make_plan = [index = 0]() mutable {
    return AttemptPlan{{fmt::format("cold{}", ++index), "hot"}, 100ms, {"copy"}};
  };
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_replaced_transactions(make_plan)), 3s), "ok");
}

class StarvationKnownIssue : public SharedDatabaseStarvation {};

// The faster transaction begins first, so the client takes it for the retry.
TEST_F(StarvationKnownIssue, DelayedRetryStarvesBesideWritersWithTheSameFirstRead) {
  start_load(1, {{"hot"}, 5ms, {"hot"}});
  EXPECT_EQ(run_retry_loop(50ms), "pending");
}

TEST_F(StarvationKnownIssue, LongWorkBeforeTheFirstReadStarves) {
  start_load(1, {{}, 20ms, {"hot"}});
  const AttemptPlan plan{.read_keys = {"hot"},
                         .duration = 100ms,
                         .written_keys = {"copy"},
                         .delay_before_reads = 4500ms};
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error(plan)), 120s), "pending");
}

// Each consumer clears the first or the last row of a range.
class QueueStarvation : public Starvation {
 protected:
  void start_fast_consumer(bool is_reverse) {
    for (int index = 0; index < 5000; ++index) {
      transaction_.set(fmt::format("queue/{:08}", index), "item");
    }
    ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
    start_task(repeat_pop(is_reverse));
  }

  void expect_slow_consumer_commits(bool is_reverse) {
    start_fast_consumer(is_reverse);
    start_load(1, {{}, 10ms, {"other"}});
    EXPECT_EQ(wait_for_outcome(start_task(pop_item(500ms, is_reverse)), 10s), "ok");
    EXPECT_LT(max_load_latency_, 200ms);
  }

  Task<Status> pop_item(Duration duration, bool is_reverse) {
    return process_item(duration, is_reverse,
                        [](Transaction& transaction, BytesView key) { transaction.clear(key); });
  }

  Task<Status> record_item(Duration duration, bool is_reverse) {
    return process_item(duration, is_reverse, [](Transaction& transaction, BytesView key) {
      transaction.set("next", key);
    });
  }

  Task<Status> process_item(Duration duration, bool is_reverse,
                            void (*write_result)(Transaction&, BytesView key)) {
    Transaction transaction(database_);
    const KeyRange range{"queue/", "queue0"};
    while (true) {
      const Result<RangeResult> result =
          co_await transaction.get_range(range, {.row_limit = 1, .is_reverse = is_reverse});
      CIRRUS_CO_RETURN_IF_ERROR(result);
      co_await sleep_for(duration);
      for (const auto& row : result->rows) write_result(transaction, row.key);
      const Status status = co_await transaction.commit();
      if (status.is_ok()) co_return status;
      const Status retry_status = co_await transaction.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(retry_status);
    }
  }

  Task<Status> repeat_pop(bool is_reverse) {
    while (true) {
      const Status status = co_await pop_item(20ms, is_reverse);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }
};

TEST_F(QueueStarvation, SlowConsumerOfTheFirstRowCommits) { expect_slow_consumer_commits(false); }

TEST_F(QueueStarvation, SlowConsumerOfTheLastRowCommits) { expect_slow_consumer_commits(true); }

TEST_F(QueueStarvation, SlowConsumerThatClearsARangeOfLastRowsCommits) {
  start_fast_consumer(true);
  const auto clear_last_rows = [](Transaction& transaction, BytesView key) {
    transaction.clear_range(key, "queue0");
  };
  EXPECT_EQ(wait_for_outcome(start_task(process_item(500ms, true, clear_last_rows)), 10s), "ok");
}

TEST_F(QueueStarvation, SlowReaderOfTheFirstRowCommits) {
  start_fast_consumer(false);
  EXPECT_EQ(wait_for_outcome(start_task(record_item(500ms, false)), 10s), "ok");
}

class MovingReadStarvation : public QueueStarvation {
 protected:
  Task<Status> pop_item_with_snapshot_read(Duration duration) {
    Transaction transaction(database_);
    const KeyRange range{"queue/", "queue0"};
    while (true) {
      const Result<RangeResult> result =
          co_await transaction.get_range(range, {.row_limit = 1, .isolation = Isolation::snapshot});
      CIRRUS_CO_RETURN_IF_ERROR(result);
      co_await sleep_for(duration);
      for (const auto& row : result->rows) {
        const Status status = transaction.add_read_conflict_range(row.key, Bytes(row.key) + '\0');
        CIRRUS_CO_RETURN_IF_ERROR(status);
        transaction.clear(row.key);
      }
      const Status status = co_await transaction.commit();
      if (status.is_ok()) co_return status;
      const Status retry_status = co_await transaction.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(retry_status);
    }
  }
};

// The sequencer receives only the single key, which the next attempt does not read.
TEST_F(MovingReadStarvation, SlowConsumerWithASnapshotReadCommits) {
  start_fast_consumer(false);
  EXPECT_EQ(wait_for_outcome(start_task(pop_item_with_snapshot_read(500ms)), 10s), "ok");
}

// One attempt does not distinguish this read from one without a limit.
TEST_F(MovingReadStarvation, SlowReaderOfTheLastRowCommits) {
  start_fast_consumer(true);
  EXPECT_EQ(wait_for_outcome(start_task(record_item(500ms, true)), 10s), "ok");
}

// Each attempt reads a range with the hot key "job/1", and then awaits another transaction's write
// of a key outside that range.
class AwaitedWriteStarvation : public Starvation {
 protected:
  AwaitedWriteStarvation() { start_load(1, {{}, 20ms, {"job/1"}}); }

  Task<Status> commit_after_awaited_write(KeyRange range, Bytes awaited_key, Bytes written_key) {
    Transaction transaction(database_);
    const AttemptPlan awaited_write{.written_keys = {std::move(awaited_key)}};
    while (true) {
      co_await sleep_for(1s);
      const Result<RangeResult> result = co_await transaction.get_range(range, {});
      CIRRUS_CO_RETURN_IF_ERROR(result);
      const Duration start_time = world_.get_time();
      const Status write_status = co_await commit_with_on_error(awaited_write);
      CIRRUS_CO_RETURN_IF_ERROR(write_status);
      max_write_latency_ = std::max(max_write_latency_, world_.get_time() - start_time);
      co_await sleep_for(200ms);
      transaction.set(written_key, "value");
      const Status status = co_await transaction.commit();
      if (status.is_ok()) co_return status;
      const Status retry_status = co_await transaction.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(retry_status);
    }
  }

  void expect_commit(KeyRange range, Bytes awaited_key, Bytes written_key) {
    const Future<Status> outcome = start_task(commit_after_awaited_write(
        std::move(range), std::move(awaited_key), std::move(written_key)));
    EXPECT_EQ(wait_for_outcome(outcome, 40s), "ok");
  }

  Duration max_write_latency_{};
};

TEST_F(AwaitedWriteStarvation, PrefixScanDelaysNoWriteAboveItsRange) {
  expect_commit({"job/", "job0"}, "job_log", "summary");
  EXPECT_LT(max_write_latency_, 100ms);
}

TEST_F(AwaitedWriteStarvation, PrefixScanDelaysNoWriteBelowItsRange) {
  expect_commit({"job/", "job0"}, "job-log", "summary");
  EXPECT_LT(max_write_latency_, 100ms);
}

TEST_F(AwaitedWriteStarvation, ScanThatEndsAtAFixedRowCommits) {
  expect_commit({"job/", Bytes("job/1") + '\0'}, "job/log", "summary");
}

TEST_F(AwaitedWriteStarvation, ScanThatWritesItsFixedFirstRowCommits) {
  expect_commit({"job/1", "job0"}, "job-log", "job/1");
}

// Each attempt of a reader reads a new counter, so no reservation protects it.
class FailingReaderStarvation : public Starvation {
 protected:
  void expect_writer_commits(int reader_count, Duration attempt_duration, Duration timeout) {
    start_task(repeat_counter_write());
    for (int index = 0; index < reader_count; ++index) {
      start_task(repeat_failing_read());
      world_.run_for(25ms);
    }
    world_.run_for(10s);
    const AttemptPlan plan{{"configuration"}, attempt_duration, {"configuration"}};
    for (int index = 0; index < 5; ++index) {
      ASSERT_EQ(wait_for_outcome(start_task(commit_with_on_error(plan)), timeout), "ok");
    }
  }

  Bytes get_counter_key() { return fmt::format("counter/{}", world_.get_time() / 50ms); }

  Task<Status> repeat_counter_write() {
    while (true) {
      const AttemptPlan plan{{}, 5ms, {get_counter_key()}};
      const Status status = co_await commit_with_on_error(plan);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }

  Task<Status> repeat_failing_read() {
    Transaction transaction(database_);
    while (true) {
      const AttemptPlan plan{{"configuration", get_counter_key()}, 80ms, {"report"}};
      Status status = co_await run_attempt(transaction, plan);
      if (status.is_ok()) {
        transaction.reset();
      } else {
        status = co_await transaction.on_error(status.get_error());
      }
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }
};

TEST_F(FailingReaderStarvation, SlowWriterCommitsBesideTwoReaders) {
  expect_writer_commits(2, 500ms, 8s);
}

TEST_F(FailingReaderStarvation, SlowWriterCommitsBesideMoreReadersThanReservations) {
  expect_writer_commits(40, 2s, 20s);
}

// The proxy answers each conflict at once, without the resolvers' verdict on a resend.
class StarvationWithoutHeldReplies : public Starvation {
 protected:
  StarvationWithoutHeldReplies() : Starvation(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.roles.commit_proxy->max_held_replies = 0;
    return options;
  }
};

TEST_F(StarvationWithoutHeldReplies, BlindWritesNeverFail) {
  start_load(4, {{}, 1ms, {"hot"}});
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error({{"hot"}, 20ms, {"copy"}})), 5s),
            "ok");
  const size_t commit_count = load_commit_count_;
  world_.run_for(1s);
  EXPECT_GT(load_commit_count_, commit_count);
}

// The deferred writes exceed the memory budget of their tenant, and the clients' limit at the node.
class LargeCommitStarvation : public Starvation {
 protected:
  LargeCommitStarvation() : Starvation(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.configuration.commit_proxy_count = 1;
    options.transport.client_limits.max_memory_bytes = 8 * kMebibyte;
    return options;
  }
};

TEST_F(LargeCommitStarvation, DeferredBlindWritesOccupyNoMemory) {
  start_load(1, {{}, 10ms, {"hot"}});
  const AttemptPlan holder_plan{{"hot"}, 2s, {"copy"}};
  for (int index = 0; index < 5; ++index) {
    ASSERT_EQ(run_to_outcome(run_attempt(transaction_, holder_plan)), "not_committed");
    ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
  }
  const Bytes value(100'000, 'v');
  std::vector<Future<Status>> deferred_writes(50);
  for (Future<Status>& write : deferred_writes) {
    write = start_task(commit_with_on_error({{}, 0ms, {"hot", "row"}, value}));
  }
  world_.run_for(1s);
  const Future<Status> unrelated_write =
      start_task(commit_with_on_error({{}, 0ms, {"a", "b"}, value}));
  EXPECT_EQ(wait_for_outcome(unrelated_write, 200ms), "ok");
  EXPECT_FALSE(deferred_writes.front().is_ready());
  EXPECT_EQ(run_to_outcome(run_attempt(transaction_, holder_plan)), "ok");
  for (const Future<Status>& write : deferred_writes) EXPECT_EQ(wait_for_outcome(write), "ok");
}

class WidenedReadStarvation : public Starvation {
 protected:
  WidenedReadStarvation() : Starvation(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.roles.commit_proxy->max_conflict_range_count = 2;
    return options;
  }
};

TEST_F(WidenedReadStarvation, ReaderCommitsBesideWritesOfItsGaps) {
  start_load(4, {{}, 1ms, {"b", "d"}});
  const AttemptPlan plan{{"a", "c", "e"}, 20ms, {"z"}};
  EXPECT_EQ(wait_for_outcome(start_task(commit_with_on_error(plan)), 1s), "ok");
}

class DividedTenantStarvation : public Starvation {
 protected:
  DividedTenantStarvation() : Starvation(make_options()) {
    for (int index = 0; index < 8; ++index) start_task(repeat_middle_write(index));
    world_.run_for(2s);
  }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.configuration.resolver_count = 2;
    options.roles.sequencer->balance_interval = 300ms;
    options.roles.sequencer->min_balanced_transactions_per_second = 1;
    options.roles.sequencer->tenant_split_transactions_per_second = 1;
    return options;
  }

  Task<Status> repeat_without_on_error(AttemptPlan plan) {
    while (true) {
      const Status status = co_await commit_with_new_transactions(plan);
      CIRRUS_CO_RETURN_IF_ERROR(status);
      ++load_commit_count_;
    }
  }

  void expect_steady_commits(Duration attempt_duration) {
    world_.run_for(15s);
    for (int index = 0; index < 4; ++index) {
      load_commit_count_ = 0;
      world_.run_for(5s);
      EXPECT_GE(load_commit_count_, 5s / attempt_duration / 3) << "in interval " << index;
    }
  }

  // This traffic puts the resolver boundary between "a" and "z".
  Task<Status> repeat_middle_write(int index) {
    const AttemptPlan plan{{}, 10ms, {fmt::format("m{}", index)}};
    while (true) {
      const Status status = co_await commit_with_on_error(plan);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
  }
};

TEST_F(DividedTenantStarvation, SlowAttemptsThatSpanResolversKeepCommitting) {
  start_load(16, {{"a"}, 1200ms, {"a", "z"}});
  start_load(16, {{"z"}, 1200ms, {"a", "z"}});
  expect_steady_commits(1200ms);
}

TEST_F(DividedTenantStarvation, RetriesWithoutOnErrorKeepCommitting) {
  for (int index = 0; index < 32; ++index) {
    start_task(repeat_without_on_error({{index % 2 == 0 ? "a" : "z"}, 300ms, {"a", "z"}}));
    world_.run_for(9ms);
  }
  expect_steady_commits(300ms);
}

}  // namespace
}  // namespace cirrus::simulator
