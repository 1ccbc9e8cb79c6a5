#include "roles/storage/native/format/section_index.h"

#include "base/checksum.h"

namespace cirrus::native_engine {
namespace {

// All probes of a key fall into one line of the Bloom filter.
constexpr size_t kBloomLineBytes = 64;
constexpr size_t kBloomBitsPerKey = 10;
constexpr int kBloomProbeCount = 6;

// The key list keeps this many bytes of a key beyond those that it shares with the previous one.
constexpr size_t kMaxKeySuffixBytes = 24;

constexpr uint64_t kRowShareScale = UINT16_MAX;

size_t get_bloom_line_offset(size_t filter_bytes, uint64_t hash) {
  return ((hash >> 32) * (filter_bytes / kBloomLineBytes) >> 32) * kBloomLineBytes;
}

// Calls `visit(byte_index, bit_mask)` for each probe while that returns true.
bool visit_bloom_probes(size_t filter_bytes, uint64_t hash, auto visit) {
  const size_t line_offset = get_bloom_line_offset(filter_bytes, hash);
  auto bits = static_cast<uint32_t>(hash);
  for (int probe = 0; probe < kBloomProbeCount; ++probe, bits *= 0x9e3779b9) {
    const uint32_t bit = bits >> 23;
    if (!visit(line_offset + bit / 8, 1 << bit % 8)) return false;
  }
  return true;
}

Bytes make_bloom_filter(const std::vector<uint64_t>& hashes) {
  const size_t byte_count = (hashes.size() * kBloomBitsPerKey + 7) / 8;
  Bytes filter((byte_count + kBloomLineBytes - 1) / kBloomLineBytes * kBloomLineBytes, '\0');
  for (const uint64_t hash : hashes) {
    visit_bloom_probes(filter.size(), hash, [&](size_t index, int mask) {
      filter[index] = static_cast<char>(filter[index] | mask);
      return true;
    });
  }
  return filter;
}

// Returns the entry count, or nothing unless the keys increase and `is_valid` accepts each entry.
std::optional<size_t> count_sorted_entries(const IndexedEntryList& list, auto is_valid) {
  EntryCursor cursor(list);
  KeyBuffer previous_key;
  for (cursor.seek_to_index(0); cursor.is_valid(); cursor.move_to_next()) {
    if (!is_valid(previous_key.get_view(), cursor)) return std::nullopt;
    previous_key.assign(cursor.get_key());
  }
  return cursor.is_malformed() ? std::nullopt : std::optional(cursor.get_index());
}

}  // namespace

void SectionIndexBuilder::add_row_key(BytesView key, size_t common_size) {
  if (filter_level_ >= FilterLevel::bloom_filter) key_hashes_.push_back(compute_checksum(key));
  if (filter_level_ < FilterLevel::key_list) return;
  const BytesView prefix = key.substr(0, common_size + kMaxKeySuffixBytes);
  const bool is_truncated = prefix.size() < key.size();
  has_key_prefixes_ |= is_truncated;
  keys_.add_entry(is_truncated ? EntryKind::key_prefix : EntryKind::key_only, prefix);
}

void SectionIndexBuilder::add_block(uint32_t data_bytes, uint32_t row_bytes) {
  block_ends_.push_back(data_bytes);
  row_byte_ends_.push_back(row_bytes);
}

void SectionIndexBuilder::finish_index(Bytes& output) {
  Writer writer(output);
  writer.write_fixed(static_cast<uint8_t>(std::exchange(has_key_prefixes_, false)));
  writer.write_bytes(make_bloom_filter(key_hashes_));
  writer.write_varint(block_ends_.size());
  for (const uint32_t end : block_ends_) writer.write_fixed(end);
  for (const uint32_t end : row_byte_ends_) {
    writer.write_fixed(
        static_cast<uint16_t>(end * kRowShareScale / std::max(row_byte_ends_.back(), 1U)));
  }
  for (EntryListBuilder* builder : {&separators_, &keys_, &cleared_ranges_}) builder->finish_list();
  for (Bytes& list : lists_) {
    writer.write_bytes(list);
    list.clear();
  }
  key_hashes_.clear();
  block_ends_.clear();
  row_byte_ends_.clear();
}

bool SectionIndex::decode(uint32_t data_bytes) {
  Reader reader(encoded_);
  reader.read_fixed<uint8_t>();  // Only release 0.4.0 asks whether the key list has prefixes.
  bloom_filter_ = reader.read_bytes();
  const size_t block_count = std::min<uint64_t>(reader.read_varint(), encoded_.size());
  block_ends_ = reader.read_raw(block_count * sizeof(uint32_t));
  row_shares_ = reader.read_raw(block_count * sizeof(uint16_t));
  separators_ = IndexedEntryList(reader.read_bytes());
  keys_ = IndexedEntryList(reader.read_bytes());
  cleared_ranges_ = IndexedEntryList(reader.read_bytes());
  has_cleared_ranges_ = !cleared_ranges_.is_empty();
  if (reader.has_failed() || !reader.is_at_end() || bloom_filter_.size() % kBloomLineBytes != 0 ||
      get_block_offset(block_count) != data_bytes) {
    return false;
  }
  for (size_t block = 0; block < block_count; ++block) {
    if (get_block_offset(block) >= get_block_offset(block + 1)) return false;
  }
  const auto is_separator = [](BytesView /*previous_key*/, const EntryCursor& /*entry*/) {
    return true;
  };
  const auto is_next_range = [](BytesView previous_end, const EntryCursor& entry) {
    return previous_end <= entry.get_value() && entry.get_value() < entry.get_key();
  };
  return count_sorted_entries(separators_, is_separator) == std::max<size_t>(block_count, 1) - 1 &&
         count_sorted_entries(cleared_ranges_, is_next_range).has_value();
}

size_t SectionIndex::size() const {
  return sizeof(*this) + encoded_.size() + keys_.restart_heads.get_memory_bytes() +
         separators_.restart_heads.get_memory_bytes() +
         cleared_ranges_.restart_heads.get_memory_bytes();
}

bool SectionIndex::is_in_bloom_filter(uint64_t key_hash) const {
  const auto is_set = [&](size_t index, int mask) { return (bloom_filter_[index] & mask) != 0; };
  return !block_ends_.empty() &&
         (bloom_filter_.empty() || visit_bloom_probes(bloom_filter_.size(), key_hash, is_set));
}

bool SectionIndex::may_contain(BytesView key, uint64_t key_hash) const {
  if (!is_in_bloom_filter(key_hash)) return false;
  if (keys_.is_empty()) return true;
  EntryCursor keys(keys_);
  return keys.seek(key) == SeekResult::after_prefix || keys.is_malformed() ||
         (keys.is_valid() && keys.get_key() == key);
}

bool SectionIndex::may_intersect(KeyRangeView range) const {
  if (has_cleared_ranges_) {
    EntryCursor ranges(cleared_ranges_);
    ranges.seek_after(range.begin);
    if (ranges.is_valid() && ranges.get_value() < range.end) return true;
  }
  if (keys_.is_empty()) return !block_ends_.empty();
  EntryCursor keys(keys_);
  return keys.seek(range.begin) == SeekResult::after_prefix || keys.is_malformed() ||
         (keys.is_valid() && is_less(keys.get_key(), range.end));
}

void SectionIndex::prefetch_bloom_filter(uint64_t key_hash) const {
  if (bloom_filter_.empty()) return;
  prefetch_bytes(&bloom_filter_[get_bloom_line_offset(bloom_filter_.size(), key_hash)],
                 kBloomLineBytes);
}

void SectionIndex::prefetch_block_list() const {
  separators_.prefetch_restart_points();
  prefetch_bytes(block_ends_.data(), block_ends_.size());
}

bool SectionIndex::is_cleared(BytesView key) const {
  if (!has_cleared_ranges_) return false;
  EntryCursor ranges(cleared_ranges_);
  ranges.seek_after(key);
  return ranges.is_valid() && ranges.get_value() <= key;
}

size_t SectionIndex::find_block(BytesView key) const {
  EntryCursor separators(separators_);
  separators.seek_after(key);
  return separators.get_index();
}

double SectionIndex::get_preceding_row_share(size_t block) const {
  if (block == 0) return 0;
  return load_integer<uint16_t>(row_shares_, block - 1) / static_cast<double>(kRowShareScale);
}

}  // namespace cirrus::native_engine
