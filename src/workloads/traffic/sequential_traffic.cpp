#include "workloads/traffic/sequential_traffic.h"

#include <algorithm>
#include <atomic>

#include "workloads/traffic/shared_array.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::traffic {
namespace {

constexpr size_t kMaxBatchCount = size_t{1} << 30;

struct Progress {
  std::atomic<uint32_t> batch_count;
  // The batches below these are cleared. They differ while a clear is unresolved.
  std::atomic<uint32_t> acknowledged_clear_end;
  std::atomic<uint32_t> submitted_clear_end;
};

struct Sequence {
  explicit Sequence(const TrafficOptions& options)
      : keys_per_batch(options.max_write_key_count),
        batches_per_chunk(std::max(1U, options.max_chunk_key_count / keys_per_batch)),
        batches_per_clear((options.clear_key_count + keys_per_batch - 1) / keys_per_batch),
        codec(options.seed, options.value_bytes) {}

  const uint32_t keys_per_batch;
  const uint32_t batches_per_chunk;
  const uint32_t batches_per_clear;
  const ValueCodec codec;
  SharedValue<Progress> progress;
  SharedArray<std::atomic<bool>> is_batch_acknowledged{kMaxBatchCount};
};

Bytes make_key(uint32_t batch, uint32_t offset) {
  Bytes key;
  append_index(key, batch);
  append_index(key, offset);
  return key;
}

class SequentialClient final : public TrafficClient {
 public:
  SequentialClient(Sequence& sequence, ClientContext context)
      : sequence_(sequence), context_(context) {}

  TransactionPlan draw_transaction() override {
    batch_ = sequence_.progress->batch_count++;
    CIRRUS_ASSERT(batch_ < kMaxBatchCount);
    is_clearing_ = try_claim_clear();
    return {.is_writing = true};
  }

  Task<Status> run_attempt() override {
    Progress& progress = *sequence_.progress;
    if (is_clearing_) {
      context_.session.clear_range(make_key(progress.acknowledged_clear_end, 0),
                                   make_key(progress.submitted_clear_end, 0));
    }
    for (uint32_t offset = 0; offset < sequence_.keys_per_batch; ++offset) {
      const Bytes key = make_key(batch_, offset);
      sequence_.codec.encode(0, key, batch_, context_.random, value_);
      context_.session.set(key, value_);
    }
    const Status status = co_await context_.session.commit();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    sequence_.is_batch_acknowledged[batch_] = true;
    if (is_clearing_) progress.acknowledged_clear_end = progress.submitted_clear_end.load();
    co_return Status();
  }

  Task<Status> prepare_chunk(size_t) override {
    context_.session.clear_range("", kUserKeyEnd);
    return context_.session.commit();
  }

  Task<Status> audit_chunk(size_t chunk) override {
    const uint32_t first_batch = chunk * sequence_.batches_per_chunk;
    const uint32_t end_batch = first_batch + sequence_.batches_per_chunk;
    const Result<RangeResult> result = co_await context_.session.get_range(
        {make_key(first_batch, 0), make_key(end_batch, 0)}, 0, false);
    CIRRUS_CO_RETURN_IF_ERROR(result);
    std::vector<uint32_t> key_counts(sequence_.batches_per_chunk);
    for (const auto& [key, value] : result->rows) {
      const std::optional<uint32_t> batch = ValueCodec::decode(0, key, value);
      if (!batch || *batch < first_batch || *batch >= end_batch) {
        context_.violations.add("sequential key {} has an invalid value", escape_bytes(key));
        co_return Status();
      }
      ++key_counts[*batch - first_batch];
    }
    for (uint32_t batch = first_batch; batch < end_batch; ++batch) {
      check_batch(batch, key_counts[batch - first_batch]);
    }
    co_return Status();
  }

 private:
  // A clear covers acknowledged batches only, so that no write can follow it.
  bool try_claim_clear() {
    Progress& progress = *sequence_.progress;
    uint32_t begin = progress.acknowledged_clear_end;
    const uint32_t end = begin + sequence_.batches_per_clear;
    if (begin == end || batch_ < end + sequence_.batches_per_clear) return false;
    if (progress.submitted_clear_end != begin) return false;
    const std::atomic<bool>* flags = sequence_.is_batch_acknowledged.begin();
    return std::all_of(flags + begin, flags + end, std::identity()) &&
           progress.submitted_clear_end.compare_exchange_strong(begin, end);
  }

  void check_batch(uint32_t batch, uint32_t key_count) {
    const Progress& progress = *sequence_.progress;
    const bool may_be_absent =
        batch < progress.submitted_clear_end || !sequence_.is_batch_acknowledged[batch];
    const bool may_be_present =
        batch >= progress.acknowledged_clear_end && batch < progress.batch_count;
    if (key_count == 0 ? may_be_absent : may_be_present && key_count == sequence_.keys_per_batch) {
      return;
    }
    context_.violations.add("sequential batch {} has {} keys, expected {}", batch, key_count,
                            may_be_present ? sequence_.keys_per_batch : 0);
  }

  Sequence& sequence_;
  ClientContext context_;
  uint32_t batch_ = 0;
  bool is_clearing_ = false;
  Bytes value_;
};

class SequentialTraffic final : public Traffic {
 public:
  explicit SequentialTraffic(const TrafficOptions& options)
      : tenant_name_(options.get_tenant_name()), sequence_(options) {}

  std::vector<Bytes> get_tenant_names() const override { return {tenant_name_}; }
  size_t get_chunk_count() const override {
    return sequence_.progress->batch_count / sequence_.batches_per_chunk + 1;
  }
  uint32_t get_chunk_tenant(size_t) const override { return 0; }

  std::unique_ptr<TrafficClient> make_client(ClientContext context) override {
    return std::make_unique<SequentialClient>(sequence_, context);
  }

 private:
  Bytes tenant_name_;
  Sequence sequence_;
};

}  // namespace

std::unique_ptr<Traffic> make_sequential_traffic(const TrafficOptions& options) {
  return std::make_unique<SequentialTraffic>(options);
}

}  // namespace cirrus::traffic
