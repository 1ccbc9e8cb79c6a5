#include "workloads/workload.h"

#include "workloads/random_operations/random_operations.h"
#include "workloads/traffic/catalog.h"
#include "workloads/traffic/traffic_workload.h"
#include "workloads/watches.h"

namespace cirrus {
namespace {

// Shrinks a measured workload to a few hundred kilobytes and tens of transactions per second.
std::unique_ptr<Workload> make_small_workload(traffic::CatalogEntry entry, uint64_t seed) {
  Random random(seed);
  traffic::TrafficOptions& options = entry.options;
  options.seed = random.draw_bits();
  options.dataset = entry.name;
  options.tenant_count = std::min<uint32_t>(options.tenant_count, random.draw_between(1, 12));
  options.key_count = std::min<uint64_t>(options.key_count, random.draw_between(4, 500));
  options.max_write_key_count = std::min(options.max_write_key_count, 5U);
  options.clear_key_count = std::min(options.clear_key_count, 200U);
  options.max_chunk_key_count = 20;
  if (random.draw_boolean(0.7)) options.value_bytes = 20;
  traffic::LoadOptions load{.seed = random.draw_bits()};
  load.client_count = random.draw_between(2, 16);
  load.rate_per_second = static_cast<double>(random.draw_between(5, 25));
  load.is_retry_immediate = random.draw_boolean(0.2);
  if (options.data_model == traffic::DataModel::expensive_requests) {
    options.key_count = uint64_t{1} << random.draw_between(4, 11);
    options.value_bytes = 1U << random.draw_between(6, 16);
    options.scan_row_count = options.max_chunk_key_count;
    load.client_count = 2;
    load.rate_per_second = 0.3;
  }
  if (options.data_model == traffic::DataModel::change_feed) {
    options.subscribers_per_writer = random.draw_between(1, 3);
    options.commits_per_writer_second = 0;
    options.feed_retention = 1s * (1 << random.draw_between(0, 6));
    options.max_subscriber_pause = 10s;
    options.scan_row_count = 1U << random.draw_between(0, 8);
  }
  if (options.data_model == traffic::DataModel::expiry) {
    options.key_count = random.draw_between(1, 12);
    options.max_time_to_live = 250ms * (1 << random.draw_between(0, 6));
    options.read_fraction = 0.5;
  }
  if (options.data_model == traffic::DataModel::work_queue) {
    options.key_count = uint64_t{1} << random.draw_between(0, 7);
    options.max_queue_batch = random.draw_between(1, 5);
    options.max_consumer_pause = 3s;
  }
  return std::make_unique<traffic::TrafficWorkload>(options, load);
}

}  // namespace

std::vector<std::string_view> get_workload_names() {
  return {"random-operations", "tenant-mix", "hot-range", "queue",
          "list-append",       "wide-clear", "watches",   "expensive-requests",
          "change-feed",       "work-queue", "expiry"};
}

Result<std::unique_ptr<Workload>> make_workload(std::string_view name, uint64_t seed) {
  if (name == "random-operations") return make_random_operations_workload(seed);
  if (name == "watches") return make_watches_workload(seed);
  Result<traffic::CatalogEntry> entry = traffic::find_catalog_entry(name);
  CIRRUS_RETURN_IF_ERROR(entry);
  return make_small_workload(*std::move(entry), seed);
}

}  // namespace cirrus
