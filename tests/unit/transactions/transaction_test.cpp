#include "roles/storage/storage_options.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

using Transactions = TransactionFixture;

TEST_F(Transactions, TimeoutInterruptsAReadDuringAnOutage) {
  network_.isolate({&cluster_.get_client()});
  transaction_.reset();
  transaction_.get_options().timeout = 3s;
  EXPECT_EQ(run_to_outcome(transaction_.get("key"), 4s), "transaction_timed_out");
  EXPECT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})),
            "transaction_timed_out");
}

TEST_F(Transactions, ResetCancelsRunningOperations) {
  network_.isolate({&cluster_.get_client()});
  const auto read = start_task(transaction_.get("key"));
  const auto stamp = start_task(transaction_.get_versionstamp());
  world_.run_for(1s);
  transaction_.reset();
  network_.heal();
  EXPECT_EQ(*cluster_.run(transaction_.get("key")), "old");
  EXPECT_EQ(wait_for_outcome(read), "transaction_cancelled");
  EXPECT_EQ(wait_for_outcome(stamp), "transaction_cancelled");
}

TEST_F(Transactions, CommitWaitsForTheConflictRangeOfARunningRead) {
  ASSERT_EQ(run_to_outcome(transaction_.get_read_version()), "ok");
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  const auto read = start_task(transaction_.get("key"));
  transaction_.set("other", "value");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
  EXPECT_EQ(*read.get_value(), "old");
}

TEST_F(Transactions, ReadVersionRequestDoesNotJoinASentBatch) {
  for (const Process* proxy : cluster_.find_roles(RoleKind::read_version_proxy)) {
    network_.delay_traffic(*proxy, cluster_.get_client(), 1s);
  }
  Transaction earlier(database_);
  const auto earlier_version = start_task(earlier.get_read_version());
  world_.run_for(50ms);
  Process& writer = world_.add_process("writer");
  Transaction write(cluster_.open_database(writer));
  write.set("key", "new");
  ASSERT_EQ(get_outcome_name(world_.run(writer, write.commit())), "ok");
  ASSERT_FALSE(earlier_version.is_ready());
  EXPECT_EQ(*cluster_.run(transaction_.get("key")), "new");
}

TEST_F(Transactions, ReadIsHedgedPastFrozenReplicas) {
  const std::vector<Address> replicas = *cluster_.run(transaction_.get_addresses("key"));
  for (const Address& survivor : replicas) {
    for (const Address& replica : replicas) {
      if (replica != survivor) cluster_.get_process(replica).pause();
    }
    transaction_.reset();
    EXPECT_EQ(*cluster_.run(transaction_.get("key"), 200ms), "old");
    for (const Address& replica : replicas) {
      if (replica != survivor) cluster_.get_process(replica).resume();
    }
    world_.run_for(5s);
  }
}

// Afterwards the client's location of "key" lists a replaced replica and two frozen ones, but not
// the only live one.
void make_location_stale(SimulatedCluster& cluster, Transaction& transaction,
                         absl::FunctionRef<void(Process&)> stop_replica) {
  const std::vector<Address> replicas = *cluster.run(transaction.get_addresses("key"));
  cluster.add_machine({kStorageOnly});
  stop_replica(cluster.get_process(replicas[0]));
  ASSERT_EQ(get_outcome_name(cluster.wait_until_fully_replicated(120s)), "ok");
  cluster.get_process(replicas[1]).pause();
  cluster.get_process(replicas[2]).pause();
  transaction.reset();
}

TEST_F(Transactions, ReadRelocatesSoonAfterAReplicaRefusesItsConnection) {
  ASSERT_NO_FATAL_FAILURE(
      make_location_stale(cluster_, transaction_, [](Process& node) { node.crash(); }));
  EXPECT_EQ(run_to_outcome(transaction_.get("key"), 1s), "ok");
}

// No connection fails, so only the silence shows that the cached replicas may be stale.
TEST_F(Transactions, ReadRelocatesSoonAfterEveryKnownReplicaIsSilent) {
  ASSERT_NO_FATAL_FAILURE(
      make_location_stale(cluster_, transaction_, [](Process& node) { node.lose_power(); }));
  EXPECT_EQ(run_to_outcome(transaction_.get("key"), 500ms), "ok");
}

TEST_F(Transactions, ReadKeepsItsRequestsWhileSilentReplicasAreCurrent) {
  const std::vector<Address> replicas = *cluster_.run(transaction_.get_addresses("key"));
  for (const Address& replica : replicas) {
    network_.delay_traffic(cluster_.get_process(replica), cluster_.get_client(), 600ms);
  }
  transaction_.reset();
  EXPECT_EQ(run_to_outcome(transaction_.get("key"), 700ms), "ok");
}

