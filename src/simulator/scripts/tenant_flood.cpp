#include "simulator/scripts/tenant_flood.h"

#include "roles/commit_proxy/commit_proxy.h"
#include "roles/read_version_proxy/read_version_proxy.h"

namespace cirrus::simulator {
namespace {

const char* const kFloodTenant = "flood";
constexpr Duration kMaxVictimLatency = 1s;
constexpr Duration kFloodDuration = 1500ms;

// Between the attempts of one loop. It bounds the simulator's own work.
constexpr Duration kMaxThinkTime = 30ms;

struct Flood {
  int64_t key_count = 0;
  int64_t read_count = 0;
  size_t value_bytes = 0;  // 0 for a flood of reads.
  int64_t attempt_count = 0;
};

Task<> send_attempts(Database& database, Flood& flood) {
  Random& random = database.get_runtime().get_random();
  const Bytes value(flood.value_bytes, 'f');
  for (;; ++flood.attempt_count) {
    Transaction transaction(database, database.open_tenant(kFloodTenant));
    for (int64_t count = 0; count < flood.read_count; ++count) {
      static_cast<void>(
          co_await transaction.get(encode_big_endian(random.draw_below(flood.key_count))));
    }
    if (!value.empty())
      transaction.set(encode_big_endian(random.draw_below(flood.key_count)), value);
    static_cast<void>(co_await transaction.commit());
    co_await sleep_for(random.draw_duration({}, kMaxThinkTime));
  }
}

Flood draw_flood(Random& random) {
  constexpr std::array<Flood, 4> kFloods = {{{.key_count = 1'000'000, .read_count = 1},
                                             {.key_count = 200, .value_bytes = 10},
                                             {.key_count = 50, .value_bytes = 1000},
                                             {.key_count = 2, .read_count = 1, .value_bytes = 10}}};
  return random.draw_element(kFloods);
}

// Returns the longest that a read and a commit took together.
Duration measure_victim(World& world, ScriptClient& victim, Duration duration) {
  Duration max_latency{};
  for (const Duration end_time = world.get_time() + duration; world.get_time() < end_time;) {
    const Duration start_time = world.get_time();
    static_cast<void>(victim.read_counter(kMaxVictimLatency));
    static_cast<void>(victim.increment_counter(kMaxVictimLatency));
    max_latency = std::max(max_latency, world.get_time() - start_time);
  }
  return max_latency;
}

// That queue is shared out by credential, and simulated clients have none.
bool has_default_read_version_queue(const ClusterOptions& options) {
  return options.roles.read_version_proxy->max_queued_requests ==
         ReadVersionProxyOptions().max_queued_requests;
}

}  // namespace

bool has_small_queues(const ClusterOptions& options) {
  const CommitProxyOptions& proxy = *options.roles.commit_proxy;
  return proxy.max_queued_bytes <= 64 * kKibibyte && proxy.max_batch_transactions <= 8 &&
         has_default_read_version_queue(options);
}

bool flood_from_one_tenant(FaultContext& context, Violations& violations) {
  SimulatedCluster& cluster = context.cluster;
  const TenantChanges creation{.created_names = {kFloodTenant}};
  violations.add_if_error("creating a tenant",
                          cluster.run(cluster.get_database().change_tenants(creation)));
  Flood flood = draw_flood(context.random);
  ScriptClient victim(context, "victim", {});
  ScriptClient flooder(context, "flooder", {});
  for (int64_t count = context.random.draw_between(100, 400); count > 0; --count) {
    flooder.get_process().spawn(send_attempts(flooder.get_database(), flood));
  }
  // Disk jobs of about 5 ms let so few clients exceed the capacity of the cluster.
  const DiskModel& disk = context.world.get_options().disk;
  const Duration job_latency = std::max(disk.max_sync_latency, disk.max_start_latency);
  for (Process* node : context.find_roles(RoleKind::log)) {
    node->get_device().slowdown = std::max<int64_t>(1, 5ms / job_latency);
    context.end_fault_after(kScriptTimeout, [node] { node->get_device().slowdown = 1; });
  }
  const Duration latency = measure_victim(context.world, victim, kFloodDuration);
  context.world.log(
      "flood_ended",
      fmt::format("{} attempts of {} reads and {} bytes; the victim took up to {} s",
                  flood.attempt_count, flood.read_count, flood.value_bytes, to_seconds(latency)));
  if (latency >= kMaxVictimLatency) {
    violations.add("starvation: a transaction took over {} s during the flood of another tenant",
                   to_seconds(kMaxVictimLatency));
  }
  return true;
}

}  // namespace cirrus::simulator
