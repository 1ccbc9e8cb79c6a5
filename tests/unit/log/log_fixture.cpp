#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr rpc::ServiceId kSequencerService = 1000;
constexpr NodeId kDriverNode = 99;

Task<> run_reader(rpc::Transport& transport, ViewHolder& views, StreamId stream,
                  StreamCursorOptions options, StreamReader& reader) {
  StreamCursor cursor(transport, views, stream, reader.position, options);
  reader.cursor = &cursor;
  while (true) {
    Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) {
      reader.error = next.get_error();
      co_return;
    }
    if (next->rollback_version.has_value()) {
      EXPECT_GE(*next->rollback_version, std::min(reader.position, reader.known_committed_version));
      reader.position = *next->rollback_version;
      reader.entries.erase(reader.entries.upper_bound(reader.position), reader.entries.end());
      ++reader.rollback_count;
    }
    for (StreamEntry& entry : next->batch.entries) {
      EXPECT_GT(entry.version, std::exchange(reader.position, entry.version));
      reader.entries.emplace(entry.version, std::move(entry.payload));
    }
    EXPECT_GE(next->batch.end_version, std::exchange(reader.position, next->batch.end_version));
    reader.known_committed_version = next->batch.known_committed_version;
    ++reader.batch_count;
  }
}

}  // namespace

LogNode::LogNode(World& world, size_t index, const LogOptions& options)
    : process(world.add_process(fmt::format("log{}", index))),
      info{index + 1, process.get_address(), process.get_name()},
      options_(options) {
  start();
}

void LogNode::restart() {
  process.restart();
  start();
}

void LogNode::start() {
  Runtime& runtime = process.get_runtime();
  auto& transport = process.emplace<rpc::Transport>(runtime, rpc::TransportOptions{});
  EXPECT_TRUE(transport.listen(info.address).is_ok());
  views = &process.emplace<ViewHolder>();
  auto& follower = process.emplace<MetadataFollower>(
      transport, should_follow_metadata ? *views : process.emplace<ViewHolder>());
  const RoleContext context{runtime,
                            transport,
                            info,
                            1,
                            *views,
                            follower,
                            process.emplace<Condition>(),
                            process.emplace<CommitWitness>()};
  host = &process.adopt(*process.get_world().run(process, open_log_host(context, options_)));
}

Task<Status> LogNode::recruit_log(RecruitLogRequest request) {
  return host->recruit_log(std::move(request));
}

RoleHealth LogNode::get_health() const { return host->get_roles().at(0)->get_health(); }

double LogNode::get_metric(std::string_view name) const {
  const std::vector<Metric> metrics = host->get_roles().at(0)->get_metrics();
  return metrics.at(std::ranges::find(metrics, name, &Metric::name) - metrics.begin()).value;
}

std::vector<std::string> LogNode::list_files(std::string_view name_part) const {
  std::vector<std::string> paths = process.get_device().image.list_files();
  std::erase_if(paths, [&](const std::string& path) { return path.find(name_part) == path.npos; });
  return paths;
}

LogFixture::LogFixture()
    : options_{.initial_segment_bytes = 4 * kKibibyte,
               .segment_bytes = 16 * kKibibyte,
               .block_bytes = 512,
               .extent_bytes = 2 * kKibibyte},
      driver_(world_.add_process("driver")),
      transport_(driver_.emplace<rpc::Transport>(driver_.get_runtime(), rpc::TransportOptions{})),
      views_(driver_.emplace<ViewHolder>()) {
  EXPECT_TRUE(transport_.listen(driver_.get_address()).is_ok());
  driver_.emplace<rpc::Service>(transport_, kSequencerService)
      .add_handler(this, &LogFixture::handle_durable_version);
  view_.transaction_roles.sequencer = {{kDriverNode, driver_.get_address(), {}}, kSequencerService};
}

Generation LogFixture::recruit_generation(const std::vector<std::vector<size_t>>& groups,
                                          Version begin_version, Version recovery_version) {
  start_nodes();
  Generation generation{++last_generation_id_, begin_version, recovery_version,
                        last_version_ + kRecoveryJump};
  for (const std::vector<size_t>& node_indexes : groups) {
    LogGroup& group = generation.log_groups.emplace_back();
    for (const size_t index : node_indexes) {
      group.replicas.push_back({nodes_[index].info, draw_identifier(world_.get_random())});
    }
  }
  for (size_t group_index = 0; group_index < groups.size(); ++group_index) {
    for (const RoleInstance& replica : generation.log_groups[group_index].replicas) {
      LogNode& node = nodes_[replica.node.id - 1];
      const Status status = world_.run(
          node.process, node.recruit_log(make_recruit_request(generation, group_index, replica)));
      EXPECT_TRUE(status.is_ok()) << status.get_error().to_string();
    }
  }
  return generation;
}

