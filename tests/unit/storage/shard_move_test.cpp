#include "base/checksum.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

class ShardMoves : public StorageFixture {
 protected:
  void SetUp() override {
    options_.fetch_page_bytes = 1;
    start_cluster();
    for (const char* key : {"a", "b", "c"}) set(key, "0");
  }

  Version begin_move() { return log_.append_delta({AssignShard{range_, {kTeam, kOtherTeam}}}); }
  Version switch_owner() { return log_.append_delta({AssignShard{range_, {kOtherTeam}}}); }

  void wait_until_durable(size_t index, Version move_version) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (call(index, AwaitRangeDurableRequest{kOtherTeam, range_, move_version}).is_ok()) return;
      world_.run_for(10ms);
    }
    FAIL() << "the range is not durable on node " << index;
  }

  void isolate_from_sources(size_t index) {
    world_.get_network().partition({nodes_[index].process}, {nodes_[0].process, nodes_[1].process});
  }

  KeyRange range_ = get_tenant_range(tenant_);
};

TEST_F(ShardMoves, AppliesConcurrentAtomicOperationsOnce) {
  const Version move_version = begin_move();
  for (int count = 0; count < 100; ++count) {
    for (const char* key : {"a", "c"}) write(MutationType::append_if_fits, key, "+");
    if (count == 2) write(MutationType::clear_range, "b", "c");
    world_.run_for(1ms);
  }
  const std::string expected = fmt::format("a=0{0} c=0{0}", std::string(100, '+'));
  wait_until_durable(2, move_version);
  switch_owner();
  EXPECT_EQ(scan(2), expected);
  EXPECT_EQ(scan(3), expected);
  EXPECT_EQ(scan(0), "wrong_shard");
  // The new owners persist the move, and only then the former owner its deletion.
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_EQ(nodes_[0].role->get_progress().stored_bytes, 0);
}

TEST_F(ShardMoves, DestinationOfACancelledMoveDeletesItsRowsWhileAnOwnerIsDown) {
  wait_until_durable(2, begin_move());
  ASSERT_GT(nodes_[2].role->get_progress().stored_bytes, 0);
  nodes_[1].process->crash();
  log_.append_delta({AssignShard{range_, {kTeam}}});
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(nodes_[2].role->get_progress().stored_bytes, 0);
  EXPECT_EQ(scan(0), "a=0 b=0 c=0");
}

// After a swap the former owner is the move's destination, but its rows have counted as a copy.
TEST_F(ShardMoves, FormerOwnerAfterASwapNeedsAllConfirmationsToDeleteItsRows) {
  for (const TeamId owner : {kOtherTeam, kTeam}) {
    const bool is_first_move = owner == kOtherTeam;
    const Shard move = is_first_move ? Shard{kTeam, kOtherTeam} : Shard{kOtherTeam, kTeam};
    log_.append_delta({AssignShard{range_, move}});
    world_.run_for(3 * kPersistenceDelay);
    log_.append_delta({AssignShard{range_, move.swap_teams()}});
    world_.run_for(kPersistenceDelay);
    const size_t former_index = is_first_move ? 0 : 2;
    const size_t stopped_index = is_first_move ? 3 : 1;
    if (!is_first_move) restart_node(former_index);
    nodes_[stopped_index].process->crash();
    log_.append_delta({AssignShard{range_, {owner}}});
    world_.run_for(3 * kPersistenceDelay);
    EXPECT_GT(nodes_[former_index].role->get_progress().stored_bytes, 0);
    restart_node(stopped_index);
    world_.run_for(4 * kPersistenceDelay);
    EXPECT_EQ(nodes_[former_index].role->get_progress().stored_bytes, 0);
  }
}

TEST_F(ShardMoves, OvertakesAppendsThatAreFasterThanItsPages) {
  begin_move();
  for (int index = 0; index < 2000; ++index) {
    set(fmt::format("item/{:08}", index), "value");
    world_.run_for(100us);
  }
  // Only the last page covers the keys after the last item.
  EXPECT_EQ(get(2, "z"), "absent");
}

