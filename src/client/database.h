#pragma once

#include <boost/smart_ptr/local_shared_ptr.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "client/options.h"
#include "protocol/tenant_messages.h"
#include "rpc/transport.h"

namespace cirrus {

namespace client {
struct DatabaseContext;
struct TenantEntry;
}  // namespace client

// A cheap, copyable handle to a tenant name. Each attempt of a transaction uses the tenant that
// has the name at that time. Keeping the handle saves a hash lookup for each transaction.
class Tenant {
 public:
  const Bytes& get_name() const;

 private:
  friend class Database;
  friend class Transaction;

  explicit Tenant(boost::local_shared_ptr<client::TenantEntry> entry) : entry_(std::move(entry)) {}

  boost::local_shared_ptr<client::TenantEntry> entry_;
};

// Tenant changes that apply atomically, deletions first.
struct TenantChanges {
  std::vector<Bytes> deleted_names;
  std::vector<Bytes> created_names;
  // If true, fails with tenant_not_found or tenant_already_exists instead of skipping a name.
  bool is_strict = true;
  // If not empty, the ids of `deleted_names`. A newer tenant with such a name is then not deleted.
  std::vector<TenantId> deleted_ids;
  // The changes fail with not_committed unless these reads are true when they apply.
  std::vector<TenantRead> tenant_reads;
  std::optional<KeyReads> key_reads;
};

// Applies the tenant changes of a transaction that has read `key_reads`, with the result of
// Database::commit_tenant_changes().
using TenantCommit = std::function<Task<Result<Version>>(std::optional<KeyReads> key_reads,
                                                         size_t size_limit_bytes)>;

// One client's connections and caches, shared by all of its transactions. Use it on the event
// loop of `runtime` only. It must outlive its transactions, watches and tasks.
//
// Operations wait while the cluster is unavailable. To bound them, set
// TransactionOptions::timeout or use run_with_timeout().
class Database {
 public:
  Database(Runtime& runtime, ClusterFile cluster_file, DatabaseOptions options = {});
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;
  ~Database();

  // Returns once the cluster's proxies are known. Calling it is optional. Fails with
  // wrong_cluster or incompatible_protocol at once, and after `timeout` with unavailable and the
  // cause.
  Task<Status> wait_until_connected(Duration timeout = kNoTimeout);

  // Fails with the cause while the client reaches no node of its cluster. Sends no request.
  Status check_health() const;
  // It follows the coordinators.
  const ClusterFile& get_cluster_file() const;

  // Sends no request. If the tenant does not exist, reads and commits fail with tenant_not_found.
  Tenant open_tenant(BytesView name);
  Tenant get_default_tenant() const;

  // Reflects every tenant change acknowledged before the call. Fails with tenant_not_found.
  Task<Result<TenantId>> find_tenant_id(Bytes name);

  // Each change of tenants or quotas applies at most once, with the errors of
  // Transaction::commit(). Deletion fails with tenant_not_empty if a key remains.
  Task<Status> create_tenant(Bytes name);
  Task<Status> delete_tenant(Bytes name);
  Task<Status> change_tenants(TenantChanges changes);
  Task<Status> set_tenant_quota(Bytes name, TenantQuota quota);

  // As change_tenants(), but returns the commit version. Fails with transaction_too_large if the
  // encoded request exceeds `size_limit_bytes`.
  Task<Result<Version>> commit_tenant_changes(TenantChanges changes,
                                              size_t size_limit_bytes = kMaxTransactionBytes);

  // The quota that each tenant gets when it is created.
  Task<Result<TenantQuota>> get_default_quota();
  Task<Status> set_default_quota(TenantQuota quota);

  // Atomically edits the quota of tenant `name`, or else the default quota, and returns the result.
  // `edit` may run several times.
  Task<Result<TenantQuota>> update_quota(std::optional<Bytes> name,
                                         std::function<void(TenantQuota&)> edit);

  // Each applies at most once, as a change of tenants does, and returns its commit version. A feed
  // records every commit after that version. list_tenants() returns each tenant's feeds.
  Task<Result<Version>> create_feed(Bytes tenant_name, FeedInfo feed);
  Task<Result<Version>> delete_feed(Bytes tenant_name, std::string feed_name);

  // Omits a tenant that does not exist, or that has a shard of which no replica answers.
  Task<Result<std::vector<TenantSize>>> measure_tenants(std::vector<TenantId> tenants);

  // Returns the tenants in name order. A `limit` of 0 means all of them. With a `read_version`,
  // only their names and ids are valid.
  Task<Result<std::vector<TenantInfo>>> list_tenants(KeyRange names = {"", "\xff"},
                                                     uint32_t limit = 0, Version read_version = 0);

  // Changes affect the transactions that are created or reset afterwards.
  DatabaseOptions& get_options();
  Runtime& get_runtime();
  rpc::Transport& get_transport();

 private:
  friend class BackupClient;
  friend class Transaction;

  Task<Status> set_quota(std::optional<Bytes> name, TenantQuota quota);

  std::unique_ptr<client::DatabaseContext> context_;
};

}  // namespace cirrus
