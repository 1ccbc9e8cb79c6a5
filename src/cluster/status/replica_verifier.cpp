#include "cluster/status/replica_verifier.h"

#include <algorithm>
#include <map>
#include <set>

#include "cluster/register/controller_discovery.h"
#include "protocol/controller_messages.h"
#include "protocol/proxy_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/view_messages.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kFileTimeout = 60s;
constexpr Duration kRetryDelay = 200ms;

bool is_same_digest(const RangeDigestReply& left, const RangeDigestReply& right) {
  return left.end_key == right.end_key && left.row_count == right.row_count &&
         left.digest == right.digest;
}

std::map<NodeId, NodeInfo> collect_replicas(const std::vector<ShardReplicas>& shards) {
  std::map<NodeId, NodeInfo> nodes;
  for (const ShardReplicas& shard : shards) {
    for (const NodeInfo& node : shard.replicas) nodes.emplace(node.id, node);
  }
  return nodes;
}

class ReplicaVerifier {
 public:
  ReplicaVerifier(rpc::Transport& transport, ClusterFile cluster_file, VerifyOptions options)
      : transport_(transport),
        discovery_(transport, std::move(cluster_file)),
        options_(std::move(options)) {}

  Task<Result<VerifyReport>> verify_cluster() {
    Result<std::vector<ShardReplicas>> shards = co_await list_all_shards();
    CIRRUS_CO_RETURN_IF_ERROR(shards);
    TaskGroup tasks(transport_.get_runtime().get_scheduler());
    for (const auto& [id, node] : collect_replicas(*shards)) tasks.spawn(verify_files(node));
    co_await tasks.join();
    for (ShardReplicas& shard : *shards) {
      co_await tasks.wait_until_at_most(std::max(options_.concurrent_shard_count, 1U) - 1);
      if (!has_damaged_replica(shard)) tasks.spawn(verify_shard(std::move(shard)));
    }
    co_await tasks.join();
    co_return std::move(report_);
  }

 private:
  Instant get_deadline() const {
    return transport_.get_runtime().get_time() + options_.range_timeout;
  }

  // Such a replica answers nothing until it is repaired.
  bool has_damaged_replica(const ShardReplicas& shard) const {
    return std::ranges::any_of(
        shard.replicas, [this](const NodeInfo& node) { return damaged_nodes_.contains(node.id); });
  }

  Task<Result<std::vector<ShardReplicas>>> list_all_shards() {
    std::vector<ShardReplicas> all_shards;
    Instant deadline = get_deadline();
    for (Bytes position; position < kAbsoluteKeyEnd;) {
      Result<std::vector<ShardReplicas>> shards = co_await list_shards(position);
      if (!shards.is_ok()) {
        const bool is_late = transport_.get_runtime().get_time() >= deadline;
        if (is_late || shards.has_error(ErrorCode::permission_denied)) co_return shards.get_error();
        co_await sleep_for(kRetryDelay);
        continue;
      }
      for (ShardReplicas& shard : *shards) {
        shard.range.begin = std::exchange(position, shard.range.end);
        all_shards.push_back(std::move(shard));
      }
      deadline = get_deadline();
    }
    co_return all_shards;
  }

  Task<> verify_files(NodeInfo node) {
    const Status status = co_await request_file_verifications(node);
    if (status.is_ok()) co_return;
    std::string text = fmt::format("the files of replica {}: {}", node.address.to_string(),
                                   status.get_error().to_string());
    if (status.has_error(ErrorCode::data_corrupt)) {
      damaged_nodes_.insert(node.id);
      co_return report_.damaged_replicas.push_back(std::move(text));
    }
    const Result<std::vector<ShardReplicas>> shards = co_await list_all_shards();
    const bool has_left_team = shards.is_ok() && !collect_replicas(*shards).contains(node.id);
    if (!has_left_team) report_.unverified_ranges.push_back(std::move(text));
  }

  Task<Status> request_file_verifications(const NodeInfo& node) {
    Instant deadline = get_deadline();
    for (VerifyFileRequest request;;) {
      auto call = transport_.call(node.get_storage_endpoint(), request);
      const Result<VerifyFileReply> reply = co_await call.get_result(kFileTimeout);
      if (!reply.is_ok()) {
        const bool is_late = transport_.get_runtime().get_time() >= deadline;
        if (is_late || reply.has_error(ErrorCode::data_corrupt)) co_return reply.get_error();
        co_await sleep_for(kRetryDelay);
        continue;
      }
      report_.file_bytes += reply->byte_count;
      if (options_.on_progress) options_.on_progress(report_);
      if (reply->next_position == 0) co_return Status();
      request.position = reply->next_position;
      deadline = get_deadline();
    }
  }

