#include "roles/storage/rocksdb/tombstone_removal.h"

#include <rocksdb/rate_limiter.h>
#include <rocksdb/sst_file_writer.h>

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "roles/storage/rocksdb/batch_file.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/database_options.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/reader/run_cursor.h"
#include "roles/storage/rocksdb/reader/tombstone_stream.h"
#include "roles/storage/rocksdb/value_migration.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMaxPendingBytes = 32 * kMebibyte;
constexpr size_t kPendingRowOverheadBytes = 128;
constexpr size_t kCacheBytes = 1 * kMebibyte;
// The node serves nothing meanwhile.
constexpr int64_t kCompactionBytesPerSecond = 1 * kGibibyte;

class TombstoneRemoval {
 public:
  TombstoneRemoval(rocksdb::DB& database, IngestionEnvironment& environment, LiveTables& tables,
                   const TombstoneMask& mask)
      : database_(database), environment_(environment), tables_(tables), mask_(mask) {}

  Status run() {
    rocksdb::ColumnFamilyMetaData metadata;
    database_.GetColumnFamilyMetaData(&metadata);
    CIRRUS_RETURN_IF_ERROR(make_tombstones_redundant(metadata));
    CIRRUS_RETURN_IF_ERROR(escape_format_1_values(*tables_.get_current(), [&](MutationSpan rows) {
      for (const MutationView& row : rows) {
        pending_rows_[Bytes(row.key)] =
            row.type == MutationType::set ? std::optional<Bytes>(row.value) : std::nullopt;
      }
      return ingest_pending_rows();
    }));
    return compact_masked_tables(metadata);
  }

 private:
  // A key's value depends only on the newest tombstone that covers it. So the runs go from newest
  // to oldest: the masked tombstones above a run are then redundant, and those below it irrelevant.
  Status make_tombstones_redundant(const rocksdb::ColumnFamilyMetaData& metadata) {
    for (const rocksdb::LevelMetaData& level : metadata.levels) {
      for (const rocksdb::SstFileMetaData& file : level.files) {
        CIRRUS_RETURN_IF_ERROR(rewrite_covered_keys(file));
        const bool is_end_of_run = level.level == 0 || &file == &level.files.back();
        if (is_end_of_run) CIRRUS_RETURN_IF_ERROR(ingest_pending_rows());
      }
    }
    return {};
  }

  // It reads a view in which `file` has one part of its tombstones at a time.
  Status rewrite_covered_keys(const rocksdb::SstFileMetaData& file) {
    const std::optional<BlockHandle> block = mask_.find_masked_block(file.name);
    if (!block.has_value()) return {};
    const auto table = std::make_shared<Table>(context_, file);
    CIRRUS_RETURN_IF_ERROR(table->open());
    TableSet view = *tables_.get_current();
    const size_t run_index = replace_table(view, tables_.find_table(file.name), table);
    return stream_range_tombstones(
        table->get_file(), *block, [&](std::vector<Span> part) -> Status {
          table->set_range_tombstones(std::move(part));
          const SpanMap& tombstones = table->get_range_tombstones();
          for (const Span* span = tombstones.find_first_from({}); span != nullptr;
               span = tombstones.find_first_from(span->range.end)) {
            CIRRUS_RETURN_IF_ERROR(rewrite_range(view, run_index, span->range));
          }
          return {};
        });
  }

  // Returns the index of the table's run.
  static size_t replace_table(TableSet& view, const std::shared_ptr<const Table>& old_table,
                              std::shared_ptr<const Table> new_table) {
    for (size_t run_index = 0;; ++run_index) {
      std::vector<FilteredTable>& tables = view.runs.at(run_index).tables;
      const auto position = std::ranges::find(tables, old_table, &FilteredTable::table);
      if (position == tables.end()) continue;
      position->table = std::move(new_table);
      return run_index;
    }
  }

