#include "simulator/engines/model_engine.h"

#include <absl/container/btree_map.h>

#include <filesystem>

#include "base/checksum.h"
#include "protocol/atomic_operation_list.h"
#include "runtime/checked_file.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kMinRewrittenJournalBytes = 64 * kKibibyte;

// The valid prefix of a journal file, which is a sequence of length-prefixed batches. Replacing
// the file that holds it commits a batch.
struct JournalHead {
  uint64_t journal_number = 0;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;  // Chained over the batches.
  CIRRUS_FIELDS((1, journal_number), (2, byte_count), (3, checksum));
};

std::string get_head_path(const std::string& directory) { return directory + "/head"; }

std::string get_journal_path(const std::string& directory, uint64_t number) {
  return fmt::format("{}/journal-{}", directory, number);
}

Status create_directory_durably(FileSystem& file_system, const std::string& directory) {
  CIRRUS_RETURN_IF_ERROR(file_system.create_directory(directory));
  return file_system.sync_directory(std::filesystem::path(directory).parent_path());
}

// Creates the journal file if `head` is empty.
Result<JournalHead> append_batch(FileSystem& file_system, const std::string& directory,
                                 JournalHead head, const MutationList& batch) {
  const bool is_new = head.byte_count == 0;
  const Result<std::unique_ptr<File>> file =
      file_system.open_file(get_journal_path(directory, head.journal_number),
                            is_new ? OpenMode::truncate : OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Bytes record = serialize(batch);
  CIRRUS_RETURN_IF_ERROR((*file)->write(head.byte_count, record));
  CIRRUS_RETURN_IF_ERROR((*file)->sync());
  if (is_new) CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(directory));
  head.byte_count += record.size();
  head.checksum = compute_checksum(batch.get_encoded(), head.checksum);
  CIRRUS_RETURN_IF_ERROR(
      write_checked_file(file_system, get_head_path(directory), serialize(head)));
  return head;
}

struct Journal {
  JournalHead head;
  std::vector<MutationList> batches;
};

// Fails with file_not_found only if the head is absent.
Result<Journal> read_journal(FileSystem& file_system, const std::string& directory) {
  const Result<Bytes> encoded_head = read_checked_file(file_system, get_head_path(directory));
  CIRRUS_RETURN_IF_ERROR(encoded_head);
  const Result<JournalHead> head = deserialize<JournalHead>(*encoded_head);
  CIRRUS_RETURN_IF_ERROR(head);
  const std::string path = get_journal_path(directory, head->journal_number);
  const Error damage = make_error(ErrorCode::data_corrupt, "{} does not match its head", path);
  const Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) return damage;
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<Bytes> content = (*file)->read(0, head->byte_count);
  CIRRUS_RETURN_IF_ERROR(content);

  Journal journal{*head};
  uint64_t checksum = 0;
  Reader reader(*content);
  while (!reader.is_at_end()) {
    journal.batches.push_back(reader.read<MutationList>());
    checksum = compute_checksum(journal.batches.back().get_encoded(), checksum);
  }
  if (reader.has_failed() || checksum != head->checksum) return damage;
  return journal;
}

Error make_missing_engine_error(const std::string& directory) {
  return make_error(ErrorCode::data_corrupt, "directory {} holds no engine", directory);
}

// Writes each load as one batch.
class BufferedLoader final : public RangeLoader {
 public:
  explicit BufferedLoader(Engine& engine) : engine_(engine) {}

  Status begin(BytesView /*end_key*/) override { return discard(); }

  Status add_rows(const KeyValueList& rows) override {
    for (const KeyValueView& row : rows) rows_.push_back(row);
    return {};
  }

  Status commit() override {
    const KeyValueList rows = std::exchange(rows_, {});
    std::vector<MutationView> batch;
    for (const KeyValueView& row : rows) batch.push_back({MutationType::set, row.key, row.value});
    return batch.empty() ? Status() : engine_.write(batch);
  }

  Status discard() override {
    rows_.clear();
    return {};
  }

 private:
  Engine& engine_;
  KeyValueList rows_;
};

class ModelEngine final : public Engine {
 public:
  ModelEngine(FileSystem& file_system, std::string directory, const Journal& journal)
      : file_system_(file_system), directory_(std::move(directory)), head_(journal.head) {
    for (const MutationList& batch : journal.batches) apply_batch(batch);
  }

  Result<std::optional<Bytes>> get(BytesView key, ReadMode /*mode*/) override {
    const auto row = rows_.find(to_key(key));
    if (row == rows_.end()) return std::nullopt;
    return row->second;
  }

  Result<KeyRange> scan_part(KeyRangeView range, bool is_reverse, ReadMode /*mode*/,
                             RowVisitor visit) override {
    const auto [begin, end] = range;
    if (begin >= end) return KeyRange();
    auto first = rows_.lower_bound(to_key(begin));
    auto last = rows_.lower_bound(to_key(end));
    while (first != last) {
      const auto row = is_reverse ? --last : first++;
      if (!visit(row->first, row->second)) break;
    }
    return KeyRange();
  }

