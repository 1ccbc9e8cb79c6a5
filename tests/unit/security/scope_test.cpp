// Sends each kind of request with each kind of credential, without the client's own checks.

#include <gtest/gtest.h>

#include "backup/tenant_copy_messages.h"
#include "protocol/claim_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/log_messages.h"
#include "protocol/rate_limiter_messages.h"
#include "protocol/salvage_messages.h"
#include "protocol/sequencer_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/tenant_messages.h"
#include "simulator/simulated_cluster.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

using rpc::Access;

constexpr ErrorCode kDenied = ErrorCode::permission_denied;

Task<Status> write_own_name(Transaction& transaction, Bytes name) {
  transaction.set("key", name);
  co_return Status();
}

template <typename Item>
Task<Result<Item>> read_first_item(rpc::Stream<Item> stream) {
  co_return co_await stream.read_next();
}

class Scope : public testing::Test {
 protected:
  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                           .coordinator_count = 3};
    options.transport.tls = options.database.transport.tls = authority.issue({Access::node});
    return options;
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
    own_tenant_ = create_tenant("own");
    other_tenant_ = create_tenant("other");
    view_ = *cluster_.inspect().view;
    storage_ = view_.state.coordinators.front().get_storage_endpoint();
    read_version_proxy_ = view_.read_version_proxies.front().get_endpoint();
  }

  TenantId create_tenant(const Bytes& name) {
    Database& database = cluster_.get_database();
    EXPECT_TRUE(cluster_.run(database.create_tenant(name)).is_ok());
    Transaction transaction(database, database.open_tenant(name));
    const auto write = [&](Transaction& attempt) { return write_own_name(attempt, name); };
    EXPECT_TRUE(cluster_.run(run_transaction(transaction, write)).is_ok());
    return *cluster_.run(database.find_tenant_id(name));
  }

  void connect_as(rpc::Principal principal) {
    tls_ = authority_.issue(principal);
    transport_ = &cluster_.get_client().emplace<rpc::Transport>(
        cluster_.get_client().get_runtime(),
        rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id, .tls = tls_});
  }

  template <typename Request>
  auto call(const rpc::Endpoint& endpoint, const Request& request) {
    if constexpr (requires { typename Request::Item; }) {
      return cluster_.run(read_first_item(transport_->open_stream(endpoint, request)));
    } else {
      using Outcome = Result<typename Request::Reply>;
      return cluster_.run(make_task<Outcome>(transport_->call(endpoint, request)));
    }
  }

  // A one-way message has no reply of its own, but its refusal is visible if it has a call id.
  template <typename Message>
  struct AsRequest {
    static constexpr rpc::MessageSpec kSpec = Message::kSpec;
    using Reply = rpc::Empty;

    Message message;
    CIRRUS_FIELDS((1, message));
  };

  template <typename... Messages>
  void expect_denied(const rpc::Endpoint& endpoint) {
    const auto expect = [&]<typename Message>(AsRequest<Message> request) {
      EXPECT_TRUE(call(endpoint, request).has_error(kDenied)) << Message::kSpec.name;
    };
    (expect(AsRequest<Messages>{}), ...);
  }

  Version get_read_version() { return call(read_version_proxy_, ReadVersionRequest{})->version; }

  std::vector<Status> run_every_read(TenantId tenant, const Bytes& name) {
    const ReadContext context{tenant, get_read_version()};
    const KeyRange range{"", "\xff"};
    ReadVersionRequest version_request;
    version_request.first_reads.push_back({tenant, {range.begin, range.end}});
    return {call(read_version_proxy_, FindTenantRequest{name}).to_status(),
            call(read_version_proxy_, version_request).to_status(),
            call(read_version_proxy_, LocateRequest{tenant, range}).to_status(),
            call(storage_, GetValueRequest{context, "key"}).to_status(),
            call(storage_, GetRangeRequest{context, range}).to_status(),
            call(storage_, GetRangeRequest{context, range, 0, 0, true}).to_status(),
            call(storage_, WatchRequest{context, "key"}).to_status(),
            call(storage_, EstimateSizeRequest{tenant, range}).to_status()};
  }

  Status claim_rows(TenantId tenant) {
    return call(storage_, ClaimRowsRequest{{tenant, get_read_version()}, 1, {"", "\xff"}})
        .to_status();
  }

  Status commit_mutation(const MutationView& mutation, Expiry expiry = {}) {
    CommitRequest request{.tenant = own_tenant_,
                          .id = {1, ++commit_count_},
                          .expiry_version = get_read_version() + kVersionsPerSecond};
    request.mutations.push_back(mutation);
    append_expiry(request.expiry_spans, 0, expiry);
    return call(view_.transaction_roles.commit_proxies.front().get_endpoint(), request).to_status();
  }

  Status commit(TenantId tenant, bool has_mutation) {
    const Version version = get_read_version();
    CommitRequest request{.tenant = tenant,
                          .id = {1, ++commit_count_},
                          .read_version = version,
                          .expiry_version = version + kVersionsPerSecond};
    if (has_mutation) request.mutations.push_back({MutationType::set, "new", "value"});
    request.read_ranges.push_back({"a", "b"});
    request.write_ranges.push_back({"a", "b"});
    return call(view_.transaction_roles.commit_proxies.front().get_endpoint(), request).to_status();
  }

  void expect_reads_of_own_tenant_only() {
    for (const Status& status : run_every_read(own_tenant_, "own")) EXPECT_TRUE(status.is_ok());
    for (const Status& status : run_every_read(other_tenant_, "other")) {
      EXPECT_TRUE(status.has_error(kDenied));
    }
    EXPECT_TRUE(claim_rows(other_tenant_).has_error(kDenied));
    // The answer does not reveal which names exist.
    EXPECT_TRUE(call(read_version_proxy_, FindTenantRequest{"absent"}).has_error(kDenied));
    const ReadContext bucket{get_outcome_bucket(0), get_read_version()};
    EXPECT_TRUE(call(storage_, GetRangeRequest{bucket, {"", "\xff"}}).has_error(kDenied));
  }

  void expect_administration_denied() {
    const Address node = view_.controller;
    expect_denied<ListNodesRequest, ControllerStatusRequest, ListShardsRequest, ConfigureRequest,
                  AcceptRecoveryPlanRequest, PlanRecoveryRequest>({node, kControllerService});
    expect_denied<CreateClusterRequest, ForceCoordinatorsRequest>({node, kCoordinatorService});
    expect_denied<DescribeNodeRequest>({node, kNodeService});
    expect_denied<ListTenantsRequest, ChangeTenantsRequest, SetTenantQuotaRequest,
                  CancelTenantChangeRequest, PlanProgressRequest>(
        view_.distributor->get_endpoint());
    expect_denied<DescribeLoadRequest>(view_.rate_limiter->get_endpoint());
    expect_denied<RangeDigestRequest>(storage_);
  }

  void expect_node_messages_denied() {
    const Address node = view_.controller;
    expect_denied<RegisterNodeRequest, HeartbeatMessage>({node, kControllerService});
    expect_denied<ReadRegisterRequest, VoteRequest, ConfirmBootRequest, WatchElectionRequest,
                  CampaignMessage>({node, kCoordinatorService});
    expect_denied<RecruitRoleRequest, RecruitLogRequest>({node, kNodeService});
    expect_denied<AppendMessage, FenceRequest, ConfirmOpenRequest, TrimMessage, SubscribeRequest>(
        view_.get_generation().log_groups.front().replicas.front().get_endpoint());
    expect_denied<ProposeDeltaRequest, CommittedVersionRequest>(
        view_.transaction_roles.sequencer.get_endpoint());
    expect_denied<ShardLoadsRequest>(storage_);
    EXPECT_EQ(cluster_.inspect().view->get_generation().id, view_.get_generation().id);
  }

  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{1, make_options(authority_)};
  std::shared_ptr<rpc::TlsContext> tls_;
  rpc::Transport* transport_ = nullptr;
  TenantId own_tenant_ = 0;
  TenantId other_tenant_ = 0;
  ClusterView view_;
  rpc::Endpoint storage_;
  rpc::Endpoint read_version_proxy_;
  uint64_t commit_count_ = 0;
};

