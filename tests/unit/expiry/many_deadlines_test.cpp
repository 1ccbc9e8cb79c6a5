// Expiry with far more deadlines than the memory of a node holds.

#include "protocol/proxy_messages.h"
#include "simulator/checks/durable_copies.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/expiry/expiry_fixture.h"

namespace cirrus::simulator {
namespace {

ClusterOptions make_options(EngineKind engine, MessageTap* tap = nullptr) {
  ClusterOptions options = make_cluster_options(3);
  options.engine = engine;
  options.tap = tap;
  options.roles.storage->memory_bytes = 8 * kMebibyte;
  options.roles.storage->persist_interval = 2s;
  options.roles.distributor->min_split_bytes = 200 * kKibibyte;
  return options;
}

class ManyDeadlines : public testing::WithParamInterface<EngineKind>, public ExpiryFixture {
 protected:
  ManyDeadlines() : ExpiryFixture(make_options(GetParam())) {}

  // The deadlines are random in the order of the keys.
  void set_random_rows(size_t row_count, Duration min_time_to_live, Duration max_time_to_live) {
    constexpr size_t kBatchRowCount = 1000;
    for (size_t count = 0; count < row_count; count += kBatchRowCount) {
      commit_writes([&](Transaction& transaction) {
        for (size_t index = 0; index < kBatchRowCount; ++index) {
          transaction.set_time_to_live(random.draw_duration(min_time_to_live, max_time_to_live));
          transaction.set("row/" + random.draw_bytes(8), "");
        }
      });
      world_.run_for(50ms);
    }
  }

  uint64_t count_index_keys(Process& member) {
    const ClonedCopy copy(member, make_options(GetParam()));
    const KeyRange range = storage::get_deadline_index_range();
    uint64_t count = 0;
    const auto count_key = [&](BytesView /*key*/, BytesView /*value*/) { return ++count > 0; };
    Engine& engine = *copy.replica->engine;
    EXPECT_TRUE(engine.scan(range.begin, range.end, false, ReadMode::blocking, count_key).is_ok());
    return count;
  }

