#include "workloads/traffic/list_append_traffic.h"

#include <algorithm>
#include <atomic>

#include "base/checksum.h"
#include "workloads/traffic/list_history.h"
#include "workloads/traffic/shared_array.h"

namespace cirrus::traffic {
namespace {

constexpr size_t kMaxAttemptCount = 30'000'000;
// The window of active keys advances by one after this many attempts, which keeps lists short.
constexpr uint32_t kAttemptsPerKey = 16;

struct Recording {
  const TrafficOptions options;
  SharedArray<ListAttempt> attempts{kMaxAttemptCount};
  SharedValue<std::atomic<uint32_t>> attempt_count;
  SharedValue<std::atomic<uint32_t>> clock;
};

class ListAppendClient final : public TrafficClient {
 public:
  ListAppendClient(Recording& recording, ClientContext context)
      : recording_(recording), context_(context) {}

  TransactionPlan draw_transaction() override {
    Random& random = context_.random;
    const bool is_writing = random.draw_boolean(0.7);
    const auto window_size = static_cast<uint32_t>(recording_.options.key_count);
    const uint32_t operation_count = std::min<uint32_t>(random.draw_between(1, 4), window_size);
    for (plan_.operation_count = 0; plan_.operation_count < operation_count;) {
      const uint32_t offset = random.draw_below(window_size);
      if (std::ranges::count(plan_.get_operations(), offset, &ListOperation::key) > 0) continue;
      const bool is_append = is_writing && (plan_.operation_count == 0 || random.draw_boolean());
      const bool is_read = !is_append || random.draw_boolean();
      plan_.operations[plan_.operation_count++] = {offset, is_read, is_append};
    }
    return {.is_writing = is_writing};
  }

  Task<Status> run_attempt() override {
    const uint32_t id = (*recording_.attempt_count)++;
    if (id >= kMaxAttemptCount) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the history exceeds {} attempts; shorten the run", kMaxAttemptCount);
    }
    ListAttempt& attempt = recording_.attempts[id] = plan_;
    for (ListOperation& operation : attempt.operations) operation.key += id / kAttemptsPerKey;
    attempt.start_tick = ++*recording_.clock;
    Status status = co_await run_operations(attempt, id);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    attempt.outcome = ListOutcome::unknown;
    if (attempt.operations.front().is_append) status = co_await context_.session.commit();
    if (is_outcome_unknown(status)) co_return status;
    attempt.outcome = status.is_ok() ? ListOutcome::committed : ListOutcome::aborted;
    attempt.end_tick = ++*recording_.clock;
    co_return status;
  }

  Task<Status> prepare_chunk(size_t) override {
    context_.session.clear_range("", kUserKeyEnd);
    return context_.session.commit();
  }

  // A retry resumes after the lists that have been read, since they no longer change.
  Task<Status> audit_chunk(size_t) override {
    const uint32_t row_limit = recording_.options.max_chunk_key_count;
    for (bool has_more = true; has_more;) {
      const uint64_t next_key = lists_.empty() ? 0 : lists_.rbegin()->first + 1;
      const Result<RangeResult> result = co_await context_.session.get_range(
          {encode_big_endian(next_key), Bytes(kUserKeyEnd)}, row_limit, false);
      CIRRUS_CO_RETURN_IF_ERROR(result);
      for (const auto& [key, value] : result->rows) {
        std::vector<uint32_t>& list = lists_[decode_big_endian(key)];
        list.resize(value.size() / sizeof(uint32_t));
        value.copy(reinterpret_cast<char*>(list.data()), list.size() * sizeof(uint32_t));
      }
      has_more = result->rows.size() == row_limit;
    }
    const std::span<const ListAttempt> history(
        recording_.attempts.begin(), std::min<size_t>(*recording_.attempt_count, kMaxAttemptCount));
    check_list_history(history, lists_, context_.violations);
    if (recording_.options.history_path.empty()) co_return Status();
    co_return write_list_history(history, lists_, recording_.options.history_path);
  }

 private:
  Task<Status> run_operations(ListAttempt& attempt, uint32_t id) {
    std::vector<Bytes> keys;
    for (const ListOperation& operation : attempt.get_operations()) {
      if (operation.is_read) keys.push_back(encode_big_endian(operation.key));
    }
    std::vector<std::optional<Bytes>> values(keys.size());
    if (!keys.empty()) {
      const Status status = co_await context_.session.get(keys, values);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    const BytesView element(reinterpret_cast<const char*>(&id), sizeof(id));
    auto value = values.begin();
    for (ListOperation& operation : std::span(attempt.operations).first(attempt.operation_count)) {
      const Bytes key = encode_big_endian(operation.key);
      if (!operation.is_read) {
        context_.session.append(key, element);
        continue;
      }
      const Bytes list = (value++)->value_or("");
      operation.length = list.size() / sizeof(id);
      operation.checksum = compute_checksum(list);
      if (operation.is_append) context_.session.set(key, concatenate(list, element));
    }
    co_return Status();
  }

  Recording& recording_;
  ClientContext context_;
  ListAttempt plan_;  // Its keys are offsets into the window.
  FinalLists lists_;
};

class ListAppendTraffic final : public Traffic {
 public:
  explicit ListAppendTraffic(const TrafficOptions& options) : recording_{options} {}

  std::vector<Bytes> get_tenant_names() const override {
    return {recording_.options.get_tenant_name()};
  }
  size_t get_chunk_count() const override { return 1; }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<ListAppendClient>(recording_, context);
  }

 private:
  Recording recording_;
};

}  // namespace

std::unique_ptr<Traffic> make_list_append_traffic(const TrafficOptions& options) {
  return std::make_unique<ListAppendTraffic>(options);
}

}  // namespace cirrus::traffic
