#pragma once

// Summaries of a table's keys, which let a read skip the table. They are table properties, and part
// of the disk format.

#include <rocksdb/table_properties.h>

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace cirrus::rocksdb_engine {

inline constexpr const char* kPointFilterProperty = "cirruskv.point_filter";
inline constexpr const char* kRangeFilterProperty = "cirruskv.range_filter";

// An empty filter excludes nothing.
struct KeyFilters {
  // A Bloom filter that keeps the bits of one key within 64 bytes.
  Bytes point_filter;
  // A block of keys, with a prefix of each key that distinguishes it from the adjacent ones.
  Bytes range_filter;

  // Takes the key's compute_checksum().
  bool may_contain(uint64_t key_hash) const;

  // Moves the bound of a scan over absent keys, and returns false if no key remains. A forward scan
  // reads from `bound` on, and a reverse scan reads before it.
  bool advance_bound(Bytes& bound, bool is_reverse) const;

  size_t get_byte_count() const { return point_filter.size() + range_filter.size(); }
};

// Takes the compute_checksum() of each key.
Bytes build_point_filter(const std::vector<uint64_t>& key_hashes);

class RangeFilterBuilder {
 public:
  // A prefix has `distinct_size` bytes beyond those that its key shares with an adjacent key.
  explicit RangeFilterBuilder(size_t distinct_size) : distinct_size_(distinct_size) {}

  // Requires: the keys strictly ascend.
  void add_key(BytesView key);
  Bytes finish() &&;

 private:
  void add_prefix(size_t next_shared_size);

  size_t distinct_size_;
  size_t key_count_ = 0;
  Bytes last_key_;
  size_t shared_size_ = 0;  // Of last_key_ and the key before it.
  Bytes prefixes_;
  Bytes restart_offsets_;
};

// Adds the filters to each table that is created above `last_level`.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_key_filter_collectors(
    int last_level);

}  // namespace cirrus::rocksdb_engine
