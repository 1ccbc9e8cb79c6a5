// Sweeps against concurrent writes, quotas, full disks and wrong clocks.

#include "cluster/cluster_clock.h"
#include "protocol/proxy_messages.h"
#include "restore/backup_client.h"
#include "runtime/combinators.h"
#include "simulator/cluster/message_tap.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/expiry/expiry_fixture.h"

namespace cirrus::simulator {
namespace {

struct TapHolder {
  MessageTap tap;
};

class Sweep : protected TapHolder, public ExpiryFixture {
 protected:
  Sweep() : ExpiryFixture(ClusterOptions{.tap = &tap}) {}

  // Renews "session" after a sweep has found it due, and before a proxy has that sweep's commit.
  void renew_during_sweep(bool skips_write_conflict) {
    set_expiring("session", 1s);
    tap.subscribe<CommitRequest>(TapPoint::request_sent, [this](const auto& call) {
      if (!call.decode_request().is_internal || sweep_commit_count++ > 0) return;
      for (Process* proxy : proxies) network_.delay_traffic(call.process, *proxy, 300ms);
    });
    ASSERT_TRUE(world_.run_until([&] { return sweep_commit_count > 0; }, 5s));
    commit_writes([&](Transaction& transaction) {
      transaction.set_time_to_live(1h);
      if (skips_write_conflict) transaction.skip_next_write_conflict();
      transaction.set("session", "renewed");
    });
    world_.run_for(5s);
    EXPECT_EQ(*cluster_.get_value("session"), "renewed");
  }

  Task<> add_repeatedly(Bytes key) {
    while (true) {
      Transaction transaction(database_);
      transaction.apply_atomic(MutationType::add, key, "\x01");
      static_cast<void>(co_await transaction.commit());
    }
  }

  // Checks that a key with a time to live of 3 s goes neither early nor late.
  void expect_punctual_expiry() {
    set_expiring("session", 3s);
    world_.run_for(2900ms);
    EXPECT_TRUE(has_key("session"));
    world_.run_for(2100ms);
    EXPECT_FALSE(has_key("session"));
  }

  const ProcessList proxies = cluster_.find_roles(RoleKind::commit_proxy);
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  size_t sweep_commit_count = 0;
  size_t conflicted_commit_count = 0;
};

TEST_F(Sweep, ARenewalThatCommitsFirstAbortsTheClear) { renew_during_sweep(false); }

TEST_F(Sweep, ARenewalWithoutAWriteConflictAbortsTheClear) { renew_during_sweep(true); }

TEST_F(Sweep, ABusyKeyExpiresAndStarvesNoOther) {
  set_expiring_rows(200, 2s);
  for (int count = 0; count < 16; ++count)
    cluster_.get_client().spawn(add_repeatedly("row/0000100"));
  world_.run_for(4s);
  // The additions recreate the busy key without a deadline.
  EXPECT_EQ(count_rows(), 1);
  EXPECT_EQ(get_time_to_live("row/0000100"), std::nullopt);
}

TEST_F(Sweep, TheOtherMembersSweepWhileOneIsDown) {
  for (Process* member : cluster_.find_roles(RoleKind::storage)) {
    member->pause();
    expect_punctual_expiry();
    member->resume();
  }
}

// The pace is that of one team.
class SweepOfOneTeam : public ExpiryFixture {
 protected:
  SweepOfOneTeam() : ExpiryFixture(make_cluster_options(3)) {}
};

TEST_F(SweepOfOneTeam, AMassExpiryIsPacedAndDelaysNoOtherTenant) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("neighbor")), "ok");
  constexpr size_t kRowCount = 100'000;
  const UnixTime deadline = world_.get_wall_time() + 20s;
  for (size_t first = 0; first < kRowCount; first += 1000) {
    commit_writes([&](Transaction& transaction) {
      transaction.set_expiry({.time_to_live = deadline - world_.get_wall_time()});
      for (size_t index = first; index < first + 1000; ++index) {
        transaction.set(fmt::format("row/{:07}", index), "");
      }
    });
  }
  Transaction neighbor(database_, database_.open_tenant("neighbor"));
  neighbor.set_expiry({.time_to_live = deadline + 100ms - world_.get_wall_time()});
  neighbor.set("row/neighbor", "");
  ASSERT_EQ(run_to_outcome(neighbor.commit()), "ok");
  world_.run_for(deadline + 1s - world_.get_wall_time());
  EXPECT_EQ(count_rows("neighbor"), 0);
  EXPECT_GT(count_rows(), kRowCount * 3 / 4);
  world_.run_for(15s);
  EXPECT_EQ(count_rows(), 0);
}