// Otherwise each retry would wait for the silent replicas again, and could again be too old.
TEST_F(Transactions, ErrorFromAHedgeMakesTheNextReadAvoidTheSilentReplicas) {
  const std::vector<Address> replicas = *cluster_.run(transaction_.get_addresses("key"));
  const Version old_version = *cluster_.run(transaction_.get_read_version());
  for (const Address& reachable_replica : replicas) {
    world_.run_for(10s);
    const Version version = *cluster_.run(Transaction(database_).get_read_version());
    world_.run_for(1s);  // The replicas learn that `version` is committed.
    for (const Address& replica : replicas) {
      if (replica == reachable_replica) continue;
      network_.delay_traffic(cluster_.get_process(replica), cluster_.get_client(), 1s);
    }
    transaction_.reset();
    transaction_.set_read_version(old_version);
    ASSERT_EQ(run_to_outcome(transaction_.get("key")), "transaction_too_old");
    transaction_.reset();
    transaction_.set_read_version(version);
    const Duration start_time = world_.get_time();
    EXPECT_EQ(run_to_outcome(transaction_.get("key")), "ok");
    EXPECT_LT(world_.get_time() - start_time, DatabaseOptions().min_hedge_delay);
    network_.heal();
  }
}

class ShortVersionWait : public TransactionFixture {
 protected:
  ShortVersionWait() : TransactionFixture(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.roles.storage->version_wait_timeout = 20ms;
    return options;
  }
};

// The two lagging replicas answer every read promptly, but never with wrong_shard.
TEST_F(ShortVersionWait, ReadRelocatesAfterEveryKnownReplicaLags) {
  const std::vector<Address> replicas = *cluster_.run(transaction_.get_addresses("key"));
  cluster_.add_machine({kStorageOnly});
  cluster_.get_process(replicas[0]).crash();
  ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated(120s)), "ok");
  for (Process* log : cluster_.find_roles(RoleKind::log)) {
    for (const size_t index : {1, 2}) {
      network_.delay_traffic(*log, cluster_.get_process(replicas[index]), 60s);
    }
  }
  // A lagging replica could serve a key that has not changed.
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  world_.run_for(500ms);
  transaction_.reset();
  EXPECT_NE(run_to_outcome(transaction_.get("key"), 3s), "ok");
  transaction_.reset();
  EXPECT_EQ(*cluster_.run(transaction_.get("key"), 3s), "new");
}

TEST_F(Transactions, ClientLeavesAFrozenController) {
  Process& controller = cluster_.find_role(RoleKind::controller);
  Process& sequencer = cluster_.find_role(RoleKind::sequencer);
  sequencer.pause();
  if (&controller != &sequencer) controller.pause();
  EXPECT_EQ(get_outcome_name(cluster_.set_value("key", "new", 5s)), "ok");
}

TEST_F(Transactions, AttemptNeverMixesTwoIncarnationsOfATenant) {
  Process& administrator = world_.add_process("administrator");
  Database& other_database = cluster_.open_database(administrator);
  ASSERT_EQ(run_to_outcome(database_.create_tenant("name")), "ok");
  Transaction transaction(database_, database_.open_tenant("name"));
  ASSERT_EQ(run_to_outcome(transaction.get("key")), "ok");
  const std::optional<TenantId> first_id = transaction.find_tenant_id();

  ASSERT_TRUE(world_.run(administrator, other_database.delete_tenant("name")).is_ok());
  ASSERT_TRUE(world_.run(administrator, other_database.create_tenant("name")).is_ok());
  transaction.set("key", "value");
  const Status status = cluster_.run(transaction.commit());
  ASSERT_EQ(get_outcome_name(status), "transaction_too_old");
  ASSERT_EQ(run_to_outcome(transaction.on_error(status.get_error())), "ok");
  EXPECT_EQ(*cluster_.run(transaction.get("key")), std::nullopt);
  EXPECT_NE(transaction.find_tenant_id(), first_id);

  ASSERT_TRUE(world_.run(administrator, other_database.delete_tenant("name")).is_ok());
  transaction.reset();
  EXPECT_EQ(run_to_outcome(transaction.get("key")), "tenant_not_found");
}

TEST_F(Transactions, WatchFiresAfterARecoveryWithTwoReplicasUnreachable) {
  const std::vector<Address> replicas = *cluster_.run(transaction_.get_addresses("key"));
  std::vector<Future<Status>> changes(10);
  for (Future<Status>& change : changes) {
    change = start_task(transaction_.watch("key").wait_for_change());
  }
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  transaction_.reset();
  cluster_.find_role(RoleKind::sequencer).crash();
  EXPECT_EQ(wait_for_outcome(changes.front(), 30s), "pending");

  network_.partition({&cluster_.get_client()},
                     {&cluster_.get_process(replicas[0]), &cluster_.get_process(replicas[1])});
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  for (const Future<Status>& change : changes) EXPECT_EQ(wait_for_outcome(change, 30s), "ok");
}

