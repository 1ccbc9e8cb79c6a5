// Reads and watches of a feed are strictly serializable, although no resolver sees its rows.

#include "unit/feeds/feed_fixture.h"

namespace cirrus::simulator {
namespace {

class FeedReading : public FeedFixture {
 protected:
  // Reads in a transaction that writes, commits `key` meanwhile, and returns the first's outcome.
  template <typename Read>
  std::string race_with_write(BytesView key, Read start_read) {
    Transaction reader(database_);
    EXPECT_EQ(run_to_outcome(start_read(reader)), "ok");
    reader.set("cursor", "");
    set_key(key, "");
    return run_to_outcome(reader.commit());
  }

  static auto make_read(RangeOptions options) {
    return [options](Transaction& reader) {
      return reader.read_changes("config", {"", "\xff"}, options);
    };
  }

  static Task<Result<DescribeNodeReply>> describe_node(rpc::Transport& transport, Address node) {
    co_return co_await transport.call({node, kNodeService}, DescribeNodeRequest{});
  }

  double sum_storage_metric(std::string_view name) {
    double sum = 0;
    for (const Address& node :
         cluster_.inspect_with_metadata().find_role_addresses(RoleKind::storage)) {
      const DescribeNodeReply reply = *cluster_.run(describe_node(cluster_.get_transport(), node));
      const auto role = std::ranges::find(reply.metrics, RoleKind::storage, &RoleMetrics::kind);
      sum += std::ranges::find(role->metrics, name, &Metric::name)->value;
    }
    return sum;
  }