TEST_F(ShardMoves, NeverServesVersionsBeforeTheCopy) {
  isolate_from_sources(2);
  const Version move_version = begin_move();
  EXPECT_EQ(get(2, "a", move_version), "wrong_shard");
  set("a", "1");
  world_.get_network().heal();
  world_.run_for(3s);
  EXPECT_EQ(get(2, "a"), "1");
  EXPECT_EQ(get(2, "a", move_version), "transaction_too_old");
}

TEST_F(ShardMoves, IsDurableOnlyOnceItSurvivesPowerLoss) {
  isolate_from_sources(2);
  const Version move_version = begin_move();
  world_.run_for(kPersistenceDelay);
  world_.get_network().heal();
  wait_until_durable(2, move_version);
  for (const size_t index : {0, 1, 2, 3}) nodes_[index].process->lose_power();
  restart_node(2);
  world_.get_network().reset_connections(*nodes_[2].process);
  world_.run_for(1s);
  EXPECT_EQ(scan(2), "a=0 b=0 c=0");
}

// The former owner has dropped the range, so the teammate is the only source.
TEST_F(ShardMoves, RefetchesIncompleteRangeFromTheNewOwnerAfterRestart) {
  isolate_from_sources(2);
  wait_until_durable(3, begin_move());
  nodes_[3].process->pause();
  switch_owner();
  write(MutationType::append_if_fits, "a", "+");
  empty_cache(2);
  EXPECT_EQ(scan(2), "wrong_shard");
  EXPECT_FALSE(nodes_[2].role->get_progress().has_complete_copy);
  nodes_[3].process->resume();
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_EQ(scan(2), "a=0+ b=0 c=0");
  EXPECT_TRUE(nodes_[2].role->get_progress().has_complete_copy);
}

TEST_F(ShardMoves, RefetchesIncompleteRangeAfterCheckpointCopy) {
  world_.get_network().partition({nodes_[2].process, nodes_[3].process},
                                 {nodes_[0].process, nodes_[1].process});
  const Version move_version = begin_move();
  world_.run_for(2 * kPersistenceDelay);
  assign_members(kOtherTeam, {2, 3, 4});
  wait_until_durable(4, move_version);
  EXPECT_EQ(get_metric(4, "rebuilds_total"), 1);
  EXPECT_EQ(scan(4), "a=0 b=0 c=0");
}

// Ownership is by version, so the former owner keeps the rows while the read's version is readable.
TEST_F(ShardMoves, ReadThatWaitsForTheDiskDuringASwitchOfOwnerMissesNoRow) {
  wait_until_durable(2, begin_move());
  for (const size_t index : {0, 1}) empty_cache(index);
  const Version version = log_.get_version();
  nodes_[0].process->stall_disk(1s);
  nodes_[1].process->stall_disk(8s);
  const auto short_wait = start_call(0, make_scan(version));
  const auto value = start_call(0, GetValueRequest{{tenant_, version}, "a"});
  const auto long_wait = start_call(1, make_scan(version));
  world_.run_for(50ms);
  switch_owner();
  EXPECT_EQ(describe(wait_for_result(short_wait)), "a=0 b=0 c=0");
  EXPECT_EQ(describe(wait_for_result(value)), "0");
  EXPECT_EQ(scan(0), "wrong_shard");
  const std::string result = describe(wait_for_result(long_wait));
  EXPECT_TRUE(result == "transaction_too_old" || result == "process_behind") << result;
}

TEST_F(ShardMoves, RollbackUndoesPagesAndOwnership) {
  const Version move_version = begin_move();
  log_.hold_commits();
  write(MutationType::append_if_fits, "a", "+");
  world_.run_for(1s);
  switch_owner();
  world_.run_for(100ms);
  recover(move_version);
  EXPECT_EQ(scan(0), "a=0 b=0 c=0");
  wait_until_durable(2, move_version);
  EXPECT_EQ(scan(2), "a=0 b=0 c=0");
}

