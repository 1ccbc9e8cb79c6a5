#include "roles/controller/placement/role_demand.h"

#include <algorithm>
#include <utility>

#include "cluster/storage_opening.h"

namespace cirrus::controller {
namespace {

// The sequencer has half the packets of a commit proxy with this many, and more with each further
// one.
constexpr uint32_t kMaxCommitProxiesBesideSequencer = 2;

// Of this many stateless hosts, one has no read version proxy. The controller and the distributor
// use it, and the distributor receives every written byte during a backup.
constexpr uint32_t kHostsPerReservedHost = 16;

double compute_increase(uint64_t previous_count, uint64_t count) {
  return static_cast<double>(count - std::min(previous_count, count));
}

// A log leaves a disk that is nearly full, so the lower bound keeps such a disk from adding groups.
double compute_max_byte_rate(const ControllerOptions& options, uint64_t usable_bytes) {
  return std::clamp(static_cast<double>(usable_bytes) / to_seconds(options.log_space_horizon),
                    options.log_bytes_per_second / 16, options.log_bytes_per_second);
}

bool has_working_role(const NodeReport& report, RoleKind kind) {
  return std::ranges::any_of(report.roles, [&](const RoleHealth& role) {
    return role.kind == kind && !role.failure.has_value();
  });
}

uint32_t limit_count(const NodeDemand& demand, uint32_t max_count) {
  return std::max(1U, std::min(demand.get_node_count(), max_count));
}

}  // namespace

void RoleDemand::advance_clock(Duration now) {
  log_confirmations_.add_work(to_seconds(now - std::exchange(clock_, now)) *
                              read_version_proxy_count_ /
                              options_.read_version_proxies_per_log_group);
  for (NodeDemand* demand :
       {&read_version_packets_, &read_version_cpu_, &commit_traffic_, &commit_cpu_, &resolver_cpu_,
        &log_confirmations_, &log_traffic_, &log_cpu_}) {
    demand->advance_clock(now);
  }
}

void RoleDemand::record_work(const NodeReport& previous, const NodeReport& report) {
  for (const RoleHealth& role : report.roles) {
    const auto previous_role =
        std::ranges::find(previous.roles, role.service, &RoleHealth::service);
    if (previous_role != previous.roles.end()) {
      record_traffic(*previous_role, role, report.disk_space);
    }
  }
  record_cpu_time(previous, report);
}

void RoleDemand::record_traffic(const RoleHealth& previous, const RoleHealth& role,
                                const DiskSpace& space) {
  const double packet_count = compute_increase(previous.packet_count, role.packet_count);
  if (role.kind == RoleKind::read_version_proxy) {
    read_version_packets_.add_work(packet_count / options_.proxy_packets_per_second);
  } else if (role.kind == RoleKind::commit_proxy) {
    commit_traffic_.add_work(packet_count / options_.proxy_packets_per_second);
  } else if (role.kind == RoleKind::log && !role.failure.has_value()) {
    const double byte_count = compute_increase(previous.appended_bytes, role.appended_bytes);
    const double byte_rate =
        compute_max_byte_rate(options_, space.available_bytes + role.reclaimable_bytes);
    log_traffic_.add_work(
        std::max(packet_count / options_.log_packets_per_second, byte_count / byte_rate) /
        replica_count_);
    // Each replica gets its own copy from a commit proxy.
    commit_traffic_.add_work(byte_count / options_.proxy_bytes_per_second);
  }
}

// The time of a node with several roles counts for the first kind below that it has.
void RoleDemand::record_cpu_time(const NodeReport& previous, const NodeReport& report) {
  // The threads of a storage engine would hide the event loop's share of the CPU time.
  if (report.storage.has_value() || is_opening_storage(report)) return;
  if (report.is_polling) {
    for (NodeDemand* demand : {&read_version_cpu_, &commit_cpu_, &resolver_cpu_, &log_cpu_}) {
      demand->record_unknown_work();
    }
    return;
  }
  const Duration cpu_time = report.cpu_time - previous.cpu_time;
  const Duration background_time = report.background_cpu_time - previous.background_cpu_time;
  if (cpu_time <= 0s || report.boot_id != previous.boot_id) return;
  const double node_seconds = to_seconds(cpu_time) / options_.commit_node_core_count;
  // Busy worker threads mean a burst of TLS handshakes, and a new proxy would cause another one.
  const bool has_handshakes = background_time > cpu_time / 4;
  const bool has_commit_proxy = has_working_role(report, RoleKind::commit_proxy);
  const bool has_sequencer = has_working_role(report, RoleKind::sequencer);
  const bool has_resolver = has_working_role(report, RoleKind::resolver);
  if (has_commit_proxy || has_sequencer || has_resolver) {
    if (has_handshakes) return;
    if (has_commit_proxy || has_sequencer) commit_cpu_.add_work(node_seconds);
    if (has_resolver && !has_commit_proxy) {
      resolver_cpu_.add_work(to_seconds(cpu_time) / options_.resolver_node_core_count);
    }
  } else if (has_working_role(report, RoleKind::log)) {
    log_cpu_.add_work(to_seconds(std::max<Duration>(cpu_time - background_time, 0s)) /
                      options_.commit_node_core_count / replica_count_);
  } else if (has_working_role(report, RoleKind::read_version_proxy) && !has_handshakes) {
    read_version_cpu_.add_work(to_seconds(cpu_time) / options_.read_version_node_core_count);
  }
}

void RoleDemand::record_generation(const ClusterView& view) {
  read_version_proxy_count_ = view.read_version_proxies.size();
  commit_proxy_count_ = view.transaction_roles.commit_proxies.size();
  resolver_count_ = view.transaction_roles.resolvers.size();
  log_group_count_ = view.state.generations.empty() ? 0 : view.get_generation().log_groups.size();
  replica_count_ = view.state.configuration.replica_count;
}

void RoleDemand::adopt_excess_load() {
  for (NodeDemand* demand :
       {&commit_traffic_, &resolver_cpu_, &log_confirmations_, &log_traffic_, &log_cpu_})
    demand->adopt_excess_load();
}

void RoleDemand::adopt_counts(const ClusterView& view) {
  record_generation(view);
  const ClusterConfiguration& configuration = view.state.configuration;
  // A higher configured count separates the sequencer at any load.
  if (is_sequencer_apart(view.transaction_roles) &&
      configuration.commit_proxy_count <= kMaxCommitProxiesBesideSequencer) {
    commit_cpu_.set_node_count(commit_proxy_count_ + 1);
  }
  if (configuration.read_version_proxy_count == 0) {
    read_version_packets_.set_node_count(view.read_version_proxies.size());
    read_version_cpu_.set_node_count(view.read_version_proxies.size());
  }
  if (configuration.commit_proxy_count == 0) commit_traffic_.set_node_count(commit_proxy_count_);
  if (configuration.resolver_count == 0) resolver_cpu_.set_node_count(resolver_count_);
  if (configuration.log_group_count == 0) log_cpu_.set_node_count(log_group_count_);
}

RoleCounts RoleDemand::compute_counts(const ClusterConfiguration& configuration,
                                      const NodePools& pools) const {
  const auto choose_count = [](uint32_t configured_count, uint32_t needed_count,
                               uint32_t max_count) {
    return configured_count != 0 ? configured_count : std::min(needed_count, max_count);
  };
  RoleCounts counts;
  counts.commit_proxies = choose_count(configuration.commit_proxy_count,
                                       count_commit_proxies(pools.stateless), kMaxProxyCount);
  // If the loss of a node removed a resolver, its return would cost a second recovery.
  const uint32_t max_resolver_count = std::max(
      pools.stateless.node_count / 6, std::min(resolver_count_, pools.stateless.node_count / 4));
  counts.resolvers =
      choose_count(configuration.resolver_count, limit_count(resolver_cpu_, max_resolver_count),
                   kMaxResolverCount);
  counts.log_groups =
      choose_count(configuration.log_group_count,
                   count_log_groups(pools, configuration.replica_count), kMaxLogGroupCount);
  // A batch waits for every resolver, so one beside the sequencer would save no hop.
  counts.has_resolver_nodes = counts.resolvers > 1 && counts.resolvers <= max_resolver_count;
  counts.has_sequencer_node = counts.commit_proxies > kMaxCommitProxiesBesideSequencer ||
                              counts.commit_proxies < get_commit_node_count() ||
                              counts.has_resolver_nodes;
  const uint32_t used_host_count = counts.commit_proxies + (counts.has_sequencer_node ? 1 : 0) +
                                   (counts.has_resolver_nodes ? counts.resolvers : 0);
  counts.read_version_proxies =
      choose_count(configuration.read_version_proxy_count,
                   count_read_version_proxies(pools.stateless, used_host_count), kMaxProxyCount);
  return counts;
}

uint32_t RoleDemand::count_commit_proxies(const NodePool& pool) const {
  // If the loss of a machine removed a proxy, its return would cost a second recovery. A count
  // that must change anyway, such as a formerly configured one, leaves the hosts to other proxies.
  const uint32_t kept_count = commit_proxy_count_ <= pool.host_count / 2 ? commit_proxy_count_ : 0;
  return std::max(limit_count(commit_traffic_, std::max(pool.host_count / 3, kept_count)),
                  std::min(get_commit_node_count() - 1, pool.node_count / 2));
}

uint32_t RoleDemand::count_read_version_proxies(const NodePool& pool,
                                                uint32_t used_host_count) const {
  used_host_count += pool.host_count / kHostsPerReservedHost;
  const uint32_t free_host_count = pool.host_count - std::min(used_host_count, pool.host_count);
  return std::max(limit_count(read_version_packets_, free_host_count),
                  limit_count(read_version_cpu_, pool.node_count / 3));
}

// A further group leaves a spare, so that the loss of a log does not change the count. A team has
// one stream, so more groups than teams would stay empty.
uint32_t RoleDemand::count_log_groups(const NodePools& pools, uint32_t replica_count) const {
  const uint32_t kept_count = std::min(log_group_count_, pools.log.node_count / replica_count);
  const auto compute_max_count = [&](uint32_t capacity) {
    const uint32_t usable_count = std::min(std::max(capacity, 1U) - 1, pools.storage.node_count);
    return std::max(kept_count, usable_count / replica_count);
  };
  return std::max({limit_count(log_confirmations_, compute_max_count(pools.log.host_count)),
                   limit_count(log_traffic_, compute_max_count(pools.log.host_count)),
                   limit_count(log_cpu_, compute_max_count(pools.log.node_count))});
}

bool is_sequencer_apart(const TransactionRoles& roles) {
  return !roles.commit_proxies.empty() &&
         std::ranges::none_of(roles.commit_proxies, [&](const RoleInstance& proxy) {
           return proxy.node.id == roles.sequencer.node.id;
         });
}

}  // namespace cirrus::controller
