#pragma once

#include "client/connection/proxy_caller.h"
#include "client/reads/request_pacer.h"
#include "protocol/proxy_messages.h"
#include "runtime/future.h"

namespace cirrus::client {

inline Version to_versions(Duration duration) {
  return static_cast<Version>(to_seconds(duration) * kVersionsPerSecond);
}

// The highest version that this client knows to be committed, and when it learned of it.
struct VersionObservation {
  Version version = 0;
  std::optional<Instant> time;
  std::shared_ptr<SeenVersions> seen_versions;

  void record(Version committed_version, Instant now) {
    if (committed_version < version) return;
    version = committed_version;
    time = now;
    seen_versions->record_version(committed_version);
  }
};

// The resolvers' answer about one first read.
struct Validation {
  Future<LastWrites> last_writes;
  size_t index = 0;
};

// Serves many transactions with one request.
class ReadVersionBatcher {
 public:
  ReadVersionBatcher(Runtime& runtime, const ViewFollower& follower, ProxyCaller& proxies,
                     const DatabaseOptions& options, VersionObservation& observation);

  // Joins the batch that has not been sent yet, so the version reflects every commit that was
  // acknowledged before this call. Fails with permanent errors only.
  Future<Result<Version>> request_read_version();

  // Also waits for `min_version`, which must yield a committed version, and returns the higher one.
  Future<Result<Version>> request_read_version(const std::optional<Future<Version>>& min_version);

  // Adds `read` to the batch that has not been sent yet. Returns nothing if it exceeds a limit.
  std::optional<Validation> request_validation(const FirstRead& read);
  // Whether that batch waits for the pacer, or for the answer to an earlier one.
  bool is_batch_delayed() const { return unsent_batch_.has_value() && !can_send_batch(); }
  // Resumes in the turn that sends that batch, before its sockets are flushed.
  Suspension wait_until_batch_is_sent() { return batch_sent_.wait(); }
  void count_first_read(bool is_hit) { ++(is_hit ? request_.hit_count : request_.miss_count); }

  // Fails with history_diverged if the cluster has lost a version that this client has seen.
  // Otherwise the client has then seen every commit that was acknowledged before this call.
  Task<Status> confirm_history();

  // Fails with history_diverged if an earlier read version has revealed a loss.
  Status check_known_loss() const;

  // Of the latest request.
  Duration get_latency() const { return latency_; }
  RequestPacer& get_pacer() { return pacer_; }
  const RequestPacer& get_pacer() const { return pacer_; }

 private:
  struct Batch {
    Future<Result<Version>> version;
    Future<LastWrites> last_writes;
  };

  const Batch& get_unsent_batch();
  Task<> raise_version(Future<Result<Version>> read_version, Future<Version> min_version,
                       Future<Result<Version>> result);
  bool is_below_batch_limit() const;
  bool can_send_batch() const;
  Task<> send_batch();
  Status check_history(Version known_version, Version read_version);

  Runtime& runtime_;
  const ViewFollower& follower_;
  ProxyCaller& proxies_;
  const DatabaseOptions& options_;
  VersionObservation& observation_;
  std::optional<Batch> unsent_batch_;
  ReadVersionRequest request_{.transaction_count = 0};  // Of the next batch.
  Duration latency_{};
  uint32_t sent_batch_count_ = 0;
  uint32_t sent_transaction_count_ = 0;  // At least one for each batch in flight.
  bool is_unsent_batch_urgent_ = false;
  Condition can_send_;
  Condition batch_sent_;
  RequestPacer pacer_{can_send_};
  TaskGroup tasks_;
};

}  // namespace cirrus::client
