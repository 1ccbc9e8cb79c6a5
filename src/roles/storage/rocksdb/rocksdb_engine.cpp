#include "roles/storage/rocksdb/rocksdb_engine.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>

#include "roles/storage/rocksdb/batch_file.h"
#include "roles/storage/rocksdb/checked_scan.h"
#include "roles/storage/rocksdb/compaction_control.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/file_verification.h"
#include "roles/storage/rocksdb/manifest_repair.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/posix_environment.h"
#include "roles/storage/rocksdb/range_sizes.h"
#include "roles/storage/rocksdb/table_loader.h"
#include "roles/storage/rocksdb/write_pacer.h"

namespace cirrus {
namespace rocksdb_engine {
namespace {

// Below this many file bytes, block boundaries distort an estimate, so the range is read instead.
constexpr uint64_t kMaxScannedFileBytes = 64 * kKibibyte;

// A scan ends after this many consecutive tombstones and deleted rows: on the event loop, and on a
// disk thread.
constexpr uint64_t kMaxSkippedEntryCount = 1000;
constexpr uint64_t kMaxBlockingSkippedEntryCount = 32'000;

// A scan seeks in each level-0 file, which costs as much as this many checks of a filter.
constexpr uint64_t kReadCountPerScan = 4;

class RocksDbEngine final : public Engine {
 public:
  RocksDbEngine(std::unique_ptr<ObsoleteFiles> obsolete_files,
                std::unique_ptr<rocksdb::DB> database, rocksdb::ReadOptions memory_read_options,
                std::shared_ptr<rocksdb::RateLimiter> batch_rate_limiter, std::string root_path,
                const EngineOptions& options)
      : obsolete_files_(std::move(obsolete_files)),
        database_(std::move(database)),
        memory_read_options_(std::move(memory_read_options)),
        batch_file_options_(make_batch_file_options(*database_->GetEnv())),
        root_path_(std::move(root_path)),
        compactions_(*database_, get_batch_bytes(options)),
        min_cache_bytes_(options.block_cache_bytes) {
    adapt_to_tables();
    memory_read_options_.max_skippable_internal_keys = kMaxSkippedEntryCount;
    blocking_read_options_.max_skippable_internal_keys = kMaxBlockingSkippedEntryCount;
    batch_file_options_.rate_limiter = std::move(batch_rate_limiter);
    while (loaders_.size() < kRangeLoaderCount) {
      loaders_.emplace_back(*database_->GetEnv(),
                            get_staging_path(fmt::format("load-{}", loaders_.size())), *boundaries_,
                            std::bind_front(&RocksDbEngine::ingest_load, this));
    }
  }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    read_count_.fetch_add(1, std::memory_order_relaxed);
    return read_value(*database_, get_read_options(mode), key);
  }

  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    read_count_.fetch_add(kReadCountPerScan, std::memory_order_relaxed);
    return scan_rows(*database_, get_read_options(mode), range, is_reverse, mode, visit);
  }

  Status write(MutationSpan batch) override {
    const std::scoped_lock lock(write_mutex_);
    CIRRUS_RETURN_IF_ERROR(confirm_state());
    const std::string path = get_staging_path("batch");
    const Result<BatchFile> file = write_batch_file(*database_, batch_file_options_, batch, path);
    CIRRUS_RETURN_IF_ERROR(file);
    if (!file->has_entries) return {};

    compactions_.adapt_rate_limit(file->byte_count);
    CIRRUS_RETURN_IF_ERROR(ingest_table(path));
    compactions_.finish_batch(read_count_.exchange(0), adapt_to_tables());
    return {};
  }

  RangeLoader& get_range_loader(size_t index) override { return loaders_.at(index); }

  Result<bool> run_compaction_step() override {
    return compactions_.run_step(boundaries_->list_keys());
  }
  void stop_compaction() override { compactions_.stop(); }
  Result<bool> delete_obsolete_file() override { return obsolete_files_->delete_next_file(); }

  size_t get_index_cache_bytes() const override { return index_cache_bytes_; }

  void set_write_rate(uint64_t bytes_per_second) override {
    if (batch_file_options_.rate_limiter == nullptr) return;
    batch_file_options_.rate_limiter->SetBytesPerSecond(static_cast<int64_t>(bytes_per_second));
  }

  Status create_checkpoint(const std::string& directory) override {
    rocksdb::Checkpoint* created = nullptr;
    CIRRUS_RETURN_IF_ERROR(to_status(rocksdb::Checkpoint::Create(database_.get(), &created)));
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
    const std::string path = root_path_ + "/" + directory;
    if (database_->GetEnv()->FileExists(path).ok()) {
      return make_error(ErrorCode::invalid_argument, "checkpoint directory {} exists", path);
    }
    constexpr uint64_t kNeverFlush = std::numeric_limits<uint64_t>::max();
    return to_repeatable_status(checkpoint->CreateCheckpoint(path, kNeverFlush));
  }

  bool remove_checkpoint_file(const std::string& directory) override {
    const std::string path = root_path_ + "/" + directory;
    std::vector<std::string> names;
    database_->GetEnv()->GetChildren(path, &names).PermitUncheckedError();
    const auto name = std::ranges::find_if(names, is_table_path);
    return name != names.end() && database_->GetEnv()->DeleteFile(path + "/" + *name).ok();
  }

  Result<VerifiedFile> verify_file(uint64_t position) override {
    return verify_file_before(*database_, position);
  }

