#include "client/reads/time_to_live_read.h"

#include "client/reads/reads.h"
#include "protocol/expiry_messages.h"

namespace cirrus::client {
namespace {

struct KeyState {
  std::optional<Bytes> value;
  std::optional<Duration> time_to_live;
};

// Applies the first `mutation_count` mutations of `request` to the `state` of `key`.
void apply_own_writes(const CommitRequest& request, size_t mutation_count, BytesView key,
                      KeyState& state) {
  ExpiryCursor expiries(request.expiry_spans);
  for (const MutationView& mutation : request.mutations) {
    if (mutation_count-- == 0) return;
    const Duration time_to_live =
        is_set(mutation.type) ? expiries.take_next_expiry().time_to_live : 0s;
    const bool is_written = mutation.type == MutationType::clear_range
                                ? mutation.key <= key && key < mutation.value
                                : mutation.key == key;
    if (!is_written || mutation.type == MutationType::set_versionstamped_key) continue;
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
  co_return co_await attempt.get_context().storage.read_shard(*attempt.get_tenant(), {request.key},
                                                              request);
}

}  // namespace

Task<Result<std::optional<Duration>>> read_time_to_live(Attempt& attempt, Bytes key,
                                                        Result<KeyWrite> write,
                                                        Isolation isolation) {
  CIRRUS_CO_RETURN_IF_ERROR(write);
  if (key.size() > kMaxKeyBytes) co_return std::nullopt;
  const CommitRequest& request = attempt.get_writes().get_request();
  const bool has_operations = !write->operations.empty();
  const size_t mutation_count =
      write->is_independent || has_operations ? request.mutations.size() : 0;
  KeyState state;
  if (!write->is_independent) {
    const Result<GetTimeToLiveReply> reply = co_await read_stored_time_to_live(attempt, key);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    if (isolation == Isolation::serializable) attempt.get_writes().add_read_conflict(key);
    state.time_to_live = reply->time_to_live;
  }
  // The value decides whether a compare_and_clear removes the deadline.
  if (has_operations && state.time_to_live.has_value()) {
    Result<std::optional<Bytes>> value =
        co_await read_value(attempt, key, KeyWrite{}, Isolation::snapshot);
    CIRRUS_CO_RETURN_IF_ERROR(value);
    state.value = *std::move(value);
  }
  apply_own_writes(request, mutation_count, key, state);
  co_return state.time_to_live;
}

}  // namespace cirrus::client
