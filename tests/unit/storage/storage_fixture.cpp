#include "unit/storage/storage_fixture.h"

#include "simulator/engines/engine_openers.h"
#include "simulator/engines/forwarding_engine.h"

namespace cirrus::storage {
namespace {

// Answers no read from memory, so that each cache miss waits for the disk.
class UncachedEngine final : public simulator::ForwardingEngine {
 public:
  using ForwardingEngine::ForwardingEngine;

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block};
    return ForwardingEngine::get(key, mode);
  }
  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block};
    return ForwardingEngine::scan_part(range, is_reverse, mode, visit);
  }
};

rpc::Transport& add_transport(simulator::Process& process) {
  auto& transport = process.emplace<rpc::Transport>(process.get_runtime(),
                                                    rpc::TransportOptions{.cluster_id = "test"});
  EXPECT_TRUE(transport.listen(process.get_address()).is_ok());
  return transport;
}

}  // namespace

StorageFixture::StorageFixture()
    : client_(world_.add_process("client")),
      transport_(add_transport(client_)),
      log_(client_.emplace<ScriptedLog>(transport_, client_.get_address())) {
  options_.persist_interval = 1s;
  open_engine_ = [open_model = simulator::make_model_engine_opener(1)](
                     FileSystem& file_system,
                     const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    Result<std::shared_ptr<Engine>> engine = open_model(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    return std::make_shared<UncachedEngine>(*std::move(engine));
  };
}

void StorageFixture::start_cluster() {
  for (size_t index = 0; index < kNodeCount; ++index) {
    simulator::Process& process = world_.add_process(fmt::format("storage{}", index));
    nodes_[index] = {&process, {1000 + index, process.get_address(), process.get_name()}};
    restart_node(index);
  }
  assign_members(kTeam, {0, 1});
  assign_members(kOtherTeam, {2, 3});
  log_.append_delta({AssignShard{{"", Bytes(kAbsoluteKeyEnd)}, {kTeam}},
                     PutTenant{{.id = tenant_, .name = "tenant"}}});
  world_.run_for(1s);
}

void StorageFixture::restart_node(size_t index) {
  Node& node = nodes_[index];
  simulator::Process& process = *node.process;
  process.restart();
  rpc::Transport& transport = add_transport(process);
  node.views = &process.emplace<ViewHolder>();
  node.views->update(log_.get_view());
  auto& metadata = process.emplace<MetadataFollower>(transport, *node.views);
  const RoleContext context{process.get_runtime(),
                            transport,
                            node.info,
                            0,
                            *node.views,
                            metadata,
                            process.emplace<Condition>(),
                            process.emplace<CommitWitness>()};
  node.role = &process.adopt(*world_.run(process, open_storage(context, options_, open_engine_)));
}

void StorageFixture::recover(Version recovery_version) {
  log_.recover(recovery_version);
  for (const Node& node : nodes_) {
    if (node.process->is_running()) node.views->update(log_.get_view());
  }
}

Version StorageFixture::assign_members(TeamId team_id, const std::vector<size_t>& node_indexes) {
  const Team* previous = log_.get_metadata().find_team(team_id);
  Team team{team_id, previous != nullptr ? previous->created_version : 0};
  for (const size_t index : node_indexes) {
    const NodeInfo& node = nodes_[index].info;
    const TeamMember* member = previous != nullptr ? previous->find_member(node.id) : nullptr;
    team.members.push_back(member != nullptr ? *member : TeamMember{node});
  }
  return log_.append_delta({PutTeam{team}});
}

void StorageFixture::empty_cache(size_t index) {
  world_.run_for(kPersistenceDelay);
  restart_node(index);
  world_.run_for(1s);
}

Version StorageFixture::write(MutationType type, BytesView key, BytesView value) {
  const Bytes parameter =
      type == MutationType::clear_range ? make_absolute_key(tenant_, value) : Bytes(value);
  return log_.append_mutations({{type, make_absolute_key(tenant_, key), parameter}});
}

std::string StorageFixture::get(size_t index, BytesView key, Version version) {
  return describe(call(index, GetValueRequest{{tenant_, version}, Bytes(key)}));
}

std::string StorageFixture::describe(const Result<GetValueReply>& reply) {
  if (!reply.is_ok()) return get_error_definition(reply.get_error().code).name;
  return reply->value.value_or("absent");
}

std::string StorageFixture::describe(const Result<GetRangeReply>& reply) {
  if (!reply.is_ok()) return get_error_definition(reply.get_error().code).name;
  std::string text;
  for (const KeyValueView& row : reply->rows) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", row.key, row.value);
  }
  return reply->has_more ? text + " ..." : text;
}

double StorageFixture::get_metric(size_t index, std::string_view name) const {
  const std::vector<Metric> metrics = nodes_[index].role->get_metrics();
  const auto metric = std::ranges::find(metrics, name, &Metric::name);
  CIRRUS_ASSERT(metric != metrics.end(), "node {} has no metric {}", index, name);
  return metric->value;
}

}  // namespace cirrus::storage
