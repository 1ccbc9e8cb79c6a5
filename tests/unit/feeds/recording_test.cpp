// A feed has every committed change of its prefix, once and in order, and no other.

#include "protocol/proxy_messages.h"
#include "roles/commit_proxy/transaction.h"
#include "unit/feeds/feed_fixture.h"

namespace cirrus::simulator {
namespace {

class FeedRecording : public FeedFixture {
 protected:
  FeedRecording() : FeedFixture({.configuration = {.commit_proxy_count = 3}}) {}

  // Sends the mutation as a client without the library's checks would.
  std::string commit_unchecked(const MutationView& mutation) {
    CommitRequest request{.tenant = *cluster_.run(database_.find_tenant_id("default")),
                          .expiry_version = set_key("other", "") + kVersionsPerSecond / 2};
    request.mutations.push_back(mutation);
    const rpc::Endpoint proxy =
        cluster_.inspect().view->transaction_roles.commit_proxies.front().get_endpoint();
    return run_to_outcome(call_proxy(cluster_.get_transport(), proxy, request));
  }

  static Task<Result<CommitReply>> call_proxy(rpc::Transport& transport, rpc::Endpoint proxy,
                                              CommitRequest request) {
    co_return co_await transport.call(proxy, request);
  }
};

Task<> write_until_stopped(Database& database, int writer, const bool& is_stopping,
                           std::map<CommitPosition, Bytes>& commits) {
  int index = 0;
  while (!is_stopping) {
    Transaction transaction(database);
    const Bytes value = fmt::format("{}-{}", writer, ++index);
    transaction.set("late/key", value);
    const Status status = co_await transaction.commit();
    if (status.is_ok()) commits.emplace(*transaction.get_commit_position(), value);
  }
}

TEST_F(FeedRecording, EachKindOfMutationAppearsClippedToThePrefix) {
  transaction_.set("c", "before the prefix");
  transaction_.set("c/a", "1");
  transaction_.apply_atomic(MutationType::add, "c/a", "2");
  transaction_.clear("c/b");
  transaction_.set("c0", "after the prefix");
  commit_writes();
  for (const auto& [begin, end] :
       {std::pair("", "\xff"), {"a", "c/"}, {"a", "c/m"}, {"c/m", "d"}, {"c0", "d"}}) {
    transaction_.clear_range(begin, end);
    commit_writes();
  }
  EXPECT_EQ(read_from(make_begin_after(start_version_)),
            (Lines{"set c/a 1", "add c/a 2", "clear c/b ", "clear_range c/ c0",
                   "clear_range c/ c/m", "clear_range c/m c0"}));
}

TEST_F(FeedRecording, APositionIsTheVersionstampAndAnIndex) {
  const Bytes placeholder = Bytes(kVersionstampBytes, '\0') + Bytes("\x02\0\0\0", 4);
  transaction_.apply_atomic(MutationType::set_versionstamped_key, "c/" + placeholder, "key");
  transaction_.set("outside", "");
  transaction_.apply_atomic(MutationType::set_versionstamped_value, "c/value", "v:" + placeholder);
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  const Bytes stamp = transaction_.get_commit_position()->get_versionstamp();
  const std::vector<Change> expected{
      {stamp + Bytes("\0\0\0\0", 4), MutationType::set, "c/" + stamp, "key"},
      {stamp + Bytes("\0\0\0\1", 4), MutationType::set, "c/value", "v:" + stamp}};
  EXPECT_EQ(read_page(cluster_, "default", "config", {"", "\xff"})->changes, expected);
  EXPECT_EQ(read_head(), expected.back().position);
}

TEST_F(FeedRecording, NeitherAConflictNorAnotherTenantNorAReservedKeyAppears) {
  create_feed("all", "");
  ASSERT_EQ(run_to_outcome(database_.create_tenant("other")), "ok");
  Transaction other(database_, database_.open_tenant("other"));
  other.set("c/other", "");
  ASSERT_EQ(run_to_outcome(other.commit()), "ok");
  Transaction loser(database_);
  ASSERT_EQ(run_to_outcome(loser.get("c/a")), "ok");
  loser.set("c/b", "aborted");
  transaction_.apply_atomic(MutationType::set_versionstamped_value, kMetadataVersionKey,
                            Bytes(kPositionBytes, '\0'));
  set_key("c/a", "winner");
  ASSERT_EQ(run_to_outcome(loser.commit()), "not_committed");
  EXPECT_EQ(read_from(""), Lines{"set c/a winner"});
  EXPECT_EQ(read_from("", "all"), Lines{"set c/a winner"});
  EXPECT_EQ(read_lines(cluster_, "other", "config", ""), Lines{"feed_not_found"});
}

TEST_F(FeedRecording, CreationIsOrderedWithTheCommitsOfAllProxies) {
  bool is_stopping = false;
  std::map<CommitPosition, Bytes> commits;
  for (int writer = 0; writer < 12; ++writer) {
    Process& process = world_.add_process(fmt::format("writer{}", writer));
    process.spawn(
        write_until_stopped(cluster_.open_database(process), writer, is_stopping, commits));
  }
  world_.run_for(300ms);
  const Version version = create_feed("late", "late/");
  world_.run_for(100ms);
  cluster_.find_role(RoleKind::commit_proxy).crash();
  world_.run_for(1500ms);
  is_stopping = true;
  world_.run_for(10s);

  Lines expected;
  for (const auto& [position, value] : commits) {
    if (position.version > version) expected.push_back("set late/key " + value);
  }
  ASSERT_LT(commits.begin()->first.version, version);
  ASSERT_GT(commits.rbegin()->first.version,
            cluster_.inspect().view->get_generation().start_version);
  EXPECT_EQ(read_from(make_begin_after(version), "late"), expected);
  EXPECT_EQ(read_from(make_begin_after(version - 1), "late"), trimmed_);
}

TEST_F(FeedRecording, AChangeMayExceedTheLimitOfAValue) {
  const Bytes key = "c/" + Bytes(kMaxKeyBytes - 2, 'k');
  const Bytes value(kMaxValueBytes, 'v');
  set_key(key, value);
  world_.run_for(60s);
  for (Process* node : cluster_.find_roles(RoleKind::storage)) node->restart();
  const Result<ChangePage> page = read_page(cluster_, "default", "config", {"", "\xff"});
  ASSERT_EQ(describe_page(page).size(), 1);
  EXPECT_TRUE(page->changes.front().key == key && page->changes.front().value == value);
}

TEST_F(FeedRecording, TheLargestTransactionFitsWithTwoFeedsButNotWithFour) {
  const auto commit_largest = [this] {
    for (int index = 0; index < 99; ++index) {
      transaction_.set(fmt::format("c/{}", index), Bytes(kMaxValueBytes, 'v'));
    }
    std::string outcome = run_to_outcome(transaction_.commit());
    transaction_.reset();
    return outcome;
  };
  create_feed("second", "");
  EXPECT_EQ(commit_largest(), "ok");
  create_feed("third", "c");
  create_feed("fourth", "c");
  EXPECT_EQ(commit_largest(), "transaction_too_large");
  EXPECT_EQ(read_from("").size(), 99);
  EXPECT_EQ(read_from("", "third"), Lines());
}

// The admission permits other keys from \xff on if the tenant is being restored.
TEST(FeedRows, AreRefusedBeforeTheTenantIsKnown) {
  const auto validate = [](const MutationView& mutation) {
    CommitRequest request;
    request.mutations.push_back(mutation);
    return get_outcome_name(commit_proxy::validate_request(request, rpc::Principal()));
  };
  const FeedKeys keys("config");
  EXPECT_EQ(validate({MutationType::set, keys.get_head_key(), "forged"}),
            "key_outside_legal_range");
  EXPECT_EQ(validate({MutationType::clear_range, "", kRelativeKeyEnd}), "key_outside_legal_range");
  EXPECT_EQ(validate({MutationType::clear_range, "", kServerKeyBegin}), "ok");
}

TEST_F(FeedRecording, ClientsCannotWriteOrSeeTheRows) {
  set_key("c/a", "1");
  const FeedKeys keys("config");
  const Lines outcomes{
      commit_unchecked({MutationType::set, keys.make_change_key(read_head()), "forged"}),
      commit_unchecked({MutationType::clear, keys.get_state_key(), {}}),
      commit_unchecked({MutationType::byte_max, keys.get_head_key(), "\xff"}),
      commit_unchecked({MutationType::clear_range, "c", kRelativeKeyEnd}),
      commit_unchecked({MutationType::clear_range, "d", kServerKeyBegin})};
  EXPECT_EQ(outcomes, Lines(5, "key_outside_legal_range"));
  EXPECT_EQ(commit_unchecked({MutationType::clear_range, "d", kUserKeyEnd}), "ok");
  EXPECT_EQ(read_from(""), Lines{"set c/a 1"});

  transaction_.enable_system_key_reads();
  EXPECT_TRUE(cluster_.run(transaction_.get_range({"\xff", "\xff\xff"}))->rows.empty());
}

TEST_F(FeedRecording, AFeedWithTheNameOfADeletedOneHasNoneOfItsChanges) {
  set_key("c/a", "1");
  const Bytes begin = get_key_after(read_head());
  ASSERT_EQ(run_to_outcome(database_.delete_feed("default", "config")), "ok");
  set_key("c/a", "unrecorded");
  EXPECT_EQ(read_from(begin), Lines{"feed_not_found"});
  create_feed("config", "c/");
  set_key("c/a", "2");
  EXPECT_EQ(read_from(begin), trimmed_);
  EXPECT_EQ(read_from(""), Lines{"set c/a 2"});
}

TEST_F(FeedRecording, InvalidDefinitionsAreRefused) {
  const auto create = [this](FeedInfo feed) {
    return run_to_outcome(database_.create_feed("default", std::move(feed)));
  };
  EXPECT_EQ(create({"config", "d/", 1h}), "feed_already_exists");
  for (const FeedInfo& feed : {FeedInfo{"", "", 1h},
                               {"a/b", "", 1h},
                               {Bytes(kMaxFeedNameBytes + 1, 'n'), "", 1h},
                               {"name", "\xff", 1h},
                               {"name", Bytes(kMaxFeedPrefixBytes + 1, 'p'), 1h},
                               {"name", "", 0s}}) {
    EXPECT_EQ(create(feed), "invalid_argument") << feed.name;
  }
  EXPECT_EQ(run_to_outcome(database_.create_feed("absent", {"name", "", 1h})), "tenant_not_found");
  EXPECT_EQ(run_to_outcome(database_.delete_feed("default", "absent")), "feed_not_found");
  for (size_t count = 1; count < kMaxTenantFeedCount; ++count)
    create_feed(std::to_string(count), "");
  EXPECT_EQ(create({"name", "", 1h}), "invalid_argument");
}

}  // namespace
}  // namespace cirrus::simulator