  // Also learns the current read version proxies.
  Task<Result<std::vector<ShardReplicas>>> list_shards(Bytes begin_key) {
    const Result<Address> address = co_await discovery_.find_controller();
    CIRRUS_CO_RETURN_IF_ERROR(address);
    const rpc::Endpoint controller{*address, kControllerService};
    auto views = transport_.open_stream({*address, kClientViewService}, WatchClientViewRequest{});
    Result<ClientView> view = co_await views.read_next(kRequestTimeout);
    CIRRUS_CO_RETURN_IF_ERROR(view);
    proxies_ = std::move(view->read_version_proxies);
    auto call = transport_.call(controller, ListShardsRequest{std::move(begin_key)});
    Result<ListShardsReply> reply = co_await call.get_result(kRequestTimeout);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    if (reply->shards.empty()) co_return make_error(ErrorCode::unavailable, "no shard is listed");
    co_return std::move(reply->shards);
  }

  // The range may be split or moved meanwhile, so each failure locates its next key again.
  Task<> verify_shard(ShardReplicas location) {
    KeyRange remaining = location.range;
    Instant deadline = get_deadline();
    while (!remaining.is_empty()) {
      Result<Bytes> end_key = co_await verify_chunk(remaining.intersect(location.range), location);
      if (end_key.is_ok()) {
        remaining.begin = *std::move(end_key);
        deadline = get_deadline();
        if (remaining.is_empty() || location.range.contains(remaining.begin)) continue;
      } else if (transport_.get_runtime().get_time() >= deadline) {
        report_.unverified_ranges.push_back(
            fmt::format("{}: {}", remaining.to_string(), end_key.get_error().to_string()));
        break;
      } else {
        co_await sleep_for(kRetryDelay);
      }
      Result<std::vector<ShardReplicas>> shards = co_await list_shards(remaining.begin);
      if (shards.is_ok()) location = std::move(shards->front());
    }
    ++report_.shard_count;
    if (options_.on_progress) options_.on_progress(report_);
  }

  // Returns the key up to which the replicas were compared.
  Task<Result<Bytes>> verify_chunk(KeyRange range, const ShardReplicas& location) {
    if (range.is_empty() || location.replicas.empty() || proxies_.empty()) {
      co_return make_error(ErrorCode::unavailable, "no ready replica or no proxy is known");
    }
    auto version_call = transport_.call(
        transport_.get_runtime().get_random().draw_element(proxies_), ReadVersionRequest{});
    const Result<ReadVersionReply> read_version = co_await version_call.get_result(kRequestTimeout);
    CIRRUS_CO_RETURN_IF_ERROR(read_version);

    const RangeDigestRequest request{range, read_version->version, options_.chunk_bytes};
    std::vector<rpc::Call<RangeDigestReply>> calls;
    calls.reserve(location.replicas.size());
    for (const NodeInfo& node : location.replicas) {
      calls.push_back(transport_.call(node.get_storage_endpoint(), request));
    }
    std::vector<RangeDigestReply> digests;
    for (size_t index = 0; index < calls.size(); ++index) {
      Result<RangeDigestReply> digest = co_await calls[index].get_result(kRequestTimeout);
      if (!digest.is_ok()) {
        co_return make_error(digest.get_error().code, "replica {}: {}",
                             location.replicas[index].address.to_string(),
                             digest.get_error().message);
      }
      digests.push_back(*std::move(digest));
    }
    compare_digests(request, location, digests);
    co_return std::ranges::min(digests, {}, &RangeDigestReply::end_key).end_key;
  }

  void compare_digests(const RangeDigestRequest& request, const ShardReplicas& location,
                       const std::vector<RangeDigestReply>& digests) {
    const RangeDigestReply& first = digests.front();
    report_.row_count += first.row_count;
    if (std::ranges::all_of(digests,
                            [&](const auto& other) { return is_same_digest(first, other); })) {
      return;
    }
    std::string text = fmt::format("{} of team {} differs at version {}",
                                   KeyRange{request.range.begin, first.end_key}.to_string(),
                                   location.team, request.version);
    for (size_t index = 0; index < digests.size(); ++index) {
      text += fmt::format("; {} has {} rows with digest {:016x}",
                          location.replicas[index].address.to_string(), digests[index].row_count,
                          digests[index].digest);
    }
    report_.mismatches.push_back(std::move(text));
  }

  rpc::Transport& transport_;
  ControllerDiscovery discovery_;
  VerifyOptions options_;
  std::vector<rpc::Endpoint> proxies_;
  std::set<NodeId> damaged_nodes_;
  VerifyReport report_;
};

}  // namespace

Task<Result<VerifyReport>> verify_replicas(rpc::Transport& transport, ClusterFile cluster_file,
                                           VerifyOptions options) {
  ReplicaVerifier verifier(transport, std::move(cluster_file), std::move(options));
  co_return co_await verifier.verify_cluster();
}

}  // namespace cirrus
