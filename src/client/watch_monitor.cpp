#include "client/watch_monitor.h"

#include <utility>
#include <vector>

#include "base/probe.h"

namespace cirrus::client {

// Lists one request at its replica while it exists.
class WatchMonitor::Registration {
 public:
  Registration(ReplicaMap& replicas, const rpc::Endpoint& endpoint, const WatchRequest& request)
      : replicas_(replicas), replica_(replicas.try_emplace(endpoint).first) {
    position_ = get_replica().requests.insert(get_replica().requests.end(), &request);
  }
  Registration(const Registration&) = delete;
  Registration& operator=(const Registration&) = delete;
  ~Registration() {
    get_replica().requests.erase(position_);
    if (get_replica().requests.empty()) replicas_.erase(replica_);
  }

  MonitoredReplica& get_replica() const { return replica_->second; }

 private:
  ReplicaMap& replicas_;
  ReplicaMap::iterator replica_;
  std::list<const WatchRequest*>::iterator position_;
};

WatchMonitor::WatchMonitor(rpc::Transport& transport, ReadVersionBatcher& read_versions,
                           const DatabaseOptions& options)
    : transport_(transport),
      read_versions_(read_versions),
      options_(options),
      tasks_(transport.get_runtime().get_scheduler()) {}

Task<Status> WatchMonitor::wait_until_stale(const rpc::Endpoint& replica,
                                            const WatchRequest& request) {
  const Registration registration(replicas_, replica, request);
  if (tasks_.size() == 0) tasks_.spawn(run_checks());
  co_await registration.get_replica().check_failed.wait();
  co_return Error{ErrorCode::timed_out, {}};
}

// Of the interval, at most 5/8 separate two read versions, 1/8 lets the replicas learn that a
// version has committed, and 2/8 are the timeout of their replies.
Task<> WatchMonitor::run_checks() {
  Runtime& runtime = transport_.get_runtime();
  for (Instant version_time = runtime.get_time(); !replicas_.empty();) {
    const Duration interval = options_.watch_renewal_interval;
    const Duration period = runtime.get_random().draw_duration(interval / 2, interval * 5 / 8);
    co_await sleep_for(version_time + period - runtime.get_time());
    if (replicas_.empty()) break;
    const Future<Result<Version>> read_version = read_versions_.request_read_version();
    const Result<Version>& version = co_await read_version;
    version_time = runtime.get_time();
    if (version.is_ok()) {
      co_await sleep_for(interval / 8);
      co_await check_replicas(*version, interval / 4);
    } else {
      // Each watch gets the error from its own request for a read version.
      for (auto& [endpoint, replica] : replicas_) replica.check_failed.notify_all();
    }
  }
}

// A watch fires only at a version that its replica knows to be committed, so the check reads an
// empty range under the same condition. A replica that drops a key ends its watches itself.
Task<> WatchMonitor::check_replicas(Version version, Duration timeout) {
  Runtime& runtime = transport_.get_runtime();
  const Instant deadline = runtime.get_time() + timeout;
  std::vector<std::pair<rpc::Endpoint, rpc::Call<GetRangeReply>>> calls;
  for (const auto& [endpoint, replica] : replicas_) {
    const WatchRequest& watch = *replica.requests.front();
    const GetRangeRequest request{.context = {.tenant = watch.context.tenant,
                                              .version = version,
                                              .is_known_committed = false},
                                  .range = {watch.key, watch.key}};
    calls.emplace_back(endpoint, transport_.call(endpoint, request));
  }
  for (auto& [endpoint, call] : calls) {
    const Result<GetRangeReply> reply = co_await call.get_result(deadline - runtime.get_time());
    const auto replica = replicas_.find(endpoint);
    if (reply.is_ok() || replica == replicas_.end()) continue;
    CIRRUS_PROBE("a replica with watches fails its check");
    replica->second.check_failed.notify_all();
  }
}

}  // namespace cirrus::client
