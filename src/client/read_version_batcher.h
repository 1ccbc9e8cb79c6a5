#pragma once

#include "client/proxy_caller.h"
#include "protocol/proxy_messages.h"
#include "runtime/future.h"

namespace cirrus::client {

// The highest version that this client knows to be committed, and when it learned of it.
struct VersionObservation {
  Version version = 0;
  std::optional<Instant> time;

  void record(Version committed_version, Instant now) {
    if (committed_version < version) return;
    version = committed_version;
    time = now;
  }
};

// Serves many transactions with one request.
class ReadVersionBatcher {
 public:
  ReadVersionBatcher(Runtime& runtime, ProxyCaller& proxies, const DatabaseOptions& options,
                     VersionObservation& observation);

  // Joins the batch that has not been sent yet, so the version reflects every commit that was
  // acknowledged before this call. Fails with permanent errors only.
  Future<Result<Version>> request_read_version();

  // Also waits for `min_version`, which must yield a committed version, and returns the higher one.
  Future<Result<Version>> request_read_version(const std::optional<Future<Version>>& min_version);

 private:
  Task<> raise_version(Future<Result<Version>> read_version, Future<Version> min_version,
                       Future<Result<Version>> result);
  Task<> send_batch();

  Runtime& runtime_;
  ProxyCaller& proxies_;
  const DatabaseOptions& options_;
  VersionObservation& observation_;
  std::optional<Future<Result<Version>>> unsent_batch_;
  uint32_t unsent_transaction_count_ = 0;
  uint32_t sent_batch_count_ = 0;
  Condition batch_answered_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
