#pragma once

#include "base/hash_map.h"
#include "base/token_bucket.h"
#include "roles/log/batch_window.h"
#include "roles/log/log_store.h"
#include "rpc/responder.h"

namespace cirrus::log_role {

// Sends each subscriber its stream: from memory while its records are being committed, and from
// disk while the subscriber lags. A subscriber holds one batch and one flow-control window at most.
//
// A busy log pauses the streams for which nothing waits. Invariant: a paused subscriber learns of a
// committed entry within paused_batch_interval, and of other progress within its heartbeat
// interval. A pause only defers batches; each still has all entries through its end_version.
class Subscriptions {
 public:
  Subscriptions(Runtime& runtime, const LogOptions& options, LogStore& store);

  Task<> serve(SubscribeRequest request, rpc::StreamWriter<StreamBatch> writer);

  // Call it before the store gets the record of `message`.
  void record_append(const AppendMessage& message);
  void record_demand(const StreamDemandMessage& message);

  size_t get_subscriber_count() const { return subscriber_count_; }
  uint64_t get_batch_count() const { return batch_count_; }
  uint64_t get_empty_batch_count() const { return empty_batch_count_; }
  uint64_t get_disk_batch_count() const { return disk_batch_count_; }
  uint64_t get_request_count() const { return request_count_; }

 private:
  struct Subscriber {
    SubscribeRequest request;  // Its position is the last version sent.
    // The subscriber has all entries through this version, and knows that they have committed.
    Version committed_position = 0;
    uint64_t sent_byte_count = 0;  // StreamCache::count_appended_bytes() at the last batch.
    Instant batch_time;
    Instant send_time;  // The earliest time of the next batch within the subscriber's rate.
    BatchWindow window;
    bool has_watches = false;
    Condition demand_changed;
  };

  Task<Error> send_batches(Subscriber& subscriber, rpc::StreamWriter<StreamBatch>& writer);
  void send_batch(Subscriber& subscriber, StreamBatch batch,
                  rpc::StreamWriter<StreamBatch>& writer);
  Version get_readable_version(const SubscribeRequest& request) const;
  Task<Result<StreamBatch>> read_from_disk(const SubscribeRequest& request, Version end_version);
  Task<Result<StreamBatch>> read_all_streams(Version position, Version end_version);

  Task<> report_disk_progress(const SubscribeRequest& request,
                              rpc::StreamWriter<StreamBatch>& writer);
  Task<> wait_for_next_batch(Subscriber& subscriber);
  Task<> wait_while_paused(Subscriber& subscriber, Instant deadline);
  static Task<> wait_for_demand(Subscriber& subscriber, bool had_watches);
  Task<> wait_for_committed_entry(const Subscriber& subscriber, Instant earliest_time,
                                  Instant deadline);
  bool has_full_batch(const Subscriber& subscriber) const;
  BatchWindow::Moment get_moment() const { return {runtime_.get_time(), record_count_}; }

  // Charges one batch to a subscriber's share of max_batches_per_second.
  Instant compute_next_send_time(Instant previous_send_time) const;
  // An interval between batches that delays no read, because only committed versions are read.
  Duration compute_commit_slack() const;

  Runtime& runtime_;
  const LogOptions& options_;
  LogStore& store_;
  size_t subscriber_count_ = 0;  // Without the committed-only ones, which get few batches.
  HashMap<uint64_t, Subscriber*> pausable_subscribers_;  // By subscription id.
  // Pays for a batch for each record and subscriber. The log is busy while it is in debt.
  TokenBucket unrequested_batches_;
  bool is_contended_ = false;
  Version commit_lag_ = 0;
  uint64_t record_count_ = 0;
  uint64_t batch_count_ = 0;
  uint64_t empty_batch_count_ = 0;
  uint64_t disk_batch_count_ = 0;
  uint64_t request_count_ = 0;
};

}  // namespace cirrus::log_role