// The node misses the write between the two moves, so a page from the first one is obsolete.
TEST_F(ShardMoves, DiscardsPageOfCancelledMove) {
  for (const size_t index : {0, 1}) nodes_[index].process->pause();
  begin_move();
  world_.run_for(100ms);
  log_.append_delta({AssignShard{range_, {kTeam}}});
  set("a", "1");
  const Version move_version = begin_move();
  world_.run_for(100ms);
  for (const size_t index : {0, 1}) nodes_[index].process->resume();
  wait_until_durable(2, move_version);
  EXPECT_EQ(scan(2), "a=1 b=0 c=0");
}

// The deletion of the first copy reaches the engine seconds after the range is fetched again.
TEST_F(ShardMoves, RangeThatReturnsAtOnceOutlivesItsEarlierDeletion) {
  wait_until_durable(2, begin_move());
  switch_owner();
  world_.run_for(1s);
  write(MutationType::clear, "b");
  log_.append_delta({AssignShard{range_, {kOtherTeam, kTeam}}});
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_EQ(scan(0), "a=0 c=0");
  empty_cache(0);
  EXPECT_EQ(scan(0), "a=0 c=0");
}

TEST_F(ShardMoves, ClearBeforeThePageDoesNotDeleteItsRows) {
  isolate_from_sources(2);
  const Version move_version = begin_move();
  write(MutationType::clear_range, "a", "z");
  set("b", "1");
  world_.run_for(2500ms);
  world_.get_network().heal();
  wait_until_durable(2, move_version);
  empty_cache(2);
  EXPECT_EQ(scan(2), "b=1");
}

TEST_F(ShardMoves, FetchAfterARestartReplacesTheRowsOfTheFirstOne) {
  const Version move_version = begin_move();
  world_.run_for(1s);
  nodes_[2].process->lose_power();
  write(MutationType::clear, "b");
  world_.run_for(kPersistenceDelay);
  restart_node(2);
  world_.get_network().reset_connections(*nodes_[2].process);
  wait_until_durable(2, move_version);
  EXPECT_EQ(scan(2), "a=0 c=0");
}

TEST_F(ShardMoves, MoveThatIsCancelledDuringARestartLeavesNoRows) {
  begin_move();
  world_.run_for(1s);
  nodes_[2].process->crash();
  log_.append_delta({AssignShard{range_, {kTeam}}});
  restart_node(2);
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(nodes_[2].role->get_progress().stored_bytes, 0);
}

TEST_F(ShardMoves, ReplayAfterARebootCountsAsNoTraffic) {
  nodes_[0].process->crash();
  for (int count = 0; count < 2000; ++count) set("a", "1");
  options_.traffic_sample_interval = 1;
  empty_cache(0);
  ASSERT_EQ(get(0, "a"), "1");
  EXPECT_EQ(call(0, ShardLoadsRequest{{range_}})->shards.at(0).writes_per_second, 0);
}

size_t find_relay_index(const KeyRange& range) { return 2 + compute_checksum(range.end) % 2; }

class RelayedMove : public ShardMoves {
 protected:
  size_t relay_ = find_relay_index(range_);
  size_t follower_ = 5 - relay_;
};

TEST_F(RelayedMove, ReachesAMemberThatNeverAsksTheOwner) {
  isolate_from_sources(follower_);
  begin_move();
  for (int count = 0; count < 50; ++count) {
    write(MutationType::append_if_fits, "c", "+");
    world_.run_for(5ms);
  }
  EXPECT_EQ(scan(follower_), "a=0 b=0 c=0" + std::string(50, '+'));
}

TEST_F(RelayedMove, ServesOnlyThePartThatHasArrived) {
  options_.fetch_batch_bytes = 1;
  options_.min_transfer_bytes_per_second = options_.max_transfer_bytes_per_second = 100;
  empty_cache(relay_);
  begin_move();
  const Result<FetchPageReply> page = call(relay_, FetchPageRequest{range_, 0, 1000, 5s});
  ASSERT_TRUE(page.is_ok()) << page.get_error().to_string();
  EXPECT_EQ(page->rows.size(), 1);
  EXPECT_LE(page->end_key, make_absolute_key(tenant_, "b"));
}

