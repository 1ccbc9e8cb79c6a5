#include "workloads/traffic/work_queue_traffic.h"

#include "client/transaction.h"
#include "workloads/traffic/shared_array.h"

namespace cirrus::traffic {
namespace {

constexpr uint64_t kMaxItemCount = 100'000;
constexpr double kPauseProbability = 0.03;

struct Item {
  uint64_t id = 0;
  uint64_t delivery_count = 0;
};

struct DeliveryCounts {
  std::atomic<uint64_t> acknowledged;
  std::atomic<uint64_t> possible;  // Includes the running commits and the unknown outcomes.
};

class Consumer final : public TrafficClient {
 public:
  Consumer(const TrafficOptions& options, const SharedArray<DeliveryCounts>& counts,
           ClientContext context)
      : options_(options), counts_(counts), context_(std::move(context)) {}

  TransactionPlan draw_transaction() override { return {.is_writing = true}; }

  Task<Status> run_attempt() override {
    Transaction& transaction = *context_.session.find_native_transaction();
    transaction.set_skip_claimed(true);
    const auto row_limit =
        static_cast<uint32_t>(context_.random.draw_between(1, options_.max_queue_batch));
    const Result<RangeResult> result = co_await read_queue(transaction, row_limit);
    CIRRUS_CO_RETURN_IF_ERROR(result);
    if (result->rows.empty() || result->rows.size() > row_limit) {
      context_.violations.add("a read of {} of {} items returned {}", row_limit, counts_.size(),
                              result->rows.size());
    }
    std::vector<Item> items;
    for (const KeyValueView& row : result->rows) {
      const std::optional<Item> item = check_item(row);
      if (!item.has_value()) continue;
      items.push_back(*item);
      transaction.clear(row.key);
      append_item(transaction, {item->id, item->delivery_count + 1});
    }
    if (options_.max_consumer_pause > 0s && context_.random.draw_boolean(kPauseProbability)) {
      co_await sleep_for(context_.random.draw_duration(0s, options_.max_consumer_pause));
    }
    for (const Item& item : items) ++counts_[item.id].possible;
    const Status status = co_await context_.session.commit();
    for (const Item& item : items) {
      if (status.is_ok()) {
        ++counts_[item.id].acknowledged;
      } else if (!is_outcome_unknown(status)) {
        --counts_[item.id].possible;
      }
    }
    co_return status;
  }

  Task<Status> prepare_chunk(size_t) override {
    Transaction* transaction = context_.session.find_native_transaction();
    if (transaction == nullptr) {
      co_return make_error(ErrorCode::invalid_argument,
                           "work-queue needs the native client; omit --library");
    }
    transaction->clear_range({}, kUserKeyEnd);
    for (uint64_t id = 0; id < counts_.size(); ++id) append_item(*transaction, {id, 0});
    co_return co_await context_.session.commit();
  }

  Task<Status> audit_chunk(size_t) override {
    const Result<RangeResult> result =
        co_await read_queue(*context_.session.find_native_transaction(), 0);
    CIRRUS_CO_RETURN_IF_ERROR(result);
    std::vector<uint32_t> copy_counts(counts_.size());
    for (const KeyValueView& row : result->rows) {
      const std::optional<Item> item = check_item(row);
      if (!item.has_value()) continue;
      ++copy_counts[item->id];
      if (item->delivery_count < counts_[item->id].acknowledged) {
        context_.violations.add("item {} has {} deliveries, but {} were acknowledged", item->id,
                                item->delivery_count, counts_[item->id].acknowledged.load());
      }
    }
    for (size_t id = 0; id < copy_counts.size(); ++id) {
      if (copy_counts[id] == 1) continue;
      context_.violations.add("the queue holds item {} {} times", id, copy_counts[id]);
    }
    co_return Status();
  }

 private:
  static Task<Result<RangeResult>> read_queue(Transaction& transaction, uint32_t row_limit) {
    return transaction.get_range({{}, Bytes(kUserKeyEnd)},
                                 {.row_limit = row_limit, .isolation = Isolation::snapshot});
  }

  // The key is the versionstamp and the id; the value is the delivery count.
  static void append_item(Transaction& transaction, const Item& item) {
    const Bytes stamp_offset(sizeof(uint32_t), '\0');
    transaction.apply_atomic(
        MutationType::set_versionstamped_key,
        Bytes(kVersionstampBytes, '\0') + encode_big_endian(item.id) + stamp_offset,
        encode_big_endian(item.delivery_count));
  }

  std::optional<Item> check_item(const KeyValueView& row) const {
    if (row.key.size() == kVersionstampBytes + sizeof(uint64_t) &&
        row.value.size() == sizeof(uint64_t)) {
      const Item item{decode_big_endian(row.key.substr(kVersionstampBytes)),
                      decode_big_endian(row.value)};
      if (item.id < counts_.size() && item.delivery_count <= counts_[item.id].possible) return item;
    }
    context_.violations.add("no commit has written the item {} = {}", escape_bytes(row.key),
                            escape_bytes(row.value));
    return std::nullopt;
  }

  const TrafficOptions& options_;
  const SharedArray<DeliveryCounts>& counts_;
  ClientContext context_;
};

class WorkQueueTraffic final : public Traffic {
 public:
  explicit WorkQueueTraffic(TrafficOptions options)
      : options_(std::move(options)), counts_(std::min(options_.key_count, kMaxItemCount)) {}

  std::vector<Bytes> get_tenant_names() const override { return {options_.get_tenant_name()}; }
  size_t get_chunk_count() const override { return 1; }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<Consumer>(options_, counts_, std::move(context));
  }

 private:
  const TrafficOptions options_;
  SharedArray<DeliveryCounts> counts_;
};

}  // namespace

std::unique_ptr<Traffic> make_work_queue_traffic(const TrafficOptions& options) {
  return std::make_unique<WorkQueueTraffic>(options);
}

}  // namespace cirrus::traffic
