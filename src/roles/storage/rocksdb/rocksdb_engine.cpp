#include "roles/storage/rocksdb/rocksdb_engine.h"

#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/utilities/checkpoint.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <mutex>

#include "base/probe.h"
#include "roles/storage/persistence/plain_values.h"
#include "roles/storage/rocksdb/batch_file.h"
#include "roles/storage/rocksdb/compaction_control.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/file_verification.h"
#include "roles/storage/rocksdb/ingestion_environment.h"
#include "roles/storage/rocksdb/manifest_repair.h"
#include "roles/storage/rocksdb/posix_environment.h"
#include "roles/storage/rocksdb/range_sizes.h"
#include "roles/storage/rocksdb/reader/live_tables.h"
#include "roles/storage/rocksdb/reader/table_scan.h"
#include "roles/storage/rocksdb/row_samples.h"
#include "roles/storage/rocksdb/table_loader.h"
#include "roles/storage/rocksdb/tombstone_removal.h"
#include "roles/storage/rocksdb/value_migration.h"
#include "roles/storage/rocksdb/write_pacer.h"

namespace cirrus {
namespace rocksdb_engine {
namespace {

// Below this many file bytes, block boundaries distort an estimate, so the range is read instead.
constexpr uint64_t kMaxScannedFileBytes = 64 * kKibibyte;

// Searching a range filter costs as much as this many checks of a point filter.
constexpr uint64_t kReadCountPerScan = 4;

// An engine opens range tombstones of up to this fraction of its memory for indexes. That is 2.5
// times their budget, which its own batches do not reach.
constexpr size_t kMaxTombstoneShareDivisor = 2;

rocksdb::Status create_plain_values_file(rocksdb::Env& environment, const std::string& directory) {
  rocksdb::Status status = rocksdb::WriteStringToFile(
      &environment, {}, fmt::format("{}/{}", directory, kPlainValuesFileName), true);
  std::unique_ptr<rocksdb::Directory> handle;
  if (status.ok()) status = environment.NewDirectory(directory, &handle);
  return status.ok() ? handle->Fsync() : status;
}

// Files that remain after an error are removed at the next start.
void remove_flat_directory(rocksdb::Env& environment, const std::string& directory) {
  std::vector<std::string> names;
  environment.GetChildren(directory, &names).PermitUncheckedError();
  for (const std::string& name : names) {
    environment.DeleteFile(fmt::format("{}/{}", directory, name)).PermitUncheckedError();
  }
  environment.DeleteDir(directory).PermitUncheckedError();
}

class RocksDbEngine final : public Engine {
 public:
  RocksDbEngine(std::shared_ptr<IngestionEnvironment> environment,
                std::unique_ptr<ObsoleteFiles> obsolete_files,
                std::unique_ptr<rocksdb::DB> database, const ReaderOptions& reader_options,
                std::shared_ptr<rocksdb::RateLimiter> batch_rate_limiter, std::string root_path,
                const EngineOptions& options)
      : environment_(std::move(environment)),
        obsolete_files_(std::move(obsolete_files)),
        database_(std::move(database)),
        tables_(*database_, reader_options),
        batch_file_options_(make_batch_file_options(*database_->GetEnv())),
        root_path_(std::move(root_path)),
        is_read_only_(reader_options.may_omit_tables),
        compactions_(*database_, tables_, get_batch_bytes(options)) {
    batch_file_options_.rate_limiter = std::move(batch_rate_limiter);
    while (loaders_.size() < kRangeLoaderCount) {
      loaders_.emplace_back(*database_->GetEnv(),
                            get_staging_path(fmt::format("load-{}", loaders_.size())), *boundaries_,
                            std::bind_front(&RocksDbEngine::ingest_load, this));
    }
  }

  // Makes reads see the database's current tables.
  Status refresh_tables() { return tables_.refresh(); }

  const std::vector<KeyRange>& get_omitted_ranges() const { return tables_.get_omitted_ranges(); }

  // See remove_masked_tombstones().
  Status remove_tombstones(const TombstoneMask& mask) {
    return remove_masked_tombstones(*database_, *environment_, tables_, mask);
  }

