#pragma once

#include <boost/smart_ptr/local_shared_ptr.hpp>

#include "base/range_map.h"
#include "client/connection/proxy_caller.h"
#include "client/reads/quota_queue.h"
#include "client/reads/replica_set.h"
#include "client/reads/speculation_throttle.h"
#include "protocol/proxy_messages.h"
#include "runtime/future.h"

namespace cirrus::client {

// One incarnation of a tenant name, or an outcome bucket, with its known shards.
struct TenantShards {
  explicit TenantShards(TenantId tenant) : id(tenant) {}

  TenantId id;
  // Below it, the name may have belonged to another tenant.
  Version min_read_version = 0;
  // By tenant-relative key. Null where the location is unknown.
  RangeMap<ReplicaSet*> shards{kRelativeKeyEnd};
  // The version of the write behind the latest early conflict. The future yields a committed
  // version once that write has committed.
  Version conflicting_version = 0;
  std::optional<Future<Version>> conflicting_commit;
  SpeculationThrottle speculation;
  QuotaQueue quota_queue;

  bool is_conflicting_commit_pending() const {
    return conflicting_commit.has_value() && !conflicting_commit->is_ready();
  }
};

using TenantLookupResult = Result<boost::local_shared_ptr<TenantShards>>;

struct TenantEntry {
  Bytes name;
  // Null until a lookup succeeds, and after the tenant turns out to be deleted.
  boost::local_shared_ptr<TenantShards> current;
  std::optional<Future<TenantLookupResult>> running_lookup;
};

// Caches the ids of tenant names and the locations of shards. Both may be stale: the servers
// refuse a dead id with tenant_not_found, and an old location with wrong_shard.
class LocationCache {
 public:
  LocationCache(rpc::Transport& transport, ProxyCaller& proxies, const DatabaseOptions& options);

  boost::local_shared_ptr<TenantEntry> get_entry(BytesView name);

  // Returns the cached tenant, or looks it up. tenant_not_found is never cached or stale.
  Task<TenantLookupResult> find_tenant(boost::local_shared_ptr<TenantEntry> entry);
  void forget_tenant(BytesView name);

  // Caches the shards at the begin of `range`, or at its end if `is_reverse`. It may cache none
  // while a team has no ready member.
  Task<Status> locate_shards(TenantShards& tenant, KeyRange range, bool is_reverse);

 private:
  Task<> follow_credential(rpc::Transport& transport);
  Task<> look_up_tenant(boost::local_shared_ptr<TenantEntry> entry);
  void store_shards(TenantShards& tenant, const std::vector<ShardLocation>& shards);

  ProxyCaller& proxies_;
  const DatabaseOptions& options_;
  ReplicaRegistry replicas_;
  HashMap<Bytes, boost::local_shared_ptr<TenantEntry>> entries_;
  size_t size_after_eviction_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::client
