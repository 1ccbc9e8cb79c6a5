#pragma once

#include <map>
#include <set>

#include "client/c_api/database_handle.h"
#include "client/transaction.h"
#include "client/writes/range_set.h"

namespace cirrus::c_api {

inline constexpr BytesView kSpecialKeyPrefix = "\xff\xff";

struct SelectedRange {
  KeySelector begin;
  KeySelector end;
  RangeOptions options;
};

using SpecialRows = std::map<Bytes, Bytes>;

// The rows are in memory already, so the byte limit is ignored.
RangeResult select_rows(const SpecialRows& rows, const SelectedRange& range);

// One attempt's view of the keys that FoundationDB's bindings use for administration:
//
//   \xff\xff/management/tenant/map/<name>   read, set to create, clear to delete
//   \xff\xff/connection_string              read
//   \xff\xff/cluster_file_path              read
//   \xff/keyServers/<key>                   range read of the tenant's shard boundaries
//
// Range reads and range clears leave out the tenant "default", which FoundationDB does not have.
// The Tasks copy what they need of this object when they are created.
class SpecialKeys {
 public:
  void enable_writes() { are_writes_enabled_ = true; }
  bool has_writes() const { return !created_names_.empty() || !cleared_names_.is_empty(); }
  // Returns the size of the special keys and range bounds that the attempt writes.
  size_t compute_write_byte_size() const;

  Task<Result<std::optional<Bytes>>> get(DatabaseHandle& database, Transaction& transaction,
                                         BytesView key, Isolation isolation);
  Task<Result<RangeResult>> get_range(Transaction& transaction, SelectedRange range);
  Status add_mutation(const MutationView& mutation);

  // The commit fails with not_committed if a serializable read is no longer true.
  TenantCommit make_commit(Database& database) const;

  // Returns the state for the next attempt.
  //
  // The bindings' create_tenant and delete_tenant check the name's existence in their first attempt
  // only, because FoundationDB may have applied a failed commit. A conflicting commit has not
  // applied here. If its retry writes such a name without reading the map again, the commit
  // therefore repeats the check, and fails with tenant_already_exists or tenant_not_found.
  SpecialKeys prepare_retry(bool has_conflicted) const;

 private:
  // Returns a copy that records its reads in this object, unless they are snapshot reads.
  SpecialKeys copy_for_read(const TransactionOptions& options, Isolation isolation);
  Task<Result<std::vector<TenantInfo>>> list_tenants(Transaction& transaction,
                                                     KeyRange names) const;

  // Returns a range of all the names on which the commit depends. It is empty for blind creations.
  KeyRange get_checked_names() const;

  // `tenants` is the current listing of get_checked_names().
  Result<TenantChanges> plan_changes(const std::vector<TenantInfo>& tenants) const;

  static Task<Result<std::optional<Bytes>>> read_key(SpecialKeys keys, DatabaseHandle& database,
                                                     Transaction& transaction, Bytes key);
  static Task<Result<RangeResult>> read_range(SpecialKeys keys, Transaction& transaction,
                                              SelectedRange range);
  Task<Result<Version>> change_tenants(Database& database, std::optional<KeyReads> key_reads,
                                       size_t size_limit_bytes) const;
  bool is_deleted(BytesView name) const;

  bool are_writes_enabled_ = false;
  bool is_default_deleted_ = false;
  std::set<Bytes, std::less<>> created_names_;
  client::RangeSet cleared_names_;
  // Null until the first serializable read.
  std::shared_ptr<std::vector<TenantRead>> reads_;
  // By name: whether the tenant existed when an earlier attempt read it. See prepare_retry().
  std::map<Bytes, bool> expected_existence_;
};

bool is_shard_boundary_range(const SelectedRange& range);
Task<Result<RangeResult>> read_shard_boundaries(Transaction& transaction, SelectedRange range);

}  // namespace cirrus::c_api
