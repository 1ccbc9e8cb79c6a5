#pragma once

#include <span>
#include <vector>

#include "workloads/traffic/table_access.h"

namespace cirrus::traffic {

// The checked transactions on sessions and config keys. Each Task is one attempt.
class SectionTransactions {
 public:
  explicit SectionTransactions(TableAccess& access) : access_(access) {}

  Task<Status> read_keys(const Section& section, std::span<const uint32_t> indexes);

  // Also checks that the keys of each group have one sequence number.
  Task<Status> scan_keys(const Section& section, IndexRange indexes, bool is_reverse);

  // Reads the keys, then increments every key of their groups. Requires: the groups differ.
  Task<Status> rewrite_keys(const Section& section, std::span<const uint32_t> indexes,
                            uint32_t conflict_range_count);

  // Requires: Counter::try_submit_exclusively() has succeeded for each key.
  Task<Status> write_blindly(const Section& section, std::span<const uint32_t> indexes);

  Task<Status> prepare_keys(const Section& section, IndexRange indexes);

  // Reads only the keys whose counters are tracked.
  Task<Status> audit_tracked(const Section& section, IndexRange indexes);

 private:
  Counter& get_counter(const Section& section, uint32_t index) const {
    return access_.get_counter(section.get_counter(index));
  }
  Status add_conflict_ranges(uint32_t range_count);

  TableAccess& access_;
  Bytes key_;
  std::vector<Bytes> keys_;
  std::vector<std::optional<Bytes>> values_;
  // For each key: the acknowledged sequence number before a read, and the stored one after it.
  std::vector<uint32_t> sequences_;
};

}  // namespace cirrus::traffic