TEST_F(RelayedMove, FallsBackToTheOwnerIfTheRelayReceivesNothing) {
  isolate_from_sources(relay_);
  begin_move();
  world_.run_for(4s);
  EXPECT_EQ(scan(follower_), "a=0 b=0 c=0");
}

using PacedMove = StorageFixture;

TEST_F(PacedMove, FinishesIfAFullPageWouldOutlastItsTimeout) {
  options_.min_transfer_bytes_per_second = options_.max_transfer_bytes_per_second = 100'000;
  ASSERT_GT(options_.fetch_page_bytes, 2 * options_.max_transfer_bytes_per_second);
  start_cluster();
  for (int index = 0; index < 300; ++index) set(std::to_string(index), Bytes(1000, 'v'));
  const KeyRange range = get_tenant_range(tenant_);
  log_.append_delta({AssignShard{range, {kTeam, kOtherTeam}}});
  world_.run_for(15s);
  EXPECT_EQ(get(find_relay_index(range), "z"), "absent");
}

TEST_F(PacedMove, SpeedsUpUntilTheNetworkQueues) {
  options_.fetch_page_bytes = 1000;
  options_.min_transfer_bytes_per_second = 50'000;
  start_cluster();
  for (int index = 0; index < 2000; ++index) set(std::to_string(index), Bytes(1000, 'v'));
  const KeyRange range = get_tenant_range(tenant_);
  const size_t relay = find_relay_index(range);
  log_.append_delta({AssignShard{range, {kTeam, kOtherTeam}}});
  world_.run_for(2s);
  EXPECT_GT(get_metric(relay, "transfer_limit_bytes_per_second"), 500'000);
  world_.get_network().delay_traffic(*nodes_[relay].process, client_, 20ms);
  world_.run_for(700ms);
  EXPECT_LT(get_metric(relay, "transfer_limit_bytes_per_second"), 150'000);
}

using ShardMovesFromALaggingSource = StorageFixture;

TEST_F(ShardMovesFromALaggingSource, ServesAPageWhoseVersionLeavesTheWindowDuringItsWait) {
  options_.version_wait_timeout = 10s;
  start_cluster();
  log_.pause_stream(kTeam, set("a", "0"));
  const auto page = start_call(0, FetchPageRequest{get_tenant_range(tenant_), set("a", "1"), 100});
  world_.run_for(6s);
  log_.resume_stream(kTeam);
  const Result<FetchPageReply> reply = wait_for_result(page);
  ASSERT_TRUE(reply.is_ok()) << reply.get_error().to_string();
  EXPECT_EQ(reply->rows.size(), 1);
}

using ShardMovesWithoutMemory = StorageFixture;

// Each write fills the sources' read windows, so they keep only their newest committed version.
TEST_F(ShardMovesWithoutMemory, CompletesWhileTheSourcesShrinkTheirWindows) {
  options_.memory_bytes = 20'000;
  start_cluster();
  const TenantId other_tenant = make_tenant_id(kOutcomeBucketCount + 1);
  set("a", "0");
  empty_cache(0);
  empty_cache(1);
  for (const size_t source : {0, 1}) {
    for (const size_t destination : {2, 3}) {
      world_.get_network().delay_traffic(*nodes_[destination].process, *nodes_[source].process,
                                         30ms);
    }
  }
  log_.append_delta({AssignShard{get_tenant_range(tenant_), {kTeam, kOtherTeam}}});
  const Bytes value(10'000, 'v');
  for (int count = 0; count < 200; ++count) {
    log_.append_mutations({{MutationType::set, make_absolute_key(other_tenant, "k"), value}});
    world_.run_for(5ms);
  }
  EXPECT_EQ(scan(2), "a=0");
}

}  // namespace
}  // namespace cirrus::storage
