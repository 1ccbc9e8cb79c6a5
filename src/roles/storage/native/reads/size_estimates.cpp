#include "roles/storage/native/reads/size_estimates.h"

#include <ranges>

#include "base/random.h"
#include "roles/storage/native/reads/block_reader.h"
#include "roles/storage/native/reads/point_lookup.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus::native_engine {
namespace {

constexpr size_t kSamplesPerPart = 16;

// The row bytes of `table` before `block` of `section`.
uint64_t get_block_position(const Table& table, size_t section, const SectionIndex& index,
                            size_t block) {
  const double byte_count =
      index.get_preceding_row_share(block) * table.get_section(section).row_bytes;
  return table.get_totals_before(section).row_bytes + static_cast<uint64_t>(byte_count);
}

// The row bytes of `table` before the block of `key`.
uint64_t find_key_position(const Table& table, BytesView key) {
  if (key >= table.get_end_key())
    return table.get_totals_before(table.get_section_count()).row_bytes;
  const size_t section = table.find_section(key);
  const SectionRecord& record = table.get_section(section);
  const uint64_t position = table.get_totals_before(section).row_bytes;
  if (key == record.begin_key || record.row_count == 0) return position;
  const auto index = table.load_index(section, Access::blocking);
  if (!index.is_ok()) return position + record.row_bytes / 2;
  return get_block_position(table, section, **index, (*index)->find_block(key));
}

// The last index below `count` whose position is at most `position`.
size_t find_last_at_or_before(size_t count, uint64_t position, auto get_position) {
  const auto indexes = std::views::iota(size_t{1}, count);
  return std::ranges::upper_bound(indexes, position, {}, get_position) - indexes.begin();
}

// The key of the row that has the row byte at `position`.
std::optional<Bytes> find_key_at(const Table& table, uint64_t position, BlockReader& reader) {
  const size_t section = find_last_at_or_before(
      table.get_section_count(), position,
      [&](size_t index) { return table.get_totals_before(index).row_bytes; });
  const auto index = table.load_index(section, Access::blocking);
  if (!index.is_ok() || (*index)->get_block_count() == 0) return std::nullopt;
  const auto get_position = [&](size_t block) {
    return get_block_position(table, section, **index, block);
  };
  const size_t block = find_last_at_or_before((*index)->get_block_count(), position, get_position);
  const FileExtent extent = get_block_extent(table, section, **index, block, block);
  const Result<BytesView> payload =
      reader.read_block(table, extent, extent, Access::blocking, false);
  if (!payload.is_ok()) return std::nullopt;
  std::optional<Bytes> key;
  EntryCursor rows(*payload);
  rows.seek_to_index(0);
  for (uint64_t row_position = get_position(block); rows.is_valid() && row_position <= position;
       rows.move_to_next()) {
    key = rows.get_key();
    row_position += rows.get_key().size() + rows.get_value().size();
  }
  return key;
}

// The bytes of the row with `key` for each stored byte of all its entries.
std::optional<double> measure_live_share(RunSpan runs, BytesView key) {
  uint64_t stored_bytes = 0;
  std::optional<EntryKind> newest_kind;
  uint64_t live_bytes = 0;
  const Status status =
      visit_versions(runs, key, Access::blocking, [&](EntryKind kind, BytesView value) {
        if (!newest_kind.has_value()) {
          newest_kind = kind;
          live_bytes = key.size() + value.size();
        }
        stored_bytes += key.size() + value.size();
        return newest_kind != EntryKind::key_only;
      });
  if (!status.is_ok() || stored_bytes == 0) return std::nullopt;
  if (newest_kind == EntryKind::key_only) return 0;
  if (newest_kind == EntryKind::operands) {
    const Result<std::optional<Bytes>> value = read_value(runs, key, Access::blocking);
    if (!value.is_ok()) return std::nullopt;
    live_bytes = value->has_value() ? key.size() + (*value)->size() : 0;
  }
  return static_cast<double>(live_bytes) / static_cast<double>(stored_bytes);
}

}  // namespace

StoredRange::StoredRange(std::shared_ptr<const RunSet> runs, KeyRange range)
    : runs_(std::move(runs)), range_(std::move(range)) {
  for (const auto& run : runs_->get_runs()) {
    for (const Slice& slice : run->list_intersecting_slices({range_.begin, range_.end})) {
      const Table& table = *slice.table;
      const uint64_t begin = find_key_position(table, std::max(range_.begin, slice.begin));
      const uint64_t end = find_key_position(table, std::min(range_.end, slice.end));
      if (begin >= end) continue;
      parts_.push_back({&table, begin, end});
      row_bytes_ += end - begin;
    }
  }
}

std::vector<Bytes> StoredRange::sample_keys(size_t sample_count) const {
  std::vector<Bytes> keys;
  const uint64_t stride_bytes = row_bytes_ / sample_count;
  if (stride_bytes == 0) return keys;
  Random random(row_bytes_);  // The same tables give the same samples.
  BlockReader reader;
  auto part = parts_.begin();
  uint64_t preceding_bytes = 0;
  for (size_t index = 0; index < sample_count; ++index) {
    const uint64_t offset = index * stride_bytes + random.draw_below(stride_bytes);
    for (; offset - preceding_bytes >= part->end - part->begin; ++part) {
      preceding_bytes += part->end - part->begin;
    }
    std::optional<Bytes> key =
        find_key_at(*part->table, part->begin + offset - preceding_bytes, reader);
    if (key.has_value() && range_.contains(*key)) keys.push_back(*std::move(key));
  }
  return keys;
}

uint64_t StoredRange::estimate_live_bytes(size_t sample_count) const {
  double share_sum = 0;
  double share_count = 0;
  for (const Bytes& key : sample_keys(std::max<size_t>(sample_count, 1))) {
    if (const std::optional<double> share = measure_live_share(runs_->get_runs(), key)) {
      share_sum += *share;
      ++share_count;
    }
  }
  if (share_count == 0) return row_bytes_;
  return static_cast<uint64_t>(static_cast<double>(row_bytes_) * share_sum / share_count);
}

std::vector<Bytes> StoredRange::find_split_keys(size_t part_count) const {
  std::vector<Bytes> keys;
  if (part_count < 2) return keys;
  std::vector<Bytes> samples = sample_keys(kSamplesPerPart * std::max<size_t>(part_count, 4));
  std::ranges::sort(samples);
  for (size_t part = 1; part < part_count && !samples.empty(); ++part) {
    const Bytes& key = samples[part * samples.size() / part_count];
    if (key > (keys.empty() ? range_.begin : keys.back())) keys.push_back(key);
  }
  return keys;
}

double estimate_section_file_ratio(RunSpan runs, KeyRangeView range) {
  uint64_t file_bytes = 0;
  uint64_t row_bytes = 0;
  for (const auto& run : runs) {
    for (const Slice& slice : run->list_intersecting_slices(range)) {
      const Table& table = *slice.table;
      const Table::Totals& begin = table.get_totals_before(
          table.find_section(std::max<BytesView>(range.begin, slice.begin)));
      const Table::Totals& end = table.get_totals_before(
          table.count_sections_before(std::min<BytesView>(range.end, slice.end)));
      file_bytes += end.file_bytes - begin.file_bytes;
      row_bytes += end.row_bytes - begin.row_bytes;
    }
  }
  return compute_file_ratio(file_bytes, row_bytes);
}

}  // namespace cirrus::native_engine
