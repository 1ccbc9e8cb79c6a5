#include "workloads/traffic/catalog.h"

#include "workloads/expensive_requests/expensive_traffic.h"
#include "workloads/traffic/expiry_traffic.h"
#include "workloads/traffic/feed_traffic.h"
#include "workloads/traffic/list_append_traffic.h"
#include "workloads/traffic/own_writes_traffic.h"
#include "workloads/traffic/sequential_traffic.h"
#include "workloads/traffic/table_traffic.h"
#include "workloads/traffic/work_queue_traffic.h"

namespace cirrus::traffic {

std::vector<CatalogEntry> get_catalog() {
  using enum TransactionKind;
  // Four fifths of a table's keys are sessions, so 62 keys give 50 sessions and one queue.
  constexpr uint64_t kHotTableKeyCount = 62;
  // clang-format off
  return {
      {"tenant-mix", "The main job: sessions, config ranges and queues of 4,000 tenants", 512,
       {.mix = {{{read_session, 165}, {read_four_sessions, 15}, {read_config_range, 45},
                 {rewrite_sessions, 45}, {enqueue, 10}, {dequeue, 10}, {change_config, 10}}}}},
      {"hot-range", "Read-modify-write of one or two of 50 keys", 2000,
       {.dataset = "hot-range", .tenant_count = 1, .key_count = kHotTableKeyCount,
        .mix = {{{rewrite_sessions, 1}}}, .max_write_key_count = 2}},
      {"queue", "Producers and consumers of one queue", 2000,
       {.dataset = "queue", .tenant_count = 1, .key_count = kHotTableKeyCount,
        .mix = {{{enqueue, 1}, {dequeue, 1}}}, .max_queue_batch = 1}},
      {"work-queue", "Consumers with skip_claimed move items from a queue's head to its tail", 64,
       {.data_model = DataModel::work_queue, .dataset = "work-queue", .key_count = 10'000,
        .max_queue_batch = 1}},
      {"list-append", "Multi-key reads and appends, checked for dependency cycles", 32,
       {.data_model = DataModel::list_append, .dataset = "list-append", .key_count = 64}},
      {"change-feed", "One writer and 1,000 subscribers of one change feed", 1001,
       {.data_model = DataModel::change_feed, .dataset = "change-feed", .value_bytes = 100,
        .scan_row_count = 1'000}},
      {"expiry", "Blind renewals of sessions with a time to live", 1024,
       {.data_model = DataModel::expiry, .dataset = "expiry", .key_count = 200,
        .value_bytes = 230}},
      {"point-read", "One read of the tenant-mix data", 512, {.mix = {{{read_session, 1}}}}},
      {"range-read", "A range of 50 keys of the tenant-mix data", 256,
       {.mix = {{{scan_sessions, 1}}}}},
      {"blind-write", "One write to the tenant-mix data, without a read", 1024,
       {.mix = {{{write_sessions_blindly, 1}}}}},
      {"read-modify-write", "Read-modify-write of two keys of the tenant-mix data", 1024,
       {.mix = {{{rewrite_sessions, 1}}}, .min_write_key_count = 2, .max_write_key_count = 2}},
      {"latency", "One client that times its read versions, reads and commits", 1,
       {.dataset = "latency", .tenant_count = 1, .key_count = 10'000,
        .mix = {{{rewrite_sessions, 1}}}}},
      {"large-values", "Reads and rewrites of 100,000-byte values", 32,
       {.dataset = "large", .tenant_count = 1, .key_count = 2'500, .value_bytes = 100'000,
        .mix = {{{read_session, 4}, {rewrite_sessions, 1}}}}},
      {"large-transactions", "Blind writes of 99 values of 100,000 bytes", 4,
       {.dataset = "large", .tenant_count = 1, .key_count = 2'500, .value_bytes = 100'000,
        .mix = {{{write_sessions_blindly, 1}}}, .min_write_key_count = 99,
        .max_write_key_count = 99}},
      {"reverse-scan", "Reverse ranges of 10,000 keys", 8,
       {.dataset = "scan", .tenant_count = 1, .key_count = 250'000, .mix = {{{scan_sessions, 1}}},
        .scan_row_count = 10'000, .is_scan_reverse = true}},
      {"conflict-ranges", "Read-modify-write with 2,000 explicit conflict ranges", 16,
       {.dataset = "conflict-ranges", .tenant_count = 1, .key_count = 10'000,
        .mix = {{{rewrite_sessions, 1}}}, .conflict_range_count = 2'000}},
      {"read-your-writes", "1,000 sets, clears and atomic operations, each followed by a read", 16,
       {.data_model = DataModel::own_writes, .dataset = "own-writes", .max_write_key_count = 1'000}},
      {"sequential-keys", "Blind writes of one new, increasing key", 1024,
       {.data_model = DataModel::sequential, .dataset = "sequential"}},
      {"wide-clear", "Batches of 100 increasing keys, cleared 100,000 at a time", 32,
       {.data_model = DataModel::sequential, .dataset = "sequential", .max_write_key_count = 100,
        .clear_key_count = 100'000}},
      {"bulk-load", "Batches of 1,000 increasing keys, cleared 1,000,000 at a time", 32,
       {.data_model = DataModel::sequential, .dataset = "sequential", .max_write_key_count = 1'000,
        .clear_key_count = 1'000'000}},
      {"expensive-requests", "Legal requests that cause much work for their size", 4,
       {.data_model = DataModel::expensive_requests, .dataset = "expensive", .key_count = 100'000,
        .value_bytes = 100'000, .scan_row_count = 100'000}},
  };
  // clang-format on
}

Result<CatalogEntry> find_catalog_entry(std::string_view name) {
  std::string names;
  for (CatalogEntry& entry : get_catalog()) {
    if (entry.name == name) return std::move(entry);
    names += fmt::format("{}{}", names.empty() ? "" : ", ", entry.name);
  }
  return make_error(ErrorCode::invalid_argument, "no workload has the name '{}'; choose one of {}",
                    name, names);
}

std::unique_ptr<Traffic> make_traffic(const TrafficOptions& options) {
  if (options.data_model == DataModel::sequential) return make_sequential_traffic(options);
  if (options.data_model == DataModel::list_append) return make_list_append_traffic(options);
  if (options.data_model == DataModel::own_writes) return make_own_writes_traffic(options);
  if (options.data_model == DataModel::expensive_requests) return make_expensive_traffic(options);
  if (options.data_model == DataModel::change_feed) return make_feed_traffic(options);
  if (options.data_model == DataModel::expiry) return make_expiry_traffic(options);
  if (options.data_model == DataModel::work_queue) return make_work_queue_traffic(options);
  return make_table_traffic(options);
}

}  // namespace cirrus::traffic
