#include "roles/storage/native/run_set.h"

#include <map>

#include "roles/storage/persistence/engine.h"

namespace cirrus::native_engine {
namespace {

uint64_t get_run_id(const std::shared_ptr<const Run>& run) { return run->id; }
uint64_t get_table_number(const std::shared_ptr<const Table>& table) {
  return table->get_record().number;
}

using TableMap = std::map<uint64_t, std::shared_ptr<const Table>>;

// With `may_omit_tables`, a missing or damaged table has a null entry.
Result<TableMap> open_tables(TableContext& context, const std::vector<RunRecord>& runs,
                             bool may_omit_tables) {
  TableMap tables;
  std::vector<TableRecord> records;
  for (const RunRecord& run : runs) {
    for (const SliceRecord& slice : run.slices) {
      if (tables.try_emplace(slice.table.number).second) records.push_back(slice.table);
    }
  }
  std::vector<Result<std::shared_ptr<const Table>>> results(records.size(), nullptr);
  context.environment->run_jobs(
      records.size(), [&](size_t index) { results[index] = Table::open(context, records[index]); });
  for (const Result<std::shared_ptr<const Table>>& table : results) {
    if (may_omit_tables && table.has_error(ErrorCode::data_corrupt)) continue;
    CIRRUS_RETURN_IF_ERROR(table);
    tables[get_table_number(*table)] = *table;
  }
  return tables;
}

// Only a table knows its bounds, so the range of an omitted slice may extend to the `open_slices`
// of its run, of which `preceding_count` precede it.
KeyRange bound_omitted_slice(const SliceRecord& omitted, const std::vector<Slice>& open_slices,
                             size_t preceding_count) {
  const bool is_last = preceding_count == open_slices.size();
  return {omitted.begin_key.value_or(preceding_count == 0 ? Bytes()
                                                          : open_slices[preceding_count - 1].end),
          omitted.end_key.value_or(is_last ? Bytes(kEngineKeyEnd)
                                           : open_slices[preceding_count].begin)};
}

}  // namespace

Slice::Slice(std::shared_ptr<const Table> source, BytesView begin_key, BytesView end_key)
    : begin(begin_key), end(end_key), table(std::move(source)) {
  CIRRUS_ASSERT(table->get_begin_key() <= begin && begin < end && end <= table->get_end_key());
  first_section = table->find_section(begin);
  end_section = table->count_sections_before(end);
}

std::vector<KeyRangeView> subtract_ranges(KeyRangeView whole,
                                          std::span<const KeyRangeView> ranges) {
  std::vector<KeyRangeView> parts;
  for (const KeyRangeView& range : ranges) {
    if (range.begin >= whole.end) break;
    if (whole.begin < range.begin) parts.push_back({whole.begin, range.begin});
    whole.begin = std::max(whole.begin, range.end);
  }
  if (whole.begin < whole.end) parts.push_back(whole);
  return parts;
}

std::vector<Slice> remove_ranges(std::span<const Slice> slices,
                                 std::span<const KeyRangeView> ranges) {
  std::vector<Slice> remainder;
  remainder.reserve(slices.size());
  for (const Slice& slice : slices) {
    while (!ranges.empty() && ranges.front().end <= slice.begin) ranges = ranges.subspan(1);
    if (ranges.empty() || ranges.front().begin >= slice.end) {
      remainder.push_back(slice);
      continue;
    }
    for (const KeyRangeView& part : subtract_ranges({slice.begin, slice.end}, ranges)) {
      remainder.emplace_back(slice.table, part.begin, part.end);
    }
  }
  return remainder;
}

Run::Run(uint64_t run_id, uint32_t run_tier, std::vector<Slice> run_slices)
    : id(run_id),
      tier(run_tier),
      slices(std::move(run_slices)),
      slice_end_heads(slices.size(),
                      [this](size_t index) { return BytesView(slices[index].end); }) {
  BytesView previous_end;
  for (const Slice& slice : slices) {
    CIRRUS_ASSERT(previous_end <= slice.begin, "the slices of run {} overlap", id);
    previous_end = slice.end;
    weight += slice.get_weight();
    has_cleared_ranges |= slice.table->has_cleared_ranges();
  }
}

size_t Run::count_slices_ending_by(BytesView key) const {
  return slice_end_heads.count_preceding_keys(
      key, [&](size_t index) { return !is_less(key, slices[index].end); });
}

const Slice* Run::find_slice(BytesView key) const {
  const size_t index = count_slices_ending_by(key);
  return index < slices.size() && !is_less(key, slices[index].begin) ? &slices[index] : nullptr;
}

std::span<const Slice> Run::list_intersecting_slices(KeyRangeView range) const {
  const auto first = std::ranges::partition_point(
      slices, [&](const Slice& slice) { return slice.end <= range.begin; });
  if (range.begin >= range.end) return {};
  return {first, std::partition_point(first, slices.end(),
                                      [&](const Slice& slice) { return slice.begin < range.end; })};
}

RunSpan RunSet::get_runs(uint64_t oldest_id, uint64_t newest_id) const {
  if (oldest_id > newest_id) return {};
  return {std::ranges::lower_bound(runs_, newest_id, std::greater(), get_run_id),
          std::ranges::upper_bound(runs_, oldest_id, std::greater(), get_run_id)};
}

uint64_t RunSet::get_weight() const {
  uint64_t weight = 0;
  for (const auto& run : runs_) weight += run->weight;
  return weight;
}

void RunSet::build_section_map() {
  if (section_map_ != nullptr) return;
  section_map_ = std::make_shared<SectionMap>(get_runs(kFirstUpperRunId, UINT64_MAX));
}

std::vector<std::shared_ptr<const Table>> RunSet::list_tables() const {
  std::vector<std::shared_ptr<const Table>> tables;
  for (const auto& run : runs_) {
    for (const Slice& slice : run->slices) tables.push_back(slice.table);
  }
  std::ranges::sort(tables, {}, get_table_number);
  tables.erase(std::unique(tables.begin(), tables.end()), tables.end());
  return tables;
}

void RunSet::replace_run(uint64_t id, uint32_t tier, std::vector<Slice> slices) {
  static constinit std::atomic<uint64_t> last_state_id = 0;
  state_id_ = ++last_state_id;
  if (id >= kFirstUpperRunId) section_map_ = nullptr;
  auto position = std::ranges::lower_bound(runs_, id, std::greater(), get_run_id);
  if (position != runs_.end() && (*position)->id == id) position = runs_.erase(position);
  if (!slices.empty()) runs_.insert(position, std::make_shared<Run>(id, tier, std::move(slices)));
}

void RunSet::remove_from_run(uint64_t id, std::span<const KeyRangeView> ranges) {
  const RunSpan runs = get_runs(id, id);
  if (runs.empty() || ranges.empty()) return;
  const Run& run = *runs.front();
  if (run.list_intersecting_slices({ranges.front().begin, ranges.back().end}).empty()) return;
  replace_run(id, run.tier, remove_ranges(run.slices, ranges));
}

void RunSet::remove_from_runs(uint64_t oldest_id, uint64_t newest_id,
                              std::span<const KeyRangeView> ranges) {
  const RunSet original = *this;
  for (const auto& run : original.get_runs(oldest_id, newest_id)) remove_from_run(run->id, ranges);
}

void RunSet::add_slices(uint64_t id, uint32_t tier, std::vector<Slice> slices) {
  if (const RunSpan runs = get_runs(id, id); !runs.empty()) {
    std::vector<Slice> merged;
    merged.reserve(runs.front()->slices.size() + slices.size());
    std::ranges::merge(runs.front()->slices, slices, std::back_inserter(merged), {}, &Slice::begin,
                       &Slice::begin);
    slices = std::move(merged);
  }
  replace_run(id, tier, std::move(slices));
}

std::vector<RunRecord> RunSet::make_records() const {
  std::vector<RunRecord> records;
  for (const auto& run : runs_) {
    RunRecord& record = records.emplace_back(RunRecord{run->id, run->tier});
    for (const Slice& slice : run->slices) {
      SliceRecord& entry = record.slices.emplace_back(SliceRecord{slice.table->get_record()});
      if (slice.begin != slice.table->get_begin_key()) entry.begin_key = slice.begin;
      if (slice.end != slice.table->get_end_key()) entry.end_key = slice.end;
    }
  }
  return records;
}

Result<RunSet> RunSet::open(TableContext& context, const std::vector<RunRecord>& records,
                            std::vector<KeyRange>* omitted_ranges) {
  const Result<TableMap> tables = open_tables(context, records, omitted_ranges != nullptr);
  CIRRUS_RETURN_IF_ERROR(tables);
  RunSet set;
  for (const RunRecord& record : records) {
    bool is_valid = record.id < context.next_table_number &&
                    (set.runs_.empty() || record.id < set.runs_.back()->id);
    std::vector<Slice> slices;
    std::vector<std::pair<const SliceRecord*, size_t>> omitted_slices;
    for (const SliceRecord& entry : record.slices) {
      const std::shared_ptr<const Table>& table = tables->at(entry.table.number);
      if (table == nullptr) {
        omitted_slices.emplace_back(&entry, slices.size());
        continue;
      }
      const BytesView begin = entry.begin_key ? *entry.begin_key : table->get_begin_key();
      const BytesView end = entry.end_key ? *entry.end_key : table->get_end_key();
      is_valid &= table->get_begin_key() <= begin && begin < end && end <= table->get_end_key() &&
                  (slices.empty() || slices.back().end <= begin);
      if (is_valid) slices.emplace_back(table, begin, end);
    }
    if (!is_valid) {
      return make_error(ErrorCode::data_corrupt, "the manifest in {} has the malformed run {}",
                        context.directory, record.id);
    }
    for (const auto& [entry, preceding_count] : omitted_slices)
      omitted_ranges->push_back(bound_omitted_slice(*entry, slices, preceding_count));
    set.replace_run(record.id, record.tier, std::move(slices));
  }
  return set;
}

uint64_t sum_section_weights(RunSpan runs, KeyRangeView range) {
  uint64_t byte_count = 0;
  for (const auto& run : runs) {
    for (const Slice& slice : run->list_intersecting_slices(range)) {
      const auto get_preceding_bytes = [&table = *slice.table](BytesView key) {
        return table.get_totals_before(table.count_sections_before(key)).weight;
      };
      byte_count += get_preceding_bytes(std::min<BytesView>(range.end, slice.end)) -
                    get_preceding_bytes(std::max<BytesView>(range.begin, slice.begin));
    }
  }
  return byte_count;
}

}  // namespace cirrus::native_engine
