#include "runtime/combinators.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class TenantMap : public TransactionFixture {
 protected:
  // A resolver outside the process of the sequencer lets commits arrive during a conflict check.
  TenantMap() : TransactionFixture({.configuration = {.resolver_count = 3}}) {}

  Task<Status> commit_creation(Transaction& transaction, const Bytes& name) {
    return transaction.commit(
        [this, name](std::optional<KeyReads> key_reads, size_t size_limit_bytes) {
          return database_.commit_tenant_changes(
              {.created_names = {name}, .key_reads = std::move(key_reads)}, size_limit_bytes);
        });
  }

  // Deletes by id, so `database_` keeps its cached id of `name`, as any other client would.
  void recreate_tenant(const Bytes& name) {
    TenantChanges changes{.created_names = {name}};
    changes.deleted_ids = {*cluster_.run(database_.find_tenant_id(name))};
    ASSERT_EQ(run_to_outcome(database_.change_tenants(changes)), "ok");
  }

  Task<Status> rewrite_hot_key(const bool& is_stopped) {
    const auto rewrite_key = [](Transaction& transaction) -> Task<Status> {
      const auto value = co_await transaction.get("hot");
      CIRRUS_CO_RETURN_IF_ERROR(value);
      transaction.set("hot", "value");
      co_return Status();
    };
    Status status;
    while (status.is_ok() && !is_stopped) {
      status = co_await run_transaction(database_, database_.open_tenant("default"), rewrite_key);
    }
    co_return status;
  }

  // Fails with not_committed after the attempts that have no backoff.
  Task<Status> read_hot_key_and_delete(Bytes name) {
    const TenantCommit delete_tenant = [this, name](std::optional<KeyReads> key_reads,
                                                    size_t size_limit_bytes) {
      return database_.commit_tenant_changes(
          {.deleted_names = {name}, .key_reads = std::move(key_reads)}, size_limit_bytes);
    };
    Transaction transaction(database_);
    for (int conflict_count = 0;; ++conflict_count) {
      const auto value = co_await transaction.get("hot");
      CIRRUS_CO_RETURN_IF_ERROR(value);
      const Status status = co_await transaction.commit(delete_tenant);
      if (status.is_ok() || conflict_count == 8) co_return status;
      const Status retry_status = co_await transaction.on_error(status.get_error());
      CIRRUS_CO_RETURN_IF_ERROR(retry_status);
    }
  }

  std::vector<Bytes> read_names(Transaction& transaction) {
    std::vector<Bytes> names;
    const auto tenants = cluster_.run(transaction.list_tenants({"a", "d"}));
    std::ranges::transform(*tenants, std::back_inserter(names), &TenantInfo::name);
    return names;
  }
};

TEST(TenantName, MustNotBeEmpty) {
  SimulatedCluster cluster(1);
  const Status status = cluster.run(cluster.get_database().create_tenant(""));
  EXPECT_TRUE(status.has_error(ErrorCode::invalid_tenant_name));
}

TEST_F(TenantMap, ReadsReturnTheStateAtTheReadVersion) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("b")), "ok");
  ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
  ASSERT_EQ(run_to_outcome(database_.change_tenants({{"b"}, {"a", "c"}})), "ok");
  ASSERT_EQ(run_to_outcome(database_.delete_tenant("c")), "ok");
  EXPECT_EQ(read_names(transaction_), std::vector<Bytes>{"b"});
  Transaction later(database_);
  EXPECT_EQ(read_names(later), std::vector<Bytes>{"a"});

  world_.run_for(11s);
  ASSERT_EQ(run_to_outcome(database_.create_tenant("other")), "ok");
  EXPECT_EQ(run_to_outcome(transaction_.list_tenants({"a", "d"})), "transaction_too_old");
}

TEST_F(TenantMap, OnlyOneOfTwoChangesThatReadEachOthersNameCommits) {
  const auto start_creation = [this](const Bytes& name, BytesView absent_name) {
    return start_task(database_.change_tenants(
        {.created_names = {name}, .tenant_reads = {{make_single_key_range(absent_name), {}}}}));
  };
  const Future<Status> first = start_creation("a", "b");
  const Future<Status> second = start_creation("b", "a");
  EXPECT_EQ((std::set{wait_for_outcome(first), wait_for_outcome(second)}),
            (std::set<std::string>{"ok", "not_committed"}));
}

