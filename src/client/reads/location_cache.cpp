#include "client/reads/location_cache.h"

#include <boost/smart_ptr/make_local_shared.hpp>

#include "base/probe.h"

namespace cirrus::client {

LocationCache::LocationCache(rpc::Transport& transport, ProxyCaller& proxies,
                             const DatabaseOptions& options)
    : proxies_(proxies), options_(options), tasks_(transport.get_runtime().get_scheduler()) {
  tasks_.spawn(follow_credential(transport));
}

// With the new credential, servers refuse the previous id with permission_denied instead of
// tenant_not_found, so no request would invalidate it.
Task<> LocationCache::follow_credential(rpc::Transport& transport) {
  while (true) {
    co_await transport.wait_for_tenant_change();
    for (const auto& [name, entry] : entries_) entry->current = nullptr;
  }
}

boost::local_shared_ptr<TenantEntry> LocationCache::get_entry(BytesView name) {
  if (const auto found = entries_.find(name); found != entries_.end()) return found->second;
  // Doubling keeps the eviction amortized when most entries have handles.
  if (entries_.size() >= std::max(options_.tenant_cache_capacity, 2 * size_after_eviction_)) {
    CIRRUS_PROBE("client evicts cached tenants");
    erase_if(entries_, [](const auto& entry) { return entry.second.local_use_count() == 1; });
    size_after_eviction_ = entries_.size();
  }
  auto entry = boost::make_local_shared<TenantEntry>();
  entry->name = name;
  entries_.emplace(name, entry);
  return entry;
}

Task<TenantLookupResult> LocationCache::find_tenant(boost::local_shared_ptr<TenantEntry> entry) {
  // A lookup that began before this call may have missed the tenant's creation.
  bool is_failure_final = !entry->running_lookup.has_value();
  for (; entry->current == nullptr; is_failure_final = true) {
    if (!entry->running_lookup.has_value()) {
      entry->running_lookup.emplace();
      tasks_.spawn(look_up_tenant(entry));
    }
    const Future<TenantLookupResult> lookup = *entry->running_lookup;
    const TenantLookupResult& result = co_await lookup;
    if (result.is_ok() || is_failure_final) co_return result;
  }
  co_return entry->current;
}

void LocationCache::forget_tenant(BytesView name) {
  if (const auto found = entries_.find(name); found != entries_.end()) found->second->current = {};
}

Task<> LocationCache::look_up_tenant(boost::local_shared_ptr<TenantEntry> entry) {
  const Result<FindTenantReply> reply =
      co_await proxies_.call_until_answered(FindTenantRequest{entry->name});
  const Future<TenantLookupResult> lookup = *std::exchange(entry->running_lookup, std::nullopt);
  if (!reply.is_ok()) co_return lookup.set_value(reply.get_error());
  entry->current = boost::make_local_shared<TenantShards>(reply->tenant);
  entry->current->min_read_version = reply->min_read_version;
  store_shards(*entry->current, reply->shards);
  lookup.set_value(entry->current);
}

Task<Status> LocationCache::locate_shards(TenantShards& tenant, KeyRange range, bool is_reverse) {
  const Result<LocateReply> reply =
      co_await proxies_.call_until_answered(LocateRequest{tenant.id, std::move(range), is_reverse});
  if (reply.is_ok()) store_shards(tenant, reply->shards);
  co_return reply.to_status();
}

void LocationCache::store_shards(TenantShards& tenant, const std::vector<ShardLocation>& shards) {
  for (const ShardLocation& shard : shards) {
    if (shard.replicas.empty() || shard.range.end > kRelativeKeyEnd) continue;
    tenant.shards.assign(shard.range, &replicas_.get_replica_set(shard.replicas));
  }
}

}  // namespace cirrus::client
