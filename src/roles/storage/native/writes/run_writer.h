#pragma once

#include "base/key_range.h"
#include "base/random.h"
#include "roles/storage/native/layout.h"
#include "roles/storage/native/run_set.h"
#include "roles/storage/native/writes/table_builder.h"

namespace cirrus::native_engine {

// Divides sorted entries into the sections and tables of a run. It removes its files when it is
// destroyed, unless keep_files() was called. All members block, and none is valid after an error.
class RunWriter {
 public:
  // The entries will hide rows of `older_runs`, which must outlive the writer. `expected_weight`
  // is an estimate for all entries, or 0.
  RunWriter(TableContext& context, const Layout& layout, uint64_t run_id, RunSpan older_runs,
            WriteGate gate, uint64_t expected_weight = 0);
  RunWriter(const RunWriter&) = delete;
  RunWriter& operator=(const RunWriter&) = delete;
  ~RunWriter();

  // Requires: the keys of rows increase strictly, and neither they nor the begins of cleared ranges
  // ever decrease. The ranges may overlap each other and the rows.
  Status add_row(EntryKind kind, BytesView key, BytesView value);
  Status add_cleared_range(KeyRangeView range);

  // The count of tables that are complete if the next entry has `key`.
  size_t count_full_tables(BytesView key) const {
    return slices_.size() + (should_end_section(key) && should_end_table() ? 1 : 0);
  }

  // Ends the cleared ranges at `end_key`, which is above the keys of all entries, and makes the
  // tables durable.
  Status finish_run(BytesView end_key);
  const std::vector<Slice>& get_slices() const { return slices_; }

  // A manifest may name the files from now on.
  void keep_files() { table_numbers_.clear(); }

 private:
  bool should_end_section(BytesView key) const;
  bool should_end_table() const;
  Result<std::unique_ptr<TableOutput>> create_output(uint64_t number);
  Status prepare_entry(BytesView key);
  Status finish_section(BytesView end_key);
  Status finish_table();
  void sample_hidden_row(EntryKind kind, BytesView key);

  TableContext& context_;
  Layout layout_;
  TableFormat format_;
  RunSpan older_runs_;
  WriteGate gate_;
  uint64_t expected_weight_;  // Of the entries after the finished tables.

  std::vector<uint64_t> table_numbers_;
  std::vector<Slice> slices_;
  std::unique_ptr<TableBuilder> table_;
  KeyBuffer last_key_;
  std::optional<KeyRange> open_range_;  // A cleared range that the next one may extend.

  Random random_;
  uint64_t row_count_ = 0;
  uint64_t sampled_row_count_ = 0;
  uint64_t next_sample_row_count_ = 1;
};

}  // namespace cirrus::native_engine
