#include "roles/distributor/tenant_size_monitor.h"

#include <algorithm>

#include "base/keep_largest.h"
#include "protocol/staging_tenant.h"

namespace cirrus::distributor {
namespace {

// The pause after a check is as long as the check, within these bounds.
constexpr Duration kMinCheckPause = 20ms;
constexpr Duration kMaxCheckPause = 200ms;

// From each source of candidates for the largest tenants.
constexpr size_t kCandidateCount = 2 * FindLargestTenantsRequest::kMaxTenantCount;

bool is_near_quota(const TenantSize& size) {
  return size.quota_bytes != 0 && size.stored_bytes >= size.quota_bytes - size.quota_bytes / 5;
}

void add_first_tenants(const PagedMap<TenantId>& names, std::set<TenantId>& tenants) {
  auto position = names.begin();
  for (size_t count = 0; count < kCandidateCount && position != names.end(); ++count, ++position) {
    tenants.insert(position->second);
  }
}

}  // namespace

TenantSizeMonitor::TenantSizeMonitor(RoleContext context, MetadataEditor& editor,
                                     const NodeHealthTable& health_table, Duration check_interval)
    : context_(context),
      editor_(editor),
      planner_(health_table),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(check_due_tenants(check_interval));
}

void TenantSizeMonitor::add_handlers(rpc::Service& service) {
  service.add_handler(this, &TenantSizeMonitor::handle_writes);
  service.add_handler(this, &TenantSizeMonitor::handle_measure);
  service.add_handler(this, &TenantSizeMonitor::handle_find_largest);
}

// A tenant that has more than half of a shard has the key that halves it.
void TenantSizeMonitor::record_shard_loads(const std::map<KeyRange, ShardLoad>& loads) {
  HashMap<TenantId, uint64_t> byte_counts;
  for (const auto& [range, load] : loads) {
    const Bytes& key = load.size_split_key.empty() ? load.range.begin : load.size_split_key;
    const TenantId tenant = get_tenant_of_key(key);
    if (!is_outcome_bucket(tenant)) byte_counts[tenant] += load.stored_bytes;
  }
  using Entry = std::pair<TenantId, uint64_t>;
  std::vector<Entry> largest(byte_counts.begin(), byte_counts.end());
  keep_largest(largest, kCandidateCount, &Entry::second);
  large_tenants_.clear();
  for (const auto& [tenant, byte_count] : largest) large_tenants_.insert(tenant);
}

void TenantSizeMonitor::handle_writes(const TenantWritesMessage& message) {
  planner_.record_writes(message, get_metadata());
  if (planner_.has_due_tenants()) has_due_tenants_.notify_all();
}

Task<Result<TenantSizesReply>> TenantSizeMonitor::handle_measure(MeasureTenantsRequest request) {
  if (request.tenants.size() > MeasureTenantsRequest::kMaxTenantCount) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the request lists {} tenants; the limit is {}", request.tenants.size(),
                         MeasureTenantsRequest::kMaxTenantCount);
  }
  co_await editor_.synchronize();
  std::set<TenantId> tenants(request.tenants.begin(), request.tenants.end());
  co_return co_await describe_sizes(std::move(tenants), MeasureTenantsRequest::kMaxTenantCount);
}

Task<Result<TenantSizesReply>> TenantSizeMonitor::handle_find_largest(
    FindLargestTenantsRequest /*request*/) {
  std::set<TenantId> tenants = large_tenants_;
  add_first_tenants(get_metadata().get_restricted_tenants(), tenants);
  add_first_tenants(get_metadata().get_tenant_names(), tenants);
  constexpr size_t kMaxCount = FindLargestTenantsRequest::kMaxTenantCount;
  for (const TenantId id : planner_.list_fullest_tenants(get_metadata(), kMaxCount))
    tenants.insert(id);
  TenantSizesReply reply = co_await describe_sizes(std::move(tenants), SIZE_MAX);
  const auto smaller = std::ranges::next(reply.tenants.begin(), kMaxCount, reply.tenants.end());
  reply.tenants.erase(std::remove_if(smaller, reply.tenants.end(), std::not_fn(is_near_quota)),
                      reply.tenants.end());
  co_return reply;
}

Task<TenantSizesReply> TenantSizeMonitor::describe_sizes(std::set<TenantId> tenants,
                                                         size_t max_count) {
  TenantMeasurements estimates = co_await measure_tenants(context_, std::move(tenants));
  // A size must agree with the verdict on the tenant's quota.
  TenantMeasurements confirmed = estimates;
  TenantMeasurements measurements = co_await measure_tenants(
      context_, planner_.take_unconfirmed_tenants(get_metadata(), confirmed),
      GrowthPlanner::kMaxExactBytes);
  measurements.merge(estimates);
  TenantSizesReply reply;
  for (const auto& [id, byte_counts] : measurements) {
    const TenantInfo* tenant = get_metadata().find_tenant(id);
    if (tenant == nullptr || is_staging_name(tenant->name)) continue;
    reply.tenants.push_back(
        {id, tenant->name, sum_bytes(byte_counts), tenant->quota.storage_bytes});
  }
  keep_largest(reply.tenants, max_count, &TenantSize::stored_bytes);
  co_return reply;
}

Task<> TenantSizeMonitor::check_due_tenants(Duration check_interval) {
  co_await editor_.synchronize();
  Instant periodic_check_time = context_.runtime.get_time();
  while (true) {
    const Instant now = context_.runtime.get_time();
    if (now >= periodic_check_time) {
      planner_.schedule_periodic_checks(get_metadata());
      periodic_check_time = now + check_interval;
    }
    if (!planner_.has_due_tenants()) {
      co_await has_due_tenants_.wait(periodic_check_time - now);
      continue;
    }
    co_await check_tenants(planner_.take_due_tenants());
    co_await sleep_for(
        std::clamp(context_.runtime.get_time() - now, kMinCheckPause, kMaxCheckPause));
  }
}

Task<> TenantSizeMonitor::check_tenants(std::set<TenantId> tenants) {
  TenantMeasurements measurements = co_await measure_tenants(context_, std::move(tenants));
  tenants = planner_.take_unconfirmed_tenants(get_metadata(), measurements);
  measurements.merge(
      co_await measure_tenants(context_, std::move(tenants), GrowthPlanner::kMaxExactBytes));
  static_cast<void>(co_await editor_.commit([&](const Metadata& metadata) {
    Changes changes = planner_.plan(metadata, measurements);
    for (const MetadataChange& change : changes) log_change(change);
    return changes;
  }));
}

void TenantSizeMonitor::log_change(const MetadataChange& change) {
  if (const auto* put = std::get_if<PutTenant>(&change)) {
    const TenantInfo& tenant = put->tenant;
    return context_.runtime.log(
        Severity::info, "storage_quota_crossed", "tenant \"{}\" is {} its quota of {} bytes",
        escape_bytes(tenant.name), tenant.is_over_storage_quota ? "over" : "within",
        tenant.quota.storage_bytes);
  }
  const Team& team = std::get<PutTeam>(change).team;
  std::vector<std::string> names;
  for (const GrowthRestriction& restriction : team.restrictions) {
    const TenantInfo* tenant = get_metadata().find_tenant(restriction.tenant);
    if (tenant != nullptr) names.push_back(escape_bytes(tenant->name));
  }
  context_.runtime.log(Severity::warning, "growth_restrictions_changed",
                       "team {} refuses the growth of the tenants [{}]", team.id,
                       fmt::join(names, ", "));
}

}  // namespace cirrus::distributor