RecruitLogRequest LogFixture::make_recruit_request(const Generation& generation, size_t group_index,
                                                   const RoleInstance& instance) const {
  RecruitLogRequest request{instance, generation, static_cast<uint32_t>(group_index),
                            view_.transaction_roles.sequencer.get_endpoint()};
  if (view_.state.generations.empty()) return request;
  for (const LogGroup& group : get_generation().log_groups) {
    TailSource& source = request.tail_sources.emplace_back();
    for (const RoleInstance& replica : group.replicas) {
      source.replicas.push_back(replica.get_endpoint());
    }
  }
  return request;
}

void LogFixture::publish_generation(const Generation& generation) {
  for (auto& [stream, entries] : sent_entries_) {
    entries.erase(entries.upper_bound(generation.recovery_version), entries.end());
  }
  last_version_ = committed_version_ = generation.start_version;
  view_.state.generations.push_back(generation);
  publish_view();
}

void LogFixture::start_nodes() {
  while (nodes_.size() < kNodeCount) nodes_.emplace_back(world_, nodes_.size(), options_);
}

void LogFixture::follow_metadata() {
  start_nodes();
  for (LogNode& node : nodes_) {
    node.should_follow_metadata = true;
    node.restart();
  }
}

void LogFixture::publish_view() {
  ++view_.id.sequence;
  views_.update(view_);
  for (LogNode& node : nodes_) {
    if (node.process.is_running()) node.views->update(view_);
  }
}

LogRecord LogFixture::make_record(std::vector<StreamPayload> payloads) {
  const Version previous_version = std::exchange(last_version_, last_version_ + 10);
  for (const StreamPayload& part : payloads)
    sent_entries_[part.stream][last_version_] = part.payload;
  return {previous_version, last_version_, committed_version_, std::move(payloads)};
}

void LogFixture::send_record(const LogRecord& record, const RoleInstance& replica) {
  transport_.send(replica.get_endpoint(), AppendMessage{record});
}

void LogFixture::send_record(const LogRecord& record) {
  const Generation& generation = get_generation();
  for (size_t index = 0; index < generation.log_groups.size(); ++index) {
    LogRecord part = record;
    std::erase_if(part.payloads, [&](const StreamPayload& payload) {
      return generation.get_group_index(payload.stream) != index;
    });
    for (const RoleInstance& replica : generation.log_groups[index].replicas) {
      send_record(part, replica);
    }
  }
}

void LogFixture::wait_for_commit() {
  for (const LogGroup& group : get_generation().log_groups) {
    for (const RoleInstance& replica : group.replicas) {
      ASSERT_TRUE(world_.run_until(
          [&] { return durable_versions_[replica.service] >= last_version_; }, 5s));
    }
  }
  committed_version_ = last_version_;
}

void LogFixture::commit_record(std::vector<StreamPayload> payloads) {
  send_record(make_record(std::move(payloads)));
  wait_for_commit();
}

void LogFixture::commit_records(size_t record_count, size_t payload_bytes) {
  for (size_t index = 0; index < record_count; ++index) {
    Bytes payload = world_.get_random().draw_bytes(payload_bytes);
    commit_record({{kStream, std::move(payload)}, {kOtherStream, serialize(last_version_)}});
  }
}

Result<FenceReply> LogFixture::fence_log(const RoleInstance& replica) {
  // The first request after a restart may meet the connection to the previous process.
  Result<FenceReply> reply = call_log(replica, FenceRequest{});
  return reply.has_error(ErrorCode::connection_failed) ? call_log(replica, FenceRequest{}) : reply;
}

void LogFixture::trim_logs(Version version) {
  for (const RoleInstance& replica : get_generation().log_groups[0].replicas) {
    transport_.send(replica.get_endpoint(), TrimMessage{version});
  }
  world_.run_for(50ms);
}

StreamReader& LogFixture::start_reader(StreamId stream, Version position,
                                       StreamCursorOptions options) {
  StreamReader& reader = readers_.emplace_back(StreamReader{.position = position});
  driver_.spawn(run_reader(transport_, views_, stream, options, reader));
  return reader;
}

void LogFixture::expect_complete_stream(const StreamReader& reader, StreamId stream) {
  EXPECT_TRUE(world_.run_until([&] { return reader.position == last_version_; }, 30s))
      << "the reader is at version " << reader.position << " of " << last_version_;
  EXPECT_EQ(reader.entries.size(), sent_entries_[stream].size());
  EXPECT_TRUE(reader.entries == sent_entries_[stream]);
}

}  // namespace cirrus::simulator
