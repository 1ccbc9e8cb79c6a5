#include "workloads/traffic/own_writes_traffic.h"

#include <atomic>
#include <map>

#include "workloads/traffic/shared_array.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::traffic {
namespace {

constexpr size_t kValueBytes = 32;
constexpr uint32_t kMaxClearedKeyCount = 4;
constexpr uint32_t kScanRowCount = 5;

class OwnWritesClient final : public TrafficClient {
 public:
  OwnWritesClient(uint32_t client_index, uint32_t key_count, ClientContext context)
      : client_index_(client_index), key_count_(key_count), context_(context) {}

  TransactionPlan draw_transaction() override { return {.is_writing = true}; }

  Task<Status> run_attempt() override {
    // After a failed attempt, the model no longer describes the stored keys.
    if (!std::exchange(is_model_stored_, false)) clear_keys(0, key_count_);
    for (uint32_t count = 0; count < key_count_; ++count) {
      write_key(draw_index());
      const uint32_t index = draw_index();
      const Status status = co_await (count % 4 == 0 ? scan_keys(index) : read_key(index));
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    const Status status = co_await context_.session.commit();
    is_model_stored_ = status.is_ok();
    co_return status;
  }

  Task<Status> prepare_chunk(size_t) override { co_return Status(); }
  Task<Status> audit_chunk(size_t) override { co_return Status(); }

 private:
  uint32_t draw_index() { return context_.random.draw_below(key_count_); }

  Bytes make_key(uint32_t index) const {
    Bytes key;
    append_index(key, client_index_);
    append_index(key, index);
    return key;
  }

  void clear_keys(uint32_t begin, uint32_t end) {
    context_.session.clear_range(make_key(begin), make_key(end));
    model_.erase(model_.lower_bound(begin), model_.lower_bound(end));
  }

  void write_key(uint32_t index) {
    const Bytes key = make_key(index);
    const uint64_t percentile = context_.random.draw_below(100);
    if (percentile < 50) {
      context_.session.set(key, model_[index] = context_.random.draw_bytes(kValueBytes));
    } else if (percentile < 75) {
      const Bytes suffix = context_.random.draw_bytes(1);
      context_.session.append(key, suffix);
      model_[index] += suffix;
    } else if (percentile < 90) {
      context_.session.clear(key);
      model_.erase(index);
    } else {
      clear_keys(index, index + context_.random.draw_between(1, kMaxClearedKeyCount));
    }
  }

  Task<Status> read_key(uint32_t index) {
    const Bytes key = make_key(index);
    std::optional<Bytes> value;
    const Status status = co_await context_.session.get({&key, 1}, {&value, 1});
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const auto expected = model_.find(index);
    if (expected == model_.end() ? value.has_value() : value != expected->second) {
      context_.violations.add("key {} differs from its client's writes", key);
    }
    co_return Status();
  }

  Task<Status> scan_keys(uint32_t index) {
    const Result<RangeResult> result = co_await context_.session.get_range(
        {make_key(index), make_key(key_count_)}, kScanRowCount, false);
    CIRRUS_CO_RETURN_IF_ERROR(result);
    KeyValueList expected;
    for (auto row = model_.lower_bound(index);
         row != model_.end() && expected.size() < kScanRowCount; ++row) {
      expected.push_back({make_key(row->first), row->second});
    }
    if (result->rows.get_encoded() != expected.get_encoded()) {
      context_.violations.add("the range from {} differs from its client's writes",
                              make_key(index));
    }
    co_return Status();
  }

  uint32_t client_index_;
  uint32_t key_count_;
  ClientContext context_;
  std::map<uint32_t, Bytes> model_;
  bool is_model_stored_ = false;
};

class OwnWritesTraffic final : public Traffic {
 public:
  explicit OwnWritesTraffic(const TrafficOptions& options)
      : tenant_name_(options.get_tenant_name()), key_count_(options.max_write_key_count) {}

  std::vector<Bytes> get_tenant_names() const override { return {tenant_name_}; }
  size_t get_chunk_count() const override { return 0; }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<OwnWritesClient>((*client_count_)++, key_count_, context);
  }

 private:
  Bytes tenant_name_;
  uint32_t key_count_;
  SharedValue<std::atomic<uint32_t>> client_count_;
};

}  // namespace

std::unique_ptr<Traffic> make_own_writes_traffic(const TrafficOptions& options) {
  return std::make_unique<OwnWritesTraffic>(options);
}

}  // namespace cirrus::traffic
