#include "protocol/controller_messages.h"
#include "unit/security/test_authority.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class RevokedCommit : protected rpc::TestAuthority, public TransactionFixture {
 protected:
  RevokedCommit() : TransactionFixture(make_options(*this)) {}

  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options;
    options.configuration.commit_proxy_count = 1;
    options.transport.tls = options.database.transport.tls = authority.issue({rpc::Access::node});
    return options;
  }

  void revoke_credential() {
    auto call = cluster_.get_transport().call(
        {cluster_.inspect().view->controller, kControllerService},
        ConfigureRequest{.credentials_to_revoke = {tls_->get_credential().id}});
    ASSERT_EQ(run_to_outcome(make_task<Result<ClusterConfiguration>>(std::move(call))), "ok");
  }

  std::shared_ptr<rpc::TlsContext> tls_ = issue({rpc::Access::administrator});
};

TEST_F(RevokedCommit, DeniedOutcomeLookupIsNotRetried) {
  Process& client = world_.add_process("revoked-client");
  DatabaseOptions options = cluster_.get_options().database;
  options.transport.tls = tls_;
  Transaction transaction(
      client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(), options));
  transaction.set("log", "");
  ASSERT_EQ(get_outcome_name(world_.run(client, transaction.commit())), "ok");
  transaction.reset();

  Process& proxy = cluster_.find_role(RoleKind::commit_proxy);
  network_.partition_one_way({&proxy}, {&client});
  transaction.apply_atomic(MutationType::append_if_fits, "log", "x");
  const Future<Status> commit = world_.start(client, transaction.commit());
  world_.run_for(100ms);
  revoke_credential();
  world_.run_for(200ms);
  network_.reset_connections(client, &proxy);
  network_.heal();

  ASSERT_EQ(wait_for_outcome(commit), "commit_outcome_denied");
  const Status retry = world_.run(client, transaction.on_error(commit.get_value().get_error()));
  EXPECT_EQ(get_outcome_name(retry), "commit_outcome_denied");
  EXPECT_EQ(*cluster_.get_value("log"), "x");
}

}  // namespace
}  // namespace cirrus::simulator
