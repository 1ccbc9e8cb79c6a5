#include "roles/storage/rocksdb/reader/live_tables.h"

#include <algorithm>
#include <ranges>
#include <thread>
#include <unordered_map>

#include "roles/storage/rocksdb/table_totals.h"

namespace cirrus::rocksdb_engine {
namespace {

// Of the memory for indexes and filters, this fraction is the minimum for all filters, and the
// maximum for range filters.
constexpr size_t kFilterShareDivisor = 4;
// This fraction of it is TableSet::tombstone_budget_bytes.
constexpr size_t kTombstoneShareDivisor = 5;

std::shared_ptr<rocksdb::Cache> make_block_cache(size_t byte_count) {
  constexpr double kIndexShare = 0.9;
  const int shard_bit_count = byte_count >= 32 * kMebibyte ? 3 : 0;
  return rocksdb::NewLRUCache(byte_count, shard_bit_count, false, kIndexShare, nullptr, false,
                              rocksdb::kDontChargeCacheMetadata);
}

std::vector<Status> open_in_parallel(const std::vector<Table*>& tables, size_t max_thread_count) {
  constexpr size_t kMinTablesPerThread = 8;
  std::vector<Status> statuses(tables.size());
  std::atomic<size_t> next_index = 0;
  const auto open_remaining = [&] {
    for (size_t index = next_index++; index < tables.size(); index = next_index++) {
      statuses[index] = tables[index]->open();
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(max_thread_count, tables.size() / kMinTablesPerThread)) {
    threads.emplace_back(open_remaining);
  }
  open_remaining();
  threads.clear();
  return statuses;
}

// Returns how many filter bytes each of `tables` keeps in memory. A point filter saves more reads
// for its size than a range filter, and so does the filter of a newer and thus smaller run.
std::vector<size_t> allot_filter_bytes(const std::vector<FilteredTable*>& tables, size_t max_bytes,
                                       size_t max_range_filter_bytes) {
  std::vector<size_t> sizes(tables.size());
  for (const auto filter :
       {&TableStatistics::point_filter_bytes, &TableStatistics::range_filter_bytes}) {
    for (size_t index = 0; index < tables.size(); ++index) {
      const size_t size = tables[index]->table->get_statistics().*filter;
      if (size > max_bytes) return sizes;
      max_bytes -= size;
      sizes[index] += size;
    }
    max_bytes = std::min(max_bytes, max_range_filter_bytes);
  }
  return sizes;
}

}  // namespace

LiveTables::LiveTables(rocksdb::DB& database, const ReaderOptions& options)
    : database_(database),
      options_(options),
      context_{*database.GetFileSystem(), make_block_cache(options.data_cache_bytes),
               options.has_nonblocking_reads} {}

Status LiveTables::refresh() {
  const std::scoped_lock lock(refresh_mutex_);
  uint64_t version_number = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kCurrentSuperVersionNumber, &version_number);
  if (version_number == version_number_) return {};

  Result<TableSet> tables = open_tables();
  CIRRUS_RETURN_IF_ERROR(tables);
  tables->tombstone_budget_bytes = max_index_cache_bytes_ / kTombstoneShareDivisor;
  const TableTotals totals = sum_tables(*tables);
  const size_t pinned_bytes =
      std::min(totals.top_index_bytes + totals.tombstone_bytes, max_index_cache_bytes_);
  const size_t max_bytes = max_index_cache_bytes_ - pinned_bytes;
  const size_t index_bytes = std::min(totals.index_bytes, max_bytes);
  CIRRUS_RETURN_IF_ERROR(
      load_filters(*tables, std::max(max_bytes - index_bytes, max_bytes / kFilterShareDivisor)));
  const size_t cached_index_bytes = std::min(index_bytes, max_bytes - tables->filter_bytes);
  context_.cache->SetCapacity(options_.data_cache_bytes + cached_index_bytes);
  index_cache_bytes_ = pinned_bytes + cached_index_bytes + tables->filter_bytes;
  version_number_ = version_number;

