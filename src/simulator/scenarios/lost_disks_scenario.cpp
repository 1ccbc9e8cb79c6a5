#include "base/probe.h"
#include "protocol/sequencer_messages.h"
#include "roles/storage/storage_options.h"
#include "runtime/combinators.h"
#include "simulator/checks/replica_comparison.h"
#include "simulator/faults/recovery_operator.h"
#include "simulator/scenarios/random_options.h"
#include "simulator/scenarios/scenario.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kZoneCount = 3;
constexpr Duration kRepairTimeout = 180s;

enum class DiskLoss : uint8_t {
  team,                    // No member of one team keeps a current disk.
  team_with_damaged_copy,  // The only remaining copy of a team has an unreadable block.
  team_during_transfer,    // The only remaining copy is on a node that is joining another team.
  one_disk_in_power_loss,
};

DiskLoss draw_disk_loss(uint64_t seed) {
  using enum DiskLoss;
  static constexpr std::array kLosses{team, team_with_damaged_copy, team_with_damaged_copy,
                                      team_during_transfer, one_disk_in_power_loss};
  return Random(~seed).draw_element(kLosses);
}

ClusterOptions draw_options(const RunRequest& request, DiskLoss loss, MessageTap& tap) {
  Random random(request.seed);
  ClusterOptions options = draw_cluster_options(random);
  MachineLayout layout{{true, true, false}, kStorageOnly};
  if (random.draw_boolean() || loss == DiskLoss::team_during_transfer)
    layout.push_back(kStorageOnly);
  options.machines.assign(kZoneCount, layout);
  options.coordinator_count = kZoneCount;
  options.configuration.replica_count = kZoneCount;
  options.configuration.spare_storage_count = 0;
  if (loss == DiskLoss::team_with_damaged_copy) {
    // A damaged model engine has no readable rows.
    static constexpr std::array kEngines{EngineKind::native, EngineKind::native,
                                         EngineKind::rocksdb, EngineKind::mixed};
    options.engine = random.draw_element(kEngines);
    options.roles.storage->scrub_interval = 5s;
    options.roles.storage->persist_interval =
        std::min<Duration>(options.roles.storage->persist_interval, 3s);
  }
  options.engine = request.engine.value_or(options.engine);
  options.world.printed_severity = request.printed_severity;
  options.tap = &tap;
  return options;
}

