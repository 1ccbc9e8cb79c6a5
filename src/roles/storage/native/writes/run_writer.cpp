#include "roles/storage/native/writes/run_writer.h"

#include "base/probe.h"
#include "roles/storage/native/reads/point_lookup.h"

namespace cirrus::native_engine {
namespace {

// A section whose first key is longer grows in proportion, because that key stays in memory.
constexpr uint64_t kMaxShortKeyBytes = 512;

// Cleared ranges are in a section's index, and a compaction holds two indexes for each run. So they
// take at most this fraction of a section, or the next size.
constexpr uint64_t kIndexDivisor = 16;
constexpr uint64_t kMinClearedRangeBytes = 16 * kKibibyte;

// The mean distance between sampled rows is an eighth of the rows so far, up to this.
constexpr uint64_t kMaxSampleInterval = 512;

TableFormat choose_format(const Layout& layout, uint64_t run_id) {
  if (run_id >= kFirstUpperRunId) return {FilterLevel::key_list, layout.upper_block_bytes};
  if (run_id == kMiddleRunId) return {FilterLevel::bloom_filter, layout.lower_block_bytes};
  return {FilterLevel::none, layout.lower_block_bytes, layout.should_compress_base};
}

}  // namespace

RunWriter::RunWriter(TableContext& context, const Layout& layout, uint64_t run_id,
                     RunSpan older_runs, WriteGate gate, uint64_t expected_weight)
    : context_(context),
      layout_(layout),
      format_(choose_format(layout, run_id)),
      older_runs_(older_runs),
      gate_(std::move(gate)),
      expected_weight_(expected_weight),
      random_(context.next_table_number) {}

// The next opening finds a file whose removal has failed.
RunWriter::~RunWriter() {
  table_.reset();
  slices_.clear();
  for (const uint64_t number : table_numbers_) {
    static_cast<void>(context_.environment->remove_table(context_.get_table_path(number), false));
  }
}

// A section also ends once it hides much, so that the planner knows where the hidden rows are.
bool RunWriter::should_end_section(BytesView key) const {
  if (table_ == nullptr) return false;
  const SectionRecord& section = table_->get_section();
  const uint64_t min_bytes = layout_.section_bytes * (key.size() / kMaxShortKeyBytes + 1);
  const bool has_large_index =
      section.cleared_range_bytes >= std::max(kMinClearedRangeBytes, min_bytes / kIndexDivisor);
  return (std::max(section.get_weight(), section.hidden_bytes) >= min_bytes || has_large_index) &&
         key > last_key_.get_view();
}

bool RunWriter::should_end_table() const {
  return table_->get_weight() + table_->get_section().get_weight() >= layout_.table_bytes;
}

Result<std::unique_ptr<TableOutput>> RunWriter::create_output(uint64_t number) {
  Environment& environment = *context_.environment;
  const std::string path = context_.get_table_path(number);
  if (const std::optional<uint64_t> spare_number = context_.spare_tables.take_table_for_reuse(
          std::min(expected_weight_, layout_.table_bytes))) {
    CIRRUS_PROBE("a new table overwrites an obsolete one");
    const std::string spare_path = context_.get_table_path(*spare_number);
    Result<std::unique_ptr<TableOutput>> output = environment.reuse_table(spare_path, path);
    if (output.is_ok()) return output;
    static_cast<void>(environment.remove_table(spare_path, false));
  }
  return environment.create_table(path);
}

Status RunWriter::prepare_entry(BytesView key) {
  if (should_end_section(key)) {
    const bool is_table_full = should_end_table();
    CIRRUS_RETURN_IF_ERROR(finish_section(key));
    if (is_table_full) {
      CIRRUS_RETURN_IF_ERROR(finish_table());
    } else {
      table_->begin_section(key);
    }
  }
  if (table_ == nullptr) {
    const uint64_t number = table_numbers_.emplace_back(context_.next_table_number++);
    Result<std::unique_ptr<TableOutput>> output = create_output(number);
    CIRRUS_RETURN_IF_ERROR(output);
    table_ = std::make_unique<TableBuilder>(context_, number, *std::move(output), format_, gate_);
    table_->begin_section(key);
  }
  last_key_.assign(key);
  return {};
}

Status RunWriter::add_row(EntryKind kind, BytesView key, BytesView value) {
  CIRRUS_RETURN_IF_ERROR(prepare_entry(key));
  if (++row_count_ == next_sample_row_count_ && !older_runs_.empty()) sample_hidden_row(kind, key);
  return table_->add_row(kind, key, value);
}

// The row stands for all since the previous sample. An unreadable row counts as absent.
void RunWriter::sample_hidden_row(EntryKind kind, BytesView key) {
  const uint64_t represented_count = row_count_ - std::exchange(sampled_row_count_, row_count_);
  next_sample_row_count_ +=
      1 + random_.draw_below(2 * std::min(row_count_ / 8, kMaxSampleInterval) + 1);
  if (kind == EntryKind::operands) return;
  const auto count_row = [&](EntryKind older_kind, BytesView value) {
    table_->get_section().hidden_bytes += represented_count * (key.size() + value.size());
    return older_kind == EntryKind::operands;
  };
  static_cast<void>(visit_versions(older_runs_, key, Access::blocking, count_row));
}

Status RunWriter::add_cleared_range(KeyRangeView range) {
  CIRRUS_RETURN_IF_ERROR(prepare_entry(range.begin));
  if (open_range_.has_value() && range.begin <= open_range_->end) {
    if (range.end <= open_range_->end) return {};
    table_->get_section().hidden_bytes +=
        sum_section_weights(older_runs_, {open_range_->end, range.end});
    open_range_->end = range.end;
    return {};
  }
  if (open_range_.has_value()) table_->add_cleared_range({open_range_->begin, open_range_->end});
  table_->get_section().hidden_bytes += sum_section_weights(older_runs_, range);
  open_range_ = KeyRange{Bytes(range.begin), Bytes(range.end)};
  return {};
}

Status RunWriter::finish_section(BytesView end_key) {
  if (open_range_.has_value()) {
    table_->add_cleared_range({open_range_->begin, std::min<BytesView>(open_range_->end, end_key)});
    open_range_->begin = end_key;
    if (open_range_->is_empty()) open_range_.reset();
  }
  return table_->finish_section();
}

Status RunWriter::finish_table() {
  const Result<std::shared_ptr<const Table>> table = table_->finish_table();
  CIRRUS_RETURN_IF_ERROR(table);
  slices_.emplace_back(*table);
  expected_weight_ -= std::min(expected_weight_, (*table)->get_weight());
  table_.reset();
  return {};
}

Status RunWriter::finish_run(BytesView end_key) {
  if (table_ == nullptr) return {};
  CIRRUS_RETURN_IF_ERROR(finish_section(end_key));
  CIRRUS_RETURN_IF_ERROR(finish_table());
  Environment& environment = *context_.environment;
  return environment.time_call(
      [&] { return environment.get_file_system().sync_directory(context_.directory); });
}

}  // namespace cirrus::native_engine
