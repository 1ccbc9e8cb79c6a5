#include "simulator/checks/storage_invariants.h"

#include "protocol/view_messages.h"
#include "simulator/checks/copy_invariants.h"
#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

std::vector<NodeId> list_unreleased_nodes(const std::vector<TeamMember>& members) {
  std::vector<NodeId> nodes;
  for (const TeamMember& member : members) {
    if (!member.is_released()) nodes.push_back(member.node.id);
  }
  return nodes;
}

}  // namespace

StorageInvariants::StorageInvariants(MessageTap& tap, const LogInvariants& logs,
                                     Violations& violations)
    : logs_(logs), violations_(violations) {
  const auto record = [this](const auto& call) { record_report(call.decode_request().report); };
  tap.subscribe<HeartbeatMessage>(TapPoint::request_sent, record);
  tap.subscribe<HeartbeatMessage>(TapPoint::request_sent,
                                  [this](const auto& call) { check_batch_duration(call.process); });
  tap.subscribe<RegisterNodeRequest>(TapPoint::request_sent, record);
  tap.subscribe<RelayedHeartbeatRequest>(TapPoint::request_sent, record);
  tap.subscribe(TapPoint::request_received, this, &StorageInvariants::record_proposal);
  tap.subscribe(TapPoint::reply_sent, this, &StorageInvariants::check_committed_proposal);
  tap.subscribe(TapPoint::reply_sent, this, &StorageInvariants::record_stream_batch);
  tap.subscribe(TapPoint::request_sent, this, &StorageInvariants::check_trim);
  tap.subscribe(TapPoint::reply_sent, this, &StorageInvariants::check_page);
}

void StorageInvariants::record_proposal(const TappedCall<ProposeDeltaRequest>& call) {
  const ProposeDeltaRequest request = call.decode_request();
  for (const MetadataChange& change : request.delta.changes) {
    if (const auto* update = std::get_if<PutTeam>(&change)) {
      TeamHistory& team = teams_[update->team.id];
      // CopyInvariants counts the copies of both teams of a transfer.
      const bool is_transfer =
          is_member_transfer(request.delta, team.proposed_members, update->team);
      team.proposal_violation = is_transfer ? "" : find_early_deletion(team, update->team);
      team.proposal = call.request;
      team.proposed_members = update->team.members;
      team.is_proposal_committed = false;
    }
  }
}

std::string StorageInvariants::find_early_deletion(const TeamHistory& history, const Team& team) {
  const bool deletes_copy =
      history.is_proposal_committed &&
      std::ranges::any_of(history.proposed_members, [&](const TeamMember& member) {
        return member.is_ready && team.find_member(member.node.id) == nullptr;
      });
  const size_t copy_count =
      std::ranges::count_if(history.max_durable_versions, [&](const auto& entry) {
        return team.find_member(entry.first) != nullptr && entry.second >= history.max_trim_version;
      });
  if (!deletes_copy || copy_count >= history.replica_count) return {};
  return fmt::format("team {} loses a member while {} others are durable at trim version {}",
                     team.id, copy_count, history.max_trim_version);
}

void StorageInvariants::check_committed_proposal(const TappedCall<ProposeDeltaRequest>& call) {
  if (!call.decode_reply().is_ok()) return;
  for (auto& [id, team] : teams_) {
    if (team.proposal != call.request) continue;
    team.is_proposal_committed = true;
    if (!team.proposal_violation.empty()) violations_.add("storage: {}", team.proposal_violation);
  }
}

// The controller plans its trims from this stream, so a delta appears here before any trim that
// depends on it, even if the sequencer never replies to the proposal.
void StorageInvariants::record_stream_batch(const TappedCall<SubscribeRequest>& call) {
  const SubscribeRequest request = call.decode_request();
  if (request.stream != kMetadataDeltaStream || !request.is_committed_only) return;
  const Result<StreamBatch> batch = call.decode_item();
  if (!batch.is_ok()) return;
  for (const StreamEntry& entry : batch->entries) {
    if (entry.version <= last_metadata_entry_version_) continue;
    last_metadata_entry_version_ = entry.version;
    const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
    if (decoded.is_ok() && decoded->delta) record_committed_delta(*decoded->delta, entry.version);
  }
}

