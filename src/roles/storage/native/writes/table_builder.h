#pragma once

#include <functional>

#include "roles/storage/native/files/table.h"

namespace cirrus::native_engine {

struct TableFormat {
  FilterLevel filter_level = FilterLevel::none;
  uint64_t block_bytes = 0;
  bool should_compress = false;
};

// Precedes each write of `byte_count` to a table. It may sleep, or fail with disk_full.
using WriteGate = std::function<Status(uint64_t byte_count)>;

// Writes one table. All members block.
class TableBuilder {
 public:
  // `gate` must outlive the builder.
  TableBuilder(TableContext& context, uint64_t number, std::unique_ptr<TableOutput> output,
               TableFormat format, const WriteGate& gate);

  // Requires: a section's first entry has `begin_key`, which is above all earlier entries.
  void begin_section(BytesView begin_key);
  Status add_row(EntryKind kind, BytesView key, BytesView value);
  void add_cleared_range(KeyRangeView range);
  Status finish_section();

  SectionRecord& get_section() { return directory_.sections.back(); }
  // Of the finished sections.
  uint64_t get_weight() const { return weight_; }

  // Makes the file durable, though not its directory entry, and opens it.
  Result<std::shared_ptr<const Table>> finish_table();

 private:
  uint64_t get_offset() const { return written_bytes_ + buffer_.size(); }
  uint64_t finish_block(size_t payload_offset, bool should_compress);
  void finish_row_block();
  Status write_buffer(size_t unit_bytes);

  TableContext& context_;
  uint64_t number_;
  std::unique_ptr<TableOutput> output_;
  TableFormat format_;
  const WriteGate& gate_;

  TableDirectory directory_;
  SectionIndexBuilder index_;
  Bytes buffer_;
  EntryListBuilder rows_{buffer_};
  BlockEncoder encoder_;
  uint64_t written_bytes_ = 0;
  uint64_t weight_ = 0;
};

}  // namespace cirrus::native_engine
