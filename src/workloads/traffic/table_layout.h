#pragma once

// The keys of each tenant. Indexes are 8 hexadecimal digits.
//
//   config/INDEX             in groups of 2 to 6 keys that change together
//   queue/INDEX/head         the number of items dequeued
//   queue/INDEX/item/INDEX   the items from head to tail
//   queue/INDEX/tail         the number of items enqueued
//   session/INDEX

#include <vector>

#include "base/bytes.h"
#include "workloads/traffic/traffic_options.h"
#include "workloads/traffic/zipf_distribution.h"

namespace cirrus::traffic {

struct IndexRange {
  uint32_t first = 0;
  uint32_t count = 0;

  uint32_t get_end() const { return first + count; }
};

// A tenant's sessions or config keys. The keys of a group share one sequence number.
struct Section {
  BytesView prefix;
  uint32_t key_count;
  bool is_grouped;
  uint64_t first_counter;
  ZipfDistribution popularity;

  void make_key(uint32_t index, Bytes& key) const;
  IndexRange get_group(uint32_t index) const;
  uint64_t get_counter(uint32_t index) const;
};

enum class QueueEnd : uint8_t { head, tail };

struct TenantLayout {
  Section sessions;
  Section configs;
  uint32_t queue_count;
  uint64_t first_queue_counter;

  uint64_t get_queue_counter(uint32_t queue, QueueEnd end) const {
    return first_queue_counter + 2 * queue + static_cast<uint64_t>(end);
  }
};

void make_queue_key(uint32_t queue, QueueEnd end, Bytes& key);
void make_item_key(uint32_t queue, uint32_t item, Bytes& key);

// Consecutive sessions, config keys or queues that one transaction loads or audits.
struct TableChunk {
  enum class Kind : uint8_t { sessions, configs, queues };

  uint32_t tenant;
  Kind kind;
  IndexRange indexes;
};

// Gives each tenant keys and queues in proportion to its share of the traffic.
struct TableLayout {
  explicit TableLayout(const TrafficOptions& options);

  std::vector<TenantLayout> tenants;
  std::vector<TableChunk> chunks;
  // The counters of all sessions come first, then those of all config groups and of all queues.
  uint64_t counter_count = 0;
  uint64_t queue_count = 0;
};

}  // namespace cirrus::traffic
