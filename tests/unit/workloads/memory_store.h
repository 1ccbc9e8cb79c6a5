#pragma once

#include <deque>
#include <map>

#include "runtime/wait.h"
#include "workloads/traffic/store.h"

namespace cirrus::traffic {

// A mistake that MemoryStore makes in every few transactions.
enum class StoreFault : uint8_t {
  none,
  unknown_outcome,  // Legal: the commit applies or not, and reports commit_unknown_result.
  lost_commit,
  partial_commit,
  aborted_commit_applied,
  missed_conflict,
  stale_snapshot,
  damaged_value,
  skipped_row,
};

// A serializable store with optimistic concurrency, against which the workloads' checks are
// tested. Each commit copies its tenant, so the data must be small.
class MemoryStore final : public Store {
 public:
  using Rows = std::map<Bytes, Bytes, std::less<>>;

  Task<Status> create_tenants() override { co_return Status(); }
  std::unique_ptr<Session> open_session() override;

  bool draw_fault(StoreFault kind) { return fault == kind && ++fault_opportunity_count % 7 == 0; }

  StoreFault fault = StoreFault::none;
  size_t max_read_row_count = SIZE_MAX;  // A longer read fails with transaction_too_old.
  uint64_t fault_opportunity_count = 0;
  std::map<uint32_t, std::deque<std::shared_ptr<const Rows>>> snapshots;  // Newest first.
};

class MemorySession final : public Session {
 public:
  explicit MemorySession(MemoryStore& store) : store_(store) {}

  void begin(uint32_t tenant) override {
    tenant_ = tenant;
    snapshot_.reset();
    read_ranges_.clear();
    mutations_.clear();
  }

  Task<Status> get_read_version() override {
    co_await sleep_for(1ms);
    if (snapshot_) co_return Status();
    const auto& snapshots = get_snapshots();
    snapshot_ =
        store_.draw_fault(StoreFault::stale_snapshot) ? snapshots.back() : snapshots.front();
    co_return Status();
  }

  Task<Status> get(std::span<const Bytes> keys, std::span<std::optional<Bytes>> values) override {
    const Status status = co_await get_read_version();
    for (size_t index = 0; index < keys.size(); ++index) {
      read_ranges_.push_back(make_single_key_range(keys[index]));
      values[index].reset();
      for (auto& [key, value] : read_rows(read_ranges_.back())) {
        if (store_.draw_fault(StoreFault::damaged_value)) value.back() ^= 1;
        values[index] = value;
      }
    }
    co_return status;
  }

  Task<Result<RangeResult>> get_range(KeyRange range, uint32_t row_limit,
                                      bool is_reverse) override {
    static_cast<void>(co_await get_read_version());
    read_ranges_.push_back(range);
    auto rows = read_rows(range);
    if (is_reverse) std::ranges::reverse(rows);
    if (rows.size() > 2 && store_.draw_fault(StoreFault::skipped_row)) rows.erase(rows.begin() + 1);
    if (row_limit != 0 && rows.size() > row_limit) rows.resize(row_limit);
    if (rows.size() > store_.max_read_row_count) co_return Error{ErrorCode::transaction_too_old};
    RangeResult result;
    for (const auto& [key, value] : rows) result.rows.push_back({key, value});
    co_return result;
  }

  void set(BytesView key, BytesView value) override {
    mutations_.emplace_back(
        [key = Bytes(key), value = Bytes(value)](Rows& rows) { rows[key] = value; });
  }
  void append(BytesView key, BytesView suffix) override {
    mutations_.emplace_back(
        [key = Bytes(key), suffix = Bytes(suffix)](Rows& rows) { rows[key] += suffix; });
  }
  void clear(BytesView key) override { clear_range(key, get_key_after(key)); }
  void clear_range(BytesView begin, BytesView end) override {
    mutations_.emplace_back([begin = Bytes(begin), end = Bytes(end)](Rows& rows) {
      rows.erase(rows.lower_bound(begin), rows.lower_bound(end));
    });
  }
  Status add_conflict_range(BytesView, BytesView, bool) override { return {}; }

  Task<Status> commit() override {
    co_await sleep_for(1ms);
    if (has_conflict() && !store_.draw_fault(StoreFault::missed_conflict)) {
      co_return Error{ErrorCode::not_committed};
    }
    const bool is_unknown = store_.draw_fault(StoreFault::unknown_outcome);
    const bool is_dropped = is_unknown && store_.fault_opportunity_count % 2 == 0;
    if (is_dropped || store_.draw_fault(StoreFault::lost_commit)) mutations_.clear();
    if (mutations_.size() > 1 && store_.draw_fault(StoreFault::partial_commit))
      mutations_.pop_back();
    apply_mutations();
    if (is_unknown) co_return Error{ErrorCode::commit_unknown_result};
    if (store_.draw_fault(StoreFault::aborted_commit_applied))
      co_return Error{ErrorCode::not_committed};
    co_return Status();
  }

  Task<Status> on_error(Error) override {
    begin(tenant_);
    co_return Status();
  }

 private:
  using Rows = MemoryStore::Rows;

  static std::vector<std::pair<Bytes, Bytes>> copy_rows(const Rows& rows, const KeyRange& range) {
    return {rows.lower_bound(range.begin), rows.lower_bound(range.end)};
  }

  std::vector<std::pair<Bytes, Bytes>> read_rows(const KeyRange& range) const {
    if (mutations_.empty()) return copy_rows(*snapshot_, range);
    Rows rows = *snapshot_;
    for (const auto& apply_mutation : mutations_) apply_mutation(rows);
    return copy_rows(rows, range);
  }

  std::deque<std::shared_ptr<const Rows>>& get_snapshots() {
    auto& snapshots = store_.snapshots[tenant_];
    if (snapshots.empty()) snapshots.push_back(std::make_shared<Rows>());
    return snapshots;
  }

  bool has_conflict() {
    return std::ranges::any_of(read_ranges_, [this](const KeyRange& range) {
      return copy_rows(*snapshot_, range) != copy_rows(*get_snapshots().front(), range);
    });
  }

  void apply_mutations() {
    constexpr size_t kMaxSnapshotCount = 8;
    auto& snapshots = get_snapshots();
    auto rows = std::make_shared<Rows>(*snapshots.front());
    for (const auto& mutation : mutations_) mutation(*rows);
    snapshots.push_front(std::move(rows));
    if (snapshots.size() > kMaxSnapshotCount) snapshots.pop_back();
  }

  MemoryStore& store_;
  uint32_t tenant_ = 0;
  std::shared_ptr<const Rows> snapshot_;
  std::vector<KeyRange> read_ranges_;
  std::vector<std::function<void(Rows&)>> mutations_;
};

inline std::unique_ptr<Session> MemoryStore::open_session() {
  return std::make_unique<MemorySession>(*this);
}

}  // namespace cirrus::traffic
