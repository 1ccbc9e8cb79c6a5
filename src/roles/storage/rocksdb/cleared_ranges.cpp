#include "roles/storage/rocksdb/cleared_ranges.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/packed_list.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/range_sizes.h"

namespace cirrus::rocksdb_engine {
namespace {

// A KeyValueList with the begin and the end of each range.
constexpr const char* kPropertyName = "cirruskv.cleared_ranges";
constexpr size_t kMaxRecordedRangeCount = 64;

class ClearedRangeCollector final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kPropertyName; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence_number*/,
                             uint64_t /*file_bytes*/) override {
    if (type != rocksdb::kEntryRangeDeletion) return {};
    ranges_.emplace(key.difference_offset(value), KeyRange{key.ToString(), value.ToString()});
    if (ranges_.size() > kMaxRecordedRangeCount) ranges_.erase(std::prev(ranges_.end()));
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (ranges_.empty()) return {};
    KeyValueList bounds;
    for (const auto& [prefix_size, range] : ranges_) bounds.push_back({range.begin, range.end});
    (*properties)[kPropertyName] = serialize(bounds);
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  // By the size of the common prefix of their bounds, which is short for a wide range.
  std::multimap<size_t, KeyRange> ranges_;
};

class ClearedRangeCollectors final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kPropertyName; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new ClearedRangeCollector();
  }
};

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_cleared_range_collectors() {
  return std::make_shared<ClearedRangeCollectors>();
}

uint64_t estimate_cleared_bytes(rocksdb::DB& database, const rocksdb::TableProperties& table) {
  const auto property = table.user_collected_properties.find(kPropertyName);
  if (property == table.user_collected_properties.end()) return 0;
  const Result<KeyValueList> bounds = deserialize<KeyValueList>(property->second);
  if (!bounds.is_ok() || bounds->empty()) return 0;
  std::vector<uint64_t> sizes;
  for (const auto& [begin, end] : *bounds) sizes.push_back(get_file_bytes(database, begin, end));
  std::ranges::sort(sizes);
  const uint64_t unrecorded_count = table.num_range_deletions - sizes.size();
  return std::reduce(sizes.begin(), sizes.end()) + unrecorded_count * sizes[sizes.size() / 2];
}

}  // namespace cirrus::rocksdb_engine
