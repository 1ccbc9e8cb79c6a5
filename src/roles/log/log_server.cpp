#include "roles/log/log_server.h"

#include "base/probe.h"
#include "protocol/log_space_messages.h"
#include "protocol/sequencer_messages.h"

namespace cirrus::log_role {
namespace {

bool is_network_error(ErrorCode code) {
  return code == ErrorCode::timed_out || code == ErrorCode::request_not_sent ||
         code == ErrorCode::connection_failed;
}

}  // namespace

LogServer::LogServer(RoleContext context, const LogOptions& options, LogId id,
                     Version start_version, std::unique_ptr<LogStore> store,
                     std::optional<rpc::Endpoint> sequencer, size_t group_count)
    : context_(context),
      options_(options),
      id_(id),
      start_version_(start_version),
      has_restarted_(!sequencer.has_value()),
      group_count_(group_count),
      store_(std::move(store)),
      reorder_buffer_(options.max_reorder_bytes),
      subscriptions_(context.runtime, options, *store_),
      service_(context.transport, id.service),
      open_tasks_(context.runtime.get_scheduler()) {
  service_.add_handler(this, &LogServer::handle_append);
  service_.add_handler(this, &LogServer::handle_await_durable);
  service_.add_handler(this, &LogServer::handle_confirm_open);
  service_.add_handler(this, &LogServer::handle_fence);
  service_.add_handler(this, &LogServer::handle_trim);
  service_.add_handler(this, &LogServer::handle_list_streams);
  service_.add_handler(this, &LogServer::handle_read_tail);
  service_.add_handler(this, &LogServer::handle_subscribe);
  service_.add_handler(&subscriptions_, &Subscriptions::record_demand);
  if (!sequencer.has_value()) return;
  open_tasks_.spawn(report_durable_versions(*sequencer));
  open_tasks_.spawn(monitor_sequencer(*sequencer));
  open_tasks_.spawn(monitor_chain());
  open_tasks_.spawn(request_early_persistence());
}

void LogServer::fence() {
  open_tasks_.cancel_all();
  reorder_buffer_.clear();
  if (store_->is_closed()) return;
  store_->close();
  context_.health_changed.notify_all();
  context_.runtime.log(Severity::info, "log_fenced", "generation {}, log {:x}, last version {}",
                       id_.generation, id_.service, store_->get_last_version());
}

bool LogServer::may_have_lost_commits(const History& history) const {
  const Version last_version = store_->get_last_version();
  // A salvage may lose any version before its recovery, by choosing an older storage copy.
  if (last_version < history.forced_timeline.start_version) return true;
  // Damage may hide any later version.
  if (store_->get_damage().has_value() && last_version < history.branch_version) return true;
  if (history.has_unseen_records(id_.service, last_version)) return true;
  // The start record calls itself committed even if its generation is never published, so a later
  // record must exist.
  const Version version = store_->get_seen_committed_version();
  if (version >= store_->get_last_seen_version()) return false;
  return history.is_lost(version) ||
         (start_version_ != 0 &&
          !history.contains({start_version_, version}, kMetadataDeltaStream));
}

void LogServer::handle_append(AppendMessage message) {
  LogRecord& record = message.record;
  if (store_->is_closed() || record.previous_version < store_->get_last_version() ||
      record.version <= record.previous_version) {
    return;
  }
  ++record_count_;
  for (const StreamPayload& entry : record.payloads) appended_bytes_ += entry.payload.size();
  is_contended_ = message.is_contended;
  if (message.is_contended) context_.runtime.request_polling();
  subscriptions_.record_append(message);
  const Instant now = context_.runtime.get_time();
  if (record.previous_version > store_->get_last_version()) {
    gap_opened_.notify_all();
    if (reorder_buffer_.insert(std::move(record), now)) return;
    set_failure(chain_failure_, make_error(ErrorCode::server_overloaded,
                                           "the records that wait for the successor of version {} "
                                           "exceed max_reorder_bytes {}",
                                           store_->get_last_version(), options_.max_reorder_bytes));
    fence();
    return;
  }
  store_->append(std::move(record));
  while (auto successor = reorder_buffer_.take_successor(store_->get_last_version(), now)) {
    CIRRUS_PROBE("log appends a record that arrived early");
    store_->append(*std::move(successor));
  }
}

Task<Result<rpc::Empty>> LogServer::handle_await_durable(AwaitDurableRequest request) {
  awaited_version_ = std::max(awaited_version_, request.version);
  co_await store_->wait_until_durable(request.version);
  co_return rpc::Empty{};
}

Result<ConfirmOpenReply> LogServer::handle_confirm_open(const ConfirmOpenRequest& /*request*/) {
  if (store_->is_closed()) return make_fenced_error();
  return ConfirmOpenReply{store_->get_durable_version()};
}

Task<Result<FenceReply>> LogServer::handle_fence(FenceRequest request) {
  fence();
  co_await store_->wait_for_last_write();
  co_await store_->wait_for_verification(request.accepts_damaged_log
                                             ? verification_deadline_ - context_.runtime.get_time()
                                             : kNoTimeout);
  const bool is_damaged = store_->get_damage().has_value();
  if (is_damaged && !request.accepts_damaged_log) co_return *store_->get_damage();
  const IntactPrefix prefix = store_->get_intact_prefix();
  co_return FenceReply{.durable_version = prefix.last_version,
                       .known_committed_version = prefix.known_committed_version,
                       .has_restarted = has_restarted_,
                       .is_damaged = is_damaged,
                       .last_seen_version = store_->get_last_seen_version(),
                       .seen_committed_version = store_->get_seen_committed_version(),
                       .is_prefix_readable = store_->is_prefix_readable(),
                       .is_verification_pending = store_->is_verification_pending()};
}

void LogServer::handle_trim(const TrimMessage& message) { store_->trim(message); }

Task<Result<LoggedStreams>> LogServer::handle_list_streams(ListStreamsRequest /*request*/) {
  // The index lacks the streams of the frames that it has not read.
  co_await store_->wait_for_verification();
  std::vector<StreamId> streams = co_await store_->list_streams();
  if (store_->get_damage().has_value()) co_return LoggedStreams{std::move(streams)};
  co_return LoggedStreams{std::move(streams), store_->get_trimmed_version(),
                          store_->get_durable_version()};
}

Task<Result<EntryPage>> LogServer::handle_read_tail(ReadTailRequest request) {
  if (request.query.end_version > store_->get_durable_version()) {
    co_return make_error(ErrorCode::unavailable, "end_version {} is above durable_version {}",
                         request.query.end_version, store_->get_durable_version());
  }
  // The disk may be saturated, and every new replica asks for the same tail.
  std::optional<EntryPage> page =
      store_->get_cache().read_page(request.query, options_.max_batch_bytes);
  if (page.has_value()) co_return *std::move(page);
  co_return co_await store_->read_from_disk(request.query);
}

Task<> LogServer::handle_subscribe(SubscribeRequest request,
                                   rpc::StreamWriter<StreamBatch> writer) {
  co_await subscriptions_.serve(request, std::move(writer));
}

Error LogServer::make_fenced_error() const {
  return make_error(ErrorCode::generation_ended, "log {:x} of generation {} {}", id_.service,
                    id_.generation, has_restarted_ ? "has restarted" : "is fenced");
}

void LogServer::send_durable_version(const rpc::Endpoint& sequencer) {
  const Version version = store_->get_durable_version();
  context_.transport.send(
      sequencer,
      DurableVersionMessage{id_.service, version, store_->get_last_version() > version,
                            store_->get_space_gauge().has_shortage(), store_->is_awaiting_space(),
                            store_->get_space_gauge().get_max_commit_bytes()});
}

// Under contention, retries wait until the sequencer announces the commits of other proxies.
Duration LogServer::get_report_interval() const {
  if (awaited_version_ >= store_->get_durable_version() && !is_contended_) {
    return options_.max_report_interval;
  }
  return std::min(options_.report_interval_per_group * static_cast<int64_t>(group_count_ - 1),
                  options_.max_report_interval / 2);
}

Task<> LogServer::report_durable_versions(rpc::Endpoint sequencer) {
  Version reported_version = store_->get_durable_version();
  Instant due_time;
  while (true) {
    const Version version = store_->get_durable_version();
    const Instant now = context_.runtime.get_time();
    if (version > reported_version &&
        (now >= due_time || store_->get_space_gauge().has_shortage())) {
      send_durable_version(sequencer);
      reported_version = version;
      due_time = now + get_report_interval();
    }
    co_await store_->wait_until_durable(version + 1,
                                        version > reported_version ? due_time - now : kNoTimeout);
  }
}

// Reports are one-way. While nothing commits, this repeats the last one in case it was lost, and
// checks that the sequencer answers.
Task<> LogServer::monitor_sequencer(rpc::Endpoint sequencer) {
  co_await context_.views.wait_for_generation(id_.generation);
  // The first batches of the generation must fit the disk too.
  if (store_->get_space_gauge().has_shortage()) send_durable_version(sequencer);
  Instant last_contact_time = context_.runtime.get_time();
  while (true) {
    const Version known_committed_version = store_->get_known_committed_version();
    co_await sleep_for(options_.health_check_interval);
    bool has_contact = store_->get_known_committed_version() > known_committed_version;
    if (!has_contact) {
      send_durable_version(sequencer);
      auto call = context_.transport.call(sequencer, CommittedVersionRequest{});
      const auto reply = co_await call.get_result(options_.sequencer_timeout);
      has_contact = reply.is_ok() || !is_network_error(reply.get_error().code);
    }
    if (has_contact) {
      last_contact_time = context_.runtime.get_time();
      set_failure(sequencer_failure_, std::nullopt);
    } else if (context_.runtime.get_time() - last_contact_time >= options_.sequencer_timeout) {
      CIRRUS_PROBE("log cannot reach the sequencer");
      set_failure(sequencer_failure_,
                  make_error(ErrorCode::unavailable, "the sequencer at {} is unreachable",
                             sequencer.address.to_string()));
    }
  }
}

// Trimming waits for every member, including those that subscribe to another replica of the log.
Task<> LogServer::request_early_persistence() {
  constexpr Duration kRequestInterval = 4s;
  while (true) {
    co_await sleep_for(kRequestInterval);
    if (!store_->get_space_gauge().needs_trimming()) continue;
    co_await context_.views.wait_for_generation(id_.generation);
    CIRRUS_PROBE("a log asks storage to persist early");
    const std::shared_ptr<const ClusterView> view = context_.views.get();
    const Generation& generation = view->get_generation();
    for (const auto& [id, team] : context_.metadata.get_metadata().get_teams()) {
      const LogGroup& group = generation.log_groups[generation.get_group_index(id)];
      if (std::ranges::count(group.replicas, id_.service, &RoleInstance::service) == 0) continue;
      for (const TeamMember& member : team.members) {
        context_.transport.send(member.node.get_storage_endpoint(), PersistEarlyMessage{});
      }
    }
  }
}

// Readers take precedence, and the commits of an open log keep half of the disk's time.
Task<> LogServer::verify_frames(VerificationSchedule& schedule) {
  constexpr Duration kYieldInterval = 25ms;
  constexpr int kMaxYieldCount = 8;
  if (!store_->is_verification_pending()) co_return;
  Runtime& runtime = context_.runtime;
  const Mutex::Guard guard = co_await schedule.mutex.lock();
  while (store_->is_verification_pending()) {
    for (int yield_count = 0; yield_count < kMaxYieldCount &&
                              runtime.get_disk().get_stall_duration(DiskLane::log_background) > 0s;
         ++yield_count) {
      co_await sleep_for(kYieldInterval);
    }
    const Instant start_time = runtime.get_time();
    co_await store_->verify_next_frames();
    const Duration duration = runtime.get_time() - start_time;
    if (schedule.has_open_log()) co_await sleep_for(std::min<Duration>(duration, 1s));
  }
  context_.health_changed.notify_all();
  runtime.log(Severity::info, "log_verified", "generation {}, log {:x}, intact through version {}",
              id_.generation, id_.service, store_->get_intact_prefix().last_version);
}

Task<> LogServer::monitor_chain() {
  while (true) {
    if (reorder_buffer_.is_empty()) co_await gap_opened_.wait();
    const Version last_version = store_->get_last_version();
    const Instant deadline = context_.runtime.get_time() + options_.gap_timeout;
    while (!reorder_buffer_.is_empty() && store_->get_last_version() == last_version) {
      if (context_.runtime.get_time() >= deadline) {
        CIRRUS_PROBE("log misses a record of the chain");
        set_failure(chain_failure_,
                    make_error(ErrorCode::timed_out, "the record after version {} has not arrived",
                               last_version));
      }
      co_await sleep_for(options_.health_check_interval);
    }
    set_failure(chain_failure_, std::nullopt);
  }
}

void LogServer::set_failure(std::optional<Error>& slot, std::optional<Error> failure) {
  if (slot.has_value() == failure.has_value()) return;
  slot = std::move(failure);
  context_.health_changed.notify_all();
  if (!slot.has_value()) return;
  context_.runtime.log(Severity::warning, "log_stalled", "generation {}, log {:x}: {}",
                       id_.generation, id_.service, slot->message);
}

// Whether this log's space is freed once no team member needs its versions. That excludes a retired
// log that awaits confirmation, a log that a salvage may need, and one that will be quarantined.
bool LogServer::is_reclaimable() const {
  if (!store_->is_closed()) return true;
  const std::shared_ptr<const ClusterView>& view = context_.views.get();
  if (view == nullptr) return false;
  const std::vector<Generation>& generations = view->state.generations;
  const auto own = std::ranges::find(generations, id_.generation, &Generation::id);
  if (own == generations.end()) return false;
  bool is_listed = false;
  for (const LogGroup& group : own->log_groups) {
    if (group.last_readable_version.has_value()) return false;
    is_listed |= std::ranges::count(group.replicas, id_.service, &RoleInstance::service) > 0;
  }
  const History& history = view->state.history;
  return is_listed && own->start_version >= history.forced_timeline.start_version &&
         !may_have_lost_commits(history);
}

RoleHealth LogServer::get_health() const {
  RoleHealth health{.kind = RoleKind::log, .service = id_.service, .has_restarted = has_restarted_};
  if (is_reclaimable()) {
    health.reclaimable_bytes = store_->get_disk_byte_count() + store_->get_spare_byte_count();
  }
  if (!store_->is_closed()) {
    health.appended_bytes = appended_bytes_;
    health.packet_count = subscriptions_.get_batch_count();
    health.is_awaiting_space = store_->is_awaiting_space();
    health.is_space_low =
        health.is_awaiting_space ||
        store_->get_space_gauge().has_persistent_shortage(context_.runtime.get_time());
  }
  if (store_->get_damage().has_value()) {
    health.failure = store_->get_damage();
  } else if (chain_failure_.has_value()) {
    health.failure = chain_failure_;
  } else if (store_->is_closed()) {
    health.failure = make_fenced_error();
  } else if (sequencer_failure_.has_value()) {
    health.failure = sequencer_failure_;
    health.suspected_nodes = {context_.views.get()->transaction_roles.sequencer.node.id};
  }
  return health;
}

std::vector<Metric> LogServer::get_metrics() const {
  std::vector<Metric> metrics = {
      make_metric("generation", id_.generation),
      make_metric("trimmed_version", store_->get_trimmed_version()),
      make_metric("durable_version", store_->get_durable_version()),
      make_metric("known_committed_version", store_->get_known_committed_version()),
      make_metric("disk_bytes", store_->get_disk_byte_count()),
      make_metric("cache_bytes", store_->get_cache().get_byte_count()),
      make_metric("subscriber_count", subscriptions_.get_subscriber_count()),
      make_metric("records_total", record_count_),
      make_metric("syncs_total", store_->get_sync_count()),
      make_metric("batches_sent_total", subscriptions_.get_batch_count()),
      make_metric("empty_batches_sent_total", subscriptions_.get_empty_batch_count()),
      make_metric("batch_requests_total", subscriptions_.get_request_count()),
      make_metric("disk_batches_sent_total", subscriptions_.get_disk_batch_count())};
  reorder_buffer_.get_waits().append_metrics("reorder_wait", metrics);
  store_->append_histograms(metrics);
  return metrics;
}

}  // namespace cirrus::log_role
