#include "unit/commit/pipeline.h"

#include "protocol/row_size_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/log/log_options.h"
#include "roles/rate_limiter/rate_limiter.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "rpc/service.h"

namespace cirrus {

namespace {

Task<Status> start_log(PipelineHost& host, LogOptions options, RecruitLogRequest request) {
  Result<std::unique_ptr<LogHost>> logs = co_await open_log_host(host.get_context(), options);
  host.logs = *std::move(logs);
  co_return co_await host.logs->recruit_log(std::move(request));
}

NodeInfo make_team_node(TeamId id) { return {id, {"storage", 4500}, "zone"}; }

// Serves the reads with which a commit proxy measures growth.
class EmptyStorage {
 public:
  explicit EmptyStorage(PipelineHost& host)
      : service_(host.transport,
                 make_team_node(Pipeline::kFirstTeam).get_storage_endpoint().service) {
    service_.add_handler(this, &EmptyStorage::handle_measure_rows);
  }

 private:
  Result<MeasureRowsReply> handle_measure_rows(const MeasureRowsRequest& request) {
    return MeasureRowsReply{std::vector<RowSizes>(request.ranges.size())};
  }

  rpc::Service service_;
};

Team make_team(TeamId id) {
  return {.id = id, .members = {{.node = make_team_node(id), .is_ready = true}}};
}

}  // namespace

PipelineHost::PipelineHost(simulator::Process& owner, NodeId id)
    : process(owner),
      node{id, owner.get_address(), owner.get_name()},
      transport(owner.get_runtime(), {}) {
  const Status status = transport.listen(node.address);
  CIRRUS_ASSERT(status.is_ok());
}

Pipeline::Pipeline(const RoleOptions& options, const VersionLimits& limits,
                   size_t log_group_count) {
  view.state.limits = limits;
  add_hosts(log_group_count);
  start_roles(options);
  apply_delta({PutTeam{make_team(kFirstTeam)}, PutTeam{make_team(kSecondTeam)},
               AssignShard{{{}, Bytes(kAbsoluteKeyEnd)}, {kFirstTeam}}, PutTenant{tenant},
               PutTenant{other_tenant}});
  world.run_for(50ms);
}

void Pipeline::start_empty_storage() {
  PipelineHost& storage = *add_host("storage");
  storage.process.emplace<EmptyStorage>(storage);
}

PipelineHost* Pipeline::add_host(const std::string& name) {
  simulator::Process& process = world.add_process(name);
  return hosts_.emplace_back(&process.emplace<PipelineHost>(process, hosts_.size() + 1));
}

void Pipeline::add_hosts(size_t log_group_count) {
  client = add_host("client");
  sequencer = add_host("sequencer");
  read_version_proxy = add_host("read-version-proxy");
  rate_limiter = add_host("rate-limiter");
  view.controller = client->node.address;
  view.transaction_roles.sequencer = sequencer->get_instance();
  view.read_version_proxies = {read_version_proxy->get_instance()};
  view.rate_limiter = rate_limiter->get_instance();
  Generation generation{.id = 1, .start_version = kStartVersion};
  for (int index = 0; index < 2; ++index) {
    commit_proxies.push_back(add_host(fmt::format("commit-proxy-{}", index)));
    view.transaction_roles.commit_proxies.push_back(commit_proxies.back()->get_instance());
    resolvers.push_back(add_host(fmt::format("resolver-{}", index)));
    view.transaction_roles.resolvers.push_back(resolvers.back()->get_instance());
    if (generation.log_groups.size() == log_group_count) continue;
    LogGroup& group = generation.log_groups.emplace_back();
    for (int replica = 0; replica < 2; ++replica) {
      logs.push_back(add_host(fmt::format("log-{}", logs.size())));
      group.replicas.push_back(logs.back()->get_instance());
    }
  }
  view.state.generations = {generation};
}

void Pipeline::start_roles(const RoleOptions& options) {
  const GenerationLayout layout{view.get_generation(), view.transaction_roles, view.state.limits};
  sequencer->role = start_sequencer(sequencer->get_context(), *options.sequencer, layout);
  for (PipelineHost* host : commit_proxies) {
    host->role = start_commit_proxy(host->get_context(), *options.commit_proxy,
                                    host->get_instance().service, layout);
  }
  for (PipelineHost* host : resolvers) {
    host->role = start_resolver(host->get_context(), *options.resolver,
                                host->get_instance().service, layout);
  }
  for (uint32_t index = 0; index < logs.size(); ++index) {
    const RecruitLogRequest request{logs[index]->get_instance(), layout.generation, index / 2,
                                    sequencer->get_endpoint()};
    const Status status =
        world.run(logs[index]->process, start_log(*logs[index], *options.log, request));
    CIRRUS_ASSERT(status.is_ok());
  }
  publish_view();
  read_version_proxy->role =
      start_read_version_proxy(read_version_proxy->get_context(), *options.read_version_proxy,
                               read_version_proxy->get_instance().service);
  rate_limiter->role = start_rate_limiter(rate_limiter->get_context(), *options.rate_limiter,
                                          rate_limiter->get_instance().service);
}

void Pipeline::publish_view() {
  ++view.id.sequence;
  for (PipelineHost* host : hosts_) host->views.update(view);
}

Version Pipeline::apply_delta(std::vector<MetadataChange> changes) {
  return call(*sequencer, ProposeDeltaRequest{{metadata_version_++, std::move(changes)}})
      ->commit_version;
}

CommitRequest Pipeline::make_commit(const std::vector<Bytes>& read_keys,
                                    const std::vector<Bytes>& written_keys) {
  CommitRequest request{tenant.id, {1, ++commit_count_}, get_read_version()};
  request.expiry_version = request.read_version + view.state.limits.max_commit_expiry;
  request.transaction_id = commit_count_;
  for (const Bytes& key : read_keys) request.read_ranges.push_back({key, get_key_after(key)});
  for (const Bytes& key : written_keys) request.mutations.push_back({MutationType::set, key, "v"});
  return request;
}

std::vector<StreamEntry> Pipeline::read_stream(StreamId stream) {
  return world.run(client->process, read_entries(stream, get_read_version()));
}

Task<std::vector<StreamEntry>> Pipeline::read_entries(StreamId stream, Version end_version) {
  StreamCursor cursor(client->transport, client->views, stream, 0, {});
  std::vector<StreamEntry> entries;
  for (Version position = 0; position < end_version;) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    entries.insert(entries.end(), next->batch.entries.begin(), next->batch.entries.end());
    position = next->batch.end_version;
  }
  co_return entries;
}

std::vector<LoggedMutation> Pipeline::read_mutations(TeamId team,
                                                     std::optional<TenantId> selected_tenant) {
  std::vector<LoggedMutation> mutations;
  for (const StreamEntry& entry : read_stream(team)) {
    const Result<MutationList> list = deserialize<MutationList>(serialize(entry.payload));
    for (const MutationView& mutation : *list) {
      if (mutation.type == MutationType::control) continue;
      const TenantId id = get_tenant_of_key(mutation.key);
      if (selected_tenant.value_or(id) != id) continue;
      const bool is_range = mutation.type == MutationType::clear_range;
      mutations.push_back({entry.version, mutation.type, id, Bytes(get_relative_key(mutation.key)),
                           Bytes(is_range ? get_relative_key(mutation.value) : mutation.value)});
    }
  }
  return mutations;
}

}  // namespace cirrus