  // Takes a file name.
  bool is_live_table(const std::string& name) const {
    std::vector<rocksdb::LiveFileMetaData> tables;
    database_->GetLiveFilesMetaData(&tables);
    return std::ranges::count(tables, name, &rocksdb::LiveFileMetaData::relative_filename) > 0;
  }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    read_count_.fetch_add(1, std::memory_order_relaxed);
    return tables_.get_current()->read_value(key, mode);
  }

  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode mode,
                             RowVisitor visit) override {
    read_count_.fetch_add(kReadCountPerScan, std::memory_order_relaxed);
    return scan_tables(*tables_.get_current(), {range, is_reverse, mode}, visit);
  }

  Status write(MutationSpan batch) override {
    const std::scoped_lock lock(write_mutex_);
    CIRRUS_RETURN_IF_ERROR(confirm_state());
    return ingest_batch(batch);
  }

  RangeLoader& get_range_loader(size_t index) override { return loaders_.at(index); }

  Result<bool> run_compaction_step() override {
    return compactions_.run_step(boundaries_->list_keys());
  }
  void stop_compaction() override { compactions_.stop(); }
  Result<bool> delete_obsolete_file() override {
    CIRRUS_RETURN_IF_ERROR(tables_.refresh());
    return obsolete_files_->delete_next_file(
        [this](const std::string& name) { return tables_.find_table(name) != nullptr; });
  }

  size_t get_index_cache_bytes() const override { return tables_.get_index_cache_bytes(); }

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
    CIRRUS_RETURN_IF_ERROR(to_repeatable_status(checkpoint->CreateCheckpoint(path, kNeverFlush)));
    if (!tables_.get_current()->has_plain_values) return {};
    const Status status =
        to_repeatable_status(create_plain_values_file(*database_->GetEnv(), path));
    if (!status.is_ok()) remove_flat_directory(*database_->GetEnv(), path);
    return status;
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
    if (is_small_range(range)) return count_bytes_by_scan(*this, range);
    return tables_.get_current()->estimate_row_bytes(range.begin, range.end);
  }

  uint64_t estimate_live_bytes(const KeyRange& range, size_t block_count) override {
    if (is_small_range(range)) return count_bytes_by_scan(*this, range);
    return sample_live_bytes(*tables_.get_current(), range, block_count);
  }

  uint64_t count_file_bytes() override {
    const std::shared_ptr<const TableSet> tables = tables_.get_current();
    uint64_t byte_count = 0;
    for (const SortedRun& run : tables->runs) {
      for (const FilteredTable& entry : run.tables)
        byte_count += entry.table->get_file().get_byte_count();
    }
    return byte_count;
  }

  double estimate_file_ratio(const KeyRange& range) override {
    const std::shared_ptr<const TableSet> tables = tables_.get_current();
    return compute_file_ratio(tables->count_file_bytes(range.begin, range.end),
                              tables->estimate_row_bytes(range.begin, range.end));
  }

  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    const uint64_t file_bytes = tables_.get_current()->count_file_bytes(range.begin, range.end);
    return file_bytes <= kMaxScannedFileBytes * part_count
               ? find_split_keys_by_scan(*this, range, part_count)
               : find_split_keys_by_bisection(*tables_.get_current(), range, part_count);
  }

  Status drop_files_below(BytesView end_key) override {
    const std::scoped_lock lock(write_mutex_);
    compactions_.minimize_level0();
    const rocksdb::Slice end = to_slice(end_key);
    Status status = to_status(rocksdb::DeleteFilesInRange(
        database_.get(), database_->DefaultColumnFamily(), nullptr, &end, /*include_end=*/false));
    if (status.is_ok()) return refresh_tables();
    // A write of the MANIFEST has failed.
    obsolete_files_->forbid_deletion();
    return status;
  }

 private:
  bool is_small_range(const KeyRange& range) const {
    return tables_.get_current()->count_file_bytes(range.begin, range.end) <= kMaxScannedFileBytes;
  }

  std::string get_staging_path(std::string_view name) const {
    return fmt::format("{}/{}{}", database_->GetName(), name, kBatchFileExtension);
  }

  // See Engine::write().
  Status confirm_state() {
    if (is_read_only_) {
      return make_error(ErrorCode::data_corrupt, "the engine in {} lacks some of its tables",
                        database_->GetName());
    }
    if (!are_values_escaped_) {
      const auto write = [this](MutationSpan batch) { return ingest_batch(batch); };
      CIRRUS_RETURN_IF_ERROR(escape_format_1_values(*tables_.get_current(), write));
      are_values_escaped_ = true;
    }
    CIRRUS_RETURN_IF_ERROR(compactions_.start());
    obsolete_files_->allow_deletion();
    return {};
  }

  Status ingest_batch(MutationSpan batch) {
    const std::string path = get_staging_path("batch");
    const Result<BatchFile> file =
        write_batch_file(*tables_.get_current(), database_->GetLatestSequenceNumber(),
                         batch_file_options_, batch, path);
    CIRRUS_RETURN_IF_ERROR(file);
    if (!file->has_entries) return {};

    compactions_.adapt_rate_limit(file->byte_count);
    CIRRUS_RETURN_IF_ERROR(ingest_table(path));
    compactions_.finish_batch(read_count_.exchange(0));
    return {};
  }

  Status ingest_load(const std::string& path) {
    const std::scoped_lock lock(write_mutex_);
    CIRRUS_RETURN_IF_ERROR(confirm_state());
    return ingest_table(path);
  }

  Status ingest_table(const std::string& path) {
    compactions_.wait_for_level0();
    CIRRUS_RETURN_IF_ERROR(environment_->ingest_table(*database_, path));
    return refresh_tables();
  }

  std::shared_ptr<IngestionEnvironment> environment_;
  std::unique_ptr<ObsoleteFiles> obsolete_files_;
  std::unique_ptr<rocksdb::DB> database_;
  LiveTables tables_;
  rocksdb::Options batch_file_options_;
  std::string root_path_;
  bool is_read_only_;

  std::shared_ptr<TableBoundaries> boundaries_ =
      std::static_pointer_cast<TableBoundaries>(database_->GetOptions().sst_partitioner_factory);
  std::deque<TableLoader> loaders_;

  std::mutex write_mutex_;
  bool are_values_escaped_ = false;
  CompactionControl compactions_;
  std::atomic<uint64_t> read_count_ = 0;
};

