#include "simulator/checks/log_invariants.h"

#include <ranges>

#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

// Longer than a write or a deletion takes on a healthy disk.
constexpr Duration kRecheckDelay = 15ms;

// A check reads all of a log, so only one in this many fenced logs gets it, and each restarted one.
constexpr uint64_t kSamplingInterval = 4;

// Deletes the segments that a trim through `version` releases.
Status finish_trim(const log_role::LogDirectory& directory, Version version) {
  const Result<std::vector<uint64_t>> numbers = directory.list_segments();
  CIRRUS_RETURN_IF_ERROR(numbers);
  bool is_released = false;
  for (const uint64_t number : std::views::reverse(*numbers)) {
    if (is_released) {
      CIRRUS_RETURN_IF_ERROR(directory.remove_segment(number));
      continue;
    }
    const Result<std::unique_ptr<File>> file = directory.open_segment(number);
    CIRRUS_RETURN_IF_ERROR(file);
    log_role::FrameReader reader(**file, directory.get_segment_key(number), kKibibyte);
    const Result<std::optional<log_role::FrameInfo>> frame = reader.read_frame_info(0);
    CIRRUS_RETURN_IF_ERROR(frame);
    is_released = frame->has_value() && (*frame)->directory.previous_version <= version;
    if (is_released && number != numbers->front())
      CIRRUS_RETURN_IF_ERROR(directory.write_trim_point((*frame)->directory.previous_version));
  }
  return {};
}

}  // namespace

LogInvariants::LogInvariants(MessageTap& tap, Violations& violations) : violations_(violations) {
  tap.subscribe(TapPoint::request_sent, this, &LogInvariants::check_recruitment);
  tap.subscribe(TapPoint::reply_sent, this, &LogInvariants::check_start_record);
  tap.subscribe(TapPoint::reply_sent, this, &LogInvariants::check_fence_reply);
  tap.subscribe(TapPoint::reply_received, this, &LogInvariants::record_fence_reply);
  tap.subscribe(TapPoint::request_received, this, &LogInvariants::record_forced_recovery);
  tap.subscribe(TapPoint::request_received, this, &LogInvariants::check_trim);
  tap.subscribe(TapPoint::request_received, this, &LogInvariants::record_shortage);
  tap.subscribe(TapPoint::reply_sent, this, &LogInvariants::check_grant);
}

void LogInvariants::record_shortage(const TappedCall<DurableVersionMessage>& call) {
  const DurableVersionMessage message = call.decode_request();
  auto& shortage_versions = nodes_.get_state(call.process).shortage_versions;
  if (message.has_space_shortage) {
    shortage_versions.try_emplace({call.service, message.log}, message.durable_version);
  } else {
    shortage_versions.erase({call.service, message.log});
  }
}

// A later committed version proves that the sequencer has handled the report of the shortage.
void LogInvariants::check_grant(const TappedCall<OpenProxySessionRequest>& call) {
  for (const auto& [services, version] : nodes_.get_state(call.process).shortage_versions) {
    if (services.first != call.service) continue;
    const Result<SessionUpdate> update = call.decode_item();
    const BatchGrant* batch = update.is_ok() ? std::get_if<BatchGrant>(&update->event) : nullptr;
    if (batch == nullptr || batch->grant.is_growth_paused) return;
    if (update->committed_version <= version) continue;
    violations_.add("log: version {} may grow the database, but a log has lacked space since {}",
                    batch->grant.version, version);
  }
}

void LogInvariants::record_forced_recovery(const TappedCall<AcceptRecoveryPlanRequest>& call) {
  forced_generations_.insert(call.decode_request().generation);
}

void LogInvariants::check_recruitment(const TappedCall<RecruitLogRequest>& call) {
  const RecruitLogRequest request = call.decode_request();
  const std::vector<LogGroup>& groups = request.generation.log_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const RoleInstance& log : groups[index].replicas) {
      placements_[log.service] = {request.generation.id, index, groups.size(), groups[index]};
      trim_limits_.emplace(log.service, request.generation.begin_version);
    }
  }
  const FenceReplies& replies = nodes_.get_state(call.process).received_replies;
  for (const TailSource& source : request.tail_sources) {
    const Placement& placement = get_placement(source.replicas.at(0).service);
    if (forced_generations_.contains(placement.generation)) continue;
    size_t reply_count = 0;
    bool has_absent_log = false;
    bool has_continuous_log = false;
    for (const RoleInstance& log : placement.group.replicas) {
      has_absent_log |= !nodes_.get_state(call.process).present_logs.contains(log.service);
      const auto reply = replies.find(log.service);
      if (reply == replies.end()) continue;
      ++reply_count;
      has_continuous_log |= !reply->second.has_restarted;
    }
    if (has_continuous_log) continue;
    if (!has_absent_log && 2 * reply_count > placement.group.replicas.size()) continue;
    violations_.add("log: {} recovers generation {} from {} restarted log of group {}",
                    call.process.get_name(), placement.generation, reply_count,
                    placement.group_index);
  }
}

