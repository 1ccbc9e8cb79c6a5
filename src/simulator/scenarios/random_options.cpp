#include "simulator/scenarios/random_options.h"

#include <array>

#include "node/session_options.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/controller/controller.h"
#include "roles/coordinator/coordinator.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/resolver/resolver.h"
#include "roles/sequencer/sequencer.h"
#include "roles/storage/storage_options.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {
namespace {

template <typename Value>
Value draw_one_of(Random& random, std::initializer_list<Value> values) {
  return random.draw_element(values);
}

// Every machine can host every role, so any `replica_count` of them can run the cluster.
MachineLayout draw_machine_layout(Random& random) {
  return draw_one_of<MachineLayout>(random, {{kAnyRole},
                                             {kAnyRole},
                                             {kAnyRole},
                                             {kAnyRole, kStorageOnly},
                                             {{true, true, false}, kStorageOnly},
                                             {kStatelessOnly, kLogOnly, kStorageOnly}});
}

void draw_topology(Random& random, ClusterOptions& options) {
  ClusterConfiguration& configuration = options.configuration;
  configuration.replica_count = draw_one_of<uint32_t>(random, {1, 2, 3, 3, 3, 3, 3, 3, 3, 3});
  const size_t machine_count =
      configuration.replica_count + draw_one_of<size_t>(random, {0, 1, 2, 2, 3, 3, 3, 4, 6});
  options.machines.assign(machine_count, draw_machine_layout(random));
  options.coordinator_count =
      std::min<size_t>(2 * configuration.replica_count - 1, (machine_count - 1) | 1);
  if (options.coordinator_count > machine_count) options.coordinator_count -= 2;
  configuration.commit_proxy_count = draw_one_of<uint32_t>(random, {0, 1, 2, 3});
  configuration.read_version_proxy_count = draw_one_of<uint32_t>(random, {0, 1, 2});
  configuration.resolver_count = draw_one_of<uint32_t>(random, {0, 1, 2, 3});
  configuration.log_group_count = draw_one_of<uint32_t>(random, {0, 1, 2, 2, 3});
  configuration.spare_storage_count = draw_one_of<uint32_t>(random, {0, 0, 1, 2});
}

VersionLimits draw_version_limits(Random& random) {
  const auto draw_span = [&random] {
    return draw_one_of<Version>(random, {500, 1000, 5000, 5000}) * kVersionsPerSecond / 1000;
  };
  VersionLimits limits;
  limits.read_window = draw_span();
  limits.max_versions_in_flight = draw_span();
  limits.max_commit_expiry = draw_span();
  if (random.draw_boolean(0.3)) limits.outcome_retention = 10 * kVersionsPerSecond;
  return limits;
}

WorldOptions draw_hardware(Random& random) {
  WorldOptions hardware;
  NetworkModel& network = hardware.network;
  network.max_latency = draw_one_of<Duration>(random, {100us, 300us, 1ms, 3ms});
  network.min_latency = network.max_latency / draw_one_of(random, {2, 10});
  network.spike_probability = draw_one_of(random, {0.0, 0.001, 0.01});
  network.short_write_probability = draw_one_of(random, {0.0, 0.01, 0.1});
  network.has_retransmission_backoff = random.draw_boolean(0.7);
  network.socket_buffer_bytes = draw_one_of<size_t>(random, {64, 1024, 1024}) * kKibibyte;
  hardware.disk.max_start_latency = draw_one_of<Duration>(random, {50us, 300us, 3ms});
  hardware.disk.max_sync_latency = draw_one_of<Duration>(random, {200us, 1ms, 4ms});
  return hardware;
}

// Each set of options keeps its defaults in some runs.
template <typename... Options>
void randomize_some(Random& random, double probability, Options&... options) {
  const auto randomize = [&](auto& selected) {
    // A generator of its own keeps a new option from changing all other draws of each seed.
    Random own_random(random.draw_bits());
    if (own_random.draw_boolean(probability)) randomize_options(own_random, selected);
  };
  (randomize(options), ...);
}

EngineKind draw_engine(Random& random) {
  const double fraction = random.draw_fraction();
  if (fraction < 0.05) return EngineKind::rocksdb;
  if (fraction < 0.10) return EngineKind::mixed;
  return fraction < 0.25 ? EngineKind::model : EngineKind::native;
}

}  // namespace

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options;
  draw_topology(random, options);
  options.limits = draw_version_limits(random);
  options.world = draw_hardware(random);
  options.engine = draw_engine(random);
  options.transport.stream_window_bytes =
      draw_one_of<size_t>(random, {2 * rpc::kCreditBytes, options.transport.stream_window_bytes});
  options.transport.idle_timeout = draw_one_of<Duration>(random, {20ms, 300ms, 30s});
  if (random.draw_boolean(0.3)) {
    options.transport.min_reserved_request_bytes = draw_one_of<size_t>(random, {200, 5000});
    options.transport.client_limits.max_tenant_reserved_bytes = 64 * kKibibyte;
    options.transport.client_limits.reservation_timeout = random.draw_duration(100ms, 1s);
  }
  RoleOptions& roles = options.roles;
  randomize_some(random, draw_one_of(random, {0.3, 0.8, 1.0}), *roles.coordinator,
                 *roles.controller, *roles.sequencer, *roles.read_version_proxy,
                 *roles.commit_proxy, *roles.resolver, *roles.log, *roles.storage,
                 *roles.distributor, options.database, *roles.session);
  options.world.disk.compaction_bytes_per_second =
      draw_one_of<int64_t>(random, {4 * kKibibyte, 256 * kKibibyte, 48 * kMebibyte});
  randomize_some(random, 0.9, *roles.backup);
  options.availability_zone_count = draw_one_of<size_t>(random, {0, 0, 0, 0, 0, 0, 2, 3, 3, 3, 4});
  // A permanent failure may be that of a whole availability zone, and must be repaired in time.
  roles.controller->availability_zone_outage_timeout = random.draw_duration(20s, 40s);
  options.log_read_bytes_per_second =
      draw_one_of<int64_t>(random, {0, 20 * kMebibyte, 200 * kMebibyte});
  return options;
}

}  // namespace cirrus::simulator