  Random random{1};
};

TEST_P(ManyDeadlines, KeysExpireOnTimeThroughARollingRestartAndAMove) {
  constexpr int kProbeCount = 70;
  set_random_rows(60'000, 1s, 200s);
  const Duration start_time = world_.get_time();
  const auto make_probe_key = [](int index) { return fmt::format("row/{:c}probe", 3 * index); };
  commit_writes([&](Transaction& transaction) {
    for (int index = 10; index < kProbeCount; ++index) {
      transaction.set_time_to_live(index * 1s);
      transaction.set(make_probe_key(index), "");
    }
  });
  const ProcessList members = cluster_.find_roles(RoleKind::storage);
  for (int index = 10; index < kProbeCount; ++index) {
    if (index % 2 == 0 && index < 16) members[(index - 10) / 2]->restart();
    for (int count = 0; index == 16 && count < 3; ++count) cluster_.add_machine({kStorageOnly});
    run_until_time(start_time + index * 1s + 2s);
    EXPECT_FALSE(has_key(make_probe_key(index))) << index;
  }
  EXPECT_GT(count_index_keys(*cluster_.get_nodes().back()), 5000);
}

TEST_P(ManyDeadlines, TheEntriesOfClearedRowsDoNotAccumulate) {
  constexpr size_t kRowCount = 4000;
  Process& member = *cluster_.find_roles(RoleKind::storage).front();
  for (int count = 0; count < 10; ++count) {
    commit_writes([](Transaction& transaction) { transaction.clear_range("row/", "row0"); });
    set_random_rows(kRowCount, 24h, 48h);
    world_.run_for(8s);
    EXPECT_LE(count_index_keys(member), 5 * kRowCount);
  }
}

TEST_P(ManyDeadlines, ARenewedKeyExpiresWhileFullDisksRefuseTheEntriesOfOthers) {
  const Duration start_time = world_.get_time();
  for (const Duration time_to_live : {30s, 45s}) set_expiring("session", time_to_live);
  for (size_t count = 0; count < 30; ++count) {
    for (const Duration time_to_live : {Duration(20s), Duration(24h)}) {
      commit_writes([&](Transaction& transaction) {
        transaction.set_time_to_live(time_to_live);
        for (size_t index = 0; index < 1000; ++index) {
          transaction.set(fmt::format("row/{}/{}", count, index), "");
        }
      });
    }
    world_.run_for(50ms);
  }
  run_until_time(start_time + 18s);
  for (Process* node : cluster_.find_roles(RoleKind::storage)) {
    node->get_device().capacity_bytes = node->get_device().image.get_used_bytes();
  }
  run_until_time(start_time + 44s);
  EXPECT_TRUE(has_key("session"));
  run_until_time(start_time + 47s);
  EXPECT_FALSE(has_key("session"));
}

INSTANTIATE_TEST_SUITE_P(Engines, ManyDeadlines,
                         testing::Values(EngineKind::native, EngineKind::rocksdb),
                         [](const auto& test) {
                           return kEngineNames[static_cast<int>(test.param)];
                         });

struct TapHolder {
  MessageTap tap;
};

class ExpiryBesideBulkLoad : protected TapHolder, public ExpiryFixture {
 protected:
  ExpiryBesideBulkLoad() : ExpiryFixture(make_options(EngineKind::native, &tap)) {}

  Task<Status> set_rows(Transaction& transaction) {
    for (size_t index = 0; index < 1000; ++index) {
      transaction.set_time_to_live(random.draw_duration(1s, 200s));
      transaction.set("row/" + random.draw_bytes(8), Bytes(100, 'v'));
    }
    co_return Status();
  }

  Task<> load_rows() {
    const auto body = [this](Transaction& transaction) { return set_rows(transaction); };
    while (true) {
      static_cast<void>(co_await run_transaction(database_, database_.get_default_tenant(), body));
    }
  }

  Task<> check_key(Bytes key, Duration time) {
    co_await sleep_for(time - world_.get_time());
    const auto read = [&](Transaction& transaction) { return transaction.get(key); };
    const auto value = co_await run_transaction(database_, database_.get_default_tenant(), read);
    ++(value.is_ok() && !value->has_value() ? absent_count : present_count);
  }

  Random random{1};
  int absent_count = 0;
  int present_count = 0;
  int shed_load_count = 0;
  int shed_sweep_count = 0;
};

// The members lag by up to a second, and a sweep waits for that, so the bound is twice the usual
// one.
TEST_F(ExpiryBesideBulkLoad, SweepsKeepUpOnASaturatedTeam) {
  constexpr int kProbeCount = 100;
  const auto make_probe_key = [](int index) { return fmt::format("row/{:c}probe", index); };
  commit_writes([&](Transaction& transaction) {
    for (int index = 0; index < kProbeCount; ++index) {
      transaction.set_time_to_live(2s + index * 100ms);
      transaction.set(make_probe_key(index), "");
    }
  });
  for (Process* node : cluster_.find_roles(RoleKind::storage)) node->get_device().slowdown = 10;
  tap.subscribe<CommitRequest>(TapPoint::reply_sent, [this](const auto& call) {
    if (!call.decode_reply().has_error(ErrorCode::server_overloaded)) return;
    ++(call.decode_request().is_internal ? shed_sweep_count : shed_load_count);
  });
  Process& client = cluster_.get_client();
  for (int count = 0; count < 32; ++count) client.spawn(load_rows());
  for (int index = 0; index < kProbeCount; ++index) {
    client.spawn(check_key(make_probe_key(index), world_.get_time() + 2s + index * 100ms + 4s));
  }
  ASSERT_TRUE(world_.run_until([&] { return absent_count + present_count == kProbeCount; }, 60s));
  EXPECT_GT(shed_load_count, 0);
  EXPECT_LE(shed_sweep_count, shed_load_count / 50);
  EXPECT_LE(present_count, kProbeCount / 10);
}

}  // namespace
}  // namespace cirrus::simulator