void StorageInvariants::record_committed_delta(const MetadataDelta& delta, Version commit_version) {
  for (const MetadataChange& change : delta.changes) {
    if (const auto* removal = std::get_if<RemoveTeam>(&change)) {
      teams_[removal->team].min_member_count = 0;
    } else if (const auto* salvage = std::get_if<Salvage>(&change)) {
      for (const TeamId id : salvage->abandoned_teams) teams_[id].min_member_count = 0;
    } else if (const auto* update = std::get_if<PutTeam>(&change)) {
      TeamHistory& team = teams_[update->team.id];
      team.min_member_count = std::min(team.min_member_count, update->team.members.size());
      std::vector<NodeId> unreleased_nodes = list_unreleased_nodes(update->team.members);
      if (is_member_transfer(delta, team.committed_members, update->team)) {
        team.transfer_survivors = std::move(unreleased_nodes);
        team.transfer_end_version = std::numeric_limits<Version>::max();
      } else if (unreleased_nodes.size() > team.transfer_survivors.size()) {
        team.transfer_end_version = std::min(team.transfer_end_version, commit_version);
      }
      team.committed_members = update->team.members;
    }
  }
}

void StorageInvariants::record_report(const NodeReport& report) {
  if (!report.storage.has_value() || report.storage->team == kNoTeam) return;
  const Version version = report.storage->retained_version;
  TeamHistory& team = teams_[report.storage->team];
  Version& max_durable_version = team.max_durable_versions[report.node.id];
  max_durable_version = std::max(max_durable_version, report.storage->durable_version);
  if (version == 0) return;
  team.first_version = std::min(team.first_version, version);
  Version& max_version = team.max_retained_versions[report.node.id];
  max_version = std::max(max_version, version);
}

void StorageInvariants::check_batch_duration(Process& process) {
  constexpr Duration kMaxBatchDuration = 3s;
  const Duration now = process.get_world().get_time();
  const DiskDevice& device = process.get_device();
  const Duration batch_duration =
      process.get_runtime().get_disk().get_stall_duration(DiskLane::storage_write);
  std::optional<Duration>& healthy_time = healthy_disk_times_.get_state(process);
  if (device.slowdown > 1 || device.stalled_until > now) return healthy_time.reset();
  if (healthy_time < now - batch_duration) healthy_time = now;
  if (now - std::max(*healthy_time, device.stalled_until) <= kMaxBatchDuration) return;
  violations_.add("storage: {} has been writing one batch for {:.1f} s on a healthy disk",
                  process.get_name(), to_seconds(batch_duration));
}

// The destination team has the other copies, and CopyInvariants counts them.
bool StorageInvariants::is_retained_by_transfer_survivors(const TeamHistory& team,
                                                          Version version) {
  return !team.transfer_survivors.empty() && version < team.transfer_end_version &&
         std::ranges::all_of(
             team.transfer_survivors,
             [&](NodeId node) {
               const auto entry = team.max_retained_versions.find(node);
               return entry != team.max_retained_versions.end() && entry->second >= version;
             });
}

void StorageInvariants::check_trim(const TappedCall<TrimMessage>& call) {
  const TrimMessage message = call.decode_request();
  const LogInvariants::Placement& log = logs_.get_placement(call.service);
  for (auto& [id, team] : teams_) {
    const Version version = message.get_trim_version(id);
    if (id % log.group_count != log.group_index || version <= team.first_version) continue;
    team.max_trim_version = std::max(team.max_trim_version, version);
    team.replica_count = log.group.replicas.size();
    const size_t copy_count = std::ranges::count_if(
        team.max_retained_versions, [&](const auto& entry) { return entry.second >= version; });
    if (copy_count < std::min(log.group.replicas.size() / 2 + 1, team.min_member_count) &&
        !is_retained_by_transfer_survivors(team, version)) {
      violations_.add("storage: {} trims through version {}, which {} members of team {} have",
                      call.process.get_name(), version, copy_count, id);
    }
  }
}

// A page that waits for the disk or for its version may fall out of the window, but not every one.
void StorageInvariants::check_page(const TappedCall<FetchPageRequest>& call) {
  constexpr size_t kMaxRefusalCount = 7;
  std::set<Duration>& refusal_times = page_refusal_times_.get_state(call.process);
  if (call.reply.kind != rpc::FrameKind::failure) return refusal_times.clear();
  const Error error = rpc::decode_error(call.reply.payload);
  // A source that has itself fetched the range later answers with the same code.
  if (error.message.find("oldest readable version") == std::string::npos) return;
  const DiskDevice& device = call.process.get_device();
  if (device.read_delay.probability > 0 || device.slowdown > 1) return;
  refusal_times.insert(call.process.get_world().get_time());
  if (refusal_times.size() <= kMaxRefusalCount) return;
  violations_.add("storage: {} refuses {} pages of moves in a row: {}", call.process.get_name(),
                  refusal_times.size(), error.to_string());
}

}  // namespace cirrus::simulator
