#include "roles/storage/rocksdb/reader/key_filters.h"

#include <algorithm>

#include "base/checksum.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/reader/block_cursor.h"

namespace cirrus::rocksdb_engine {
namespace {

// About 1% of absent keys pass the point filter.
constexpr size_t kBitsPerKey = 10;
constexpr size_t kBitsPerBucket = 512;
constexpr int kProbeCount = 6;

// The long prefixes locate a key that is alone in its tenant. The short ones suffice for random
// keys.
constexpr size_t kLongDistinctSize = 24;
constexpr size_t kShortDistinctSize = 3;
constexpr size_t kRestartInterval = 32;

// A range filter that exceeds this fraction of its rows' bytes is shortened, or else omitted.
constexpr uint64_t kRangeFilterDivisor = 16;

// Whether `visit` returns true for the byte index and the mask of each bit of a key.
bool visit_bits(uint64_t key_hash, size_t filter_bytes, auto visit) {
  const uint64_t bucket = (key_hash >> 32) * (8 * filter_bytes / kBitsPerBucket) >> 32;
  for (int probe = 0; probe < kProbeCount; ++probe) {
    key_hash *= 0x9e3779b97f4a7c15;
    const uint64_t bit = bucket * kBitsPerBucket + (key_hash >> 55);
    if (!visit(bit / 8, 1U << (bit % 8))) return false;
  }
  return true;
}

// Lowers `bound` to the first key after all keys with `prefix`.
void limit_to_prefix_end(Bytes& bound, BytesView prefix) {
  Bytes end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  if (end.empty()) return;
  end.back() = static_cast<char>(end.back() + 1);
  if (end < bound) bound = std::move(end);
}

Bytes shorten_range_filter(BytesView filter) {
  RangeFilterBuilder builder(kShortDistinctSize);
  for (BlockCursor prefixes(filter, BlockFormat::keys); prefixes.move_to_next();) {
    builder.add_key(prefixes.get_key());
  }
  return std::move(builder).finish();
}

class KeyFilterCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit KeyFilterCollector(bool is_enabled) : is_enabled_(is_enabled) {}

  const char* Name() const override { return "KeyFilterCollector"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence_number*/,
                             uint64_t /*file_bytes*/) override {
    if (!is_enabled_ || type == rocksdb::kEntryRangeDeletion) return {};
    key_hashes_.push_back(compute_checksum(to_view(key)));
    range_filter_.add_key(to_view(key));
    row_bytes_ += key.size() + value.size();
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    // RocksDB calls this again for a copy of the properties that it does not store.
    if (!std::exchange(is_enabled_, false)) return {};
    (*properties)[kPointFilterProperty] = build_point_filter(key_hashes_);
    const size_t max_bytes = row_bytes_ / kRangeFilterDivisor + kKibibyte;
    Bytes filter = std::move(range_filter_).finish();
    if (filter.size() > max_bytes) filter = shorten_range_filter(filter);
    if (filter.size() <= max_bytes) (*properties)[kRangeFilterProperty] = std::move(filter);
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  bool is_enabled_;
  std::vector<uint64_t> key_hashes_;
  RangeFilterBuilder range_filter_{kLongDistinctSize};
  uint64_t row_bytes_ = 0;
};

class KeyFilterCollectors final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit KeyFilterCollectors(int last_level) : last_level_(last_level) {}

  const char* Name() const override { return "KeyFilterCollectors"; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    return new KeyFilterCollector(context.level_at_creation != last_level_);
  }

 private:
  int last_level_;
};

}  // namespace

bool KeyFilters::may_contain(uint64_t key_hash) const {
  return point_filter.empty() ||
         visit_bits(key_hash, point_filter.size(),
                    [&](size_t index, unsigned mask) { return (point_filter[index] & mask) != 0; });
}

bool KeyFilters::advance_bound(Bytes& bound, bool is_reverse) const {
  if (range_filter.empty()) return true;
  BlockCursor prefixes(range_filter, BlockFormat::keys);
  const bool has_previous = prefixes.seek_before(bound);
  if (has_previous && bound.starts_with(prefixes.get_key())) return true;
  if (is_reverse) {
    if (has_previous) limit_to_prefix_end(bound, prefixes.get_key());
    return has_previous;
  }
  const bool has_next = has_previous ? prefixes.move_to_next() : prefixes.seek_at_or_after(bound);
  if (has_next) bound = prefixes.get_key();
  return has_next;
}

Bytes build_point_filter(const std::vector<uint64_t>& key_hashes) {
  const size_t bucket_count = key_hashes.size() * kBitsPerKey / kBitsPerBucket + 1;
  Bytes filter(bucket_count * kBitsPerBucket / 8, '\0');
  for (const uint64_t key_hash : key_hashes) {
    visit_bits(key_hash, filter.size(), [&](size_t index, unsigned mask) {
      filter[index] = static_cast<char>(filter[index] | mask);
      return true;
    });
  }
  return filter;
}

// The reader relies on the assertion. Without snapshots, a compaction leaves one entry for a key.
void RangeFilterBuilder::add_key(BytesView key) {
  if (key_count_ > 0) {
    CIRRUS_ASSERT(last_key_ < key, "a table repeats key {}", escape_bytes(key));
    add_prefix(std::ranges::mismatch(key, last_key_).in1 - key.begin());
  }
  ++key_count_;
  last_key_ = key;
}

// Adds the prefix of last_key_, whose length depends on the next key.
void RangeFilterBuilder::add_prefix(size_t next_shared_size) {
  const BytesView prefix =
      BytesView(last_key_).substr(0, std::max(shared_size_, next_shared_size) + distinct_size_);
  size_t shared_size = std::exchange(shared_size_, next_shared_size);
  if (key_count_ % kRestartInterval == 1) {
    Writer(restart_offsets_).write_fixed(static_cast<uint32_t>(prefixes_.size()));
    shared_size = 0;
  }
  Writer writer(prefixes_);
  writer.write_varint(shared_size);
  writer.write_bytes(prefix.substr(shared_size));
}

Bytes RangeFilterBuilder::finish() && {
  if (key_count_ > 0) add_prefix(0);
  prefixes_ += restart_offsets_;
  Writer(prefixes_).write_fixed(static_cast<uint32_t>(restart_offsets_.size() / sizeof(uint32_t)));
  return std::move(prefixes_);
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_key_filter_collectors(
    int last_level) {
  return std::make_shared<KeyFilterCollectors>(last_level);
}

}  // namespace cirrus::rocksdb_engine
