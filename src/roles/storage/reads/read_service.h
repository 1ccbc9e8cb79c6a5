#pragma once

#include "cluster/quotas/tenant_meter.h"
#include "cluster/quotas/tenant_slots.h"
#include "cluster/status/duration_histogram.h"
#include "protocol/expiry_messages.h"
#include "roles/storage/reads/claim_service.h"
#include "roles/storage/reads/size_estimator.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Answers clients' reads and watches. Reads are served in groups, so that their cache misses
// overlap, and at the latest at the end of the turn. One that memory cannot answer continues in a
// coroutine.
class ReadService {
 public:
  ReadService(ReplicaState& state, RowReader& reader);

  void add_handlers(rpc::Service& service);

  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_rejected_read_count() const { return rejected_read_count_; }
  size_t get_pending_read_count() const { return read_slots_.get_used_count(); }
  size_t get_watch_count() const { return watch_slots_.get_used_count(); }
  void append_histograms(std::vector<Metric>& metrics) const;

 private:
  static constexpr size_t kMaxSplitRequestCount = 2;

  using Slot = TenantSlots::Slot;
  using ValueResponder = rpc::Responder<GetValueReply>;
  using RangeResponder = rpc::Responder<GetRangeReply>;
  using TimeToLiveResponder = rpc::Responder<GetTimeToLiveReply>;

  template <typename Request>
  struct QueuedRead {
    Request request;
    rpc::Responder<typename Request::Reply> responder;
  };

  Instant get_time() const { return state_.get_runtime().get_time(); }

  void handle_get_value(GetValueRequest request, ValueResponder responder);
  void handle_get_range(GetRangeRequest request, RangeResponder responder);
  Task<> serve_incomplete_groups();
  void prefetch_tenants(const auto& reads) const;
  void serve_value_reads();
  void serve_range_reads();

  void choose_version(ReadContext& context) const;
  Status admit_read(const ReadContext& context, const rpc::Principal& caller, bool is_point_read);
  void record_tolerated_delay(const ReadContext& context, rpc::ReplyHandle& handle);
  Task<Status> wait_for_version(ReadPoint point);

  void serve_value_read(GetValueRequest& request, ValueResponder& responder);
  Task<> finish_get_value(GetValueRequest request, ValueResponder responder, bool has_missed,
                          Slot slot);
  bool try_get_value(const GetValueRequest& request, ValueResponder& responder);

  void serve_range_read(GetRangeRequest& request, RangeResponder& responder);
  Task<> finish_get_range(ReadContext context, RangeScan scan, GetRangeReply reply,
                          RangeResponder responder, Slot slot);
  void send_rows(const RangeScan& scan, GetRangeReply& reply, RangeResponder& responder);

  void handle_get_time_to_live(GetTimeToLiveRequest request, TimeToLiveResponder responder);
  Task<> finish_get_time_to_live(GetTimeToLiveRequest request, TimeToLiveResponder responder,
                                 Slot slot);
  Task<Result<UnixTime>> read_deadline(const GetTimeToLiveRequest& request,
                                       const rpc::ReplyHandle& caller);

  Task<> handle_find_outcome(FindOutcomeRequest request,
                             rpc::Responder<FindOutcomeReply> responder);
  Task<> handle_estimate_size(EstimateSizeRequest request,
                              rpc::Responder<EstimateSizeReply> responder);
  Task<> handle_watch(WatchRequest request, rpc::StreamWriter<WatchFired> writer);
  Task<> run_watch(WatchRequest request, rpc::StreamWriter<WatchFired>& writer);

  Status check_tenant_range(TenantId tenant, BytesView begin, BytesView end, Version version) const;
  Task<Status> wait_until_readable(ReadContext context, const KeyRange& range);

  Duration get_max_queue_delay(const ReadContext& context, const rpc::Principal& caller) const;
  // Fails the call if the tenant's reads wait too long for their turns.
  bool admit_to_turn_queue(const ReadContext& context, rpc::ReplyHandle& handle);
  // Fails the call unless `status` is a success, and counts a refusal.
  bool accept_load(const Status& status, const ReadContext& context, rpc::ReplyHandle& handle);
  void count_refusal(TenantId tenant);

  // Fails the call if the tenant has too many pending reads. One counts once more for each KiB
  // of `held_bytes`.
  std::optional<Slot> acquire_read_slot(TenantId tenant, size_t held_bytes,
                                        rpc::ReplyHandle& handle);
  void record_delayed_read(TenantId tenant, Instant start_time, Instant load_start_time);
  void record_read(BytesView key, size_t row_count, size_t byte_count);

  ReplicaState& state_;
  RowReader& reader_;
  TenantMeter meter_;
  TurnScheduler& turns_;
  SizeEstimator sizes_{state_, reader_};
  ClaimService claims_{state_, reader_, meter_};
  FairSemaphore split_permits_{kMaxSplitRequestCount};
  TenantSlots read_slots_;
  TenantSlots watch_slots_;
  // Both count only the reads that cannot be answered at once.
  DurationHistogram version_waits_;
  DurationHistogram loads_;
  uint64_t read_count_ = 0;
  uint64_t rejected_read_count_ = 0;

  // The groups that are being gathered.
  std::vector<QueuedRead<GetValueRequest>> value_reads_;
  std::vector<QueuedRead<GetRangeRequest>> range_reads_;
  Condition has_reads_;

  // Reused by the reads that complete at once, so that they allocate nothing.
  Bytes key_buffer_;
  GetValueReply value_reply_;
  RangeScan scan_;
  GetRangeReply range_reply_;

  TaskGroup tasks_;
};

}  // namespace cirrus::storage
