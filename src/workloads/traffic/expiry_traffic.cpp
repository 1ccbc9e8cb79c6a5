#include "workloads/traffic/expiry_traffic.h"

#include "client/transaction.h"
#include "protocol/key_space.h"
#include "workloads/traffic/shared_array.h"

namespace cirrus::traffic {
namespace {

constexpr BytesView kTimeToLiveKey = "\xff\xff/transaction/ttl_ms";
constexpr size_t kMaxClientCount = 1 << 16;
// One in this many clients polls a single session, which measures how late it expires.
constexpr uint64_t kClientsPerPoller = 16;
constexpr Duration kPollInterval = 50ms;
constexpr double kPlainSetProbability = 0.05;
constexpr double kHalfTimeProbability = 0.05;
constexpr double kSkippedConflictProbability = 0.05;
// The audit waits for no longer time to live, and for no longer beyond it.
constexpr Duration kMaxAuditWait = 60s;
constexpr Duration kAuditRetryDelay = 500ms;

// The last write of one key.
struct SessionState {
  uint64_t sequence = 0;  // 0 before the first write.
  Duration time_to_live{};
  Instant submit_time;  // Of the first attempt.
  bool is_acknowledged = false;
  bool was_seen_expired = false;
};

struct SharedState {
  explicit SharedState(const TrafficOptions& traffic_options)
      : options(traffic_options), sessions(kMaxClientCount * options.key_count) {}

  const TrafficOptions options;
  SharedArray<SessionState> sessions;  // Each client has `key_count` consecutive ones.
  SharedValue<std::atomic<uint64_t>> client_count;
};

Bytes make_session_key(uint64_t index) { return fmt::format("session/{:012}", index); }

Task<> sleep_once(Duration duration) { co_await sleep_for(duration); }

class ExpiryClient final : public TrafficClient {
 public:
  ExpiryClient(SharedState& state, ClientContext context)
      : state_(state), options_(state.options), context_(std::move(context)) {
    if (context_.statistics == nullptr) return;
    const uint64_t client_index = (*state_.client_count)++;
    CIRRUS_ASSERT(client_index < kMaxClientCount);
    index_ = first_index_ = client_index * options_.key_count;
    is_poller_ = client_index % kClientsPerPoller == 1 && options_.max_time_to_live != 0s;
  }

  std::optional<Task<>> make_wait() override {
    if (!is_poller_ || !is_expiring()) return std::nullopt;
    const Duration delay = std::max(get_deadline(), last_read_time_ + kPollInterval) - get_time();
    if (delay <= 0s) return std::nullopt;
    return sleep_once(std::min<Duration>(delay, 1s));
  }

  TransactionPlan draw_transaction() override {
    Random& random = context_.random;
    if (!is_poller_) index_ = first_index_ + random.draw_below(options_.key_count);
    is_writing_ = is_poller_ ? !is_expiring() : !random.draw_boolean(options_.read_fraction);
    if (!is_writing_) return {};
    const bool is_plain = !is_poller_ && random.draw_boolean(kPlainSetProbability);
    const Duration time_to_live =
        options_.max_time_to_live / 1ms / (random.draw_boolean(kHalfTimeProbability) ? 2 : 1) * 1ms;
    get_session() = {get_session().sequence + 1, is_plain ? 0s : time_to_live, get_time()};
    return {.is_writing = true};
  }

  Task<Status> run_attempt() override { return is_writing_ ? write_session() : read_session(); }

  Task<Status> prepare_chunk(size_t) override {
    context_.session.clear_range({}, kUserKeyEnd);
    return context_.session.commit();
  }

  // A chunk is the keys of one client.
  Task<Status> audit_chunk(size_t chunk) override {
    const uint64_t first_index = chunk * options_.key_count;
    const uint64_t end_index = first_index + options_.key_count;
    while (true) {
      const Result<RangeResult> result = co_await context_.session.get_range(
          {make_session_key(first_index), make_session_key(end_index)}, 0, false);
      CIRRUS_CO_RETURN_IF_ERROR(result);
      const size_t expiring_count = audit_rows(result->rows, first_index, end_index);
      if (expiring_count == 0 || options_.max_time_to_live > kMaxAuditWait) co_return Status();
      if (audit_wait_ > options_.max_time_to_live + kMaxAuditWait) {
        context_.violations.add("{} sessions of client {} remain {} s after the last write",
                                expiring_count, chunk, to_seconds(audit_wait_));
        co_return Status();
      }
      co_await sleep_for(kAuditRetryDelay);
      audit_wait_ += kAuditRetryDelay;
      context_.session.begin(0);
    }
  }

