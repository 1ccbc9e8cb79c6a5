#pragma once

// The import of a key range from another database with FoundationDB's transactions. No transaction
// there can read for more than a few seconds, so the import proves that nothing was written
// instead.
//
// Invariant: the tenant is published only if a chain of transactions, each of which begins just
// before the previous one's commit version, has read the range without a conflict throughout the
// import. A second pass must also read the same rows, which detects writes without a conflict
// range.

#include "client/database.h"
#include "client/read_options.h"
#include "restore/restore_options.h"

namespace cirrus {

// Each operation is one transaction, with its retries.
class ForeignDatabase {
 public:
  virtual ~ForeignDatabase() = default;

  virtual Task<Result<Version>> get_read_version() = 0;

  // Returns at least one row if `has_more` is true.
  virtual Task<Result<RangeResult>> read_first_rows(KeyRange range) = 0;

  // Commits with these conflict ranges and no mutation, and returns the commit version. Fails with
  // not_committed or transaction_too_old instead of retrying at another read version.
  virtual Task<Result<Version>> commit_conflict_ranges(Version read_version,
                                                       std::vector<KeyRange> read_ranges,
                                                       KeyRange write_range) = 0;
};

struct ForeignImportRequest {
  Bytes tenant_name;
  Bytes prefix;
  bool should_strip_prefix = false;
  RestoreOptions options;
};

// Fails with source_modified if a key with the prefix is written, and with transaction_too_old if
// that cannot be excluded.
Task<Status> import_foreign_range(Database& database, ForeignDatabase& source,
                                  ForeignImportRequest request, RestoreProgress& progress);

}  // namespace cirrus
