#include "roles/storage/native/table_store.h"

#include "base/probe.h"
#include "runtime/disk_space.h"

namespace cirrus::native_engine {
namespace {

// Above this backlog, removals are not paced.
constexpr size_t kMaxPacedTableCount = 64;

// Spare tables never raise the weight of all tables above this percentage of the base run's.
constexpr uint64_t kMaxTablePercent = 140;

constexpr uint64_t kSpaceCheckIntervalBytes = 1 * kMebibyte;

// Far above any real number, and far below an overflow.
constexpr uint64_t kMaxTableNumber = uint64_t{1} << 60;

uint64_t get_number(const std::shared_ptr<const Table>& table) {
  return table->get_record().number;
}

std::string get_parent_directory(const std::string& path) {
  const size_t size = path.rfind('/');
  return path.substr(0, size == std::string::npos ? 0 : size);
}

Result<std::vector<uint64_t>> list_table_numbers(FileSystem& file_system,
                                                 const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  std::vector<uint64_t> numbers;
  if (names.has_error(ErrorCode::file_not_found)) return numbers;
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const std::optional<uint64_t> number = parse_table_name(name);
    if (number.has_value() && *number < kMaxTableNumber) numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace

TableStore::TableStore(std::shared_ptr<Environment> environment, EngineOptions options)
    : options_(std::move(options)),
      // The directories of the tables take the rest of the memory for indexes.
      context_{std::move(environment), options_.directory,
               BlockCache<Bytes>(options_.block_cache_bytes),
               IndexCache((kMaxIndexCacheFactor - 1) * options_.block_cache_bytes)},
      manifest_(*context_.environment, options_.directory) {}

Status TableStore::create_empty_store() {
  CIRRUS_RETURN_IF_ERROR(get_file_system().create_directory(options_.directory));
  context_.next_table_number = kFirstUpperRunId;
  publish_runs(std::make_shared<RunSet>(), {});
  return manifest_.store_manifest({sequence_number_, context_.next_table_number});
}

Status TableStore::open() {
  const Result<std::vector<uint64_t>> numbers =
      list_table_numbers(get_file_system(), options_.directory);
  CIRRUS_RETURN_IF_ERROR(numbers);
  const Result<ManifestRecord> manifest = manifest_.load_manifest();
  if (options_.create_if_missing) {
    // No table precedes the first manifest, so tables without one are a damaged engine.
    const bool is_absent = manifest.has_error(ErrorCode::data_corrupt) && numbers->empty();
    CIRRUS_RETURN_IF_ERROR(is_absent ? create_empty_store() : manifest.to_status());
    CIRRUS_RETURN_IF_ERROR(
        get_file_system().sync_directory(get_parent_directory(options_.directory)));
    if (is_absent) return {};
  }
  CIRRUS_RETURN_IF_ERROR(manifest);

  uint64_t next_number = std::clamp(manifest->next_table_number, kFirstUpperRunId, kMaxTableNumber);
  for (const uint64_t number : *numbers) next_number = std::max(next_number, number + 1);
  context_.next_table_number = next_number;
  sequence_number_ = manifest->sequence_number;
  Result<RunSet> runs = RunSet::open(context_, manifest->runs, options_.omitted_ranges);
  CIRRUS_RETURN_IF_ERROR(runs);
  if (options_.omitted_ranges != nullptr && !options_.omitted_ranges->empty()) {
    failure_ = make_error(ErrorCode::data_corrupt, "the engine in {} lacks some of its tables",
                          options_.directory);
  }
  publish_runs(std::make_shared<RunSet>(*std::move(runs)), {});
  for (const uint64_t number : *numbers) {
    if (std::ranges::binary_search(live_tables_, number, {}, get_number)) continue;
    obsolete_tables_.push_back({number});
  }
  return {};
}

std::shared_ptr<const RunSet> TableStore::get_current() const {
  const std::scoped_lock lock(current_mutex_);
  return current_;
}

size_t TableStore::get_index_bytes() const {
  return std::min(context_.indexes.get_used_bytes() + context_.directory_bytes +
                      get_current()->get_section_map().get_memory_bytes(),
                  kMaxIndexCacheFactor * options_.block_cache_bytes);
}

Layout TableStore::get_layout(const RunSet& runs) const {
  const Result<DiskSpace> space = get_file_system().get_space();
  return {options_, runs.get_weight(), space.is_ok() ? space->available_bytes : 0};
}

Status TableStore::confirm_state() {
  if (is_writable_) return {};
  const std::scoped_lock lock(change_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  CIRRUS_RETURN_IF_ERROR(manifest_.repair_copy());
  is_writable_ = true;
  return {};
}

Status TableStore::commit_change(RunWriter& writer, absl::FunctionRef<void(RunSet&)> make_change) {
  const std::scoped_lock lock(change_mutex_);
  CIRRUS_RETURN_IF_ERROR(failure_);
  CIRRUS_ASSERT(is_writable_);
  const auto runs = std::make_shared<RunSet>(*get_current());
  const std::optional<KeyRangeList> removed_ranges = removed_ranges_;
  make_change(*runs);
  Status status = manifest_.store_manifest(
      {++sequence_number_, context_.next_table_number, runs->make_records()});
  if (status.has_error(ErrorCode::disk_full)) {
    removed_ranges_ = removed_ranges;
    return status;
  }
  writer.keep_files();
  if (status.is_ok()) {
    publish_runs(runs, writer.get_slices());
  } else {
    CIRRUS_PROBE("engine stops after a failed write of its manifest");
    failure_ = status;
    is_writable_ = false;
  }
  return status;
}

void TableStore::publish_runs(std::shared_ptr<RunSet> runs,
                              const std::vector<Slice>& written_slices) {
  runs->build_section_map();
  std::vector<std::shared_ptr<const Table>> known_tables =
      std::exchange(live_tables_, runs->list_tables());
  uint64_t weight = 0;
  for (const std::shared_ptr<const Table>& table : live_tables_) weight += table->get_weight();
  live_table_weight_ = weight;
  for (const Slice& slice : written_slices) known_tables.push_back(slice.table);
  {
    const std::scoped_lock lock(current_mutex_);
    current_.swap(runs);
  }
  const std::scoped_lock lock(obsolete_mutex_);
  for (std::shared_ptr<const Table>& table : known_tables) {
    const uint64_t number = get_number(table);
    if (std::ranges::binary_search(live_tables_, number, {}, get_number)) continue;
    obsolete_tables_.push_back({number, std::move(table)});
  }
}

std::shared_ptr<const RunSet> TableStore::begin_compaction() {
  const std::scoped_lock lock(change_mutex_);
  removed_ranges_.emplace();
  return get_current();
}

void TableStore::end_compaction() {
  const std::scoped_lock lock(change_mutex_);
  removed_ranges_.reset();
}

void TableStore::record_removed_ranges(std::span<const KeyRangeView> ranges) {
  if (!removed_ranges_.has_value()) return;
  for (const KeyRangeView& range : ranges) removed_ranges_->push_back(range);
}

WriteGate TableStore::make_write_gate(uint64_t reserve_divisor,
                                      std::function<void(uint64_t)> pace) {
  return [this, reserve_divisor, pace = std::move(pace),
          unchecked_bytes = uint64_t{0}](uint64_t byte_count) mutable -> Status {
    unchecked_bytes += byte_count;
    if (unchecked_bytes > kSpaceCheckIntervalBytes) {
      unchecked_bytes = 0;
      const Result<DiskSpace> space = get_file_system().get_space();
      if (space.is_ok() &&
          space->available_bytes < compute_disk_reserve(space->total_bytes) / reserve_divisor) {
        return make_error(ErrorCode::disk_full, "only {} bytes are free for the tables in {}",
                          space->available_bytes, options_.directory);
      }
    }
    pace(byte_count);
    return {};
  };
}

// One compaction frees about as many tables as the next one writes.
uint64_t TableStore::compute_max_spare_weight() const {
  const Result<DiskSpace> space = get_file_system().get_space();
  if (!space.is_ok() || space->available_bytes < 2 * compute_disk_reserve(space->total_bytes))
    return 0;
  const std::shared_ptr<const RunSet> runs = get_current();
  const RunSpan base = runs->get_runs(kBaseRunId, kBaseRunId);
  const uint64_t max_weight = base.empty() ? 0 : base.front()->weight * kMaxTablePercent / 100;
  const uint64_t weight = runs->get_weight();
  return std::min({weight / SpareTables::kWeightDivisor,
                   max_weight - std::min(max_weight, live_table_weight_.load()),
                   kCompactionBatchCount * Layout(options_, weight).table_bytes});
}

Result<bool> TableStore::delete_obsolete_file() {
  if (!is_writable_) return false;
  SpareTables& spare_tables = context_.spare_tables;
  if (!spare_tables.is_empty()) {
    if (const auto number = spare_tables.take_table_for_deletion(compute_max_spare_weight())) {
      return remove_obsolete_table(*number);
    }
  }
  std::unique_lock lock(obsolete_mutex_);
  // Only a RunSet that still has the table could add a reference.
  const auto entry = std::ranges::find_if(
      obsolete_tables_, [](const ObsoleteTable& entry) { return entry.table.use_count() <= 1; });
  if (entry == obsolete_tables_.end()) {
    spare_tables.advance_age();
    return false;
  }
  ObsoleteTable obsolete = std::move(*entry);
  obsolete_tables_.erase(entry);
  lock.unlock();
  const uint64_t weight = obsolete.table == nullptr ? 0 : obsolete.table->get_weight();
  obsolete.table.reset();
  if (weight < Layout(options_, 0).table_bytes / 4 || weight > compute_max_spare_weight()) {
    return remove_obsolete_table(obsolete.number);
  }
  spare_tables.add_table(obsolete.number, weight);
  return true;
}

Result<bool> TableStore::remove_obsolete_table(uint64_t number) {
  std::unique_lock lock(obsolete_mutex_);
  const bool is_paced = obsolete_tables_.size() < kMaxPacedTableCount;
  lock.unlock();
  const Status status =
      context_.environment->remove_table(context_.get_table_path(number), is_paced);
  if (status.is_ok()) return true;
  lock.lock();
  obsolete_tables_.push_back({number});
  return status.get_error();
}

Status TableStore::create_checkpoint(const std::string& directory) {
  FileSystem& file_system = get_file_system();
  if (file_system.list_directory(directory).is_ok()) {
    return make_error(ErrorCode::invalid_argument, "checkpoint directory {} exists", directory);
  }
  const std::shared_ptr<const RunSet> runs = get_current();
  const auto write_files = [&]() -> Status {
    CIRRUS_RETURN_IF_ERROR(file_system.create_directory(directory));
    for (const std::shared_ptr<const Table>& table : runs->list_tables()) {
      const std::string path = context_.get_table_path(get_number(table));
      const Status status = context_.environment->link_table(
          path, directory + "/" + get_table_name(get_number(table)));
      if (status.has_error(ErrorCode::file_not_found)) return table->make_damage_error("no file");
      CIRRUS_RETURN_IF_ERROR(status);
    }
    // The creation of the manifest syncs the directory first.
    CIRRUS_RETURN_IF_ERROR(
        ManifestFiles(*context_.environment, directory)
            .store_manifest({0, context_.next_table_number, runs->make_records()}));
    return file_system.sync_directory(get_parent_directory(directory));
  };
  Status status = write_files();
  if (!status.is_ok()) static_cast<void>(file_system.remove_recursively(directory));
  return status;
}

bool TableStore::remove_checkpoint_file(const std::string& directory) {
  const Result<std::vector<uint64_t>> numbers = list_table_numbers(get_file_system(), directory);
  return numbers.is_ok() && !numbers->empty() &&
         context_.environment->remove_table(directory + "/" + get_table_name(numbers->back()), true)
             .is_ok();
}

// A position is the number of the last verified table. A pass runs from the newest table to the
// oldest, and ends with the manifest.
Result<VerifiedFile> TableStore::verify_file(uint64_t position) {
  std::unique_lock lock(change_mutex_);
  VerifiedFile file{kFirstFilePosition, manifest_.get_byte_count(), manifest_.get_byte_count()};
  std::shared_ptr<const Table> next_table;
  for (const std::shared_ptr<const Table>& table : live_tables_) {
    file.total_byte_count += table->get_record().get_file_bytes();
    if (position == kFirstFilePosition || get_number(table) < position) next_table = table;
  }
  if (next_table != nullptr) {
    lock.unlock();
    CIRRUS_RETURN_IF_ERROR(next_table->verify());
    file.next_position = get_number(next_table);
    file.byte_count = next_table->get_record().get_file_bytes();
    return file;
  }
  CIRRUS_RETURN_IF_ERROR(failure_);
  CIRRUS_RETURN_IF_ERROR(manifest_.verify_copies());
  const Status repair = is_writable_ ? manifest_.repair_copy() : Status();
  if (!repair.has_error(ErrorCode::disk_full)) CIRRUS_RETURN_IF_ERROR(repair);
  return file;
}

}  // namespace cirrus::native_engine