  Future<Status> start_watch(const std::string& feed) {
    Transaction transaction(database_);
    const Watch watch = transaction.watch_feed_head(feed);
    static_cast<void>(cluster_.run(transaction.commit()));
    return start_task(watch.wait_for_change());
  }
};

TEST_F(FeedReading, PagesOfAnySizeAndDirectionHaveEachChangeOnce) {
  Lines all;
  for (int index = 0; index < 7; ++index) {
    transaction_.set(fmt::format("c/{}", index), "v");
    all.push_back(fmt::format("set c/{} v", index));
    if (index % 3 == 0) commit_writes();
  }
  for (const bool is_reverse : {false, true}) {
    for (uint32_t limit = 1; limit < 400; ++limit) {
      const RangeOptions options{limit < 12 ? limit : 0, limit < 12 ? 0 : limit, is_reverse};
      Lines lines;
      for (KeyRange positions{make_begin_after(start_version_), "\xff"};;) {
        const ChangePage page = *read_page(cluster_, "default", "config", positions, options);
        ASSERT_LE(page.changes.size(), limit);
        std::ranges::copy(describe_page(page), std::back_inserter(lines));
        if (!page.has_more) break;
        const Bytes& last = page.changes.back().position;
        positions =
            is_reverse ? KeyRange{positions.begin, last} : KeyRange{get_key_after(last), "\xff"};
      }
      if (is_reverse) std::ranges::reverse(lines);
      ASSERT_EQ(lines, all) << limit;
    }
  }
}

TEST_F(FeedReading, AReadEndsAtItsEndBoundAndAtItsReadVersion) {
  const Version first_version = set_key("c/a", "1");
  Transaction old(database_);
  ASSERT_EQ(run_to_outcome(old.get_read_version()), "ok");
  const Version second_version = set_key("c/a", "2");
  old.set("c/a", "own");
  const Lines first{"set c/a 1"};
  EXPECT_EQ(describe_page(cluster_.run(old.read_changes("config", {"", "\xff"}))), first);
  EXPECT_EQ(describe_page(
                read_page(cluster_, "default", "config", {"", make_begin_after(first_version)})),
            first);
  EXPECT_EQ(describe_page(cluster_.run(
                old.read_changes("config", {make_begin_after(second_version), "\xff"}))),
            Lines());
  EXPECT_EQ(read_from(make_begin_after(second_version + 60 * kVersionsPerSecond)), trimmed_);
}

// A first read or a cached value would pass its validation, because the resolver has no write of
// these rows.
TEST_F(FeedReading, EachReadSeesTheCommitThatAnotherClientHasJustMade) {
  Process& process = world_.add_process("writer");
  Database& writer_database = cluster_.open_database(process);
  for (int index = 0; index < 40; ++index) {
    Transaction writer(writer_database);
    writer.set("c/a", std::to_string(index));
    ASSERT_EQ(get_outcome_name(world_.run(process, writer.commit())), "ok");
    const CommitPosition position = *writer.get_commit_position();
    if (index % 2 == 0) {
      ASSERT_EQ(read_head(), make_position(position.get_versionstamp(), 0));
    } else {
      ASSERT_EQ(read_from("").size(), index + 1);
    }
  }
}

TEST_F(FeedReading, ASerializableReadConflictsAsAReadOfThePrefixDoes) {
  const auto read_head = [](Transaction& reader) { return reader.get_feed_head("config"); };
  EXPECT_EQ(race_with_write("c/a", make_read({})), "not_committed");
  EXPECT_EQ(race_with_write("c/a", read_head), "not_committed");
  EXPECT_EQ(race_with_write("c/a", make_read({.row_limit = 1, .is_reverse = true})),
            "not_committed");
  EXPECT_EQ(race_with_write("c0", make_read({})), "ok");
  EXPECT_EQ(race_with_write("c/a", make_read({.isolation = Isolation::snapshot})), "ok");
  EXPECT_EQ(race_with_write("c/a", make_read({.row_limit = 1})), "ok");
}

TEST_F(FeedReading, AWatchFiresAtAChangeOfThePrefixAndAtTheDeletion) {
  Future<Status> watch = start_watch("config");
  set_key("outside", "");
  cluster_.find_role(RoleKind::sequencer).crash();
  EXPECT_EQ(wait_for_outcome(watch, 20s), "pending");
  set_key("c/a", "");
  EXPECT_EQ(wait_for_outcome(watch, 50ms), "ok");

  watch = start_watch("config");
  ASSERT_EQ(run_to_outcome(database_.delete_feed("default", "config")), "ok");
  EXPECT_EQ(wait_for_outcome(watch, 50ms), "ok");
}

TEST_F(FeedReading, WatchesOfOneClientShareTheirStreamsEvenAfterACancellation) {
  std::optional<Watch> first = transaction_.watch_feed_head("config");
  commit_writes();
  std::vector<Future<Status>> watches;
  while (watches.size() < 20) watches.push_back(start_watch("config"));
  first.reset();
  world_.run_for(1s);
  EXPECT_EQ(sum_storage_metric("watches"), 2);
  EXPECT_TRUE(std::ranges::none_of(watches, &Future<Status>::is_ready));

  set_key("c/a", "");
  const Future<Status> later = start_watch("config");
  for (const Future<Status>& watch : watches) EXPECT_EQ(wait_for_outcome(watch, 50ms), "ok");
  EXPECT_EQ(wait_for_outcome(later, 1s), "pending");
}

TEST_F(FeedReading, ConcurrentReadsShareARequestOnlyAtOneVersion) {
  const Version old_version = set_key("c/a", "1");
  const Version new_version = set_key("c/a", "2");
  ASSERT_EQ(read_from("").size(), 2);
  const double read_count = sum_storage_metric("reads_total");
  std::deque<Transaction> transactions;
  std::vector<Future<Result<ChangePage>>> pages;
  for (int index = 0; index < 20; ++index) {
    Transaction& transaction = transactions.emplace_back(database_);
    transaction.set_read_version(index % 2 == 0 ? old_version : new_version);
    pages.push_back(start_task(transaction.read_changes("config", {"", "\xff"})));
  }
  world_.run_for(1us);
  transactions.front().cancel();
  ASSERT_EQ(wait_for_outcome(pages.front()), "transaction_cancelled");
  for (size_t index = 1; index < pages.size(); ++index) {
    ASSERT_EQ(wait_for_outcome(pages[index]), "ok");
    EXPECT_EQ(pages[index].get_value()->changes.size(), 1 + index % 2);
  }
  EXPECT_LE(sum_storage_metric("reads_total") - read_count, 3);
}

TEST_F(FeedReading, AnUnknownFeedGetsAnErrorThatNamesIt) {
  for (const std::string name : {"absent", "config/c", "confi", ""}) {
    const Result<ChangePage> page = read_page(cluster_, "default", name, {"", "\xff"});
    ASSERT_EQ(get_outcome_name(page), "feed_not_found");
    EXPECT_NE(page.get_error().message.find("'" + name + "'"), std::string::npos);
    EXPECT_EQ(wait_for_outcome(start_watch(name)), "feed_not_found");
  }
}

}  // namespace
}  // namespace cirrus::simulator
