#include "roles/storage/storage_options.h"
#include "simulator/scenarios/loaded_cluster.h"
#include "simulator/scenarios/scenario.h"
#include "workloads/violations.h"

namespace cirrus::simulator {
namespace {

constexpr int kStepCount = 3;

// Multiples of the largest copy. A team is full below about 2.2, and within its margin below 3.8.
constexpr std::array kCapacityFactors = {2.8, 3.3, 4.0, 4.0, 5.5, 5.5, 8.0, 30.0};
// Below this size, manifests and directories take a relevant share of a disk.
constexpr uint64_t kMinCopyBytes = 256 * kKibibyte;

ClusterOptions draw_options(const RunRequest& request) {
  Random random(request.seed);
  ClusterOptions options = LoadedCluster::make_options(random.draw_boolean(0.4));
  options.configuration.replica_count = random.draw_boolean(0.75) ? 3 : 2;
  options.coordinator_count = 2 * options.configuration.replica_count - 1;
  // The working space of a compaction is then smaller than some copies, and equals others.
  options.roles.storage->memory_bytes = 256 * kKibibyte << random.draw_below(3);
  // The capacities are multiples of a copy's table files, which the model engine does not have.
  if (request.engine != EngineKind::model) options.engine = request.engine.value_or(options.engine);
  options.world.printed_severity = request.printed_severity;
  return options;
}

class UnevenDisksRun {
 public:
  explicit UnevenDisksRun(const RunRequest& request)
      : cluster_(request.seed, draw_options(request)),
        world_(cluster_.get_cluster().get_world()),
        random_(world_.get_random()) {}

  RunResult run() {
    load_rows();
    for (int step = 0; step < kStepCount && violations_.get_count() == 0; ++step) {
      cluster_.reset_event_counts();
      const bool was_any_team_full = is_any_team_full();
      const std::string_view change = change_cluster();
      await_idle_cluster(change);
      if (!was_any_team_full) check_fullness(change);
    }
    violations_.add_if_error("the final check", cluster_.check_rows());
    return {world_.get_trace().get_hash(), world_.get_time(), violations_.get_messages(), {}};
  }

 private:
  const ClusterOptions& get_options() { return cluster_.get_cluster().get_options(); }

  void await_idle_cluster(std::string_view change) {
    if (!cluster_.wait_until_idle())
      violations_.add("liveness: the cluster keeps moving data after {}", change);
  }

  // The simulated disk has no hard links, so a checkpoint may fill the disk of its source.
  void check_fullness(std::string_view change) {
    if (cluster_.count_events("team_full") > 0 &&
        cluster_.count_events("storage_checkpoint_started") == 0) {
      violations_.add("space: shard moves have filled a team after {}", change);
    }
  }

  bool is_any_team_full() {
    const Metadata metadata = cluster_.get_metadata();
    return std::ranges::any_of(metadata.get_teams(),
                               [](const auto& entry) { return entry.second.is_full; });
  }

  uint64_t draw_capacity() {
    return static_cast<uint64_t>(random_.draw_element(kCapacityFactors) *
                                 static_cast<double>(copy_bytes_));
  }

  Process& add_storage_node(uint64_t capacity_bytes) {
    const size_t zone_count = get_options().availability_zone_count;
    return cluster_.add_storage_node(
        zone_count == 0 ? "" : fmt::format("az{}", random_.draw_below(zone_count)), capacity_bytes);
  }

  // The disks shrink after the load, so that it triggers nothing itself.
  void load_rows() {
    const int64_t replica_count = get_options().configuration.replica_count;
    for (int64_t count = random_.draw_between(replica_count + 1, 10); count > 0; --count)
      add_storage_node(DiskDevice::kDefaultCapacityBytes);
    violations_.add_if_error("the load",
                             cluster_.append_rows(random_.draw_between(100, 500), false));
    if (random_.draw_boolean(0.7))
      violations_.add_if_error("the load",
                               cluster_.append_rows(random_.draw_between(100, 600), true));
    await_idle_cluster("the load");
    for (Process* node : cluster_.get_storage_nodes())
      copy_bytes_ = std::max(copy_bytes_, LoadedCluster::count_table_bytes(*node));
    // After a restart, no node reports its former size.
    for (Process* node : cluster_.get_storage_nodes()) {
      node->crash();
      LoadedCluster::resize_disk(*node, draw_capacity());
      node->restart();
    }
    cluster_.reset_event_counts();
    await_idle_cluster("the disks have shrunk");
    check_fullness("the disks have shrunk");
  }

  // At most one node is down, so all rows stay readable.
  std::string_view change_cluster() {
    if (stopped_node_ != nullptr && random_.draw_boolean(0.6)) {
      std::exchange(stopped_node_, nullptr)->restart();
      return "the return of a node";
    }
    Process& node = *random_.draw_element(cluster_.get_storage_nodes());
    if (stopped_node_ == nullptr && random_.draw_boolean(0.5)) {
      stopped_node_ = &node;
      node.lose_power();
      if (random_.draw_boolean(0.7)) return "the loss of a node";
      world_.run_for(random_.draw_duration(5s, 10s));
      std::exchange(stopped_node_, nullptr)->restart();
      return "a long reboot";
    }
    if (random_.draw_boolean(0.4)) {
      // A drain that would leave too few zones is refused.
      static_cast<void>(cluster_.drain_node(stopped_node_ != nullptr ? *stopped_node_ : node));
      return "a drain";
    }
    for (int64_t count = random_.draw_between(1, 3); count > 0; --count)
      add_storage_node(draw_capacity() / random_.draw_between(1, 2));
    return "the addition of nodes";
  }

  Violations violations_;
  LoadedCluster cluster_;
  World& world_;
  Random& random_;
  uint64_t copy_bytes_ = kMinCopyBytes;
  Process* stopped_node_ = nullptr;
};

}  // namespace

RunResult run_uneven_disks_scenario(const RunRequest& request) {
  return UnevenDisksRun(request).run();
}

}  // namespace cirrus::simulator
