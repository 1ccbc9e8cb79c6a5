#pragma once

#include <list>
#include <map>

#include "client/reads/read_version_batcher.h"
#include "protocol/storage_messages.h"

namespace cirrus::client {

// Checks that the replicas with open watch streams still follow the logs, with one small request
// for each replica, whatever the number and the size of its watches.
//
// Invariant: while read versions are available, wait_until_stale() returns within
// watch_renewal_interval of a commit that its replica does not learn of.
class WatchMonitor {
 public:
  WatchMonitor(rpc::Transport& transport, ReadVersionBatcher& read_versions,
               const DatabaseOptions& options);

  // Returns timed_out once `replica` fails a check. The check may use the tenant and the key of
  // `request`. Both arguments must outlive the task.
  Task<Status> wait_until_stale(const rpc::Endpoint& replica, const WatchRequest& request);

 private:
  struct MonitoredReplica {
    std::list<const WatchRequest*> requests;  // Not empty.
    Condition check_failed;
  };
  using ReplicaMap = std::map<rpc::Endpoint, MonitoredReplica>;
  class Registration;

  Task<> run_checks();
  Task<> check_replicas(Version version, Duration timeout);

  rpc::Transport& transport_;
  ReadVersionBatcher& read_versions_;
  const DatabaseOptions& options_;
  ReplicaMap replicas_;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
