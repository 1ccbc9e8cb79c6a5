#pragma once

#include <map>

#include "client/reads/read_version_batcher.h"
#include "client/reads/storage_reader.h"
#include "client/retry_identity.h"
#include "client/writes/expiry_margin.h"
#include "client/writes/recent_writes.h"

namespace cirrus::client {

// Sends commits so that each applies at most once, and finds the outcome when a reply is lost.
class Committer {
 public:
  Committer(rpc::Transport& transport, ViewFollower& follower, ProxyCaller& read_version_proxies,
            ReadVersionBatcher& read_versions, StorageReader& storage,
            const DatabaseOptions& options, VersionObservation& observation);

  // Sets the id and the expiry of `request`, anew for each transmission. After any error but
  // commit_unknown_result_fatal and commit_outcome_denied, the commit has not applied and never
  // will.
  Task<Result<CommitReply>> commit(CommitRequest& request, TenantShards& tenant);

  // Ends the read reservation of an attempt that will send no commit, so that other writers need
  // not wait for its expiry.
  void release_reservation(TenantId tenant, RetryIdentity identity);

  const RecentWrites& get_recent_writes() const { return recent_writes_; }

 private:
  Task<> send_empty_commit(TenantId tenant, RetryIdentity identity);
  Status check_read_version(const CommitRequest& request) const;

  // Returns nothing if the observed version is too old for an expiry `margin` in the future.
  std::optional<Version> estimate_expiry(Duration margin) const;

  // Observes a new read version, and returns an expiry `margin` after it.
  Task<Result<Version>> fetch_expiry(Duration margin, bool has_arrived_late);

  // Returns the commit's position, commit_unknown_result_fatal, commit_outcome_denied, or
  // commit_expired if it never applies.
  Task<Result<CommitReply>> find_outcome(size_t proxy_index, FindOutcomeRequest request);
  Task<Result<CommitReply>> find_outcome_in_storage(FindOutcomeRequest request);
  // Returns only with a final outcome, and only if find_outcome_in_storage() is late.
  Task<Result<CommitReply>> find_outcome_in_logs(FindOutcomeRequest request);

  Future<Version> watch_commit(size_t proxy_index, Version version);
  Task<> await_commit(size_t proxy_index, Version version, Future<Version> committed_version);

  Runtime& runtime_;
  ViewFollower& follower_;
  ProxyCaller& read_version_proxies_;
  ReadVersionBatcher& read_versions_;
  StorageReader& storage_;
  const DatabaseOptions& options_;
  VersionObservation& observation_;
  RecentWrites recent_writes_;
  ProxyCaller proxies_;
  ExpiryMargin margin_;
  CommitId last_id_;
  // The machine's suspended time before the latest fetch_expiry().
  Duration suspended_time_ = runtime_.get_suspended_time();
  std::map<TenantId, TenantShards> outcome_buckets_;
  Version watched_version_ = 0;
  Future<Version> watched_commit_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