TEST_F(TenantMap, HasNoWriteSkewWithOrdinaryKeys) {
  std::set<std::string> creation_outcomes;
  for (Duration delay = 0ms; delay < 20ms; delay += 100us) {
    Transaction creator(database_);
    Transaction writer(database_);
    ASSERT_EQ(run_to_outcome(creator.get("key")), "ok");
    ASSERT_TRUE(read_names(writer).empty());
    writer.set("key", "new");
    const Future<Status> creation = start_task(commit_creation(creator, "a"));
    world_.run_for(delay);
    const std::string write_outcome = run_to_outcome(writer.commit());
    ASSERT_EQ(wait_for_outcome(creation), write_outcome == "ok" ? "not_committed" : "ok");
    ASSERT_EQ(cluster_.run(database_.delete_tenant("a")).is_ok(), creation.get_value().is_ok());
    creation_outcomes.insert(wait_for_outcome(creation));
  }
  EXPECT_EQ(creation_outcomes.size(), 2);
}

TEST_F(TenantMap, CommitOfKeysConflictsOnlyWithTheNamesThatItHasRead) {
  const std::map<Bytes, std::string> expected_outcomes{
      {"a", "ok"}, {"b", "not_committed"}, {"c", "not_committed"},
      {"d", "ok"}, {"e", "not_committed"}, {"ee", "ok"}};
  for (const auto& [name, expected_outcome] : expected_outcomes) {
    for (const bool is_deletion : {false, true}) {
      Transaction writer(database_);
      for (const KeyRange& names : {make_single_key_range("e"), {"b", "d"}, {"b", "bb"}}) {
        ASSERT_EQ(run_to_outcome(writer.list_tenants(names)), "ok");
      }
      ASSERT_EQ(run_to_outcome(is_deletion ? database_.delete_tenant(name)
                                           : database_.create_tenant(name)),
                "ok");
      ASSERT_EQ(run_to_outcome(database_.create_tenant(fmt::format("z{}{}", name, is_deletion))),
                "ok");
      writer.set("key", "new");
      EXPECT_EQ(run_to_outcome(writer.commit()), expected_outcome) << name;
    }
  }
}

TEST_F(TenantMap, CommitThatHasReadVeryManyNamesStillConflicts) {
  const auto make_name = [](int index) { return fmt::format("{:01000}", index); };
  for (int index = 0; index < 120; ++index) {
    const KeyRange names = make_single_key_range(make_name(index));
    ASSERT_EQ(run_to_outcome(transaction_.list_tenants(names)), "ok");
  }
  ASSERT_EQ(run_to_outcome(database_.create_tenant(make_name(119))), "ok");
  transaction_.set("key", "new");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
}

using TenantMapKnownIssue = TenantMap;

// No reservation delays a tenant change.
TEST_F(TenantMapKnownIssue, CreationsStarveAWriterThatReadsTheirNames) {
  for (int attempt_count = 0; attempt_count < 20; ++attempt_count) {
    EXPECT_EQ(read_names(transaction_).size(), attempt_count);
    const Future<Status> creation =
        start_task(database_.create_tenant(fmt::format("b{}", attempt_count)));
    world_.run_for(300ms);
    transaction_.set("key", "new");
    const Status status = cluster_.run(transaction_.commit());
    ASSERT_EQ(get_outcome_name(status), "not_committed");
    ASSERT_EQ(wait_for_outcome(creation), "ok");
    ASSERT_EQ(run_to_outcome(transaction_.on_error(status.get_error())), "ok");
  }
}

TEST_F(TenantMap, KeyReadConflictsWithTheRecreationOfItsTenant) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("registry")), "ok");
  Transaction creator(database_, database_.open_tenant("registry"));
  ASSERT_EQ(run_to_outcome(creator.get("key")), "ok");
  recreate_tenant("registry");
  ASSERT_EQ(run_to_outcome(write_key(database_, "registry", "key", "value")), "ok");
  EXPECT_EQ(run_to_outcome(commit_creation(creator, "a")), "not_committed");
  EXPECT_EQ(run_to_outcome(database_.find_tenant_id("a")), "tenant_not_found");
}

