#include "roles/storage/rocksdb/checked_scan.h"

#include "base/probe.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/merge_operator.h"

namespace cirrus::rocksdb_engine {
namespace {

// Cache misses minus insertions. Only its change during one call into RocksDB has a meaning.
constinit thread_local uint64_t unloaded_block_count = 0;

class BlockLoadStatistics final : public rocksdb::Statistics {
 public:
  BlockLoadStatistics() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(uint32_t ticker, uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_MISS) unloaded_block_count += count;
    if (ticker == rocksdb::BLOCK_CACHE_ADD) unloaded_block_count -= count;
  }

  const char* Name() const override { return "BlockLoadStatistics"; }
  uint64_t getTickerCount(uint32_t /*ticker*/) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t /*ticker*/) override { return 0; }
  void setTickerCount(uint32_t /*ticker*/, uint64_t /*count*/) override {}
  void histogramData(uint32_t /*type*/, rocksdb::HistogramData* /*data*/) const override {}
  void recordInHistogram(uint32_t /*type*/, uint64_t /*value*/) override {}
  bool HistEnabledForType(uint32_t /*type*/) const override { return false; }
};

}  // namespace

std::shared_ptr<rocksdb::Statistics> make_block_load_statistics() {
  return std::make_shared<BlockLoadStatistics>();
}

Result<KeyRange> scan_rows(rocksdb::DB& database, rocksdb::ReadOptions options, KeyRangeView range,
                           bool is_reverse, ReadMode mode, RowVisitor visit) {
  const auto [begin, end] = range;
  if (begin >= end) return KeyRange();
  const rocksdb::Slice lower_bound = to_slice(begin);
  const rocksdb::Slice upper_bound = to_slice(end);
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = &upper_bound;

  uint64_t absent_count = 0;
  uint64_t expected_count = unloaded_block_count;
  const std::unique_ptr<rocksdb::Iterator> rows(database.NewIterator(options));
  is_reverse ? rows->SeekToLast() : rows->Seek(lower_bound);
  while (unloaded_block_count == expected_count && rows->Valid()) {
    if (const std::optional<BytesView> value = decode_stored_value(to_view(rows->value()))) {
      if (!visit(to_view(rows->key()), *value)) return KeyRange();
    } else if (++absent_count == options.max_skippable_internal_keys) {
      return get_unread_range(range, is_reverse, to_view(rows->key()));
    }
    expected_count = unloaded_block_count;
    is_reverse ? rows->Prev() : rows->Next();
  }
  const bool has_all_blocks = unloaded_block_count == expected_count;
  if (has_all_blocks && mode == ReadMode::blocking && rows->status().IsIncomplete()) {
    Bytes key;  // Despite the property's name, this is a user key: the last one examined.
    CIRRUS_RETURN_IF_ERROR(to_status(rows->GetProperty("rocksdb.iterator.internal-key", &key)));
    return get_unread_range(range, is_reverse, key);
  }
  CIRRUS_RETURN_IF_ERROR(to_status(rows->status()));
  if (has_all_blocks) return KeyRange();
  CIRRUS_PROBE("RocksDB's iterator drops an error");
  if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block, {}};
  return make_error(ErrorCode::data_corrupt, "RocksDB cannot load a block of the range [{}, {})",
                    escape_bytes(begin), escape_bytes(end));
}

}  // namespace cirrus::rocksdb_engine