  Status write(MutationSpan mutations) override {
    BatchOrderChecker order;
    MutationList batch;
    for (const MutationView& mutation : mutations) {
      CIRRUS_RETURN_IF_ERROR(order.check_next(mutation));
      if (mutation.type != MutationType::merge) {
        batch.push_back(mutation);
        continue;
      }
      AtomicOperationList operations;
      if (!operations.append_encoded(mutation.value)) return Error{ErrorCode::invalid_argument};
      const std::optional<Bytes> value =
          operations.apply_to(*get(mutation.key, ReadMode::blocking));
      batch.push_back({value.has_value() ? MutationType::set : MutationType::clear, mutation.key,
                       value.value_or(Bytes())});
    }
    const Result<JournalHead> head = append_batch(file_system_, directory_, head_, batch);
    CIRRUS_RETURN_IF_ERROR(head);
    head_ = *head;
    apply_batch(batch);
    return {};
  }

  RangeLoader& get_range_loader(size_t index) override { return loaders_.at(index); }

  Result<bool> run_compaction_step() override {
    const bool is_mostly_garbage = head_.byte_count > kMinRewrittenJournalBytes + 2 * row_bytes_;
    if (!is_mostly_garbage) return false;
    SimulatedFileSystem::charge_compaction(file_system_, head_.byte_count);
    return rewrite_journal();
  }

  Status create_checkpoint(const std::string& directory) override {
    CIRRUS_RETURN_IF_ERROR(create_directory_durably(file_system_, directory));
    return append_batch(file_system_, directory, {}, encode_rows()).to_status();
  }

  Result<VerifiedFile> verify_file(uint64_t /*position*/) override {
    const Result<Journal> journal = read_journal(file_system_, directory_);
    if (journal.has_error(ErrorCode::file_not_found)) return make_missing_engine_error(directory_);
    CIRRUS_RETURN_IF_ERROR(journal);
    return VerifiedFile{kFirstFilePosition, head_.byte_count, head_.byte_count};
  }

  uint64_t estimate_bytes(const KeyRange& range) override {
    uint64_t byte_count = 0;
    if (range.is_empty()) return byte_count;
    const auto end = rows_.lower_bound(range.end);
    for (auto row = rows_.lower_bound(range.begin); row != end; ++row) {
      byte_count += row->first.size() + row->second.size();
    }
    return byte_count;
  }

  std::vector<Bytes> find_split_keys(const KeyRange& range, size_t part_count) override {
    return find_split_keys_by_scan(*this, range, part_count);
  }

 private:
  static absl::string_view to_key(BytesView key) { return {key.data(), key.size()}; }

  // Includes the encoding's overhead.
  static uint64_t compute_row_bytes(BytesView key, BytesView value) {
    return key.size() + value.size() + 4;
  }

  void apply_batch(const MutationList& batch) {
    for (const MutationView& mutation : batch) {
      auto row = rows_.lower_bound(to_key(mutation.key));
      if (mutation.type == MutationType::set && row != rows_.end() && row->first == mutation.key) {
        row_bytes_ += mutation.value.size() - row->second.size();
        row->second = mutation.value;
        continue;
      }
      const bool is_range = mutation.type == MutationType::clear_range;
      while (row != rows_.end() &&
             (is_range ? row->first < mutation.value : row->first == mutation.key)) {
        row_bytes_ -= compute_row_bytes(row->first, row->second);
        row = rows_.erase(row);
      }
      if (mutation.type != MutationType::set) continue;
      rows_.emplace_hint(row, mutation.key, mutation.value);
      row_bytes_ += compute_row_bytes(mutation.key, mutation.value);
    }
  }

  MutationList encode_rows() const {
    MutationList batch;
    for (const auto& [key, value] : rows_) batch.push_back({MutationType::set, key, value});
    return batch;
  }

  // Returns false if the disk lacks the space.
  Result<bool> rewrite_journal() {
    const uint64_t old_number = head_.journal_number;
    const Result<JournalHead> head =
        append_batch(file_system_, directory_, {.journal_number = old_number + 1}, encode_rows());
    if (head.has_error(ErrorCode::disk_full)) {
      CIRRUS_RETURN_IF_ERROR(
          file_system_.remove_recursively(get_journal_path(directory_, old_number + 1)));
      return false;
    }
    CIRRUS_RETURN_IF_ERROR(head);
    head_ = *head;
    CIRRUS_RETURN_IF_ERROR(
        file_system_.remove_recursively(get_journal_path(directory_, old_number)));
    return true;
  }

  FileSystem& file_system_;
  std::string directory_;
  JournalHead head_;
  std::vector<BufferedLoader> loaders_ = std::vector(kRangeLoaderCount, BufferedLoader(*this));
  absl::btree_map<Bytes, Bytes> rows_;
  uint64_t row_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<Engine>> open_model_engine(FileSystem& file_system,
                                                  const EngineOptions& options) {
  Result<Journal> journal = read_journal(file_system, options.directory);
  if (journal.has_error(ErrorCode::file_not_found)) {
    if (!options.create_if_missing) return make_missing_engine_error(options.directory);
    CIRRUS_RETURN_IF_ERROR(create_directory_durably(file_system, options.directory));
    const Result<JournalHead> head = append_batch(file_system, options.directory, {}, {});
    CIRRUS_RETURN_IF_ERROR(head);
    journal = Journal{*head};
  }
  CIRRUS_RETURN_IF_ERROR(journal);
  return std::make_shared<ModelEngine>(file_system, options.directory, *journal);
}

}  // namespace cirrus::simulator
