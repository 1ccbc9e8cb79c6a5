#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/role.h"
#include "protocol/moved_row_messages.h"
#include "roles/log/reorder_buffer.h"
#include "roles/log/subscriptions.h"
#include "rpc/service.h"

namespace cirrus::log_role {

// What the restarted logs of a node share while they verify their frames.
struct VerificationSchedule {
  Mutex mutex;  // One log verifies at a time.
  std::function<bool()> has_open_log;
};

// One log of one generation. It is fenced exactly when its store is closed.
class LogServer final : public Role {
 public:
  // `sequencer` is absent for a log found at a restart. `start_version` is 0 if it is unknown.
  LogServer(RoleContext context, const LogOptions& options, LogId id, Version start_version,
            std::unique_ptr<LogStore> store, std::optional<rpc::Endpoint> sequencer,
            size_t group_count = 1);

  void fence();
  bool is_fenced() const { return store_->is_closed(); }
  // Requires: is_fenced().
  void write_seal() { store_->write_seal(); }

  // Verifies the frames that the restart has skipped. `schedule` must outlive this object.
  void start_verification(VerificationSchedule& schedule) { tasks_.spawn(verify_frames(schedule)); }

  // Evicts durable entries down to `max_bytes`, and returns the remaining size.
  size_t shrink_cache(size_t max_bytes) {
    store_->get_cache().evict(max_bytes, store_->get_durable_version());
    return store_->get_cache().get_byte_count();
  }

  // Whether the log may hold committed versions that a recovery has lost.
  bool may_have_lost_commits(const History& history) const;

  // Only the log of a published generation receives appends.
  bool has_appended_records() const { return store_->get_last_version() > start_version_; }

  // A log whose manifest is damaged has the start version 0, which names no timeline.
  Version get_committed_version(Version timeline) const {
    return timeline != 0 && timeline == start_version_ ? store_->get_seen_committed_version() : 0;
  }

  RoleHealth get_health() const override;
  std::vector<Metric> get_metrics() const override;

 private:
  void handle_append(AppendMessage message);
  Task<Result<rpc::Empty>> handle_await_durable(AwaitDurableRequest request);
  Result<ConfirmOpenReply> handle_confirm_open(const ConfirmOpenRequest& request);
  Task<Result<FenceReply>> handle_fence(FenceRequest request);
  void handle_trim(const TrimMessage& message);
  Task<Result<LoggedStreams>> handle_list_streams(ListStreamsRequest request);
  Task<Result<EntryPage>> handle_read_tail(ReadTailRequest request);
  Task<> handle_subscribe(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer);

  bool is_reclaimable() const;
  Error make_fenced_error() const;
  void set_failure(std::optional<Error>& slot, std::optional<Error> failure);

  Duration get_report_interval() const;
  void send_durable_version(const rpc::Endpoint& sequencer);
  Task<> report_durable_versions(rpc::Endpoint sequencer);
  Task<> monitor_sequencer(rpc::Endpoint sequencer);
  Task<> monitor_chain();
  Task<> request_early_persistence();
  Task<> verify_frames(VerificationSchedule& schedule);

  RoleContext context_;
  const LogOptions& options_;
  LogId id_;
  Version start_version_;
  bool has_restarted_;
  size_t group_count_;
  Instant verification_deadline_ = context_.runtime.get_time() + options_.verification_wait;
  std::unique_ptr<LogStore> store_;
  ReorderBuffer reorder_buffer_;
  Subscriptions subscriptions_;

  std::optional<Error> chain_failure_;
  std::optional<Error> sequencer_failure_;
  Condition gap_opened_;
  uint64_t record_count_ = 0;
  uint64_t appended_bytes_ = 0;
  Version awaited_version_ = 0;  // The highest of any AwaitDurableRequest.
  bool is_contended_ = false;

  rpc::Service service_;
  TaskGroup open_tasks_;  // Cancelled by fence().
  TaskGroup tasks_{context_.runtime.get_scheduler()};
};

}  // namespace cirrus::log_role
