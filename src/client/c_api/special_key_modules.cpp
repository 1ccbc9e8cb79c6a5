#include "client/c_api/special_key_modules.h"

#include "client/c_api/conflict_keys.h"
#include "client/c_api/expiry_keys.h"
#include "client/c_api/feed_keys.h"
#include "client/c_api/queue_keys.h"
#include "client/c_api/status_key.h"

namespace cirrus::c_api {
namespace {

using Context = SpecialKeyContext;
using ValueRead = Task<Result<std::optional<Bytes>>>;
using RangeRead = Task<Result<RangeResult>>;

// An operation without a handler goes to SpecialKeys, which refuses keys that it does not have.
struct Module {
  BytesView key;                                              // A prefix if it ends with a slash.
  ValueRead (*get)(Context, Bytes key, Isolation) = nullptr;  // If null, `get_range` serves.
  RangeRead (*get_range)(Context, SelectedRange) = nullptr;
  Status (*set)(Transaction&, BytesView value) = nullptr;
  Watch (*watch)(Transaction&, BytesView key) = nullptr;
};

template <auto kRead>
ValueRead get_in_transaction(Context context, Bytes key, Isolation isolation) {
  return kRead(context.transaction, std::move(key), isolation);
}

template <auto kRead>
RangeRead get_range_in_transaction(Context context, SelectedRange range) {
  return kRead(context.transaction, std::move(range));
}

ValueRead get_status(Context context, Bytes /*key*/, Isolation /*isolation*/) {
  return run_interruptibly(context.transaction, read_status_key(context.database));
}

RangeRead get_conflicting_keys(Context context, SelectedRange range) {
  return read_conflicting_keys(context.transaction, std::move(range),
                               context.reports_conflicting_keys,
                               context.earlier_conflicting_ranges);
}

constexpr std::array kModules{
    Module{.key = kChangesPrefix, .get_range = get_range_in_transaction<read_change_range>},
    Module{.key = kChangesHeadPrefix,
           .get = get_in_transaction<read_head_key>,
           .watch = watch_head_key},
    Module{.key = kTimeToLivePrefix, .get = get_in_transaction<read_time_to_live_key>},
    Module{.key = kTimeToLiveKey, .set = write_time_to_live_key},
    Module{.key = kStatusKey, .get = get_status},
    Module{.key = kClaimWaitKey, .set = write_claim_wait_key},
    Module{.key = kSkipClaimedKey, .set = write_skip_claimed_key},
    Module{.key = kConflictingKeysPrefix, .get_range = get_conflicting_keys},
    Module{.key = kReadConflictPrefix, .get_range = get_range_in_transaction<read_read_conflicts>},
    Module{.key = kWriteConflictPrefix,
           .get_range = get_range_in_transaction<read_write_conflicts>},
};

Module find_module(BytesView key) {
  for (const Module& module : kModules) {
    if (module.key.ends_with('/') ? key.starts_with(module.key) : key == module.key) return module;
  }
  return {};
}

ValueRead get_first_value(RangeRead read) {
  const Result<RangeResult> result = co_await read;
  CIRRUS_CO_RETURN_IF_ERROR(result);
  if (result->rows.empty()) co_return std::nullopt;
  co_return Bytes(result->rows.begin()->value);
}

}  // namespace

ValueRead read_special_key(Context context, Bytes key, Isolation isolation) {
  const Module module = find_module(key);
  if (module.get != nullptr) return module.get(context, std::move(key), isolation);
  if (module.get_range != nullptr) {
    return get_first_value(module.get_range(
        context, {{key}, KeySelector::first_greater_than(key), {.isolation = isolation}}));
  }
  return run_interruptibly(
      context.transaction,
      context.tenant_map.get(context.database, context.transaction, key, isolation));
}

RangeRead read_special_range(Context context, SelectedRange range) {
  const Module module = find_module(range.begin.key);
  if (module.get_range != nullptr) return module.get_range(context, std::move(range));
  return run_interruptibly(context.transaction,
                           context.tenant_map.get_range(context.transaction, std::move(range)));
}

Status write_special_key(Context context, const MutationView& mutation) {
  const Module module = find_module(mutation.key);
  if (module.set != nullptr && mutation.type == MutationType::set) {
    return module.set(context.transaction, mutation.value);
  }
  return context.tenant_map.add_mutation(mutation);
}

Watch watch_special_key(Context context, BytesView key) {
  const Module module = find_module(key);
  return module.watch != nullptr ? module.watch(context.transaction, key)
                                 : context.transaction.watch(Bytes(key));
}

}  // namespace cirrus::c_api
