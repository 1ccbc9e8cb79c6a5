// Sends every message that the source code declares to every service of every node, with each kind
// of credential. A new message is refused unless one of the lists below names it.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <regex>

#include "restore/backup_client.h"
#include "runtime/combinators.h"
#include "simulator/simulated_cluster.h"
#include "unit/security/test_authority.h"

namespace cirrus::simulator {
namespace {

struct RawReply {
  Bytes content;
  void serialize(Writer& /*writer*/) const {}
  void deserialize(Reader& reader) { content = reader.read_raw(reader.get_remaining().size()); }
};

struct RawRequest {
  static constexpr rpc::MessageSpec kSpec{"raw"};
  using Reply = RawReply;

  BytesView content;
  void serialize(Writer& writer) const {
    for (const char byte : content) writer.write_fixed(byte);
  }
};

}  // namespace
}  // namespace cirrus::simulator

// A variable, so that a RawRequest can have the type of any message.
template <>
uint32_t cirrus::rpc::kMessageType<cirrus::simulator::RawRequest> = 0;

namespace cirrus::simulator {
namespace {

using rpc::Access;
using Names = std::set<std::string>;

constexpr BytesView kUndecodablePayload = "\xff";
constexpr const char* kSecret = "secret-of-the-store";

Names list_tenant_messages() {
  return {"client_view.watch",
          "commit_proxy.await_commit",
          "commit_proxy.commit",
          "coordinator.get_election",
          "read_version_proxy.find_tenant",
          "read_version_proxy.get_read_version",
          "read_version_proxy.locate",
          "revocation.list",
          "rpc.reserve_memory",
          "storage.claim_committed",
          "storage.claim_rows",
          "storage.estimate_size",
          "storage.find_outcome",
          "storage.get_range",
          "storage.get_time_to_live",
          "storage.get_value",
          "storage.watch"};
}

Names list_administrator_messages() {
  Names names = list_tenant_messages();
  names.insert({"backup.copy_tenant",
                "controller.accept_recovery_plan",
                "controller.configure",
                "controller.get_status",
                "controller.list_nodes",
                "controller.list_shards",
                "controller.plan_recovery",
                "coordinator.create_cluster",
                "coordinator.find_lost_coordinators",
                "coordinator.force_coordinators",
                "coordinator.list_watchers",
                "distributor.abort_restore",
                "distributor.begin_restore",
                "distributor.cancel_tenant_change",
                "distributor.change_feed",
                "distributor.change_tenant_lock",
                "distributor.change_tenants",
                "distributor.find_largest_tenants",
                "distributor.get_backup_status",
                "distributor.get_plan_progress",
                "distributor.list_tenants",
                "distributor.measure_tenants",
                "distributor.publish_restore",
                "distributor.purge_tenants",
                "distributor.relay_configuration",
                "distributor.renew_restore",
                "distributor.resume_expiry",
                "distributor.set_tenant_quota",
                "incarnation.list_excluded_nodes",
                "node.describe",
                "rate_limiter.describe_load",
                "rate_limiter.sample_tenant",
                "revocation.add",
                "storage.get_range_digest",
                "storage.verify_file"});
  return names;
}

// Those that an isolated node answers.
Names list_status_messages() {
  return {"client_view.watch",
          "controller.get_status",
          "coordinator.get_election",
          "coordinator.list_watchers",
          "coordinator.watch_election",
          "incarnation.list_excluded_nodes",
          "node.describe",
          "revocation.list"};
}

Names list_declared_messages() {
  const std::regex declaration(R"re(^\s*(\.name = )?"([a-z_]+\.[a-z_]+)")re");
  constexpr std::string_view kMarker = "MessageSpec kSpec{";
  Names names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(CIRRUS_SOURCE_DIRECTORY)) {
    if (!entry.is_regular_file()) continue;
    std::ifstream file(entry.path());
    const std::string text(std::istreambuf_iterator<char>(file), {});
    for (size_t offset = text.find(kMarker); offset != text.npos;
         offset = text.find(kMarker, offset + 1)) {
      const std::string arguments = text.substr(offset + kMarker.size(), 200);
      std::smatch match;
      EXPECT_TRUE(std::regex_search(arguments, match, declaration)) << entry.path();
      names.insert(match[2]);
    }
  }
  return names;
}

Names intersect_names(const Names& left, const Names& right) {
  Names names;
  std::ranges::set_intersection(left, right, std::inserter(names, names.end()));
  return names;
}

class MessageGuard : public testing::Test {
 protected:
  struct Outcomes {
    Names handled;   // A service has a handler.
    Names admitted;  // The request has reached it.
    Bytes replies;
  };

  static ClusterOptions make_options(const rpc::TestAuthority& authority) {
    // A storage node without a copy has other handlers.
    ClusterOptions options{.machines = std::vector<MachineLayout>(4, {kAnyRole}),
                           .coordinator_count = 3};
    options.transport.tls = options.database.transport.tls = authority.issue({Access::node});
    return options;
  }

  void SetUp() override { ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok()); }

  std::set<rpc::Endpoint> list_endpoints() {
    std::set<rpc::Endpoint> endpoints;
    for (const auto& [id, report] : cluster_.inspect().reports) {
      endpoints.insert(report.node.get_storage_endpoint());
      for (const rpc::ServiceId service : rpc::kFixedServiceIds)
        endpoints.insert({report.node.address, service});
      for (const RoleHealth& role : report.roles)
        endpoints.insert({report.node.address, role.service});
    }
    return endpoints;
  }