// RocksDB creates a write-ahead log at each opening, and deletes old ones only after it has flushed
// a memtable. The engine writes to neither.
Status remove_write_ahead_logs(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.ends_with(".log")) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    const Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::existing);
    const Result<uint64_t> size = file.is_ok() ? (*file)->get_size() : file.get_error();
    if (size.is_ok() && *size == 0) CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(path));
  }
  return {};
}

Result<std::shared_ptr<RocksDbEngine>> open_database(
    std::shared_ptr<rocksdb::Env> environment, ReaderOptions reader_options,
    std::shared_ptr<rocksdb::RateLimiter> batch_rate_limiter, FileSystem& file_system,
    const EngineOptions& options) {
  const std::string path = file_system.get_access_path() + "/" + options.directory;
  if (options.create_if_missing) {
    CIRRUS_RETURN_IF_ERROR(file_system.create_directory(options.directory));
    CIRRUS_RETURN_IF_ERROR(
        file_system.sync_directory(std::filesystem::path(options.directory).parent_path()));
  } else if (environment->FileExists(path + "/CURRENT").IsNotFound()) {
    return make_error(ErrorCode::data_corrupt, "directory {}/{} holds no RocksDB database",
                      file_system.get_root_path(), options.directory);
  }
  const Result<bool> has_plain_values = storage::has_plain_values(file_system, options.directory);
  CIRRUS_RETURN_IF_ERROR(has_plain_values);
  reader_options.has_plain_values = *has_plain_values;
  Result<ValidatedManifests> manifests = truncate_torn_manifests(file_system, options.directory);
  CIRRUS_RETURN_IF_ERROR(manifests);
  CIRRUS_RETURN_IF_ERROR(remove_write_ahead_logs(file_system, options.directory));
  auto ingestion_environment = std::make_shared<IngestionEnvironment>(
      std::move(environment), std::move(manifests->content_by_name));
  auto obsolete_files = std::make_unique<ObsoleteFiles>(ingestion_environment, path);
  for (const std::string& name : manifests->original_names) {
    obsolete_files->add_file(fmt::format("{}/{}", path, name));
  }
  rocksdb::Options database_options =
      make_database_options(*obsolete_files, options, *has_plain_values);
  database_options.sst_partitioner_factory = std::make_shared<TableBoundaries>();
  rocksdb::DB* database = nullptr;
  if (reader_options.may_omit_tables) {
    // RocksDB then lists the tables of the MANIFEST, whether or not they open.
    database_options.paranoid_checks = false;
    database_options.skip_stats_update_on_db_open = true;
  }
  CIRRUS_RETURN_IF_ERROR(
      to_repeatable_status(reader_options.may_omit_tables
                               ? rocksdb::DB::OpenForReadOnly(database_options, path, &database)
                               : rocksdb::DB::Open(database_options, path, &database)));
  auto engine = std::make_shared<RocksDbEngine>(
      std::move(ingestion_environment), std::move(obsolete_files),
      std::unique_ptr<rocksdb::DB>(database), reader_options, std::move(batch_rate_limiter),
      file_system.get_access_path(), options);
  CIRRUS_RETURN_IF_ERROR(engine->refresh_tables());
  return engine;
}

