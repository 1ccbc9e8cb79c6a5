#include "workloads/traffic/traffic_workload.h"

#include "runtime/combinators.h"
#include "workloads/traffic/catalog.h"
#include "workloads/traffic/native_store.h"

namespace cirrus::traffic {

TrafficWorkload::TrafficWorkload(const TrafficOptions& traffic_options,
                                 const LoadOptions& load_options, size_t concurrent_chunk_count)
    : traffic_(make_traffic(traffic_options)),
      tenant_names_(traffic_->get_tenant_names()),
      load_options_(load_options),
      concurrent_chunk_count_(concurrent_chunk_count),
      random_(load_options.seed) {}

Task<> TrafficWorkload::set_up(Runtime&, Database& database) {
  NativeStore store(database, tenant_names_);
  get_violations().add_if_error("creating the tenants", co_await store.create_tenants());
  co_await process_all_chunks(store, ChunkAction::prepare);
}

Task<> TrafficWorkload::run_client(Runtime& runtime, Database& database) {
  NativeStore store(database, tenant_names_);
  LoadOptions options = load_options_;
  options.seed = random_.draw_bits();
  options.tenant_slice.index = client_count_++ % options.tenant_slice.count;
  LoadGenerator generator({.traffic = *traffic_,
                           .store = store,
                           .statistics = statistics_,
                           .violations = get_violations(),
                           .is_stopping = [this] { return is_stopping(); },
                           .read_clock = [&runtime] { return runtime.get_time(); }},
                          options);
  co_await generator.run();
}

Task<> TrafficWorkload::check(Runtime&, Database& database) {
  NativeStore store(database, tenant_names_);
  co_await process_all_chunks(store, ChunkAction::audit);
}

Task<> TrafficWorkload::process_all_chunks(Store& store, ChunkAction action) {
  size_t next_chunk = 0;
  std::vector<Task<Status>> tasks;
  while (tasks.size() < concurrent_chunk_count_) {
    tasks.push_back(process_chunks(
        *traffic_, store, action, [&] { return next_chunk++; }, get_violations(),
        random_.draw_bits()));
  }
  const std::vector<Status> statuses = co_await run_all(std::move(tasks));
  for (const Status& status : statuses)
    get_violations().add_if_error("loading or auditing", status);
}

}  // namespace cirrus::traffic
