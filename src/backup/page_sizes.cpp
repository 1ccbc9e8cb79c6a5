#include "backup/page_sizes.h"

#include <ranges>

namespace cirrus::backup {
namespace {

// A merge leaves at most twice as many buckets, and one more for each tenant.
constexpr size_t kBucketCount = 4096;

auto find_buckets(const std::map<Bytes, uint64_t>& buckets, TenantId tenant) {
  const KeyRange range = get_tenant_range(tenant);
  return std::ranges::subrange(buckets.lower_bound(range.begin), buckets.lower_bound(range.end));
}

}  // namespace

void PageSizes::add_object(const PageObject& pages) {
  const KeyRange& range = pages.range;
  if (range.begin.size() < kTenantPrefixBytes ||
      get_tenant_of_key(range.begin) != get_tenant_of_key(range.end)) {
    return;
  }
  bytes_by_key_[range.begin] += pages.object.size;
  total_bytes_ += pages.object.size;
  if (++added_count_ % kBucketCount == 0) merge_buckets();
}

void PageSizes::merge_buckets() {
  auto bucket = bytes_by_key_.begin();
  for (auto next = std::next(bucket); next != bytes_by_key_.end(); next = std::next(bucket)) {
    if (get_tenant_of_key(next->first) == get_tenant_of_key(bucket->first) &&
        bucket->second + next->second <= total_bytes_ / kBucketCount) {
      bucket->second += next->second;
      bytes_by_key_.erase(next);
    } else {
      bucket = next;
    }
  }
}

uint64_t PageSizes::count_bytes(TenantId tenant) const {
  uint64_t total_bytes = 0;
  for (const auto& [key, byte_count] : find_buckets(bytes_by_key_, tenant))
    total_bytes += byte_count;
  return total_bytes;
}

std::vector<Bytes> PageSizes::choose_split_keys(TenantId tenant, uint64_t part_bytes) const {
  std::vector<Bytes> keys;
  uint64_t remaining_bytes = count_bytes(tenant);
  uint64_t filled_bytes = 0;
  for (const auto& [key, byte_count] : find_buckets(bytes_by_key_, tenant)) {
    if (filled_bytes >= part_bytes && remaining_bytes >= part_bytes / 2) {
      // A page can end just after a key of the maximum size.
      keys.emplace_back(get_relative_key(key).substr(0, kMaxKeyBytes));
      filled_bytes = 0;
    }
    filled_bytes += byte_count;
    remaining_bytes -= byte_count;
  }
  return keys;
}

}  // namespace cirrus::backup
