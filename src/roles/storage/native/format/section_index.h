#pragma once

// A section is about 1 MiB of a table: blocks of rows, and then one index. The index is the unit in
// which block addresses, filters and cleared ranges are paged into memory.

#include <vector>

#include "base/packed_list.h"
#include "roles/storage/native/format/entry_list.h"

namespace cirrus::native_engine {

// Each level includes the previous one.
enum class FilterLevel : uint8_t {
  none,
  bloom_filter,
  key_list,  // All keys of the rows, so a scan reads only the blocks that have rows for it.
};

class SectionIndexBuilder {
 public:
  explicit SectionIndexBuilder(FilterLevel filter_level) : filter_level_(filter_level) {}
  SectionIndexBuilder(const SectionIndexBuilder&) = delete;
  SectionIndexBuilder& operator=(const SectionIndexBuilder&) = delete;

  // `common_size` is the size of the prefix that `key` shares with the previous row's key.
  void add_row_key(BytesView key, size_t common_size);

  // Both counts include the earlier blocks of the section.
  void add_block(uint32_t data_bytes, uint32_t row_bytes);
  // `separator` is above the keys of the last block, and at most the first key of the next one.
  void add_separator(BytesView separator) { separators_.add_entry(EntryKind::key_only, separator); }

  // Requires: the ranges are disjoint, and arrive in order.
  void add_cleared_range(KeyRangeView range) {
    cleared_ranges_.add_entry(EntryKind::value, range.end, range.begin);
  }

  size_t get_key_list_bytes() const { return keys_.get_byte_count(); }

  // Appends the encoded index to `output`, and empties the builder.
  void finish_index(Bytes& output);

 private:
  FilterLevel filter_level_;
  std::vector<uint64_t> key_hashes_;
  std::vector<uint32_t> block_ends_;
  std::vector<uint32_t> row_byte_ends_;
  std::array<Bytes, 3> lists_;
  EntryListBuilder separators_{lists_[0]};
  EntryListBuilder keys_{lists_[1]};
  EntryListBuilder cleared_ranges_{lists_[2]};
  bool has_key_prefixes_ = false;
};

class SectionIndex {
 public:
  explicit SectionIndex(BytesView encoded) : encoded_(encoded) {}
  SectionIndex(const SectionIndex&) = delete;
  SectionIndex& operator=(const SectionIndex&) = delete;

  // It must succeed before any other call. `data_bytes` is the size of the section's blocks.
  [[nodiscard]] bool decode(uint32_t data_bytes);

  size_t size() const;

  // These two are false only if the section has no row with `key`, whose compute_checksum() is
  // `key_hash`. The second also asks the key list.
  bool is_in_bloom_filter(uint64_t key_hash) const;
  bool may_contain(BytesView key, uint64_t key_hash) const;
  bool is_cleared(BytesView key) const;
  // False only if the section has no row and no cleared range in `range`.
  bool may_intersect(KeyRangeView range) const;

  // These start to load into the CPU cache what is_in_bloom_filter(), may_intersect() and
  // find_block() read first.
  void prefetch_bloom_filter(uint64_t key_hash) const;
  void prefetch_key_list() const { prefetch_bytes(&keys_, sizeof(keys_)); }
  void prefetch_block_list() const;

  size_t get_block_count() const { return block_ends_.size() / sizeof(uint32_t); }
  // The only block that can have `key`. Requires: get_block_count() > 0.
  size_t find_block(BytesView key) const;

  // These two also accept the block count, and count from the start of the section.
  uint32_t get_block_offset(size_t block) const {
    return block == 0 ? 0 : load_integer<uint32_t>(block_ends_, block - 1);
  }
  double get_preceding_row_share(size_t block) const;

  // Entry lists. Separator N lies between blocks N and N + 1. A cleared range has its end as the
  // key and its begin as the value, and hides the rows of older runs only.
  const IndexedEntryList& get_separators() const { return separators_; }
  const IndexedEntryList& get_keys() const { return keys_; }
  const IndexedEntryList& get_cleared_ranges() const { return cleared_ranges_; }

 private:
  BytesView bloom_filter_;
  BytesView block_ends_;
  bool has_cleared_ranges_ = false;  // In the cache line that each lookup reads.
  IndexedEntryList keys_;
  IndexedEntryList separators_;
  IndexedEntryList cleared_ranges_;
  BytesView row_shares_;
  Bytes encoded_;
};

}  // namespace cirrus::native_engine
