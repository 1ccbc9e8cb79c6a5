#pragma once

#include "cluster/streams/stream_cursor.h"
#include "node/node.h"
#include "protocol/proxy_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/log/log.h"
#include "roles/rate_limiter/rate_limiter.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "simulator/world.h"

namespace cirrus {

inline RoleOptions make_role_options(const CommitProxyOptions& commit_proxy) {
  RoleOptions options;
  *options.commit_proxy = commit_proxy;
  return options;
}

// A simulated process with what a node gives to its roles.
struct PipelineHost {
  PipelineHost(simulator::Process& owner, NodeId id);

  RoleContext get_context() {
    return {process.get_runtime(), transport, node, 1, views, follower, health_changed, witness};
  }
  RoleInstance get_instance() const { return {node, 1000 + node.id}; }
  rpc::Endpoint get_endpoint() const { return get_instance().get_endpoint(); }

  simulator::Process& process;
  NodeInfo node;
  rpc::Transport transport;
  ViewHolder views;
  MetadataFollower follower{transport, views};
  Condition health_changed;
  CommitWitness witness;
  std::unique_ptr<LogHost> logs;
  std::unique_ptr<Role> role;
};

// A mutation of a team's stream, with a tenant-relative key.
struct LoggedMutation {
  Version version = 0;
  MutationType type = MutationType::set;
  TenantId tenant = 0;
  Bytes key;
  Bytes value;
};

// One generation without a controller or storage: two commit proxies, two resolvers, two log groups
// of two logs, a read version proxy and a rate limiter. kFirstTeam owns all keys.
class Pipeline {
 public:
  static constexpr Version kStartVersion = 20 * kVersionsPerSecond;
  static constexpr TeamId kFirstTeam = kFirstTeamId;
  static constexpr TeamId kSecondTeam = kFirstTeamId + 1;

  explicit Pipeline(const RoleOptions& options = {}, const VersionLimits& limits = {},
                    size_t log_group_count = 2);
  ~Pipeline() { world.shut_down(); }

  template <typename Request>
  Future<Result<typename Request::Reply>> start_call(const PipelineHost& server, Request request) {
    return world.start(client->process, send_request(server.get_endpoint(), std::move(request)));
  }

  template <typename Request>
  Result<typename Request::Reply> call(const PipelineHost& server, Request request) {
    return world.run(client->process, send_request(server.get_endpoint(), std::move(request)));
  }

  Version get_read_version() { return call(*read_version_proxy, ReadVersionRequest{})->version; }
  Version apply_delta(std::vector<MetadataChange> changes);
  void publish_view();

  // Sets each of `written_keys`, at a fresh read version.
  CommitRequest make_commit(const std::vector<Bytes>& read_keys,
                            const std::vector<Bytes>& written_keys);
  Result<CommitReply> commit(CommitRequest request, size_t proxy_index = 0) {
    return call(*commit_proxies[proxy_index], std::move(request));
  }

  // Lets the teams' member answer range reads, without rows.
  void start_empty_storage();

  // Both return what is committed so far.
  std::vector<StreamEntry> read_stream(StreamId stream);
  std::vector<LoggedMutation> read_mutations(TeamId team, std::optional<TenantId> tenant);

  simulator::World world{1};
  ClusterView view;
  PipelineHost* client;
  PipelineHost* sequencer;
  PipelineHost* read_version_proxy;
  PipelineHost* rate_limiter;
  std::vector<PipelineHost*> commit_proxies;
  std::vector<PipelineHost*> resolvers;
  std::vector<PipelineHost*> logs;
  // The first lies in the first resolver's half of the key space, and the second in the other.
  TenantInfo tenant{make_tenant_id(kOutcomeBucketCount), "first"};
  TenantInfo other_tenant{make_tenant_id(kOutcomeBucketCount + 1), "second"};

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> send_request(rpc::Endpoint endpoint, Request request) {
    co_return co_await client->transport.call(endpoint, request);
  }

  PipelineHost* add_host(const std::string& name);
  void add_hosts(size_t log_group_count);
  void start_roles(const RoleOptions& options);
  Task<std::vector<StreamEntry>> read_entries(StreamId stream, Version end_version);

  std::vector<PipelineHost*> hosts_;
  MetadataVersion metadata_version_ = 0;
  uint64_t commit_count_ = 0;
};

}  // namespace cirrus