TEST_F(Transactions, WatchIsNotDelayedByOneSilentOrLaggingReplica) {
  Process& replica = cluster_.get_process(cluster_.run(transaction_.get_addresses("key"))->front());
  ProcessList other_nodes = cluster_.get_nodes();
  std::erase(other_nodes, &replica);
  for (const bool is_lagging : {false, true}) {
    transaction_.reset();
    std::vector<Future<Status>> changes(20);
    for (Future<Status>& change : changes) {
      change = start_task(transaction_.watch("key").wait_for_change());
    }
    ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
    world_.run_for(1s);
    network_.partition({&replica}, is_lagging ? other_nodes : ProcessList{&cluster_.get_client()});
    ASSERT_EQ(get_outcome_name(cluster_.set_value("key", is_lagging ? "lagging" : "silent")), "ok");
    world_.run_for(500ms);
    for (const Future<Status>& change : changes) EXPECT_EQ(wait_for_outcome(change, 0s), "ok");
    network_.heal();
  }
}

// A power loss closes no connection, so a view stream from the first machine announces no change.
void replace_all_machines(SimulatedCluster& cluster) {
  std::deque<Machine> old_machines = cluster.get_machines();
  const std::string first_zone = cluster.get_machine(cluster.find_role(RoleKind::controller)).zone;
  std::iter_swap(old_machines.begin(), std::ranges::find(old_machines, first_zone, &Machine::zone));
  for (const Machine& machine : old_machines) {
    for (Process* node : machine.nodes) node->lose_power();
    cluster.add_machine(machine.layout);
    cluster.get_world().run_for(30s);
    ASSERT_EQ(get_outcome_name(cluster.wait_until_fully_replicated(300s)), "ok");
  }
}

// Each client draws the source of its view, so some of them use the first machine.
TEST_F(Transactions, IdleClientFollowsTheReplacementOfAllMachines) {
  constexpr size_t kClientCount = 32;
  ProcessList clients;
  std::deque<Transaction> transactions;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.push_back(&world_.add_process(fmt::format("idle-client-{}", index)));
    transactions.emplace_back(cluster_.open_database(*clients[index]));
    ASSERT_EQ(*world_.run(*clients[index], transactions[index].get("key")), "old");
  }
  ASSERT_NO_FATAL_FAILURE(replace_all_machines(cluster_));
  for (size_t index = 0; index < kClientCount; ++index) {
    transactions[index].reset();
    ASSERT_EQ(wait_for_outcome(world_.start(*clients[index], transactions[index].get("key"))), "ok")
        << "client " << index;
  }
}

TEST_F(Transactions, WatchFollowsTheReplacementOfAllMachines) {
  const Future<Status> change = start_task(transaction_.watch("key").wait_for_change());
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  ASSERT_NO_FATAL_FAILURE(replace_all_machines(cluster_));
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  EXPECT_EQ(wait_for_outcome(change), "ok");
}

// The watch fires before `silence_timeout` closes the connections to the cached replicas.
TEST_F(Transactions, WatchLocatesItsReplicasAgainAtEachRenewal) {
  Process& watcher = world_.add_process("watcher");
  Database& database = cluster_.open_database(watcher);
  database.get_options().watch_renewal_interval = 100ms;
  Transaction transaction(database);
  const Future<Status> change = world_.start(watcher, transaction.watch("key").wait_for_change());
  ASSERT_EQ(get_outcome_name(world_.run(watcher, transaction.commit())), "ok");
  world_.run_for(1s);
  watcher.pause();
  for (Process* node : cluster_.find_roles(RoleKind::storage)) {
    node->lose_power();
    cluster_.add_machine({kStorageOnly});
    world_.run_for(30s);
    ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated(300s)), "ok");
  }
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  watcher.resume();
  EXPECT_EQ(wait_for_outcome(change, database.get_options().transport.silence_timeout / 2), "ok");
}

TEST_F(Transactions, FirstRetryAfterAnOverloadWaitsForTheOverloadBackoff) {
  const Duration start_time = world_.get_time();
  ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::server_overloaded, {}})), "ok");
  EXPECT_GE(world_.get_time() - start_time, database_.get_options().min_overload_backoff / 2);
}

TEST_F(Transactions, WatchLimitCountsOnlyOpenWatches) {
  database_.get_options().max_watch_count = 1;
  std::optional<Watch> first = transaction_.watch("key");
  EXPECT_EQ(run_to_outcome(transaction_.watch("key").wait_for_change()), "too_many_watches");
  first.reset();
  const Watch second = transaction_.watch("key");
  transaction_.set("key", "new");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_EQ(run_to_outcome(second.wait_for_change()), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
