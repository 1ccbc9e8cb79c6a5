#pragma once

#include "cluster/tenant_meter.h"
#include "protocol/storage_messages.h"
#include "roles/storage/row_reader.h"
#include "roles/storage/tenant_slots.h"
#include "roles/storage/turn_scheduler.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Answers clients' reads and watches. A read that memory can answer completes during delivery;
// any other continues in a coroutine.
class ReadService {
 public:
  ReadService(ReplicaState& state, RowReader& reader);

  void add_handlers(rpc::Service& service);

  size_t get_pending_read_count() const { return read_slots_.get_used_count(); }
  size_t get_watch_count() const { return watch_slots_.get_used_count(); }

 private:
  using Slot = TenantSlots::Slot;
  using ValueResponder = rpc::Responder<GetValueReply>;
  using RangeResponder = rpc::Responder<GetRangeReply>;

  void handle_get_value(GetValueRequest request, ValueResponder responder);
  Task<> finish_get_value(GetValueRequest request, ValueResponder responder, Slot slot);
  bool try_get_value(const GetValueRequest& request, ValueResponder& responder);

  void handle_get_range(const GetRangeRequest& request, RangeResponder responder);
  Task<> finish_get_range(ReadContext context, RangeScan scan, GetRangeReply reply,
                          RangeResponder responder, Slot slot);
  void scan_in_memory(TenantId tenant, RangeScan& scan, GetRangeReply& reply);
  void send_rows(const RangeScan& scan, GetRangeReply& reply, RangeResponder& responder);

  Task<> handle_find_outcome(FindOutcomeRequest request,
                             rpc::Responder<FindOutcomeReply> responder);
  Task<> handle_estimate_size(EstimateSizeRequest request,
                              rpc::Responder<EstimateSizeReply> responder);
  Task<> handle_watch(WatchRequest request, rpc::StreamWriter<WatchFired> writer);
  Task<> run_watch(const WatchRequest& request, rpc::StreamWriter<WatchFired>& writer);

  Status check_tenant_range(TenantId tenant, BytesView begin, BytesView end, Version version) const;
  Task<Status> wait_until_readable(ReadContext context, const KeyRange& range);

  // Fails the call if the tenant has too many pending reads.
  std::optional<Slot> acquire_read_slot(TenantId tenant, rpc::ReplyHandle& handle);
  void record_read(BytesView key, size_t byte_count);

  ReplicaState& state_;
  RowReader& reader_;
  TenantMeter meter_;
  TurnScheduler turns_;
  TenantSlots read_slots_;
  TenantSlots watch_slots_;

  // Reused by the reads that complete at once, so that they allocate nothing.
  Bytes key_buffer_;
  GetValueReply value_reply_;
  RangeScan scan_;
  GetRangeReply range_reply_;

  TaskGroup tasks_;
};

}  // namespace cirrus::storage
