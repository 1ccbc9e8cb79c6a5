// skip_claimed spreads consumers over the rows, and never hides a row from all of them.

#include "protocol/claim_messages.h"
#include "restore/backup_client.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Returns the keys of the rows without their prefix, joined.
Task<Result<Bytes>> read_items(Transaction& transaction, uint32_t row_limit = 1,
                               bool is_reverse = false) {
  transaction.set_skip_claimed(true);
  const Result<RangeResult> result =
      co_await transaction.get_range({"q/", "q0"}, {row_limit, 0, is_reverse, Isolation::snapshot});
  CIRRUS_CO_RETURN_IF_ERROR(result);
  Bytes names;
  for (const KeyValueView& row : result->rows) names += row.key.substr(2);
  co_return names;
}

struct ConsumerCounts {
  size_t attempt_count = 0;
  std::vector<Bytes> items;
};

// Without `wait`, the consumer sleeps on a watch while the queue is empty.
Task<> consume_items(Database& database, std::optional<Duration> wait, ConsumerCounts& counts) {
  for (Transaction transaction(database);;) {
    ++counts.attempt_count;
    if (wait.has_value()) transaction.set_claim_wait(*wait);
    const Result<Bytes> item = co_await read_items(transaction);
    std::optional<Watch> watch;
    if (item.is_ok() && !item->empty()) {
      transaction.clear("q/" + *item);
    } else if (!wait.has_value()) {
      watch = transaction.watch("last");
    }
    Status status = co_await transaction.commit();
    if (!status.is_ok()) {
      status = co_await transaction.on_error(status.get_error());
      continue;
    }
    if (!item->empty()) counts.items.push_back(*item);
    if (watch.has_value()) status = co_await watch->wait_for_change();
    transaction.reset();
  }
}

class Claims : public TransactionFixture {
 protected:
  void push_items(BytesView names) {
    Transaction transaction(database_);
    for (const char name : names) transaction.set(Bytes("q/") + name, "");
    ASSERT_EQ(run_to_outcome(transaction.commit()), "ok");
  }

  void push_numbered_items(int first, int count) {
    Transaction transaction(database_);
    for (int index = first; index < first + count; ++index) {
      transaction.set(fmt::format("q/{:06}", index), "");
    }
    transaction.set("last", std::to_string(first));
    ASSERT_EQ(run_to_outcome(transaction.commit()), "ok");
  }

  Bytes read(Transaction& transaction, uint32_t row_limit = 1, bool is_reverse = false) {
    return *cluster_.run(read_items(transaction, row_limit, is_reverse));
  }

  // Returns the process, which a test crashes to stop them.
  Process& start_consumers(int count, std::optional<Duration> wait, ConsumerCounts& counts) {
    Process& process = add_client();
    Database& database = cluster_.open_database(process);
    for (int index = 0; index < count; ++index) {
      process.spawn(consume_items(database, wait, counts));
    }
    return process;
  }

  Process& add_client() { return world_.add_process(fmt::format("consumer-{}", ++client_count_)); }

  void expect_cheap_items_beside_idle_consumers(std::optional<Duration> wait) {
    constexpr int kItemCount = 1000;
    start_consumers(512, wait, counts_);
    world_.run_for(1s);
    counts_.attempt_count = 0;
    for (int index = 0; index < kItemCount; ++index) {
      push_numbered_items(index, 1);
      world_.run_for(5ms);
    }
    world_.run_for(1s);
    EXPECT_EQ(counts_.items.size(), kItemCount);
    EXPECT_LE(counts_.attempt_count, 3 * kItemCount);
    RecordProperty("attempt_count", static_cast<int>(counts_.attempt_count));
  }

  Transaction other_{database_};
  ConsumerCounts counts_;
  int client_count_ = 0;
};

TEST_F(Claims, ALargeClaimSkipsTheRowsOfOthersAndCountsAsFewReads) {
  push_items("abcdefghij");
  ASSERT_EQ(run_to_outcome(database_.set_tenant_quota("default", {.reads_per_second = 100})), "ok");
  for (const bool is_reverse : {false, true}) {
    Transaction first(database_);
    Transaction other(database_);
    ASSERT_EQ(read(first, 3), "abc");
    ASSERT_EQ(read(other, 2), "de");
    first.reset();
    world_.run_for(10ms);
    Transaction consumer(database_);
    EXPECT_EQ(read(consumer, 7, is_reverse), is_reverse ? "jihgfcb" : "abcfghi");
    consumer.reset();
    other.reset();
    world_.run_for(2s);
  }
  push_numbered_items(0, 2000);
  Transaction consumer(database_);
  const Future<Result<Bytes>> items = start_task(read_items(consumer, 1000));
  ASSERT_EQ(wait_for_outcome(items, 1s), "ok");
  EXPECT_EQ(items.get_value()->size(), 1000 * 6);
}