// The rows take over 5 s at the pace. The entry of one lease is stored, and that of the other is
// not.
TEST_F(SweepOfOneTeam, ABacklogDelaysNoLaterKeyOfItsTenant) {
  const Duration due_time = world_.get_time() + 50s;
  set_expiring("lease/stored", 52s);
  for (size_t first = 0; first < 200'000; first += 1000) {
    commit_writes([&](Transaction& transaction) {
      transaction.set_time_to_live(due_time - world_.get_time());
      for (size_t index = first; index < first + 1000; ++index) {
        transaction.set(fmt::format("row/{:07}", index), "");
      }
    });
  }
  run_until_time(due_time + 1s);
  set_expiring("lease/unstored", 1s);
  run_until_time(due_time + 1900ms);
  EXPECT_TRUE(has_key("lease/stored") && has_key("lease/unstored"));
  run_until_time(due_time + 3s);
  EXPECT_FALSE(has_key("lease/stored"));
  EXPECT_FALSE(has_key("lease/unstored"));
  EXPECT_GT(count_rows(), 50'000);
}

// 125,000 sets a second are twice what the three members clear together at their minimum pace.
TEST_F(SweepOfOneTeam, ThePaceKeepsUpWithASteadyLoad) {
  for (size_t batch = 0; batch < 150; ++batch) {
    const Duration start_time = world_.get_time();
    commit_writes([&](Transaction& transaction) {
      transaction.set_time_to_live(100ms);
      for (size_t index = 0; index < 2500; ++index) {
        transaction.set(fmt::format("row/{:03}/{:04}", batch, index), "");
      }
    });
    run_until_time(std::max(start_time + 20ms, world_.get_time()));
  }
  world_.run_for(2s);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(Sweep, ACommitWhoseConflictRangesAreCoarsenedAbortsNoUnrelatedSweep) {
  set_expiring("session", 1s);
  tap.subscribe<CommitRequest>(TapPoint::request_sent, [this](const auto& call) {
    if (!call.decode_request().is_internal) return;
    conflicted_commit_count += call.decode_request().conflict_count > 0 ? 1 : 0;
    ++sweep_commit_count;
    for (Process* proxy : proxies) network_.delay_traffic(call.process, *proxy, 300ms);
  });
  ASSERT_TRUE(world_.run_until([&] { return sweep_commit_count > 0; }, 5s));
  commit_writes([](Transaction& transaction) {
    for (int index = 0; index < 26'000; ++index) transaction.set(fmt::format("bulk/{}", index), "");
  });
  world_.run_for(2s);
  EXPECT_FALSE(has_key("session"));
  EXPECT_EQ(conflicted_commit_count, 0);
}

TEST_F(Sweep, TheFirstDeadlinesOfManyTenantsShareDeltas) {
  constexpr int kTenantCount = 200;
  std::deque<Transaction> transactions;
  for (int index = 0; index < kTenantCount; ++index) {
    const Bytes name = fmt::format("tenant-{}", index);
    ASSERT_EQ(run_to_outcome(database_.create_tenant(name)), "ok");
    transactions.emplace_back(database_, database_.open_tenant(name));
  }
  const MetadataVersion version = cluster_.inspect_with_metadata().metadata->get_version();
  std::vector<Task<Status>> commits;
  for (Transaction& transaction : transactions) {
    transaction.set_time_to_live(1h);
    transaction.set("session", "");
    commits.push_back(transaction.commit());
  }
  for (const Status& status : cluster_.run(run_all(std::move(commits)))) {
    EXPECT_EQ(get_outcome_name(status), "ok");
  }
  EXPECT_LT(cluster_.inspect_with_metadata().metadata->get_version(), version + kTenantCount / 10);
}

TEST_F(Sweep, QuotasDoNotStopIt) {
  set_expiring_rows(5000, 10s);
  const auto limit = [](TenantQuota& quota) {
    quota = {.commits_per_second = 1, .storage_bytes = 1, .write_bytes_per_second = 1};
  };
  ASSERT_EQ(run_to_outcome(database_.update_quota("default", limit)), "ok");
  world_.run_for(12s);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(Sweep, FullDisksDoNotStopIt) {
  set_expiring_rows(100, 25s);
  for (Process* node : cluster_.find_roles(RoleKind::storage)) {
    node->get_device().capacity_bytes = node->get_device().image.get_used_bytes();
  }
  world_.run_for(20s);
  ASSERT_EQ(get_outcome_name(cluster_.set_value("new", "value")), "disk_full");
  ASSERT_EQ(count_rows(), 100);
  world_.run_for(7s);
  EXPECT_EQ(count_rows(), 0);
}

TEST_F(Sweep, ALockedTenantKeepsItsKeysUntilItIsUnlocked) {
  BackupClient client(database_);
  set_expiring("session", 2s);
  ASSERT_EQ(run_to_outcome(client.set_tenant_lock("default", true)), "ok");
  world_.run_for(5s);
  EXPECT_TRUE(has_key("session"));
  ASSERT_EQ(run_to_outcome(client.set_tenant_lock("default", false)), "ok");
  world_.run_for(2s);
  EXPECT_FALSE(has_key("session"));
}

TEST_F(Sweep, NoSingleWrongClockHasAnEffect) {
  set_expiring("distant", 30min);
  for (Process* node : cluster_.get_nodes()) {
    SCOPED_TRACE(node->get_name());
    for (const Duration error : {1h, -1h}) {
      node->set_wall_clock_error(error);
      expect_punctual_expiry();
    }
    node->set_wall_clock_error(0s);
  }
  EXPECT_TRUE(has_key("distant"));
}

TEST_F(Sweep, AJumpOfAMonotonicClockExpiresNothing) {
  set_expiring("session", 6s);
  world_.run_for(2s);
  for (Process* member : cluster_.find_roles(RoleKind::storage)) member->advance_clock(4500ms);
  world_.run_for(3s);
  EXPECT_TRUE(has_key("session"));
}

TEST_F(Sweep, AnOutageCountsAndAClockThatRestartsWrongDoesNot) {
  set_expiring("due", 1min);
  set_expiring("distant", 30min);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  world_.run_for(2min);
  coordinators[0]->set_wall_clock_error(1h);
  for (Process* node : cluster_.get_nodes()) node->restart();
  expect_punctual_expiry();
  EXPECT_FALSE(has_key("due"));
  EXPECT_NEAR(to_seconds(*get_time_to_live("distant")), 28 * 60 - 5, 3);
}

TEST_F(Sweep, ItWaitsWhileTheAnsweringClocksLeaveTheMedianUncertain) {
  ASSERT_EQ(coordinators.size(), 5);
  set_expiring("distant", 30min);
  world_.run_for(10s);
  coordinators[0]->set_wall_clock_error(1h);
  coordinators[1]->set_wall_clock_error(1h);
  const ProcessList controllers = cluster_.find_roles(RoleKind::controller);
  Process* silent = *std::find_if(coordinators.begin() + 2, coordinators.end(), [&](Process* node) {
    return node != controllers.front() && node != proxies.front();
  });
  silent->pause();
  transaction_.set_time_to_live(1s);
  transaction_.set("held", "");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "server_overloaded");
  EXPECT_TRUE(has_key("distant"));
  silent->resume();
  expect_punctual_expiry();
  EXPECT_TRUE(has_key("distant"));
}

TEST(ClusterTime, TheBoundsHoldWhateverTheSilentClocksShow) {
  EXPECT_FALSE(bound_median({{5s, 6s}}, 3).has_value());
  const TimeBounds partial = *bound_median({{5s, 6s}, {100s, 101s}}, 3);
  EXPECT_EQ(partial.earliest, 5s);
  EXPECT_EQ(partial.latest, 101s);
  const TimeBounds complete = *bound_median({{5s, 6s}, {100s, 101s}, {4s, 7s}}, 3);
  EXPECT_EQ(complete.earliest, 5s);
  EXPECT_EQ(complete.latest, 7s);
}

}  // namespace
}  // namespace cirrus::simulator
