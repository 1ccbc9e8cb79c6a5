#pragma once

#include "roles/storage/native/files/block_cache.h"
#include "roles/storage/native/files/environment.h"
#include "roles/storage/native/files/spare_tables.h"
#include "roles/storage/native/format/records.h"
#include "roles/storage/native/format/section_index.h"

namespace cirrus::native_engine {

using IndexCache = BlockCache<SectionIndex>;

// What all tables of an engine share. It must outlive them.
struct TableContext {
  std::string get_table_path(uint64_t number) const;

  std::shared_ptr<Environment> environment;
  std::string directory;
  BlockCache<Bytes> row_blocks;
  IndexCache indexes;
  SpareTables spare_tables{};
  std::atomic<size_t> directory_bytes = 0;  // The memory of all open tables.
  std::atomic<uint64_t> missed_block_count = 0;
  std::atomic<uint64_t> next_table_number = 0;
};

std::string get_table_name(uint64_t number);
std::optional<uint64_t> parse_table_name(std::string_view name);

struct FileExtent {
  uint64_t begin = 0;
  uint64_t end = 0;

  friend bool operator==(const FileExtent&, const FileExtent&) = default;
};

// An immutable file of sections. Only its directory is always in memory. Thread-safe.
class Table {
 public:
  static Result<std::shared_ptr<const Table>> open(TableContext& context, TableRecord record);

  // Requires: the directory is valid, and has a section.
  Table(TableContext& context, TableRecord record, std::unique_ptr<TableInput> input,
        TableDirectory directory);
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  ~Table();

  TableContext& get_context() const { return context_; }
  const TableRecord& get_record() const { return record_; }
  BytesView get_begin_key() const { return directory_.sections.front().begin_key; }
  BytesView get_end_key() const { return directory_.end_key; }

  size_t get_section_count() const { return directory_.sections.size(); }
  const SectionRecord& get_section(size_t index) const { return directory_.sections[index]; }
  BytesView get_section_end_key(size_t index) const {
    return index + 1 < get_section_count() ? get_section(index + 1).begin_key : get_end_key();
  }
  // The section that contains `key`. Requires: key >= get_begin_key().
  size_t find_section(BytesView key) const;
  // The count of the sections that begin before `key`.
  size_t count_sections_before(BytesView key) const;

  // Sums over the sections before `index`, which may be the section count.
  struct Totals {
    uint64_t file_bytes = 0;
    uint64_t row_bytes = 0;
    uint64_t weight = 0;
  };
  const Totals& get_totals_before(size_t index) const { return totals_[index]; }
  uint64_t get_weight() const { return totals_.back().weight; }
  bool has_cleared_ranges() const { return has_cleared_ranges_; }

  Result<std::shared_ptr<const SectionIndex>> load_index(size_t section, Access access) const;
  IndexCache::Slot& get_index_slot(size_t section) const { return index_slots_[section]; }
  // Returns null unless the index is in memory.
  std::shared_ptr<const SectionIndex> find_cached_index(size_t section) const {
    return context_.indexes.find_block(index_slots_[section]);
  }

  // These two start to load into the CPU cache what find_section() reads, and what a read of
  // `section` reads before the lists of its index.
  void prefetch_directory() const;
  void prefetch_section(size_t section) const;

  // Fails unless the file has all of `extent`. See TableInput::read().
  Result<BytesView> read_extent(FileExtent extent, Access access, ReadBuffer& buffer) const;
  // Returns the payload of the stored `block` at `offset`. See decode_block().
  Result<BytesView> decode_payload(BytesView block, uint64_t offset, ReadBuffer& buffer) const;

  // Reads the whole file from the device, and checks all checksums.
  Status verify() const;

  Error make_damage_error(std::string_view defect) const;

 private:
  FileExtent get_index_extent(size_t section) const;
  Result<std::shared_ptr<const SectionIndex>> decode_index(size_t section, BytesView block) const;

  TableContext& context_;
  TableRecord record_;
  std::unique_ptr<TableInput> input_;
  TableDirectory directory_;
  KeyHeads section_heads_;
  mutable std::vector<IndexCache::Slot> index_slots_;
  std::vector<Totals> totals_;
  size_t memory_bytes_ = sizeof(Table);
  bool has_cleared_ranges_ = false;
};

}  // namespace cirrus::native_engine
