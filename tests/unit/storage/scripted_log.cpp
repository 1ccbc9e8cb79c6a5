#include "unit/storage/scripted_log.h"

namespace cirrus::storage {
namespace {

constexpr rpc::ServiceId kLogService = 1000;
constexpr Duration kTickInterval = 20ms;
constexpr Version kVersionsPerTick = kVersionsPerSecond / 50;
constexpr Version kRecoveryJump = 100 * kVersionsPerSecond;

}  // namespace

ScriptedLog::ScriptedLog(rpc::Transport& transport, const Address& address)
    : instance_{{1, address, "log"}, kLogService},
      tasks_(transport.get_runtime().get_scheduler()),
      service_(transport, kLogService) {
  add_generation(0, 0);
  service_.add_handler(this, &ScriptedLog::handle_subscribe);
  tasks_.spawn(append_empty_versions());
}

Version ScriptedLog::append_mutations(const std::vector<MutationView>& mutations) {
  std::map<StreamId, Bytes> payloads;
  for (const MutationView& mutation : mutations) {
    const KeyRange range = mutation.type == MutationType::clear_range
                               ? KeyRange{Bytes(mutation.key), Bytes(mutation.value)}
                               : make_single_key_range(mutation.key);
    for (const auto shard : metadata_.get_shards().find_intersecting(range.begin, range.end)) {
      for (const TeamId team : {shard.value.owner, shard.value.destination}) {
        Writer writer(payloads[team]);
        mutation.encode(writer);
      }
    }
  }
  return append_payloads(payloads);
}

Version ScriptedLog::append_delta(std::vector<MetadataChange> changes) {
  const MetadataDelta delta{metadata_.get_version(), std::move(changes)};
  std::vector<AddressedControl> controls;
  metadata_.apply(delta, version_ + 1, &controls);
  std::map<StreamId, Bytes> payloads{{kMetadataDeltaStream, serialize(MetadataStreamEntry{delta})}};
  for (const AddressedControl& entry : controls) {
    Writer writer(payloads[entry.team]);
    MutationView{MutationType::control, {}, serialize(entry.control)}.encode(writer);
  }
  return append_payloads(payloads);
}

Version ScriptedLog::append_payloads(const std::map<StreamId, Bytes>& payloads) {
  ++version_;
  for (const auto& [stream, payload] : payloads) streams_[stream][version_] = payload;
  if (is_committing_) committed_version_ = version_;
  changed_.notify_all();
  return version_;
}

void ScriptedLog::resume_commits() {
  is_committing_ = true;
  append_payloads({});
}

void ScriptedLog::recover(Version recovery_version) {
  for (auto& [stream, entries] : streams_) {
    entries.erase(entries.upper_bound(recovery_version), entries.end());
  }
  metadata_ = {};
  for (const auto& [version, payload] : streams_[kMetadataDeltaStream]) {
    metadata_.apply(*deserialize<MetadataStreamEntry>(payload)->delta, version);
  }
  add_generation(committed_version_, recovery_version);
  resume_commits();
}

void ScriptedLog::add_generation(Version begin_version, Version recovery_version) {
  version_ = recovery_version + kRecoveryJump;
  view_.state.generations.push_back(
      {++view_.id.ballot, begin_version, recovery_version, version_, {LogGroup{{instance_}}}});
  view_.state.recent_jumps.push_back({recovery_version, version_});
}

StreamBatch ScriptedLog::read_batch(const SubscribeRequest& request) const {
  Version end_version =
      request.end_version.value_or(request.is_committed_only ? committed_version_ : version_);
  if (limits_.contains(request.stream)) {
    end_version = std::min(end_version, limits_.at(request.stream));
  }
  StreamBatch batch{{}, std::max(end_version, request.position), committed_version_};
  if (!streams_.contains(request.stream)) return batch;
  const auto& entries = streams_.at(request.stream);
  for (auto entry = entries.upper_bound(request.position);
       entry != entries.end() && entry->first <= batch.end_version; ++entry) {
    batch.entries.push_back({entry->first, entry->second});
  }
  return batch;
}

Task<> ScriptedLog::handle_subscribe(SubscribeRequest request,
                                     rpc::StreamWriter<StreamBatch> writer) {
  const ViewId view_id = view_.id;
  while (view_.id == view_id && !writer.is_closed()) {
    if (request.stream >= kFirstTeamId && request.position < trim_version_) {
      co_return writer.fail({ErrorCode::stream_trimmed});
    }
    const StreamBatch batch = read_batch(request);
    writer.write(batch);
    request.position = batch.end_version;
    co_await changed_.wait();
  }
}

Task<> ScriptedLog::append_empty_versions() {
  while (true) {
    co_await sleep_for(kTickInterval);
    version_ += kVersionsPerTick;
    append_payloads({});
  }
}

}  // namespace cirrus::storage
