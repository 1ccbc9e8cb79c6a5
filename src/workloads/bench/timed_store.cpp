#include "workloads/bench/timed_store.h"

namespace cirrus::bench {
namespace {

using namespace traffic;

template <typename Value>
Task<Value> record_latency(Task<Value> task, Instant start_time, LatencyHistogram& histogram) {
  Value value = co_await task;
  if (value.is_ok()) histogram.record(std::chrono::steady_clock::now() - start_time);
  co_return value;
}

class TimedSession final : public Session {
 public:
  TimedSession(std::unique_ptr<Session> session, LoadStatistics& statistics)
      : session_(std::move(session)), statistics_(statistics) {}

  void begin(uint32_t tenant) override {
    has_read_version_ = false;
    session_->begin(tenant);
  }

  Task<Status> get_read_version() override {
    if (std::exchange(has_read_version_, true)) co_return Status();
    const Instant start_time = std::chrono::steady_clock::now();
    co_return co_await record_latency(session_->get_read_version(), start_time,
                                      statistics_.read_version_latency);
  }

  Task<Status> get(std::span<const Bytes> keys, std::span<std::optional<Bytes>> values) override {
    const Status status = co_await get_read_version();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const Instant start_time = std::chrono::steady_clock::now();
    co_return co_await record_latency(session_->get(keys, values), start_time,
                                      statistics_.read_latency);
  }

  Task<Result<RangeResult>> get_range(KeyRange range, uint32_t row_limit,
                                      bool is_reverse) override {
    const Status status = co_await get_read_version();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const Instant start_time = std::chrono::steady_clock::now();
    co_return co_await record_latency(session_->get_range(std::move(range), row_limit, is_reverse),
                                      start_time, statistics_.read_latency);
  }

  void set(BytesView key, BytesView value) override { session_->set(key, value); }
  void append(BytesView key, BytesView suffix) override { session_->append(key, suffix); }
  void clear(BytesView key) override { session_->clear(key); }
  void clear_range(BytesView begin, BytesView end) override { session_->clear_range(begin, end); }
  Status add_conflict_range(BytesView begin, BytesView end, bool is_write) override {
    return session_->add_conflict_range(begin, end, is_write);
  }

  Task<Status> commit() override {
    const Instant start_time = std::chrono::steady_clock::now();
    return record_latency(session_->commit(), start_time, statistics_.commit_latency);
  }

  Task<Status> on_error(Error error) override {
    has_read_version_ = false;
    return session_->on_error(std::move(error));
  }

  Transaction* find_native_transaction() override { return session_->find_native_transaction(); }
  Database* find_native_database() override { return session_->find_native_database(); }

 private:
  std::unique_ptr<Session> session_;
  LoadStatistics& statistics_;
  bool has_read_version_ = false;
};

class TimedStore final : public Store {
 public:
  TimedStore(std::unique_ptr<Store> store, LoadStatistics& statistics)
      : store_(std::move(store)), statistics_(statistics) {}

  Task<Status> create_tenants() override { return store_->create_tenants(); }
  std::unique_ptr<Session> open_session() override {
    return std::make_unique<TimedSession>(store_->open_session(), statistics_);
  }

 private:
  std::unique_ptr<Store> store_;
  LoadStatistics& statistics_;
};

}  // namespace

std::unique_ptr<Store> make_timed_store(std::unique_ptr<Store> store, LoadStatistics& statistics) {
  return std::make_unique<TimedStore>(std::move(store), statistics);
}

}  // namespace cirrus::bench
