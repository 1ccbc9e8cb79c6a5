#pragma once

#include <map>

#include "backup/manifest.h"

namespace cirrus::backup {

// A histogram of the stored sizes of a pass's pages, by key and in bounded memory.
class PageSizes {
 public:
  // Ignores an object with the pages of several tenants, which says little about a large one.
  void add_object(const PageObject& pages);

  uint64_t count_bytes(TenantId tenant) const;

  // Returns the relative keys that divide the tenant into parts of at least `part_bytes`, and at
  // least half of that for the last one.
  std::vector<Bytes> choose_split_keys(TenantId tenant, uint64_t part_bytes) const;

  size_t get_bucket_count() const { return bytes_by_key_.size(); }

 private:
  void merge_buckets();

  // By the first absolute key of each bucket.
  std::map<Bytes, uint64_t> bytes_by_key_;
  uint64_t total_bytes_ = 0;
  size_t added_count_ = 0;
};

}  // namespace cirrus::backup
