#include "roles/log/tail_copy.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/peer_selector.h"
#include "protocol/link_messages.h"
#include "roles/log/log_entries.h"
#include "runtime/combinators.h"

namespace cirrus::log_role {
namespace {

// Each round over the replicas of a group doubles the timeout.
constexpr size_t kRoundCount = 4;
constexpr Duration kAvoidanceTime = 10min;  // Longer than all rounds.

// The controller has reached each replica, but this node's link to one may be cut or slow.
Task<rpc::ServiceId> find_nearest_replica(rpc::Transport& transport,
                                          const std::vector<rpc::Endpoint>& replicas,
                                          Duration timeout) {
  CallSet<rpc::ServiceId, rpc::Empty> pings(transport.get_runtime(), timeout);
  for (const rpc::Endpoint& replica : replicas) {
    pings.add(replica.service, transport.call({replica.address, kLinkService}, PingRequest{}));
  }
  while (const auto ping = co_await pings.read_next()) {
    if (ping->result.is_ok()) co_return ping->key;
  }
  co_return replicas.front().service;
}

Task<Result<std::vector<LogEntry>>> fetch_from_group(rpc::Transport& transport,
                                                     std::vector<rpc::Endpoint> replicas,
                                                     EntryQuery query, Duration timeout) {
  rpc::ServiceId nearest_replica = 0;
  if (query.position < query.end_version && replicas.size() > 1) {
    nearest_replica = co_await find_nearest_replica(transport, replicas, timeout);
  }
  const auto is_distant = [&](const rpc::Endpoint& replica) {
    return replica.service != nearest_replica;
  };
  PeerSelector selector(kAvoidanceTime);
  const Runtime& runtime = transport.get_runtime();
  std::vector<LogEntry> entries;
  Error last_error{ErrorCode::invalid_argument, "the tail source has no replica"};
  for (size_t failure_count = 0; query.position < query.end_version;) {
    if (failure_count == kRoundCount * replicas.size()) {
      co_return make_error(ErrorCode::unavailable, "no replica serves versions ({}, {}]: {}",
                           query.position, query.end_version, last_error.to_string());
    }
    const rpc::Endpoint& replica =
        *selector.choose_peer(replicas, &rpc::Endpoint::service, is_distant, runtime.get_time());
    auto call = transport.call(replica, ReadTailRequest{query});
    Result<EntryPage> page =
        co_await call.get_result(apply_backoff(timeout, failure_count / replicas.size()));
    if (!page.is_ok()) {
      CIRRUS_PROBE("tail copy fails over to another replica");
      last_error = page.get_error();
      selector.record_failure(replica.service, runtime.get_time());
      ++failure_count;
      continue;
    }
    std::ranges::move(page->entries, std::back_inserter(entries));
    query.position = page->end_version;
  }
  co_return entries;
}

}  // namespace

Task<Result<std::vector<LogRecord>>> fetch_initial_records(rpc::Transport& transport,
                                                           const LogOptions& options,
                                                           const RecruitLogRequest& request) {
  const Generation& generation = request.generation;
  const auto group_count = static_cast<uint32_t>(generation.log_groups.size());
  const EntryQuery query{
      {group_count, request.group_index}, generation.begin_version, generation.recovery_version};

  // Streams map to groups by remainder, so an old and a new group share streams only if their
  // indexes agree modulo the greatest common divisor of the two group counts. Disk format 1 kept
  // the metadata snapshots in another group.
  const bool has_metadata =
      request.group_index == get_log_group_index(kMetadataDeltaStream, group_count);
  const size_t stride =
      has_metadata ? 1 : std::gcd(request.tail_sources.size(), size_t{group_count});
  std::vector<Task<Result<std::vector<LogEntry>>>> fetches;
  for (size_t index = request.group_index % stride; index < request.tail_sources.size();
       index += stride) {
    fetches.push_back(fetch_from_group(transport, request.tail_sources[index].replicas, query,
                                       options.tail_read_timeout));
  }
  std::vector<Result<std::vector<LogEntry>>> results = co_await run_all(std::move(fetches));

  std::map<Version, std::vector<StreamPayload>> payloads_by_version;
  for (Result<std::vector<LogEntry>>& entries : results) {
    CIRRUS_CO_RETURN_IF_ERROR(entries);
    for (LogEntry& entry : *entries) {
      payloads_by_version[entry.version].push_back({entry.stream, std::move(entry.payload)});
    }
  }
  std::vector<LogRecord> records;
  Version previous_version = generation.begin_version;
  for (auto& [version, payloads] : payloads_by_version) {
    std::ranges::sort(payloads, {}, &StreamPayload::stream);
    records.push_back({previous_version, version, generation.begin_version, std::move(payloads)});
    previous_version = version;
  }
  // Nobody reads or fences this log before its generation is published, which commits the start
  // version. So the record may already name itself as known committed.
  records.push_back({previous_version, generation.start_version, generation.start_version, {}});
  co_return records;
}

}  // namespace cirrus::log_role
