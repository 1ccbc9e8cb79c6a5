#include "client/reads/time_to_live_read.h"

#include "client/reads/reads.h"
#include "protocol/expiry_messages.h"

namespace cirrus::client {
namespace {

struct KeyState {
  std::optional<Bytes> value;
  std::optional<Duration> time_to_live;
};

bool writes_key(const MutationView& mutation, BytesView key) {
  return mutation.type == MutationType::clear_range
             ? mutation.key <= key && key < mutation.value
             : mutation.key == key && mutation.type != MutationType::set_versionstamped_key;
}

// KeyWrite::is_independent does not tell, because it also holds once a read has cached the result
// of atomic operations, which keep the stored deadline.
bool replaces_deadline(const CommitRequest& request, BytesView key) {
  for (const MutationView& mutation : request.mutations) {
    if (writes_key(mutation, key) && !is_atomic_operation(mutation.type)) return true;
  }
  return false;
}

// Applies the first `mutation_count` mutations of `request` to the `state` of `key`.
void apply_own_writes(const CommitRequest& request, size_t mutation_count, BytesView key,
                      KeyState& state) {
  ExpiryCursor expiries(request.expiry_spans);
  for (const MutationView& mutation : request.mutations) {
    if (mutation_count-- == 0) return;
    const Duration time_to_live =
        is_set(mutation.type) ? expiries.take_next_expiry().time_to_live : 0s;
    if (!writes_key(mutation, key)) continue;
    if (is_set(mutation.type)) {
      state = {Bytes(mutation.value),
               time_to_live == 0s ? std::nullopt : std::optional(time_to_live)};
    } else if (is_atomic_operation(mutation.type)) {
      apply_atomic_operation_in_place(mutation.type, state.value, mutation.value);
      if (!state.value.has_value()) state = {};
    } else {
      state = {};
    }
  }
}

// The answer depends on the time, so this is never a first read, and never cached.
Task<Result<GetTimeToLiveReply>> read_stored_time_to_live(Attempt& attempt, Bytes key) {
  const Status prepared = co_await attempt.prepare_reads();
  CIRRUS_CO_RETURN_IF_ERROR(prepared);
  GetTimeToLiveRequest request{attempt.get_read_context(), std::move(key)};
  const Result<GetTimeToLiveReply> reply = co_await attempt.get_context().storage.read_shard(
      *attempt.get_tenant(), {request.key}, request);
  if (!reply.is_ok()) co_return co_await attempt.translate_error(reply.get_error());
  co_return reply;
}

}  // namespace

Task<Result<std::optional<Duration>>> read_time_to_live(Attempt& attempt, Bytes key,
                                                        Result<KeyWrite> write,
                                                        Isolation isolation) {
  CIRRUS_CO_RETURN_IF_ERROR(write);
  if (key.size() > kMaxKeyBytes) co_return std::nullopt;
  const CommitRequest& request = attempt.get_writes().get_request();
  const bool has_writes = write->is_independent || !write->operations.empty();
  const size_t mutation_count = has_writes ? request.mutations.size() : 0;
  KeyState state;
  if (!has_writes || !replaces_deadline(request, key)) {
    const Result<GetTimeToLiveReply> reply = co_await read_stored_time_to_live(attempt, key);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    if (isolation == Isolation::serializable) attempt.get_writes().add_read_conflict(key);
    state.time_to_live = reply->time_to_live;
  }
  // The value decides whether a compare_and_clear removes the deadline.
  if (has_writes && state.time_to_live.has_value()) {
    Result<std::optional<Bytes>> value =
        co_await read_value(attempt, key, KeyWrite{}, Isolation::snapshot);
    CIRRUS_CO_RETURN_IF_ERROR(value);
    state.value = *std::move(value);
  }
  apply_own_writes(request, mutation_count, key, state);
  co_return state.time_to_live;
}

}  // namespace cirrus::client
