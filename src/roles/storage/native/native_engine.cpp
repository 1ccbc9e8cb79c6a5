#include "roles/storage/native/native_engine.h"

#include "base/checksum.h"
#include "roles/storage/native/files/posix_environment.h"
#include "roles/storage/native/reads/index_prefetch.h"
#include "roles/storage/native/reads/point_lookup.h"
#include "roles/storage/native/reads/range_scan.h"
#include "roles/storage/native/reads/run_filter.h"
#include "roles/storage/native/reads/size_estimates.h"
#include "roles/storage/native/writes/base_loader.h"
#include "roles/storage/native/writes/batch_writer.h"
#include "roles/storage/native/writes/compactor.h"

namespace cirrus {
namespace native_engine {
namespace {

// Below this size, block boundaries distort an estimate, so the range is read instead.
constexpr uint64_t kMaxScannedBytes = 64 * kKibibyte;
constexpr size_t kSampledRowsPerBlock = 2;

// A batch leaves this fraction of the disk's reserve to logs and manifests.
constexpr uint64_t kReserveDivisor = 4;

Access get_access(ReadMode mode) {
  return mode == ReadMode::memory_only ? Access::memory_only : Access::blocking;
}

Status check_batch(MutationSpan batch) {
  BatchOrderChecker checker;
  for (const MutationView& mutation : batch) CIRRUS_RETURN_IF_ERROR(checker.check_next(mutation));
  if (batch.empty() || batch.back().key < kEngineKeyEnd) return {};
  return make_error(ErrorCode::invalid_argument, "key {} is not below the engine's end key",
                    escape_bytes(batch.back().key));
}

class NativeEngine final : public Engine {
 public:
  NativeEngine(std::shared_ptr<Environment> environment, const EngineOptions& options)
      : store_(std::move(environment), options) {
    while (loaders_.size() < kRangeLoaderCount) loaders_.emplace_back(store_, write_mutex_);
  }

  Status open() { return store_.open(); }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    const std::shared_ptr<const RunSet> runs = store_.get_current();
    const uint64_t key_hash = compute_checksum(key);
    SearchProgress unshared_progress;
    SearchProgress& progress = find_search_progress(*runs, key_hash, unshared_progress);
    if (!std::exchange(progress.has_filtered_runs, true)) {
      progress.skipped_run_mask = find_runs_without_key(
          runs->get_section_map(), store_.get_context().indexes, key, key_hash);
      prefetch_for_get(runs->get_runs(), progress.skipped_run_mask, key, key_hash);
    }
    return read_value(runs->get_runs(), key, get_access(mode), &progress);
  }

  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    const std::shared_ptr<const RunSet> runs = store_.get_current();
    const ScanOptions options{range, is_reverse, get_access(mode)};
    const uint64_t read_hash =
        compute_checksum(range.end, compute_checksum(range.begin, is_reverse ? 1 : 0));
    SearchProgress unshared_progress;
    SearchProgress& progress = find_search_progress(*runs, read_hash, unshared_progress);
    if (!std::exchange(progress.has_filtered_runs, true)) {
      progress.skipped_run_mask =
          find_runs_without_range(runs->get_section_map(), store_.get_context().indexes, range);
      prefetch_for_scan(runs->get_runs(), progress.skipped_run_mask, options.get_start());
    }
    return scan_runs(runs->get_runs(), options, visit, &progress);
  }

  std::optional<KeyRange> scan_to_unreadable_range(KeyRangeView range, RowVisitor visit) override {
    return scan_runs_to_unreadable_range(store_.get_current()->get_runs(), range, visit);
  }

  Status write(MutationSpan batch) override {
    CIRRUS_RETURN_IF_ERROR(check_batch(batch));
    const std::scoped_lock lock(write_mutex_);
    CIRRUS_RETURN_IF_ERROR(store_.confirm_state());
    CIRRUS_RETURN_IF_ERROR(compactor_.relieve_overload());
    const auto pace = [this](uint64_t byte_count) {
      store_.get_context().environment->pace_batch(byte_count, write_bytes_per_second_);
    };
    return write_batch_run(store_, batch, store_.make_write_gate(kReserveDivisor, pace));
  }

  RangeLoader& get_range_loader(size_t index) override { return loaders_.at(index); }

  Result<bool> run_compaction_step() override { return compactor_.run_step(); }
  Result<bool> delete_obsolete_file() override { return store_.delete_obsolete_file(); }
  void stop_compaction() override { compactor_.stop(); }

  size_t get_index_cache_bytes() const override { return store_.get_index_bytes(); }
  void set_write_rate(uint64_t bytes_per_second) override {
    write_bytes_per_second_ = std::max<uint64_t>(bytes_per_second, 1);
  }

  Status create_checkpoint(const std::string& directory) override {
    return store_.create_checkpoint(directory);
  }
  bool remove_checkpoint_file(const std::string& directory) override {
    return store_.remove_checkpoint_file(directory);
  }
  Result<VerifiedFile> verify_file(uint64_t position) override {
    return store_.verify_file(position);
  }

  uint64_t estimate_bytes(const KeyRange& range) override {
    const uint64_t byte_count = StoredRange(store_.get_current(), range).get_row_bytes();
    return byte_count <= kMaxScannedBytes ? count_bytes_by_scan(*this, range) : byte_count;
  }

  uint64_t estimate_live_bytes(const KeyRange& range, size_t block_count) override {
    const StoredRange stored(store_.get_current(), range);
    if (stored.get_row_bytes() <= kMaxScannedBytes) return count_bytes_by_scan(*this, range);
    return stored.estimate_live_bytes(kSampledRowsPerBlock * block_count);
  }

  uint64_t count_file_bytes() override {
    uint64_t byte_count = 0;
    for (const std::shared_ptr<const Table>& table : store_.get_current()->list_tables())
      byte_count += table->get_record().get_file_bytes();
    return byte_count;
  }

  double estimate_file_ratio(const KeyRange& range) override {
    return estimate_section_file_ratio(store_.get_current()->get_runs(), {range.begin, range.end});
  }

  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    const StoredRange stored(store_.get_current(), range);
    return stored.get_row_bytes() <= kMaxScannedBytes * part_count
               ? find_split_keys_by_scan(*this, range, part_count)
               : stored.find_split_keys(part_count);
  }

 private:
  TableStore store_;
  Compactor compactor_{store_};
  std::mutex write_mutex_;
  std::deque<BaseLoader> loaders_;
  std::atomic<uint64_t> write_bytes_per_second_ = 64 * kGibibyte;
};

}  // namespace
}  // namespace native_engine

Result<std::shared_ptr<Engine>> open_native_engine(FileSystem& file_system,
                                                   const EngineOptions& options) {
  return open_native_engine_in(native_engine::make_posix_environment(file_system), options);
}

Result<std::shared_ptr<Engine>> open_native_engine_in(
    std::shared_ptr<native_engine::Environment> environment, const EngineOptions& options) {
  auto engine = std::make_shared<native_engine::NativeEngine>(std::move(environment), options);
  CIRRUS_RETURN_IF_ERROR(engine->open());
  return engine;
}

}  // namespace cirrus