  // `range` is a tombstone of the run `run_index`, in which a covered entry reads as a deletion.
  Status rewrite_range(const TableSet& view, size_t run_index, const KeyRange& range) {
    const ScanRequest request{{range.begin, range.end}};
    for (size_t index = run_index; index < view.runs.size(); ++index) {
      for (RunCursor cursor(view.runs[index], request, false); !cursor.is_finished();) {
        if (!cursor.has_entry()) {
          CIRRUS_RETURN_IF_ERROR(cursor.load_block());
          continue;
        }
        if (index > run_index || cursor.get_entry().type == TableEntry::Type::deletion) {
          CIRRUS_RETURN_IF_ERROR(rewrite_key(view, cursor.get_key()));
        }
        cursor.move_to_next();
      }
    }
    return {};
  }

  Status rewrite_key(const TableSet& view, BytesView key) {
    Result<std::optional<Bytes>> value = view.read_value(key, ReadMode::blocking);
    CIRRUS_RETURN_IF_ERROR(value);
    pending_bytes_ += kPendingRowOverheadBytes + key.size() + (*value ? (*value)->size() : 0);
    pending_rows_[Bytes(key)] = *std::move(value);
    return pending_bytes_ < kMaxPendingBytes ? Status() : ingest_pending_rows();
  }

  // write_batch_file() would merge deletions into ranges by reading the masked tables, in which a
  // live row can appear absent.
  Status ingest_pending_rows() {
    if (pending_rows_.empty()) return {};
    const rocksdb::Options options = make_batch_file_options(*database_.GetEnv());
    // The next batch removes a file of this name that a crash has left.
    const std::string path = fmt::format("{}/batch{}", database_.GetName(), kBatchFileExtension);
    CIRRUS_RETURN_IF_ERROR(remove_staged_table(*options.env, path));
    rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, nullptr, false);
    CIRRUS_RETURN_IF_ERROR(to_status(writer.Open(path)));
    Bytes value_buffer;
    for (const auto& [key, value] : std::exchange(pending_rows_, {})) {
      CIRRUS_RETURN_IF_ERROR(to_status(
          value.has_value() ? writer.Put(key, to_slice(encode_stored_value(*value, value_buffer)))
                            : writer.Delete(key)));
    }
    pending_bytes_ = 0;
    CIRRUS_RETURN_IF_ERROR(to_status(writer.Finish()));
    CIRRUS_RETURN_IF_ERROR(environment_.ingest_table(database_, path));
    return tables_.refresh();
  }

  // No masked table may stay live: RocksDB could ingest newer rows below its tombstones, which
  // would delete them once the table is unmasked.
  Status compact_masked_tables(const rocksdb::ColumnFamilyMetaData& metadata) {
    const rocksdb::Options options = database_.GetOptions();
    const int64_t previous_rate = options.rate_limiter->GetBytesPerSecond();
    options.rate_limiter->SetBytesPerSecond(kCompactionBytesPerSecond);
    for (const rocksdb::LevelMetaData& level : metadata.levels) {
      rocksdb::CompactionOptions compaction;
      compaction.compression = rocksdb::kNoCompression;
      if (level.level > 0) compaction.output_file_size_limit = options.target_file_size_base;
      for (const rocksdb::SstFileMetaData& file : level.files) {
        // A compaction includes the adjacent tables that share a bound with its input.
        const bool is_live = tables_.find_table(file.name) != nullptr;
        if (!is_live || !mask_.find_masked_block(file.name).has_value()) continue;
        CIRRUS_RETURN_IF_ERROR(
            to_status(database_.CompactFiles(compaction, {file.name}, level.level)));
        CIRRUS_RETURN_IF_ERROR(tables_.refresh());
      }
    }
    options.rate_limiter->SetBytesPerSecond(previous_rate);
    return {};
  }

  rocksdb::DB& database_;
  IngestionEnvironment& environment_;
  LiveTables& tables_;
  const TombstoneMask& mask_;
  BlockFile::Context context_{*database_.GetFileSystem(), rocksdb::NewLRUCache(kCacheBytes, 0)};
  std::map<Bytes, std::optional<Bytes>> pending_rows_;
  size_t pending_bytes_ = 0;
};

}  // namespace

Status remove_masked_tombstones(rocksdb::DB& database, IngestionEnvironment& environment,
                                LiveTables& tables, const TombstoneMask& mask) {
  CIRRUS_PROBE("engine removes range tombstones that exceed its memory");
  return TombstoneRemoval(database, environment, tables, mask).run();
}

}  // namespace cirrus::rocksdb_engine