  auto replaced = std::make_shared<const TableSet>(*std::move(tables));
  const std::scoped_lock current_lock(current_mutex_);
  current_.swap(replaced);
  return {};
}

std::shared_ptr<const TableSet> LiveTables::get_current() const {
  const std::scoped_lock lock(current_mutex_);
  return current_;
}

std::shared_ptr<const Table> LiveTables::find_table(const std::string& name) const {
  const std::scoped_lock lock(refresh_mutex_);
  const auto position = tables_by_name_.find(name);
  return position == tables_by_name_.end() ? nullptr : position->second.lock();
}

Result<TableSet> LiveTables::open_tables() {
  std::erase_if(tables_by_name_, [](const auto& entry) { return entry.second.expired(); });
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  TableSet tables{.has_plain_values = options_.has_plain_values};
  std::vector<Table*> new_tables;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (level.level == 0 || &file == level.files.data()) tables.runs.emplace_back();
      std::shared_ptr<const Table> table = tables_by_name_[file.name].lock();
      if (table == nullptr) {
        const auto new_table = std::make_shared<Table>(context_, file);
        new_tables.push_back(new_table.get());
        tables_by_name_[file.name] = table = new_table;
      }
      tables.runs.back().tables.push_back({std::move(table), nullptr});
    }
  }
  const std::vector<Status> statuses = open_in_parallel(new_tables, options_.opening_thread_count);
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (options_.may_omit_tables && statuses[index].has_error(ErrorCode::data_corrupt)) {
      omit_table(*new_tables[index], tables);
    } else {
      CIRRUS_RETURN_IF_ERROR(statuses[index]);
    }
  }
  for (SortedRun& run : tables.runs) {
    run.has_range_tombstones = std::ranges::any_of(run.tables, [](const FilteredTable& entry) {
      return !entry.table->get_range_tombstones().empty();
    });
  }
  return tables;
}

// It destroys `table`.
void LiveTables::omit_table(const Table& table, TableSet& tables) {
  omitted_ranges_.push_back({table.get_first_key(), get_key_after(table.get_last_key())});
  for (SortedRun& run : tables.runs) {
    std::erase_if(run.tables, [address = &table](const FilteredTable& entry) {
      return entry.table.get() == address;
    });
  }
  std::erase_if(tables.runs, [](const SortedRun& run) { return run.tables.empty(); });
}

// The oldest run gets none: its filters would be most of all filters, and rarely exclude a read.
Status LiveTables::load_filters(TableSet& tables, size_t max_bytes) const {
  std::unordered_map<const Table*, std::shared_ptr<const KeyFilters>> previous_filters;
  for (const SortedRun& run : current_->runs) {
    for (const auto& [table, filters] : run.tables) {
      if (filters != nullptr) previous_filters.emplace(table.get(), filters);
    }
  }
  std::vector<FilteredTable*> candidates;
  for (size_t index = 0; index + 1 < tables.runs.size(); ++index) {
    for (FilteredTable& table : tables.runs[index].tables) candidates.push_back(&table);
  }
  const std::vector<size_t> sizes =
      allot_filter_bytes(candidates, max_bytes, max_index_cache_bytes_ / kFilterShareDivisor);
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (sizes[index] == 0) continue;
    tables.filter_bytes += sizes[index];
    auto& [table, filters] = *candidates[index];
    filters = previous_filters[table.get()];
    if (filters != nullptr && filters->get_byte_count() == sizes[index]) continue;
    Result<KeyFilters> loaded = table->read_filters();
    CIRRUS_RETURN_IF_ERROR(loaded);
    filters = std::make_shared<KeyFilters>(loaded->get_byte_count() == sizes[index]
                                               ? *std::move(loaded)
                                               : KeyFilters{std::move(loaded->point_filter), {}});
  }
  return {};
}

}  // namespace cirrus::rocksdb_engine
