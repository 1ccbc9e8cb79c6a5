// The commits of a tenant on a healthy team finish while the team of their outcome bucket is down.

#include <gtest/gtest-spi.h>

#include "roles/read_version_proxy/logged_outcomes.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class AbsentOutcomeTeam : public TransactionFixture {
 protected:
  AbsentOutcomeTeam() : TransactionFixture({.configuration = {.commit_proxy_count = 1}}) {}

  void SetUp() override {
    for (const char* name : {"a", "b", "c", "d"}) {
      ASSERT_EQ(run_to_outcome(database_.create_tenant(name)), "ok");
    }
    const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
    const auto find_team = [&](TenantId tenant) {
      return metadata.get_shards().find(make_absolute_key(tenant, "")).value.owner;
    };
    const TeamId bucket_team = find_team(get_outcome_bucket(0));
    for (const char* name : {"a", "b", "c", "d"}) {
      if (find_team(metadata.find_tenant_by_name(name)->id) == bucket_team) continue;
      writer_.emplace(database_, database_.open_tenant(name));
    }
    ASSERT_TRUE(writer_.has_value());
    writer_->set("log", "");
    ASSERT_EQ(run_to_outcome(writer_->commit()), "ok");
    writer_->reset();
    writer_->apply_atomic(MutationType::append_if_fits, "log", "x");
    writer_->apply_atomic(MutationType::set_versionstamped_value, "stamp", Bytes(14, '\0'));
    stopped_members_ = stop_bucket_team();
  }

  ProcessList stop_bucket_team() {
    const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
    const Bytes key = make_absolute_key(get_outcome_bucket(0), "");
    ProcessList nodes;
    for (const TeamMember& member :
         metadata.find_team(metadata.get_shards().find(key).value.owner)->members) {
      nodes.push_back(&cluster_.get_process(member.node.address));
      nodes.back()->lose_power();
    }
    return nodes;
  }

  void expect_one_application(const Future<Status>& commit, Duration timeout) {
    ASSERT_EQ(wait_for_outcome(commit, timeout), "ok");
    const Bytes versionstamp = writer_->get_commit_position()->get_versionstamp();
    world_.run_for(10s);
    writer_->reset();
    EXPECT_EQ(*cluster_.run(writer_->get("log")), "x");
    EXPECT_EQ(*cluster_.run(writer_->get("stamp")), versionstamp);
  }

  Process& proxy_ = cluster_.find_role(RoleKind::commit_proxy);
  std::optional<Transaction> writer_;
  ProcessList stopped_members_;
};

TEST_F(AbsentOutcomeTeam, AppliedCommitIsFoundAfterARecovery) {
  network_.partition_one_way({&proxy_}, {&cluster_.get_client()});
  const Future<Status> commit = start_task(writer_->commit());
  world_.run_for(50ms);
  proxy_.crash();
  expect_one_application(commit, 1500ms);
}

TEST_F(AbsentOutcomeTeam, LostCommitIsSentAgainAfterARecovery) {
  proxy_.pause();
  expect_one_application(start_task(writer_->commit()), 1500ms);
}

TEST_F(AbsentOutcomeTeam, CommitThatArrivesJustBeforeItsExpiryIsNotSentAgain) {
  network_.delay_traffic(cluster_.get_client(), proxy_, 800ms);
  const Future<Status> commit = start_task(writer_->commit());
  world_.run_for(10ms);
  network_.heal();
  network_.partition_one_way({&proxy_}, {&cluster_.get_client()});
  world_.run_for(900ms);
  network_.reset_connections(cluster_.get_client(), &proxy_);
  network_.heal();
  expect_one_application(commit, 1500ms);
}

TEST_F(AbsentOutcomeTeam, LookupLongAfterTheCommitFindsIt) {
  network_.partition_one_way({&proxy_}, {&cluster_.get_client()});
  const Future<Status> commit = start_task(writer_->commit());
  world_.run_for(50ms);
  cluster_.get_client().pause();
  proxy_.crash();
  world_.run_for(120s);
  cluster_.get_client().resume();
  expect_one_application(commit, 3s);
}

using AbsentOutcomeTeamKnownIssue = AbsentOutcomeTeam;

// The team loses a member without a spare, so its shards move to another team, which then fails.
TEST_F(AbsentOutcomeTeamKnownIssue, LookupWaitsIfTheBucketHasMovedSinceTheCommit) {
  for (Process* node : stopped_members_) node->restart();
  ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated()), "ok");
  Process& client = world_.add_process("writer");
  Transaction transaction(cluster_.open_database(client));
  transaction.set("key", "first");
  ASSERT_EQ(wait_for_outcome(world_.start(client, transaction.commit())), "ok");
  transaction.reset();
  transaction.set("key", "second");
  Process& proxy = cluster_.find_role(RoleKind::commit_proxy);
  network_.partition_one_way({&proxy}, {&client});
  const Future<Status> commit = world_.start(client, transaction.commit());
  world_.run_for(50ms);
  client.pause();
  proxy.crash();
  stopped_members_.front()->crash();
  world_.run_for(120s);
  const ProcessList new_members = stop_bucket_team();
  ASSERT_EQ(std::ranges::count(new_members, stopped_members_.back()), 0);
  client.resume();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_for_outcome(commit, 20s), "ok"), "pending");
  for (Process* node : new_members) node->restart();
  EXPECT_EQ(wait_for_outcome(commit), "ok");
}

// The stream lacks the records from before the control, so an absence would prove nothing.
TEST(LoggedOutcomes, RefusesAStreamThatGainsTheBucket) {
  const auto add_fetch_control = [](TenantId fetched_bucket) {
    const Bytes control =
        serialize(TeamControl{TeamControl::Kind::fetch_range, get_tenant_range(fetched_bucket)});
    Bytes payload;
    Writer writer(payload);
    MutationView{MutationType::control, {}, control}.encode(writer);
    return read_version_proxy::LoggedOutcomes(get_outcome_bucket(0), 10, 20).add_entry(30, payload);
  };
  EXPECT_EQ(get_outcome_name(add_fetch_control(get_outcome_bucket(1))), "ok");
  EXPECT_EQ(get_outcome_name(add_fetch_control(get_outcome_bucket(0))), "unavailable");
}

}  // namespace
}  // namespace cirrus::simulator
