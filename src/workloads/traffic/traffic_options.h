#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "base/time.h"

namespace cirrus::traffic {

enum class DataModel : uint8_t {
  table,
  sequential,
  list_append,
  own_writes,
  expensive_requests,
  expiry,
  work_queue,
  change_feed
};

// The transactions on the table of sessions, config keys and queues.
enum class TransactionKind : uint8_t {
  read_session,
  read_four_sessions,
  read_config_range,
  scan_sessions,
  rewrite_sessions,
  write_sessions_blindly,
  change_config,
  enqueue,
  dequeue,
};

struct WeightedKind {
  TransactionKind kind = TransactionKind::read_session;
  uint32_t weight = 0;
};

struct TrafficOptions {
  DataModel data_model = DataModel::table;
  // Tenant names contain this and a table's dimensions. Runs with equal names share data, and must
  // not overlap in time.
  std::string dataset = "table";
  uint64_t seed = 1;

  uint32_t tenant_count = 4000;
  // Sessions and config keys; queues come on top. For list-append, the keys active at one time.
  uint64_t key_count = 2'000'000;
  // 0 means 50 to 2,000 bytes, with a median of 230.
  uint32_t value_bytes = 0;
  double zipf_exponent = 0.99;

  std::array<WeightedKind, 7> mix{};
  // Sessions or sequential keys written by one transaction.
  uint32_t min_write_key_count = 1;
  uint32_t max_write_key_count = 1;
  uint32_t max_queue_batch = 5;
  uint32_t scan_row_count = 50;
  bool is_scan_reverse = false;
  // Explicit conflict ranges added to each rewrite, half of them reads and half writes.
  uint32_t conflict_range_count = 0;
  // Sequential keys are cleared in ranges of this many. 0 means never.
  uint32_t clear_key_count = 0;
  // Whether each retry of a rewrite draws other sessions. It is off because most retries repeat
  // their keys; set it to measure the retry scheduler's worst case (journal/contention.md).
  bool is_redrawing_keys = false;

  // Of change-feed. With a `commits_per_writer_second` of 0, writers do not wait between commits.
  uint32_t subscribers_per_writer = UINT32_MAX;
  double commits_per_writer_second = 10;
  Duration feed_retention = 1h;
  Duration max_subscriber_pause{};  // Some subscribers pause, and so fall behind the retention.

  // Of expiry, where `key_count` is that of one client. A few writes have half of this time to
  // live, or none; with 0, no key expires.
  Duration max_time_to_live = 10s;
  double read_fraction = 0.05;

  // Of work-queue. Some consumers pause before they commit, so that their claims lapse.
  Duration max_consumer_pause{};

  // Bounds one read of the loading and the audit, which must fit in the read window.
  uint32_t max_chunk_key_count = 2000;

  // Processes without shared memory run one table together as partitions. Each loads its share of
  // the chunks, and writes only its share of the keys if there are enough of them.
  uint32_t partition_index = 0;
  uint32_t partition_count = 1;
  // Whether the table is taken as loaded. Sequence numbers are then learned from reads, and the
  // audit covers the keys that this run has written. That saves the scan but weakens the checks, so
  // set it only for the partitions of a run on several machines (journal/workload-checks.md).
  bool is_loading_skipped = false;

  // Where list-append writes its history, if not empty.
  std::string history_path;
  // The only request that expensive-requests sends, if not empty.
  std::string request_name;

  // For the data models with one tenant. A run clears that tenant, so the prefix keeps `dataset`
  // from naming an application's.
  std::string get_tenant_name() const { return "cirruskv-bench/" + dataset; }
};

}  // namespace cirrus::traffic