  uint64_t estimate_bytes(const KeyRange& range) override {
    const uint64_t file_bytes = get_file_bytes(*database_, range.begin, range.end);
    if (file_bytes <= kMaxScannedFileBytes) return count_bytes_by_scan(*this, range);
    return static_cast<uint64_t>(static_cast<double>(file_bytes) * compression_ratio_);
  }

  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    const uint64_t file_bytes = get_file_bytes(*database_, range.begin, range.end);
    return file_bytes <= kMaxScannedFileBytes * part_count
               ? find_split_keys_by_scan(*this, range, part_count)
               : find_split_keys_by_bisection(*database_, range, part_count);
  }

 private:
  std::string get_staging_path(std::string_view name) const {
    return fmt::format("{}/{}{}", database_->GetName(), name, kBatchFileExtension);
  }

  // See Engine::write().
  Status confirm_state() {
    CIRRUS_RETURN_IF_ERROR(compactions_.start());
    obsolete_files_->allow_deletion();
    return {};
  }

  Status ingest_load(const std::string& path) {
    const std::scoped_lock lock(write_mutex_);
    CIRRUS_RETURN_IF_ERROR(confirm_state());
    return ingest_table(path);
  }

  Status ingest_table(const std::string& path) {
    compactions_.wait_for_level0();
    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.move_files = true;
    ingestion.write_global_seqno = false;
    return to_status(database_->IngestExternalFile({path}, ingestion));
  }

  TableTotals adapt_to_tables() {
    const TableTotals totals = sum_tables(*database_);
    compression_ratio_ = totals.data.get_compression_ratio();
    // The allocator rounds the size of each block up.
    index_cache_bytes_ = std::min(totals.index_bytes + totals.index_bytes / 8,
                                  kMaxIndexCacheFactor * min_cache_bytes_);
    block_cache_->SetCapacity(min_cache_bytes_ + index_cache_bytes_);
    return totals;
  }

  const rocksdb::ReadOptions& get_read_options(ReadMode mode) const {
    return mode == ReadMode::memory_only ? memory_read_options_ : blocking_read_options_;
  }

  std::unique_ptr<ObsoleteFiles> obsolete_files_;
  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::ReadOptions memory_read_options_;
  rocksdb::ReadOptions blocking_read_options_;
  rocksdb::Options batch_file_options_;
  std::string root_path_;

  std::shared_ptr<TableBoundaries> boundaries_ =
      std::static_pointer_cast<TableBoundaries>(database_->GetOptions().sst_partitioner_factory);
  std::deque<TableLoader> loaders_;

  std::mutex write_mutex_;
  CompactionControl compactions_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<double> compression_ratio_ = 1;

  std::shared_ptr<rocksdb::Cache> block_cache_ =
      database_->GetOptions()
          .table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
          ->block_cache;
  size_t min_cache_bytes_;
  std::atomic<size_t> index_cache_bytes_ = 0;
};

Result<std::shared_ptr<Engine>> open_engine(
    std::shared_ptr<rocksdb::Env> environment, const rocksdb::ReadOptions& memory_read_options,
    std::shared_ptr<rocksdb::RateLimiter> batch_rate_limiter, int opening_thread_count,
    FileSystem& file_system, const EngineOptions& options) {
  const std::string path = file_system.get_root_path() + "/" + options.directory;
  if (options.create_if_missing) {
    CIRRUS_RETURN_IF_ERROR(file_system.create_directory(options.directory));
    CIRRUS_RETURN_IF_ERROR(
        file_system.sync_directory(std::filesystem::path(options.directory).parent_path()));
  } else if (environment->FileExists(path + "/CURRENT").IsNotFound()) {
    return make_error(ErrorCode::data_corrupt, "directory {} holds no RocksDB database", path);
  }
  const auto original_names = truncate_torn_manifests(file_system, options.directory);
  CIRRUS_RETURN_IF_ERROR(original_names);
  auto obsolete_files = std::make_unique<ObsoleteFiles>(std::move(environment), path);
  for (const std::string& name : *original_names) {
    obsolete_files->add_file(fmt::format("{}/{}", path, name));
  }
  rocksdb::Options database_options = make_database_options(*obsolete_files, options);
  database_options.max_file_opening_threads = opening_thread_count;
  database_options.sst_partitioner_factory = std::make_shared<TableBoundaries>();
  rocksdb::DB* database = nullptr;
  CIRRUS_RETURN_IF_ERROR(
      to_repeatable_status(rocksdb::DB::Open(database_options, path, &database)));
  return std::make_shared<RocksDbEngine>(
      std::move(obsolete_files), std::unique_ptr<rocksdb::DB>(database), memory_read_options,
      std::move(batch_rate_limiter), file_system.get_root_path(), options);
}

}  // namespace
}  // namespace rocksdb_engine

Result<std::shared_ptr<Engine>> open_rocksdb_engine(FileSystem& file_system,
                                                    const EngineOptions& options) {
  constexpr int kOpeningThreadCount = 16;
  rocksdb::ReadOptions page_cache_reads;
  page_cache_reads.io_timeout = std::chrono::microseconds(1);
  return rocksdb_engine::open_engine(
      rocksdb_engine::make_posix_environment(*file_system.get_library_call_timer()),
      page_cache_reads, std::make_shared<rocksdb_engine::WritePacer>(), kOpeningThreadCount,
      file_system, options);
}

Result<std::shared_ptr<Engine>> open_rocksdb_engine_in(std::shared_ptr<rocksdb::Env> environment,
                                                       FileSystem& file_system,
                                                       const EngineOptions& options) {
  rocksdb::ReadOptions block_cache_reads;
  block_cache_reads.read_tier = rocksdb::kBlockCacheTier;
  return rocksdb_engine::open_engine(std::move(environment), block_cache_reads, nullptr, 1,
                                     file_system, options);
}

}  // namespace cirrus
