#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "cluster/streams/stream_cursor.h"
#include "protocol/sequencer_messages.h"
#include "roles/log/log.h"
#include "rpc/service.h"
#include "simulator/world.h"

namespace cirrus::simulator {

inline constexpr StreamId kStream = kFirstTeamId;
inline constexpr StreamId kOtherStream = kFirstTeamId + 1;

using Entries = std::map<Version, Bytes>;

// A process that runs only a LogHost.
class LogNode {
 public:
  LogNode(World& world, size_t index, const LogOptions& options);

  // Restarts the process, and returns once its logs are open.
  void restart();

  Task<Status> recruit_log(RecruitLogRequest request);

  // Both require that the node has exactly one log.
  RoleHealth get_health() const;
  double get_metric(std::string_view name) const;

  std::vector<std::string> list_files(std::string_view name_part) const;

  Process& process;
  NodeInfo info;
  ViewHolder* views = nullptr;
  LogHost* host = nullptr;
  // Takes effect at the next start. A retirement needs the metadata, which lists no team here.
  bool should_follow_metadata = false;

 private:
  void start();

  LogOptions options_;
};

// Applies a cursor's batches as a storage node does.
struct StreamReader {
  Entries entries;
  Version position = 0;
  Version known_committed_version = 0;
  size_t batch_count = 0;
  size_t rollback_count = 0;
  std::optional<Error> error;
  StreamCursor* cursor = nullptr;  // Valid until `error` is set.
};

// Log nodes, and a driver process that plays the proxy, the sequencer, the controller and the
// readers.
class LogFixture : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 6;
  static constexpr Version kRecoveryJump = 1'000'000;

  LogFixture();
  ~LogFixture() override { world_.shut_down(); }

  // Recruits a generation with one group for each list of node indexes. It copies
  // (begin_version, recovery_version] from the published generation.
  Generation recruit_generation(const std::vector<std::vector<size_t>>& groups,
                                Version begin_version = 0, Version recovery_version = 0);
  RecruitLogRequest make_recruit_request(const Generation& generation, size_t group_index,
                                         const RoleInstance& instance) const;
  void publish_generation(const Generation& generation);
  void publish_view();
  // Restarts the nodes so that they can confirm retirements. Call it before the first recruitment.
  void follow_metadata();
  void start_first_generation() { publish_generation(recruit_generation({{0, 1, 2}})); }

  const Generation& get_generation() const { return view_.get_generation(); }
  const RoleInstance& get_replica(size_t index) const {
    return get_generation().log_groups[0].replicas[index];
  }

  // Returns the next record of the chain, which names the last committed version.
  LogRecord make_record(std::vector<StreamPayload> payloads);
  void send_record(const LogRecord& record, const RoleInstance& replica);
  void send_record(const LogRecord& record);

  // Returns once every log of the generation has made the last record durable.
  void wait_for_commit();
  void commit_record(std::vector<StreamPayload> payloads);

  // Commits records with an entry in kStream and in kOtherStream.
  void commit_records(size_t record_count, size_t payload_bytes = 100);

  Result<FenceReply> fence_log(const RoleInstance& replica);
  void trim_logs(Version version);
  StreamReader& start_reader(StreamId stream, Version position, StreamCursorOptions options = {});

  // Waits for the reader to reach the last record, and compares its entries with those sent.
  void expect_complete_stream(const StreamReader& reader, StreamId stream);

  template <typename Request>
  Result<typename Request::Reply> call_log(const RoleInstance& replica, const Request& request) {
    return world_.run(driver_, make_task<Result<typename Request::Reply>>(
                                   transport_.call(replica.get_endpoint(), request)));
  }

  World world_{1};
  LogOptions options_;  // Change it before the first recruitment.
  std::deque<LogNode> nodes_;
  Process& driver_;
  rpc::Transport& transport_;
  ViewHolder& views_;
  ClusterView view_;

  Version last_version_ = 0;
  Version committed_version_ = 0;
  std::map<rpc::ServiceId, Version> durable_versions_;
  std::map<StreamId, Entries> sent_entries_;

 private:
  void start_nodes();
  void handle_durable_version(const DurableVersionMessage& message) {
    durable_versions_[message.log] = message.durable_version;
  }

  std::deque<StreamReader> readers_;
  GenerationId last_generation_id_ = 0;
};

}  // namespace cirrus::simulator
