#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kSettleTime = 50ms;

Task<> run_coordinator_node(Runtime& runtime, NodeOptions options) {
  const Error error = co_await run_node(runtime, std::move(options));
  co_await runtime.terminate_process(error);
}

}  // namespace

CoordinatorWorld::CoordinatorWorld(uint64_t seed, size_t node_count, size_t member_count)
    : world(seed) {
  for (size_t index = 0; index < node_count; ++index) {
    nodes.push_back(&world.add_process(fmt::format("host{}", index)));
    if (index < member_count) cluster_file.coordinators.push_back(nodes.back()->get_address());
  }
  for (Process* node : nodes) {
    const NodeOptions options{.cluster_file = cluster_file,
                              .listen_address = node->get_address(),
                              .zone = node->get_name(),
                              .capabilities = {false, false, false}};
    node->set_main([options](Runtime& runtime) { return run_coordinator_node(runtime, options); });
  }
  observer_.emplace(add_client());
  world.run_for(kSettleTime);
}

Status CoordinatorWorld::create_cluster() {
  const Status status =
      world.run(observer_->process,
                cirrus::create_cluster(observer_->transport, cluster_file.coordinators, {}, {}));
  world.run_for(kSettleTime);
  return status;
}

CoordinatorWorld::Client CoordinatorWorld::add_client() {
  return add_client(cluster_file.coordinators);
}

CoordinatorWorld::Client CoordinatorWorld::add_client(std::vector<Address> contacts) {
  Process& process = world.add_process(fmt::format("client{}", client_count_++));
  auto& transport =
      process.emplace<rpc::Transport>(process.get_runtime(), rpc::TransportOptions{kTestClusterId});
  return {process, transport, process.emplace<RegisterClient>(transport, std::move(contacts))};
}

std::vector<Address> CoordinatorWorld::get_addresses(const std::vector<size_t>& indexes) {
  std::vector<Address> addresses;
  addresses.reserve(indexes.size());
  for (const size_t index : indexes) addresses.push_back(get_node(index).get_address());
  return addresses;
}

ReadRegisterReply CoordinatorWorld::read_replica(size_t index) {
  auto call = observer_->transport.call({get_node(index).get_address(), kCoordinatorService},
                                        ReadRegisterRequest{});
  return *world.run(observer_->process, make_task<Result<ReadRegisterReply>>(std::move(call)));
}

VoterSet CoordinatorWorld::identify_nodes(const std::vector<size_t>& indexes) {
  VoterSet voters;
  for (const size_t index : indexes) voters.push_back(read_replica(index).node);
  return voters;
}

Result<ClusterState> CoordinatorWorld::claim(const Client& client) {
  return world.run(client.process, client.register_client.claim());
}

Status CoordinatorWorld::write(const Client& client, ClusterState state) {
  return world.run(client.process, client.register_client.write(std::move(state)));
}

Status CoordinatorWorld::append(const Client& client, uint64_t entry) {
  Result<ClusterState> state = claim(client);
  CIRRUS_RETURN_IF_ERROR(state);
  get_entries(*state).push_back(entry);
  return write(client, *state);
}

Result<std::vector<uint64_t>> CoordinatorWorld::read_entries(const Client& client) {
  Result<ClusterState> state = claim(client);
  CIRRUS_RETURN_IF_ERROR(state);
  return get_entries(*state);
}

}  // namespace cirrus::simulator
