#include "roles/sequencer/version_chain.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::sequencer {

namespace {

constexpr Duration kVersionDuration = Duration(1s) / kVersionsPerSecond;

}  // namespace

VersionChain::VersionChain(const Generation& generation, Version max_versions_in_flight,
                           Instant now)
    : log_group_count_(generation.log_groups.size()),
      max_versions_in_flight_(max_versions_in_flight),
      granted_version_(generation.start_version),
      committed_version_(generation.start_version),
      last_delta_version_(generation.start_version),
      granted_time_(now) {
  for (size_t index = 0; index < log_group_count_; ++index) {
    for (const RoleInstance& log : generation.log_groups[index].replicas) {
      logs_[log.service] = {log.node.id, index, generation.start_version};
    }
  }
}

Version VersionChain::get_version_step(Instant now) const {
  return std::max<Version>(1, (now - granted_time_) / kVersionDuration);
}

Version VersionChain::get_next_version(Instant now) const {
  return std::min(granted_version_ + std::min(get_version_step(now), kMaxVersionStep),
                  get_version_limit());
}

VersionGrant VersionChain::grant_version(uint32_t proxy_index, BatchKind kind, Instant now) {
  CIRRUS_ASSERT(can_grant());
  const Version previous_version = std::exchange(granted_version_, get_next_version(now));
  granted_time_ += get_version_step(now) * kVersionDuration;
  if (!can_grant()) CIRRUS_PROBE("versions in flight reach their limit");
  if (kind == BatchKind::delta) last_delta_version_ = granted_version_;
  open_batches_.push_back({granted_version_, proxy_index, kind});
  return {previous_version, granted_version_};
}

std::vector<OpenBatch> VersionChain::record_durable_version(rpc::ServiceId log, Version version,
                                                            bool is_writing) {
  const auto reporter = logs_.find(log);
  if (reporter == logs_.end()) return {};
  reporter->second.durable_version = std::max(reporter->second.durable_version, version);
  reporter->second.is_writing = is_writing;

  Version durable_version = granted_version_;
  for (const auto& [service, progress] : logs_) {
    durable_version = std::min(durable_version, progress.durable_version);
  }
  std::vector<OpenBatch> committed_batches;
  while (!open_batches_.empty() && open_batches_.front().version <= durable_version) {
    committed_version_ = open_batches_.front().version;
    committed_batches.push_back(open_batches_.front());
    open_batches_.pop_front();
  }
  return committed_batches;
}

std::vector<NodeId> VersionChain::find_lagging_logs() const {
  std::vector<NodeId> nodes;
  for (const auto& [service, progress] : logs_) {
    if (progress.durable_version <= committed_version_) nodes.push_back(progress.node);
  }
  if (nodes.size() == logs_.size()) nodes.clear();
  return nodes;
}

bool VersionChain::is_waiting_for_disks() const {
  std::vector<bool> is_group_waiting(log_group_count_, true);
  for (const auto& [service, progress] : logs_) {
    if (!progress.is_writing || progress.durable_version > committed_version_) {
      is_group_waiting[progress.group_index] = false;
    }
  }
  return std::ranges::count(is_group_waiting, true) > 0;
}

}  // namespace cirrus::sequencer
