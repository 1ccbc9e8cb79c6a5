#pragma once

// Dispatches each operation on a key below \xff\xff to the module that owns the key.

#include "client/c_api/special_keys.h"
#include "runtime/combinators.h"

namespace cirrus::c_api {

// Runs work outside the transaction's keys, subject to its timeout and cancellation.
template <typename Value>
Task<Value> run_interruptibly(Transaction& transaction, Task<Value> task) {
  std::optional<Value> result;
  const Status status =
      co_await transaction.run_interruptibly(store_result(std::move(task), result));
  if (!result.has_value()) co_return status.get_error();
  co_return *std::move(result);
}

// What a module may use during a call. A Task copies what it needs of it.
struct SpecialKeyContext {
  DatabaseHandle& database;
  Transaction& transaction;
  SpecialKeys& tenant_map;
  bool reports_conflicting_keys = false;
  const KeyRangeList& earlier_conflicting_ranges;  // Of the last conflict that was retried.
};

Task<Result<std::optional<Bytes>>> read_special_key(SpecialKeyContext context, Bytes key,
                                                    Isolation isolation);
// The module of the begin key reads the range.
Task<Result<RangeResult>> read_special_range(SpecialKeyContext context, SelectedRange range);
Status write_special_key(SpecialKeyContext context, const MutationView& mutation);
Watch watch_special_key(SpecialKeyContext context, BytesView key);

}  // namespace cirrus::c_api
