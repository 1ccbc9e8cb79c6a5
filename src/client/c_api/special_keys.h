#pragma once

#include <set>

#include "client/c_api/database_handle.h"
#include "client/range_set.h"
#include "client/transaction.h"

namespace cirrus::c_api {

inline constexpr BytesView kSpecialKeyPrefix = "\xff\xff";

struct SelectedRange {
  KeySelector begin;
  KeySelector end;
  RangeOptions options;
};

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

  Task<Result<std::optional<Bytes>>> get(DatabaseHandle& database, BytesView key,
                                         Isolation isolation);
  Task<Result<RangeResult>> get_range(Database& database, SelectedRange range);
  Status add_mutation(const MutationView& mutation);

  // Fails with not_committed if a serializable read of the tenant map is no longer true.
  Task<Status> commit(Database& database) const;

 private:
  struct TenantRead {
    KeyRange names;
    std::vector<TenantId> ids;
  };

  // Returns a copy that records its reads in this object, unless they are snapshot reads.
  SpecialKeys copy_for_read(Isolation isolation);
  Task<Result<std::vector<TenantInfo>>> list_tenants(Database& database, KeyRange names) const;

  // Returns a range of all the names on which the commit depends. It is empty for blind creations.
  KeyRange get_checked_names() const;

  // `tenants` is the current listing of get_checked_names().
  Result<TenantChanges> plan_changes(const std::vector<TenantInfo>& tenants) const;

  static Task<Result<std::optional<Bytes>>> read_key(SpecialKeys keys, DatabaseHandle& database,
                                                     Bytes key);
  static Task<Result<RangeResult>> read_range(SpecialKeys keys, Database& database,
                                              SelectedRange range);
  static Task<Status> change_tenants(SpecialKeys keys, Database& database);
  bool is_deleted(BytesView name) const;

  bool are_writes_enabled_ = false;
  bool is_default_deleted_ = false;
  std::set<Bytes, std::less<>> created_names_;
  client::RangeSet cleared_names_;
  // Null until the first serializable read.
  std::shared_ptr<std::vector<TenantRead>> reads_;
};

bool is_shard_boundary_range(const SelectedRange& range);
Task<Result<RangeResult>> read_shard_boundaries(Transaction& transaction, SelectedRange range);

}  // namespace cirrus::c_api