TEST_F(Scope, ReadWriteCredentialStaysInItsTenant) {
  connect_as({Access::tenant, own_tenant_});
  expect_reads_of_own_tenant_only();
  EXPECT_TRUE(claim_rows(own_tenant_).is_ok());
  EXPECT_TRUE(commit(own_tenant_, true).is_ok());
  EXPECT_TRUE(commit(other_tenant_, true).has_error(kDenied));
  EXPECT_TRUE(commit(other_tenant_, false).has_error(kDenied));
  EXPECT_TRUE(commit(get_outcome_bucket(0), true).has_error(kDenied));
  expect_administration_denied();
  expect_node_messages_denied();
}

TEST_F(Scope, TenantCredentialCannotConflictWithTenantNames) {
  connect_as({Access::tenant, own_tenant_});
  CommitRequest request{.tenant = own_tenant_, .tenant_map_read_version = get_read_version()};
  request.tenant_map_read_names.push_back({"a", "b"});
  const rpc::Endpoint proxy = view_.transaction_roles.commit_proxies.front().get_endpoint();
  EXPECT_TRUE(call(proxy, request).has_error(kDenied));
  request.tenant_map_read_names = {};  // All names.
  EXPECT_TRUE(call(proxy, request).has_error(kDenied));
}

TEST_F(Scope, OnlyARestoreWritesReservedKeysOrAbsoluteDeadlines) {
  using enum MutationType;
  const Bytes stamp(kVersionstampBytes + sizeof(uint32_t), '\0');
  const Bytes stamped_key = "\xff" + stamp.substr(0, kVersionstampBytes) + Bytes("\1\0\0\0", 4);
  for (const Access access : {Access::tenant, Access::administrator, Access::node}) {
    connect_as({access, own_tenant_});
    for (const MutationView& mutation :
         std::vector<MutationView>{{clear_range, "", "\xff\x80"},
                                   {clear_range, kMetadataVersionKey, "\xff/n"},
                                   {set, "\xff", ""},
                                   {set, "\xff/restore/", ""},
                                   {add, "\xff/a", "1"},
                                   {set_versionstamped_key, stamped_key, ""},
                                   {set, kMetadataVersionKey, stamp},
                                   {clear, kMetadataVersionKey, ""}}) {
      EXPECT_TRUE(commit_mutation(mutation).has_error(ErrorCode::key_outside_legal_range))
          << escape_bytes(mutation.key);
    }
    EXPECT_TRUE(commit_mutation({set, "key", ""}, {.deadline = 1s})
                    .has_error(ErrorCode::invalid_time_to_live));
    EXPECT_TRUE(commit_mutation({set_versionstamped_value, kMetadataVersionKey, stamp}).is_ok());
    EXPECT_TRUE(commit_mutation({clear_range, "", "\xff"}).is_ok());
  }
}