TEST_F(Claims, AReadWithoutAByteLimitFillsItsRowLimit) {
  push_numbered_items(0, 3000);
  EXPECT_EQ(read(transaction_, 1200).size(), 1200 * 6);
  EXPECT_EQ(read(other_, 1200, true).size(), 1200 * 6);
  Transaction third(database_);
  EXPECT_EQ(read(third, 1200).size(), 600 * 6);
}

TEST_F(Claims, ConsumersGetDifferentRowsAndAllCommit) {
  push_items("abcde");
  Transaction third(database_);
  EXPECT_EQ(read(transaction_, 2), "ab");
  EXPECT_EQ(read(other_, 1, true), "e");
  EXPECT_EQ(read(third, 0), "cd");
  transaction_.clear_range("q/a", "q/c");
  other_.clear("q/e");
  third.clear("q/c");
  for (Transaction* transaction : {&transaction_, &other_, &third}) {
    EXPECT_EQ(run_to_outcome(transaction->commit()), "ok");
  }
  transaction_.reset();
  EXPECT_EQ(read(transaction_, 0), "d");
}

TEST_F(Claims, AnAttemptSeesItsOwnClaimsUntilItClearsThem) {
  push_items("abc");
  EXPECT_EQ(read(transaction_), "a");
  EXPECT_EQ(read(other_), "b");
  EXPECT_EQ(read(transaction_), "a");
  transaction_.clear("q/a");
  EXPECT_EQ(read(transaction_), "c");
  transaction_.clear("q/c");
  EXPECT_EQ(read(transaction_), "");
}

TEST_F(Claims, AnAttemptsOwnClearsAndClaimsHideNoRow) {
  push_items("abcde");
  EXPECT_EQ(read(transaction_), "a");
  transaction_.clear_range("q/a", "q/c");
  EXPECT_EQ(read(transaction_), "c");

  transaction_.reset();
  EXPECT_EQ(read(transaction_, 1, true), "e");
  EXPECT_EQ(read(transaction_), "a");
  EXPECT_EQ(read(transaction_, 3), "abc");
  EXPECT_EQ(read(transaction_, 0), "abcde");
}

