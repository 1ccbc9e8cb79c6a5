#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// The client has cached the id of the empty tenant "shop", which had a row at `old_version_`.
class RecreatedTenant : public TransactionFixture {
 protected:
  RecreatedTenant() {
    EXPECT_EQ(run_to_outcome(database_.create_tenant("shop")), "ok");
    shop_.set("order", "paid");
    EXPECT_EQ(run_to_outcome(shop_.commit()), "ok");
    old_version_ = shop_.get_commit_position()->version;
    shop_.reset();
    shop_.clear("order");
    EXPECT_EQ(run_to_outcome(shop_.commit()), "ok");
    shop_.reset();
  }

  void recreate_from_another_client(const Bytes& name) {
    Process& process = world_.add_process("administrator");
    Database& database = cluster_.open_database(process);
    EXPECT_EQ(get_outcome_name(world_.run(process, database.delete_tenant(name))), "ok");
    EXPECT_EQ(get_outcome_name(world_.run(process, database.create_tenant(name))), "ok");
    world_.run_for(200ms);
  }

  Transaction shop_{database_, database_.open_tenant("shop")};
  Version old_version_ = 0;
};

TEST_F(RecreatedTenant, SizeEstimateFollowsTheName) {
  recreate_from_another_client("shop");
  const auto estimate_size = [](Transaction& current) {
    return current.estimate_range_size({"", "\xff"});
  };
  ASSERT_EQ(run_to_outcome(run_transaction(shop_, estimate_size)), "ok");
  EXPECT_EQ(shop_.find_tenant_id(), *cluster_.run(database_.find_tenant_id("shop")));
}

TEST_F(RecreatedTenant, AddressLookupFollowsTheName) {
  recreate_from_another_client("shop");
  const auto get_addresses = [](Transaction& current) { return current.get_addresses("order"); };
  ASSERT_EQ(run_to_outcome(run_transaction(shop_, get_addresses)), "ok");
  EXPECT_EQ(shop_.find_tenant_id(), *cluster_.run(database_.find_tenant_id("shop")));
}

TEST_F(RecreatedTenant, ReadAtAVersionOfTheEarlierTenantFails) {
  recreate_from_another_client("shop");
  const auto read_order = [](Transaction& current) { return current.get("order"); };
  ASSERT_EQ(run_to_outcome(run_transaction(shop_, read_order)), "ok");
  const Version new_version = *shop_.find_read_version();
  for (const auto& [version, outcome] :
       {std::pair{old_version_, "transaction_too_old"}, {new_version, "ok"}}) {
    shop_.reset();
    shop_.set_read_version(version);
    EXPECT_EQ(run_to_outcome(shop_.get("order")), outcome);
    EXPECT_EQ(run_to_outcome(shop_.get_range({"", "\xff"})), outcome);
  }
}

TEST_F(RecreatedTenant, OtherTenantsKeepTheirHistory) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("other")), "ok");
  recreate_from_another_client("other");
  Process& process = world_.add_process("reader");
  Database& database = cluster_.open_database(process);
  Transaction reader(database, database.open_tenant("shop"));
  reader.set_read_version(old_version_);
  EXPECT_EQ(*world_.run(process, reader.get("order")), "paid");
}

}  // namespace
}  // namespace cirrus::simulator