void LogInvariants::check_start_record(const TappedCall<RecruitLogRequest>& call) {
  const RecruitLogRequest request = call.decode_request();
  if (!call.decode_reply().is_ok()) return;
  check_files(call.process, request.instance.service, request.generation.start_version,
              "its recruitment");
}

void LogInvariants::check_fence_reply(const TappedCall<FenceRequest>& call) {
  const Result<FenceReply> reply = call.decode_reply();
  if (!reply.is_ok() || reply->is_damaged) return;
  const auto [entry, is_first] =
      nodes_.get_state(call.process).sent_replies.emplace(call.service, *reply);
  if (!is_first && entry->second.is_verification_pending == reply->is_verification_pending) return;
  entry->second.is_verification_pending = reply->is_verification_pending;
  if (reply->has_restarted) {
    check_files(call.process, call.service, reply->durable_version, "its fence reply");
  } else if (call.service % kSamplingInterval == 0) {
    check_files_later(call.process, call.service, reply->durable_version, "its fence reply");
  }
}

void LogInvariants::record_fence_reply(const TappedCall<FenceRequest>& call) {
  const Result<FenceReply> reply = call.decode_reply();
  if (!reply.is_ok()) return;
  nodes_.get_state(call.process).present_logs.insert(call.service);
  if (reply->is_damaged) return;
  // A recovery may still use the reply of a log that has restarted since.
  FenceReply& first_reply =
      nodes_.get_state(call.process).received_replies.emplace(call.service, *reply).first->second;
  first_reply.has_restarted &= reply->has_restarted;
}

// Files that lack the versions above their known committed version count as damaged.
void LogInvariants::check_trim(const TappedCall<TrimMessage>& call) {
  // The metadata is never spilled, so its trim version is that of the segments.
  const Version version = call.decode_request().get_trim_version(kMetadataDeltaStream);
  Version& trim_limit = trim_limits_[call.service];
  trim_limit = std::max(trim_limit, version);
  NodeState& node = nodes_.get_state(call.process);
  const auto reply = node.sent_replies.find(call.service);
  if (reply == node.sent_replies.end()) return;
  if (version <= reply->second.known_committed_version) return;
  if (!node.checked_trimmed_logs.insert(call.service).second) return;
  check_files_later(call.process, call.service, reply->second.durable_version, "a trim");
}

void LogInvariants::check_files_later(Process& process, rpc::ServiceId log, Version last_version,
                                      std::string_view occasion) {
  const size_t start_count = process.get_start_count();
  process.get_world().call_after(kRecheckDelay, [=, this, &process] {
    if (!process.is_running() || process.get_start_count() != start_count) return;
    check_files(process, log, last_version, occasion);
  });
}

void LogInvariants::check_files(Process& process, rpc::ServiceId log, Version last_version,
                                std::string_view occasion) {
  if (process.is_disk_damaged_since_start()) return;
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  const log_role::LogDirectory directory(file_system, {get_placement(log).generation, log});
  const DiskImage& image = process.get_device().image;
  // The log has been deleted, or its deletion has begun.
  if (image.find(directory.get_path() + "/manifest") == nullptr) return;
  device.image = image.clone_durable(directory.get_path());
  const FenceReplies& replies = nodes_.get_state(process).sent_replies;
  // Such a reply states nothing about damage before the tail.
  const bool is_tail_only = replies.contains(log) && replies.at(log).is_verification_pending;
  const auto scan_files = is_tail_only ? log_role::scan_log_tail : log_role::scan_log;
  Result<log_role::ScannedLog> scanned = scan_files(directory, kMebibyte);
  // A log does not verify the segments that it has trimmed, and deletes them in the background.
  if (scanned.is_ok() && scanned->damage.has_value() && scanned->trim_point < trim_limits_[log] &&
      finish_trim(directory, trim_limits_[log]).is_ok()) {
    scanned = scan_files(directory, kMebibyte);
  }
  if (!scanned.is_ok() || scanned->damage.has_value()) {
    const Error& error = scanned.is_ok() ? *scanned->damage : scanned.get_error();
    violations_.add("log: after {}, a log of {} is unusable: {}", occasion, process.get_name(),
                    error.to_string());
  } else if (scanned->index.get_last_version() != last_version) {
    violations_.add("log: after {}, a log of {} is durable through version {}; it reported {}",
                    occasion, process.get_name(), scanned->index.get_last_version(), last_version);
  } else if (scanned->trim_point > trim_limits_[log]) {
    violations_.add("log: after {}, a log of {} has trim_point {}; its highest trim was {}",
                    occasion, process.get_name(), scanned->trim_point, trim_limits_[log]);
  }
}

}  // namespace cirrus::simulator
