// What sets, atomic operations and reads do with a key's deadline.

#include "protocol/feed_rows.h"
#include "protocol/proxy_messages.h"
#include "unit/expiry/expiry_fixture.h"

namespace cirrus::simulator {
namespace {

using Deadline = ExpiryFixture;

TEST_F(Deadline, AKeyGoesAfterItsDeadlineAndWithinTwoSeconds) {
  set_expiring("session", 3s);
  const Duration commit_time = world_.get_time();
  EXPECT_NEAR(to_seconds(*get_time_to_live("session")), 3, 0.2);
  run_until_time(commit_time + 2950ms);
  EXPECT_EQ(*cluster_.get_value("session"), "value");
  run_until_time(commit_time + 5s);
  EXPECT_FALSE(has_key("session"));
  EXPECT_EQ(get_time_to_live("session"), std::nullopt);
  EXPECT_TRUE(has_key("key"));
}

TEST_F(Deadline, ARenewalMayLengthenOrShortenIt) {
  set_expiring("longer", 2s);
  set_expiring("shorter", 1h);
  // The first scan of the tenant must not see the renewals.
  world_.run_for(1s);
  set_expiring("longer", 8s);
  set_expiring("shorter", 1s);
  world_.run_for(6s);
  EXPECT_TRUE(has_key("longer"));
  EXPECT_FALSE(has_key("shorter"));
  world_.run_for(4s);
  EXPECT_FALSE(has_key("longer"));
}

TEST_F(Deadline, APlainSetRemovesItAndAnAtomicOperationKeepsIt) {
  const Bytes large_value(kMaxValueBytes - 1, 'v');
  for (const char* key : {"plain", "added", "recreated"}) set_expiring(key, 3s, "\x01");
  set_expiring("appended", 3s, large_value);
  commit_writes([](Transaction& transaction) {
    transaction.set("plain", "new");
    transaction.apply_atomic(MutationType::add, "added", "\x02");
    transaction.apply_atomic(MutationType::append_if_fits, "appended", "w");
    transaction.apply_atomic(MutationType::compare_and_clear, "recreated", "\x01");
    transaction.apply_atomic(MutationType::add, "recreated", "\x05");
  });
  EXPECT_EQ(*cluster_.get_value("added"), "\x03");
  EXPECT_EQ(*cluster_.get_value("appended"), large_value + "w");
  world_.run_for(5s);
  EXPECT_EQ(*cluster_.get_value("plain"), "new");
  EXPECT_EQ(*cluster_.get_value("recreated"), "\x05");
  EXPECT_FALSE(has_key("added"));
  EXPECT_FALSE(has_key("appended"));
}

TEST_F(Deadline, AReadAfterAnAtomicOperationDoesNotHideIt) {
  for (const char* key : {"added", "compared"}) set_expiring(key, 1h, "\x01");
  transaction_.apply_atomic(MutationType::add, "added", "\x02");
  transaction_.apply_atomic(MutationType::compare_and_clear, "compared", "\x01");
  EXPECT_EQ(*cluster_.run(transaction_.get("added")), "\x03");
  EXPECT_EQ(*cluster_.run(transaction_.get("compared")), std::nullopt);
  transaction_.apply_atomic(MutationType::add, "compared", "\x02");
  EXPECT_GT(*cluster_.run(transaction_.get_time_to_live("added")), 59min);
  EXPECT_EQ(*cluster_.run(transaction_.get_time_to_live("compared")), std::nullopt);
  transaction_.apply_atomic(MutationType::compare_and_clear, "added", "\x03");
  EXPECT_EQ(*cluster_.run(transaction_.get_time_to_live("added")), std::nullopt);
}

TEST_F(Deadline, TooManySetsWithDistinctOnesFailWithoutARequest) {
  for (size_t index = 0; index <= kMaxMutationCount; ++index) {
    transaction_.set_time_to_live(1h + index * 1ms);
    transaction_.set(std::to_string(index), "");
  }
  network_.isolate({&cluster_.get_client()});
  EXPECT_EQ(run_to_outcome(transaction_.commit(), 1s), "transaction_too_large");
}

TEST_F(Deadline, ItAppliesToTheLaterSetsOfTheAttempt) {
  set_expiring("stored", 1h);
  set_expiring("compared", 1h);
  // Only the removal of the overwritten sets lets the transaction fit.
  for (size_t count = 0; count < 101; ++count) transaction_.set("a", Bytes(kMaxValueBytes, 'a'));
  transaction_.set_time_to_live(10s);
  transaction_.clear_range("x", "y");
  transaction_.set("b", "");
  transaction_.set("c", "");
  transaction_.apply_atomic(MutationType::append_if_fits, "stored", "suffix");
  transaction_.apply_atomic(MutationType::compare_and_clear, "compared", "value");
  transaction_.set_time_to_live(0s);
  transaction_.set("c", "");
  const auto read_own = [&](Bytes key) {
    return *cluster_.run(transaction_.get_time_to_live(key));
  };
  EXPECT_EQ(read_own("b"), 10s);
  EXPECT_GT(read_own("stored"), 59min);
  for (const char* key : {"a", "c", "compared"}) EXPECT_EQ(read_own(key), std::nullopt) << key;
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_GT(get_time_to_live("b"), 9s);
  EXPECT_GT(get_time_to_live("stored"), 59min);
  for (const char* key : {"a", "c", "compared"}) {
    EXPECT_EQ(get_time_to_live(key), std::nullopt) << key;
  }
}

TEST_F(Deadline, AValueThatResemblesAHeaderStaysIntact) {
  const Bytes value = StoredValue{"inner", 1s}.encode();
  set_expiring("row/expiring", 1h, value);
  commit_writes([&](Transaction& transaction) {
    transaction.set("row/plain", value);
    transaction.apply_atomic(MutationType::append_if_fits, "row/appended", value.substr(0, 5));
    transaction.apply_atomic(MutationType::append_if_fits, "row/appended", value.substr(5));
  });
  world_.run_for(3s);
  const Result<RangeResult> result = cluster_.run(transaction_.get_range(KeyRange{"row/", "row0"}));
  EXPECT_EQ(result->rows.size(), 3);
  for (const KeyValueView& row : result->rows) EXPECT_EQ(row.value, value) << row.key;
}

TEST_F(Deadline, WatchesAndFeedsSeeAPlainSetAndOneClear) {
  ASSERT_EQ(run_to_outcome(database_.create_feed("default", {"feed", "session", 1h})), "ok");
  set_expiring("session", 2s);
  Watch watch = transaction_.watch("session");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  const Future<Status> change = start_task(watch.wait_for_change());
  set_expiring("session", 3s);
  EXPECT_EQ(wait_for_outcome(change, 2900ms), "pending");
  EXPECT_EQ(wait_for_outcome(change, 2s), "ok");
  world_.run_for(3s);
  transaction_.reset();
  const Result<ChangePage> page =
      cluster_.run(transaction_.read_changes("feed", {{}, Bytes(kPositionEnd)}));
  ASSERT_EQ(page->changes.size(), 3);
  EXPECT_EQ(page->changes[1].value, "value");
  EXPECT_EQ(page->changes[2].type, MutationType::clear);
}

TEST_F(Deadline, AnExpiryConflictsWithAReadOfItsKey) {
  set_expiring("session", 1s);
  ASSERT_EQ(run_to_outcome(transaction_.get_time_to_live("session")), "ok");
  world_.run_for(3s);
  transaction_.set("other", "");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
}

TEST(TimeToLive, AMalformedDurationIsNamed) {
  EXPECT_EQ(*parse_time_to_live("0"), 0s);
  EXPECT_EQ(*parse_time_to_live("01500"), 1500ms);
  for (const char* text :
       {"", "-1", "+1", "1.5", "5s", " 5", "3153600000001", "99999999999999999999"}) {
    const Result<Duration> result = parse_time_to_live(text);
    ASSERT_TRUE(result.has_error(ErrorCode::invalid_time_to_live)) << text;
    EXPECT_NE(result.get_error().to_string().find(fmt::format("'{}'", text)), std::string::npos);
  }
}

}  // namespace
}  // namespace cirrus::simulator
