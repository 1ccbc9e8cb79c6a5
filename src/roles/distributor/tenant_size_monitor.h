#pragma once

#include "protocol/tenant_messages.h"
#include "roles/distributor/growth_planner.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Measures the stored bytes of tenants, for a GrowthPlanner and for operators.
class TenantSizeMonitor {
 public:
  TenantSizeMonitor(RoleContext context, MetadataEditor& editor,
                    const NodeHealthTable& health_table, Duration check_interval);

  // Requires: `service` is destroyed before the monitor.
  void add_handlers(rpc::Service& service);

  // Derives from the shards' sizes which tenants are likely to be the largest.
  void record_shard_loads(const std::map<KeyRange, ShardLoad>& loads);

 private:
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }

  void handle_writes(const TenantWritesMessage& message);
  Task<Result<TenantSizesReply>> handle_measure(MeasureTenantsRequest request);
  Task<Result<TenantSizesReply>> handle_find_largest(FindLargestTenantsRequest request);

  Task<TenantSizesReply> describe_sizes(std::set<TenantId> tenants, size_t max_count);
  Task<> check_due_tenants(Duration check_interval);
  Task<> check_tenants(std::set<TenantId> tenants);
  void log_change(const MetadataChange& change);

  RoleContext context_;
  MetadataEditor& editor_;
  GrowthPlanner planner_;
  std::set<TenantId> large_tenants_;
  Condition has_due_tenants_;
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
