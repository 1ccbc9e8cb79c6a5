#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "client/connection/seen_versions.h"
#include "client/read_options.h"
#include "protocol/cluster_file.h"
#include "protocol/key_space.h"
#include "rpc/channel.h"

namespace cirrus {

// Options that survive Transaction::on_error(). Transaction::reset() restores the defaults.
struct TransactionOptions {
  // Measured from the creation or last reset() of the transaction, across retries.
  Duration timeout = kNoTimeout;
  // on_error() returns the error instead of retrying after this many retries.
  std::optional<uint32_t> retry_limit;
  Duration max_retry_delay = 1s;
  size_t size_limit_bytes = kMaxTransactionBytes;
  // If false, reads ignore the transaction's own writes.
  bool is_read_your_writes = true;
  // The same, for snapshot reads only.
  bool is_snapshot_read_your_writes = true;
  // If true, get() returns the operand of set_versionstamped_value instead of accessed_unreadable.
  bool can_read_versionstamp_placeholders = false;
  // A read or write during the commit fails with used_during_commit. If true, so does the commit.
  bool is_commit_protected = true;
  // If true, the commit has batch index 0, so its version alone identifies it among such commits.
  bool is_first_in_batch = false;

  bool are_writes_visible(Isolation isolation) const {
    return is_read_your_writes &&
           (isolation == Isolation::serializable || is_snapshot_read_your_writes);
  }
};

struct DatabaseOptions {
  // The cluster id is taken from the cluster file.
  rpc::TransportOptions transport;
  TransactionOptions transaction;

  // The tenant of a transaction that names none. If empty: the credential's, or else "default".
  Bytes default_tenant_name;

  // Both functions may block. Copies of them run outside the event loop, and may outlive the
  // database, so they must own all that they use.
  //
  // Called with new coordinator sets and incarnations, one call at a time, so that the owner can
  // rewrite its cluster file.
  std::function<void(const ClusterFile&)> on_cluster_file_change;
  // Reads the cluster file again, while no node sends a view.
  std::function<Result<ClusterFile>()> reload_cluster_file;

  // Databases that share this object fail together with history_diverged. If null: a new one.
  std::shared_ptr<client::SeenVersions> seen_versions;

  // A proxy request that is pending for this long makes the client check its view at a node.
  Duration view_check_delay = 100ms;
  // If a node is silent for this long, the client asks another for the view or a shard's location.
  Duration stall_timeout = 200ms;

  // The longest time between those checks, so that an idle client follows coordinator changes.
  Duration idle_view_check_interval = 8s;

  // Bounds of the jittered, exponential delay after a failed request.
  Duration min_backoff = 2ms;
  Duration max_backoff = 200ms;
  // The first delay after server_overloaded. An earlier retry would meet the same queue, and the
  // refusals of a backlog would take the server's capacity.
  Duration min_overload_backoff = 200ms;

  // A read goes to a second replica after this delay, or after several times the usual latency.
  Duration min_hedge_delay = 20ms;
  Duration max_hedge_delay = 500ms;
  // When no replica answers for this long, a read locates its shard and starts again. It fails with
  // transaction_too_old once that has gone on for `max_read_duration`.
  Duration replica_silence_timeout = 1500ms;
  Duration max_read_duration = 5s;

  // Other proxies are preferred for this long after one has failed.
  Duration proxy_avoidance_time = 5s;

  // How far a commit's expiry lies ahead of the cluster's estimated version. Without a recovery,
  // the client needs this long to learn that a commit with a lost reply did not apply.
  Duration commit_expiry = 1s;

  // Read version requests in flight; transactions that start meanwhile share the next one. A client
  // with only a few transactions in flight may have three times as many.
  uint32_t max_read_version_batches = 2;

  // Whether a transaction's first reads run while it waits for its read version. The results are
  // the same either way.
  bool are_first_reads_speculative = true;
  // The most values, of up to 16 KiB each, that first reads validate without a storage request.
  size_t hot_value_cache_capacity = 1024;

  uint32_t max_watch_count = 10'000;
  // A watch moves its two streams within this time if one of their replicas is frozen or lags.
  Duration watch_renewal_interval = 10s;

  // The number of cached tenants above which those without a handle are evicted.
  size_t tenant_cache_capacity = 200'000;
};

}  // namespace cirrus
