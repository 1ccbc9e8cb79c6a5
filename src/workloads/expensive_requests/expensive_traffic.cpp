#include "workloads/expensive_requests/expensive_traffic.h"

#include <atomic>

#include "workloads/expensive_requests/request_catalog.h"
#include "workloads/traffic/shared_array.h"

namespace cirrus::traffic {
namespace {

// A chunk of the loading or the comparison has this many bytes for each of its allowed rows.
constexpr uint32_t kChunkBytesPerRow = 500;

// One execution of a request, as a sequence of transactions.
class Execution {
 public:
  Execution(const ExpensiveRequest& request, uint32_t index, uint32_t chunk_row_count,
            ClientContext& context)
      : request_(request),
        chunk_row_count_(chunk_row_count),
        context_(context),
        keys_(request, index) {}

  // After an error, the next call continues with the transaction that failed.
  Task<Status> resume() {
    constexpr std::array kSteps = {&Execution::load_rows,    &Execution::start_watches,
                                   &Execution::send_request, &Execution::wait_for_watches,
                                   &Execution::check_rows,   &Execution::clear_rows};
    for (; step_index_ < kSteps.size(); ++step_index_) {
      const Status status = co_await (this->*kSteps[step_index_])();
      // A request that applied twice has no expected result.
      if (is_outcome_unknown(status)) step_index_ = kSteps.size() - 1;
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

 private:
  Transaction& get_transaction() { return *context_.session.find_native_transaction(); }

  Task<Status> commit_and_begin() {
    const Status status = co_await context_.session.commit();
    if (status.is_ok()) context_.session.begin(0);
    co_return status;
  }

  Task<Status> load_rows() {
    const UniformRows& rows = request_.initial_rows;
    while (loaded_row_count_ < rows.count) {
      uint32_t index = loaded_row_count_;
      while (index < rows.count && get_transaction().get_approximate_size() <
                                       size_t{chunk_row_count_} * kChunkBytesPerRow) {
        get_transaction().set(keys_.make_key(index++), rows.value);
      }
      const Status status = co_await commit_and_begin();
      CIRRUS_CO_RETURN_IF_ERROR(status);
      loaded_row_count_ = index;
    }
    co_return Status();
  }

  Task<Status> start_watches() {
    watches_.clear();
    while (watches_.size() < request_.watch_count) {
      watches_.push_back(get_transaction().watch(keys_.make_key(0)));
    }
    return commit_and_begin();
  }

  Task<Status> send_request() {
    // A watch reaches storage some time after its commit.
    constexpr Duration kDelayPerWatch = 20us;
    co_await sleep_for(kDelayPerWatch * request_.watch_count);
    const Status status = co_await request_.add_operations(
        {request_, keys_, get_transaction(), context_.random, context_.violations});
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return co_await commit_and_begin();
  }

  Task<Status> wait_for_watches() {
    for (const Watch& watch : watches_) {
      const Status status = co_await watch.wait_for_change();
      context_.violations.add_if_error(request_.name, status);
    }
    co_return Status();
  }

  Task<Status> check_rows() {
    const UniformRows& expected = request_.expected_rows;
    for (bool has_more = true; has_more; context_.session.begin(0)) {
      const Result<RangeResult> chunk = co_await get_transaction().get_range(
          unchecked_range_,
          {.row_limit = chunk_row_count_, .byte_limit = chunk_row_count_ * kChunkBytesPerRow});
      CIRRUS_CO_RETURN_IF_ERROR(chunk);
      for (const KeyValueView& row : chunk->rows) {
        if (!row.key.starts_with(keys_.make_key(checked_row_count_)) ||
            row.value != expected.value) {
          context_.violations.add("{}: row {} has an unexpected key or value: {} = {}",
                                  request_.name, checked_row_count_, escape_bytes(row.key, 40),
                                  escape_bytes(row.value, 40));
        }
        ++checked_row_count_;
        unchecked_range_.begin = get_key_after(row.key);
      }
      has_more = chunk->has_more;
    }
    if (checked_row_count_ != expected.count) {
      context_.violations.add("{}: {} rows remain, expected {}", request_.name, checked_row_count_,
                              expected.count);
    }
    co_return Status();
  }

  Task<Status> clear_rows() {
    const KeyRange range = keys_.get_range();
    get_transaction().clear_range(range.begin, range.end);
    return commit_and_begin();
  }

  const ExpensiveRequest& request_;
  uint32_t chunk_row_count_;
  ClientContext& context_;
  RequestKeys keys_;
  size_t step_index_ = 0;
  uint32_t loaded_row_count_ = 0;
  uint32_t checked_row_count_ = 0;
  KeyRange unchecked_range_ = keys_.get_range();
  std::vector<Watch> watches_;
};

class ExpensiveTraffic final : public Traffic {
 public:
  explicit ExpensiveTraffic(const TrafficOptions& options)
      : options_(options), requests_(list_expensive_requests(options)) {
    std::erase_if(requests_, [&](const ExpensiveRequest& request) {
      return !options.request_name.empty() && request.name != options.request_name;
    });
  }

  std::vector<Bytes> get_tenant_names() const override { return {options_.get_tenant_name()}; }
  size_t get_chunk_count() const override { return 1; }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<Client>(*this, context);
  }

 private:
  class Client final : public TrafficClient {
   public:
    Client(ExpensiveTraffic& traffic, ClientContext context)
        : traffic_(traffic), context_(context) {}

    TransactionPlan draw_transaction() override {
      const uint32_t index = (*traffic_.execution_count_)++;
      const std::vector<ExpensiveRequest>& requests = traffic_.requests_;
      execution_.emplace(requests[(traffic_.options_.seed + index) % requests.size()], index,
                         traffic_.options_.max_chunk_key_count, context_);
      return {.is_writing = true};
    }

    Task<Status> run_attempt() override { return execution_->resume(); }

    Task<Status> prepare_chunk(size_t) override {
      if (context_.session.find_native_transaction() == nullptr) {
        co_return make_error(ErrorCode::invalid_argument,
                             "expensive-requests needs the native client; omit --library");
      }
      context_.session.clear_range({}, kUserKeyEnd);
      co_return co_await context_.session.commit();
    }

    // Each execution has checked its own rows.
    Task<Status> audit_chunk(size_t) override { co_return Status(); }

   private:
    ExpensiveTraffic& traffic_;
    ClientContext context_;
    std::optional<Execution> execution_;
  };

  TrafficOptions options_;
  std::vector<ExpensiveRequest> requests_;
  SharedValue<std::atomic<uint32_t>> execution_count_;
};

}  // namespace

std::unique_ptr<Traffic> make_expensive_traffic(const TrafficOptions& options) {
  return std::make_unique<ExpensiveTraffic>(options);
}

}  // namespace cirrus::traffic