TEST_F(Scope, AdministratorCopiesATenantOnlyThroughTheDistributor) {
  connect_as({Access::administrator});
  const backup::CopyTenantRequest request{.copy_id = 1, .tenant = own_tenant_};
  EXPECT_TRUE(call({storage_.address, kBackupService}, request).has_error(kDenied));
  EXPECT_TRUE(call(view_.distributor->get_endpoint(), request).is_ok());
}

TEST_F(Scope, ReadOnlyCredentialCannotCommit) {
  connect_as({Access::tenant, own_tenant_, true});
  expect_reads_of_own_tenant_only();
  EXPECT_TRUE(commit(own_tenant_, true).has_error(kDenied));
  // A claim would hide the rows from the tenant's consumers.
  EXPECT_TRUE(claim_rows(own_tenant_).has_error(kDenied));
  // A write conflict range alone would abort the tenant's other transactions.
  EXPECT_TRUE(commit(own_tenant_, false).has_error(kDenied));
  expect_administration_denied();
  expect_node_messages_denied();
}

TEST_F(Scope, ClientReportsARefusedClaim) {
  connect_as({Access::tenant, own_tenant_, true});
  Process& client = cluster_.get_client();
  auto& database =
      client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(),
                               DatabaseOptions{.transport = transport_->get_options()});
  Transaction transaction(database, database.open_tenant("own"));
  transaction.set_skip_claimed(true);
  EXPECT_TRUE(cluster_.run(transaction.get_range({"a", "z"}, {.isolation = Isolation::snapshot}))
                  .has_error(kDenied));
}