TEST_F(Claims, AReadPassesManyRowsThatItsAttemptHasCleared) {
  push_numbered_items(0, 20'000);
  transaction_.clear_range("q/000002", "q/019998");
  other_.clear_range("q/000003", "q/019997");
  const auto forward = start_task(read_items(transaction_, 3));
  ASSERT_EQ(wait_for_outcome(forward, 500ms), "ok");
  EXPECT_EQ(*forward.get_value(), "000000000001019998");
  transaction_.reset();
  world_.run_for(100ms);
  other_.clear_range("q/019997", "q0");
  const auto reverse = start_task(read_items(other_, 2, true));
  ASSERT_EQ(wait_for_outcome(reverse, 500ms), "ok");
  EXPECT_EQ(*reverse.get_value(), "000002000001");
}

// The bindings request a further page as the part of the range after its last row.
TEST_F(Claims, AFurtherPageHasNoRowOfAnotherAttempt) {
  push_items("bdfh");
  const auto read_page = [&](KeyRange range, bool is_reverse) {
    const Result<RangeResult> page = cluster_.run(
        transaction_.get_range(std::move(range), {1, 100, is_reverse, Isolation::snapshot}));
    return page->rows.empty() ? Bytes() : Bytes(page->rows.begin()->key);
  };
  ASSERT_EQ(read(transaction_), "b");
  ASSERT_EQ(read(other_), "d");
  EXPECT_EQ(read_page({"q/c", "q/e"}, false), "");
  // These rows are newer than the read version.
  push_items("cegz");
  EXPECT_EQ(read_page({"q/c", "q0"}, false), "q/f");
  EXPECT_EQ(read_page({"q/g", "q0"}, true), "q/h");
  EXPECT_EQ(read_page({"q/c", "q/f"}, true), "");
}

TEST_F(Claims, ALapsedClaimOfAClearedRowDoesNotEndTheQueue) {
  push_items("ab");
  EXPECT_EQ(read(transaction_), "a");
  transaction_.clear("q/a");
  world_.run_for(kClaimTimeout + 100ms);
  EXPECT_EQ(read(transaction_), "b");
}

TEST_F(Claims, AnotherReadEndsTheWait) {
  transaction_.set_claim_wait(30s);
  const auto waiting = start_task(read_items(transaction_));
  EXPECT_EQ(wait_for_outcome(waiting, 1s), "pending");
  EXPECT_EQ(run_to_outcome(transaction_.get("key")), "ok");
  EXPECT_EQ(wait_for_outcome(waiting, 500ms), "ok");
}

TEST_F(Claims, WaitingConsumersLeaveAReplicaThatReachesNoLog) {
  start_consumers(8, 60s, counts_);
  int item_count = 0;
  for (Process* replica : cluster_.find_roles(RoleKind::storage)) {
    world_.run_for(10s);
    const std::vector<Process*> logs = cluster_.find_roles(RoleKind::log);
    network_.partition({replica}, logs);
    push_numbered_items(item_count, 10);
    item_count += 10;
    world_.run_for(2s);
    EXPECT_EQ(counts_.items.size(), item_count);
    network_.heal();
  }
}

TEST_F(Claims, OtherReadsIgnoreClaims) {
  push_items("ab");
  EXPECT_EQ(read(transaction_), "a");
  other_.set_skip_claimed(true);
  EXPECT_EQ(cluster_.run(other_.get_range({"q/", "q0"}))->rows.size(), 2);
}

// As a library does that reads a counter with a snapshot read.
Task<Result<RangeResult>> read_counters(Transaction& transaction) {
  return transaction.get_range({"c/", "c0"}, {1, 0, true, Isolation::snapshot});
}

TEST_F(Claims, AReadOutsideTheFirstRangeSkipsNothingAndConflicts) {
  push_items("ab");
  ASSERT_EQ(get_outcome_name(cluster_.set_value("c/1", "")), "ok");
  EXPECT_EQ(read(transaction_), "a");
  EXPECT_EQ(read(other_), "b");
  for (Transaction* transaction : {&transaction_, &other_}) {
    EXPECT_EQ(cluster_.run(read_counters(*transaction))->rows.size(), 1);
    auto all_rows = transaction->get_range({"q/", "r"}, {.isolation = Isolation::snapshot});
    EXPECT_EQ(cluster_.run(std::move(all_rows))->rows.size(), 2);
    transaction->clear("c/1");
  }
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_EQ(run_to_outcome(other_.commit()), "not_committed");
}

TEST_F(Claims, EndingTheOptionPermitsAnotherQueue) {
  push_items("ab");
  for (const char* key : {"c/1", "c/2"})
    ASSERT_EQ(get_outcome_name(cluster_.set_value(key, "")), "ok");
  std::vector<Bytes> keys;
  for (Transaction* transaction : {&transaction_, &other_}) {
    EXPECT_NE(read(*transaction), "");
    transaction->set_skip_claimed(false);
    transaction->set_skip_claimed(true);
    const Result<RangeResult> result = cluster_.run(read_counters(*transaction));
    for (const KeyValueView& row : result->rows) keys.emplace_back(row.key);
  }
  EXPECT_EQ(keys, (std::vector<Bytes>{"c/2", "c/1"}));
}

TEST_F(Claims, ARangeWithAnInsertedRowIsNotEmpty) {
  push_items("a");
  EXPECT_EQ(read(transaction_), "a");
  transaction_.clear("q/a");
  transaction_.apply_atomic(MutationType::add, "q/b", "\x01");
  EXPECT_EQ(read(transaction_), "b");
}

TEST_F(Claims, MappedReadsClaimTheirIndexRowsAndConflictOnTheirRecords) {
  push_items("ab");
  const Bytes record_key("\x01record\x00", 8);  // A tuple, and thus a constant mapper.
  ASSERT_EQ(get_outcome_name(cluster_.set_value(record_key, "")), "ok");
  Bytes keys;
  for (Transaction* transaction : {&transaction_, &other_}) {
    transaction->set_skip_claimed(true);
    const Result<MappedRangeResult> result = cluster_.run(transaction->get_mapped_range(
        KeySelector{"q/"}, KeySelector{"q0"}, record_key, {1, 0, false, Isolation::snapshot}));
    ASSERT_EQ(result->rows.size(), 1);
    keys += result->rows.front().key;
    transaction->clear(record_key);
  }
  EXPECT_EQ(keys, "q/aq/b");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_EQ(run_to_outcome(other_.commit()), "not_committed");
}

TEST_F(Claims, TheResolverDecidesAfterALapse) {
  push_items("a");
  EXPECT_EQ(read(transaction_), "a");
  const auto waiting = start_task(read_items(other_));
  EXPECT_EQ(wait_for_outcome(waiting, kClaimTimeout - 500ms), "pending");
  ASSERT_EQ(wait_for_outcome(waiting, 1s), "ok");
  EXPECT_EQ(*waiting.get_value(), "a");
  transaction_.clear("q/a");
  other_.clear("q/a");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_EQ(run_to_outcome(other_.commit()), "not_committed");
}

TEST_F(Claims, AResetPassesTheRowToAWaitingRead) {
  push_items("a");
  EXPECT_EQ(read(transaction_), "a");
  const auto waiting = start_task(read_items(other_));
  EXPECT_EQ(wait_for_outcome(waiting, 600ms), "pending");
  transaction_.reset();
  ASSERT_EQ(wait_for_outcome(waiting, 100ms), "ok");
  EXPECT_EQ(*waiting.get_value(), "a");
}

TEST_F(Claims, AWaitingReadIsEmptyOnceTheRowIsGone) {
  push_items("a");
  EXPECT_EQ(read(transaction_), "a");
  const auto waiting = start_task(read_items(other_));
  EXPECT_EQ(wait_for_outcome(waiting, 100ms), "pending");
  transaction_.clear("q/a");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
  ASSERT_EQ(wait_for_outcome(waiting, 300ms), "ok");
  EXPECT_EQ(*waiting.get_value(), "");
}

TEST_F(Claims, NoConsumerSleepsOnTheItemOfACrashedOne) {
  push_items("a");
  Process& process = add_client();
  Database& database = cluster_.open_database(process);
  const auto claim_forever = [](Database& client) -> Task<> {
    Transaction transaction(client);
    static_cast<void>(co_await read_items(transaction));
    co_await sleep_forever();
  };
  process.spawn(claim_forever(database));
  world_.run_for(200ms);
  start_consumers(3, std::nullopt, counts_);
  world_.run_for(200ms);
  EXPECT_TRUE(counts_.items.empty());
  process.crash();
  world_.run_for(kClaimTimeout);
  EXPECT_EQ(counts_.items, std::vector<Bytes>{"a"});
}

TEST_F(Claims, PausedConsumersDelayAnItemByOneTimeoutInAll) {
  std::vector<Process*> processes;
  while (processes.size() < 4) processes.push_back(&start_consumers(5, 60s, counts_));
  world_.run_for(1s);
  start_consumers(1, 60s, counts_);
  world_.run_for(1s);
  for (Process* process : processes) process->pause();
  push_items("a");
  world_.run_for(kClaimTimeout + 200ms);
  EXPECT_EQ(counts_.items, std::vector<Bytes>{"a"});
}

// Each of the other reads holds the row until its claim lapses.
TEST_F(Claims, RepeatedLapsesDoNotExtendTheWait) {
  push_items("a");
  std::deque<Transaction> transactions;
  std::vector<Future<Result<Bytes>>> reads;
  while (reads.size() < 12) {
    transactions.emplace_back(database_).set_claim_wait(1s);
    reads.push_back(start_task(read_items(transactions.back())));
  }
  world_.run_for(1s + kMaxContendedClaimWait + 200ms);
  for (const Future<Result<Bytes>>& items : reads) {
    EXPECT_TRUE(items.is_ready() && *items.get_value() == "a");
  }
  world_.run_for(30s);
}

TEST_F(Claims, AWaitOutlastsTheReadWindowAndEndsWithAPush) {
  transaction_.set_claim_wait(30s);
  const auto waiting = start_task(read_items(transaction_));
  EXPECT_EQ(wait_for_outcome(waiting, 20s + 100ms), "pending");
  push_items("a");
  ASSERT_EQ(wait_for_outcome(waiting, 50ms), "ok");
  EXPECT_EQ(*waiting.get_value(), "a");
  transaction_.clear("q/a");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
}

TEST_F(Claims, AWaitEndsEmptyOrWithTheTimeout) {
  transaction_.set_claim_wait(1s);
  other_.set_claim_wait(10s);
  other_.get_options().timeout = 2s;
  const auto empty = start_task(read_items(transaction_));
  const auto interrupted = start_task(read_items(other_));
  EXPECT_EQ(wait_for_outcome(empty, 900ms), "pending");
  ASSERT_EQ(wait_for_outcome(empty, 200ms), "ok");
  EXPECT_EQ(*empty.get_value(), "");
  EXPECT_EQ(wait_for_outcome(interrupted, 1s), "transaction_timed_out");
}

TEST_F(Claims, OnlyRowsOfTheReadVersionAreReturned) {
  push_items("b");
  ASSERT_EQ(run_to_outcome(transaction_.get_read_version()), "ok");
  other_.clear("q/b");
  other_.set("q/a", "");
  ASSERT_EQ(run_to_outcome(other_.commit()), "ok");
  EXPECT_EQ(read(transaction_), "b");
  transaction_.clear("q/b");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
}

TEST_F(Claims, WaitingConsumersSurviveAPauseOfEachReplica) {
  start_consumers(8, 60s, counts_);
  int item_count = 0;
  for (Process* replica : cluster_.find_roles(RoleKind::storage)) {
    world_.run_for(1s);
    replica->pause();
    push_numbered_items(item_count, 10);
    item_count += 10;
    world_.run_for(2500ms);
    EXPECT_EQ(counts_.items.size(), item_count);
    replica->resume();
  }
}

Task<> wait_for_item_after(Database& database, Bytes begin, size_t& item_count) {
  Transaction transaction(database);
  transaction.set_skip_claimed(true);
  transaction.set_claim_wait(60s);
  const Result<RangeResult> result =
      co_await transaction.get_range({std::move(begin), "q0"}, {1, 0, false, Isolation::snapshot});
  item_count += result.is_ok() ? result->rows.size() : 0;
}

TEST_F(Claims, TheScansOfWaitingConsumersCountAgainstTheReadQuota) {
  const auto limit = [](TenantQuota& quota) { quota.reads_per_second = 100; };
  ASSERT_EQ(run_to_outcome(database_.update_quota("default", limit)), "ok");
  size_t item_count = 0;
  for (int index = 0; index < 100; ++index) {
    cluster_.get_client().spawn(
        wait_for_item_after(database_, fmt::format("q/{:03}", index), item_count));
    world_.run_for(50ms);
  }
  BackupClient client(database_);
  const TenantId tenant = *cluster_.run(database_.find_tenant_id("default"));
  const Future<Result<TenantSample>> sample = start_task(client.sample_tenant({tenant, 3s}));
  while (!sample.is_ready()) {
    Transaction transaction(database_);
    transaction.clear("q/z");
    ASSERT_EQ(run_to_outcome(transaction.commit()), "ok");
    world_.run_for(20ms);
  }
  const OperationSample& reads = sample.get_value()->reads;
  EXPECT_GT(reads.throttled_count, 0);
  EXPECT_GT(reads.served_count, 0);
  EXPECT_LT(reads.served_count, 1000);
  push_items("z");
  world_.run_for(3s);
  EXPECT_GE(item_count, 1);
}

TEST_F(Claims, TheRateGrowsWithTheConsumers) {
  push_numbered_items(0, 30'000);
  Process& single = start_consumers(1, 0s, counts_);
  world_.run_for(1s);
  single.crash();
  const size_t single_count = std::exchange(counts_, {}).items.size();
  start_consumers(64, 0s, counts_);
  world_.run_for(1s);
  EXPECT_GE(counts_.items.size(), 32 * single_count);
  EXPECT_LE(counts_.attempt_count, counts_.items.size() * 6 / 5);
  EXPECT_EQ(std::set(counts_.items.begin(), counts_.items.end()).size(), counts_.items.size());
  RecordProperty(
      "counts", fmt::format("{} {} {}", single_count, counts_.items.size(), counts_.attempt_count));
}

TEST_F(Claims, IdleConsumersThatWaitCostFewAttempts) {
  expect_cheap_items_beside_idle_consumers(30s);
}

TEST_F(Claims, IdleConsumersThatWatchCostFewAttempts) {
  expect_cheap_items_beside_idle_consumers(std::nullopt);
}

}  // namespace
}  // namespace cirrus::simulator