class LostDisksRun {
 public:
  explicit LostDisksRun(const RunRequest& request)
      : loss_(draw_disk_loss(request.seed)),
        options_(draw_options(request, loss_, tap_)),
        cluster_(request.seed, options_) {
    world_.get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "storage_checkpoint_received") last_receiver_ = event.process;
      if (event.name != Process::kExitEvent) return;
      violations_.add("{} exited: {}", event.process->get_name(), event.message);
    });
  }
  ~LostDisksRun() { world_.shut_down(); }

  RunResult run() {
    for (const auto phase :
         {&LostDisksRun::write_rows, &LostDisksRun::inject_loss, &LostDisksRun::run_recovery,
          &LostDisksRun::write_rows, &LostDisksRun::check_data}) {
      if (violations_.get_count() == 0) (this->*phase)();
    }
    return {world_.get_trace().get_hash(), world_.get_time(), violations_.get_messages()};
  }

 private:
  void write_rows() {
    ledger_.wait_for_commits(static_cast<uint64_t>(random_.draw_between(50, 200)), kRepairTimeout);
    wait_for_repair();
  }

  void wait_for_repair() {
    violations_.add_if_error("the repair", cluster_.wait_until_fully_replicated(kRepairTimeout));
  }

  void inject_loss() {
    if (loss_ == DiskLoss::one_disk_in_power_loss) return lose_power_and_one_disk();
    if (loss_ == DiskLoss::team_during_transfer) return lose_team_during_transfer();
    lose_team();
  }

  // Two disks have each acknowledged commit, so none may be lost.
  void lose_power_and_one_disk() {
    ledger_.begin_loss();
    oracle_.record_loss_of_logs();
    last_kept_version_ = std::numeric_limits<Version>::max();
    for (Process* node : cluster_.get_nodes()) node->lose_power();
    random_.draw_element(cluster_.get_machines()).nodes.front()->wipe_disk();
    for (Process* node : cluster_.get_nodes()) node->restart();
  }

  // All logs stay intact. At most one member returns, possibly after the team has replaced it.
  void lose_team() {
    const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
    const RowLedger::Row& row = random_.draw_element(ledger_.get_rows());
    const TeamId team =
        metadata.get_shards().find(make_absolute_key(row.tenant, row.key)).value.owner;
    const ProcessList members = list_members(team);
    Process& survivor = *random_.draw_element(members);
    const bool is_damaged = loss_ == DiskLoss::team_with_damaged_copy;
    if (!is_damaged || random_.draw_boolean(0.4)) stop_member_early(survivor, team);

    ledger_.begin_loss();
    for (Process* member : list_members(team)) member->lose_power();
    if (is_damaged) damage_table(survivor);
    if (is_damaged || random_.draw_boolean(0.7)) survivor.restart();
    // The damage must be known before new members can copy the table.
    world_.run_for(random_.draw_duration(10s, 20s));
    for (size_t index = 0; index < kZoneCount; ++index) cluster_.add_machine({kStorageOnly});
  }

  // The node must replace its copy while it reaches neither team, and so quarantines it.
  void lose_team_during_transfer() {
    const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
    if (metadata.get_teams().size() < 2) return lose_team();
    Team source = metadata.get_teams().begin()->second;
    Team destination = std::next(metadata.get_teams().begin())->second;
    if (random_.draw_boolean()) std::swap(source, destination);
    random_.shuffle(source.members);
    const NodeInfo node = source.members.back().node;
    source.members.pop_back();
    std::erase_if(destination.members,
                  [&](const TeamMember& member) { return member.node.zone == node.zone; });
    destination.members.push_back({.node = node});
    Process& holder = cluster_.get_process(node.address);

    ledger_.begin_loss();
    // With one confirmation, `holder` keeps its copy during the rebuild.
    cluster_.get_process(source.members.back().node.address).lose_power();
    last_receiver_ = nullptr;
    auto call = cluster_.get_transport().call(
        cluster_.inspect().view->transaction_roles.sequencer.get_endpoint(),
        ProposeDeltaRequest{{metadata.get_version(), {PutTeam{source}, PutTeam{destination}}}});
    // After a concurrent change of the metadata, the team is lost without a transfer.
    if (cluster_.run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok()) {
      if (random_.draw_boolean()) holder.stall_disk(random_.draw_duration({}, 2s));
      static_cast<void>(world_.run_until([&] { return last_receiver_ == &holder; }, 30s));
    }
    ProcessList teammates;
    for (const TeamMember& member : destination.members) {
      if (member.node.id != node.id)
        teammates.push_back(&cluster_.get_process(member.node.address));
    }
    cluster_.get_process(source.members.front().node.address).lose_power();
    for (Process* teammate : teammates) teammate->lose_power();
    world_.run_for(random_.draw_duration(5s, 15s));
    for (Process* teammate : teammates) teammate->restart();
    for (size_t index = 0; index < kZoneCount; ++index) cluster_.add_machine({kStorageOnly});
  }

  void stop_member_early(Process& member, TeamId team) {
    member.lose_power();
    if (random_.draw_boolean()) return world_.run_for(random_.draw_duration(1s, 10s));
    cluster_.add_machine({kStorageOnly});
    const Duration deadline = world_.get_time() + kRepairTimeout;
    while (std::ranges::count(list_members(team), &member) > 0 && world_.get_time() < deadline)
      world_.run_for(1s);
    CIRRUS_PROBE("a team is lost after it has replaced a member");
  }

  ProcessList list_members(TeamId id) {
    const Metadata metadata = cluster_.inspect_with_metadata().metadata.value();
    ProcessList nodes;
    if (const Team* team = metadata.find_team(id)) {
      for (const TeamMember& member : team->members)
        nodes.push_back(&cluster_.get_process(member.node.address));
    }
    return nodes;
  }

  // Overwrites a part of one value, each of which starts with the name of its tenant.
  void damage_table(Process& node) {
    SimulatedFileSystem file_system(node.get_device());
    std::vector<std::pair<std::string, size_t>> value_offsets;
    for (const std::string& path : node.get_device().image.list_files()) {
      if (!path.starts_with("storage/engine-") ||
          !(path.ends_with(".sst") || path.ends_with(".table")))
        continue;
      const Bytes content = *(*file_system.open_file(path, OpenMode::existing))->read(0, kMebibyte);
      for (size_t offset = content.find("tenant"); offset != Bytes::npos;
           offset = content.find("tenant", offset + 1)) {
        value_offsets.emplace_back(path, offset);
      }
    }
    if (value_offsets.empty()) return;
    const auto& [path, offset] = random_.draw_element(value_offsets);
    const std::unique_ptr<File> file = *file_system.open_file(path, OpenMode::existing);
    CIRRUS_ASSERT(file->write(offset, "damage").is_ok() && file->sync().is_ok());
    world_.log("table_damaged", fmt::format("{} of {}", path, node.get_name()));
  }

  void run_recovery() {
    ProcessList storage_nodes;
    for (const Machine& machine : cluster_.get_machines()) {
      for (size_t index = 0; index < machine.nodes.size(); ++index) {
        if (machine.layout[index].storage && machine.nodes[index]->is_running())
          storage_nodes.push_back(machine.nodes[index]);
      }
    }
    RecoveryOperator(cluster_, ledger_, oracle_)
        .recover_until_replicated(kRepairTimeout, storage_nodes);
    wait_for_repair();
    ledger_.end_loss();
  }

  void check_data() {
    ledger_.check_rows(last_kept_version_, cluster_.inspect().view->state.history.branch_version);
    oracle_.check_missing_rows(ledger_);
    violations_.add_if_error("the replica comparison", compare_replicas(cluster_, kRepairTimeout));
  }

  Violations violations_;
  MessageTap tap_;
  DiskLoss loss_;
  ClusterOptions options_;
  LossOracle oracle_{tap_, options_, violations_};
  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  RowLedger ledger_{cluster_, violations_};
  const Process* last_receiver_ = nullptr;  // Of a checkpoint.
  Version last_kept_version_ = 0;           // No loss may include it or an earlier version.
};

}  // namespace

RunResult run_lost_disks_scenario(const RunRequest& request) { return LostDisksRun(request).run(); }

}  // namespace cirrus::simulator
