#pragma once

#include "base/indirect.h"

namespace cirrus {

struct BackupOptions;
struct CommitProxyOptions;
struct ControllerOptions;
struct CoordinatorOptions;
struct DistributorOptions;
struct LogOptions;
struct RateLimiterOptions;
struct ReadVersionProxyOptions;
struct ResolverOptions;
struct SequencerOptions;
struct SessionOptions;
struct StorageOptions;

// The options of every role of a node. A file includes the header of each role whose options it
// uses, so that a change of one role rebuilds only those files.
struct RoleOptions {
  RoleOptions();
  RoleOptions(const RoleOptions& other);
  RoleOptions& operator=(const RoleOptions& other);
  ~RoleOptions();

  Indirect<SessionOptions> session;
  Indirect<CoordinatorOptions> coordinator;
  Indirect<ControllerOptions> controller;
  Indirect<SequencerOptions> sequencer;
  Indirect<ReadVersionProxyOptions> read_version_proxy;
  Indirect<CommitProxyOptions> commit_proxy;
  Indirect<ResolverOptions> resolver;
  Indirect<LogOptions> log;
  Indirect<StorageOptions> storage;
  Indirect<DistributorOptions> distributor;
  Indirect<RateLimiterOptions> rate_limiter;
  Indirect<BackupOptions> backup;
};

}  // namespace cirrus
