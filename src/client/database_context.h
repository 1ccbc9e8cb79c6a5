#pragma once

#include "client/read_options.h"
#include "client/reads/hot_value_cache.h"
#include "client/retry_identity.h"
#include "client/single_flight.h"
#include "client/watch_monitor.h"
#include "client/writes/committer.h"

namespace cirrus::client {

// All that determines the result of a scan of a feed's rows.
struct FeedScan {
  TenantId tenant = 0;
  Version version = 0;
  KeyRange range;
  uint32_t row_limit = 0;
  uint32_t byte_limit = 0;
  bool is_reverse = false;

  friend auto operator<=>(const FeedScan&, const FeedScan&) = default;
};

// A head never returns to an earlier position, so watches from any versions with it are equivalent.
struct FeedWatch {
  TenantId tenant = 0;
  Bytes head_key;
  Bytes head;

  friend auto operator<=>(const FeedWatch&, const FeedWatch&) = default;
};

// The parts of a Database, in dependency order.
struct DatabaseContext {
  DatabaseContext(Runtime& process_runtime, ClusterFile cluster_file,
                  DatabaseOptions database_options)
      : runtime(process_runtime),
        options(std::move(database_options)),
        transport(runtime, options.transport),
        observation{.seen_versions = options.seen_versions != nullptr
                                         ? options.seen_versions
                                         : std::make_shared<SeenVersions>()},
        follower(transport, std::move(cluster_file), options),
        read_version_proxies(transport, follower, options, RoleKind::read_version_proxy),
        distributor(transport, follower, options, RoleKind::distributor),
        read_versions(runtime, follower, read_version_proxies, options, observation),
        locations(transport, read_version_proxies, options),
        storage(transport, follower, locations, options),
        committer(transport, follower, read_version_proxies, read_versions, storage, options,
                  observation),
        default_tenant(locations.get_entry(options.default_tenant_name)) {}

  // For a request without a read version, whose reply may come from a restored cluster.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_and_confirm_history(ProxyCaller& role,
                                                                 Request request) {
    Result<typename Request::Reply> reply = co_await role.call_until_answered(std::move(request));
    if (!reply.is_ok() && !reply.has_error(ErrorCode::tenant_not_found)) co_return reply;
    const Status history = co_await read_versions.confirm_history();
    CIRRUS_CO_RETURN_IF_ERROR(history);
    co_return reply;
  }

  Runtime& runtime;
  DatabaseOptions options;
  rpc::Transport transport;
  VersionObservation observation;
  ViewFollower follower;
  ProxyCaller read_version_proxies;
  ProxyCaller distributor;
  ReadVersionBatcher read_versions;
  LocationCache locations;
  StorageReader storage;
  Committer committer;
  boost::local_shared_ptr<TenantEntry> default_tenant;
  // The empty buffer of an earlier large transaction, whose pages are already mapped.
  MutationList spare_mutations;
  HotValueCache hot_values{options.hot_value_cache_capacity};
  RetryIdentities retry_identities;
  WatchMonitor watch_monitor{transport, read_versions, options};
  uint32_t watch_count = 0;
  // One change wakes all subscribers of a feed, which then have the same position and read version.
  SingleFlight<FeedScan, Result<std::shared_ptr<const RangeResult>>> feed_scans;
  SingleFlight<FeedWatch, Status> feed_watches;
};

}  // namespace cirrus::client
