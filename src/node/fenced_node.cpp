#include "node/fenced_node.h"

#include "base/software_version.h"
#include "node/incarnation_exchange.h"
#include "node/monitoring.h"
#include "runtime/disk_space.h"

namespace cirrus::node {

Task<Error> run_fenced_node(rpc::Transport& transport, const NodeOptions& options,
                            NodeFence fence) {
  Runtime& runtime = transport.get_runtime();
  Task<Result<NodeIdentity>> write = run_when_space_permits(
      runtime, DiskLane::control, [&file_system = runtime.get_disk().get_file_system(), fence] {
        return fence_identity(file_system, fence);
      });
  Result<NodeIdentity> identity = co_await std::move(write);
  CIRRUS_CO_RETURN_IF_ERROR(identity);
  runtime.log(Severity::error, "node_fenced",
              "history_diverged: this node runs no role and keeps its data, because {}; see "
              "`cirruskv status`",
              fence.cause);

  transport.set_revoked_credentials(identity->revoked_credentials);
  // The cluster file may name later coordinators than the stored fence.
  std::ranges::copy(options.cluster_file.coordinators, std::back_inserter(fence.coordinators));
  identity->fence = std::move(fence);
  const NodeInfo node{identity->node_id, options.public_address, options.zone};
  const IncarnationExchange exchange(transport, node, *identity);
  std::optional<Monitoring> monitoring;
  if (options.metrics_address.has_value()) {
    auto listener = runtime.get_network().listen(*options.metrics_address);
    CIRRUS_CO_RETURN_IF_ERROR(listener);
    monitoring.emplace(transport, options, *std::move(listener), [&] {
      NodeObservation observation{.fence_cause = identity->fence->cause};
      observation.description.report.node = node;
      observation.description.report.software_version = get_software_version();
      return observation;
    });
  }
  co_await options.shutdown.is_requested;
  options.shutdown.is_complete.set_value(true);
  while (true) co_await sleep_forever();
}

}  // namespace cirrus::node
