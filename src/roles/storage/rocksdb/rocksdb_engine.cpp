#include "roles/storage/rocksdb/rocksdb_engine.h"

#include <rocksdb/db.h>
#include <rocksdb/utilities/checkpoint.h>

#include <atomic>
#include <filesystem>
#include <mutex>

#include "base/probe.h"
#include "roles/storage/rocksdb/batch_file.h"
#include "roles/storage/rocksdb/checked_scan.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/range_sizes.h"

namespace cirrus {
namespace rocksdb_engine {
namespace {

// Below this many file bytes, block boundaries distort an estimate, so the range is read instead.
constexpr uint64_t kMaxScannedFileBytes = 64 * kKibibyte;

// RocksDB does not throttle ingestion. Each level-0 file slows every scan.
constexpr int kMaxLevel0FileCount = 24;
constexpr int kCompactionPollMicroseconds = 10'000;

class RocksDbEngine final : public Engine {
 public:
  RocksDbEngine(std::unique_ptr<rocksdb::DB> database, rocksdb::Options options,
                std::string root_path)
      : options_(std::move(options)),
        database_(std::move(database)),
        root_path_(std::move(root_path)),
        compression_ratio_(compute_compression_ratio(*database_)) {}

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    Bytes value;
    const rocksdb::Status status = database_->Get(make_read_options(mode), to_slice(key), &value);
    if (status.ok()) return std::move(value);
    if (status.IsNotFound()) return std::nullopt;
    return to_status(status).get_error();
  }

  Status scan(BytesView begin, BytesView end, bool is_reverse, ReadMode mode,
              RowVisitor visit) override {
    return scan_rows(*database_, begin, end, is_reverse, mode, visit);
  }

  Status write(const MutationList& batch) override {
    CIRRUS_RETURN_IF_ERROR(check_batch_order(batch));
    const std::scoped_lock lock(write_mutex_);
    wait_for_compaction();
    const std::string path = database_->GetName() + "/batch.ingest";
    const Result<bool> has_entries = write_batch_file(options_, batch, path);
    CIRRUS_RETURN_IF_ERROR(has_entries);
    if (!*has_entries) return {};

    rocksdb::IngestExternalFileOptions ingestion;
    ingestion.move_files = true;
    ingestion.write_global_seqno = false;
    CIRRUS_RETURN_IF_ERROR(to_status(database_->IngestExternalFile({path}, ingestion)));
    compression_ratio_ = compute_compression_ratio(*database_);
    return {};
  }

  Status create_checkpoint(const std::string& directory) override {
    rocksdb::Checkpoint* created = nullptr;
    CIRRUS_RETURN_IF_ERROR(to_status(rocksdb::Checkpoint::Create(database_.get(), &created)));
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
    const std::string path = root_path_ + "/" + directory;
    if (options_.env->FileExists(path).ok()) {
      return make_error(ErrorCode::invalid_argument, "checkpoint directory {} exists", path);
    }
    return to_status(checkpoint->CreateCheckpoint(path));
  }

  Status verify() override {
    rocksdb::ReadOptions options;
    options.fill_cache = false;
    options.readahead_size = 1 * kMebibyte;
    return to_status(database_->VerifyChecksum(options));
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
  // After a failed compaction it returns, and the ingestion reports that error.
  void wait_for_compaction() {
    while (true) {
      std::string file_count;
      uint64_t error_count = 0;
      database_->GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &file_count);
      database_->GetIntProperty(rocksdb::DB::Properties::kBackgroundErrors, &error_count);
      if (std::stoi(file_count) < kMaxLevel0FileCount || error_count > 0) return;
      CIRRUS_PROBE("engine write waits for compaction");
      options_.env->SleepForMicroseconds(kCompactionPollMicroseconds);
    }
  }

  rocksdb::Options options_;
  std::unique_ptr<rocksdb::DB> database_;
  std::string root_path_;
  std::mutex write_mutex_;
  std::atomic<double> compression_ratio_;
};

}  // namespace
}  // namespace rocksdb_engine

Result<std::shared_ptr<Engine>> open_rocksdb_engine(FileSystem& file_system,
                                                    const EngineOptions& options) {
  return open_rocksdb_engine_in(*rocksdb::Env::Default(), file_system, options);
}

Result<std::shared_ptr<Engine>> open_rocksdb_engine_in(rocksdb::Env& environment,
                                                       FileSystem& file_system,
                                                       const EngineOptions& options) {
  using namespace rocksdb_engine;
  const std::string path = file_system.get_root_path() + "/" + options.directory;
  if (options.create_if_missing) {
    CIRRUS_RETURN_IF_ERROR(file_system.create_directory(options.directory));
    CIRRUS_RETURN_IF_ERROR(
        file_system.sync_directory(std::filesystem::path(options.directory).parent_path()));
  } else if (environment.FileExists(path + "/CURRENT").IsNotFound()) {
    return make_error(ErrorCode::data_corrupt, "directory {} holds no RocksDB database", path);
  }
  rocksdb::Options database_options = make_database_options(environment, options);
  rocksdb::DB* database = nullptr;
  CIRRUS_RETURN_IF_ERROR(to_status(rocksdb::DB::Open(database_options, path, &database)));
  return std::make_shared<RocksDbEngine>(std::unique_ptr<rocksdb::DB>(database),
                                         std::move(database_options), file_system.get_root_path());
}

}  // namespace cirrus
