#include "roles/storage/rocksdb/range_sizes.h"

#include <algorithm>
#include <numeric>

#include "protocol/key_space.h"
#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr int kMaxSeekCount = 64;
// A step reads only indexes, and a seek reads a data block of each level.
constexpr int kStepsPerSeek = 32;

// The error of a split key, as a fraction of a part.
constexpr uint64_t kToleranceDivisor = 8;

// Returns a key in (low, high], about halfway. Requires: low < high.
Bytes interpolate_key(BytesView low, BytesView high) {
  const size_t prefix_size = std::ranges::mismatch(low, high).in1 - low.begin();
  Bytes key(low.substr(0, prefix_size));
  append_big_endian(key, std::midpoint(decode_big_endian(high.substr(prefix_size)),
                                       decode_big_endian(low.substr(prefix_size))));
  return low < key && key <= high ? key : Bytes(high);
}

// Returns a key in [low, high], two existing keys, with about `target_bytes` between
// `begin` and it. Moving the bounds to existing keys skips the empty parts of the key space.
Bytes bisect(rocksdb::DB& database, rocksdb::Iterator& rows, BytesView begin, Bytes low, Bytes high,
             uint64_t target_bytes, uint64_t tolerance_bytes) {
  for (int seek = 0; seek < kMaxSeekCount && low < high; ++seek) {
    for (int step = 0; step < kStepsPerSeek && low < high; ++step) {
      Bytes middle = interpolate_key(low, high);
      const uint64_t byte_count = get_file_bytes(database, begin, middle);
      const bool is_close = byte_count <= target_bytes + tolerance_bytes &&
                            byte_count + tolerance_bytes >= target_bytes;
      if (is_close && middle.size() <= kMaxKeyBytes) return middle;
      (byte_count < target_bytes ? low : high) = std::move(middle);
    }
    rows.Seek(to_slice(low));
    if (!rows.Valid()) break;
    low = to_view(rows.key());
    if (low >= high) break;
    rows.SeekForPrev(to_slice(high));
    if (!rows.Valid()) break;
    high = to_view(rows.key());
  }
  return low;
}

}  // namespace

uint64_t get_file_bytes(rocksdb::DB& database, BytesView begin, BytesView end) {
  if (begin >= end) return 0;
  const rocksdb::Range range(to_slice(begin), to_slice(end));
  uint64_t byte_count = 0;
  return database.GetApproximateSizes(&range, 1, &byte_count).ok() ? byte_count : 0;
}

std::vector<Bytes> find_split_keys_by_bisection(rocksdb::DB& database, const KeyRange& range,
                                                size_t part_count) {
  const rocksdb::Slice begin = to_slice(range.begin);
  const rocksdb::Slice end = to_slice(range.end);
  rocksdb::ReadOptions options;
  options.iterate_lower_bound = &begin;
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> rows(database.NewIterator(options));
  rows->SeekToLast();
  if (!rows->Valid()) return {};
  const Bytes last_key(to_view(rows->key()));
  rows->SeekToFirst();
  if (!rows->Valid()) return {};
  const Bytes first_key(to_view(rows->key()));

  const uint64_t total_bytes = get_file_bytes(database, first_key, last_key);
  std::vector<Bytes> keys;
  for (size_t part = 1; part < part_count; ++part) {
    const Bytes& low = keys.empty() ? first_key : keys.back();
    Bytes key = bisect(database, *rows, first_key, low, last_key, total_bytes * part / part_count,
                       total_bytes / part_count / kToleranceDivisor);
    if (key > low) keys.push_back(std::move(key));
  }
  return keys;
}

}  // namespace cirrus::rocksdb_engine
