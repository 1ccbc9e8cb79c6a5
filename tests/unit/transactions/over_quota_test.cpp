// A tenant over its storage quota commits what does not grow it.

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class OverQuota : public TransactionFixture {
 protected:
  static constexpr int kItemCount = 100;
  static constexpr size_t kItemBytes = 20'000;

  explicit OverQuota(ClusterConfiguration configuration = {.commit_proxy_count = 1})
      : TransactionFixture({.configuration = configuration}) {
    for (int index = 0; index < kItemCount; ++index) transaction_.set(make_item_key(index), item_);
    EXPECT_EQ(commit_writes(), "ok");
    EXPECT_EQ(run_to_outcome(database_.set_tenant_quota("default", {.storage_bytes = 100'000})),
              "ok");
    world_.run_for(30s);
  }

  void TearDown() override {
    EXPECT_EQ(get_outcome_name(cluster_.set_value("new", "1")), "storage_quota_exceeded");
  }

  static Bytes make_item_key(int index) { return fmt::format("ready/{:03}", index); }

  std::string commit_writes() {
    std::string outcome = run_to_outcome(transaction_.commit());
    transaction_.reset();
    return outcome;
  }

  const Bytes item_ = Bytes(kItemBytes, 'v');
};

TEST_F(OverQuota, ConsumerLeasesAndRemovesItems) {
  ASSERT_EQ(run_to_outcome(transaction_.get(make_item_key(0))), "ok");
  transaction_.clear(make_item_key(0));
  transaction_.set("leased/000", "worker" + item_);
  EXPECT_EQ(commit_writes(), "ok");

  transaction_.apply_atomic(MutationType::compare_and_clear, "leased/000", "worker" + item_);
  transaction_.apply_atomic(MutationType::add, "finished", "\x01");
  EXPECT_EQ(commit_writes(), "ok");

  transaction_.set(make_item_key(1), "");
  EXPECT_EQ(commit_writes(), "ok");

  transaction_.clear_range(make_item_key(10), make_item_key(60));
  for (int index = 0; index < 50; ++index) transaction_.set(fmt::format("done/{}", index), item_);
  EXPECT_EQ(commit_writes(), "ok");
  EXPECT_EQ(*cluster_.get_value("done/49"), item_);
}

TEST_F(OverQuota, OverwritesOfEqualSizeAreUnlimited) {
  for (int index = 0; index < 50; ++index) {
    transaction_.set(make_item_key(0), item_);
    ASSERT_EQ(commit_writes(), "ok");
  }
}

// With one log group, proxies acknowledge a version before the sequencer knows that it committed.
class OverQuotaWithTwoProxies : public OverQuota {
 protected:
  OverQuotaWithTwoProxies() : OverQuota({.commit_proxy_count = 2, .log_group_count = 1}) {}
};

TEST_F(OverQuotaWithTwoProxies, BlindWriteCountsTheRowOfThePreviousCommit) {
  Bytes key = make_item_key(0);
  for (int index = 0; index < 300; ++index) {
    transaction_.clear(key);
    key = fmt::format("moved/{:03}", index);
    transaction_.set(key, item_);
    ASSERT_EQ(commit_writes(), "ok") << index;
  }
}

TEST_F(OverQuota, OnlyRowsThatAreRemovedCountAndEachCountsOnce) {
  transaction_.clear_range("absent", "absent0");
  transaction_.apply_atomic(MutationType::compare_and_clear, make_item_key(0), "another value");
  transaction_.set("new", "1");
  EXPECT_EQ(commit_writes(), "storage_quota_exceeded");

  for (int index = 0; index < 10; ++index) {
    transaction_.clear(make_item_key(0));
    transaction_.clear_range(make_item_key(0), make_item_key(1));
    transaction_.set(fmt::format("copy/{}", index), item_);
  }
  EXPECT_EQ(commit_writes(), "storage_quota_exceeded");
}

TEST_F(OverQuota, ConcurrentCommitsCannotCountTheSameRow) {
  for (const bool has_write_conflict : {true, false}) {
    std::deque<Transaction> transactions;
    std::vector<Future<Status>> commits;
    for (int index = 0; index < 20; ++index) {
      Transaction& transaction = transactions.emplace_back(database_);
      if (!has_write_conflict) transaction.skip_next_write_conflict();
      transaction.clear(make_item_key(has_write_conflict ? 0 : 1));
      transaction.set(fmt::format("copy/{}/{}", has_write_conflict, index), item_);
      commits.push_back(start_task(transaction.commit()));
    }
    std::map<std::string, int> outcome_counts;
    for (const Future<Status>& commit : commits) ++outcome_counts[wait_for_outcome(commit)];
    EXPECT_EQ(outcome_counts,
              (std::map<std::string, int>{{"ok", 1}, {"storage_quota_exceeded", 19}}))
        << "has_write_conflict=" << has_write_conflict;
  }
}

TEST_F(OverQuota, RowThatChangesAfterTheReadVersionCausesAConflictAndNoRefusal) {
  const auto move_item = [&](Transaction& transaction, BytesView key, BytesView new_key) {
    transaction.clear(key);
    transaction.set(new_key, item_);
    return run_to_outcome(transaction.commit());
  };
  Transaction loser(database_);
  Transaction successor(database_);
  ASSERT_EQ(run_to_outcome(loser.get(make_item_key(0))), "ok");
  ASSERT_EQ(run_to_outcome(successor.get("key")), "ok");
  ASSERT_EQ(move_item(transaction_, make_item_key(0), "taken/000"), "ok");
  EXPECT_EQ(move_item(loser, make_item_key(0), "taken/001"), "not_committed");
  EXPECT_EQ(move_item(successor, "taken/000", "taken/002"), "not_committed");
}

TEST_F(OverQuota, RemovalsRestoreTheToleranceForLeases) {
  for (int index = 0; index < 50; ++index) {
    transaction_.set(make_item_key(index), item_ + Bytes(10'000, 'l'));
    ASSERT_EQ(commit_writes(), "ok") << index;
    transaction_.clear(make_item_key(index));
    ASSERT_EQ(commit_writes(), "ok") << index;
  }
}

TEST_F(OverQuota, EveryReplacedRowCountsHoweverManyKeysAreAbsent) {
  transaction_.clear_range(make_item_key(0), make_item_key(50));
  for (int index = 0; index < 20'000; ++index)
    transaction_.set(fmt::format("row/{}", index), "value");
  ASSERT_EQ(commit_writes(), "ok");
  for (int index = 0; index < 100; ++index) transaction_.clear(fmt::format("absent/{}", index));
  for (int index = 0; index < 20'000; ++index)
    transaction_.set(fmt::format("row/{}", index), "other");
  ASSERT_EQ(commit_writes(), "ok");
  transaction_.clear_range("row/", "row0");
  for (int index = 0; index < 20'000; ++index)
    transaction_.set(fmt::format("new/{}", index), "value");
  EXPECT_EQ(commit_writes(), "ok");
}

TEST_F(OverQuota, MeasurementsUseNoReadQuota) {
  const TenantQuota quota{.storage_bytes = 100'000, .read_bytes_per_second = 1000};
  ASSERT_EQ(run_to_outcome(database_.set_tenant_quota("default", quota)), "ok");
  for (int index = 0; index < kItemCount; ++index) {
    transaction_.set(make_item_key(index), item_);
    ASSERT_EQ(commit_writes(), "ok");
  }
  EXPECT_EQ(get_outcome_name(cluster_.get_value("key", 1s)), "ok");
}

TEST_F(OverQuota, ReadModifyWriteDoesNotWaitForAnIdleBatch) {
  for (int index = 0; index < 10; ++index) {
    world_.run_for(20ms);
    ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
    transaction_.set("key", "new");
    const Duration start_time = world_.get_time();
    ASSERT_EQ(commit_writes(), "ok");
    EXPECT_LT(world_.get_time() - start_time, 50ms);
  }
}

Task<Status> increment_counter(Database& database, const bool& should_stop, int& commit_count) {
  while (!should_stop) {
    Transaction transaction(database);
    transaction.apply_atomic(MutationType::add, "key", "\x01\x01\x01");
    const Status status = co_await transaction.commit();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    ++commit_count;
  }
  co_return Status();
}

TEST_F(OverQuota, BlindWritersOfAHotKeyAllProgress) {
  std::vector<int> commit_counts(50);
  bool should_stop = false;
  std::vector<Future<Status>> writers;
  writers.reserve(commit_counts.size());
  for (int& commit_count : commit_counts)
    writers.push_back(start_task(increment_counter(database_, should_stop, commit_count)));
  world_.run_for(5s);
  EXPECT_GE(std::ranges::min(commit_counts), 3);
  should_stop = true;
  for (const Future<Status>& writer : writers) EXPECT_EQ(wait_for_outcome(writer), "ok");
}

TEST_F(OverQuota, FeedRowsLimitOverwritesButDoNotStopAQueue) {
  ASSERT_EQ(run_to_outcome(database_.create_feed("default", {"all", "", 1h})), "ok");
  for (int index = 0; index < 40; ++index) {
    transaction_.clear(make_item_key(index));
    transaction_.set(fmt::format("taken/{:03}", index), item_);
    ASSERT_EQ(commit_writes(), "ok") << index;
    transaction_.clear(fmt::format("taken/{:03}", index));
    ASSERT_EQ(commit_writes(), "ok") << index;
  }
  size_t recorded_bytes = 0;
  for (int index = 0; index < 40; ++index) {
    transaction_.set(make_item_key(99), item_);
    if (commit_writes() == "ok") recorded_bytes += kItemBytes;
  }
  EXPECT_LE(recorded_bytes, 64 * kKibibyte + 2 * kItemBytes);
}

TEST_F(OverQuota, GrowthOfStoredRowsEndsAtTheTolerance) {
  size_t added_bytes = 0;
  for (int index = 0; index < kItemCount; ++index) {
    transaction_.apply_atomic(MutationType::append_if_fits, make_item_key(index),
                              Bytes(kKibibyte, 'a'));
    if (commit_writes() == "ok") added_bytes += kKibibyte;
  }
  EXPECT_EQ(added_bytes, 64 * kKibibyte);
  transaction_.set(make_item_key(0), item_);
  EXPECT_EQ(commit_writes(), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