TEST_F(Scope, AdministratorReachesAllTenantsButNoNodeMessage) {
  connect_as({Access::administrator});
  for (const Status& status : run_every_read(other_tenant_, "other")) EXPECT_TRUE(status.is_ok());
  EXPECT_TRUE(claim_rows(other_tenant_).is_ok());
  EXPECT_TRUE(commit(other_tenant_, true).is_ok());
  EXPECT_TRUE(call(view_.distributor->get_endpoint(), ListTenantsRequest{{"", "\xff"}}).is_ok());
  expect_node_messages_denied();
}

TEST_F(Scope, WidestRangeReturnsOnlyTheOwnRows) {
  connect_as({Access::tenant, own_tenant_});
  const ReadContext context{own_tenant_, get_read_version()};
  for (const size_t end_size : {1, 2, 9, 100}) {
    const auto reply = call(storage_, GetRangeRequest{context, {"", Bytes(end_size, '\xff')}});
    if (end_size > 1 && reply.has_error(ErrorCode::key_outside_legal_range)) continue;
    ASSERT_EQ(reply->rows.size(), 1);
    EXPECT_EQ((*reply->rows.begin()).value, "own");
  }
}

TEST_F(Scope, OutcomeSearchDoesNotReadTenantData) {
  connect_as({Access::tenant, own_tenant_});
  const Version version = get_read_version();
  EXPECT_FALSE(
      call(storage_, FindOutcomeRequest{{other_tenant_, version}, {}, 0, version}).is_ok());
}

TEST_F(Scope, CredentialDoesNotPassToANewTenantOfTheSameName) {
  Database& database = cluster_.get_database();
  ASSERT_TRUE(cluster_.run(database.create_tenant("reused")).is_ok());
  connect_as({Access::tenant, *cluster_.run(database.find_tenant_id("reused"))});
  ASSERT_TRUE(cluster_.run(database.delete_tenant("reused")).is_ok());
  for (const Status& status : run_every_read(create_tenant("reused"), "reused")) {
    EXPECT_TRUE(status.has_error(kDenied));
  }
}

TEST_F(Scope, ViewFromAnOlderRegisterLiftsNoRevocation) {
  connect_as({Access::administrator});
  ProcessList added_nodes = cluster_.add_machine({kStorageOnly, kStorageOnly}).nodes;
  cluster_.get_world().run_for(10s);
  view_ = *cluster_.inspect().view;
  std::map<std::string, DiskImage> old_disks;
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  for (const Process* node : coordinators)
    old_disks.emplace(node->get_name(), node->snapshot_disk());
  auto revocation = cluster_.get_transport().call(
      {view_.controller, kControllerService},
      ConfigureRequest{.credentials_to_revoke = {tls_->get_credential().id}});
  ASSERT_TRUE(cluster_.run(make_task<Result<ClusterConfiguration>>(std::move(revocation))).is_ok());
  cluster_.get_world().run_for(100ms);

  for (Process* node : coordinators) {
    node->crash();
    node->restore_disk(old_disks.at(node->get_name()));
    std::erase(added_nodes, node);
  }
  for (Process* node : coordinators) node->restart();
  cluster_.get_world().run_for(3s);
  ASSERT_TRUE(cluster_.inspect().view->state.configuration.revoked_credentials.empty());
  EXPECT_TRUE(call({added_nodes.at(0)->get_address(), kNodeService}, DescribeNodeRequest{})
                  .has_error(kDenied));
}

TEST_F(Scope, RestartedNodeRefusesARevokedCredentialBeforeItHasAView) {
  connect_as({Access::administrator});
  const rpc::Endpoint node{storage_.address, kNodeService};
  ASSERT_TRUE(call(node, DescribeNodeRequest{}).is_ok());
  auto revocation = cluster_.get_transport().call(
      {view_.controller, kControllerService},
      ConfigureRequest{.credentials_to_revoke = {tls_->get_credential().id}});
  ASSERT_TRUE(cluster_.run(make_task<Result<ClusterConfiguration>>(std::move(revocation))).is_ok());
  cluster_.get_world().run_for(100ms);
  EXPECT_TRUE(call(node, DescribeNodeRequest{}).has_error(kDenied));

  for (Process* process : cluster_.get_nodes()) process->lose_power();
  cluster_.get_process(node.address).restart();
  cluster_.get_world().run_for(1s);
  EXPECT_TRUE(call(node, DescribeNodeRequest{}).has_error(kDenied));
}

}  // namespace
}  // namespace cirrus::simulator
