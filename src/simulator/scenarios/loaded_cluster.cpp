#include "simulator/scenarios/loaded_cluster.h"

#include "roles/distributor/distributor.h"
#include "roles/storage/engine_selection.h"
#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kIdleDuration = 20s;
constexpr size_t kCheckedRowStride = 7;

Bytes make_key(size_t index, bool is_compressible) {
  const size_t prefix_bytes = is_compressible ? LoadedCluster::kRowBytes * 7 / 10 : 0;
  return fmt::format("{}/{:06}", Bytes(prefix_bytes, 'k'), index);
}

Bytes make_value(size_t index, bool is_compressible) {
  if (!is_compressible) return Random(index).draw_bytes(LoadedCluster::kRowBytes);
  return Random(index).draw_bytes(LoadedCluster::kRowBytes / 20) +
         Bytes(LoadedCluster::kRowBytes / 4, 'v');
}

}  // namespace

ClusterOptions LoadedCluster::make_options(bool has_availability_zones) {
  ClusterOptions options;
  options.machines.assign(6, {{.stateless = true, .log = true, .storage = false}});
  options.availability_zone_count = has_availability_zones ? 3 : 0;
  options.engine = EngineKind::native;
  // As on real disks, a table is then smaller than the reserve.
  options.roles.storage->memory_bytes = 2 * kMebibyte;
  options.roles.storage->persist_interval = 3s;
  options.roles.distributor->failure_timeout = 5s;
  options.roles.distributor->measurement_interval = 500ms;
  options.roles.distributor->min_split_bytes = 20 * kKibibyte;
  return options;
}

LoadedCluster::LoadedCluster(uint64_t seed, ClusterOptions options)
    : cluster_(seed, std::move(options)) {
  cluster_.get_world().get_trace().add_observer(
      [this](const TraceEvent& event) { record_event(event); });
}

void LoadedCluster::record_event(const TraceEvent& event) {
  ++event_counts_[std::string(event.name)];
  if (event.name.starts_with("shard_move_") || event.name.starts_with("team_"))
    last_change_time_ = event.time;
  if (event.name != "team_changed") return;
  const std::string team_name(event.message.substr(0, event.message.find_first_of(": ", 5)));
  if (event.message.find("(full)") == std::string_view::npos) {
    full_team_names_.erase(team_name);
  } else if (full_team_names_.insert(team_name).second) {
    ++event_counts_["team_full"];
  }
}

uint64_t LoadedCluster::count_table_bytes(Process& node) {
  DiskImage& image = node.get_device().image;
  uint64_t byte_count = 0;
  for (const std::string& path : image.list_files()) {
    if (is_engine_table_path(path)) byte_count += image.find(path)->content.get_bytes().size();
  }
  return byte_count;
}

void LoadedCluster::resize_disk(Process& node, uint64_t capacity_bytes) {
  node.get_device().image.remove(kBallastFileName);
  node.get_device().capacity_bytes = capacity_bytes;
}

Process& LoadedCluster::add_storage_node(std::string availability_zone, uint64_t capacity_bytes) {
  Process* node = cluster_.add_machine({kStorageOnly}, std::move(availability_zone)).nodes.front();
  node->get_device().capacity_bytes = capacity_bytes;
  return *storage_nodes_.emplace_back(node);
}

ProcessList LoadedCluster::list_members(const Team& team) {
  ProcessList nodes;
  for (const TeamMember& member : team.members)
    nodes.push_back(&cluster_.get_process(member.node.address));
  return nodes;
}

Status LoadedCluster::append_rows(size_t row_count, bool is_compressible) {
  for (size_t count = 0; count < row_count; ++count) {
    const size_t index = is_compressible_by_row_.size();
    CIRRUS_RETURN_IF_ERROR(
        cluster_.set_value(make_key(index, is_compressible), make_value(index, is_compressible)));
    is_compressible_by_row_.push_back(is_compressible);
  }
  last_change_time_ = cluster_.get_world().get_time();
  return {};
}

Status LoadedCluster::check_rows() {
  for (size_t index = 0; index < is_compressible_by_row_.size(); index += kCheckedRowStride) {
    const bool is_compressible = is_compressible_by_row_[index];
    const Result<std::optional<Bytes>> value = cluster_.get_value(make_key(index, is_compressible));
    CIRRUS_RETURN_IF_ERROR(value);
    if (*value != make_value(index, is_compressible))
      return make_error(ErrorCode::check_failed, "row {} has a wrong value", index);
  }
  return {};
}

Status LoadedCluster::configure(ConfigureRequest request) {
  return cluster_.run(send_configuration(cluster_, std::move(request)));
}

Status LoadedCluster::drain_node(const Process& node) {
  return configure({.targets_to_drain = {{.zone = cluster_.get_machine(node).zone}}});
}

bool LoadedCluster::wait_until_idle(Duration timeout) {
  World& world = cluster_.get_world();
  last_change_time_ = world.get_time();
  return world.run_until([&] { return world.get_time() > last_change_time_ + kIdleDuration; },
                         timeout);
}

}  // namespace cirrus::simulator