// Removes the table files that are neither live nor in the sorted `old_names`. The engine would
// keep them until its first batch.
Status remove_failed_outputs(const RocksDbEngine& engine, const std::vector<std::string>& old_names,
                             FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!is_table_path(name) || std::ranges::binary_search(old_names, name)) continue;
    if (engine.is_live_table(name)) continue;
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(fmt::format("{}/{}", directory, name)));
  }
  return {};
}

// See EngineOptions::omitted_ranges.
Result<std::shared_ptr<Engine>> open_without_lost_tables(std::shared_ptr<rocksdb::Env> environment,
                                                         ReaderOptions reader_options,
                                                         FileSystem& file_system,
                                                         const EngineOptions& options) {
  CIRRUS_PROBE("RocksDB opens without its lost tables");
  reader_options.may_omit_tables = true;
  const Result<std::shared_ptr<RocksDbEngine>> engine =
      open_database(std::move(environment), reader_options, nullptr, file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  std::ranges::copy((*engine)->get_omitted_ranges(), std::back_inserter(*options.omitted_ranges));
  return *engine;
}

// A run with more memory, or version 0.2.0, may have stored more range tombstones than fit.
Result<std::shared_ptr<Engine>> open_engine(
    const std::shared_ptr<rocksdb::Env>& environment, const ReaderOptions& reader_options,
    const std::shared_ptr<rocksdb::RateLimiter>& batch_rate_limiter, FileSystem& file_system,
    const EngineOptions& options) {
  const auto mask = std::make_shared<TombstoneMask>(
      environment, kMaxIndexCacheFactor * options.block_cache_bytes / kMaxTombstoneShareDivisor);
  Result<std::shared_ptr<RocksDbEngine>> engine =
      open_database(mask, reader_options, batch_rate_limiter, file_system, options);
  if (engine.has_error(ErrorCode::data_corrupt) && options.omitted_ranges != nullptr)
    return open_without_lost_tables(environment, reader_options, file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  mask->freeze_selection();
  if (!mask->has_masked_tables()) return *engine;

  const Result<std::vector<std::string>> old_names = file_system.list_directory(options.directory);
  CIRRUS_RETURN_IF_ERROR(old_names);
  const Status status = (*engine)->remove_tombstones(*mask);
  if (status.is_ok()) return *engine;
  if (status.has_error(ErrorCode::disk_full)) {
    CIRRUS_RETURN_IF_ERROR(
        remove_failed_outputs(**engine, *old_names, file_system, options.directory));
  } else if (!status.has_error(ErrorCode::data_corrupt) && !status.has_error(kEngineStopped)) {
    return status.get_error();
  }
  // Only an open engine can free space, or serve the intact rows of a damaged copy.
  CIRRUS_PROBE("engine opens range tombstones that it could not remove");
  engine->reset();
  engine = open_database(environment, reader_options, batch_rate_limiter, file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  return *engine;
}

}  // namespace
}  // namespace rocksdb_engine

Result<std::shared_ptr<Engine>> open_rocksdb_engine(FileSystem& file_system,
                                                    const EngineOptions& options) {
  const rocksdb_engine::ReaderOptions reader_options{.data_cache_bytes = options.block_cache_bytes,
                                                     .opening_thread_count = 16,
                                                     .has_nonblocking_reads = true};
  return rocksdb_engine::open_engine(
      rocksdb_engine::make_posix_environment(*file_system.get_library_call_timer()), reader_options,
      std::make_shared<rocksdb_engine::WritePacer>(), file_system, options);
}

Result<std::shared_ptr<Engine>> open_rocksdb_engine_in(std::shared_ptr<rocksdb::Env> environment,
                                                       FileSystem& file_system,
                                                       const EngineOptions& options) {
  return rocksdb_engine::open_engine(environment, {options.block_cache_bytes}, nullptr, file_system,
                                     options);
}

}  // namespace cirrus
