#pragma once

// A resumable restore records in each staging tenant which of its transactions have committed, in
// reserved keys. A repeated command derives the same transactions from the backup, and skips those.
//
// Invariant: a transaction commits together with its marker, and only while the tenant has the
// restore's fingerprint. Only the command that creates a tenant writes that. So each transaction
// applies once, however many commands run, and none applies after the markers are removed.

#include "client/transaction.h"

namespace cirrus::restore {

// Each is a body for run_transaction().
Task<Status> write_fingerprint(Transaction& transaction, Bytes fingerprint);
// Fails with tenant_not_found unless the tenant has `fingerprint`.
Task<Status> check_fingerprint(Transaction& transaction, Bytes fingerprint);
Task<Status> remove_markers(Transaction& transaction);

// Returns false if the batch has committed already, and otherwise writes its marker. Fails as
// check_fingerprint() does.
Task<Result<bool>> claim_batch(Transaction& transaction, Bytes fingerprint, uint64_t batch_index);

}  // namespace cirrus::restore