 private:
  // The simulator lets monotonic clocks drift and jump.
  Instant get_time() const {
    Database* database = context_.session.find_native_database();
    if (database == nullptr) return context_.read_clock();
    return Instant(database->get_runtime().read_wall_clock());
  }
  SessionState& get_session() const { return state_.sessions[index_]; }
  Instant get_deadline() const { return get_session().submit_time + get_session().time_to_live; }
  bool is_expiring() const {
    return get_session().time_to_live != 0s && !get_session().was_seen_expired;
  }

  Bytes make_value(uint64_t index) const {
    Bytes value = encode_big_endian(state_.sessions[index].sequence) + encode_big_endian(index);
    value.resize(std::max<size_t>(value.size(), options_.value_bytes), 'v');
    return value;
  }

  Task<Status> write_session() {
    const Duration time_to_live = get_session().time_to_live;
    if (Transaction* transaction = context_.session.find_native_transaction()) {
      transaction->set_time_to_live(time_to_live);
      if (context_.random.draw_boolean(kSkippedConflictProbability)) {
        transaction->skip_next_write_conflict();
      }
    } else {
      context_.session.set(kTimeToLiveKey, std::to_string(time_to_live / 1ms));
    }
    context_.session.set(make_session_key(index_), make_value(index_));
    const Status status = co_await context_.session.commit();
    get_session().is_acknowledged = status.is_ok();
    co_return status;
  }

  Task<Status> read_session() {
    const std::array keys{make_session_key(index_)};
    std::array<std::optional<Bytes>, 1> values;
    const Status status = co_await context_.session.get(keys, values);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    last_read_time_ = get_time();
    check_value(index_, values.front());
    if (!values.front().has_value() && is_expiring()) {
      const Duration lag = last_read_time_ - get_deadline();
      if (lag < 0s) {
        context_.violations.add("session {} has expired {} s early", index_, to_seconds(-lag));
      } else if (is_poller_) {
        context_.statistics->expiry_lag.record(lag);
      }
      get_session().was_seen_expired = true;
    }
    co_return co_await context_.session.commit();
  }

  void check_value(uint64_t index, std::optional<BytesView> value) {
    const SessionState& session = state_.sessions[index];
    // A client may have crashed during its write.
    if (session.sequence != 0 && !session.is_acknowledged) return;
    const bool is_correct = value.has_value()
                                ? !session.was_seen_expired && *value == make_value(index)
                                : session.sequence == 0 || session.time_to_live != 0s;
    if (is_correct) return;
    context_.violations.add("session {} is {} after write {} with a time to live of {} s{}", index,
                            value.has_value() ? escape_bytes(*value, 16) : "absent",
                            session.sequence, to_seconds(session.time_to_live),
                            session.was_seen_expired ? ", which had expired" : "");
  }

  // Returns the count of rows that have yet to expire.
  size_t audit_rows(const KeyValueList& rows, uint64_t first_index, uint64_t end_index) {
    size_t expiring_count = 0;
    auto row = rows.begin();
    for (uint64_t index = first_index; index < end_index; ++index) {
      const bool is_present = row != rows.end() && row->key == make_session_key(index);
      check_value(index, is_present ? std::optional(row->value) : std::nullopt);
      if (!is_present) continue;
      const SessionState& session = state_.sessions[index];
      if (session.is_acknowledged && session.time_to_live != 0s) ++expiring_count;
      ++row;
    }
    return expiring_count;
  }

  SharedState& state_;
  const TrafficOptions& options_;
  ClientContext context_;
  uint64_t first_index_ = 0;
  uint64_t index_ = 0;  // Of the current transaction's session.
  bool is_poller_ = false;
  bool is_writing_ = false;
  Instant last_read_time_;
  Duration audit_wait_{};
};

class ExpiryTraffic final : public Traffic {
 public:
  explicit ExpiryTraffic(const TrafficOptions& options) : state_(options) {}

  std::vector<Bytes> get_tenant_names() const override {
    return {state_.options.get_tenant_name()};
  }
  size_t get_chunk_count() const override { return std::max<size_t>(*state_.client_count, 1); }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<ExpiryClient>(state_, std::move(context));
  }

 private:
  SharedState state_;
};

}  // namespace

std::unique_ptr<Traffic> make_expiry_traffic(const TrafficOptions& options) {
  constexpr uint64_t kMaxClientKeyCount = 2'000;  // One read of the audit.
  TrafficOptions bounded_options = options;
  bounded_options.key_count = std::min(options.key_count, kMaxClientKeyCount);
  return std::make_unique<ExpiryTraffic>(bounded_options);
}

}  // namespace cirrus::traffic
