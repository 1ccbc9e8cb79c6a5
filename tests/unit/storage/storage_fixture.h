#pragma once

#include <gtest/gtest.h>

#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "roles/storage/storage.h"
#include "simulator/world.h"
#include "unit/storage/scripted_log.h"

namespace cirrus::storage {

inline constexpr TeamId kTeam = kFirstTeamId;
inline constexpr TeamId kOtherTeam = kFirstTeamId + 1;

// Storage roles on the simulated world, behind a ScriptedLog. Nodes 0 and 1 form kTeam, which owns
// all keys, nodes 2 and 3 form kOtherTeam, and node 4 is a spare. Keys are relative to one tenant.
class StorageFixture : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 5;
  // Long enough for a committed version to leave the read window and reach the engine.
  static constexpr Duration kPersistenceDelay = 7s;

  struct Node {
    simulator::Process* process = nullptr;
    NodeInfo info;
    ViewHolder* views = nullptr;
    StorageRole* role = nullptr;
  };

  StorageFixture();
  ~StorageFixture() override { world_.shut_down(); }

  // Call it after changing options_ or open_engine_.
  void start_cluster();
  void restart_node(size_t index);
  void recover(Version recovery_version);
  Version assign_members(TeamId team, const std::vector<size_t>& node_indexes);

  // Persists all that is written, and restarts the node so that its next reads need the disk.
  void empty_cache(size_t index);

  Version write(MutationType type, BytesView key, BytesView value = {});
  Version set(BytesView key, BytesView value) { return write(MutationType::set, key, value); }

  template <typename Request>
  Future<Result<typename Request::Reply>> start_call(size_t index, const Request& request) {
    using Outcome = Result<typename Request::Reply>;
    auto call = transport_.call(nodes_[index].info.get_storage_endpoint(), request);
    return world_.start(client_, make_task<Outcome>(std::move(call)));
  }

  template <typename Value>
  Value wait_for_result(const Future<Value>& future) {
    const bool is_ready = world_.run_until([&] { return future.is_ready(); }, 30s);
    CIRRUS_ASSERT(is_ready, "no result within 30 s");
    return future.get_value();
  }

  template <typename Request>
  Result<typename Request::Reply> call(size_t index, const Request& request) {
    return wait_for_result(start_call(index, request));
  }

  GetRangeRequest make_scan(Version version) const { return {{tenant_, version}, {"", "\xff"}}; }

  // These return the value or "absent", the rows as "key=value key=value", or the error's name.
  std::string get(size_t index, BytesView key, Version version);
  std::string get(size_t index, BytesView key) { return get(index, key, log_.get_version()); }
  std::string scan(size_t index) { return describe(call(index, make_scan(log_.get_version()))); }
  static std::string describe(const Result<GetValueReply>& reply);
  static std::string describe(const Result<GetRangeReply>& reply);

  double get_metric(size_t index, std::string_view name) const;

  simulator::World world_{1};
  simulator::Process& client_;
  rpc::Transport& transport_;
  ScriptedLog& log_;
  std::array<Node, kNodeCount> nodes_;
  StorageOptions options_;
  EngineOpener open_engine_;
  TenantId tenant_ = make_tenant_id(kOutcomeBucketCount);
};

}  // namespace cirrus::storage