  // With `is_peer` the sender declares itself a node.
  rpc::Transport& connect_as(rpc::Principal principal, bool is_peer = false) {
    Process& client = cluster_.get_client();
    auto& transport = client.emplace<rpc::Transport>(
        client.get_runtime(),
        rpc::TransportOptions{.cluster_id = cluster_.get_cluster_file().cluster_id,
                              .tls = authority_.issue(principal)});
    if (is_peer) {
      const Address address{client.get_address().host, ++last_port_};
      EXPECT_TRUE(transport.listen(address).is_ok());
    }
    return transport;
  }

  static Task<Outcomes> send_messages(rpc::Transport& transport, std::set<rpc::Endpoint> endpoints,
                                      Names names, BytesView payload) {
    Outcomes outcomes;
    for (const std::string& name : names) {
      for (const rpc::Endpoint& endpoint : endpoints) {
        rpc::kMessageType<RawRequest> = rpc::MessageSpec{name}.get_type();
        auto call = transport.call(endpoint, RawRequest{payload});
        const Result<RawReply> reply = co_await call.get_result(1s);
        if (reply.has_error(ErrorCode::unknown_service)) continue;
        outcomes.handled.insert(name);
        outcomes.replies += reply.is_ok() ? reply->content : reply.get_error().message;
        if (reply.has_error(ErrorCode::permission_denied) ||
            reply.has_error(ErrorCode::process_behind)) {
          continue;
        }
        outcomes.admitted.insert(name);
        // The node closes the connection of a client after an undecodable request.
        co_await sleep_for(20ms);
      }
    }
    co_return outcomes;
  }

  // An undecodable request passes all guards, and has no effect.
  Outcomes probe_all_messages(rpc::Transport& transport, const std::set<rpc::Endpoint>& endpoints) {
    return cluster_.run(send_messages(transport, endpoints, names_, kUndecodablePayload), 10min);
  }

  const Names names_ = list_declared_messages();
  rpc::TestAuthority authority_;
  SimulatedCluster cluster_{1, make_options(authority_)};
  uint16_t last_port_ = 9000;
};

TEST_F(MessageGuard, HealthyNodeAdmitsOnlyTheMessagesOfEachScope) {
  const std::set<rpc::Endpoint> endpoints = list_endpoints();
  const Outcomes node = probe_all_messages(connect_as({Access::node}, true), endpoints);
  for (const std::string& name : names_) EXPECT_TRUE(node.admitted.contains(name)) << name;
  for (const bool is_peer : {false, true}) {
    EXPECT_EQ(probe_all_messages(connect_as({Access::administrator}, is_peer), endpoints).admitted,
              list_administrator_messages());
    for (const bool is_read_only : {false, true}) {
      rpc::Transport& transport = connect_as({Access::tenant, 1, is_read_only}, is_peer);
      EXPECT_EQ(probe_all_messages(transport, endpoints).admitted, list_tenant_messages());
    }
  }
}

TEST_F(MessageGuard, IsolatedNodeAdmitsOnlyTheMessagesOfStatus) {
  const std::set<rpc::Endpoint> endpoints = list_endpoints();
  rpc::Transport& connected_peer = connect_as({Access::node}, true);
  probe_all_messages(connected_peer, endpoints);
  for (ProcessList nodes = cluster_.get_nodes(); !nodes.empty();) {
    Process* node = nodes.back();
    nodes.pop_back();
    cluster_.get_world().get_network().partition({node}, nodes);
  }
  cluster_.get_world().run_for(15s);

  const Outcomes peer = probe_all_messages(connected_peer, endpoints);
  const Names status_names = intersect_names(list_status_messages(), peer.handled);
  EXPECT_EQ(peer.admitted, status_names);
  for (const char* name : {"backup.copy_tenant", "node.describe", "storage.get_range"})
    EXPECT_TRUE(peer.handled.contains(name)) << name;
  for (const bool is_peer : {false, true}) {
    EXPECT_EQ(probe_all_messages(connect_as({Access::node}, is_peer), endpoints).admitted,
              status_names);
    EXPECT_EQ(probe_all_messages(connect_as({Access::administrator}, is_peer), endpoints).admitted,
              intersect_names(status_names, list_administrator_messages()));
    for (const bool is_read_only : {false, true}) {
      rpc::Transport& transport = connect_as({Access::tenant, 1, is_read_only}, is_peer);
      EXPECT_EQ(probe_all_messages(transport, endpoints).admitted,
                intersect_names(status_names, list_tenant_messages()));
    }
  }
}

TEST_F(MessageGuard, NoReplyToAnAdministratorHasASecretOfTheBackup) {
  const backup::StoreAccess store{
      {"file:///backup", {.secret_access_key = kSecret, .session_token = kSecret}}, Bytes(32, 'k')};
  BackupClient client(cluster_.get_database());
  ASSERT_TRUE(cluster_.run(client.start_backup(store, 1h)).is_ok());
  const auto repository =
      cluster_.run(backup::Repository::open_existing(cluster_.get_client().get_runtime(), store));
  cluster_.get_world().run_for(1s);
  const Bytes replies = cluster_
                            .run(send_messages(connect_as({Access::administrator}),
                                               list_endpoints(), names_, /*payload=*/""),
                                 10min)
                            .replies;
  EXPECT_NE(replies.find(store.location.url), Bytes::npos);
  EXPECT_EQ(replies.find(kSecret), Bytes::npos);
  EXPECT_EQ(replies.find(repository->get_backup_key()), Bytes::npos);
}

}  // namespace
}  // namespace cirrus::simulator
