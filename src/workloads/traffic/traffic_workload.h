#pragma once

#include "workloads/traffic/load_generator.h"
#include "workloads/traffic/traffic_options.h"
#include "workloads/workload.h"

namespace cirrus::traffic {

// Runs a measured workload as a Workload, on the native client. `load_options` applies to each
// call of run_client(), and the calls take the tenant slices in turn. set_up() and check() process
// `concurrent_chunk_count` chunks at once.
class TrafficWorkload final : public Workload {
 public:
  TrafficWorkload(const TrafficOptions& traffic_options, const LoadOptions& load_options,
                  size_t concurrent_chunk_count = 16);

  Task<> set_up(Runtime& runtime, Database& database) override;
  Task<> run_client(Runtime& runtime, Database& database) override;
  Task<> check(Runtime& runtime, Database& database) override;
  uint64_t get_commit_count() const override { return statistics_.write_commit_count.get(); }

  const LoadStatistics& get_statistics() const { return statistics_; }

 private:
  Task<> process_all_chunks(Store& store, ChunkAction action);

  std::unique_ptr<Traffic> traffic_;
  std::vector<Bytes> tenant_names_;
  LoadOptions load_options_;
  size_t concurrent_chunk_count_;
  uint32_t client_count_ = 0;
  Random random_;
  LoadStatistics statistics_;
};

}  // namespace cirrus::traffic
