#pragma once

#include "roles/log/log_store.h"
#include "rpc/responder.h"

namespace cirrus::log_role {

// Sends each subscriber its stream: from memory while its records are being committed, and from
// disk while the subscriber lags. A subscriber holds one batch and one flow-control window at most.
class Subscriptions {
 public:
  Subscriptions(Runtime& runtime, const LogOptions& options, LogStore& store)
      : runtime_(runtime), options_(options), store_(store) {}

  Task<> serve(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer);

  void set_contended(bool is_contended) { is_contended_ = is_contended; }

  size_t get_subscriber_count() const { return subscriber_count_; }
  uint64_t get_batch_count() const { return batch_count_; }
  uint64_t get_disk_batch_count() const { return disk_batch_count_; }

 private:
  // In each of these, request.position is the last version sent.
  Task<Error> send_batches(SubscribeRequest& request, rpc::StreamWriter<StreamBatch>& writer);
  Version get_readable_version(const SubscribeRequest& request) const;
  Task<Result<StreamBatch>> read_from_disk(const SubscribeRequest& request, Version end_version);
  Task<> wait_for_committed_entry(const SubscribeRequest& request);

  // Charges one batch to a subscriber's share of max_batches_per_second.
  Instant compute_next_send_time(Instant previous_send_time) const;
  // An interval between batches that delays no read, because only committed versions are read.
  Duration compute_commit_slack() const;

  Runtime& runtime_;
  const LogOptions& options_;
  LogStore& store_;
  size_t subscriber_count_ = 0;  // Without the committed-only ones, which get few batches.
  bool is_contended_ = false;
  uint64_t batch_count_ = 0;
  uint64_t disk_batch_count_ = 0;
};

}  // namespace cirrus::log_role