TEST_F(TenantMap, RetryWithOnlyAConflictRangeUsesTheRecreatedTenant) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("registry")), "ok");
  Transaction creator(database_, database_.open_tenant("registry"));
  ASSERT_EQ(run_to_outcome(creator.get("key")), "ok");
  recreate_tenant("registry");
  for (const char* expected_outcome : {"not_committed", "ok"}) {
    creator.reset();
    ASSERT_TRUE(creator.add_read_conflict_range("a", "b").is_ok());
    EXPECT_EQ(run_to_outcome(commit_creation(creator, "a")), expected_outcome);
  }
}

TEST_F(TenantMap, EqualReadConflictRangesCountOnce) {
  for (int range_count = 0; range_count < 30'000; ++range_count) {
    ASSERT_TRUE(transaction_.add_read_conflict_range("a", "b").is_ok());
  }
  EXPECT_EQ(run_to_outcome(commit_creation(transaction_, "a")), "ok");
}

TEST_F(TenantMap, HotKeyDoesNotStarveDeletionsThatReadIt) {
  const std::vector<Bytes> names{"a", "b", "c"};
  ASSERT_EQ(run_to_outcome(database_.change_tenants({.created_names = names})), "ok");
  bool is_stopped = false;
  std::array<Future<Status>, 8> writers;
  for (auto& writer : writers) writer = start_task(rewrite_hot_key(is_stopped));
  world_.run_for(100ms);
  std::vector<Future<Status>> deletions;
  deletions.reserve(names.size());
  for (const Bytes& name : names) deletions.push_back(start_task(read_hot_key_and_delete(name)));
  for (const auto& deletion : deletions) EXPECT_EQ(wait_for_outcome(deletion), "ok");
  is_stopped = true;
  for (const auto& writer : writers) EXPECT_EQ(wait_for_outcome(writer), "ok");
  EXPECT_TRUE(read_names(transaction_).empty());
}

TEST_F(TenantMap, CreationIsFirstVisibleAtItsCommitVersion) {
  const auto versionstamp = start_task(transaction_.get_versionstamp());
  ASSERT_EQ(run_to_outcome(commit_creation(transaction_, "a")), "ok");
  ASSERT_EQ(wait_for_outcome(versionstamp), "ok");
  const Version version = transaction_.get_commit_position()->version;
  EXPECT_EQ(*versionstamp.get_value(), make_versionstamp(version, 0));
  EXPECT_LT(*cluster_.run(transaction_.get_read_version()), version);
  EXPECT_EQ(cluster_.run(database_.list_tenants({"a", "b"}, 0, version - 1))->size(), 0);
  EXPECT_EQ(cluster_.run(database_.list_tenants({"a", "b"}, 0, version))->size(), 1);
}

TEST_F(TenantMap, ReadVersionPrecedesTheChangeAfterACancelledRequest) {
  // The request is cancelled during the lookup of the tenant, which the commit then creates.
  Transaction transaction(database_, database_.open_tenant("a"));
  ASSERT_FALSE(cluster_.run(run_with_timeout(transaction.get_read_version(), 1us)).has_value());
  ASSERT_EQ(run_to_outcome(commit_creation(transaction, "a")), "ok");
  EXPECT_LT(*cluster_.run(transaction.get_read_version()),
            transaction.get_commit_position()->version);
}

TEST_F(TenantMap, ChangeAboveTheSizeLimitIsRefused) {
  const Bytes name(200, 'a');
  transaction_.get_options().size_limit_bytes = 100;
  EXPECT_EQ(run_to_outcome(commit_creation(transaction_, name)), "transaction_too_large");
  EXPECT_EQ(run_to_outcome(database_.find_tenant_id(name)), "tenant_not_found");
}

TEST_F(TenantMap, FailedCommitChangesNoTenant) {
  ASSERT_EQ(run_to_outcome(transaction_.get_read_version()), "ok");
  world_.run_for(8s);
  ASSERT_EQ(run_to_outcome(transaction_.get("key")), "transaction_too_old");
  EXPECT_EQ(run_to_outcome(commit_creation(transaction_, "a")), "transaction_too_old");

  transaction_.reset();
  ASSERT_TRUE(transaction_.add_write_conflict_range("a", "b").is_ok());
  EXPECT_EQ(run_to_outcome(commit_creation(transaction_, "a")), "unsupported_operation");
  EXPECT_EQ(run_to_outcome(database_.find_tenant_id("a")), "tenant_not_found");
}

}  // namespace
}  // namespace cirrus::simulator
